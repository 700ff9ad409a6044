//! Moves many rows into their order in two steps, neither of which waits for memory.
//!
//! To fetch each value from wherever its row is costs a cache miss for each. So rows are first dealt into *pieces*, which
//! are ranges of their keys that fit the core's own cache. That reads each column from front to back, and writes at one
//! moving spot for each piece. Each piece is then sorted, and its values fetched, within the cache.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use datafusion::arrow::buffer::ScalarBuffer;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use holdfast_columns::{gather, scatter};

use super::radix::Entry;

const PIECE_ROWS: usize = if cfg!(test) { 16 } else { 8192 };
/// Fewer rows than fill this many pieces are in the cache anyway. More spots to write at would not stay in it.
const PIECES: Range<usize> = 8..1024;
/// Pieces are made of buckets, which go by so many of the keys' highest bits.
const BUCKET_BITS: u32 = 16;

/// Where rows go when they are dealt. Within a piece they keep their order.
pub struct Dealing {
    /// The place of each row.
    places: Vec<u32>,
    /// The row at each place.
    pub rows: Vec<u32>,
}

impl Dealing {
    pub fn pays(rows: usize) -> bool {
        rows >= PIECES.start * PIECE_ROWS
    }

    /// Deals rows by their `keys`, which have `bits` bits. Also gives the keys, numbered by their places, and the pieces.
    pub fn new<E: Entry>(keys: &[impl Copy + Into<u128>], bits: u32) -> (Self, Vec<E>, Vec<Range<usize>>) {
        let shift = bits.saturating_sub(BUCKET_BITS);
        let bucket = |key: u128| usize::from((key >> shift) as u16);
        let mut counts = vec![0_u32; 1 << bits.min(BUCKET_BITS)];
        keys.iter().for_each(|key| counts[bucket((*key).into())] += 1);

        let (wanted, mut pieces) = (PIECE_ROWS.max(keys.len() / PIECES.end), vec![Range::default()]);
        let mut piece_of = |count: &u32| {
            let (last, count) = (pieces.len() - 1, *count as usize);
            let end = pieces[last].end;
            match count > 0 && pieces[last].len() + count > wanted {
                true => pieces.push(end..end + count),
                false => pieces[last].end += count,
            }
            (pieces.len() - 1) as u16
        };
        let pieces_of_buckets = Vec::from_iter(counts.iter().map(&mut piece_of));

        holdfast_interrupt::check();
        let mut next = Vec::from_iter(pieces.iter().map(|piece| piece.start as u32));
        let (mut entries, mut rows) = (vec![E::default(); keys.len()], vec![0; keys.len()]);
        let deal = |(row, key): (usize, u128)| {
            let next = &mut next[usize::from(pieces_of_buckets[bucket(key)])];
            let place = std::mem::replace(next, *next + 1);
            (entries[place as usize], rows[place as usize]) = (E::new(key, place), row as u32);
            place
        };
        let places = keys.iter().map(|key| (*key).into()).enumerate().map(deal).collect();
        (Self { places, rows }, entries, pieces)
    }
}

/// Rows that are ready to be fetched in their order.
pub struct Dealt {
    schema: SchemaRef,
    /// Each with whether it has been dealt. Lists and the like cannot be.
    columns: Vec<(ArrayRef, bool)>,
    /// The row at each place, if some columns have been dealt and others have not.
    rows: Option<Vec<u32>>,
}

impl Dealt {
    /// Each column is freed before the next is copied.
    pub fn new(rows: RecordBatch, dealing: Option<Dealing>) -> Self {
        let (schema, columns, _) = rows.into_parts();
        let deal = |column: ArrayRef| {
            holdfast_interrupt::check();
            let dealt = dealing.as_ref().and_then(|dealing| scatter(&column, &dealing.places));
            dealt.map_or((column, false), |dealt| (dealt, true))
        };
        let columns = Vec::from_iter(columns.into_iter().map(deal));
        let rows = dealing.map(|dealing| dealing.rows).filter(|_| columns.iter().any(|(_, is_dealt)| !is_dealt));
        Self { schema, columns, rows }
    }

    /// The rows at these places.
    pub fn at(&self, places: &ScalarBuffer<u32>) -> Result<RecordBatch> {
        let rows = self.rows.as_ref().map(|rows| places.iter().map(|place| rows[*place as usize]).collect());
        let fetch = |(column, is_dealt): &(ArrayRef, bool)| {
            gather(column, rows.as_ref().filter(|_| !is_dealt).unwrap_or(places))
        };
        let columns = self.columns.iter().map(fetch).collect::<Result<_, _>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(places.len()));
        Ok(RecordBatch::try_new_with_options(Arc::clone(&self.schema), columns, &options)?)
    }
}
