//! The exact totals of many groups: the hot loop of `GROUP BY`.

use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Int64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::Int64Type;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};

use super::narrow::NarrowTotals;
use super::subtotals::{self, FEW_GROUPS, Subtotals};
use super::{Kind, Terms, Totaling, totals_array};
use holdfast_interrupt::processor::{PREFETCH_ROWS, prefetch};
use holdfast_protocol::Optimization;

/// The total of a group without values. A mark in the total itself saves a second cache miss for each row, and no
/// legal total has this value.
const EMPTY: i128 = i128::MIN;

/// States of up to this many bytes in all stay in the core's own cache.
const CACHED_BYTES: usize = 128 << 10;

pub struct GroupTotals {
    totaling: Totaling,
    /// A group's total is the sum of its two. Either may lack the last groups, and most runs never need `totals`.
    narrow: NarrowTotals,
    totals: Vec<i128>,
    /// Stays empty for `sum`.
    counts: Vec<i64>,
}

impl GroupTotals {
    pub(super) fn new(totaling: Totaling) -> Self {
        Self { totaling, narrow: NarrowTotals::default(), totals: Vec::new(), counts: Vec::new() }
    }

    fn add(&mut self, terms: &ArrayRef, groups: &[usize], wanted: Option<&NullBuffer>, len: usize) -> Result<()> {
        let terms = Terms::of(terms)?;
        let bound = (len > FEW_GROUPS).then(|| NarrowTotals::bound(&terms, len)).flatten();
        if let Some(bound) = bound.filter(|_| Optimization::NarrowTotals.fires()) {
            if !self.narrow.has_room_for(bound) {
                self.widen()?;
            }
            self.narrow.add(&terms, bound, groups, wanted, len);
            return Ok(());
        }
        self.totals.resize(len, EMPTY);
        // Subtotals do not tell which groups had no term at all.
        let is_plain = len <= FEW_GROUPS && !self.totals.iter().any(|total| is_marked(*total));
        let subtotals = is_plain.then(|| terms.subtotals(groups, wanted, len)).flatten();
        let overflowed = match terms {
            Terms::Narrow(terms) => add_terms(&mut self.totals, groups, &terms, wanted, subtotals),
            Terms::Wide(terms) => add_terms(&mut self.totals, groups, &terms, wanted, subtotals),
        };
        self.totaling.check(overflowed)
    }

    /// Moves the narrow totals into the wide ones.
    fn widen(&mut self) -> Result<()> {
        let narrow = std::mem::take(&mut self.narrow).into_totals();
        if self.totals.is_empty() {
            self.totals = narrow.map(|total| total.map_or(EMPTY, i128::from)).collect();
            return Ok(());
        }
        self.totals.resize(narrow.len().max(self.totals.len()), EMPTY);
        let overflowed =
            |(total, more): (&mut i128, Option<i64>)| more.is_some_and(|more| add_term(total, more.into()));
        let any_overflowed = self.totals.iter_mut().zip(narrow).any(overflowed);
        self.totaling.check(any_overflowed)
    }

    fn take(&mut self, emit_to: EmitTo) -> Result<(Decimal128Array, Vec<i64>)> {
        self.widen()?;
        let mut totals = emit_to.take_needed(&mut self.totals);
        let valid = NullBuffer::new(BooleanBuffer::collect_bool(totals.len(), |group| totals[group] != EMPTY));
        let nulls = (valid.null_count() > 0).then_some(valid);
        if nulls.is_some() {
            totals.iter_mut().filter(|total| **total == EMPTY).for_each(|total| *total = 0);
        }
        let counts = if self.totaling.kind == Kind::Avg { emit_to.take_needed(&mut self.counts) } else { Vec::new() };
        Ok((totals_array(totals.into(), nulls), counts))
    }

    fn state_of(&self, totals: Decimal128Array, counts: impl FnOnce() -> Vec<i64>) -> Vec<ArrayRef> {
        match self.totaling.kind {
            Kind::Sum => vec![Arc::new(totals)],
            Kind::Avg => vec![Arc::new(totals), Arc::new(Int64Array::from(counts()))],
        }
    }
}

