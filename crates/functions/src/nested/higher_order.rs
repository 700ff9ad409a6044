//! The functions of arrays and maps that take a lambda. Each applies it to the elements of a whole batch at once.

use std::cmp::Reverse;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array};
use arrow::compute::take;
use datafusion::common::Result;
use itertools::Itertools;

use super::arrays::side_by_side;
use super::compare::all;
use super::lists::{Lists, NO_ELEMENT, Picks, Shape, concatenate, element_type, gather};
use super::maps::map_of_distinct_keys;
use super::maps::{Groups, flatten_entries};
use crate::kernel::{check_size, total_bytes};
use crate::{Invocation, Registry};

pub fn register(registry: &mut Registry) {
    let test = "array(T), function(T, boolean) -> boolean";
    registry
        .scalar("transform", "The function's value for each element.")
        .kernel("array(T), function(T, U) -> array(U)", transform);
    registry
        .scalar("filter", "The elements for which the function is true.")
        .kernel("array(T), function(T, boolean) -> array(T)", filter);
    registry
        .scalar("any_match", "Whether the function is true for any element.")
        .kernel(test, |call| quantify(call, true, true));
    registry
        .scalar("all_match", "Whether the function is true for every element.")
        .kernel(test, |call| quantify(call, false, false));
    registry
        .scalar("none_match", "Whether the function is true for no element.")
        .kernel(test, |call| quantify(call, true, false));
    registry
        .scalar(
            "reduce",
            "Folds the elements into a state with one function, and gives another's value for the last state.",
        )
        .kernel("array(T), S, function(S, T, S), function(S, R) -> R", reduce);
    registry
        .scalar("zip_with", "The function's value for each position, with NULL where an array has ended.")
        .kernel("array(T), array(U), function(T, U, R) -> array(R)", zip_with);
    registry
        .scalar("transform_keys", "Replaces each key by the function's value for its entry.")
        .kernel("map(K, V), function(K, V, R) -> map(R, V)", transform_keys);
    registry
        .scalar("transform_values", "Replaces each value by the function's value for its entry.")
        .kernel("map(K, V), function(K, V, R) -> map(K, R)", transform_values);
    registry
        .scalar("map_filter", "The entries for which the function is true.")
        .kernel("map(K, V), function(K, V, boolean) -> map(K, V)", map_filter);
    registry
        .scalar("map_zip_with", "For each key of either map, the function's value for it and its two values.")
        .kernel("map(K, V1), map(K, V2), function(K, V1, V2, R) -> map(K, R)", map_zip_with);
}

fn transform(call: &Invocation) -> Result<ArrayRef> {
    let (shape, elements) = Lists::arg(call, 0)?.flatten(call.rows())?;
    let results = call.lambda(1)?.apply(&[&elements], &shape.rows())?;
    shape.list(results)
}

fn filter(call: &Invocation) -> Result<ArrayRef> {
    let (shape, elements) = Lists::arg(call, 0)?.flatten(call.rows())?;
    passing(call, &shape, &[&elements])?.list(&elements)
}

fn map_filter(call: &Invocation) -> Result<ArrayRef> {
    let (shape, keys, values) = flatten_entries(call)?;
    passing(call, &shape, &[&keys, &values])?.map(&keys, &values)
}

fn passing(call: &Invocation, shape: &Shape, parameters: &[&ArrayRef]) -> Result<Picks> {
    let outcomes = call.lambda(1)?.apply(parameters, &shape.rows())?;
    let outcomes = outcomes.as_boolean_opt();
    let passes = |&index: &usize| outcomes.and_then(|it| outcome(it, index)) == Some(true);
    Picks::of(call.rows(), |row| Some(shape.get(row)?.filter(passes).map(|index| index as u32)))
}

fn outcome(outcomes: &BooleanArray, index: usize) -> Option<bool> {
    outcomes.is_valid(index).then(|| outcomes.value(index))
}

/// The answer is `answer` as soon as the lambda gives `decisive` for an element.
fn quantify(call: &Invocation, decisive: bool, answer: bool) -> Result<ArrayRef> {
    let (test, (shape, elements)) = (call.lambda(1)?, Lists::arg(call, 0)?.flatten(call.rows())?);
    let outcomes: Vec<Option<bool>> = match test.apply(&[&elements], &shape.rows()) {
        Ok(outcomes) => outcomes.as_boolean().iter().collect(),
        // Trino stops at the element that decides, so a later one must not fail. Go by position to find out.
        Err(_) => {
            let mut outcomes = vec![None; shape.total()];
            let mut open = shape.ranges().zip(0..).filter_map(|(range, row)| Some((range?, row))).collect_vec();
            open.retain(|(range, _)| !range.is_empty());
            while !open.is_empty() {
                let (indices, rows): (Vec<_>, Vec<_>) =
                    open.iter().map(|(range, row)| (range.start as u32, *row)).unzip();
                let step = test.apply(&[&take(&elements, &UInt32Array::from(indices), None)?], &rows)?;
                let mut step = step.as_boolean().iter();
                open.retain_mut(|(range, _)| {
                    let outcome = step.next().flatten();
                    outcomes[range.start] = outcome;
                    range.start += 1;
                    outcome != Some(decisive) && range.start < range.end
                });
            }
            outcomes
        }
    };
    let is_undecided =
        |row| all(outcomes[shape.get(row)?].iter().map(|outcome| outcome.map(|value| value != decisive)));
    call.collect(|row| Ok(is_undecided(row).map(|is_undecided| is_undecided != answer)))
}

