//! Runtime filters: once a join's left side has run, its keys weed out the right side's rows at the scans.
//!
//! A filter is not a value that the coordinator holds. A task that applies it reads the left side's stage, as it
//! would a broadcast, so the filter comes from the same winners as the join's rows, and lineage covers it. Where those
//! rows are many and wide, one more stage cuts them down to their keys first.

use holdfast_plan::body::{Action, KeyFilter, Operator, Routing};
use holdfast_plan::graph::{Join, Kind, NodeIndex, Origin, ScanColumn};
use holdfast_protocol::{Repeatability, StageId};

use super::exchange::Size;
use super::fragment::{Fragment, Partitioning};
use super::progress::Layout;
use super::values::Reach;
use super::{Decided, Waiting, Walk};
use crate::row_bytes;

/// A filter on its way down the graph.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pushed {
    /// Of the node that it has reached.
    column: usize,
    test: Test,
    /// Whether it has parted ways with a copy of itself.
    is_copied: bool,
}

#[derive(Clone, Copy, Debug)]
enum Test {
    Keys(BuildKeys),
    /// Keys that are not known yet, with a guess at the share of rows that will pass. What it reaches must wait with it,
    /// or the rows that it would drop get shuffled.
    Awaited(f64),
    /// With a guess at the share of rows that pass.
    NotNull(f64),
}

impl Pushed {
    fn new(column: usize, test: Test) -> Self {
        Self { column, test, is_copied: false }
    }

    fn thins(self, column: &ScanColumn) -> bool {
        match self.test {
            Test::Keys(BuildKeys { selectivity, .. }) | Test::Awaited(selectivity) => {
                column.clustering.is_some() || selectivity < SPARSE
            }
            Test::NotNull(_) => false,
        }
    }
}

/// Fewer NULLs than this share are not worth a pass over the rows.
const MIN_NULLS: f32 = 0.05;
/// A filter that passes less than this share leaves most pages without a row, however they are ordered.
const SPARSE: f64 = 5e-5;
/// Distinct keys are guessed from their range, which overstates them several times if they have gaps. So a guess that
/// this share of rows passes, or more, is no evidence that any is dropped.
const DOUBTED_SELECTIVITY: f64 = 0.1;

#[derive(Clone, Copy, Debug)]
struct BuildKeys {
    stage: StageId,
    key: usize,
    /// Whether the keys get a stage of their own.
    is_apart: bool,
    nulls_match: bool,
    reach: Reach,
    /// A guess at the share of rows that pass.
    selectivity: f64,
}

