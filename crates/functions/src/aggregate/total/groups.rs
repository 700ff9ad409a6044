//! The exact totals of many groups: the hot loop of `GROUP BY`.

use std::hint::black_box;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Int64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::Int64Type;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};

use super::{Kind, Terms, Totaling, totals_array};

/// The total of a group without values. A mark in the total itself saves a second cache miss for each row, and no
/// legal total has this value.
const EMPTY: i128 = i128::MIN;

/// Up to this many groups, a batch is summed up by itself first.
const FEW_GROUPS: usize = 64;
/// The totals of this many fit the core's own cache.
const CACHED_GROUPS: usize = 1 << 15;

pub struct GroupTotals {
    totaling: Totaling,
    totals: Vec<i128>,
    /// Stays empty for `sum`.
    counts: Vec<i64>,
}

impl GroupTotals {
    pub(super) fn new(totaling: Totaling) -> Self {
        Self { totaling, totals: Vec::new(), counts: Vec::new() }
    }

    fn add(&mut self, terms: &ArrayRef, groups: &[usize], wanted: Option<&NullBuffer>, len: usize) -> Result<()> {
        self.totals.resize(len, EMPTY);
        let overflowed = match Terms::of(terms)? {
            Terms::Narrow(terms) => add_terms(&mut self.totals, groups, &terms, wanted),
            Terms::Wide(terms) => add_terms(&mut self.totals, groups, &terms, wanted),
        };
        self.totaling.check(overflowed)
    }

    fn take(&mut self, emit_to: EmitTo) -> (Decimal128Array, Vec<i64>) {
        let mut totals = emit_to.take_needed(&mut self.totals);
        let valid = NullBuffer::new(BooleanBuffer::collect_bool(totals.len(), |group| totals[group] != EMPTY));
        let nulls = (valid.null_count() > 0).then_some(valid);
        if nulls.is_some() {
            totals.iter_mut().filter(|total| **total == EMPTY).for_each(|total| *total = 0);
        }
        let counts = if self.totaling.kind == Kind::Avg { emit_to.take_needed(&mut self.counts) } else { Vec::new() };
        (totals_array(totals.into(), nulls), counts)
    }

    fn state_of(&self, totals: Decimal128Array, counts: impl FnOnce() -> Vec<i64>) -> Vec<ArrayRef> {
        match self.totaling.kind {
            Kind::Sum => vec![Arc::new(totals)],
            Kind::Avg => vec![Arc::new(totals), Arc::new(Int64Array::from(counts()))],
        }
    }
}

/// Whether any total overflowed. The loop never branches on that, so the check costs next to nothing.
fn add_terms<T: Copy + Into<i128>>(
    totals: &mut [i128],
    groups: &[usize],
    terms: &[T],
    wanted: Option<&NullBuffer>,
) -> bool {
    // Subtotals do not tell which groups had no term at all.
    let is_plain = wanted.is_none() && totals.len() <= FEW_GROUPS && !totals.iter().any(|total| is_marked(*total));
    let subtotals = is_plain.then(|| subtotals(groups, terms)).flatten();
    let (mut any_overflowed, len) = (false, totals.len());
    if len > CACHED_GROUPS {
        // These loads do not depend on one another, or on any store, so their cache misses overlap.
        black_box(groups.iter().fold(0, |any, group| any | totals[*group] as i64));
    }
    let mut add = |group: usize, term: i128| {
        let before = totals[group];
        let (after, overflowed) = (if is_marked(before) { 0 } else { before }).overflowing_add(term);
        totals[group] = after;
        any_overflowed |= overflowed | is_marked(after);
    };
    match subtotals {
        Some(subtotals) => (0..len).for_each(|group| add(group, subtotals[group].into())),
        None => for_each_row(groups, terms, wanted, |group, term| add(group, term.into())),
    }
    any_overflowed
}

/// The sums of one batch in 64 bits, unless a term is too large for that.
///
/// With few groups, a row would mostly wait for the row before it to be added to the same total. So neighbours go to
/// different lanes.
fn subtotals<T: Copy + Into<i128>>(groups: &[usize], terms: &[T]) -> Option<[i64; FEW_GROUPS]> {
    const LANES: usize = 4;
    const TERM_BITS: u32 = 48;
    if !(LANES * FEW_GROUPS..1 << (63 - TERM_BITS)).contains(&groups.len()) {
        return None;
    }
    let (mut lanes, mut spread) = ([[0_i64; FEW_GROUPS]; LANES], 0);
    let mut add = |lane: usize, group: usize, term: T| {
        let term: i128 = term.into();
        spread |= term.wrapping_add(1 << (TERM_BITS - 1));
        let sum = &mut lanes[lane][group % FEW_GROUPS];
        *sum = sum.wrapping_add(term as i64);
    };
    let ((groups, last_groups), (terms, last_terms)) = (groups.as_chunks::<LANES>(), terms.as_chunks::<LANES>());
    for (groups, terms) in groups.iter().zip(terms) {
        (0..LANES).for_each(|lane| add(lane, groups[lane], terms[lane]));
    }
    last_groups.iter().zip(last_terms).for_each(|(group, term)| add(0, *group, *term));
    (spread >> TERM_BITS == 0).then(|| std::array::from_fn(|group| lanes.iter().map(|lane| lane[group]).sum()))
}

