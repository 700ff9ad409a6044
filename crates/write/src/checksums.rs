//! A Parquet writer that puts a CRC in the header of each page, which the library's cannot.
//!
//! Each row group is first written as a file of its own, in memory. Its pages are then copied with their checksums.

use std::collections::HashMap;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use holdfast_tables::thrift::{I32, Thrift};
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ParquetMetaData;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::SchemaDescriptor;

const MOST_ROWS_IN_GROUP: usize = 1 << 20;
/// The field of a page's header that comes just before the CRC.
const COMPRESSED_SIZE: i64 = 3;

pub struct ChecksummedWriter {
    file: SerializedFileWriter<Vec<u8>>,
    row_group: Option<ArrowWriter<Vec<u8>>>,
    row_group_bytes: usize,
    properties: WriterProperties,
}

impl ChecksummedWriter {
    pub fn new(schema: &SchemaRef, properties: WriterProperties, row_group_bytes: usize) -> Result<Self> {
        let stored = ArrowSchemaConverter::new().convert(schema)?;
        let (file, _) = plain_writer(schema.clone(), &stored, &properties)?.into_serialized_writer()?;
        Ok(Self { file, row_group: None, row_group_bytes, properties })
    }

    /// The rows may have bytes where the file has text.
    pub fn write(&mut self, rows: &RecordBatch) -> Result<()> {
        if self.row_group.as_ref().is_some_and(|group| group.in_progress_rows() + rows.num_rows() > MOST_ROWS_IN_GROUP)
        {
            self.end_row_group()?;
        }
        let group = match &mut self.row_group {
            Some(group) => group,
            none => none.insert(plain_writer(rows.schema(), self.file.schema_descr(), &self.properties)?),
        };
        group.write(rows)?;
        if group.in_progress_size() >= self.row_group_bytes { self.end_row_group() } else { Ok(()) }
    }

    pub fn end_row_group(&mut self) -> Result<()> {
        let Some(mut plain) = self.row_group.take() else { return Ok(()) };
        let footer = plain.finish()?;
        for (number, group) in footer.row_groups().iter().enumerate() {
            let (mut copy, indexes) = (self.file.next_row_group()?, footer.page_index_for_row_group(number));
            for (leaf, chunk) in group.columns().iter().enumerate() {
                let (start, length) = chunk.byte_range();
                let (pages, moved) = with_checksums(&plain.inner()[start as usize..][..length as usize])
                    .ok_or_else(|| ParquetError::General("a page's header is not as expected".into()))?;
                let moved = |offset: i64| moved[&(offset as usize - start as usize)] as i64;
                let added = (pages.len() as u64 - length) as i64;
                let metadata = (chunk.clone().into_builder())
                    .set_dictionary_page_offset(chunk.dictionary_page_offset().map(moved))
                    .set_data_page_offset(moved(chunk.data_page_offset()))
                    .set_total_compressed_size(chunk.compressed_size() + added)
                    .set_total_uncompressed_size(chunk.uncompressed_size() + added);
                let mut offset_index = indexes.offset_index(leaf).cloned();
                for page in offset_index.iter_mut().flat_map(|index| &mut index.page_locations) {
                    let end = moved(page.offset + i64::from(page.compressed_page_size));
                    page.offset = moved(page.offset);
                    page.compressed_page_size = (end - page.offset) as i32;
                }
                let closed = ColumnCloseResult {
                    bytes_written: pages.len() as u64,
                    rows_written: group.num_rows() as u64,
                    metadata: metadata.build()?,
                    bloom_filter: None,
                    column_index: indexes.column_index(leaf).cloned(),
                    offset_index,
                };
                copy.append_column(&Bytes::from(pages), closed)?;
            }
            copy.close()?;
        }
        Ok(())
    }

    pub fn finish(&mut self) -> Result<ParquetMetaData> {
        self.end_row_group()?;
        self.file.finish()
    }

    /// What has been written since the last call.
    pub fn take_bytes(&mut self) -> Vec<u8> {
        std::mem::take(self.file.inner_mut())
    }

    /// Of the file, if it ended now.
    pub fn size(&self) -> usize {
        self.file.bytes_written() + self.row_group.as_ref().map_or(0, ArrowWriter::in_progress_size)
    }

    pub fn memory_bytes(&self) -> usize {
        self.row_group.as_ref().map_or(0, ArrowWriter::memory_size)
    }
}

fn plain_writer(
    given: SchemaRef,
    stored: &SchemaDescriptor,
    properties: &WriterProperties,
) -> Result<ArrowWriter<Vec<u8>>> {
    let properties = properties.clone().into_builder().set_max_row_group_row_count(None).build();
    let options = ArrowWriterOptions::new().with_properties(properties).with_skip_arrow_metadata(true);
    ArrowWriter::try_new_with_options(Vec::new(), given, options.with_parquet_schema(stored.clone()))
}

/// The pages with their checksums, and where each old boundary between them is now.
fn with_checksums(pages: &[u8]) -> Option<(Vec<u8>, HashMap<usize, usize>)> {
    /// In the first byte of a field: its id is one more than that of the field before.
    const NEXT_ID: u8 = 1 << 4;
    let (mut rest, mut copy, mut moved) = (Thrift(pages), Vec::with_capacity(pages.len()), HashMap::from([(0, 0)]));
    while !rest.0.is_empty() {
        let (page, mut size) = (rest.0, 0);
        for id in 1..=COMPRESSED_SIZE {
            (rest.field_after(id - 1)? == (id, I32)).then_some(())?;
            size = rest.signed()?;
        }
        let (head, mut whole) = (page.len() - rest.0.len(), Thrift(page));
        whole.read_struct(&mut |_, _, _| {})?;
        let crc = crc32fast::hash(whole.take(size.try_into().ok()?)?) as i32;
        copy.extend(&page[..head]);
        copy.push(NEXT_ID | I32);
        let mut zigzag = ((crc << 1) ^ (crc >> 31)) as u32;
        while zigzag >= 0x80 {
            copy.push(zigzag as u8 | 0x80);
            zigzag >>= 7;
        }
        copy.extend([zigzag as u8, page[head].checked_sub(NEXT_ID).filter(|next| *next >= NEXT_ID)?]);
        copy.extend(&page[head + 1..page.len() - whole.0.len()]);
        rest = whole;
        moved.insert(pages.len() - rest.0.len(), copy.len());
    }
    Some((copy, moved))
}
