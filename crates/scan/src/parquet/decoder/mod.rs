//! From the pages of one field of a row group to blocks.
//!
//! A flat column is read here if it has a `dictionary`, or holds `numbers` or `texts`. Where only a few rows of a block are
//! needed, the `picker` takes them out of their pages. All four find their rows with one `cursor`. Arrow's decoder takes
//! whatever is left, and is the oracle of the tests.

mod ahead;
pub mod bounds;
mod codebook;
mod cursor;
mod dictionary;
mod hybrid;
mod numbers;
mod page;
mod picker;
mod required_structs;
mod snappy;
mod source;
#[cfg(test)]
mod tests;
mod texts;
mod wide_deltas;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use holdfast_tables::error::{Result, decoding};
use holdfast_tables::footer::{Footer, RowGroup, is_dictionary_encoded};
use itertools::Itertools;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowSelector};
use parquet::basic::Type;
use parquet::errors::ParquetError;

use super::block::Block;
use super::chunks::Chunks;
use super::dropped_parts;
pub use ahead::PagesAhead;
use codebook::Codebook;
use cursor::Cursor;
use source::Source;

/// Rows are picked one by one if at most one in this many is needed. The cheaper a whole block is, the fewer they must be.
const ROWS_PER_PICKED_TEXT: usize = 8;
const ROWS_PER_PICKED_VALUE: usize = 32;
const ROWS_PER_PICKED_CODE: usize = 128;

/// Most writers end a page after 20,000 rows, if not later.
const COMMON_PAGE_ROWS: usize = 20_000;

pub struct Decoder {
    footer: Arc<Footer>,
    row_group: RowGroup,
    field: usize,
    source: Source,
    /// Whether the footer says that every page uses the dictionary, until one turns out not to.
    is_dictionary_encoded: bool,
    /// Made for the first whole block.
    codebook: Option<Codebook>,
    /// The dictionary of a column of texts that not all pages use.
    text_entries: Option<texts::Views>,
    /// Until a page turns out to be one that it cannot read.
    cursor: Option<Cursor>,
    /// What Arrow's decoder reads whole pages from. Unlike `source`, it has been checked for [`dropped_parts`].
    exact_source: Option<Source>,
    /// With the row that it gives next.
    general: Option<(ParquetRecordBatchReader, usize)>,
}

impl Decoder {
    pub fn new(
        footer: Arc<Footer>,
        row_group: &RowGroup,
        field: usize,
        chunks: Chunks,
        ahead: Option<Arc<PagesAhead>>,
    ) -> Result<Self> {
        let source = Source { ahead, ..Source::new(&footer, row_group, field, chunks) };
        let cursor = Cursor::new(&source);
        let mut decoder = Self {
            is_dictionary_encoded: cursor.is_some()
                && footer.chunks(row_group, field).iter().all(is_dictionary_encoded),
            codebook: None,
            text_entries: None,
            cursor,
            exact_source: None,
            general: None,
            row_group: *row_group,
            footer,
            field,
            source,
        };
        // The cursor looks for nanoseconds in each page as it goes, which saves decompressing the column twice.
        if !decoder.source.may_drop_nanoseconds() {
            decoder.check_dropped_parts()?;
        }
        Ok(decoder)
    }

    fn check_dropped_parts(&mut self) -> Result<()> {
        if self.exact_source.is_none() {
            let reader = dropped_parts::exact_reader(&self.footer, &self.row_group, self.field, &self.source.chunks)?;
            self.exact_source = Some(Source { reader, ..self.source.clone() });
        }
        Ok(())
    }

    /// Runs `read`, and gives the cursor up if that fails.
    fn with_cursor<T>(&mut self, read: impl FnOnce(&mut Self, &mut Cursor) -> Option<T>) -> Result<Option<T>> {
        let (Some(mut cursor), footer) = (self.cursor.take(), Arc::clone(&self.footer)) else { return Ok(None) };
        let found = decoding(&footer.file, || Ok::<_, ParquetError>(read(self, &mut cursor)))?;
        self.cursor = found.is_some().then_some(cursor);
        Ok(found)
    }

    /// Like `block`, but only the `picked` rows get their values. They count from the first of `rows`, and there is at least
    /// one. `None` if the whole block has to be decoded, or if that is quicker.
    pub fn partial_block(&mut self, rows: Range<usize>, picked: &[u32]) -> Result<Option<Block>> {
        let block = if self.picking_pays(rows.len(), picked) { self.pick(rows.clone(), picked)? } else { None };
        block.map(|block| self.within_bounds(block, rows.len())).transpose()
    }

    fn within_bounds(&self, block: Block, rows: usize) -> Result<Block> {
        bounds::check(&self.footer, &self.row_group, self.field, &block, rows).map(|()| block)
    }