/// Whether any total overflowed.
fn add_terms<T: Copy + Into<i128>>(
    totals: &mut [i128],
    groups: &[usize],
    terms: &[T],
    wanted: Option<&NullBuffer>,
    subtotals: Option<Subtotals>,
) -> bool {
    let mut any_overflowed = false;
    let mut add = |total: &mut i128, term: i128| {
        // A branch that is never taken is cheaper than a store that each row must wait for.
        if add_term(total, term) {
            std::hint::cold_path();
            any_overflowed = true;
        }
    };
    match subtotals {
        Some(subtotals) => totals.iter_mut().zip(subtotals).for_each(|(total, term)| add(total, term.into())),
        None => update_states(totals, groups, terms, wanted, |total, term| add(total, term.into())),
    }
    any_overflowed
}

/// Whether the total overflowed.
#[inline(always)]
fn add_term(total: &mut i128, term: i128) -> bool {
    let (after, overflowed) = select_unpredictable(is_marked(*total), 0, *total).overflowing_add(term);
    *total = after;
    overflowed | is_marked(after)
}

pub(super) fn count_rows(counts: &mut [i64], groups: &[usize], wanted: Option<&NullBuffer>) {
    match subtotals::counts(groups, wanted, counts.len()) {
        Some(rows) => counts.iter_mut().zip(rows).for_each(|(count, rows)| *count += rows),
        None => update_states(counts, groups, groups, wanted, |count, _| *count += 1),
    }
}

/// Looks at the high half alone, which no total of 38 digits shares with `EMPTY`. A test of all 128 bits becomes one
/// wide load, and that stalls on the two narrow stores of the row before.
fn is_marked(total: i128) -> bool {
    (total >> 64) as i64 == (EMPTY >> 64) as i64
}

/// Gives `update` the state of each wanted row's group, with the row's value.
#[inline(always)]
pub fn update_states<S, T: Copy>(
    states: &mut [S],
    groups: &[usize],
    values: &[T],
    wanted: Option<&NullBuffer>,
    mut update: impl FnMut(&mut S, T),
) {
    if size_of_val(states) <= CACHED_BYTES {
        let Some(wanted) = wanted else {
            return groups.iter().zip(values).for_each(|(group, value)| update(&mut states[*group], *value));
        };
        for ((groups, values), mut rows) in
            groups.chunks(64).zip(values.chunks(64)).zip(wanted.inner().bit_chunks().iter_padded())
        {
            while rows != 0 {
                let row = rows.trailing_zeros() as usize;
                update(&mut states[groups[row]], values[row]);
                rows &= rows - 1;
            }
        }
        return;
    }
    let visit = |row: usize| {
        // These rows take less work than those of a hash table, so it looks further ahead.
        if let Some(ahead) = groups.get(row + 2 * PREFETCH_ROWS) {
            prefetch(states, *ahead);
        }
        update(&mut states[groups[row]], values[row]);
    };
    match wanted {
        None => (0..groups.len()).for_each(visit),
        Some(wanted) => wanted.valid_indices().for_each(visit),
    }
}

/// The rows that are not NULL and pass the aggregate's `FILTER`; `None` for all.
pub fn wanted_rows(values: &ArrayRef, filter: Option<&BooleanArray>) -> Option<NullBuffer> {
    let passing = filter.and_then(|filter| NullBuffer::union(Some(&filter.values().clone().into()), filter.nulls()));
    NullBuffer::union(values.logical_nulls().as_ref(), passing.as_ref()).filter(|wanted| wanted.null_count() > 0)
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
            update_states(counts, groups, partial_counts.values(), wanted.as_ref(), |count, more| *count += more);
        }
        self.add(&states[0], groups, wanted.as_ref(), len)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let totals = totals_array(Terms::of(&values[0])?.widen(), wanted_rows(&values[0], filter));
        Ok(self.state_of(totals.clone(), || (0..totals.len()).map(|row| totals.is_valid(row).into()).collect()))
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let (totals, counts) = self.take(emit_to)?;
        Ok(self.state_of(totals, || counts))
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let (totals, counts) = self.take(emit_to)?;
        self.totaling.finish(totals, &counts)
    }

    /// With room for the wide totals that are made on the way out.
    fn size(&self) -> usize {
        let wide = self.totals.capacity().max(self.narrow.groups());
        self.narrow.bytes() + wide * size_of::<i128>() + self.counts.capacity() * size_of::<i64>()
    }

    fn shrink_to_fit(&mut self) {
        self.narrow.shrink_to_fit();
        self.totals.shrink_to_fit();
        self.counts.shrink_to_fit();
    }
}
