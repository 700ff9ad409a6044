//! The pages of one field of a row group, decompressed, and Arrow's decoder over pages of our choosing.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, TimeUnit};
use holdfast_tables::footer::{Footer, RowGroup};
use holdfast_tables::invalid_text::bytes_reader;
use holdfast_tables::subfields::StoredField;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReader, RowGroups, RowSelection};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use parquet::basic::{Compression, Type};
use parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::serialized_reader::SerializedPageReader;

use super::ahead::PagesAhead;
use super::page::plain_page;
use super::{required_structs, snappy, wide_deltas};
use crate::parquet::chunks::Chunks;
use crate::parquet::dropped_parts::are_whole_microseconds;

pub type Pages = Box<dyn PageReader>;

#[derive(Clone)]
pub struct Source {
    pub reader: ArrowReaderMetadata,
    pub row_group: usize,
    pub field: StoredField,
    pub chunks: Chunks,
    pub ahead: Option<Arc<PagesAhead>>,
}

impl Source {
    pub fn new(footer: &Footer, row_group: &RowGroup, field: usize, chunks: Chunks) -> Self {
        let (reader, field) = (footer.narrow_reader().clone(), footer.field(field).clone());
        Self { reader, row_group: row_group.index, field, chunks, ahead: None }
    }

    fn metadata(&self) -> &RowGroupMetaData {
        self.reader.metadata().row_group(self.row_group)
    }

    pub fn rows(&self) -> usize {
        self.metadata().num_rows() as usize
    }

    /// The type that the field is decoded as. A decimal's may be narrower than the field says.
    pub fn data_type(&self) -> &DataType {
        let root = self.reader.parquet_schema().get_column_root_idx(self.field.leaves.start);
        Some(self.reader.schema().field(root).data_type())
            .filter(|it| !it.is_nested())
            .unwrap_or(self.field.data_type())
    }

    /// How the field's first Parquet column is stored.
    pub fn physical_type(&self) -> Type {
        self.reader.parquet_schema().column(self.field.leaves.start).physical_type()
    }

    /// Whether the field is flat, and decoded from `INT96` to a unit that may be too coarse.
    pub fn may_drop_nanoseconds(&self) -> bool {
        self.physical_type() == Type::INT96
            && matches!(self.field.data_type(), DataType::Timestamp(TimeUnit::Microsecond, _))
    }

    /// Whether the field's type holds these values exactly. They are in the `PLAIN` encoding.
    pub fn loses_nothing(&self, values: &[u8]) -> bool {
        !self.may_drop_nanoseconds() || are_whole_microseconds(values)
    }

    /// Runs `decode`. If that fails on a field with text, it runs again with the text as bytes, as all later calls do.
    pub fn as_text_or_bytes<T>(&mut self, mut decode: impl FnMut(&Self) -> Result<T>) -> Result<T> {
        decode(self).or_else(|error| {
            self.reader = bytes_reader(&self.reader, &self.field).ok_or(error)?;
            decode(self)
        })
    }

    pub fn pages(&self, leaf: usize) -> Result<Pages> {
        if let Some(pages) = self.ahead.as_ref().and_then(|ahead| ahead.claim()) {
            return Ok(Box::new(Listed(pages.into_iter())));
        }
        let chunk = self.metadata().column(leaf);
        let pages = self.decompressed_pages(chunk)?;
        if !wide_deltas::may_have(self.reader.metadata().file_metadata(), chunk) {
            return Ok(pages);
        }
        let chunk = chunk.clone();
        Ok(Box::new(Converted(pages, move |page| wide_deltas::as_plain(page, &chunk))))
    }

    fn decompressed_pages(&self, chunk: &ColumnChunkMetaData) -> Result<Pages> {
        let bytes = Arc::new(self.chunks.clone());
        if chunk.compression() != Compression::SNAPPY {
            return Ok(Box::new(SerializedPageReader::new(bytes, chunk, self.rows(), None)?));
        }
        let as_stored = chunk.clone().into_builder().set_compression(Compression::UNCOMPRESSED).build()?;
        Ok(Box::new(Converted(
            Box::new(SerializedPageReader::new(bytes, &as_stored, self.rows(), None)?),
            decompressed,
        )))
    }

