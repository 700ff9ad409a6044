//! From the pages of one field of a row group to blocks.
//!
//! Most columns have a dictionary, and are decoded here. Arrow's decoder takes the others, and every dictionary itself.

mod codebook;
mod dictionary;
mod hybrid;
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
use source::Source;

pub struct Decoder {
    footer: Arc<Footer>,
    field: usize,
    source: Source,
    /// Until a page turns out not to use it.
    dictionary: Option<(DictionaryPages, Codebook)>,
    /// With the row that it gives next.
    general: Option<(ParquetRecordBatchReader, usize)>,
}

impl Decoder {
    pub fn new(footer: Arc<Footer>, row_group: &RowGroup, field: usize, chunks: Chunks) -> Result<Self> {
        let reader = dropped_parts::exact_reader(&footer, row_group, field, &chunks)?;
        let mut source = Source { reader, row_group: row_group.index, field: footer.field(field).clone(), chunks };
        let is_flat = !footer.field(field).data_type().is_nested();
        let open = |source: &Source| DictionaryPages::open(source, footer.first_leaf(field));
        let mut dictionary = None;
        if is_flat
            && footer.chunks(row_group, field).iter().all(is_dictionary_encoded)
            && let Some((pages, values)) = decoding(&footer.file, || source.as_text_or_bytes(open))?
        {
            let values = footer.as_meant(field, &values)?;
            dictionary = Some((pages, decoding(&footer.file, || Codebook::new(values))?));
        }
        Ok(Self { footer, field, source, dictionary, general: None })
    }

    /// Each run of rows must lie after the one before, and be as long as that unless it is the last. The pages between
    /// two are stepped over without being decompressed.
    pub fn block(&mut self, rows: Range<usize>) -> Result<Block> {
        let footer = Arc::clone(&self.footer);
        if let Some((mut pages, codebook)) = self.dictionary.take()
            && let Some(block) = decoding(&footer.file, || Ok::<_, ParquetError>(pages.block(rows.clone(), &codebook)))?
        {
            self.dictionary = Some((pages, codebook));
            return Ok(block);
        }
        let values = decoding(&footer.file, || self.values(rows))?;
        let values = footer.as_meant(self.field, &values)?;
        Ok(Block::new(values))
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