    fn picking_pays(&self, rows: usize, picked: &[u32]) -> bool {
        let may_skip_a_page = || {
            let edges = [0].into_iter().chain(picked.iter().map(|row| *row as usize)).chain([rows]);
            edges.tuple_windows().any(|(row, next)| next - row >= COMMON_PAGE_ROWS)
        };
        if self.is_dictionary_encoded {
            picked.len() <= rows / ROWS_PER_PICKED_CODE
        } else if self.source.field.data_type().is_string() {
            picked.len() <= rows / ROWS_PER_PICKED_TEXT
        } else {
            // Once their pages are decompressed, a whole block of such numbers costs next to nothing.
            picked.len() <= rows / ROWS_PER_PICKED_VALUE
                && (numbers::reader(&self.source).is_none() || may_skip_a_page())
        }
    }

    fn pick(&mut self, rows: Range<usize>, picked: &[u32]) -> Result<Option<Block>> {
        let picked = picked.iter().map(|row| *row as usize);
        let stored = self.with_cursor(|_, cursor| picker::pick(cursor, picked.clone().map(|row| rows.start + row)))?;
        let Some(stored) = stored else { return Ok(None) };
        let values = decoding(&self.footer.file, || self.source.as_text_or_bytes(|source| stored.decode(source)))?;
        Ok(Some(Block::from_stored(&self.footer, self.field, values, |it| Block::sparse(it, rows.len(), picked))))
    }

    /// Each run of rows must lie after the one before, and be as long as that unless it is the last. The pages between
    /// two are stepped over without being decompressed.
    ///
    /// A block that `is_for_cache` is worth more work, to make it small and quick to filter.
    pub fn block(&mut self, rows: Range<usize>, is_for_cache: bool) -> Result<Block> {
        if self.is_dictionary_encoded {
            if let Some(block) = self.coded_block(rows.clone(), is_for_cache)? {
                return self.within_bounds(block, rows.len());
            }
            (self.is_dictionary_encoded, self.codebook, self.cursor) = (false, None, Cursor::new(&self.source));
        }
        let values = self.values_by_cursor(rows.clone())?.map_or_else(|| self.values_by_arrow(rows.clone()), Ok)?;
        let make = if is_for_cache { Block::for_cache } else { Block::for_one_use };
        self.within_bounds(Block::from_stored(&self.footer, self.field, values, make), rows.len())
    }

    fn coded_block(&mut self, rows: Range<usize>, is_for_cache: bool) -> Result<Option<Block>> {
        // The picker also gives the cursor up when its rows grow too large, which codes never do.
        self.cursor = self.cursor.take().or_else(|| Cursor::new(&self.source));
        self.with_cursor(|this, cursor| {
            if this.codebook.is_none() {
                let stored = cursor.dictionary()?;
                let entries = this.source.as_text_or_bytes(|source| source.decode_plain(&stored.bytes, stored.entries));
                let entries = this.footer.as_meant(this.field, &entries.ok()?).ok()?;
                this.codebook = Codebook::new(entries, is_for_cache).ok();
            }
            dictionary::block(cursor, rows, this.codebook.as_ref()?)
        })
    }

    fn values_by_cursor(&mut self, rows: Range<usize>) -> Result<Option<ArrayRef>> {
        let data_type = self.source.data_type().clone();
        match numbers::reader(&self.source) {
            Some(read) => self.with_cursor(|_, cursor| read(cursor, rows, &data_type)),
            None if matches!(data_type, DataType::Utf8View | DataType::BinaryView)
                && self.source.physical_type() == Type::BYTE_ARRAY =>
            {
                self.with_cursor(|this, cursor| texts::read(cursor, rows, &data_type, &mut this.text_entries))
            }
            None => Ok(None),
        }
    }

    fn values_by_arrow(&mut self, rows: Range<usize>) -> Result<ArrayRef> {
        self.check_dropped_parts()?;
        let source = self.exact_source.as_mut().expect("it has been checked");
        let decode = |source: &Source| {
            let mut decoder = match self.general.take() {
                Some((decoder, next)) if next == rows.start => decoder,
                _ => {
                    let rest = [RowSelector::skip(rows.start), RowSelector::select(source.rows() - rows.start)];
                    let selection = (rows.start > 0).then(|| rest.to_vec().into());
                    source.decoder(&|leaf| source.pages(leaf), rows.len(), selection)?
                }
            };
            let values = source.next_array(&mut decoder, rows.len())?;
            self.general = Some((decoder, rows.end));
            Ok(values)
        };
        decoding(&self.footer.file, || source.as_text_or_bytes(decode))
    }
}

/// Of up to 35 bits: seven a byte, the lowest first.
fn varint(bytes: &mut &[u8]) -> Option<usize> {
    let mut value = 0;
    for shift in (0..35).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
