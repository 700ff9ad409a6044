//! Exact percentiles, which keep every value.

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, UInt64Array};
use arrow::compute::take;
use arrow::datatypes::Float64Type;
use datafusion::common::Result;
use serde::{Deserialize, Serialize};

use super::bag::{Bag, Unpacked};
use super::function::{Aggregate, Repeatable, Setup};
use super::moments::doubles;
use super::state::State;
use super::values::Encoded;
use crate::Type;
use crate::error::invalid_value;

/// Each takes a value and a fraction. Of the call's order, only the direction counts.
pub fn functions() -> Vec<Aggregate> {
    vec![
        Aggregate::new("percentile_cont", |_| Type::Double, Numbers::finish).repeatable(Repeatable::Always),
        Aggregate::new("percentile_disc", |types| types[0].clone(), discrete)
            .heeding_order()
            .repeatable(Repeatable::IfPlain),
    ]
}

pub fn checked_fraction(fraction: f64) -> Result<f64> {
    match (0.0..=1.0).contains(&fraction) {
        true => Ok(fraction),
        false => Err(invalid_value(format!("a percentile must be between 0 and 1, not {fraction}"))),
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Numbers {
    values: Vec<f64>,
    fraction: f64,
}

impl Numbers {
    fn finish(states: &[Self], _: &Setup) -> Result<ArrayRef> {
        Ok(doubles(states, Self::interpolate))
    }

    fn interpolate(&self) -> Option<f64> {
        let place = self.fraction * self.values.len().checked_sub(1)? as f64;
        let mut values = self.values.clone();
        let (_, &mut before, later) = values.select_nth_unstable_by(place as usize, f64::total_cmp);
        Some(match later.iter().copied().min_by(f64::total_cmp) {
            Some(after) if place.fract() > 0. && after != before => {
                let between = before + (after - before) * place.fract();
                if between.is_finite() { between } else { before * (1. - place.fract()) + after * place.fract() }
            }
            _ => before,
        })
    }
}

impl State for Numbers {
    type Batch = [Float64Array; 2];

    const IS_SMALL: bool = false;

    fn read(arguments: &[ArrayRef], _: &Setup) -> Result<Self::Batch> {
        let values = crate::ops::key_array(&arguments[0], &Type::Double)?;
        Ok([values.as_primitive().clone(), arguments[1].as_primitive().clone()])
    }

    fn add(&mut self, [values, fractions]: &Self::Batch, row: usize) -> Result<()> {
        if values.is_valid(row) && fractions.is_valid(row) {
            self.fraction = checked_fraction(fractions.value(row))?;
            self.values.push(values.value(row));
        }
        Ok(())
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        self.fraction = self.fraction.max(later.fraction);
        self.values.extend_from_slice(&later.values);
        Ok(())
    }

    fn heap_bytes(&self) -> usize {
        self.values.capacity() * size_of::<f64>()
    }
}

/// The first value that has at least that fraction of the values at or before it.
fn discrete(bags: &[Bag], setup: &Setup) -> Result<ArrayRef> {
    let rows = Unpacked::of(bags, setup)?;
    let (keys, fractions) = (Encoded::key(&rows.columns[0])?, rows.columns[1].as_primitive::<Float64Type>());
    let pick = |span: std::ops::Range<usize>| {
        let is_given = |row: &usize| keys.unless_null(*row).is_some() && fractions.is_valid(*row);
        let mut rows: Vec<usize> = span.filter(is_given).collect();
        let Some(first) = rows.first() else { return Ok(None) };
        let place = ((checked_fraction(fractions.value(*first))? * rows.len() as f64).ceil() as usize).max(1);
        let place = if setup.is_descending() { rows.len() - place } else { place - 1 };
        Ok(Some(*rows.select_nth_unstable_by_key(place, |row| keys.at(*row)).1 as u64))
    };
    Ok(take(&rows.columns[0], &rows.spans().map(pick).collect::<Result<UInt64Array>>()?, None)?)
}