/// Goes by position. With the longest arrays first, the rows that are not yet done are always the first so many.
fn reduce(call: &Invocation) -> Result<ArrayRef> {
    let (lists, fold) = (Lists::arg(call, 0)?, call.lambda(2)?);
    let arrays = (0..call.rows()).filter_map(|row| Some((lists.get(row)?, row as u32)));
    let (ranges, rows): (Vec<_>, Vec<_>) = arrays.sorted_by_key(|(range, _)| Reverse(range.len())).unzip();
    let (mut states, mut done, mut done_bytes) = (gather(&call.array(1)?, &rows)?, Vec::new(), 0);
    for position in 0.. {
        let open = ranges.partition_point(|range| range.len() > position);
        if open < states.len() || open == 0 {
            let finished = states.slice(open, states.len() - open);
            done_bytes += total_bytes(&finished);
            check_size(done_bytes)?;
            // A copy, so that it does not keep the states of all other rows alive.
            done.push(gather(&finished, &Vec::from_iter(0..finished.len() as u32))?);
        }
        if open == 0 {
            break;
        }
        let indices = UInt32Array::from_iter_values(ranges[..open].iter().map(|range| range.start + position as u32));
        states = fold.apply(&[&states.slice(0, open), &take(&lists.values, &indices, None)?], &rows[..open])?;
    }
    let results = call.lambda(3)?.apply(&[&concatenate(&done.iter().rev().collect_vec())?], &rows)?;
    let mut places = vec![NO_ELEMENT; call.rows()];
    rows.iter().zip(0..).for_each(|(&row, place)| places[row as usize] = place);
    gather(&results, &places)
}

fn zip_with(call: &Invocation) -> Result<ArrayRef> {
    let (shape, columns) = side_by_side(call, 2)?;
    let results = call.lambda(2)?.apply(&[&columns[0], &columns[1]], &shape.rows())?;
    shape.list(results)
}

fn transform_keys(call: &Invocation) -> Result<ArrayRef> {
    let (shape, keys, values) = flatten_entries(call)?;
    let keys = call.lambda(1)?.apply(&[&keys, &values], &shape.rows())?;
    map_of_distinct_keys(shape, keys, values, element_type(call.returns()))
}

fn transform_values(call: &Invocation) -> Result<ArrayRef> {
    let (shape, keys, values) = flatten_entries(call)?;
    let values = call.lambda(1)?.apply(&[&keys, &values], &shape.rows())?;
    shape.map(keys, values)
}

fn map_zip_with(call: &Invocation) -> Result<ArrayRef> {
    let (shape, keys, [left, right]) = join_by_key(call)?;
    let values = |position, indices: Vec<u32>| gather(&Lists::arg(call, position)?.part(1).values, &indices);
    let values = call.lambda(2)?.apply(&[&keys, &values(0, left)?, &values(1, right)?], &shape.rows())?;
    shape.map(keys, values)
}

/// The keys of either of the first two arguments, with the index of each one's entry in both, or `NO_ELEMENT`.
pub(super) fn join_by_key(call: &Invocation) -> Result<(Shape, ArrayRef, [Vec<u32>; 2])> {
    let (left, right) = (Lists::arg(call, 0)?.part(0), Lists::arg(call, 1)?.part(0));
    let (keys, left_count) = (concatenate(&[&left.values, &right.values])?, left.values.len() as u32);
    let both = |row| Some(left.get(row)?.chain(right.get(row)?.map(move |index| left_count + index)));
    let Groups { firsts, members } = Groups::new(&keys, element_type(call.arg_type(0)), call.rows(), both)?;
    let mut entries = [(); 2].map(|()| vec![NO_ELEMENT; firsts.indices.len()]);
    for (group, index) in members {
        let (side, index) = index.checked_sub(left_count).map_or((0, index), |index| (1, index));
        entries[side][group as usize] = index;
    }
    Ok((firsts.shape, gather(&keys, &firsts.indices)?, entries))
}
