//! `min` and `max` for many groups. Their states are those of DataFusion's, which are simply the values.
//!
//! DataFusion's loops wait for a cache miss in each row, and call `memcmp` for each text. These prefetch the states, and
//! tell most texts apart by the first bytes in their views.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, BooleanArray, StringViewArray, make_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::nullif;
use arrow::datatypes::{ArrowNativeType, DataType};
use datafusion::common::Result;
use datafusion::functions_aggregate::min_max::{Max, Min};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use holdfast_interrupt::processor::{PREFETCH_ROWS, prefetch};

use super::state::CACHED_BYTES;
use super::total::{update_states, wanted_rows};

/// `None` if the function is another one, or its type is left to DataFusion.
pub fn group_extremes(function: &AggregateFunctionExpr) -> Option<Box<dyn GroupsAccumulator>> {
    match function.fun().inner() {
        min if min.is::<Min>() => for_type::<false>(function.field().data_type()),
        max if max.is::<Max>() => for_type::<true>(function.field().data_type()),
        _ => None,
    }
}

fn for_type<const IS_MAX: bool>(data_type: &DataType) -> Option<Box<dyn GroupsAccumulator>> {
    use DataType::*;
    fn boxed<S: States + 'static>(data_type: &DataType) -> Box<dyn GroupsAccumulator> {
        Box::new(Extremes { states: S::default(), data_type: data_type.clone() })
    }
    Some(match data_type {
        Int16 => boxed::<Numbers<i16, IS_MAX>>(data_type),
        Int32 | Date32 => boxed::<Numbers<i32, IS_MAX>>(data_type),
        Int64 | Timestamp(..) => boxed::<Numbers<i64, IS_MAX>>(data_type),
        Decimal128(..) => boxed::<Numbers<i128, IS_MAX>>(data_type),
        Utf8View => boxed::<Texts<IS_MAX>>(data_type),
        _ => return None,
    })
}

/// The best value of each group so far.
trait States: Default + Send {
    fn offer(&mut self, values: &ArrayRef, groups: &[usize], filter: Option<&BooleanArray>, len: usize);
    fn take(&mut self, emit_to: EmitTo, data_type: &DataType) -> Result<ArrayRef>;
    fn bytes(&self) -> usize;
    fn shrink_to_fit(&mut self);
}

/// Each with whether the group has had a value. Unlike an `Option`, that is updated without a branch.
#[derive(Default)]
struct Numbers<T, const IS_MAX: bool>(Vec<(T, bool)>);

impl<T: ArrowNativeType + Ord, const IS_MAX: bool> States for Numbers<T, IS_MAX> {
    fn offer(&mut self, values: &ArrayRef, groups: &[usize], filter: Option<&BooleanArray>, len: usize) {
        self.0.resize(len, Default::default());
        let (wanted, data) = (wanted_rows(values, filter), values.to_data());
        update_states(&mut self.0, groups, data.buffer::<T>(0), wanted.as_ref(), |state, value| {
            let held = std::hint::select_unpredictable(state.1, state.0, value);
            *state = (if IS_MAX { held.max(value) } else { held.min(value) }, true);
        });
    }

    fn take(&mut self, emit_to: EmitTo, data_type: &DataType) -> Result<ArrayRef> {
        let states = emit_to.take_needed(&mut self.0);
        let values = Vec::from_iter(states.iter().map(|state| state.0));
        let nulls = Some(BooleanBuffer::collect_bool(states.len(), |group| states[group].1).into());
        let data = ArrayData::builder(data_type.clone()).len(states.len()).add_buffer(values.into()).nulls(nulls);
        Ok(make_array(data.build()?))
    }

    fn bytes(&self) -> usize {
        self.0.capacity() * size_of::<(T, bool)>()
    }

    fn shrink_to_fit(&mut self) {
        self.0.shrink_to_fit();
    }
}

#[derive(Default)]
struct Texts<const IS_MAX: bool> {
    /// Each with its first four bytes, padded with zeros, as a number that sorts as they do.
    best: Vec<Option<(u32, String)>>,
    text_bytes: usize,
}

