//! Runtime filters: once a join's left side has run, its keys weed out the right side's rows at the scans.
//!
//! A filter is not a value that the coordinator holds. A task that applies it reads the left side's stage, as it
//! would a broadcast, so the filter comes from the same winners as the join's rows, and lineage covers it. Where those
//! rows are wide, one more stage cuts them down to their keys first. Where they are many, a stage builds a Bloom filter of
//! them, each task a part, and the scans read that. To lineage these are stages like any other.

use holdfast_plan::body::{Action, KeyFilter, KeySource, Operator, Routing};
use holdfast_plan::graph::{Join, Kind, NodeIndex, Origin, Scan, ScanColumn};
use holdfast_protocol::{Optimization, Repeatability, StageId};

use super::exchange::Size;
use super::filter_costs::{Candidate, Form};
use super::fragment::{Fragment, HashKeys, Partitioning};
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

    fn selectivity(&self) -> f64 {
        let (Test::Keys(BuildKeys { selectivity, .. }) | Test::Awaited(selectivity) | Test::NotNull(selectivity)) =
            self.test;
        selectivity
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
    form: Form,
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
                let Reach { nulls, is_computed, .. } = self.columns[input][column].reach;
                let is_nullable =
                    || self.graph.nodes[input].schema.decode().is_ok_and(|it| it.field(column).is_nullable());
                if (nulls >= MIN_NULLS || (is_computed && is_nullable())) && Optimization::NullKeyFilter.is_enabled() {
                    self.pushed[input].push(Pushed::new(column, Test::NotNull(f64::from(1.0 - nulls))));
                }
            }
        }
    }

    /// Hands a filter for each key of the join to its right side, where it promises to pay.
    pub(super) fn offer_filters(&mut self, index: NodeIndex, join: &Join, left: Decided<(StageId, Size)>) {
        let [left_input, right] = self.graph.nodes[index].inputs[..] else { return };
        if !join.sides[1].needs_match || self.analysis.is_shared(right) || !Optimization::RuntimeFilter.is_enabled() {
            return;
        }
        let from_above = self.pushed[right].iter().map(Pushed::selectivity).fold(1.0, f64::min);
        for &[key, column] in &join.keys {
            let reach = self.columns[right][column].reach;
            if reach.rows == 0 {
                continue;
            }
            let Ok((stage, side)) = left else {
                self.pushed[right].push(Pushed::new(column, Test::Awaited(self.analysis.share_of_keys(left_input))));
                continue;
            };
            let distinct = self.most_values(left_input, key).unwrap_or(u64::MAX);
            let guess = (distinct as f64 / reach.distinct.max(1) as f64).min(1.0);
            let has_all_keys =
                guess >= DOUBTED_SELECTIVITY && self.is_whole_table_spanning(left_input, key, side, reach);
            let selectivity = if has_all_keys { 1.0 } else { guess };
            // The joins within the right side have filters of their own, whose sides may not have run yet.
            let joined_rows = self.analysis.scanned(right).rows as f64 * self.analysis.share_of_keys(right);
            let candidate = Candidate {
                side,
                is_replicable: join.sides[0].replicable,
                key_bytes: self.key_bytes(left_input, key),
                distinct: self.columns[left_input][key].most_if_all_pass.unwrap_or(side.rows),
                scanned: Size { rows: reach.rows, bytes: self.bytes(right, reach.rows as f64) },
                share_left: from_above * (joined_rows / reach.rows as f64).min(self.share_passing_joins(right)),
                selectivity,
                has_all_keys,
            };
            let chosen = self.progress.filters.entry((index, [key, column]));
            if let Some(form) = *chosen.or_insert_with(|| self.sizing.filter_form(candidate)) {
                let keys = BuildKeys { stage, key, form, nulls_match: join.nulls_match, reach, selectivity };
                self.pushed[right].push(Pushed::new(column, Test::Keys(keys)));
            }
        }
    }

    /// A guess at the share of a scan's rows that passes the most selective of the joins between it and this node.
    fn share_passing_joins(&self, index: NodeIndex) -> f64 {
        let node = &self.graph.nodes[index];
        match (&node.kind, &node.inputs[..]) {
            (Kind::Join(join), &[left, right]) if join.sides[1].needs_match => {
                let share = |&[key, column]: &[usize; 2]| {
                    Some(self.most_values(left, key)? as f64 / self.columns[right][column].reach.distinct.max(1) as f64)
                };
                join.keys.iter().filter_map(share).fold(self.share_passing_joins(right), f64::min)
            }
            (_, &[input]) => self.share_passing_joins(input),
            _ => 1.0,
        }
    }

    /// Whether the side has every row of a table whose `key` spans all values of the other side's. Such a join is almost
    /// always along a foreign key, so a filter would drop nothing.
    fn is_whole_table_spanning(&self, side: NodeIndex, key: usize, size: Size, other: Reach) -> bool {
        let ends = self.columns[side][key].reach.ends.zip(other.ends);
        self.preserved_scan(side, key).is_some_and(|scan| !scan.spec.has_filters() && size.rows >= scan.rows)
            && ends.is_some_and(|(own, other)| own.0 <= other.0 && other.1 <= own.1)
    }

    /// The scan that a column comes from, if only projections and joins that preserve its rows lie between.
    fn preserved_scan(&self, index: NodeIndex, column: usize) -> Option<&Scan> {
        let node = &self.graph.nodes[index];
        let origin = match &node.kind {
            Kind::Scan(scan) => return Some(scan),
            Kind::Join(join) => node.origins[column].iter().find(|origin| !join.sides[origin.input].needs_match)?,
            _ => node.origins[column].first().filter(|_| node.is_projection)?,
        };
        self.preserved_scan(node.inputs[origin.input], origin.column)
    }

    /// `None` for a text, whose length is a guess that must not let too large a filter through.
    fn key_bytes(&self, left: NodeIndex, key: usize) -> Option<u64> {
        let column = self.graph.nodes[left].schema.decode().ok()?.project(&[key]).ok()?;
        column.field(0).data_type().primitive_width().map(|_| row_bytes(&column).into())
    }

    /// The stage that a filter's tasks read, and what they find there.
    fn source_of_filter(&mut self, rows: StageId, key: usize, form: Form) -> Decided<(StageId, KeySource)> {
        Ok(match form {
            Form::Rows => (rows, KeySource::Column(key)),
            Form::Keys => (self.keys_apart(rows, key, (Routing::Single, Layout::Keys(key), 1))?, KeySource::Column(0)),
            Form::Bloom { words } => (self.bloom_filter(rows, key, words)?, KeySource::Bloom { words }),
        })
    }

    /// A stage with only this column of another's rows.
    fn keys_apart(&mut self, rows: StageId, key: usize, how: (Routing, Layout, u32)) -> Decided<StageId> {
        let node = self.progress.get(rows).node;
        if let Some(known) = self.progress.find(node, &how.1) {
            return Ok(known);
        }
        let rows = self.read(rows)?;
        let keys = Fragment { root: Operator::new(node, Action::Keys(key), vec![rows.root]), ..rows };
        Ok(self.materialize(node, keys, how, Repeatability::Exact))
    }

    /// A stage that builds a Bloom filter of this column of another's rows. Each task reads one range of the keys' hashes, so
    /// that the parts do not overlap. The rows are usually partitioned in that way already, for their join.
    fn bloom_filter(&mut self, rows: StageId, key: usize, words: u32) -> Decided<StageId> {
        let (size, side) = (self.sizes(rows)?, self.progress.get(rows));
        let (node, layout) = (side.node, Layout::Bloom { key, words });
        if let Some(known) = self.progress.find(node, &layout) {
            return Ok(known);
        }
        let (keys, column) = if side.is_hashed_by(&[key]) && self.sizing.enough_partitions(side.partitions, size.bytes)
        {
            (rows, key)
        } else {
            let partitions = self.sizing.partitions(size.rows.saturating_mul(8).min(size.bytes));
            let how = (Routing::Hash { keys: vec![0], partitions }, Layout::HashedKeys(key), partitions);
            (self.keys_apart(rows, key, how)?, 0)
        };
        self.rough_sizes(keys)?;
        let hashed = |port| Partitioning::Hashed { reads: vec![port], keys: HashKeys::new(&[column]) };
        let keys = self.read_partitioned(keys, hashed);
        let root = Operator::new(node, Action::BloomPart { column, words }, vec![keys.root]);
        Ok(self.materialize(
            node,
            Fragment { root, rows: 1.0, ..keys },
            (Routing::Single, layout, 1),
            Repeatability::Exact,
        ))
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
        let mut held_back = Vec::new();
        if let Some(reusable) = self.reusable(index) {
            // Filters that save little are applied to a reusable subplan's rows, so that it stays reusable.
            let is_strong = |filter: &Pushed| match filter.test {
                Test::Keys(keys) => keys.selectivity < 0.5,
                Test::Awaited(_) => true,
                Test::NotNull(_) => false,
            };
            if self.has_entries(reusable.scan) || !filters.iter().any(is_strong) {
                return filters;
            }
            if filters.iter().any(|filter| matches!(filter.test, Test::Keys(_))) {
                self.progress.filtered.insert(index);
            } else {
                held_back.extend(filters.extract_if(.., |filter| matches!(filter.test, Test::NotNull(_))));
            }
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
        filters.extend(held_back);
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
        for (column, BuildKeys { stage, key, form, nulls_match, reach, selectivity }, is_copied) in ready {
            let (source, keys) = self.source_of_filter(stage, key, form)?;
            let filter = KeyFilter { column, keys, nulls_match, distinct: reach.distinct, is_optional: !is_copied };
            let keys = self.read_whole(source);
            fragment.whole.extend(keys.whole);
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
