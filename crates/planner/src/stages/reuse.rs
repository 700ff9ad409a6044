//! Puts reusable subplans into stages, and sizes their scans by the work that is left.
//!
//! The planner only learns which extents had entries a moment ago. Every task is still given all of its files, looks for the
//! entries itself, and scans whatever it does not find.

use std::collections::BTreeMap;

use holdfast_partials::{Coverage, Survey};
use holdfast_plan::body::{Action, JoinDistribution, KeyFilter, KeySource, Operator, Port, SplitSource};
use holdfast_plan::graph::{Graph, Kind, NodeIndex};
use holdfast_plan::reuse::Reusable;
use holdfast_plan::split::Split;
use holdfast_protocol::sabotage::is_left_out;
use itertools::Itertools;

use super::analysis::Analysis;
use super::fragment::Fragment;
use super::join::{LEFT, RIGHT};
use super::weights::even_runs;
use super::{Sizing, Walk};

/// An extent that has an entry counts for this part of its size. If the entries are lost after all, a task has at most so many
/// times its usual work.
const COVERED_PARTS: u64 = 64;
/// Fetching and merging a byte of an entry takes about as long as scanning this many stored bytes.
const COST_OF_ENTRY_BYTE: u64 = 16;

/// For each scan, the entries that were found for it when the query was planned.
pub type Covered = BTreeMap<NodeIndex, Vec<Coverage>>;

/// Asks about each scan that would otherwise be spread over several tasks, unless it is `covered` already.
pub async fn survey(graph: &Graph, sizing: Sizing, kept: &dyn Survey, mut covered: Covered) -> Covered {
    /// They are asked about in turn. The tasks of any others look for themselves.
    const MOST_SCANS: usize = 8;
    if graph.reusable.iter().all(|it| covered.contains_key(&it.scan)) {
        return covered;
    }
    let analysis = Analysis::of(graph, sizing, &covered);
    let is_wanted = |it: &&Reusable| !analysis.is_local(it.top) && !covered.contains_key(&it.scan);
    for reusable in graph.reusable.iter().filter(is_wanted).take(MOST_SCANS).collect_vec() {
        if let Kind::Scan(scan) = &graph.nodes[reusable.scan].kind
            && let Some(splits) = scan.files.listed()
            && let Some(found) = coverage(reusable, splits, kept).await
        {
            covered.insert(reusable.scan, found);
        }
    }
    covered
}

/// The entries that there are for these splits.
pub async fn coverage(reusable: &Reusable, splits: &[Split], kept: &dyn Survey) -> Option<Vec<Coverage>> {
    let lookup = reusable.lookup(splits);
    let found = kept.survey(&lookup).await;
    // Tasks are cut by the answer, so a damaged one must not make them skip or repeat an extent.
    let positions = || found.iter().flat_map(|it| &it.positions);
    (positions().all_unique() && positions().all(|it| (*it as usize) < lookup.extents.len())).then_some(found)
}

/// The scan of the reusable subplan with this top, and the share of its work that entries save.
pub(super) fn share_saved(
    graph: &Graph,
    top: NodeIndex,
    covered: &Covered,
    sizing: Sizing,
) -> Option<(NodeIndex, f64)> {
    let index = graph.reusable.iter().find(|reusable| reusable.top == top)?.scan;
    let entries = covered.get(&index).filter(|entries| !entries.is_empty())?;
    let Kind::Scan(scan) = &graph.nodes[index].kind else { return None };
    let weights = sizing.weights(scan.splits());
    let left: u64 = units(&weights, entries).iter().map(|(_, weight)| weight).sum();
    Some((index, 1. - left as f64 / weights.iter().sum::<u64>().max(1) as f64))
}

/// Divides the extents into what must stay in one task: those of each entry, and each of the others. Each comes with its work.
fn units(weights: &[u64], entries: &[Coverage]) -> Vec<(Vec<u32>, u64)> {
    let (mut units, mut rest) = (Vec::new(), Vec::from_iter(weights.iter().copied().map(Some)));
    for Coverage { positions, entry_bytes } in entries {
        let whole: u64 = positions.iter().filter_map(|position| rest[*position as usize].take()).sum();
        let merging = entry_bytes.saturating_mul(COST_OF_ENTRY_BYTE);
        units.push((positions.clone(), merging.clamp(whole / COVERED_PARTS, whole)));
    }
    units.extend((0..).zip(rest).filter_map(|(position, weight)| Some((vec![position], weight?))));
    units
}