    /// `pages` gives those of each of the field's Parquet columns.
    pub fn decoder(
        &self,
        pages: &dyn Fn(usize) -> Result<Pages>,
        batch_rows: usize,
        selection: Option<RowSelection>,
    ) -> Result<ParquetRecordBatchReader> {
        let (stored, wanted) = (self.reader.parquet_schema(), self.reader.schema().fields());
        let leaves = ProjectionMask::leaves(stored, self.field.leaves.clone());
        let levels = parquet_to_arrow_field_levels(stored, leaves, Some(wanted))?;
        ParquetRecordBatchReader::try_new_with_row_groups(&levels, &OneGroup(self, pages), batch_rows, selection)
    }

    /// Decodes so many values of a flat field from the `PLAIN` encoding. Arrow's decoder reads them as a page of rows, and
    /// so it alone says what the bytes of any type mean.
    pub fn decode_plain(&self, values: &[u8], count: usize) -> Result<ArrayRef> {
        let max_level = self.reader.parquet_schema().column(self.field.leaves.start).max_def_level();
        let page = plain_page(values, count.try_into()?, max_level.try_into()?);
        self.next_array(
            &mut self.decoder(&|_| Ok(Box::new(Listed(vec![page.clone()].into_iter()))), count, None)?,
            count,
        )
    }

    /// The field's values in the next batch of a [`Self::decoder`], which must have so many rows.
    pub fn next_array(&self, decoder: &mut ParquetRecordBatchReader, rows: usize) -> Result<ArrayRef> {
        let batch = decoder.next().transpose()?.filter(|batch| batch.num_rows() == rows);
        let batch =
            batch.ok_or_else(|| ParquetError::General("a column has not as many rows as the footer says".into()))?;
        Ok(self.field.values_in(&required_structs::masked(batch.column(0))?)?)
    }
}

struct OneGroup<'a>(&'a Source, &'a dyn Fn(usize) -> Result<Pages>);

impl RowGroups for OneGroup<'_> {
    fn num_rows(&self) -> usize {
        self.0.rows()
    }

    fn column_chunks(&self, leaf: usize) -> Result<Box<dyn PageIterator>> {
        Ok(Box::new(OneChunk(Some(self.1(leaf)?))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::once(self.0.metadata()))
    }

    fn metadata(&self) -> &ParquetMetaData {
        self.0.reader.metadata()
    }
}

struct OneChunk(Option<Pages>);

impl Iterator for OneChunk {
    type Item = Result<Pages>;

    fn next(&mut self) -> Option<Result<Pages>> {
        self.0.take().map(Ok)
    }
}

impl PageIterator for OneChunk {}

/// Decompressed pages of a flat column.
pub struct Listed(pub std::vec::IntoIter<Page>);

impl Iterator for Listed {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.0.next().map(Ok)
    }
}

impl PageReader for Listed {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        Ok(self.0.next())
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        Ok(self.0.as_slice().first().map(|page| {
            let is_dict = matches!(page, Page::DictionaryPage { .. });
            let rows = (!is_dict).then(|| page.num_values() as usize);
            PageMetadata { num_rows: rows, num_levels: rows, is_dict }
        }))
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.get_next_page().map(drop)
    }
}

/// Pages that each go through a function, which keeps their rows.
struct Converted<F>(Pages, F);

/// For a page of Snappy, whose reader has been told that it is not compressed.
fn decompressed(mut page: Page) -> Result<Page> {
    let (bytes, plain) = match &mut page {
        Page::DataPageV2 { is_compressed: false, .. } => return Ok(page),
        Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len, .. } => {
            (buf, *def_levels_byte_len as usize + *rep_levels_byte_len as usize)
        }
        Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => (buf, 0),
    };
    let damaged = || ParquetError::General("a page is not valid Snappy".into());
    let (levels, values) = bytes.split_at_checked(plain).ok_or_else(damaged)?;
    // A page of nothing but NULLs may have no values at all.
    if !values.is_empty() {
        *bytes = snappy::decompress(levels, values).ok_or_else(damaged)?;
    }
    Ok(page)
}

impl<F: Fn(Page) -> Result<Page> + Send> Iterator for Converted<F> {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.get_next_page().transpose()
    }
}

impl<F: Fn(Page) -> Result<Page> + Send> PageReader for Converted<F> {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        self.0.get_next_page()?.map(&self.1).transpose()
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.0.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.0.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        self.0.at_record_boundary()
    }
}
