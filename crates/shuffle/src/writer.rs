//! Turns a task's rows into an output.

use std::sync::Arc;

use holdfast_protocol::{AttemptId, QueryId};

use crate::digest::Digest;
use crate::format::index::Entry;
use crate::format::{Name, Staging};
use crate::held::{Blocks, HeldOutput, Outputs};
use crate::{Route, Routed, ShuffleError};

/// Larger batches are cut, so that no block grows beyond twice this.
const BATCH_ROWS: usize = 8192;
/// Blocks of one output are alike. After one that LZ4 did not shrink, this many are not tried.
const UNTRIED_AFTER_A_FAILURE: u32 = 15;
/// A smaller block that does not shrink says little about the next.
const TELLING_BYTES: usize = 2048;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compression {
    Never,
    /// Once the worker's memory for outputs runs short, since the alternative is the disk.
    #[default]
    UnderPressure,
    Always,
}

#[derive(Clone, Copy, Debug)]
pub struct WriterSettings {
    pub partitions: u32,
    pub digest: bool,
    pub compression: Compression,
    /// Rows wait for their blocks to fill until there are this many bytes of them.
    pub staging_bytes: usize,
}

/// A finished output. Nobody can read it until it is handed to [`Outputs::hold`].
pub struct WrittenOutput {
    pub output: HeldOutput,
    pub rows: u64,
    pub digest: Option<u64>,
    /// As Arrow, which is what a reader needs to hold them.
    pub partition_bytes: Vec<u64>,
    pub spilled_bytes: u64,
}

/// Its methods may block on the disk, so they belong on a task's thread.
pub struct OutputWriter {
    name: Name,
    settings: WriterSettings,
    staging: Option<Staging>,
    digest: Option<Digest>,
    index: Vec<Entry>,
    partition_bytes: Vec<u64>,
    blocks: Blocks,
    blocks_to_leave_plain: u32,
    outputs: Arc<Outputs>,
}

impl OutputWriter {
    pub fn new(outputs: Arc<Outputs>, query: &QueryId, id: AttemptId, settings: WriterSettings) -> Self {
        let partitions = settings.partitions as usize;
        Self {
            name: Name::new(query, id),
            settings,
            staging: None,
            digest: settings.digest.then(Digest::default),
            index: vec![Entry::default(); partitions],
            partition_bytes: vec![0; partitions],
            blocks: outputs.new_blocks(query, id, partitions),
            blocks_to_leave_plain: 0,
            outputs,
        }
    }

    /// The rows of each partition keep the order in which they are written.
    pub fn write(&mut self, routed: &Routed) -> Result<(), ShuffleError> {
        let rows = routed.batch.num_rows();
        if rows <= BATCH_ROWS {
            return if rows == 0 { Ok(()) } else { self.stage(routed) };
        }
        for start in (0..rows).step_by(BATCH_ROWS) {
            let length = BATCH_ROWS.min(rows - start);
            let route = match &routed.route {
                Route::Partition(partition) => Route::Partition(*partition),
                Route::PerRow(partitions) => Route::PerRow(partitions[start..].iter().take(length).copied().collect()),
            };
            self.stage(&Routed { batch: routed.batch.slice(start, length), route })?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<WrittenOutput, ShuffleError> {
        self.flush()?;
        self.blocks.flush()?;
        Ok(WrittenOutput {
            rows: self.index.iter().map(|entry| entry.rows).sum(),
            digest: self.digest.map(Digest::finish),
            partition_bytes: self.partition_bytes,
            spilled_bytes: self.blocks.disk_bytes(),
            output: HeldOutput::new(self.name, self.index, self.blocks),
        })
    }

    fn stage(&mut self, routed: &Routed) -> Result<(), ShuffleError> {
        if self.staging.as_ref().is_some_and(|staging| !staging.accepts(&routed.batch)) {
            self.flush()?;
        }
        let staging = self.staging.get_or_insert_with(|| Staging::new(routed.batch.schema(), self.settings.partitions));
        let full = staging.append(&routed.batch, &routed.route)?;
        if let Some(digest) = &mut self.digest {
            digest.add(routed)?;
        }
        if staging.bytes() > self.settings.staging_bytes {
            return self.flush();
        }
        full.into_iter().try_for_each(|partition| self.end_block(partition))
    }

    /// Seals every partition, and frees the staging buffers: with skewed or sorted keys, each of them could otherwise
    /// come to keep the capacity of a full block.
    fn flush(&mut self) -> Result<(), ShuffleError> {
        (0..self.settings.partitions).try_for_each(|partition| self.end_block(partition))?;
        self.staging = None;
        Ok(())
    }

    fn end_block(&mut self, partition: u32) -> Result<(), ShuffleError> {
        let Some(staging) = &mut self.staging else { return Ok(()) };
        let Some(draft) = staging.draft(partition)? else { return Ok(()) };
        let compress = match self.settings.compression {
            _ if self.blocks_to_leave_plain > 0 => false,
            Compression::Never => false,
            Compression::UnderPressure => self.outputs.is_under_pressure(),
            Compression::Always => true,
        };
        let entry = &mut self.index[partition as usize];
        entry.rows += draft.rows;
        self.partition_bytes[partition as usize] += draft.arrow_bytes;
        let block = draft.encode(self.name, partition, entry.bytes, compress);
        let in_vain = compress && (TELLING_BYTES..=block.len()).contains(&draft.plain_bytes());
        self.blocks_to_leave_plain =
            if in_vain { UNTRIED_AFTER_A_FAILURE } else { self.blocks_to_leave_plain.saturating_sub(1) };
        entry.bytes += block.len() as u64;
        self.outputs.make_room(block.len() as u64);
        Ok(self.blocks.push(partition, block)?)
    }
}
