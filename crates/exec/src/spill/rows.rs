//! Rows on the disk, encoded as a shuffle's are. The files have the checksums.
//!
//! ```text
//! file = rows: u32 | length: u32 | the body of a block | rows: u32 | ...
//! ```

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, Bytes, BytesMut};
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{DataFusionError, Result, internal_err};
use datafusion::execution::TaskContext;
use datafusion::execution::spill_file::{SpillFile, SpillWriter};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_shuffle::{Body, Draft, Layout, Route, Routed, Staging, hash_rows};

use super::share_bytes;
use crate::batches::{Batches, conform};

/// Rows are read back in batches of at least this many rows, or bytes as stored.
const BATCH_ROWS: usize = 4096;
const BATCH_BYTES: usize = 64 << 10;
/// Staged rows are in no reservation. They get this part of what the operator has just freed.
const STAGED_PART_OF_SHARE: usize = 16;

/// What a task's operators have spilled. It travels in the task's configuration.
#[derive(Debug, Default)]
pub struct SpilledBytes(pub AtomicU64);

/// Writes rows to several files, each row to the one that its route says. They keep their order in each.
pub struct Spiller {
    context: Arc<TaskContext>,
    staging: Staging,
    parts: Vec<(Spilled, Option<Box<dyn SpillWriter>>)>,
}

/// The rows of one file, which is deleted with the last clone and the last reader.
#[derive(Clone)]
pub struct Spilled {
    pub schema: SchemaRef,
    pub rows: usize,
    /// As Arrow.
    pub bytes: usize,
    /// Absent if there are no rows.
    file: Option<Arc<dyn SpillFile>>,
}

impl Spiller {
    pub fn new(schema: SchemaRef, files: u32, context: &Arc<TaskContext>) -> Self {
        let empty = |_| (Spilled { schema: Arc::clone(&schema), rows: 0, bytes: 0, file: None }, None);
        let parts = (0..files).map(empty).collect();
        Self { context: Arc::clone(context), staging: Staging::new(schema, files), parts }
    }

    pub fn write(&mut self, batch: RecordBatch, route: Route) -> Result<()> {
        let routed = Routed { batch: conform(batch, &self.parts[0].0.schema)?, route };
        for Routed { batch, route } in routed.in_steps()? {
            self.staging.append(&batch, &route)?;
            if self.staging.is_ample() || self.staging.bytes() > share_bytes(&self.context) / STAGED_PART_OF_SHARE {
                self.flush()?;
            }
        }
        Ok(())
    }

    /// Ends a block in each file.
    pub fn flush(&mut self) -> Result<()> {
        let counter = self.context.session_config().get_extension::<SpilledBytes>();
        self.staging.drain(|Draft { partition, body, arrow_bytes, .. }| {
            let (part, writer) = &mut self.parts[partition as usize];
            let writer = match writer {
                Some(writer) => writer,
                none => {
                    let file = self.context.runtime_env().disk_manager.create_tmp_file("rows")?;
                    none.insert(part.file.insert(file).open_writer()?)
                }
            };
            writer.write_all([body.rows, body.bytes.len() as u32].map(u32::to_le_bytes).as_flattened())?;
            writer.write_all(body.bytes)?;
            (part.rows, part.bytes) = (part.rows + body.rows as usize, part.bytes + arrow_bytes as usize);
            counter.iter().for_each(|counter| _ = counter.0.fetch_add(body.bytes.len() as u64, Relaxed));
            Ok(())
        })
    }

    pub fn finish(mut self) -> Result<Vec<Spilled>> {
        self.flush()?;
        let finish = |(part, writer): (_, Option<Box<dyn SpillWriter>>)| {
            writer.map_or(Ok(()), |mut writer| writer.finish()).map(|()| part)
        };
        self.parts.into_iter().map(finish).collect()
    }
}

