//! Sorting the elements of arrays, and finding the least and the greatest.

use std::cmp::Reverse;
use std::ops::Range;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, Float32Array, Float64Array, make_array};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Int32Type};
use datafusion::common::Result;
use itertools::Itertools;

use super::keys::Keys;
use super::lists::{Lists, NO_ELEMENT, Picks, element_type, gather, null_test};
use crate::error::{invalid_query, invalid_value};
use crate::ops::key_array;
use crate::{Context, Invocation, Registry, Type, Typed};

pub fn register(registry: &mut Registry) {
    let element = |args: &[Typed], _: &Context| orderable(element_type(&args[0].ty));
    registry
        .scalar("array_sort", "The elements in order, with NULLs last, or by a comparator that gives -1, 0 or 1.")
        .kernel("array(T) -> array(T)", sort)
        .returns(|args, _| orderable(&args[0].ty))
        .kernel("array(T), function(T, T, integer) -> array(T)", sort_by_comparator);
    for signature in ["array(T), varchar -> array(T)", "array(T), varchar, varchar -> array(T)"] {
        (registry.scalar("array_sort", "").extension().kernel(signature, sort_as_told))
            .returns(|args, _| orderable(&args[0].ty));
    }
    registry.scalar("array_min", "The least element, or NULL if any is.").kernel("array(T) -> T", min).returns(element);
    registry
        .scalar("array_max", "The greatest element, or NULL if any is.")
        .kernel("array(T) -> T", max)
        .returns(element);
}

fn orderable(ty: &Type) -> Result<Type> {
    if ty.is_orderable() { Ok(ty.clone()) } else { Err(invalid_query(format!("values of type {ty} have no order"))) }
}

fn sort(call: &Invocation) -> Result<ArrayRef> {
    let lists = Lists::arg(call, 0)?;
    Keys::new(&lists.values, element_type(call.returns()))?.sort(&lists, call.rows())?.list(&lists.values)
}

/// By 'ASC' or 'DESC', and 'NULLS FIRST' or 'NULLS LAST'.
fn sort_as_told(call: &Invocation) -> Result<ArrayRef> {
    let says = |position: usize, [no, yes]: [&str; 2]| match if position < call.arg_count() {
        call.constant::<&str>(position)?
    } else {
        Some(no)
    } {
        Some(word) if word.eq_ignore_ascii_case(yes) => Ok(true),
        Some(word) if word.eq_ignore_ascii_case(no) => Ok(false),
        _ => Err(invalid_value(format!("array_sort takes the constant '{no}' or '{yes}'"))),
    };
    let order = SortOptions::new(says(1, ["ASC", "DESC"])?, says(2, ["NULLS LAST", "NULLS FIRST"])?);
    let lists = Lists::arg(call, 0)?;
    let keys = Keys::in_order(&key_array(&lists.values, element_type(call.returns()))?, order)?;
    keys.sort(&lists, call.rows())?.list(&lists.values)
}

fn min(call: &Invocation) -> Result<ArrayRef> {
    let lists = Lists::arg(call, 0)?;
    let keys = Keys::new(&lists.values, call.returns())?;
    pick_best(call, &lists, |range| range.min_by_key(|&index| keys.get(index)))
}

fn max(call: &Invocation) -> Result<ArrayRef> {
    let lists = Lists::arg(call, 0)?;
    let keys = Keys::encode(&keys_for_max(&lists.values, call.returns())?)?;
    pick_best(call, &lists, |range| range.min_by_key(|&index| Reverse(keys.get(index))))
}

fn pick_best(call: &Invocation, lists: &Lists, best: impl Fn(Range<u32>) -> Option<u32>) -> Result<ArrayRef> {
    let is_null = null_test(&lists.values);
    let row = |row| best(lists.get(row).filter(|range| !range.clone().any(|index| is_null(index as usize)))?);
    gather(&lists.values, &(0..call.rows()).map(|at| row(at).unwrap_or(NO_ELEMENT)).collect_vec())
}

/// Keys under which NaN, at any depth, is the least number. So it wins only if there is nothing else, as in `min`.
pub fn keys_for_max(values: &ArrayRef, ty: &Type) -> Result<ArrayRef> {
    Ok(make_array(with_nan_least(key_array(values, ty)?.to_data())?))
}

/// Arrow sorts a NaN with a minus sign before every number.
fn with_nan_least(data: ArrayData) -> Result<ArrayData> {
    Ok(match data.data_type() {
        DataType::Float32 => {
            let values: Float32Array = Float32Array::from(data).unary(|x| if x.is_nan() { x.copysign(-1.) } else { x });
            values.into_data()
        }
        DataType::Float64 => {
            let values: Float64Array = Float64Array::from(data).unary(|x| if x.is_nan() { x.copysign(-1.) } else { x });
            values.into_data()
        }
        _ if data.child_data().is_empty() => data,
        _ => {
            let children = data.child_data().iter().cloned().map(with_nan_least).try_collect()?;
            data.into_builder().child_data(children).build()?
        }
    })
}

/// Two sorted neighbours among the places of one row, and what is left of each.
struct Merge {
    row: u32,
    left: Range<usize>,
    right: Range<usize>,
    next: usize,
}

/// A merge sort of all rows at once: each call of the comparator moves every unfinished merge on by one element.
fn sort_by_comparator(call: &Invocation) -> Result<ArrayRef> {
    let (comparator, (shape, elements)) = (call.lambda(1)?, Lists::arg(call, 0)?.flatten(call.rows())?);
    let mut order = Vec::from_iter(0..shape.total() as u32);
    let longest = shape.ranges().flatten().map(|range| range.len()).max().unwrap_or(0);
    for width in std::iter::successors(Some(1), |width| Some(width * 2)).take_while(|&width| width < longest) {
        let mut merges = Vec::new();
        for (range, row) in shape.ranges().zip(0..).filter_map(|(range, row)| Some((range?, row))) {
            for middle in (range.start + width..range.end).step_by(2 * width) {
                let (left, right) = (middle - width..middle, middle..range.end.min(middle + width));
                merges.push(Merge { row, next: left.start, left, right });
            }
        }
        let before = order.clone();
        while !merges.is_empty() {
            let heads = |place: fn(&Merge) -> usize| {
                let indices = merges.iter().map(|merge| before[place(merge)]);
                arrow::compute::take(&elements, &arrow::array::UInt32Array::from_iter_values(indices), None)
            };
            let (left, right) = (heads(|merge| merge.left.start)?, heads(|merge| merge.right.start)?);
            let signs = comparator.apply(&[&right, &left], &merges.iter().map(|merge| merge.row).collect_vec())?;
            for (merge, sign) in merges.iter_mut().zip(signs.as_primitive::<Int32Type>()) {
                let source = match sign {
                    Some(-1) => &mut merge.right,
                    Some(0 | 1) => &mut merge.left,
                    _ => return Err(invalid_value("a comparator must give -1, 0 or 1")),
                };
                order[merge.next] = before[source.start];
                (source.start, merge.next) = (source.start + 1, merge.next + 1);
                // What is left on the right is in its place already.
                if merge.right.is_empty() {
                    order[merge.next..merge.right.end].copy_from_slice(&before[merge.left.clone()]);
                }
            }
            merges.retain(|merge| !merge.left.is_empty() && !merge.right.is_empty());
        }
    }
    Picks { shape, indices: order }.list(&elements)
}
