//! What one step hands to the next.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use holdfast_plan::body::KeyFilter;
use holdfast_plan::graph::{Graph, NodeIndex};
use holdfast_plan::split::Splits;
use holdfast_plan::template::EncodedSchema;
use holdfast_protocol::{StageId, StageSizes};
use serde::{Deserialize, Serialize};

use super::filter_costs::Form;
use super::reuse::Covered;
use super::sizing::guessed_bytes;
use crate::explain::{self, Account};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// How many stages have been defined.
    pub(super) stages: u32,
    /// The stages that a later one may read, in the order of their ids.
    pub(super) materialized: Vec<Materialized>,
    /// The rows that nodes turned out to have, which outlast their stages as a bound on what is made from them.
    pub(super) rows: BTreeMap<NodeIndex, u64>,
    /// Into how many tasks each scan that was forecast is to be cut.
    pub(super) forecast_tasks: BTreeMap<NodeIndex, u64>,
    /// The size of the runs into which manifests are cut. It must not change between the waves of a scan.
    pub(super) run_bytes: Option<u64>,
    /// The runtime filter, if any, that was chosen for each pair of keys of a join. Scans that are defined in different steps
    /// must get the same one, though the fleet may have changed.
    pub(super) filters: BTreeMap<(NodeIndex, [usize; 2]), Option<Form>>,
    pub(super) covered: Covered,
    /// When the query for which those were looked up was accepted.
    pub(super) accepted_at_us: i64,
    /// The tops of the reusable subplans that a runtime filter from above has entered.
    pub(super) filtered: BTreeSet<NodeIndex>,
    /// The nodes whose skew plans have been taken.
    pub(super) skewed: Vec<NodeIndex>,
    /// Of every stage, if the query is being explained.
    pub(super) accounts: Vec<Account>,
}

/// A stage that makes the rows of a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Materialized {
    pub stage: StageId,
    pub node: NodeIndex,
    pub layout: Layout,
    pub tasks: u32,
    pub partitions: u32,
    pub guessed_rows: f64,
    pub sizes: Option<StageSizes>,
    /// Whether it has a hot partition, and is therefore read by producer.
    pub is_lopsided: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Layout {
    /// One partition, in the order in which each task made its rows.
    Plain,
    Hashed(Vec<usize>),
    Ranges,
    /// Each of the boundaries begins a partition.
    KeyRanges {
        key: usize,
        boundaries: Vec<i64>,
    },
    /// Only those that come from the scan's splits before `end`, and after the wave before.
    Wave {
        scan: NodeIndex,
        end: usize,
    },
    /// Only this column of the node's rows, for a runtime filter.
    Keys(usize),
    /// Not the node's rows, but something drawn from them, such as a sample.
    Aside,
    /// Not the scan's rows, but the splits of these manifests that the runtime filters do not rule out.
    Splits {
        manifests: Range<usize>,
        filters: Vec<(KeyFilter, StageId)>,
    },
    /// As `Keys`, but partitioned by their hash.
    HashedKeys(usize),
    /// The parts of a Bloom filter of this column.
    Bloom {
        key: usize,
        words: u32,
    },
}

impl Layout {
    pub fn schema_of_splits() -> EncodedSchema {
        EncodedSchema::encode(&Splits::schema()).expect("bytes and numbers encode")
    }
}

impl Materialized {
    fn has_node_rows(&self) -> bool {
        matches!(self.layout, Layout::Plain | Layout::Hashed(_) | Layout::Ranges | Layout::KeyRanges { .. })
    }

    pub fn is_hashed_by(&self, keys: &[usize]) -> bool {
        matches!(&self.layout, Layout::Hashed(own) if own == keys)
    }
}

impl Progress {
    pub fn learn(&mut self, finished: &[StageSizes]) {
        for sizes in finished {
            if let Some(materialized) =
                self.materialized.iter_mut().find(|materialized| materialized.stage == sizes.stage)
            {
                materialized.sizes = Some(sizes.clone());
                if materialized.has_node_rows() {
                    self.rows.insert(materialized.node, sizes.rows);
                }
            }
            if let Some(account) = self.accounts.get_mut(sizes.stage.index()).filter(|_| !sizes.is_estimate) {
                account.made = Some((sizes.rows, sizes.bytes));
                account.effort = explain::effort(sizes);
                account.by_operator = explain::by_operator(sizes);
            }
        }
    }

    pub(super) fn take_guesses_for_sizes(&mut self, graph: &Graph) {
        let guess = |materialized: &Materialized| {
            let rows = materialized.guessed_rows as u64;
            let bytes = guessed_bytes(&graph.nodes[materialized.node], materialized.guessed_rows);
            StageSizes {
                stage: materialized.stage,
                tasks: materialized.tasks,
                rows,
                bytes,
                partition_bytes: Vec::new(),
                is_estimate: false,
                effort: Default::default(),
            }
        };
        self.learn(&self.materialized.iter().map(guess).collect::<Vec<_>>());
    }

    pub(super) fn get(&self, stage: StageId) -> &Materialized {
        self.materialized
            .iter()
            .find(|materialized| materialized.stage == stage)
            .expect("a walk meets only materialized stages")
    }

    /// The stage that has been defined for the node with this layout.
    pub(super) fn find(&self, node: NodeIndex, layout: &Layout) -> Option<StageId> {
        self.materialized.iter().find(|it| it.node == node && it.layout == *layout).map(|it| it.stage)
    }

    pub(super) fn all_for(&self, node: NodeIndex) -> impl DoubleEndedIterator<Item = &Materialized> {
        self.materialized.iter().filter(move |materialized| materialized.node == node && materialized.has_node_rows())
    }

    /// The latest stage that is partitioned by `preferred_keys`, or else the first, which alone may have kept an order.
    pub(super) fn materialized_for(&self, node: NodeIndex, preferred_keys: &[usize]) -> Option<&Materialized> {
        self.all_for(node)
            .rfind(|materialized| materialized.is_hashed_by(preferred_keys))
            .or_else(|| self.all_for(node).next())
    }

    /// Forgets the stages that no later walk can come to, and gives the open ones.
    pub(super) fn close_unreachable(&mut self, graph: &Graph) -> Vec<StageId> {
        if graph.explain {
            // Only open stages have their sizes reported.
            return (0..self.stages).map(StageId).collect();
        }
        let mut reached = vec![false; graph.nodes.len()];
        reached[graph.root] = true;
        for (index, node) in graph.nodes.iter().enumerate().rev() {
            if reached[index] && self.all_for(index).next().is_none() {
                let of_skew_plan = graph.skew_plan(index).map(|plan| plan.input);
                node.children().chain(of_skew_plan).for_each(|child| reached[child] = true);
            }
        }
        self.materialized.retain(|materialized| reached[materialized.node]);
        self.materialized.iter().map(|materialized| materialized.stage).collect()
    }
}
