//! One finished output: reading pieces of it, and saving it.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use holdfast_protocol::{Output, QueryId, keys};
use parking_lot::Mutex;

use super::blocks::{Blocks, Directory};
use super::segments::{Segments, Stored, load};
use crate::format::Name;
use crate::format::index;
use crate::piece::{Limits, Piece, Want};
use crate::upload::Upload;
use crate::{ShuffleError, StoreAccess, saved};

const SAVE_STEP: Limits = Limits { enough_bytes: 2 << 20, most_bytes: 2 << 20 };

pub struct HeldOutput {
    name: Name,
    directory: Directory,
    /// Replaced as a whole when the output leaves memory.
    segments: Mutex<Arc<Segments>>,
    /// Held while it does.
    spilling: Mutex<()>,
}

/// A piece whose blocks may still be on the disk.
pub(super) struct Located {
    index: Bytes,
    parts: Vec<Stored>,
}

impl Located {
    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(Stored::bytes).sum()
    }

    pub fn is_in_memory(&self) -> bool {
        self.parts.iter().all(|part| matches!(part, Stored::Memory(_)))
    }

    /// Blocks on the disk, unless it is in memory.
    pub fn load(self) -> io::Result<Piece> {
        Ok(Piece { index: self.index, chunks: load(self.parts)? })
    }
}

impl HeldOutput {
    pub(crate) fn new(name: Name, partitions: u32, blocks: Blocks) -> Self {
        let (directory, segments) = blocks.close(partitions);
        Self { name, directory, segments: Mutex::new(Arc::new(segments)), spilling: Mutex::new(()) }
    }

    pub fn stored_bytes(&self) -> u64 {
        self.directory.bytes()
    }

    /// Uploads the output and its report under the key that readers derive.
    pub async fn save(&self, store: StoreAccess, query: &QueryId, report: &Output) -> Result<(), ShuffleError> {
        let mut upload = Upload::new(store, keys::output(query, report.id)).in_large_parts();
        self.write_to(&mut upload, report).await?;
        Ok(upload.finish().await?)
    }

    /// How much `write_to` writes.
    pub(crate) fn saved_bytes(&self, report: &Output) -> u64 {
        self.directory.index_bytes() + self.directory.bytes() + saved::footer(self.name, report).len() as u64
    }

    /// Writes the output and its report. Every block is checked on the way, so that a bad disk cannot turn into a saved
    /// output that is no use.
    pub(crate) async fn write_to(&self, upload: &mut Upload, report: &Output) -> Result<(), ShuffleError> {
        let mut want = Want::new(report.id, 0..self.directory.partitions());
        upload
            .write(index::encode(self.name, 0, &Vec::from_iter(self.directory.entries(want.partitions.clone()))))
            .await?;
        while !want.is_met() {
            let piece = match self.locate(&want, SAVE_STEP)? {
                located if located.is_in_memory() => located.load()?,
                located => tokio::task::spawn_blocking(|| located.load()).await.map_err(io::Error::from)??,
            };
            piece.verify(self.name, &mut want)?;
            for chunk in piece.chunks {
                upload.write(chunk).await?;
            }
        }
        Ok(upload.write(saved::footer(self.name, report)).await?)
    }

    pub(super) fn locate(&self, want: &Want, limits: Limits) -> io::Result<Located> {
        if want.is_met() || want.partitions.end > self.directory.partitions() {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        let (entries, bytes) = limits.extent(self.directory.entries(want.partitions.clone()), want.offset);
        let (start, segments) = (entries[0].start + want.offset.min(entries[0].bytes), self.segments.lock().clone());
        let parts = self.directory.locate(want.partitions.start, start..start + bytes, &segments);
        Ok(Located { index: index::encode(self.name, want.partitions.start, &entries), parts })
    }

    /// Readers carry on from memory until the file is whole.
    pub(super) fn spill(&self) -> io::Result<()> {
        let _spilling = self.spilling.lock();
        let segments = self.segments.lock().clone();
        if let Some(on_disk) = segments.copy_to_disk()? {
            *self.segments.lock() = Arc::new(on_disk);
        }
        Ok(())
    }
}
