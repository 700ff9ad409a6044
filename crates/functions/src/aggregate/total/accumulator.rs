//! The exact total of one group or one window frame.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, Int16Type, Int32Type, Int64Type, i256};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use foldhash::HashMap;

use super::{Kind, Terms, Totaling, subtotals, totals_array, wide};

#[derive(Debug)]
pub struct Total {
    totaling: Totaling,
    /// No number of 38-digit terms that a count can hold makes it overflow.
    total: i256,
    count: i64,
}

impl Total {
    pub(super) fn new(totaling: Totaling) -> Self {
        Self { totaling, total: i256::ZERO, count: 0 }
    }

    fn add(&mut self, term: i256, count: i64) {
        (self.total, self.count) = (self.total.wrapping_add(term), self.count + count);
    }

    fn narrow_total(&self) -> Result<i128> {
        self.totaling.check(self.total.to_i128().is_none()).map(|()| self.total.as_i128())
    }
}

fn valid_count(array: &ArrayRef) -> i64 {
    (array.len() - array.null_count()) as i64
}

/// The total of the valid values.
fn add_up(array: &ArrayRef) -> Result<i256> {
    fn fold<T: Copy, S>(values: &[T], nulls: Option<&NullBuffer>, zero: S, add: impl Fn(S, T) -> S) -> S {
        match nulls {
            None => values.iter().copied().fold(zero, add),
            Some(nulls) => nulls.valid_indices().map(|row| values[row]).fold(zero, add),
        }
    }
    fn of<T: Copy + Into<i128>>(values: &[T], nulls: Option<&NullBuffer>) -> i256 {
        let add = |(total, before): (i128, bool), value: T| {
            let (total, now) = total.overflowing_add(value.into());
            (total, before | now)
        };
        match fold(values, nulls, (0, false), add) {
            (total, false) => i256::from_i128(total),
            _ => fold(values, nulls, i256::ZERO, |total, value| total.wrapping_add(i256::from_i128(value.into()))),
        }
    }
    if let Some(totals) = array.as_primitive_opt::<Decimal256Type>() {
        return Ok(fold(totals.values(), array.nulls(), i256::ZERO, i256::wrapping_add));
    }
    let quick = match array.data_type() {
        _ if array.null_count() > 0 => None,
        DataType::Int16 => subtotals::sum(array.as_primitive::<Int16Type>().values()),
        DataType::Int32 => subtotals::sum(array.as_primitive::<Int32Type>().values()),
        DataType::Int64 => subtotals::sum(array.as_primitive::<Int64Type>().values()),
        DataType::Decimal128(..) => {
            subtotals::sum(subtotals::as_words(array.as_primitive::<Decimal128Type>().values()))
        }
        _ => None,
    };
    if let Some(total) = quick {
        return Ok(i256::from(total));
    }
    Ok(match Terms::of(array)? {
        Terms::Narrow(values) => of(&values, array.nulls()),
        Terms::Wide(values) => of(&values, array.nulls()),
    })
}

impl Accumulator for Total {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        add_up(&values[0]).map(|total| self.add(total, valid_count(&values[0])))
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        add_up(&values[0]).map(|total| self.add(total.wrapping_neg(), -valid_count(&values[0])))
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        // A sum has no count in its state: it only needs to know whether there was any value.
        let counts = states.get(1).map(|counts| counts.as_primitive::<Int64Type>().iter().flatten().sum());
        add_up(&states[0]).map(|total| self.add(total, counts.unwrap_or_else(|| valid_count(&states[0]))))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let total = match self.totaling.is_wide {
            true => ScalarValue::Decimal256((self.count > 0).then_some(self.total), 76, 0),
            false => ScalarValue::Decimal128((self.count > 0).then_some(self.narrow_total()?), 38, 0),
        };
        Ok(match self.totaling.kind {
            Kind::Sum => vec![total],
            Kind::Avg => vec![total, self.count.into()],
        })
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if self.totaling.is_wide {
            return ScalarValue::try_from_array(&wide::finish(&self.totaling, &[self.total], &[self.count])?, 0);
        }
        let totals =
            totals_array(vec![self.narrow_total()?].into(), (self.count == 0).then(|| NullBuffer::new_null(1)));
        ScalarValue::try_from_array(&self.totaling.finish(totals, &[self.count])?, 0)
    }

    fn size(&self) -> usize {
        size_of_val(self)
    }
}

#[derive(Debug)]
pub struct DistinctTotal {
    total: Total,
    /// How often each value is there, so that a window frame knows when its last copy leaves.
    copies: HashMap<i128, u64>,
}

impl DistinctTotal {
    pub(super) fn new(totaling: Totaling) -> Self {
        Self { total: Total::new(totaling), copies: HashMap::default() }
    }
}

fn valid_terms(array: &ArrayRef) -> Result<impl Iterator<Item = i128>> {
    let terms = Terms::of(array)?.widen();
    Ok((0..array.len()).filter(|&row| array.is_valid(row)).map(move |row| terms[row]))
}

impl Accumulator for DistinctTotal {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for term in valid_terms(&values[0])? {
            let copies = self.copies.entry(term).or_default();
            *copies += 1;
            if *copies == 1 {
                self.total.add(i256::from_i128(term), 1);
            }
        }
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for term in valid_terms(&values[0])? {
            if let Entry::Occupied(mut copies) = self.copies.entry(term) {
                *copies.get_mut() -= 1;
                if *copies.get() == 0 {
                    copies.remove();
                    self.total.add(-i256::from_i128(term), -1);
                }
            }
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|terms| self.update_batch(&[terms]))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let mut terms: Vec<i128> = self.copies.keys().copied().collect();
        // The map's order differs between processes, and every attempt must write the same state.
        terms.sort_unstable();
        Ok(vec![SingleRowListArrayBuilder::new(Arc::new(totals_array(terms.into(), None))).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.total.evaluate()
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.copies.capacity() * size_of::<(i128, u64)>()
    }
}
