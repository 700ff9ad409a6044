//! From the pages of one field of a row group to blocks.
//!
//! Most columns have a dictionary, and are decoded here. Arrow's decoder takes the others, and every dictionary itself.
//! Where only a few rows of a block are needed, the `picker` takes them out of their pages.

mod codebook;
mod dictionary;
mod hybrid;
mod page;
mod picker;
mod snappy;
mod source;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use holdfast_tables::error::{Result, decoding};
use holdfast_tables::footer::{Footer, RowGroup, is_dictionary_encoded};
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowSelector};
use parquet::errors::ParquetError;

use super::block::Block;
use super::chunks::Chunks;
use super::dropped_parts;
use codebook::Codebook;
use dictionary::DictionaryPages;
use picker::Picker;
use source::Source;

/// Rows are picked one by one if at most one in this many is needed. A whole block of text without a dictionary costs more
/// for each row than any other does.
const ROWS_PER_PICKED_VALUE: usize = 32;
const ROWS_PER_PICKED_TEXT: usize = 8;

pub struct Decoder {
    footer: Arc<Footer>,
    field: usize,
    source: Source,
    /// Whether the footer says that every page uses the dictionary.
    is_dictionary_encoded: bool,
    has_read_dictionary: bool,
    /// Until a page turns out not to use it.
    dictionary: Option<(DictionaryPages, Codebook)>,
    /// Until a page turns out to be one that it cannot read.
    picker: Option<Picker>,
    /// With the row that it gives next.
    general: Option<(ParquetRecordBatchReader, usize)>,
}

impl Decoder {
    pub fn new(footer: Arc<Footer>, row_group: &RowGroup, field: usize, chunks: Chunks) -> Result<Self> {
        let reader = dropped_parts::exact_reader(&footer, row_group, field, &chunks)?;
        let source = Source { reader, row_group: row_group.index, field: footer.field(field).clone(), chunks };
        let is_flat = !source.field.data_type().is_nested();
        Ok(Self {
            is_dictionary_encoded: is_flat && footer.chunks(row_group, field).iter().all(is_dictionary_encoded),
            has_read_dictionary: false,
            dictionary: None,
            picker: is_flat.then(|| Picker::new(&source)).flatten(),
            general: None,
            footer,
            field,
            source,
        })
    }

    fn read_dictionary(&mut self) -> Result<()> {
        let (file, open) =
            (&self.footer.file, |source: &Source| DictionaryPages::open(source, source.field.leaves.start));
        if let Some((pages, values)) = decoding(file, || self.source.as_text_or_bytes(open))?
            && let Ok(values) = self.footer.as_meant(self.field, &values)
        {
            self.dictionary = Some((pages, decoding(file, || Codebook::new(values))?));
        }
        self.has_read_dictionary = true;
        Ok(())
    }

    /// Like `block`, but only the `picked` rows get their values. They count from the first of `rows`, and there is at least
    /// one. `None` if the whole block has to be decoded, or if that is quicker.
    pub fn partial_block(&mut self, rows: Range<usize>, picked: &[u32]) -> Result<Option<Block>> {
        let is_plain_text = self.source.field.data_type().is_string() && !self.is_dictionary_encoded;
        let pays =
            picked.len() <= rows.len() / if is_plain_text { ROWS_PER_PICKED_TEXT } else { ROWS_PER_PICKED_VALUE };
        if pays { self.pick(rows, picked) } else { Ok(None) }
    }

    fn pick(&mut self, rows: Range<usize>, picked: &[u32]) -> Result<Option<Block>> {
        let (file, picked) = (&self.footer.file, picked.iter().map(|row| *row as usize));
        let Some(mut picker) = self.picker.take() else { return Ok(None) };
        let pick = || Ok::<_, ParquetError>(picker.pick(&self.source, picked.clone().map(|row| rows.start + row)));
        let Some(stored) = decoding(file, pick)? else { return Ok(None) };
        self.picker = Some(picker);
        let values = decoding(file, || self.source.as_text_or_bytes(|source| stored.decode(source)))?;
        Ok(Some(Block::from_stored(&self.footer, self.field, values, |it| Block::sparse(it, rows.len(), picked))))
    }

    /// Each run of rows must lie after the one before, and be as long as that unless it is the last. The pages between
    /// two are stepped over without being decompressed.
    pub fn block(&mut self, rows: Range<usize>) -> Result<Block> {
        let footer = Arc::clone(&self.footer);
        if self.is_dictionary_encoded && !self.has_read_dictionary {
            self.read_dictionary()?;
        }
        if let Some((mut pages, codebook)) = self.dictionary.take()
            && let Some(block) = decoding(&footer.file, || Ok::<_, ParquetError>(pages.block(rows.clone(), &codebook)))?
        {
            self.dictionary = Some((pages, codebook));
            return Ok(block);
        }
        let values = decoding(&footer.file, || self.values(rows))?;
        Ok(Block::from_stored(&footer, self.field, values, Block::Plain))
    }

    fn values(&mut self, rows: Range<usize>) -> Result<ArrayRef, ParquetError> {
        self.source.as_text_or_bytes(|source| {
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
        })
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
