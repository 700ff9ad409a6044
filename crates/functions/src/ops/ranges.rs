//! Which of many ranges of its sort keys a row lies in. Rows that tie lie in the same one.

use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::SortOptions;
use arrow::datatypes::Int64Type;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use itertools::{Itertools, izip};

use crate::{Context, Invocation, Kernel, Registry, Type, Typed};

/// Both take each key as two arguments: its direction, and its value.
const BOUND: Kernel = Kernel::new("$range_bound", bound).called_on_null();
const RANGE: Kernel = Kernel::new("$range_of", range).called_on_null();
const DESCENDING: i64 = 1;
const NULLS_FIRST: i64 = 2;
/// Every task holds all bounds. The start of a long key divides rows as correctly, if less finely.
const MAX_BOUND_BYTES: usize = 256;
/// Among fewer, comparing whole keys is as quick as another search.
const MANY_TIED_BOUNDS: usize = 16;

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
    Ok(Arc::new(Int64Array::from(ranges(&rows.iter().map(|row| row.data()).collect_vec(), &bounds))))
}

/// Most comparisons are decided by the eight bytes after those that all bounds share.
fn ranges(keys: &[&[u8]], bounds: &[&[u8]]) -> Vec<i64> {
    let (Some(first), Some(last)) = (bounds.first(), bounds.last()) else { return vec![0; keys.len()] };
    let shared = &first[..first.iter().zip(*last).take_while(|(a, b)| a == b).count()];
    let word = |bytes: &&[u8]| match bytes.strip_prefix(shared) {
        Some(rest) => rest.first_chunk().map_or_else(|| padded(rest), |eight| u64::from_be_bytes(*eight)),
        None if *bytes < shared => 0,
        None => u64::MAX,
    };
    let (of_bounds, of_keys) = (bounds.iter().map(word).collect_vec(), keys.iter().map(word).collect_vec());
    // A binary search that takes each step for all rows, so that no step waits for the one before.
    let (mut lows, mut length) = (vec![0; keys.len()], bounds.len());
    while length > 1 {
        let half = length / 2;
        for (low, word) in lows.iter_mut().zip(&of_keys) {
            *low = select_unpredictable(of_bounds[*low + half] < *word, *low + half, *low);
        }
        length -= half;
    }
    // For each bound, where those end that have its word.
    let ends = of_bounds.chunk_by(u64::eq).scan(0, |end, same| {
        *end += same.len();
        Some(std::iter::repeat_n(*end, same.len()))
    });
    let ends = ends.flatten().collect_vec();
    // Many bounds have one word if they begin with a hot key. The rows that tie with them get a search of their own.
    let mut undecided = vec![Vec::new(); bounds.len()];
    let range = |(row, key, low, word): (usize, &&[u8], usize, u64)| {
        let before = low + usize::from(of_bounds[low] < word);
        let tied = if of_bounds.get(before) == Some(&word) { &bounds[before..ends[before]] } else { &[] };
        if (MANY_TIED_BOUNDS..bounds.len()).contains(&tied.len()) {
            undecided[before].push(row);
            return before as i64;
        }
        (before + tied.partition_point(|bound| bound < key)) as i64
    };
    let mut all = izip!(0.., keys, lows, of_keys).map(range).collect_vec();
    for (before, rows) in undecided.iter().enumerate().filter(|(_, rows)| !rows.is_empty()) {
        let within = ranges(&rows.iter().map(|row| keys[*row]).collect_vec(), &bounds[before..ends[before]]);
        rows.iter().zip(within).for_each(|(row, within)| all[*row] += within);
    }
    all
}

fn padded(bytes: &[u8]) -> u64 {
    (0..).zip(bytes).fold(0, |word, (n, byte)| word | u64::from(*byte) << (56 - 8 * n))
}

#[cfg(test)]
#[test]
fn a_key_s_range_is_the_number_of_bounds_below_it() {
    let tails = (0..4).flat_map(|length| itertools::repeat_n([0, 7, 255], length).multi_cartesian_product());
    let heads: [&[u8]; 4] = [&[], &[7], &[7; 7], &[7; 12]];
    let keys = tails.cartesian_product(heads).map(|(tail, head)| [head, &tail].concat()).sorted().collect_vec();
    let keys = keys.iter().map(Vec::as_slice).collect_vec();
    for (start, count, step) in itertools::iproduct!(0..keys.len(), [0, 1, 2, 9, 200], [1, 5]) {
        let bounds = keys[start..].iter().copied().step_by(step).take(count).collect_vec();
        let expected = keys.iter().map(|key| bounds.partition_point(|bound| bound < key) as i64);
        assert_eq!(ranges(&keys, &bounds), expected.collect_vec());
    }
}
