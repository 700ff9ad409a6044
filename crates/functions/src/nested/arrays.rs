//! Making arrays, and cutting and joining them by position.

use std::ops::Range;

use arrow::array::{ArrayRef, AsArray, new_empty_array};
use datafusion::common::Result;
use itertools::Itertools;
use rand::seq::SliceRandom;

use super::lists::{Lists, NO_ELEMENT, Picks, Shape, concatenate, element_type, gather, null_test};
use super::row_array;
use crate::cast::{can_cast, cast_array};
use crate::error::{invalid_query, invalid_value};
use crate::failure::rules::{never, on_some_values, rarely};
use crate::kernel::check_size;
use crate::{Context, Invocation, Registry, Type, Typed};

pub fn register(registry: &mut Registry) {
    registry
        .scalar("$array", "")
        .kernel("-> array(unknown)", make)
        .fails(rarely)
        .kernel("T... -> array(T)", make)
        .called_on_null();
    registry.scalar("$subscript", "").fails(on_some_values).kernel("array(T), bigint -> T", subscript);
    registry
        .scalar("element_at", "The element at a position, from the end if negative, or the value of a key; else NULL.")
        .fails(|call| call.refuses_only(&[1]))
        .kernel("array(T), bigint -> T", element_at);
    registry
        .scalar("cardinality", "The number of elements of an array, or of entries of a map.")
        .fails(never)
        .kernel("array(T) -> bigint", cardinality)
        .kernel("map(K, V) -> bigint", cardinality);
    registry
        .scalar("concat", "")
        .fails(rarely)
        .kernel("array(T), array(T)... -> array(T)", concat)
        .kernel("array(T), T -> array(T)", append)
        .kernel("T, array(T) -> array(T)", prepend);
    registry.scalar("reverse", "").fails(rarely).kernel("array(T) -> array(T)", reverse);
    registry.scalar("shuffle", "The elements in a random order.").kernel("array(T) -> array(T)", shuffle).volatile();
    registry
        .scalar("slice", "So many elements from a position, which counts from the end if negative.")
        .kernel("array(T), bigint, bigint -> array(T)", slice);
    registry.scalar("trim_array", "Without so many elements at the end.").kernel("array(T), bigint -> array(T)", trim);
    registry
        .scalar("flatten", "The elements of the inner arrays, one after another.")
        .kernel("array(array(T)) -> array(T)", flatten);
    registry
        .scalar("zip", "A row for each position, with NULL where an array has ended.")
        .kernel("array(A), array(B) -> array(row(A, B))", zip)
        .kernel("array(A), array(B), array(C) -> array(row(A, B, C))", zip)
        .kernel("array(A), array(B), array(C), array(D) -> array(row(A, B, C, D))", zip)
        .kernel("array(A), array(B), array(C), array(D), array(E) -> array(row(A, B, C, D, E))", zip);
    registry
        .scalar(
            "array_join",
            "The elements as text, with a separator. NULLs are left out, or replaced by a given text.",
        )
        .kernel("array(T), varchar -> varchar", join)
        .returns(joined_type)
        .expansive()
        .kernel("array(T), varchar, varchar -> varchar", join)
        .returns(joined_type)
        .expansive();
}

pub(super) fn make(call: &Invocation) -> Result<ArrayRef> {
    let shape = Shape::new(std::iter::repeat_n(Some(call.arg_count()), call.rows()))?;
    let elements = (0..call.arg_count()).map(|position| call.raw(position)).collect_vec();
    if elements.is_empty() {
        return shape.list(new_empty_array(&element_type(call.returns()).to_arrow()));
    }
    let (mut indices, mut start) = (vec![0; shape.total()], 0);
    for (position, length) in elements.iter().map(|column| column.len()).enumerate() {
        for (row, own) in indices.chunks_exact_mut(elements.len()).enumerate() {
            own[position] = (start + row.min(length - 1)) as u32;
        }
        start += length;
    }
    Picks { shape, indices }.list(&concatenate(&elements)?)
}

