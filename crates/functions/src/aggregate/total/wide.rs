//! `avg` of decimals so long that their total may not fit 128 bits, although their mean always does.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Decimal256Array, Int64Array};
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, Int64Type, i256};
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};

use super::groups::{count_rows, for_each_row, wanted_rows};
use crate::cast::numbers::divide_rounding;

pub const WIDE_TOTAL: DataType = DataType::Decimal256(76, 0);

/// Shorter ones leave room for a trillion terms.
pub fn needs_wide_total(mean: &DataType) -> bool {
    matches!(mean, DataType::Decimal128(27.., _))
}

/// Halves are rounded away from zero.
pub fn means(totals: &[i256], counts: &[i64], result: &DataType) -> ArrayRef {
    let mean = |total: i256, count: i128| match total.to_i128() {
        Some(total) => divide_rounding(total, count),
        None => ((total + total.signum() * i256::from_i128(count / 2)) / i256::from_i128(count)).as_i128(),
    };
    let means = totals.iter().zip(counts).map(|(&total, &count)| (count > 0).then(|| mean(total, count.into())));
    Arc::new(Decimal128Array::from_iter(means).with_data_type(result.clone()))
}

pub struct WideMeans {
    result: DataType,
    totals: Vec<i256>,
    counts: Vec<i64>,
}

impl WideMeans {
    pub fn new(result: DataType) -> Self {
        Self { result, totals: Vec::new(), counts: Vec::new() }
    }

    fn resize(&mut self, len: usize) {
        self.totals.resize(len, i256::ZERO);
        self.counts.resize(len, 0);
    }
}

impl GroupsAccumulator for WideMeans {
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
        for_each_row(groups, values[0].as_primitive::<Decimal128Type>().values(), wanted.as_ref(), |group, term| {
            totals[group] = totals[group].wrapping_add(i256::from_i128(term));
        });
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], len: usize) -> Result<()> {
        self.resize(len);
        let (totals, counts) = (states[0].as_primitive::<Decimal256Type>(), states[1].as_primitive::<Int64Type>());
        for_each_row(groups, totals.values(), totals.nulls(), |group, total| {
            self.totals[group] = self.totals[group].wrapping_add(total);
        });
        for_each_row(groups, counts.values(), totals.nulls(), |group, count| self.counts[group] += count);
        Ok(())
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let terms = values[0].as_primitive::<Decimal128Type>().values().iter().map(|&term| i256::from_i128(term));
        let totals = Decimal256Array::new(terms.collect(), wanted_rows(&values[0], filter)).with_data_type(WIDE_TOTAL);
        let counts = Int64Array::from_iter_values((0..totals.len()).map(|row| totals.is_valid(row).into()));
        Ok(vec![Arc::new(totals), Arc::new(counts)])
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let totals = Decimal256Array::from(emit_to.take_needed(&mut self.totals)).with_data_type(WIDE_TOTAL);
        Ok(vec![Arc::new(totals), Arc::new(Int64Array::from(emit_to.take_needed(&mut self.counts)))])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        Ok(means(&emit_to.take_needed(&mut self.totals), &emit_to.take_needed(&mut self.counts), &self.result))
    }

    fn size(&self) -> usize {
        self.totals.capacity() * size_of::<i256>() + self.counts.capacity() * size_of::<i64>()
    }

    fn shrink_to_fit(&mut self) {
        self.totals.shrink_to_fit();
        self.counts.shrink_to_fit();
    }
}
