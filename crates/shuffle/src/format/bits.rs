//! Bitmaps: the values of a boolean column, and which values of any column are there.
//!
//! ```text
//! bitmap = 0                  if all bits are set
//!        | 1 | the bits
//! ```

use std::ops::Range;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use arrow::util::bit_chunk_iterator::BitChunks;

use super::take;
use crate::Corrupt;

pub(super) const ALL_SET: u8 = 0;
const LISTED: u8 = 1;

/// `parts` are the bitmaps of consecutive batches, each with its first row. Rows that none covers are set.
pub(super) fn scatter<'a>(parts: impl Iterator<Item = (usize, &'a BooleanBuffer)>, places: &[u32]) -> BooleanBuffer {
    let mut bits = BooleanBufferBuilder::new(places.len());
    bits.append_n(places.len(), true);
    for (first, part) in parts {
        (!part).set_indices().for_each(|row| bits.set_bit(places[first + row] as usize, false));
    }
    bits.finish()
}

pub(super) fn put(out: &mut Vec<u8>, bits: &BooleanBuffer, rows: Range<usize>) {
    let chunks = BitChunks::new(bits.values(), bits.offset() + rows.start, rows.len());
    if chunks.iter_padded().map(|word| word.count_ones() as usize).sum::<usize>() == rows.len() {
        return out.push(ALL_SET);
    }
    out.push(LISTED);
    let end = out.len() + rows.len().div_ceil(8);
    chunks.iter_padded().for_each(|word| out.extend_from_slice(&word.to_le_bytes()));
    out.truncate(end);
}

/// `None` if all are set.
fn take_bits<'a>(from: &mut &'a [u8], rows: usize) -> Result<Option<&'a [u8]>, Corrupt> {
    match take(from, 1)?[0] {
        ALL_SET => Ok(None),
        _ => take(from, rows.div_ceil(8)).map(Some),
    }
}

/// Joins the bitmaps of several blocks. It has nothing to do until it meets a bit that is not set.
#[derive(Default)]
pub(super) struct Gathered {
    bits: Option<BooleanBufferBuilder>,
    rows: usize,
}

impl Gathered {
    pub fn append(&mut self, from: &mut &[u8], rows: usize) -> Result<(), Corrupt> {
        if let Some(listed) = take_bits(from, rows)? {
            let bits = self.bits.get_or_insert_with(|| BooleanBufferBuilder::new(0));
            bits.append_n(self.rows - bits.len(), true);
            bits.append_packed_range(0..rows, listed);
        }
        self.rows += rows;
        Ok(())
    }

    /// `None` if all are set.
    pub fn finish(self) -> Option<BooleanBuffer> {
        let mut bits = self.bits?;
        bits.append_n(self.rows - bits.len(), true);
        Some(bits.finish())
    }
}