pub(super) fn cardinality(call: &Invocation) -> Result<ArrayRef> {
    let lists = Lists::arg(call, 0)?;
    call.collect(|row| Ok(lists.get(row).map(|range| range.len() as i64)))
}

fn subscript(call: &Invocation) -> Result<ArrayRef> {
    pick_one(call, |range, position| {
        let index = locate(&range, position)?.filter(|_| position > 0);
        index.ok_or_else(|| {
            invalid_value(format!("the subscript {position} is outside of an array of {} elements", range.len()))
        })
    })
}

fn element_at(call: &Invocation) -> Result<ArrayRef> {
    pick_one(call, |range, position| Ok(locate(&range, position)?.unwrap_or(NO_ELEMENT)))
}

fn pick_one(call: &Invocation, pick: impl Fn(Range<u32>, i64) -> Result<u32>) -> Result<ArrayRef> {
    let (lists, positions) = (Lists::arg(call, 0)?, call.column::<i64>(1)?);
    let pick = |(range, at)| pick(range, at).or_else(|failure| call.catch(failure).map(|()| NO_ELEMENT));
    let index = |row| lists.get(row).zip(positions.get(row)).map_or(Ok(NO_ELEMENT), pick);
    gather(&lists.values, &(0..call.rows()).map(index).collect::<Result<Vec<_>>>()?)
}

/// A position counts from 1, or from -1 at the end.
fn locate(range: &Range<u32>, position: i64) -> Result<Option<u32>> {
    let steps = u32::try_from(position.unsigned_abs()).ok().filter(|&steps| steps as usize <= range.len());
    match position {
        0 => Err(invalid_value("the positions of an array start at 1")),
        1.. => Ok(steps.map(|steps| range.start + steps - 1)),
        _ => Ok(steps.map(|steps| range.end - steps)),
    }
}

pub(super) fn concat(call: &Invocation) -> Result<ArrayRef> {
    let all = Lists::merged(call, call.arg_count())?;
    let ranges = |row| all.iter().map(move |lists| lists.get(row));
    Picks::of(call.rows(), |row| ranges(row).all(|range| range.is_some()).then(|| ranges(row).flatten().flatten()))?
        .list(&all[0].values)
}

pub(super) fn append(call: &Invocation) -> Result<ArrayRef> {
    with_element(call, 1)
}

pub(super) fn prepend(call: &Invocation) -> Result<ArrayRef> {
    with_element(call, 0)
}

fn with_element(call: &Invocation, position: usize) -> Result<ArrayRef> {
    let (lists, element) = (Lists::arg(call, 1 - position)?, call.raw(position));
    let is_null = null_test(element);
    let picks = Picks::of(call.rows(), |row| {
        let at = Some(row.min(element.len() - 1)).filter(|&at| !is_null(at))?;
        let (old, new) = (lists.get(row)?, (lists.values.len() + at) as u32);
        Some(if position == 0 { (new..new + 1).chain(old) } else { old.chain(new..new + 1) })
    })?;
    picks.list(&concatenate(&[&lists.values, element])?)
}

pub(super) fn reverse(call: &Invocation) -> Result<ArrayRef> {
    let lists = Lists::arg(call, 0)?;
    Picks::of(call.rows(), |row| Some(lists.get(row)?.rev()))?.list(&lists.values)
}

fn shuffle(call: &Invocation) -> Result<ArrayRef> {
    let lists = Lists::arg(call, 0)?;
    let mut picks = Picks::of(call.rows(), |row| lists.get(row))?;
    let mut random = rand::rng();
    picks.shape.ranges().flatten().for_each(|range| picks.indices[range].shuffle(&mut random));
    picks.list(&lists.values)
}

fn slice(call: &Invocation) -> Result<ArrayRef> {
    let (lists, starts, lengths) = (Lists::arg(call, 0)?, call.column::<i64>(1)?, call.column::<i64>(2)?);
    let input = |row| Some((lists.get(row)?, starts.get(row)?, lengths.get(row)?));
    let picks = Picks::collect(call.rows(), input, |(range, start, length), indices| {
        let length =
            usize::try_from(length).map_err(|_| invalid_value("the length of a slice must not be negative"))?;
        indices.extend((locate(&range, start)?.unwrap_or(range.end)..range.end).take(length));
        Ok(())
    })?;
    picks.list(&lists.values)
}

