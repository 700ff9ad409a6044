//! Fetches column chunks, checks them, and hands them to the decoder as if they were the file.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use holdfast_tables::error::{Result, corrupt};
use holdfast_tables::footer::{Footer, RowGroup, byte_range};
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};

use super::checksum::count_values;
use crate::fetch::Requester;

/// What the caches know a column's chunks by: the version of a file, a row group and a field.
pub type Key = (u128, usize, usize);

/// The column chunks of one field of a row group.
#[derive(Clone)]
pub struct Chunks {
    /// By their offset in the file, in order.
    pieces: Arc<[(u64, Bytes)]>,
}

impl Chunks {
    /// `bytes` are the chunks end to end, and `layout` has the offset and the length of each. `None` if they disagree.
    pub fn cut(mut bytes: Bytes, layout: &[(u64, usize)]) -> Option<Self> {
        let fits = layout.iter().map(|(_, length)| length).sum::<usize>() == bytes.len();
        fits.then(|| Self { pieces: layout.iter().map(|&(offset, length)| (offset, bytes.split_to(length))).collect() })
    }

    /// The offset and the length of each piece that `fetch` gives for this field.
    pub fn layout(footer: &Footer, row_group: &RowGroup, field: usize) -> Vec<(u64, usize)> {
        let ranges = ranges_of(footer, row_group, field).into_iter();
        ranges.map(|range| (range.start, (range.end - range.start) as usize)).collect()
    }

    pub fn pieces(&self) -> &[(u64, Bytes)] {
        &self.pieces
    }

    /// One for each of `fields`. A page that fails its checksum may have been damaged on the way, and is read once
    /// more.
    pub async fn fetch(
        requester: &Requester,
        footer: &Footer,
        row_group: &RowGroup,
        fields: &[usize],
    ) -> Result<Vec<Self>> {
        let mut fetched = Self::read(requester, footer, row_group, fields).await?;
        for (chunks, &field) in fetched.iter_mut().zip(fields) {
            if chunks.verify(footer, row_group, field).is_err() {
                footer.forget_contents();
                *chunks = Self::read(requester, footer, row_group, &[field]).await?.remove(0);
                chunks.verify(footer, row_group, field)?;
            }
        }
        Ok(fetched)
    }

    /// Some pages of a field. Each of `ranges` begins at a page. As in `fetch`, damage is given a second chance.
    pub async fn fetch_pages(
        requester: &Requester,
        footer: &Footer,
        field: usize,
        ranges: &[Range<u64>],
    ) -> Result<Self> {
        let mut offset = 0;
        for _ in 0..2 {
            let starts = ranges.iter().map(|range| range.start);
            let pieces: Arc<[(u64, Bytes)]> = starts.zip(requester.read(footer, ranges).await?).collect();
            match pieces.iter().find_map(|(start, bytes)| Some(start + count_values(bytes).err()? as u64)) {
                Some(damaged) => offset = damaged,
                None => return Ok(Self { pieces }),
            }
            footer.forget_contents();
        }
        let column = footer.field(field).decoded.name();
        Err(corrupt(&footer.file, format!("the page of {column} at byte {offset} fails its checksum")))
    }

    fn verify(&self, footer: &Footer, row_group: &RowGroup, field: usize) -> Result<()> {
        for chunk in footer.chunks(row_group, field) {
            let (start, length) = chunk.byte_range();
            let column = chunk.column_path();
            let reason = match self.get_bytes(start, length as usize).map_or(Ok(None), |bytes| count_values(&bytes)) {
                Err(page) => format!("the page of {column} at byte {} fails its checksum", start + page as u64),
                Ok(Some(values)) if values != chunk.num_values() => {
                    format!("the pages of {column} have {values} values, and the footer says {}", chunk.num_values())
                }
                Ok(_) => continue,
            };
            return Err(corrupt(&footer.file, reason));
        }
        Ok(())
    }

    async fn read(requester: &Requester, footer: &Footer, row_group: &RowGroup, fields: &[usize]) -> Result<Vec<Self>> {
        let wanted: Vec<_> = fields.iter().map(|&field| ranges_of(footer, row_group, field)).collect();
        // Ranges overlap where a struct is read beside its own subfield. Those that only touch stay apart, and a part is
        // copied, so that each column has a buffer of its own and the cache can let go of it alone.
        let distinct = merge(wanted.concat(), |end, start| start < end);
        let answers = requester.read(footer, &distinct).await?;
        let piece = |range: Range<u64>| {
            let place = distinct.partition_point(|other| other.start <= range.start) - 1;
            let start = distinct[place].start;
            let part = &answers[place][(range.start - start) as usize..(range.end - start) as usize];
            (range.start, if range == distinct[place] { answers[place].clone() } else { Bytes::copy_from_slice(part) })
        };
        Ok(wanted.into_iter().map(|ranges| Self { pieces: ranges.into_iter().map(piece).collect() }).collect())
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

fn ranges_of(footer: &Footer, row_group: &RowGroup, field: usize) -> Vec<Range<u64>> {
    merge(footer.chunks(row_group, field).iter().map(byte_range).collect(), |end, start| start <= end)
}

/// Gives ranges that do not overlap, in order, with each of the given ones inside one of them. `joins` is
/// given the end of one and the start of the next.
fn merge(mut ranges: Vec<Range<u64>>, joins: fn(u64, u64) -> bool) -> Vec<Range<u64>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, merged| {
        let near = joins(merged.end, next.start);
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