impl Spilled {
    pub fn read(&self) -> Batches {
        let Some(file) = self.file.clone() else { return stream::empty().boxed() };
        let (layout, rows_left) = (Layout::new(Arc::clone(&self.schema)), self.rows);
        let batches = stream::once(async move {
            let reader =
                Reader { frames: file.read_stream()?, _file: file, buffer: BytesMut::new(), layout, rows_left };
            let next = async |mut reader: Reader| Ok(reader.next().await?.map(|batch| (batch, reader)));
            Result::<Batches>::Ok(stream::try_unfold(reader, next).boxed())
        });
        batches.try_flatten().boxed()
    }
}

struct Reader {
    frames: BoxStream<'static, Result<Bytes>>,
    _file: Arc<dyn SpillFile>,
    buffer: BytesMut,
    layout: Layout,
    rows_left: usize,
}

impl Reader {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        let (mut blocks, mut rows, mut bytes) = (Vec::new(), 0, 0);
        while rows < BATCH_ROWS.min(self.rows_left) && bytes < BATCH_BYTES {
            let mut head = self.take(8).await?;
            let (count, length) = (head.get_u32_le(), head.get_u32_le() as usize);
            blocks.push((count, self.take(length).await?));
            (rows, bytes) = (rows + count as usize, bytes + length);
        }
        self.rows_left -= rows;
        let mut bodies: Vec<_> = blocks.iter().map(|(rows, bytes)| Body { rows: *rows, bytes }).collect();
        let batch = (rows > 0).then(|| self.layout.decode(&mut bodies)).transpose();
        batch.map_err(|error| DataFusionError::External(Box::new(error)))
    }

    async fn take(&mut self, length: usize) -> Result<BytesMut> {
        while self.buffer.len() < length {
            let Some(frame) = self.frames.try_next().await? else { return internal_err!("a spill file ends early") };
            self.buffer.extend_from_slice(&frame);
        }
        Ok(self.buffer.split_to(length))
    }
}

/// Divides rows by their keys, so that each bucket can be dealt with by itself. A bucket that is still too large is
/// divided again, one level deeper.
pub struct Buckets {
    spiller: Spiller,
    level: u32,
    last_dealt: u32,
}

impl Buckets {
    const BITS: u32 = 4;
    /// Levels take the low half of the keys' hash. The high half chose the task, and so tells its rows little apart.
    pub const LEVELS: u32 = 32 / Self::BITS;

    pub fn new(schema: SchemaRef, level: u32, context: &Arc<TaskContext>) -> Self {
        Self { spiller: Spiller::new(schema, 1 << Self::BITS, context), level, last_dealt: 0 }
    }

    pub fn write(&mut self, batch: RecordBatch, keys: &[ArrayRef]) -> Result<()> {
        let buckets = self.by_hash(keys, batch.num_rows())?;
        self.spiller.write(batch, Route::PerRow(buckets))
    }

    /// For keys of which a NULL matches nothing. Such rows are dealt to all buckets in turn, however many there are.
    pub fn write_dealing_nulls(&mut self, batch: RecordBatch, keys: &[ArrayRef]) -> Result<()> {
        let mut buckets = self.by_hash(keys, batch.num_rows())?;
        let nulls = keys.iter().fold(None, |all, key| NullBuffer::union(all.as_ref(), key.logical_nulls().as_ref()));
        for (bucket, _) in buckets.iter_mut().zip(nulls.iter().flatten()).filter(|(_, is_valid)| !is_valid) {
            self.last_dealt = (self.last_dealt + 1) % (1 << Self::BITS);
            *bucket = self.last_dealt;
        }
        self.spiller.write(batch, Route::PerRow(buckets))
    }

    fn by_hash(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<u32>> {
        let bucket = |hash: u64| (hash >> (self.level * Self::BITS)) as u32 % (1 << Self::BITS);
        Ok(hash_rows(keys, rows)?.into_iter().map(bucket).collect())
    }

    pub fn finish(self) -> Result<Vec<Spilled>> {
        self.spiller.finish()
    }
}
