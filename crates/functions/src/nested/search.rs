//! Looking for a value among the elements of an array or the keys of a map, by SQL's `=`.

use arrow::array::{Array, ArrayRef, BooleanArray};
use datafusion::common::{HashMap, Result};

use super::compare::equal;
use super::keys::Keys;
use super::lists::{Lists, NO_ELEMENT, Picks, Shape, element_type, gather, null_test};
use crate::error::invalid_value;
use crate::failure::rules::{Failures, on_some_values};
use crate::{Invocation, Registry};

pub fn register(registry: &mut Registry) {
    registry
        .scalar("contains", "Whether an array has an element equal to the value. NULL if it may be one that is NULL.")
        .fails(|call| Failures::never_if(!call.binding.args[1].is_nested()))
        .kernel("array(T), T -> boolean", contains);
    registry
        .scalar("array_position", "The position of the first element equal to the value, or 0.")
        .kernel("array(T), T -> bigint", position);
    registry
        .scalar("array_remove", "Without the elements equal to the value.")
        .kernel("array(T), T -> array(T)", remove);
    registry
        .scalar("contains_sequence", "Whether the elements of the second array stand side by side in the first.")
        .kernel("array(T), array(T) -> boolean", contains_sequence);
    registry
        .scalar("element_at", "")
        .fails(|call| call.refuses_only(&[1]))
        .kernel("map(K, V), K -> V", |call| value_at(call, false));
    registry.scalar("$subscript", "").fails(on_some_values).kernel("map(K, V), K -> V", |call| value_at(call, true));
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Found {
    /// Counted from 0.
    At(usize),
    Absent,
    /// Absent, unless it is one of the NULLs.
    Unknown,
}

fn contains(call: &Invocation) -> Result<ArrayRef> {
    let found = find(call, &Lists::arg(call, 0)?)?;
    call.collect(|row| Ok(found[row].filter(|&found| found != Found::Unknown).map(|found| found != Found::Absent)))
}

fn position(call: &Invocation) -> Result<ArrayRef> {
    let found = find(call, &Lists::arg(call, 0)?)?;
    call.collect(|row| Ok(found[row].map(|found| if let Found::At(index) = found { index as i64 + 1 } else { 0 })))
}

fn value_at(call: &Invocation, mut must_exist: bool) -> Result<ArrayRef> {
    let maps = Lists::arg(call, 0)?;
    let index = |(row, found)| match (found, maps.get(row)) {
        (Some(Found::At(index)), Some(range)) => Ok(range.start + index as u32),
        (Some(_), _) if must_exist => {
            let key = super::maps::describe(call.raw(1), row.min(call.raw(1).len() - 1), call.arg_type(1));
            call.catch(invalid_value(format!("the map has no key {key}; element_at gives NULL for a missing key")))?;
            // The failures of the other rows would be caught too.
            must_exist = false;
            Ok(NO_ELEMENT)
        }
        _ => Ok(NO_ELEMENT),
    };
    let indices = find(call, &maps.part(0))?.into_iter().enumerate().map(index).collect::<Result<Vec<_>>>()?;
    gather(&maps.part(1).values, &indices)
}

fn remove(call: &Invocation) -> Result<ArrayRef> {
    let (shape, elements, matches) = compare_all(call, &Lists::arg(call, 0)?)?;
    let is_null = null_test(&call.array(1)?);
    let kept = |&index: &usize| matches.is_null(index) || !matches.value(index);
    Picks::of(call.rows(), |row| {
        Some(shape.get(row).filter(|_| !is_null(row))?.filter(kept).map(|index| index as u32))
    })?
    .list(&elements)
}

/// Where the second argument is in each row of `lists`. `None` if either is NULL.
pub(super) fn find(call: &Invocation, lists: &Lists) -> Result<Vec<Option<Found>>> {
    let (needles, ty) = (call.array(1)?, call.arg_type(1));
    let (rows, is_null) = (0..call.rows(), null_test(&needles));
    if let Some(range) = lists.get(0).filter(|_| lists.is_constant() && !ty.is_nested()) {
        let (keys, needle_keys) = (Keys::new(&lists.values, ty)?, Keys::new(&needles, ty)?);
        // NaN has a key, but equals nothing.
        let equal_themselves = equal(&lists.values, &lists.values, ty)?;
        let candidates = range.rev().filter(|&index| equal_themselves.value(index as usize));
        let table: HashMap<_, _> = candidates.map(|index| (keys.get(index), Found::At(index as usize))).collect();
        let missing = if lists.values.logical_null_count() > 0 { Found::Unknown } else { Found::Absent };
        let look_up = |row: usize| table.get(needle_keys.get(row as u32)).copied().unwrap_or(missing);
        return Ok(rows.map(|row| (!is_null(row)).then(|| look_up(row))).collect());
    }
    let (shape, _, matches) = compare_all(call, lists)?;
    let scan = |row| {
        let mut range = shape.get(row).filter(|_| !is_null(row))?;
        Some(match range.clone().position(|index| matches.value(index) && matches.is_valid(index)) {
            Some(index) => Found::At(index),
            None if range.any(|index| matches.is_null(index)) => Found::Unknown,
            None => Found::Absent,
        })
    };
    Ok(rows.map(scan).collect())
}

/// The elements, and whether each equals the second argument of its row.
fn compare_all(call: &Invocation, lists: &Lists) -> Result<(Shape, ArrayRef, BooleanArray)> {
    let (shape, elements) = lists.flatten(call.rows())?;
    let rows = if call.is_constant(1) { vec![0; shape.total()] } else { shape.rows() };
    let matches = equal(&elements, &gather(call.raw(1), &rows)?, call.arg_type(1))?;
    Ok((shape, elements, matches))
}

/// Unlike the others, it takes NULL to equal NULL.
fn contains_sequence(call: &Invocation) -> Result<ArrayRef> {
    let both = Lists::merged(call, 2)?;
    let keys = Keys::new(&both[0].values, element_type(call.arg_type(0)))?;
    call.collect(|row| {
        Ok(both[0].get(row).zip(both[1].get(row)).map(|(whole, part)| {
            let mut starts = whole.start..(whole.end + 1).saturating_sub(part.len() as u32);
            starts.any(|start| {
                holdfast_interrupt::check();
                part.clone().zip(start..).all(|(wanted, at)| keys.get(wanted) == keys.get(at))
            })
        }))
    })
}
