//! The exact total of one group or one window frame.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::Int64Type;
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;

use super::{Kind, Terms, Totaling, totals_array};

#[derive(Debug)]
pub struct Total {
    totaling: Totaling,
    total: i128,
    count: i64,
}

impl Total {
    pub(super) fn new(totaling: Totaling) -> Self {
        Self { totaling, total: 0, count: 0 }
    }

    fn add(&mut self, (term, term_overflowed): (i128, bool), count: i64) -> Result<()> {
        let (total, overflowed) = self.total.overflowing_add(term);
        (self.total, self.count) = (total, self.count + count);
        self.totaling.check(overflowed | term_overflowed)
    }
}

fn valid_count(array: &ArrayRef) -> i64 {
    (array.len() - array.null_count()) as i64
}

/// The total of the valid values, and whether it overflowed.
fn add_up(array: &ArrayRef) -> Result<(i128, bool)> {
    fn of<T: Copy + Into<i128>>(values: &[T], nulls: Option<&NullBuffer>) -> (i128, bool) {
        let add = |(total, before): (i128, bool), value: T| {
            let (total, now) = total.overflowing_add(value.into());
            (total, before | now)
        };
        match nulls {
            None => values.iter().copied().fold((0, false), add),
            Some(nulls) => nulls.valid_indices().map(|row| values[row]).fold((0, false), add),
        }
    }
    Ok(match Terms::of(array)? {
        Terms::Narrow(values) => of(&values, array.nulls()),
        Terms::Wide(values) => of(&values, array.nulls()),
    })
}

impl Accumulator for Total {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add(add_up(&values[0])?, valid_count(&values[0]))
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let (term, overflowed) = add_up(&values[0])?;
        self.add((term.wrapping_neg(), overflowed), -valid_count(&values[0]))
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        // A sum has no count in its state: it only needs to know whether there was any value.
        let counts = states.get(1).map(|counts| counts.as_primitive::<Int64Type>().iter().flatten().sum());
        self.add(add_up(&states[0])?, counts.unwrap_or_else(|| valid_count(&states[0])))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let total = ScalarValue::Decimal128((self.count > 0).then_some(self.total), 38, 0);
        Ok(match self.totaling.kind {
            Kind::Sum => vec![total],
            Kind::Avg => vec![total, self.count.into()],
        })
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let totals = totals_array(vec![self.total].into(), (self.count == 0).then(|| NullBuffer::new_null(1)));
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
        Self { total: Total::new(totaling), copies: HashMap::new() }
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
                self.total.add((term, false), 1)?;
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
                    self.total.add(term.overflowing_neg(), -1)?;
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
