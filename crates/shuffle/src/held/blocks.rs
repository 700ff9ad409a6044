//! Where each block of one output lies: in memory, or in the output's file.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::Usage;

#[derive(Clone, Debug)]
pub(super) enum Stored {
    Memory(Bytes),
    Disk(Arc<SpillFile>, Range<u64>),
}

impl Stored {
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Memory(bytes) => bytes.len() as u64,
            Self::Disk(_, range) => range.end - range.start,
        }
    }
}

/// Deleted with its last block. It is never synced: a worker that restarts is a new worker.
#[derive(Debug)]
pub(super) struct SpillFile(PathBuf);

impl Drop for SpillFile {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_file(&self.0) {
            tracing::debug!(path = %self.0.display(), %error, "cannot delete an output's file");
        }
    }
}

/// Reads what is on the disk, neighbours in one go. Files are opened for each read, since there may be thousands.
pub(super) fn load(blocks: Vec<Stored>) -> io::Result<Vec<Bytes>> {
    let mut runs: Vec<Stored> = Vec::new();
    for block in blocks {
        match (runs.last_mut(), &block) {
            (Some(Stored::Disk(file, run)), Stored::Disk(next_file, next))
                if Arc::ptr_eq(file, next_file) && run.end == next.start =>
            {
                run.end = next.end;
            }
            _ => runs.push(block),
        }
    }
    let read = |run: Stored| match run {
        Stored::Memory(bytes) => Ok(bytes),
        Stored::Disk(file, range) => {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            File::open(&file.0)?.read_exact_at(&mut bytes, range.start)?;
            Ok(bytes.into())
        }
    };
    runs.into_iter().map(read).collect()
}

pub(crate) struct Blocks {
    path: PathBuf,
    usage: Arc<Usage>,
    pub(super) partitions: Vec<Vec<Stored>>,
    file: Option<(Arc<SpillFile>, BufWriter<File>)>,
    memory_bytes: u64,
    disk_bytes: u64,
}

impl Blocks {
    pub(super) fn new(path: PathBuf, usage: Arc<Usage>, partitions: usize) -> Self {
        Self { path, usage, partitions: vec![Vec::new(); partitions], file: None, memory_bytes: 0, disk_bytes: 0 }
    }

    pub fn push(&mut self, partition: u32, block: Bytes) -> io::Result<()> {
        let stored = if self.usage.has_room(block.len() as u64) {
            self.memory_bytes += block.len() as u64;
            self.usage.memory_bytes.fetch_add(block.len() as u64, Relaxed);
            Stored::Memory(block)
        } else {
            self.append_to_file(&block)?
        };
        self.partitions[partition as usize].push(stored);
        Ok(())
    }

    /// Makes what was pushed readable.
    pub fn flush(&mut self) -> io::Result<()> {
        self.file.as_mut().map_or(Ok(()), |(_, file)| file.flush())
    }

    /// Closes the file, once nothing more will be pushed.
    pub(super) fn close(&mut self) {
        self.file = None;
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk_bytes
    }

    /// The same blocks with none of them in memory, if any is now.
    pub(super) fn copy_to_disk(&self) -> io::Result<Option<Self>> {
        if self.memory_bytes == 0 {
            return Ok(None);
        }
        let mut copy = Self::new(self.path.with_extension("cool"), self.usage.clone(), 0);
        for blocks in &self.partitions {
            let on_disk = blocks.iter().map(|block| match block {
                Stored::Memory(bytes) => copy.append_to_file(bytes),
                Stored::Disk(..) => Ok(block.clone()),
            });
            let on_disk = on_disk.collect::<io::Result<_>>()?;
            copy.partitions.push(on_disk);
        }
        copy.flush()?;
        copy.close();
        copy.count_on_disk(self.disk_bytes);
        Ok(Some(copy))
    }

    fn append_to_file(&mut self, block: &[u8]) -> io::Result<Stored> {
        let (name, file) = match &mut self.file {
            Some(file) => file,
            empty => {
                let file = BufWriter::with_capacity(128 << 10, File::create(&self.path)?);
                empty.insert((Arc::new(SpillFile(self.path.clone())), file))
            }
        };
        file.write_all(block)?;
        let stored = Stored::Disk(name.clone(), self.disk_bytes..self.disk_bytes + block.len() as u64);
        self.count_on_disk(block.len() as u64);
        Ok(stored)
    }

    fn count_on_disk(&mut self, bytes: u64) {
        self.disk_bytes += bytes;
        self.usage.disk_bytes.fetch_add(bytes, Relaxed);
    }
}

impl Drop for Blocks {
    fn drop(&mut self) {
        self.usage.memory_bytes.fetch_sub(self.memory_bytes, Relaxed);
        self.usage.disk_bytes.fetch_sub(self.disk_bytes, Relaxed);
    }
}
