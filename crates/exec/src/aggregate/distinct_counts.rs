//! `count(DISTINCT x)` for many groups, from one table of all pairs of a group and a value.
//!
//! Its states are those of DataFusion's: a list of each group's values. But DataFusion's table waits for a cache miss at each
//! row, and takes only integers.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, ListArray, UInt32Array};
use datafusion::arrow::buffer::{NullBuffer, OffsetBuffer};
use datafusion::arrow::compute::{filter, take};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, UInt32Type};
use datafusion::common::{Result, internal_err, resources_err};
use datafusion::functions_aggregate::count::Count;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use super::keys::{self, Keys};
use crate::batches::BATCH_ROWS;

pub struct DistinctCounts {
    /// The field of a state's elements.
    value: FieldRef,
    pairs: Box<dyn Keys>,
    counts: Vec<i64>,
}

impl DistinctCounts {
    /// What the function counts, if that can be counted here.
    pub fn value_of(function: &AggregateFunctionExpr) -> Option<FieldRef> {
        if !function.fun().inner().is::<Count>() || !function.is_distinct() || function.expressions().len() != 1 {
            return None;
        }
        match function.state_fields().ok()?[0].data_type() {
            DataType::List(value) if keys::can_pack(value) => Some(Arc::clone(value)),
            _ => None,
        }
    }

    pub fn new(value: FieldRef) -> Result<Self> {
        let pairs = keys::new(&[Arc::new(Field::new("group", DataType::UInt32, false)), Arc::clone(&value)])?;
        Ok(Self { value, pairs, counts: Vec::new() })
    }

    fn take_all(&mut self, emit_to: EmitTo) -> Result<Self> {
        match emit_to {
            EmitTo::All => Self::new(Arc::clone(&self.value)).map(|empty| std::mem::replace(self, empty)),
            EmitTo::First(_) => internal_err!("a grouping gives all its groups at once"),
        }
    }

    fn add(&mut self, groups: Vec<u32>, values: ArrayRef, wanted: Option<&BooleanArray>) -> Result<()> {
        holdfast_interrupt::check();
        let mut pairs = [Arc::new(UInt32Array::from(groups)), values];
        if let Some(counted) = counted_rows(&pairs[1], wanted) {
            pairs = [filter(&pairs[0], &counted)?, filter(&pairs[1], &counted)?];
        }
        let (groups, mut next, mut numbers) =
            (pairs[0].as_primitive::<UInt32Type>().values(), self.pairs.len(), Vec::new());
        self.pairs.intern(&pairs, groups.len(), &mut numbers)?;
        // New pairs that are packed take the next numbers, in the order of their first rows.
        for (group, number) in groups.iter().zip(numbers) {
            self.counts[*group as usize] += i64::from(number == next);
            next += usize::from(number == next);
        }
        Ok(())
    }
}

/// The rows that are wanted and not NULL. `None` if all are.
fn counted_rows(values: &ArrayRef, wanted: Option<&BooleanArray>) -> Option<BooleanArray> {
    let wanted = wanted.and_then(|it| NullBuffer::union(Some(&it.values().clone().into()), it.nulls()));
    NullBuffer::union(values.nulls(), wanted.as_ref()).map(|counted| counted.into_inner().into())
}