impl Walk<'_> {
    /// NULL keys match nothing, and would all be shuffled to one task.
    pub(super) fn offer_null_filters(&mut self, index: NodeIndex, join: &Join) {
        for (side, &input) in self.graph.nodes[index].inputs.iter().enumerate() {
            if join.nulls_match || !join.sides[side].needs_match || self.analysis.is_shared(input) {
                continue;
            }
            for column in join.keys_of(side) {
                let nulls = self.columns[input][column].reach.nulls;
                if nulls >= MIN_NULLS {
                    self.pushed[input].push(Pushed::new(column, Test::NotNull(f64::from(1.0 - nulls))));
                }
            }
        }
    }

    /// Hands a filter for each key of the join to its right side, where it promises to pay.
    pub(super) fn offer_filters(&mut self, index: NodeIndex, join: &Join, left: Decided<(StageId, Size)>) {
        let [left_input, right] = self.graph.nodes[index].inputs[..] else { return };
        if !join.sides[1].needs_match || self.analysis.is_shared(right) {
            return;
        }
        for &[key, column] in &join.keys {
            let reach = self.columns[right][column].reach;
            if reach.rows == 0 {
                continue;
            }
            let keys = left.map(|(stage, size)| {
                let keys = self.most_values(left_input, key).unwrap_or(u64::MAX);
                let guess = (keys as f64 / reach.distinct.max(1) as f64).min(1.0);
                let has_all_keys =
                    guess >= DOUBTED_SELECTIVITY && self.is_whole_table_spanning(left_input, key, size, reach);
                let selectivity = if has_all_keys { 1.0 } else { guess };
                let apart = self.size_of_keys_apart(left_input, key, join, size);
                let (is_apart, nulls_match) = (apart.is_some(), join.nulls_match);
                (BuildKeys { stage, key, is_apart, nulls_match, reach, selectivity }, apart.unwrap_or(size))
            });
            let pays = |(keys, size): (BuildKeys, Size)| self.sizing.filters(size, keys.selectivity, reach.rows);
            let test = match keys {
                Ok(keys) => pays(keys).then_some(Test::Keys(keys.0)),
                Err(Waiting) => Some(Test::Awaited(self.analysis.share_of_keys(left_input))),
            };
            self.pushed[right].extend(test.map(|test| Pushed::new(column, test)));
        }
    }

    /// Whether the side has every row of a table whose `key` spans all values of the other side's. Such a join is almost
    /// always along a foreign key, so a filter would drop nothing.
    fn is_whole_table_spanning(&self, side: NodeIndex, key: usize, size: Size, other: Reach) -> bool {
        let mut node = &self.graph.nodes[side];
        while node.is_projection {
            node = &self.graph.nodes[node.inputs[0]];
        }
        let ends = self.columns[side][key].reach.ends.zip(other.ends);
        matches!(&node.kind, Kind::Scan(scan) if !scan.spec.has_filters() && size.rows >= scan.rows)
            && ends.is_some_and(|(own, other)| own.0 <= other.0 && other.1 <= own.1)
    }

    /// `None` unless that saves every worker more than the stage costs. A side that is broadcast is fetched whole anyway.
    fn size_of_keys_apart(&self, left: NodeIndex, key: usize, join: &Join, size: Size) -> Option<Size> {
        if self.sizing.is_filter_of_whole_rows(size.bytes, join.sides[0].replicable) {
            return None;
        }
        let column = self.graph.nodes[left].schema.decode().ok()?.project(&[key]).ok()?;
        // The length of a text is a guess, which must not let too large a filter through.
        column.field(0).data_type().primitive_width()?;
        let bytes = size.rows.saturating_mul(row_bytes(&column).into());
        (bytes <= size.bytes / 3 * 2).then_some(Size { bytes, ..size })
    }

    /// A stage with only this column of another's rows.
    fn keys_apart(&mut self, rows: StageId, key: usize) -> Decided<StageId> {
        let (node, layout) = (self.progress.get(rows).node, Layout::Keys(key));
        if let Some(known) = self.progress.materialized.iter().find(|it| it.node == node && it.layout == layout) {
            return Ok(known.stage);
        }
        let rows = self.read(rows)?;
        let keys = Fragment { root: Operator::new(node, Action::Keys(key), vec![rows.root]), ..rows };
        Ok(self.materialize(node, keys, (Routing::Single, layout, 1), Repeatability::Exact))
    }

    /// A guess at the most values that the column can have, from what has run.
    pub(super) fn most_values(&self, index: NodeIndex, column: usize) -> Option<u64> {
        self.columns[index][column].most
    }

    /// Hands the node's filters on to its inputs, and gives those that must be applied to its own rows.
    ///
    /// A filter that is applied at all is applied to every row with a doomed key. Were some of them spared, an
    /// aggregate on the way would make a group of half its rows, and an expression over that might fail.
    pub(super) fn push_filters(&mut self, index: NodeIndex) -> Vec<Pushed> {
        let node = &self.graph.nodes[index];
        let mut filters = std::mem::take(&mut self.pushed[index]);
        if self.analysis.is_local(index) {
            return filters;
        }
        filters.retain_mut(|filter| {
            let origins = &node.origins[filter.column];
            let is_private = |origin: &Origin| !self.analysis.is_shared(node.inputs[origin.input]);
            let covered = match node.kind {
                Kind::Union => origins.iter().all(is_private),
                _ => origins.iter().any(is_private),
            };
            let onward = Vec::from_iter(with_matching_keys(&node.kind, origins).into_iter().filter(is_private));
            filter.is_copied |= onward.len() + usize::from(!covered) > 1;
            for origin in onward {
                self.pushed[node.inputs[origin.input]].push(Pushed { column: origin.column, ..*filter });
            }
            !covered
        });
        filters
    }

    /// The most selective comes first.
    pub(super) fn apply_filters(&mut self, mut fragment: Fragment, filters: &[Pushed]) -> Decided<Fragment> {
        let (index, mut ready) = (fragment.root.node, Vec::new());
        if let Kind::Scan(scan) = &self.graph.nodes[index].kind
            && filters.iter().any(|filter| filter.thins(&scan.columns[filter.column]))
        {
            self.thinned.insert(index);
        }
        for &Pushed { column, test, is_copied } in filters {
            match test {
                Test::Keys(keys) => ready.push((column, keys, is_copied)),
                Test::Awaited(_) => return Err(Waiting),
                Test::NotNull(selectivity) => {
                    fragment.root = Operator::new(index, Action::NotNull(column), vec![fragment.root]);
                    fragment.rows *= selectivity;
                }
            }
        }
        ready.sort_by(|a, b| a.1.selectivity.total_cmp(&b.1.selectivity));
        let mut seen = Vec::new();
        for (column, BuildKeys { stage, key, is_apart, nulls_match, reach, selectivity }, is_copied) in ready {
            let (source, key) = if is_apart { (self.keys_apart(stage, key)?, 0) } else { (stage, key) };
            let keys = self.read_whole(source);
            fragment.whole.extend(keys.whole);
            let filter = KeyFilter { column, key, nulls_match, distinct: reach.distinct, is_optional: !is_copied };
            if let Partitioning::Unresolved(unresolved) = &mut fragment.partitioning
                && unresolved.scan == index
            {
                unresolved.filters.push((filter.clone(), source));
            }
            fragment.root = Operator::new(index, Action::Filter(filter), vec![fragment.root, keys.root]);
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
