//! Comparisons at run time, and `greatest` and `least`.

use std::cmp::Ordering;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, make_comparator};
use arrow::compute::kernels::{cmp, zip::zip};
use arrow::compute::{is_null, nullif, or, or_kleene};
use datafusion::common::Result;

use super::compare::Comparison;
use super::key::{key_array, with_low_nans};
use crate::error::invalid_query;
use crate::failure::rules::never_if_flat;
use crate::nested::keys_for_max;
use crate::{Context, Invocation, Registry, Type, Typed};

pub fn register(registry: &mut Registry) {
    registry
        .scalar("greatest", "The greatest of its arguments; NULL if any is NULL.")
        .fails(never_if_flat)
        .kernel("T... -> T", |call| extreme(call, Comparison::Gt))
        .returns(orderable);
    registry
        .scalar("least", "The least of its arguments; NULL if any is NULL.")
        .fails(never_if_flat)
        .kernel("T... -> T", |call| extreme(call, Comparison::Lt))
        .returns(orderable);
}

fn orderable(args: &[Typed], _: &Context) -> Result<Type> {
    check_orderable(&args[0].ty)?;
    Ok(args[0].ty.clone())
}

pub fn check_orderable(ty: &Type) -> Result<()> {
    if ty.is_orderable() { Ok(()) } else { Err(invalid_query(format!("values of type {ty} have no order"))) }
}

/// Row by row, for arrays of one length and type.
pub fn compare_arrays(comparison: Comparison, left: &ArrayRef, right: &ArrayRef, ty: &Type) -> Result<BooleanArray> {
    let (left, right) = match ty {
        Type::Unknown => return Ok(BooleanArray::new_null(left.len())),
        _ if ty.is_nested() => return crate::nested::compare(comparison, left, right, ty),
        Type::Char(_) => {
            let pairs = left.as_string_view().iter().zip(right.as_string_view());
            return Ok(pairs.map(|(left, right)| Some(comparison.accepts(as_if_padded(left?, right?)))).collect());
        }
        Type::Real | Type::Double if comparison.is_greater() => (with_low_nans(left), key_array(right, ty)?),
        Type::Real | Type::Double => (key_array(left, ty)?, with_low_nans(right)),
        _ => (key_array(left, ty)?, key_array(right, ty)?),
    };
    let kernel = match comparison {
        Comparison::Eq => cmp::eq,
        Comparison::NotEq => cmp::neq,
        Comparison::Lt => cmp::lt,
        Comparison::LtEq => cmp::lt_eq,
        Comparison::Gt => cmp::gt,
        Comparison::GtEq => cmp::gt_eq,
    };
    Ok(kernel(&left, &right)?)
}

fn as_if_padded(left: &str, right: &str) -> Ordering {
    let length = left.len().max(right.len());
    let [left, right] = [left, right].map(|text| text.bytes().chain(std::iter::repeat(b' ')).take(length));
    left.cmp(right)
}

fn extreme(call: &Invocation, beats: Comparison) -> Result<ArrayRef> {
    let (ty, mut best) = (call.returns(), call.array(0)?);
    let mut has_null = is_null(&best)?;
    for position in 1..call.arg_count() {
        let next = call.array(position)?;
        let mut wins = compare_arrays(beats, &next, &best, ty)?;
        if ty.is_nested() && beats.is_greater() {
            let order = make_comparator(&keys_for_max(&next, ty)?, &keys_for_max(&best, ty)?, Default::default())?;
            wins =
                BooleanArray::new((0..call.rows()).map(|row| order(row, row).is_gt()).collect(), wins.nulls().cloned());
        } else if ty.is_float() {
            // Any number beats NaN, which alone is unequal to itself.
            wins = or_kleene(&wins, &compare_arrays(Comparison::NotEq, &best, &best, ty)?)?;
        }
        has_null = or(&has_null, &is_null(&next)?)?;
        best = zip(&wins, &next, &best)?;
    }
    Ok(if has_null.has_true() { nullif(&best, &has_null)? } else { best })
}
