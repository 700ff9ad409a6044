//! DataFusion's functions that pick elements of an array. Trino has none of them.
//!
//! Unlike Trino's, they take a position outside the array without an error, and NULL to be an element like any other.

use std::ops::Range;

use arrow::array::{Array, ArrayRef};
use datafusion::common::Result;

use super::lists::{Lists, NO_ELEMENT, Picks, concatenate, gather, null_test};
use crate::error::invalid_value;
use crate::kernel::check_size;
use crate::{Invocation, Registry};

pub fn register(registry: &mut Registry) {
    let mut define = |name, alias, description, signature, run| {
        registry.scalar(name, description).extension().kernel(signature, run).alias(alias);
    };
    define(
        "array_slice",
        "list_slice",
        "The elements from one position to another, both included. A negative one counts from the end.",
        "array(T), bigint, bigint -> array(T)",
        slice,
    );
    define("array_element", "list_element", "As element_at, but NULL at 0.", "array(T), bigint -> T", element);
    define("array_any_value", "list_any_value", "The first element that is not NULL.", "array(T) -> T", any_value);
    define("array_empty", "list_empty", "Whether an array has no element.", "array(T) -> boolean", is_empty);
    let of_one = "array(T) -> array(T)";
    define("array_pop_front", "list_pop_front", "Without the first element.", of_one, pop_front);
    define("array_pop_back", "list_pop_back", "Without the last element.", of_one, pop_back);
    define("array_compact", "list_compact", "Without the NULLs.", of_one, compact);
    define("array_slice", "list_slice", "", "array(T), bigint, bigint, bigint -> array(T)", slice_by_steps);
    let resizing = "Cut off at a length, or filled up to it with NULL or a value.";
    for signature in ["array(T), bigint -> array(T)", "array(T), bigint, T -> array(T)"] {
        let definition = registry.scalar("array_resize", resizing).alias("list_resize").extension();
        definition.kernel(signature, resize).called_on_null().expansive();
    }
    registry.scalar("array_empty", "").alias("empty");
}

/// The index of a position, which may lie outside `range`. Position 0 is the one before the first.
fn index_of(range: &Range<u32>, position: i64) -> i64 {
    if position < 0 { i64::from(range.end) + position } else { (i64::from(range.start) - 1).saturating_add(position) }
}

fn slice(call: &Invocation) -> Result<ArrayRef> {
    let (lists, firsts, lasts) = (Lists::arg(call, 0)?, call.column::<i64>(1)?, call.column::<i64>(2)?);
    Picks::of(call.rows(), |row| {
        let range = lists.get(row)?;
        let clamped = |index: i64| index.clamp(range.start.into(), range.end.into()) as u32;
        let (first, last) = (index_of(&range, firsts.get(row)?), index_of(&range, lasts.get(row)?));
        Some(clamped(first)..clamped(last.saturating_add(1)))
    })?
    .list(&lists.values)
}

/// With a negative step, from the first position down to the second.
fn slice_by_steps(call: &Invocation) -> Result<ArrayRef> {
    let (lists, [firsts, lasts, steps]) = (Lists::arg(call, 0)?, [1, 2, 3].map(|at| call.column::<i64>(at)));
    let (firsts, lasts, steps) = (firsts?, lasts?, steps?);
    let input = |row| Some((lists.get(row)?, firsts.get(row)?, lasts.get(row)?, steps.get(row)?));
    let picks = Picks::collect(call.rows(), input, |(range, first, last, step), indices| {
        let clamped = |index: i64| index.clamp(range.start.into(), range.end.into()) as u32;
        let (first, last, stride) = (index_of(&range, first), index_of(&range, last), step.unsigned_abs() as usize);
        match step {
            0 => return Err(invalid_value("the step of a slice must not be zero")),
            1.. => indices.extend((clamped(first)..clamped(last.saturating_add(1))).step_by(stride)),
            _ => indices.extend((clamped(last)..clamped(first.saturating_add(1))).rev().step_by(stride)),
        }
        Ok(())
    })?;
    picks.list(&lists.values)
}

fn resize(call: &Invocation) -> Result<ArrayRef> {
    let (lists, lengths) = (Lists::arg(call, 0)?, call.column::<i64>(1)?);
    let fillers = (call.arg_count() > 2).then(|| call.raw(2));
    let filler = |row: usize| fillers.map_or(NO_ELEMENT, |all| (lists.values.len() + row.min(all.len() - 1)) as u32);
    let input = |row| Some((lists.get(row)?, lengths.get(row)?, filler(row)));
    let picks = Picks::collect(call.rows(), input, |(range, length, filler), indices| {
        let length = usize::try_from(length).map_err(|_| invalid_value("a length must not be negative"))?;
        check_size((indices.len() + length).saturating_mul(size_of::<u64>()))?;
        indices.extend(range.chain(std::iter::repeat(filler)).take(length));
        Ok(())
    })?;
    picks.list(&concatenate(&[&lists.values].into_iter().chain(fillers).collect::<Vec<_>>())?)
}

fn element(call: &Invocation) -> Result<ArrayRef> {
    let (lists, positions) = (Lists::arg(call, 0)?, call.column::<i64>(1)?);
    pick_one(call, &lists, |row, range| {
        u32::try_from(index_of(&range, positions.get(row)?)).ok().filter(|index| range.contains(index))
    })
}

fn any_value(call: &Invocation) -> Result<ArrayRef> {
    let lists = Lists::arg(call, 0)?;
    let is_null = null_test(&lists.values);
    pick_one(call, &lists, |_, mut range| range.find(|&index| !is_null(index as usize)))
}

fn pick_one(call: &Invocation, lists: &Lists, pick: impl Fn(usize, Range<u32>) -> Option<u32>) -> Result<ArrayRef> {
    let index = |row| lists.get(row).and_then(|range| pick(row, range)).unwrap_or(NO_ELEMENT);
    gather(&lists.values, &(0..call.rows()).map(index).collect::<Vec<_>>())
}

fn is_empty(call: &Invocation) -> Result<ArrayRef> {
    let lists = Lists::arg(call, 0)?;
    call.collect(|row| Ok(lists.get(row).map(|range| range.is_empty())))
}

fn pop_front(call: &Invocation) -> Result<ArrayRef> {
    let lists = Lists::arg(call, 0)?;
    Picks::of(call.rows(), |row| Some(lists.get(row)?.skip(1)))?.list(&lists.values)
}

fn pop_back(call: &Invocation) -> Result<ArrayRef> {
    let lists = Lists::arg(call, 0)?;
    Picks::of(call.rows(), |row| lists.get(row).map(|range| range.start..range.end.saturating_sub(1)))?
        .list(&lists.values)
}

fn compact(call: &Invocation) -> Result<ArrayRef> {
    let lists = Lists::arg(call, 0)?;
    let is_null = null_test(&lists.values);
    Picks::of(call.rows(), |row| Some(lists.get(row)?.filter(|&index| !is_null(index as usize))))?.list(&lists.values)
}
