//! A column of a row group of which only the pages with certain rows are fetched.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use holdfast_tables::error::{Result, decoding};
use holdfast_tables::footer::{Footer, RowGroup, byte_range};
use holdfast_tables::invalid_text::bytes_reader;
use holdfast_tables::page_index::PageIndex;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ParquetRecordBatchReaderBuilder, RowSelection, RowSelectionPolicy,
};
use parquet::errors::ParquetError;

use super::block::Block;
use super::chunks::Chunks;
use super::decoder::bounds;
use crate::fetch::Requester;

pub struct SomePages {
    footer: Arc<Footer>,
    row_group: RowGroup,
    field: usize,
    reader: ArrowReaderMetadata,
    chunks: Chunks,
    /// A bit for each row of the row group.
    rows: BooleanBuffer,
}

/// Which pages to fetch.
pub struct PageChoice {
    index: Arc<PageIndex>,
    rows: BooleanBuffer,
    /// In order. Each begins at a page.
    ranges: Vec<Range<u64>>,
}

impl PageChoice {
    /// The pages with any of `rows`, the dictionary, and what lies between two that are at most `gap_bytes` apart.
    pub fn new(
        footer: &Footer,
        row_group: &RowGroup,
        field: usize,
        index: Arc<PageIndex>,
        rows: &BooleanBuffer,
        gap_bytes: u64,
    ) -> Self {
        let dictionary = byte_range(&footer.chunks(row_group, field)[0]).start..index.pages[0].bytes.start;
        let wanted = index.pages.iter().filter(|page| rows.slice(page.rows.start, page.rows.len()).has_true());
        let mut ranges: Vec<_> = [dictionary].into_iter().chain(wanted.map(|page| page.bytes.clone())).collect();
        ranges.retain(|range| !range.is_empty());
        ranges.dedup_by(|next, merged| {
            let is_near = next.start - merged.end <= gap_bytes;
            if is_near {
                merged.end = next.end;
            }
            is_near
        });
        Self { index, rows: rows.clone(), ranges }
    }

    pub fn bytes(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }

    pub async fn fetch(
        self,
        requester: &Requester,
        footer: Arc<Footer>,
        row_group: RowGroup,
        field: usize,
    ) -> Result<SomePages> {
        let column = footer.chunks(&row_group, field)[0].column_descr();
        let chunks = Chunks::fetch_pages(requester, &footer, column, &self.ranges).await?;
        let reader = decoding(&footer.file, || self.index.reader(&footer))?;
        Ok(SomePages { footer, row_group, field, reader, chunks, rows: self.rows })
    }
}

impl SomePages {
    /// At least one of `rows` must be among those that it was fetched for. The others get arbitrary values.
    pub fn block(&self, rows: Range<usize>) -> Result<Arc<Block>> {
        let present = self.rows.slice(rows.start, rows.len());
        let decode = |reader| self.decode(reader, rows.start, &present);
        let as_bytes = |error| decode(bytes_reader(&self.reader, self.footer.field(self.field)).ok_or(error)?);
        let values = decoding(&self.footer.file, || decode(self.reader.clone()).or_else(as_bytes))?;
        let sparse = |values| Block::sparse(values, present.len(), present.set_indices());
        let block = Block::from_stored(&self.footer, self.field, values, sparse);
        bounds::check(&self.footer, &self.row_group, self.field, &block, rows.len())?;
        Ok(Arc::new(block))
    }

    fn decode(
        &self,
        reader: ArrowReaderMetadata,
        first_row: usize,
        present: &BooleanBuffer,
    ) -> Result<ArrayRef, ParquetError> {
        let runs = present.set_slices().map(|(start, end)| first_row + start..first_row + end);
        let (field, count) = (self.footer.field(self.field), present.count_set_bits());
        let mut decoder = ParquetRecordBatchReaderBuilder::new_with_metadata(self.chunks.clone(), reader)
            .with_row_groups(vec![self.row_group.index])
            .with_projection(ProjectionMask::leaves(self.reader.parquet_schema(), field.leaves.clone()))
            .with_row_selection(RowSelection::from_consecutive_ranges(runs, self.rows.len()))
            // The other policy decodes the rows in between, whose pages may not be here.
            .with_row_selection_policy(RowSelectionPolicy::Selectors)
            .with_batch_size(count)
            .build()?;
        let batch = decoder.next().transpose()?.filter(|batch| batch.num_rows() == count);
        let batch = batch.ok_or_else(|| ParquetError::General("a page has not the rows that its index says".into()))?;
        Ok(field.values_in(batch.column(0))?)
    }
}