impl<const IS_MAX: bool> States for Texts<IS_MAX> {
    fn offer(&mut self, values: &ArrayRef, groups: &[usize], filter: Option<&BooleanArray>, len: usize) {
        self.best.resize(len, None);
        let (wanted, texts) = (wanted_rows(values, filter), values.as_string_view());
        let is_large = self.bytes() > CACHED_BYTES;
        for row in (0..groups.len()).filter(|row| wanted.as_ref().is_none_or(|wanted| wanted.is_valid(*row))) {
            // Where texts begin alike, as URLs do, each row reads its group's state and then its text.
            if is_large && let Some(far) = groups.get(row + PREFETCH_ROWS) {
                prefetch(&self.best, *far);
                self.best[groups[row + PREFETCH_ROWS / 2]].iter().for_each(|(_, held)| prefetch(held.as_bytes(), 0));
            }
            let state = &mut self.best[groups[row]];
            let (prefix, text) = (((texts.views()[row] >> 32) as u32).swap_bytes(), texts.value(row));
            let wins = state.as_ref().is_none_or(|(held_prefix, held)| {
                let order = prefix.cmp(held_prefix).then_with(|| match text.len().min(held.len()) {
                    ..=4 => text.len().cmp(&held.len()),
                    _ => text.cmp(held),
                });
                order == if IS_MAX { Ordering::Greater } else { Ordering::Less }
            });
            if wins {
                let (held_prefix, held) = state.get_or_insert_default();
                let before = held.capacity();
                text.clone_into(held);
                (*held_prefix, self.text_bytes) = (prefix, self.text_bytes + held.capacity() - before);
            }
        }
    }

    fn take(&mut self, emit_to: EmitTo, _: &DataType) -> Result<ArrayRef> {
        let states = emit_to.take_needed(&mut self.best);
        self.text_bytes -= states.iter().flatten().map(|(_, text)| text.capacity()).sum::<usize>();
        Ok(Arc::new(StringViewArray::from_iter(states.into_iter().map(|state| Some(state?.1)))))
    }

    fn bytes(&self) -> usize {
        self.best.capacity() * size_of::<Option<(u32, String)>>() + self.text_bytes
    }

    fn shrink_to_fit(&mut self) {
        self.best.shrink_to_fit();
    }
}

struct Extremes<S> {
    states: S,
    data_type: DataType,
}

impl<S: States + 'static> GroupsAccumulator for Extremes<S> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        len: usize,
    ) -> Result<()> {
        self.states.offer(&values[0], groups, filter, len);
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], len: usize) -> Result<()> {
        self.update_batch(states, groups, None, len)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        Ok(vec![match filter.and_then(|_| wanted_rows(&values[0], filter)) {
            Some(wanted) => nullif(&values[0], &BooleanArray::new(!wanted.inner(), None))?,
            None => Arc::clone(&values[0]),
        }])
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit_to)?])
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        self.states.take(emit_to, &self.data_type)
    }

    fn size(&self) -> usize {
        self.states.bytes()
    }

    fn shrink_to_fit(&mut self) {
        self.states.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int16Array;
    use arrow::compute::cast;
    use datafusion::common::ScalarValue;
    use itertools::iproduct;
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn each_group_gets_the_extreme_of_its_wanted_rows() {
        const ROWS: usize = 2000;
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let text = |row: usize| {
            let text: String = (0..row % 7).map(|_| *["\0", "a", "é", "aaaa"].choose(random).unwrap()).collect();
            random.random_bool(0.9).then_some(text)
        };
        let texts: ArrayRef = Arc::new(StringViewArray::from_iter((0..ROWS + 3).map(text)));
        let numbers = Int16Array::from_iter((0..ROWS + 3).map(|row| (row % 9 > 0).then(|| random.random::<i16>())));
        let types = [DataType::Int16, DataType::Int32, DataType::Int64, DataType::Decimal128(30, 20)];
        let columns = types.iter().map(|to| cast(&numbers, to).unwrap()).chain([texts]);
        let filter = BooleanArray::from_iter((0..ROWS).map(|row| (row % 11 > 0).then_some(row % 5 > 0)));
        for (column, filter, len, is_max) in iproduct!(columns, [None, Some(&filter)], [3, 500, 40_000], [false, true])
        {
            let (values, data_type) = ([column.slice(3, ROWS)], column.data_type());
            let groups = Vec::from_iter((0..ROWS).map(|_| random.random_range(0..len)));
            let mut expected = vec![ScalarValue::try_new_null(data_type).unwrap(); len];
            for row in (0..ROWS).filter(|row| filter.is_none() || (row % 11 > 0 && row % 5 > 0)) {
                let (value, best) = (ScalarValue::try_from_array(&values[0], row).unwrap(), &mut expected[groups[row]]);
                if !value.is_null() && (best.is_null() || (value > *best) == is_max) {
                    *best = value;
                }
            }
            let new = || if is_max { for_type::<true>(data_type) } else { for_type::<false>(data_type) }.unwrap();
            let (mut direct, mut merged, expected) = (new(), new(), ScalarValue::iter_to_array(expected).unwrap());
            direct.update_batch(&values, &groups, filter, len).unwrap();
            merged.merge_batch(&direct.convert_to_state(&values, filter).unwrap(), &groups, len).unwrap();
            for mut accumulator in [direct, merged] {
                assert_eq!(&accumulator.evaluate(EmitTo::All).unwrap(), &expected, "{data_type}");
            }
        }
    }
}
