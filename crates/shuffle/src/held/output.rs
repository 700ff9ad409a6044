//! One finished output: reading pieces of it, and saving it.

use std::io;
use std::sync::Arc;

use holdfast_protocol::{Output, QueryId, keys};
use parking_lot::Mutex;

use super::blocks::{Blocks, Stored, load};
use crate::format::Name;
use crate::format::index::{self, ENTRY_BYTES, Entry};
use crate::piece::{Limits, Piece, Want};
use crate::upload::Upload;
use crate::{ShuffleError, StoreAccess, saved};

const SAVE_STEP: Limits = Limits { enough_bytes: 2 << 20, most_bytes: 2 << 20 };

pub struct HeldOutput {
    name: Name,
    index: Vec<Entry>,
    /// Replaced as a whole when the output leaves memory.
    blocks: Mutex<Arc<Blocks>>,
    /// Held while it does.
    spilling: Mutex<()>,
}

impl HeldOutput {
    pub(crate) fn new(name: Name, mut index: Vec<Entry>, mut blocks: Blocks) -> Self {
        blocks.close();
        let mut start = (index.len() * ENTRY_BYTES) as u64;
        for entry in &mut index {
            entry.start = start;
            start = entry.end();
        }
        Self { name, index, blocks: Mutex::new(Arc::new(blocks)), spilling: Mutex::new(()) }
    }

    pub fn stored_bytes(&self) -> u64 {
        self.index.iter().map(|entry| entry.bytes).sum()
    }

    /// Uploads the output and its report under the key that readers derive. Every block is checked on the way, so that
    /// a bad disk cannot turn into a saved output that is no use.
    pub async fn save(&self, store: StoreAccess, query: &QueryId, report: &Output) -> Result<(), ShuffleError> {
        let id = report.id;
        let mut upload = Upload::new(store, keys::output(query, id));
        upload.write(index::encode(self.name, 0, &self.index)).await?;
        let mut want = Want::new(id, 0..self.index.len() as u32);
        while !want.is_met() {
            let piece = self.piece(&want, SAVE_STEP).await?;
            piece.verify(self.name, &mut want)?;
            for chunk in piece.chunks {
                upload.write(chunk).await?;
            }
        }
        upload.write(saved::footer(query, report)).await?;
        Ok(upload.finish().await?)
    }

    /// What is left of the partition that `want` has got to.
    pub(super) fn next_bytes(&self, want: &Want) -> u64 {
        self.index.get(want.partitions.start as usize).map_or(0, |entry| entry.bytes.saturating_sub(want.offset))
    }

    pub(super) async fn piece(&self, want: &Want, limits: Limits) -> io::Result<Piece> {
        let first = want.partitions.start as usize;
        let entries = self.index.get(first..want.partitions.end as usize).ok_or(io::ErrorKind::InvalidInput)?;
        let (count, mut wanted_bytes) = limits.extent(entries, want.offset);
        let blocks = self.blocks.lock().clone();
        let (mut chosen, mut skip_bytes) = (Vec::new(), want.offset);
        for block in blocks.partitions[first..first + count].iter().flatten() {
            if skip_bytes > 0 {
                skip_bytes = skip_bytes.saturating_sub(block.bytes());
            } else if wanted_bytes > 0 {
                wanted_bytes = wanted_bytes.saturating_sub(block.bytes());
                chosen.push(block.clone());
            }
        }
        let chunks = if chosen.iter().all(|block| matches!(block, Stored::Memory(_))) {
            load(chosen)?
        } else {
            tokio::task::spawn_blocking(|| load(chosen)).await??
        };
        Ok(Piece { index: index::encode(self.name, want.partitions.start, &entries[..count]), chunks })
    }

    /// Readers carry on from memory until the file is whole.
    pub(super) fn spill(&self) -> io::Result<()> {
        let _spilling = self.spilling.lock();
        let blocks = self.blocks.lock().clone();
        if let Some(on_disk) = blocks.copy_to_disk()? {
            *self.blocks.lock() = Arc::new(on_disk);
        }
        Ok(())
    }
}
