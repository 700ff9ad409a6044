//! `count(DISTINCT ...)` for many groups, as one table of the pairs of a group and a value. Its states are DataFusion's.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, ListArray, UInt32Array};
use datafusion::arrow::buffer::{BooleanBuffer, OffsetBuffer};
use datafusion::arrow::compute::nullif;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, UInt32Type};
use datafusion::common::{Result, internal_err};
use datafusion::functions_aggregate::count::Count;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use holdfast_columns::{gather, plain};

use super::keys::{self, Keys};
use crate::batches::BATCH_ROWS;

pub struct DistinctCounts {
    /// That of the lists of a state.
    item: FieldRef,
    /// A row that does not count has the value NULL here.
    pairs: Box<dyn Keys>,
    groups: usize,
    /// The pair of each row of the last batch. Only the table itself is needed.
    numbers: Vec<usize>,
}

impl DistinctCounts {
    /// `None` unless the function is such a count, of values that are equal only if their bits are.
    pub fn of(function: &AggregateFunctionExpr) -> Option<Self> {
        (function.fun().inner().is::<Count>() && function.is_distinct() && function.expressions().len() == 1)
            .then_some(())?;
        let DataType::List(item) = function.state_fields().ok()?.first()?.data_type().clone() else { return None };
        (keys::is_supported(item.data_type()) && !item.data_type().is_floating()).then_some(())?;
        Some(Self { pairs: Self::table(&item).ok()?, item, groups: 0, numbers: Vec::new() })
    }

    fn table(item: &FieldRef) -> Result<Box<dyn Keys>> {
        keys::new(&[Arc::new(Field::new("", DataType::UInt32, false)), Arc::clone(item)])
    }

    fn add(&mut self, groups: Vec<u32>, values: ArrayRef, len: usize) -> Result<()> {
        let rows = groups.len();
        self.groups = len;
        self.pairs.intern(&[Arc::new(UInt32Array::from(groups)), values], rows, &mut self.numbers)
    }

    /// Empties the table. Gives how many values each group has, and the group and the value of each pair.
    fn take(&mut self, emit_to: EmitTo) -> Result<(Vec<usize>, UInt32Array, ArrayRef)> {
        if !matches!(emit_to, EmitTo::All) {
            return internal_err!("a grouping gives all its groups at once");
        }
        let pairs = std::mem::replace(&mut self.pairs, Self::table(&self.item)?).finish()?;
        let (groups, mut counts) = (pairs[0].as_primitive::<UInt32Type>(), vec![0; std::mem::take(&mut self.groups)]);
        let values = plain(&pairs[1])?;
        valid_rows(&values).set_indices().for_each(|pair| counts[groups.value(pair) as usize] += 1);
        Ok((counts, groups.clone(), values))
    }

    fn lists(
        &self,
        lengths: impl IntoIterator<Item = usize>,
        values: &ArrayRef,
        order: Vec<u32>,
    ) -> Result<Vec<ArrayRef>> {
        let (offsets, values) = (OffsetBuffer::from_lengths(lengths), gather(values, &order.into())?);
        Ok(vec![Arc::new(ListArray::try_new(Arc::clone(&self.item), offsets, values, None)?)])
    }
}

fn valid_rows(values: &ArrayRef) -> BooleanBuffer {
    values.nulls().map_or_else(|| BooleanBuffer::new_set(values.len()), |nulls| nulls.inner().clone())
}

/// The values, with NULL where the filter is not true.
fn filtered(values: &ArrayRef, filter: Option<&BooleanArray>) -> Result<ArrayRef> {
    let Some(filter) = filter else { return Ok(Arc::clone(values)) };
    let passing = filter.nulls().map_or_else(|| filter.values().clone(), |nulls| filter.values() & nulls.inner());
    Ok(nullif(values, &BooleanArray::new(!&passing, None))?)
}

impl GroupsAccumulator for DistinctCounts {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        len: usize,
    ) -> Result<()> {
        self.add(groups.iter().map(|group| *group as u32).collect(), filtered(&values[0], filter)?, len)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], len: usize) -> Result<()> {
        let lists = states[0].as_list::<i32>();
        let mut groups = groups
            .iter()
            .zip(lists.offsets().lengths())
            .flat_map(|(group, length)| std::iter::repeat_n(*group as u32, length));
        let (start, end) = (lists.offsets()[0] as usize, lists.offsets()[lists.len()] as usize);
        self.groups = len;
        // One list may have millions of values.
        for start in (start..end).step_by(BATCH_ROWS) {
            holdfast_interrupt::check();
            let rows = BATCH_ROWS.min(end - start);
            self.add(groups.by_ref().take(rows).collect(), lists.values().slice(start, rows), len)?;
        }
        Ok(())
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let valid = valid_rows(&filtered(&values[0], filter)?);
        self.lists(valid.iter().map(usize::from), &values[0], valid.set_indices_u32().collect())
    }

    /// A counting sort of the values by their groups.
    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let (counts, groups, values) = self.take(emit_to)?;
        let mut next = Vec::from_iter(counts.iter().scan(0, |end, count| Some(std::mem::replace(end, *end + count))));
        let mut order = vec![0; counts.iter().sum()];
        for pair in valid_rows(&values).set_indices() {
            let place = &mut next[groups.value(pair) as usize];
            order[*place] = pair as u32;
            *place += 1;
        }
        self.lists(counts, &values, order)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from_iter_values(self.take(emit_to)?.0.into_iter().map(|count| count as i64))))
    }

    /// With room for what is made on the way out.
    fn size(&self) -> usize {
        self.pairs.bytes() + 2 * self.groups * size_of::<usize>()
    }
}
