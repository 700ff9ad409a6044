//! Runtime filters: once a join's left side has run, its keys weed out the right side's rows at the scans.
//!
//! A filter is not a value that the coordinator holds. A task that applies it reads the left side's stage, as it
//! would a broadcast, so the filter comes from the same winners as the join's rows, and lineage covers it.

use holdfast_protocol::StageId;

use super::exchange::Size;
use super::fragment::Fragment;
use super::{Decided, Walk};
use crate::body::{Action, KeyFilter, Operator};
use crate::graph::{Join, Kind, NodeIndex, Origin};

/// A filter on its way down the graph.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pushed {
    /// Of the node that it has reached.
    column: usize,
    /// What it reaches must wait with it, or the rows that it would drop get shuffled.
    source: Decided<Source>,
}

#[derive(Clone, Copy, Debug)]
struct Source {
    stage: StageId,
    key: usize,
    nulls_match: bool,
    reach: Reach,
    /// A guess at the share of rows that pass.
    selectivity: f64,
}

/// The scans that a column comes from.
#[derive(Clone, Copy, Debug, Default)]
struct Reach {
    rows: u64,
    distinct: u64,
}

impl Walk<'_> {
    /// Hands a filter for each key of the join to its right side, where it promises to pay.
    pub(super) fn offer_filters(&mut self, index: NodeIndex, join: &Join, left: Decided<(StageId, Size)>) {
        let [left_input, right] = self.graph.nodes[index].inputs[..] else { return };
        if !join.sides[1].needs_match || self.survey.is_shared(right) {
            return;
        }
        for &[key, column] in &join.keys {
            let reach = self.reach(right, column);
            if reach.rows == 0 {
                continue;
            }
            let source = left.map(|(stage, size)| {
                let keys = self.most_values(left_input, key);
                let selectivity = (keys as f64 / reach.distinct.max(1) as f64).min(1.0);
                (Source { stage, key, nulls_match: join.nulls_match, reach, selectivity }, size)
            });
            let pays = |(source, size): (Source, Size)| self.sizing.filters(size, source.selectivity, reach.rows);
            if source.map_or(true, pays) {
                self.pushed[right].push(Pushed { column, source: source.map(|(source, _)| source) });
            }
        }
    }

    /// A guess at the most values that the column can have, from what has run.
    fn most_values(&self, index: NodeIndex, column: usize) -> u64 {
        let node = &self.graph.nodes[index];
        let each = node.origins[column].iter().map(|origin| self.most_values(node.inputs[origin.input], origin.column));
        let beneath = match &node.kind {
            Kind::Scan(scan) => Some(scan.distinct[column]),
            Kind::Union => each.reduce(u64::saturating_add),
            _ => each.min(),
        };
        beneath.into_iter().chain(self.progress.rows.get(&index).copied()).min().unwrap_or(u64::MAX)
    }

    fn reach(&self, index: NodeIndex, column: usize) -> Reach {
        let node = &self.graph.nodes[index];
        if let Kind::Scan(scan) = &node.kind {
            return Reach { rows: scan.rows, distinct: scan.distinct[column] };
        }
        let each = node.origins[column].iter().map(|origin| self.reach(node.inputs[origin.input], origin.column));
        each.reduce(|a, b| Reach { rows: a.rows.saturating_add(b.rows), distinct: a.distinct.max(b.distinct) })
            .unwrap_or_default()
    }

    /// Hands the node's filters on to its inputs, and gives those that must be applied to its own rows.
    ///
    /// A filter that is applied at all is applied to every row with a doomed key. Were some of them spared, an
    /// aggregate on the way would make a group of half its rows, and an expression over that might fail.
    pub(super) fn push_filters(&mut self, index: NodeIndex) -> Vec<Pushed> {
        let node = &self.graph.nodes[index];
        let mut filters = std::mem::take(&mut self.pushed[index]);
        if self.survey.is_local(index) {
            return filters;
        }
        filters.retain(|filter| {
            let origins = &node.origins[filter.column];
            let is_private = |origin: &Origin| !self.survey.is_shared(node.inputs[origin.input]);
            let covered = match node.kind {
                Kind::Union => origins.iter().all(is_private),
                _ => origins.iter().any(is_private),
            };
            for origin in with_matching_keys(&node.kind, origins).into_iter().filter(is_private) {
                self.pushed[node.inputs[origin.input]].push(Pushed { column: origin.column, ..*filter });
            }
            !covered
        });
        filters
    }

    /// The most selective comes first.
    pub(super) fn apply_filters(&mut self, mut fragment: Fragment, filters: &[Pushed]) -> Decided<Fragment> {
        let ready = filters.iter().map(|filter| Ok((filter.column, filter.source?)));
        let mut ready: Vec<(usize, Source)> = ready.collect::<Decided<_>>()?;
        ready.sort_by(|a, b| a.1.selectivity.total_cmp(&b.1.selectivity));
        let mut seen = Vec::new();
        for (column, Source { stage, key, nulls_match, reach, selectivity }) in ready {
            let keys = self.read_whole(stage);
            fragment.whole.extend(keys.whole);
            let filter = KeyFilter { column, key, nulls_match, distinct: reach.distinct };
            fragment.root = Operator::new(fragment.root.node, Action::Filter(filter), vec![fragment.root, keys.root]);
            // Two filters on one column, or from one join, mostly drop the same rows.
            if !seen.iter().any(|(other_column, other_stage)| *other_column == column || *other_stage == stage) {
                fragment.rows *= selectivity;
            }
            seen.push((column, stage));
        }
        Ok(fragment)
    }
}

/// Rows of an outer join's other side that could only match doomed rows are doomed too.
fn with_matching_keys(kind: &Kind, origins: &[Origin]) -> Vec<Origin> {
    let mut all = origins.to_vec();
    if let (Kind::Join(join), [origin]) = (kind, origins) {
        let other = 1 - origin.input;
        let pairs = join.keys.iter().filter(|pair| pair[origin.input] == origin.column);
        all.extend(pairs.map(|pair| Origin { input: other, column: pair[other] }));
    }
    all
}
