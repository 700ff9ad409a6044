//! Fetches column chunks in few requests, and hands them to the decoder as if they were the file.

use std::ops::Range;

use bytes::{Buf, Bytes};
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};

use crate::error::Result;
use crate::footer::{Footer, Footers, RowGroup, byte_range};

/// Reading this many unwanted bytes costs less than another request.
const GAP_BYTES: u64 = 64 << 10;

#[derive(Clone, Default)]
pub struct Chunks {
    /// Pieces of the file by their offset, in order.
    pieces: Vec<(u64, Bytes)>,
}

impl Chunks {
    pub async fn fetch(footers: &Footers, footer: &Footer, row_group: &RowGroup, fields: Vec<usize>) -> Result<Self> {
        let wanted = fields.iter().flat_map(|field| footer.chunks(row_group, *field)).map(byte_range);
        let ranges = coalesce(wanted.collect(), GAP_BYTES);
        let bytes = footers.read(footer, &ranges).await?;
        Ok(Self { pieces: ranges.iter().map(|range| range.start).zip(bytes).collect() })
    }

    pub fn bytes(&self) -> usize {
        self.pieces.iter().map(|(_, bytes)| bytes.len()).sum()
    }

    fn starting_at(&self, start: u64, at_least: usize) -> Result<Bytes, ParquetError> {
        let piece = self.pieces[..self.pieces.partition_point(|(offset, _)| *offset <= start)].last();
        let skipped = piece.map(|(offset, bytes)| ((start - offset) as usize, bytes));
        match skipped.filter(|(skipped, bytes)| skipped + at_least <= bytes.len()) {
            Some((skipped, bytes)) => Ok(bytes.slice(skipped..)),
            None => Err(ParquetError::EOF(format!("the page at {start} is outside its column chunk"))),
        }
    }
}

fn coalesce(mut ranges: Vec<Range<u64>>, gap_bytes: u64) -> Vec<Range<u64>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, merged| {
        let near = next.start <= merged.end + gap_bytes;
        if near {
            merged.end = merged.end.max(next.end);
        }
        near
    });
    ranges
}

impl Length for Chunks {
    fn len(&self) -> u64 {
        self.pieces.last().map_or(0, |(offset, bytes)| offset + bytes.len() as u64)
    }
}

impl ChunkReader for Chunks {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(self.starting_at(start, 0)?.reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        Ok(self.starting_at(start, length)?.slice(..length))
    }
}
