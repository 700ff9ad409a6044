//! Parquet's page index, for one column chunk: where each page lies, and the bounds of its values.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::UInt64Array;
use itertools::Itertools;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::errors::ParquetError;
use parquet::file::metadata::page_index::PageIndexProvider;
use parquet::file::page_index::column_index::ColumnIndexMetaData;
use parquet::file::page_index::index_reader::{decode_column_index, decode_offset_index};
use parquet::file::page_index::offset_index::OffsetIndexMetaData;

use crate::error::decoding;
use crate::footer::{Footer, RowGroup, byte_range};
use crate::prune::Bounds;

#[derive(Debug)]
pub struct PageIndex {
    /// In order. Together they have every row of the row group.
    pub pages: Vec<Page>,
    row_group: RowGroup,
    field: usize,
    leaf: usize,
    offsets: OffsetIndexMetaData,
    bounds: Option<ColumnIndexMetaData>,
}

#[derive(Debug)]
pub struct Page {
    pub rows: Range<usize>,
    pub bytes: Range<u64>,
}

impl PageIndex {
    /// For a field that is not nested. An index is only a help, so one that makes no sense is `None` and no error.
    pub fn decode(
        footer: &Footer,
        row_group: RowGroup,
        field: usize,
        offset_index: &[u8],
        column_index: Option<&[u8]>,
    ) -> Option<Self> {
        let [chunk] = footer.chunks(&row_group, field) else { return None };
        let offsets = decoding(&footer.file, || decode_offset_index(offset_index)).ok()?;
        let starts = offsets.page_locations().iter().map(|page| usize::try_from(page.first_row_index).ok());
        let rows = starts.chain([usize::try_from(row_group.rows).ok()]).tuple_windows();
        let pages = offsets.page_locations().iter().zip(rows).map(|(page, (first, end))| {
            let (start, length) = (u64::try_from(page.offset).ok()?, u64::try_from(page.compressed_page_size).ok()?);
            Some(Page { rows: first?..end?, bytes: start..start + length })
        });
        let pages: Vec<Page> = pages.collect::<Option<_>>()?;
        let is_sound = pages.first()?.rows.start == 0
            && pages.iter().all(|page| !page.rows.is_empty() && !page.bytes.is_empty())
            && pages.iter().tuple_windows().all(|(page, next)| page.bytes.end == next.bytes.start)
            && byte_range(chunk).start <= pages.first()?.bytes.start
            && pages.last()?.bytes.end <= byte_range(chunk).end;
        let bounds = column_index
            .filter(|_| !footer.has_misordered_bounds(chunk))
            .and_then(|bytes| decoding(&footer.file, || decode_column_index(bytes, chunk.column_type())).ok())
            .filter(|bounds| bounds.num_pages() == pages.len() as u64);
        is_sound.then_some(Self { pages, row_group, field, leaf: footer.first_leaf(field), offsets, bounds })
    }

    pub fn row_counts(&self) -> UInt64Array {
        self.pages.iter().map(|page| page.rows.len() as u64).collect()
    }

    /// Of each page, in the file's type.
    pub fn bounds(&self, footer: &Footer) -> Option<Bounds> {
        self.bounds.as_ref()?;
        let group = [&self.row_group.index];
        footer.convert_bounds(self.field, &self.row_counts(), |converter| {
            let (min, max) = (converter.data_page_mins(self, group)?, converter.data_page_maxes(self, group)?);
            Ok(Bounds { min, max, nulls: converter.data_page_null_counts(self, group)? })
        })
    }

    /// What decodes some rows of the chunk from only their pages.
    pub fn reader(self: Arc<Self>, footer: &Footer) -> Result<ArrowReaderMetadata, ParquetError> {
        let metadata = footer.reader.metadata().as_ref().clone().into_builder().set_page_index(Some(self)).build();
        let options = ArrowReaderOptions::new().with_schema(footer.reader.schema().clone());
        ArrowReaderMetadata::try_new(Arc::new(metadata), options)
    }

    fn is_for(&self, row_group: usize, leaf: usize) -> bool {
        (row_group, leaf) == (self.row_group.index, self.leaf)
    }
}

impl PageIndexProvider for PageIndex {
    fn has_offset_indexes(&self) -> bool {
        true
    }

    fn has_column_indexes(&self) -> bool {
        self.bounds.is_some()
    }

    fn column_index(&self, row_group: usize, leaf: usize) -> Option<&ColumnIndexMetaData> {
        self.bounds.as_ref().filter(|_| self.is_for(row_group, leaf))
    }

    fn offset_index(&self, row_group: usize, leaf: usize) -> Option<&OffsetIndexMetaData> {
        self.is_for(row_group, leaf).then_some(&self.offsets)
    }

    fn as_any(&self) -> &dyn Any {
        self
    }
}