/// The same lanes, for counting.
pub(super) fn count_rows(counts: &mut [i64], groups: &[usize], wanted: Option<&NullBuffer>) {
    let is_plain = wanted.is_none() && counts.len() <= FEW_GROUPS;
    match is_plain.then(|| subtotals(groups, &vec![1_u8; groups.len()])).flatten() {
        Some(rows) => counts.iter_mut().zip(rows).for_each(|(count, rows)| *count += rows),
        None => for_each_row(groups, groups, wanted, |group, _| counts[group] += 1),
    }
}

/// Looks at the high half alone, which no total of 38 digits shares with `EMPTY`. A test of all 128 bits becomes one
/// wide load, and that stalls on the two narrow stores of the row before.
fn is_marked(total: i128) -> bool {
    (total >> 64) as i64 == (EMPTY >> 64) as i64
}

#[inline(always)]
pub(super) fn for_each_row<T: Copy>(
    groups: &[usize],
    values: &[T],
    wanted: Option<&NullBuffer>,
    mut visit: impl FnMut(usize, T),
) {
    match wanted {
        None => groups.iter().zip(values).for_each(|(&group, &value)| visit(group, value)),
        Some(wanted) => wanted.valid_indices().for_each(|row| visit(groups[row], values[row])),
    }
}

/// The rows that are not NULL and pass the aggregate's `FILTER`; `None` for all.
pub(super) fn wanted_rows(values: &ArrayRef, filter: Option<&BooleanArray>) -> Option<NullBuffer> {
    let passing = filter.and_then(|filter| NullBuffer::union(Some(&filter.values().clone().into()), filter.nulls()));
    NullBuffer::union(values.nulls(), passing.as_ref()).filter(|wanted| wanted.null_count() > 0)
}

impl GroupsAccumulator for GroupTotals {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        len: usize,
    ) -> Result<()> {
        let wanted = wanted_rows(&values[0], filter);
        if self.totaling.kind == Kind::Avg {
            self.counts.resize(len, 0);
            count_rows(&mut self.counts, groups, wanted.as_ref());
        }
        self.add(&values[0], groups, wanted.as_ref(), len)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], len: usize) -> Result<()> {
        let wanted = wanted_rows(&states[0], None);
        if let Some(partial_counts) = states.get(1) {
            self.counts.resize(len, 0);
            let (counts, partial_counts) = (self.counts.as_mut_slice(), partial_counts.as_primitive::<Int64Type>());
            for_each_row(groups, partial_counts.values(), wanted.as_ref(), |group, count| counts[group] += count);
        }
        self.add(&states[0], groups, wanted.as_ref(), len)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let totals = totals_array(Terms::of(&values[0])?.widen(), wanted_rows(&values[0], filter));
        Ok(self.state_of(totals.clone(), || (0..totals.len()).map(|row| totals.is_valid(row).into()).collect()))
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let (totals, counts) = self.take(emit_to);
        Ok(self.state_of(totals, || counts))
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let (totals, counts) = self.take(emit_to);
        self.totaling.finish(totals, &counts)
    }

    fn size(&self) -> usize {
        self.totals.capacity() * size_of::<i128>() + self.counts.capacity() * size_of::<i64>()
    }

    fn shrink_to_fit(&mut self) {
        self.totals.shrink_to_fit();
        self.counts.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_groups_get_the_same_totals_from_terms_of_any_size() {
        let groups: Vec<usize> = (0..1003).map(|row| row * row % 7).collect();
        for large in [0, (1 << 47) - 1, 1 << 47, -(1 << 47), -(1 << 47) - 1, i64::MAX.into(), 1 << 64, -(1 << 100)] {
            let terms: Vec<i128> = (0..1003).map(|row| if row % 5 == 2 { large } else { row - 500 }).collect();
            let (mut totals, mut counts) = ([3; 8], [0; 8]);
            assert!(!add_terms(&mut totals, &groups, &terms, None));
            count_rows(&mut counts, &groups, None);
            for group in 0..8 {
                let own = || groups.iter().zip(&terms).filter(|row| *row.0 == group).map(|row| row.1);
                assert_eq!((totals[group], counts[group]), (3 + own().sum::<i128>(), own().count() as i64));
            }
        }
    }
}
