//! `count` for many groups. Its states are those of DataFusion's, and its loops those of `avg`.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array};
use arrow::datatypes::Int64Type;
use datafusion::common::Result;
use datafusion::functions_aggregate::count::Count;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use super::groups::{count_rows, update_states, wanted_rows};

#[derive(Default)]
pub struct GroupCounts(Vec<i64>);

impl GroupCounts {
    pub fn can_run(function: &AggregateFunctionExpr) -> bool {
        function.fun().inner().is::<Count>() && !function.is_distinct() && function.expressions().len() == 1
    }
}

impl GroupsAccumulator for GroupCounts {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        len: usize,
    ) -> Result<()> {
        self.0.resize(len, 0);
        count_rows(&mut self.0, groups, wanted_rows(&values[0], filter).as_ref());
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], len: usize) -> Result<()> {
        self.0.resize(len, 0);
        let counts = states[0].as_primitive::<Int64Type>();
        update_states(&mut self.0, groups, counts.values(), None, |count, more| *count += more);
        Ok(())
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        Ok(vec![Arc::new(match wanted_rows(&values[0], filter) {
            None => Int64Array::from_value(1, values[0].len()),
            Some(wanted) => Int64Array::from_iter_values(wanted.iter().map(i64::from)),
        })])
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit_to)?])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from(emit_to.take_needed(&mut self.0))))
    }

    fn size(&self) -> usize {
        self.0.capacity() * size_of::<i64>()
    }

    fn shrink_to_fit(&mut self) {
        self.0.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::NullArray;
    use itertools::iproduct;

    use super::*;

    #[test]
    fn rows_are_counted_unless_they_are_null_or_filtered_out() {
        const ROWS: usize = 1000;
        let columns: [ArrayRef; 3] = [
            Arc::new(Int64Array::from_value(1, ROWS)),
            Arc::new(Int64Array::from_iter((0..ROWS).map(|row| (row % 3 > 0).then_some(1)))),
            Arc::new(NullArray::new(ROWS)),
        ];
        let filter = BooleanArray::from_iter((0..ROWS).map(|row| (row % 7 > 0).then_some(row % 5 > 0)));
        for (column, filter, len) in iproduct!(columns, [None, Some(&filter)], [3, 50, 100_000]) {
            let (groups, mut expected) = (Vec::from_iter((0..ROWS).map(|row| row * row % len)), vec![0; len]);
            for (row, group) in groups.iter().enumerate() {
                let is_valid = column.logical_nulls().is_none_or(|nulls| nulls.is_valid(row));
                expected[*group] += i64::from(is_valid && (filter.is_none() || (row % 7 > 0 && row % 5 > 0)));
            }
            let (values, mut direct, mut merged) = ([column], GroupCounts::default(), GroupCounts::default());
            direct.update_batch(&values, &groups, filter, len).unwrap();
            merged.merge_batch(&direct.convert_to_state(&values, filter).unwrap(), &groups, len).unwrap();
            assert_eq!((&direct.0, &merged.0), (&expected, &expected));
        }
    }
}