impl GroupsAccumulator for DistinctCounts {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        wanted: Option<&BooleanArray>,
        len: usize,
    ) -> Result<()> {
        self.counts.resize(len, 0);
        self.add(groups.iter().map(|group| *group as u32).collect(), Arc::clone(&values[0]), wanted)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], len: usize) -> Result<()> {
        self.counts.resize(len, 0);
        let lists = states[0].as_list::<i32>();
        let (offset, mut row) = (|row: usize| lists.value_offsets()[row] as usize, 0);
        // One list may have millions of values.
        for start in (offset(0)..offset(lists.len())).step_by(BATCH_ROWS) {
            let (count, mut of_values) = (BATCH_ROWS.min(offset(lists.len()) - start), Vec::new());
            while of_values.len() < count {
                let end = offset(row + 1) - start;
                of_values.resize(end.min(count), groups[row] as u32);
                row += usize::from(end <= count);
            }
            self.add(of_values, lists.values().slice(start, count), None)?;
        }
        Ok(())
    }

    fn convert_to_state(&self, values: &[ArrayRef], wanted: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (offsets, values) = match counted_rows(&values[0], wanted) {
            Some(counted) => {
                (OffsetBuffer::from_lengths(counted.values().iter().map(usize::from)), filter(&values[0], &counted)?)
            }
            None => (OffsetBuffer::from_repeated_length(1, values[0].len()), Arc::clone(&values[0])),
        };
        Ok(vec![Arc::new(ListArray::try_new(Arc::clone(&self.value), offsets, values, None)?)])
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let Self { value, pairs, counts } = self.take_all(emit_to)?;
        if i32::try_from(pairs.len()).is_err() {
            return resources_err!("one task has over two billion distinct values");
        }
        let (offsets, pairs) =
            (OffsetBuffer::<i32>::from_lengths(counts.into_iter().map(|count| count as usize)), pairs.finish()?);
        let (mut places, mut in_order) = (offsets.to_vec(), vec![0; pairs[0].len()]);
        for (number, group) in (0..).zip(pairs[0].as_primitive::<UInt32Type>().values()) {
            holdfast_interrupt::check();
            let place = &mut places[*group as usize];
            in_order[*place as usize] = number;
            *place += 1;
        }
        let values = take(&pairs[1], &UInt32Array::from(in_order), None)?;
        Ok(vec![Arc::new(ListArray::try_new(value, offsets, values, None)?)])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from(self.take_all(emit_to)?.counts)))
    }

    fn size(&self) -> usize {
        self.pairs.bytes() + self.counts.capacity() * size_of::<i64>()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use datafusion::arrow::compute::cast;
    use itertools::Itertools;
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn the_counts_are_those_of_a_set_for_each_group() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for data_type in [DataType::Int64, DataType::Utf8View, DataType::Decimal128(30, 2)].iter().cycle().take(30) {
            let new = || DistinctCounts::new(Arc::new(Field::new_list_field(data_type.clone(), true))).unwrap();
            let (len, most) = (*[1, 7, 5000].choose(random).unwrap(), *[3, 100_000].choose(random).unwrap());
            let (mut last, mut sets) = (new(), vec![HashSet::new(); len]);
            for rows in [20_000, 0, 1, 300] {
                let number = |_| random.random_bool(0.9).then(|| random.random_range(0..most) * 1_000_000_007_i64);
                let numbers = Int64Array::from_iter((0..rows).map(number));
                let wanted = BooleanArray::from_iter(
                    (0..rows).map(|_| random.random_bool(0.9).then(|| random.random_bool(0.9))),
                );
                let wanted = random.random_bool(0.5).then_some(&wanted);
                let groups = (0..rows).map(|_| random.random_range(0..len)).collect_vec();
                for row in (0..rows).filter(|row| wanted.is_none_or(|it| it.is_valid(*row) && it.value(*row))) {
                    sets[groups[row]].extend(numbers.is_valid(row).then(|| numbers.value(row)));
                }
                let (values, mut partial) = ([cast(&numbers, data_type).unwrap()], new());
                if random.random_bool(0.3) {
                    last.merge_batch(&partial.convert_to_state(&values, wanted).unwrap(), &groups, len).unwrap();
                    continue;
                }
                partial.update_batch(&values, &groups, wanted, len).unwrap();
                let states = partial.state(EmitTo::All).unwrap();
                for part in [0..len / 2, len / 2..len] {
                    last.merge_batch(&[states[0].slice(part.start, part.len())], &part.collect_vec(), len).unwrap();
                }
            }
            let expected = Int64Array::from_iter_values(sets.iter().map(|set| set.len() as i64));
            assert_eq!(last.evaluate(EmitTo::All).unwrap().as_primitive(), &expected);
        }
    }
}
