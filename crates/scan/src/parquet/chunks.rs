//! Fetches column chunks, checks them, and hands them to the decoder as if they were the file.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use holdfast_tables::error::{Result, corrupt, unreadable};
use holdfast_tables::footer::{Footer, RowGroup, byte_range};
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};
use parquet::schema::types::ColumnDescriptor;

use super::checksum::Headers;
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

    /// Some pages of a column. Each of `ranges` begins at a page. As in `fetch`, damage is given a second chance.
    pub async fn fetch_pages(
        requester: &Requester,
        footer: &Footer,
        column: &ColumnDescriptor,
        ranges: &[Range<u64>],
    ) -> Result<Self> {
        let read = async || {
            let pages = requester.read(footer, ranges).await?;
            Result::<Self>::Ok(Self { pieces: ranges.iter().map(|range| range.start).zip(pages).collect() })
        };
        let checked = |chunks: Self| {
            chunks.pieces.iter().try_for_each(|(start, pages)| check_pages(footer, column, *start, pages).map(drop))?;
            Ok(chunks)
        };
        if let Ok(chunks) = checked(read().await?) {
            return Ok(chunks);
        }
        footer.forget_contents();
        checked(read().await?)
    }

    fn verify(&self, footer: &Footer, row_group: &RowGroup, field: usize) -> Result<()> {
        for chunk in footer.chunks(row_group, field) {
            let (start, length) = chunk.byte_range();
            let Ok(pages) = self.get_bytes(start, length as usize) else { continue };
            let (column, expected) = (chunk.column_path(), chunk.num_values());
            if let Some(values) = check_pages(footer, chunk.column_descr(), start, &pages)?.filter(|it| *it != expected)
            {
                let reason = format!("the pages of {column} have {values} values, and the footer says {expected}");
                return Err(corrupt(&footer.file, reason));
            }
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

/// Returns how many values the pages have, if their headers tell. They begin at the byte `start` of the file.
fn check_pages(footer: &Footer, column: &ColumnDescriptor, start: u64, pages: &[u8]) -> Result<Option<i64>> {
    let name = column.path();
    let damaged = |at: usize| {
        corrupt(&footer.file, format!("the page of {name} at byte {} fails its checksum", start + at as u64))
    };
    let headers = Headers::read(pages).map_err(damaged)?;
    // The format packs them from the highest bit of each byte, and Arrow from the lowest. A file does not say which it has.
    match headers.has_bit_packed_levels(column) {
        true => Err(unreadable(&name.string(), &footer.file, "its levels have the obsolete encoding BIT_PACKED")),
        false => Ok(headers.values),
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