fn trim(call: &Invocation) -> Result<ArrayRef> {
    let (lists, counts) = (Lists::arg(call, 0)?, call.column::<i64>(1)?);
    let picks = Picks::collect(
        call.rows(),
        |row| lists.get(row).zip(counts.get(row)),
        |(range, count), indices| {
            let kept = usize::try_from(count).ok().and_then(|count| range.len().checked_sub(count));
            let kept = kept.ok_or_else(|| invalid_value(format!("cannot trim {count} of {} elements", range.len())))?;
            indices.extend(range.take(kept));
            Ok(())
        },
    )?;
    picks.list(&lists.values)
}

fn flatten(call: &Invocation) -> Result<ArrayRef> {
    let outer = Lists::arg(call, 0)?;
    let inner = Lists::new(&outer.values)?;
    Picks::of(call.rows(), |row| Some(outer.get(row)?.filter_map(|index| inner.get(index as usize)).flatten()))?
        .list(&inner.values)
}

fn zip(call: &Invocation) -> Result<ArrayRef> {
    let (shape, fields) = side_by_side(call, call.arg_count())?;
    shape.list(row_array(element_type(call.returns()), fields, None)?)
}

/// The elements of the first `count` arguments, each padded with NULLs to the longest of its row.
pub(super) fn side_by_side(call: &Invocation, count: usize) -> Result<(Shape, Vec<ArrayRef>)> {
    let all: Vec<Lists> = (0..count).map(|position| Lists::arg(call, position)).try_collect()?;
    let longest = |row| all.iter().try_fold(0, |longest, lists| Some(lists.get(row)?.len().max(longest)));
    let shape = Shape::new((0..call.rows()).map(longest))?;
    let columns = padded(&all, &shape)?;
    Ok((shape, columns))
}

/// The elements of each, with NULLs up to the lengths of `shape`.
pub(super) fn padded(all: &[Lists], shape: &Shape) -> Result<Vec<ArrayRef>> {
    let column = |lists: &Lists| {
        let row = |(row, range): (usize, Option<Range<usize>>)| {
            Some(lists.get(row).unwrap_or(0..0).chain(std::iter::repeat(NO_ELEMENT)).take(range?.len()))
        };
        gather(&lists.values, &shape.ranges().enumerate().filter_map(row).flatten().collect_vec())
    };
    all.iter().map(column).collect()
}

pub(super) fn joined_type(args: &[Typed], _: &Context) -> Result<Type> {
    match element_type(&args[0].ty) {
        element if can_cast(element, &Type::VARCHAR) => Ok(Type::VARCHAR),
        element => Err(invalid_query(format!("elements of type {element} cannot be joined, since they are not text"))),
    }
}

pub(super) fn join(call: &Invocation) -> Result<ArrayRef> {
    let (shape, elements) = Lists::arg(call, 0)?.flatten(call.rows())?;
    let elements = cast_array(&elements, element_type(call.arg_type(0)), &Type::VARCHAR, &call.context())?;
    let (is_null, elements, separators) = (null_test(&elements), elements.as_string_view(), call.column::<&str>(1)?);
    let replacements = (call.arg_count() > 2).then(|| call.column::<&str>(2)).transpose()?;
    call.collect_text(|out, row| {
        let replacement = replacements.as_ref().map_or(Some(None), |column| column.get(row).map(Some));
        let (Some(range), Some(separator), Some(replacement)) = (shape.get(row), separators.get(row), replacement)
        else {
            return Ok(false);
        };
        let mut parts =
            range.filter_map(|index| if is_null(index) { replacement } else { Some(elements.value(index)) });
        check_size(parts.clone().map(|part| part.len() + separator.len()).sum())?;
        out.extend(parts.next());
        parts.for_each(|part| out.extend([separator, part]));
        Ok(true)
    })
}
