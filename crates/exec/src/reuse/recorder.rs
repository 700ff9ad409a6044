//! From a subplan's rows to an entry, and back.

use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{DataFusionError, Result};
use futures::{StreamExt, stream};
use holdfast_partials::{Contents, Entry, Hit, MOST_ENTRY_BYTES};
use holdfast_plan::reuse::LEAST_WORK;
use holdfast_protocol::ReuseKey;
use holdfast_shuffle::{Body, Layout, Route, Staging};
use holdfast_tables::small_files::idle_time;
use itertools::Itertools;

use super::groups::Group;
use crate::batches::{BATCH_ROWS, Batches};

/// Blocks pack integers, so rows that take this much in memory may still fit in an entry.
const MOST_STAGED_BYTES: usize = 4 * MOST_ENTRY_BYTES;
/// An entry must stand for this many scanned rows for each of its own rows, and for one for each of its bytes. Otherwise it
/// would cost too much beside the scan to encode and send.
const LEAST_WORK_PER_ROW: u64 = 16;

/// Collects what a subplan makes of one group, for as long as that may fit in an entry.
pub struct Recorder {
    staging: Option<Staging>,
    rows: u64,
}

impl Recorder {
    pub fn new(schema: &SchemaRef) -> Self {
        Self { staging: Some(Staging::new(schema.clone(), 1)), rows: 0 }
    }

    /// The size of what was added, in rows. A row with a sketch or a list counts as many.
    pub fn size_in_rows(&self) -> u64 {
        const PLAIN_ROW_BYTES: usize = 128;
        self.rows.max((self.staging.as_ref().map_or(MOST_STAGED_BYTES, Staging::bytes) / PLAIN_ROW_BYTES) as u64)
    }

    pub fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        self.rows += batch.num_rows() as u64;
        if let Some(staging) = &mut self.staging {
            staging.append(batch, &Route::Partition(0))?;
        }
        self.staging.take_if(|staging| staging.bytes() > MOST_STAGED_BYTES);
        Ok(())
    }

    /// `None` if the entry would not be worth its size.
    pub fn into_entry(self, key: ReuseKey, group: Group) -> Result<Option<Entry>> {
        let Group { shard, extents, validity, scanned_bytes, work, pruned_rows, modified_ms, .. } = group;
        let pays = work >= (LEAST_WORK / 2).max(self.rows.saturating_mul(LEAST_WORK_PER_ROW));
        let Some(mut staging) = self.staging.filter(|_| pays) else { return Ok(None) };
        let mut blocks = Vec::new();
        staging.drain(|draft| {
            blocks.push((draft.body.rows, Bytes::copy_from_slice(draft.body.bytes)));
            Result::<()>::Ok(())
        })?;
        let done = work.saturating_sub(pruned_rows);
        let idle_minutes = (idle_time(modified_ms).as_secs() / 60) as u8;
        let entry =
            Entry::seal(Contents { key, shard, extents, validity, blocks, scanned_bytes, work: done, idle_minutes });
        Ok((entry.bytes() as u64 <= work.min(MOST_ENTRY_BYTES as u64)).then_some(entry))
    }
}

/// The rows of these entries. Small blocks are decoded together.
pub fn replay(hits: Vec<Hit>, schema: &SchemaRef) -> Batches {
    let blocks = Vec::from_iter(hits.iter().flat_map(|hit| hit.entry.contents.blocks.iter().cloned()));
    let schema = schema.clone();
    let batches = blocks.into_iter().peekable().batching(move |blocks| {
        let mut together = vec![blocks.next()?];
        let mut rows = together[0].0;
        while let Some(block) = blocks.next_if(|(more, _)| (rows + more) as usize <= BATCH_ROWS) {
            rows += block.0;
            together.push(block);
        }
        let mut bodies = Vec::from_iter(together.iter().map(|(rows, bytes)| Body { rows: *rows, bytes }));
        Some(Layout::new(schema.clone()).decode(&mut bodies).map_err(|error| DataFusionError::External(error.into())))
    });
    stream::iter(batches).boxed()
}
