//! Which of many ranges of its sort keys a row lies in. Rows that tie lie in the same one.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::SortOptions;
use arrow::datatypes::Int64Type;
use arrow::row::{Row, RowConverter, Rows, SortField};
use datafusion::common::Result;
use itertools::Itertools;

use crate::{Context, Invocation, Kernel, Registry, Type, Typed};

/// Both take each key as two arguments: its direction, and its value.
const BOUND: Kernel = Kernel::new("$range_bound", bound).called_on_null();
const RANGE: Kernel = Kernel::new("$range_of", range).called_on_null();
const DESCENDING: i64 = 1;
const NULLS_FIRST: i64 = 2;
/// Every task holds all bounds. The start of a long key divides rows as correctly, if less finely.
const MAX_BOUND_BYTES: usize = 256;

pub fn register(registry: &mut Registry) {
    registry.kernels(&[BOUND, RANGE]);
}

/// Bytes that sort as the row does.
pub fn range_bound(keys: &[(Typed, SortOptions)]) -> Typed {
    BOUND.call(arguments(keys).collect(), Type::Varbinary, &Context::default())
}

/// How many of the `bounds` come before the row. They are one sorted array of [`range_bound`]s, the same for all rows.
pub fn range_of(keys: &[(Typed, SortOptions)], bounds: Typed) -> Typed {
    RANGE.call(arguments(keys).chain([bounds]).collect(), Type::Bigint, &Context::default())
}

fn arguments(keys: &[(Typed, SortOptions)]) -> impl Iterator<Item = Typed> {
    let direction = |it: &SortOptions| i64::from(it.descending) * DESCENDING + i64::from(it.nulls_first) * NULLS_FIRST;
    keys.iter().flat_map(move |(key, options)| [Typed::bigint(direction(options)), key.clone()])
}

fn sortable_rows(call: &Invocation) -> Result<Rows> {
    let (mut fields, mut columns) = (Vec::new(), Vec::new());
    for (direction, key) in (0..call.arg_count()).tuples() {
        let (direction, key) = (call.raw(direction).as_primitive::<Int64Type>().value(0), call.array(key)?);
        let options = SortOptions::new(direction & DESCENDING != 0, direction & NULLS_FIRST != 0);
        fields.push(SortField::new_with_options(key.data_type().clone(), options));
        columns.push(key);
    }
    Ok(RowConverter::new(fields)?.convert_columns(&columns)?)
}

fn bound(call: &Invocation) -> Result<ArrayRef> {
    let rows = sortable_rows(call)?;
    call.collect(|row| {
        let bytes = rows.row(row).data();
        Ok(Some(&bytes[..bytes.len().min(MAX_BOUND_BYTES)]))
    })
}

fn range(call: &Invocation) -> Result<ArrayRef> {
    let (rows, bounds) = (sortable_rows(call)?, call.raw(call.arg_count() - 1).as_list::<i32>().value(0));
    let bounds = bounds.as_binary_view().iter().flatten().collect_vec();
    let prefixes = bounds.iter().copied().map(prefix).collect_vec();
    let starts = rows.iter().map(|row| prefix(row.data())).collect_vec();
    // A binary search that takes each step for all rows, so that no step waits for the one before.
    let (mut lows, mut length) = (vec![0; starts.len()], prefixes.len());
    while length > 1 {
        let half = length / 2;
        lows.iter_mut()
            .zip(&starts)
            .for_each(|(low, start)| *low += half * usize::from(prefixes[*low + half] < *start));
        length -= half;
    }
    let range = |((row, low), start): ((Row, usize), u128)| {
        let (before, key) = (low + usize::from(prefixes.get(low).is_some_and(|other| *other < start)), row.data());
        let is_open = key.len() > size_of::<u128>() && prefixes.get(before) == Some(&start);
        (before + if is_open { bounds[before..].partition_point(|bound| *bound < key) } else { 0 }) as i64
    };
    Ok(Arc::new(Int64Array::from_iter_values(rows.iter().zip(lows).zip(starts).map(range))))
}

/// It decides most comparisons, in two instructions.
fn prefix(bytes: &[u8]) -> u128 {
    let (mut first, length) = ([0; 16], bytes.len().min(16));
    first[..length].copy_from_slice(&bytes[..length]);
    u128::from_be_bytes(first)
}
