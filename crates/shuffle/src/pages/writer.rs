//! Cuts a result task's rows into pages, and makes them durable.

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::MetadataVersion;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::{BufMut, Bytes};
use holdfast_protocol::{AttemptId, Pages, QueryId, keys};

use crate::compact::compact;
use crate::error::MAX_ROW_BYTES;
use crate::format::Name;
use crate::format::index::{self, Entry};
use crate::upload::Upload;
use crate::{ShuffleError, StoreAccess};

#[derive(Clone, Copy, Debug)]
pub struct PageLimits {
    pub page_rows: usize,
    /// Bounds the values of a page, unless one row alone is larger.
    pub page_bytes: usize,
    /// An object of at most this size is returned instead of being uploaded.
    pub inline_bytes: usize,
}

#[derive(Clone, Debug)]
pub struct WrittenPages {
    pub pages: Pages,
    pub rows: u64,
    pub bytes: u64,
}

pub struct PageWriter {
    name: Name,
    schema: SchemaRef,
    limits: PageLimits,
    /// The compacted rows of the next page.
    open: Vec<RecordBatch>,
    open_rows: usize,
    open_bytes: usize,
    index: Vec<Entry>,
    /// The object so far, while it may still turn out small enough to be inline.
    held_back: Option<Vec<u8>>,
    upload: Upload,
}

impl PageWriter {
    pub fn new(store: StoreAccess, query: &QueryId, id: AttemptId, schema: SchemaRef, limits: PageLimits) -> Self {
        Self {
            name: Name::of_pages(query, id),
            schema,
            limits: PageLimits { page_rows: limits.page_rows.max(1), ..limits },
            open: Vec::new(),
            open_rows: 0,
            open_bytes: 0,
            index: Vec::new(),
            held_back: Some(Vec::new()),
            upload: Upload::new(store, keys::pages(query, id)),
        }
    }

    pub async fn write(&mut self, batch: &RecordBatch) -> Result<(), ShuffleError> {
        let mut written = 0;
        while written < batch.num_rows() {
            let room = self.limits.page_rows - self.open_rows;
            let (rows, bytes) = self.fitting(batch.slice(written, room.min(batch.num_rows() - written)))?;
            if bytes > MAX_ROW_BYTES {
                return Err(ShuffleError::RowTooLarge(bytes));
            }
            if self.open_bytes + bytes > self.limits.page_bytes {
                self.close_page().await?;
            }
            written += rows.num_rows();
            self.open_rows += rows.num_rows();
            self.open_bytes += bytes;
            self.open.push(rows);
            if self.open_rows == self.limits.page_rows {
                self.close_page().await?;
            }
        }
        Ok(())
    }

    /// Of the pages that are complete.
    pub fn written_bytes(&self) -> u64 {
        self.index.last().map_or(0, Entry::end)
    }

    /// The pages are durable once this returns, or are inline.
    pub async fn finish(mut self) -> Result<WrittenPages, ShuffleError> {
        self.close_page().await?;
        let (rows, bytes) = (self.index.iter().map(|page| page.rows).sum(), self.written_bytes());
        self.append(index::encode(self.name, 0, &self.index)).await?;
        if self.held_back.is_none() {
            self.upload.finish().await?;
        }
        let inline = self.held_back.filter(|object| !object.is_empty()).map(Bytes::from);
        Ok(WrittenPages { pages: Pages { count: self.index.len() as u32, inline }, rows, bytes })
    }

    /// Compacts as many of the first rows as fit into an empty page, and measures them.
    fn fitting(&self, mut batch: RecordBatch) -> Result<(RecordBatch, usize), ArrowError> {
        loop {
            let columns = batch.columns().iter().map(compact).collect::<Result<Vec<_>, _>>()?;
            let bytes = columns.iter().map(|column| column.to_data().get_slice_memory_size()).sum::<Result<_, _>>()?;
            let rows = batch.num_rows();
            if bytes <= self.limits.page_bytes || rows == 1 {
                let options = RecordBatchOptions::new().with_row_count(Some(rows)).with_match_field_names(false);
                return Ok((RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?, bytes));
            }
            batch = batch.slice(0, (rows * self.limits.page_bytes / bytes).clamp(1, rows / 2));
        }
    }

    async fn close_page(&mut self) -> Result<(), ShuffleError> {
        if self.open.is_empty() {
            return Ok(());
        }
        let (page, rows) = (self.encode_open()?, self.open_rows as u64);
        self.open.clear();
        (self.open_rows, self.open_bytes) = (0, 0);
        self.add_page(page, rows).await
    }

    /// Adds a whole page of another object, without decoding it.
    pub async fn copy_page(&mut self, page: &super::Page) -> Result<(), ShuffleError> {
        self.close_page().await?;
        let mut copy = Vec::with_capacity(page.ipc.len() + super::CHECKSUM_BYTES);
        copy.extend_from_slice(&page.ipc);
        self.add_page(copy, page.rows).await
    }

    async fn add_page(&mut self, mut page: Vec<u8>, rows: u64) -> Result<(), ShuffleError> {
        page.put_u64_le(self.name.checksum(self.index.len() as u32, &page));
        let start = self.written_bytes();
        self.index.push(Entry { start, bytes: page.len() as u64, rows });
        self.append(page.into()).await
    }

    fn encode_open(&self) -> Result<Vec<u8>, ArrowError> {
        let buffer = Vec::with_capacity(self.open_bytes + self.open_bytes / 16 + 4096);
        let options = IpcWriteOptions::try_new(8, false, MetadataVersion::V5)?;
        let mut stream = StreamWriter::try_new_with_options(buffer, &self.schema, options)?;
        // Every batch costs a header, which only matters when the batches are tiny.
        if self.open_bytes / self.open.len() < 64 << 10 {
            stream.write(&concat_batches(&self.schema, &self.open)?)?;
        } else {
            self.open.iter().try_for_each(|batch| stream.write(batch))?;
        }
        stream.into_inner()
    }

    async fn append(&mut self, bytes: Bytes) -> Result<(), ShuffleError> {
        if let Some(held_back) = &mut self.held_back
            && held_back.len() + bytes.len() <= self.limits.inline_bytes
        {
            held_back.extend_from_slice(&bytes);
            return Ok(());
        }
        if let Some(held_back) = self.held_back.take() {
            self.upload.write(held_back.into()).await?;
        }
        Ok(self.upload.write(bytes).await?)
    }
}
