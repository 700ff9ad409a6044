//! Arrays and maps of doubles as vectors.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::Float64Type;
use datafusion::common::Result;

use super::higher_order::join_by_key;
use super::lists::{Lists, NO_ELEMENT};
use crate::error::invalid_value;
use crate::{Invocation, Registry};

pub fn register(registry: &mut Registry) {
    let dense = "array(double), array(double) -> double";
    registry
        .scalar("dot_product", "The sum of the products of the elements.")
        .kernel(dense, |call| of_pairs(call, |pairs, _| Ok(Some(pairs.fold(0., |sum, (a, b)| sum + a * b)))));
    registry.scalar("euclidean_distance", "The length of the difference of two vectors.").kernel(dense, |call| {
        of_pairs(call, |pairs, _| Ok(Some(pairs.fold(0., |sum, (a, b)| sum + (a - b) * (a - b)).sqrt())))
    });
    registry
        .scalar("cosine_similarity", "The cosine of the angle between two vectors, which may be sparse.")
        .kernel(dense, |call| of_pairs(call, cosine))
        .kernel("map(varchar, double), map(varchar, double) -> double", sparse_cosine);
    registry
        .scalar("cosine_distance", "One minus the cosine of the angle between two vectors.")
        .kernel(dense, |call| of_pairs(call, |pairs, has_null| Ok(cosine(pairs, has_null)?.map(|cosine| 1. - cosine))));
}

type Pairs<'a> = std::iter::Zip<std::slice::Iter<'a, f64>, std::slice::Iter<'a, f64>>;

/// A NULL element counts as 0, as in Trino, unless `f` looks at whether there is one.
fn of_pairs(call: &Invocation, f: impl Fn(Pairs, bool) -> Result<Option<f64>>) -> Result<ArrayRef> {
    let both = [Lists::arg(call, 0)?, Lists::arg(call, 1)?];
    let values = both.each_ref().map(|lists| {
        let values = lists.values.as_primitive::<Float64Type>();
        if values.null_count() == 0 {
            values.values().clone()
        } else {
            values.iter().map(|value| value.unwrap_or(0.)).collect()
        }
    });
    call.collect(|row| {
        let [Some(left), Some(right)] = [0, 1].map(|side| both[side].get(row)) else { return Ok(None) };
        if left.len() != right.len() {
            return Err(invalid_value(format!("the vectors have {} and {} elements", left.len(), right.len())));
        }
        let ranges = [left, right].map(|range| range.start as usize..range.end as usize);
        let has_null = both.iter().zip(&ranges).any(|(lists, range)| {
            lists.values.nulls().is_some_and(|nulls| range.clone().any(|index| nulls.is_null(index)))
        });
        let [left, right] = ranges;
        f(values[0][left].iter().zip(values[1][right].iter()), has_null)
    })
}

fn cosine(pairs: Pairs, has_null: bool) -> Result<Option<f64>> {
    let (left, right, product) = pairs.fold((0., 0., 0.), |(aa, bb, ab), (a, b)| (aa + a * a, bb + b * b, ab + a * b));
    if !has_null && (left == 0. || right == 0.) {
        return Err(invalid_value("a vector of length 0 has no direction"));
    }
    Ok((!has_null).then(|| product / f64::sqrt(left * right)))
}

fn sparse_cosine(call: &Invocation) -> Result<ArrayRef> {
    let (shape, _, entries) = join_by_key(call)?;
    let values = [Lists::arg(call, 0)?.part(1).values, Lists::arg(call, 1)?.part(1).values];
    let values = values.each_ref().map(|values| values.as_primitive::<Float64Type>());
    let value = |side: usize, key: usize| match entries[side][key] {
        NO_ELEMENT => Some(0.),
        index => values[side].is_valid(index as usize).then(|| values[side].value(index as usize)),
    };
    let cosine = |row| {
        let (left, right, product) = shape.get(row)?.try_fold((0., 0., 0.), |(aa, bb, ab), key| {
            let (a, b) = (value(0, key)?, value(1, key)?);
            // A key that one side lacks adds nothing to the product, even beside an infinity.
            let is_shared = entries.iter().all(|side| side[key] != NO_ELEMENT);
            Some((aa + a * a, bb + b * b, if is_shared { ab + a * b } else { ab }))
        })?;
        Some(product / (f64::sqrt(left) * f64::sqrt(right)))
    };
    call.collect(|row| Ok(cosine(row)))
}