impl<'a> Walk<'a> {
    /// The reusable subplan with this top, unless a runtime filter from above has entered it. Its rows then depend on more
    /// than its key.
    pub(super) fn reusable(&self, top: NodeIndex) -> Option<&'a Reusable> {
        let is_whole = !self.progress.filtered.contains(&top) || is_left_out("runtime-filters");
        self.graph.reusable.iter().find(|reusable| reusable.top == top && is_whole)
    }

    /// Lets the fragment use and keep entries, if it is all of a reusable subplan.
    pub(super) fn with_reuse(&mut self, index: NodeIndex, mut fragment: Fragment) -> Fragment {
        let Some(reusable) = self.reusable(index) else { return fragment };
        let (mut operator, mut filters) = (&fragment.root, Vec::new());
        let source = loop {
            operator = match operator.action {
                Action::Scan { splits, .. } if operator.node == reusable.scan => break splits,
                Action::Apply(_) | Action::Barrier | Action::Filter(_) | Action::NotNull(_) => &operator.inputs[0],
                Action::Join { build: LEFT, distribution: JoinDistribution::Broadcast, .. } => &operator.inputs[RIGHT],
                Action::Join { build: LEFT, distribution: JoinDistribution::Local, .. } => {
                    filters.extend(self.filters_of_scan(operator.node, reusable.scan));
                    &operator.inputs[RIGHT]
                }
                _ => return fragment,
            };
        };
        if let SplitSource::List(port) = source {
            self.reusing.insert(port);
        }
        let found_none = self.progress.covered.get(&reusable.scan).is_some_and(Vec::is_empty);
        let found_none_at_us = found_none.then_some(self.progress.accepted_at_us);
        let action = Action::Reuse { reusable: reusable.clone(), found_none_at_us, filters };
        fragment.root = Operator::new(index, action, vec![fragment.root]);
        fragment
    }

    /// For each key of a join that comes from a column of the scan, a filter of that column by the join's left side.
    fn filters_of_scan(&self, index: NodeIndex, scan: NodeIndex) -> Vec<(NodeIndex, KeyFilter)> {
        let node = &self.graph.nodes[index];
        let Kind::Join(join) = &node.kind else { return Vec::new() };
        let filter = |&[key, mut column]: &[usize; 2]| {
            let mut at = node.inputs[RIGHT];
            while at != scan {
                let node = &self.graph.nodes[at];
                let origin = node.origins[column].iter().find(|origin| origin.input + 1 == node.inputs.len())?;
                (at, column) = (node.inputs[origin.input], origin.column);
            }
            let distinct = self.scan(scan).columns[column].distinct;
            Some((
                index,
                KeyFilter {
                    column,
                    keys: KeySource::Column(key),
                    nulls_match: join.nulls_match,
                    distinct,
                    is_optional: true,
                },
            ))
        };
        // A join with a whole table is almost always along a foreign key, so a filter would drop nothing.
        let left = &self.graph.nodes[node.inputs[LEFT]].kind;
        let pays = join.sides[RIGHT].needs_match && !matches!(left, Kind::Scan(table) if !table.spec.has_filters());
        join.keys.iter().filter(|_| pays).filter_map(filter).collect()
    }

    pub(super) fn has_entries(&self, scan: NodeIndex) -> bool {
        self.progress.covered.get(&scan).is_some_and(|entries| !entries.is_empty())
    }

    /// The splits of each task of a scan that has entries. No entry is divided, and the other extents are spread evenly.
    pub(super) fn cut_round_entries(&self, port: Port, index: NodeIndex) -> Option<Vec<Vec<Split>>> {
        let entries =
            (self.reusing.contains(&port) && self.has_entries(index)).then(|| &self.progress.covered[&index])?;
        let splits = self.scan(index).splits();
        let extents = Vec::from_iter(splits.iter().flat_map(Split::extents));
        let (units, weights): (Vec<_>, Vec<_>) = units(&self.sizing.weights(splits), entries).into_iter().unzip();
        let count = self.sizing.scan_tasks(weights.iter().sum(), weights.len() as u64);
        // Entries mostly cost less than their weight, so each task gets a share of them and a share of the rest.
        let mut tasks = vec![Vec::<u32>::new(); count as usize];
        for kind in [0..entries.len(), entries.len()..units.len()] {
            for (task, run) in tasks.iter_mut().zip(even_runs(&weights[kind.clone()], count)) {
                task.extend(units[kind.clone()][run].iter().flatten());
            }
        }
        let joined = |task: Vec<u32>| Split::joined(task.into_iter().sorted().map(|at| &extents[at as usize]));
        Some(tasks.into_iter().filter(|task| !task.is_empty()).map(joined).collect())
    }
}
