//! DataFusion's arithmetic on arrays of doubles. Trino has none of it.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::Float64Type;
use datafusion::common::Result;

use super::lists::Lists;
use crate::error::invalid_value;
use crate::kernel::{Output, Run};
use crate::{Invocation, Registry};

type Vector = [Option<f64>];

const TO_NUMBER: &str = "array(double) -> double";
const PAIR_TO_NUMBER: &str = "array(double), array(double) -> double";
const PAIR_TO_ARRAY: &str = "array(double), array(double) -> array(double)";

const FUNCTIONS: [(&str, &str, &str, Run); 9] = [
    ("array_sum", "The total of the elements that are not NULL.", TO_NUMBER, |call| {
        of_one(call, |all, _| all.iter().flatten().copied().reduce(|a, b| a + b))
    }),
    ("array_product", "The product of the elements that are not NULL.", TO_NUMBER, |call| {
        of_one(call, |all, _| all.iter().flatten().copied().reduce(|a, b| a * b))
    }),
    ("array_avg", "The mean of the elements that are not NULL.", TO_NUMBER, |call| {
        of_one(call, |all, _| {
            Some(all.iter().flatten().copied().reduce(|a, b| a + b)? / all.iter().flatten().count() as f64)
        })
    }),
    ("array_scale", "Each element times a factor.", "array(double), double -> array(double)", |call| {
        let factors = call.column::<f64>(1)?;
        of_one(call, |all, row| factors.get(row).map(|factor| each(all, |value| value * factor)))
    }),
    ("array_normalize", "Scaled to length 1. NULL if it has no length.", "array(double) -> array(double)", |call| {
        of_one(call, |all, _| {
            let length = all.iter().map(|value| Some(value.as_ref()?.powi(2))).sum::<Option<f64>>()?.sqrt();
            (length != 0. || all.is_empty()).then(|| each(all, |value| value / length))
        })
    }),
    ("array_add", "The sums of the elements of two arrays.", PAIR_TO_ARRAY, |call| {
        of_two(call, |a, b| a + b, |sums| Some(sums.to_vec()))
    }),
    ("array_subtract", "The differences of the elements of two arrays.", PAIR_TO_ARRAY, |call| {
        of_two(call, |a, b| a - b, |differences| Some(differences.to_vec()))
    }),
    ("inner_product", "As dot_product, but NULL if an element is.", PAIR_TO_NUMBER, |call| {
        of_two(call, |a, b| a * b, total)
    }),
    ("array_distance", "As euclidean_distance, but NULL if an element is.", PAIR_TO_NUMBER, |call| {
        of_two(call, |a, b| (a - b) * (a - b), |squares| total(squares).map(f64::sqrt))
    }),
];

pub fn register(registry: &mut Registry) {
    for (name, description, signature, run) in FUNCTIONS {
        registry.scalar(name, description).extension().kernel(signature, run);
    }
}

fn each(all: &Vector, f: impl Fn(f64) -> f64) -> Vec<Option<f64>> {
    all.iter().map(|value| value.map(&f)).collect()
}

fn total(all: &Vector) -> Option<f64> {
    all.iter().try_fold(0., |total, value| Some(total + (*value)?))
}

fn elements(lists: &Lists, row: usize) -> Option<impl ExactSizeIterator<Item = Option<f64>>> {
    let values = lists.values.as_primitive::<Float64Type>();
    Some(lists.get(row)?.map(|index| values.is_valid(index as usize).then(|| values.value(index as usize))))
}

fn of_one<R: Output>(call: &Invocation, f: impl Fn(&Vector, usize) -> Option<R>) -> Result<ArrayRef> {
    let (lists, mut vector) = (Lists::arg(call, 0)?, Vec::new());
    call.collect(|row| {
        Ok(elements(&lists, row).and_then(|all| {
            vector.clear();
            vector.extend(all);
            f(&vector, row)
        }))
    })
}

/// Combines the elements of two arrays pair by pair, and finishes what that gives.
fn of_two<R: Output>(
    call: &Invocation,
    combine: impl Fn(f64, f64) -> f64,
    finish: impl Fn(&Vector) -> Option<R>,
) -> Result<ArrayRef> {
    let (lefts, rights, mut combined) = (Lists::arg(call, 0)?, Lists::arg(call, 1)?, Vec::new());
    call.collect(|row| {
        let Some((left, right)) = elements(&lefts, row).zip(elements(&rights, row)) else { return Ok(None) };
        if left.len() != right.len() {
            return Err(invalid_value(format!("the vectors have {} and {} elements", left.len(), right.len())));
        }
        combined.clear();
        combined.extend(left.zip(right).map(|(a, b)| Some(combine(a?, b?))));
        Ok(finish(&combined))
    })
}
