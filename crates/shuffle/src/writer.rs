//! Turns a task's rows into an output.

use std::sync::Arc;

use holdfast_protocol::{AttemptId, QueryId};

use crate::digest::Digest;
use crate::format::{Draft, Name, Staging};
use crate::held::{Blocks, HeldOutput, Outputs};
use crate::{Routed, ShuffleError};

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
///
/// Rows are staged until their blocks would be large, which with many partitions takes much memory. The caller watches
/// [`Self::staged_bytes`], and calls [`Self::flush`] when it can spare no more.
pub struct OutputWriter {
    staging: Option<Staging>,
    digest: Option<Digest>,
    encoder: Encoder,
}

/// Makes drafts into the blocks of the output.
struct Encoder {
    name: Name,
    settings: WriterSettings,
    outputs: Arc<Outputs>,
    blocks: Blocks,
    rows: u64,
    /// Of each partition, as stored and as Arrow.
    stored_bytes: Vec<u64>,
    arrow_bytes: Vec<u64>,
    blocks_to_leave_plain: u32,
}

impl OutputWriter {
    pub fn new(outputs: Arc<Outputs>, query: &QueryId, id: AttemptId, settings: WriterSettings) -> Self {
        let encoder = Encoder {
            name: Name::new(query, id),
            settings,
            blocks: outputs.new_blocks(query, id),
            outputs,
            rows: 0,
            stored_bytes: vec![0; settings.partitions as usize],
            arrow_bytes: vec![0; settings.partitions as usize],
            blocks_to_leave_plain: 0,
        };
        Self { staging: None, digest: settings.digest.then(Digest::default), encoder }
    }

    /// The rows of each partition keep the order in which they are written.
    pub fn write(&mut self, routed: &Routed) -> Result<(), ShuffleError> {
        if self.staging.as_ref().is_some_and(|staging| !staging.accepts(&routed.batch)) {
            self.flush()?;
            self.staging = None;
        }
        let partitions = self.encoder.settings.partitions;
        for Routed { batch, route } in routed.in_steps()? {
            let staging = self.staging.get_or_insert_with(|| Staging::new(batch.schema(), partitions));
            // It may have been copied, and is then quicker to hash.
            let batch = staging.append(&batch, &route)?;
            if let Some(digest) = &mut self.digest {
                digest.add(&Routed { batch, route })?;
            }
            if staging.is_ample() {
                self.flush()?;
            }
        }
        Ok(())
    }

    pub fn staged_bytes(&self) -> usize {
        self.staging.as_ref().map_or(0, Staging::bytes)
    }

    /// Makes blocks of all staged rows.
    pub fn flush(&mut self) -> Result<(), ShuffleError> {
        self.staging.iter_mut().try_for_each(|staging| staging.drain(|draft| self.encoder.push(&draft)))
    }

    pub fn finish(mut self) -> Result<WrittenOutput, ShuffleError> {
        self.flush()?;
        let Encoder { name, settings, mut blocks, rows, arrow_bytes, .. } = self.encoder;
        blocks.flush()?;
        Ok(WrittenOutput {
            rows,
            digest: self.digest.map(Digest::finish),
            partition_bytes: arrow_bytes,
            spilled_bytes: blocks.disk_bytes(),
            output: HeldOutput::new(name, settings.partitions, blocks),
        })
    }
}

impl Encoder {
    fn push(&mut self, draft: &Draft) -> Result<(), ShuffleError> {
        let compress = match self.settings.compression {
            _ if self.blocks_to_leave_plain > 0 => false,
            Compression::Never => false,
            Compression::UnderPressure => self.outputs.is_under_pressure(),
            Compression::Always => true,
        };
        let offset = &mut self.stored_bytes[draft.partition as usize];
        let encode = |out: &mut Vec<u8>| draft.encode(self.name, *offset, compress, out);
        let bytes = self.blocks.push(draft.partition, draft.body.rows, encode)?;
        *offset += bytes as u64;
        self.rows += u64::from(draft.body.rows);
        self.arrow_bytes[draft.partition as usize] += draft.arrow_bytes;
        let in_vain = compress && (TELLING_BYTES..=bytes).contains(&draft.body.bytes.len());
        self.blocks_to_leave_plain =
            if in_vain { UNTRIED_AFTER_A_FAILURE } else { self.blocks_to_leave_plain.saturating_sub(1) };
        Ok(())
    }
}
