//! `sum` and `avg` of decimals so long that a total on the way may not fit 128 bits, although the result does.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Decimal256Array, Int64Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{DataType, Decimal256Type, Int64Type, i256};
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};

use super::groups::{count_rows, update_states, wanted_rows};
use super::{Kind, Terms, Totaling, totals_array};
use crate::cast::numbers::divide_rounding;

pub const WIDE_TOTAL: DataType = DataType::Decimal256(76, 0);

/// Shorter ones leave room for a trillion terms.
pub fn needs_wide_total(term: &DataType) -> bool {
    matches!(term, DataType::Decimal128(27.., _))
}

/// A count of zero stands for no values.
pub(super) fn finish(totaling: &Totaling, totals: &[i256], counts: &[i64]) -> Result<ArrayRef> {
    if totaling.kind == Kind::Avg {
        return Ok(means(totals, counts, &totaling.result));
    }
    totaling.check(totals.iter().any(|total| total.to_i128().is_none()))?;
    totaling.finish(totals_array(totals.iter().map(|total| total.as_i128()).collect(), Some(nulls(counts))), counts)
}

fn nulls(counts: &[i64]) -> NullBuffer {
    counts.iter().map(|count| *count > 0).collect()
}

/// Halves are rounded away from zero.
fn means(totals: &[i256], counts: &[i64], result: &DataType) -> ArrayRef {
    let mean = |total: i256, count: i128| match total.to_i128() {
        Some(total) => divide_rounding(total, count),
        None => ((total + total.signum() * i256::from_i128(count / 2)) / i256::from_i128(count)).as_i128(),
    };
    let means = totals.iter().zip(counts).map(|(&total, &count)| (count > 0).then(|| mean(total, count.into())));
    Arc::new(Decimal128Array::from_iter(means).with_data_type(result.clone()))
}

pub struct WideTotals {
    totaling: Totaling,
    totals: Vec<i256>,
    /// For `sum`, only whether they are zero has a meaning.
    counts: Vec<i64>,
}

impl WideTotals {
    pub(super) fn new(totaling: Totaling) -> Self {
        Self { totaling, totals: Vec::new(), counts: Vec::new() }
    }

    fn state_of(&self, totals: ScalarBuffer<i256>, counts: Vec<i64>) -> Vec<ArrayRef> {
        let totals = Arc::new(Decimal256Array::new(totals, Some(nulls(&counts))).with_data_type(WIDE_TOTAL));
        match self.totaling.kind {
            Kind::Sum => vec![totals],
            Kind::Avg => vec![totals, Arc::new(Int64Array::from(counts))],
        }
    }

    fn resize(&mut self, len: usize) {
        self.totals.resize(len, i256::ZERO);
        self.counts.resize(len, 0);
    }
}

impl GroupsAccumulator for WideTotals {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        len: usize,
    ) -> Result<()> {
        self.resize(len);
        let (wanted, totals) = (wanted_rows(&values[0], filter), self.totals.as_mut_slice());
        count_rows(&mut self.counts, groups, wanted.as_ref());
        let terms = Terms::of(&values[0])?;
        let add = |total: &mut i256, term| *total = total.wrapping_add(i256::from_i128(term));
        match terms.subtotals(groups, wanted.as_ref(), len) {
            Some(sums) => totals.iter_mut().zip(sums).for_each(|(total, sum)| add(total, sum.into())),
            None => update_states(totals, groups, &terms.widen(), wanted.as_ref(), add),
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], len: usize) -> Result<()> {
        self.resize(len);
        let totals = states[0].as_primitive::<Decimal256Type>();
        update_states(&mut self.totals, groups, totals.values(), totals.nulls(), |total, more| {
            *total = total.wrapping_add(more);
        });
        match states.get(1).map(|counts| counts.as_primitive::<Int64Type>().values()) {
            Some(counts) => {
                update_states(&mut self.counts, groups, counts, totals.nulls(), |count, more| *count += more)
            }
            None => count_rows(&mut self.counts, groups, totals.nulls()),
        }
        Ok(())
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let terms = Terms::of(&values[0])?.widen();
        let wanted = wanted_rows(&values[0], filter);
        let counts = (0..values[0].len()).map(|row| wanted.as_ref().is_none_or(|wanted| wanted.is_valid(row)).into());
        Ok(self.state_of(terms.iter().map(|&term| i256::from_i128(term)).collect(), counts.collect()))
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let (totals, counts) = (emit_to.take_needed(&mut self.totals), emit_to.take_needed(&mut self.counts));
        Ok(self.state_of(totals.into(), counts))
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        finish(&self.totaling, &emit_to.take_needed(&mut self.totals), &emit_to.take_needed(&mut self.counts))
    }

    fn size(&self) -> usize {
        self.totals.capacity() * size_of::<i256>() + self.counts.capacity() * size_of::<i64>()
    }

    fn shrink_to_fit(&mut self) {
        self.totals.shrink_to_fit();
        self.counts.shrink_to_fit();
    }
}
