//! The bytes of one output, in segments that each lie in memory or in the output's file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::{Outputs, Usage};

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

/// Deleted with its last segment. It is never synced: a worker that restarts is a new worker.
#[derive(Debug)]
pub(super) struct SpillFile(PathBuf);

impl Drop for SpillFile {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_file(&self.0) {
            tracing::debug!(path = %self.0.display(), %error, "cannot delete an output's file");
        }
    }
}

/// Reads what is on the disk, neighbours in one go even if others come between them in `parts`. A file is opened for
/// each call, since there may be thousands.
pub(super) fn load(parts: Vec<Stored>) -> io::Result<Vec<Bytes>> {
    let (mut loaded, mut on_disk) = (Vec::with_capacity(parts.len()), Vec::new());
    for part in parts {
        loaded.push(match part {
            Stored::Memory(bytes) => bytes,
            Stored::Disk(file, range) => {
                on_disk.push((file, range, loaded.len()));
                Bytes::new()
            }
        });
    }
    on_disk.sort_unstable_by_key(|(file, range, _)| (Arc::as_ptr(file), range.start));
    for of_file in on_disk.chunk_by(|a, b| Arc::ptr_eq(&a.0, &b.0)) {
        let file = File::open(&of_file[0].0.0)?;
        for neighbours in of_file.chunk_by(|a, b| a.1.end == b.1.start) {
            let (start, end) = (neighbours[0].1.start, neighbours[neighbours.len() - 1].1.end);
            let mut bytes = vec![0; (end - start) as usize];
            file.read_exact_at(&mut bytes, start)?;
            let mut bytes = Bytes::from(bytes);
            for (_, range, position) in neighbours {
                loaded[*position] = bytes.split_to((range.end - range.start) as usize);
            }
        }
    }
    Ok(loaded)
}

pub(super) struct Segments {
    path: PathBuf,
    usage: Arc<Usage>,
    /// Makes room for new segments, while there may be any.
    outputs: Option<Arc<Outputs>>,
    stored: Vec<Stored>,
    file: Option<(Arc<SpillFile>, File)>,
    memory_bytes: u64,
    disk_bytes: u64,
}

impl Segments {
    pub fn new(path: PathBuf, outputs: Arc<Outputs>) -> Self {
        let mut segments = Self::closed(path, outputs.usage.clone());
        segments.outputs = Some(outputs);
        segments
    }

    fn closed(path: PathBuf, usage: Arc<Usage>) -> Self {
        Self { path, usage, outputs: None, stored: Vec::new(), file: None, memory_bytes: 0, disk_bytes: 0 }
    }

    pub fn count(&self) -> usize {
        self.stored.len()
    }

    pub fn push(&mut self, segment: &[u8]) -> io::Result<()> {
        let bytes = segment.len() as u64;
        self.outputs.iter().for_each(|outputs| outputs.make_room(bytes));
        let stored = if self.usage.has_room(bytes) {
            self.memory_bytes += bytes;
            self.usage.memory_bytes.fetch_add(bytes, Relaxed);
            Stored::Memory(Bytes::copy_from_slice(segment))
        } else {
            self.append_to_file(segment)?
        };
        self.stored.push(stored);
        Ok(())
    }

    /// Closes the file, once nothing more will be pushed.
    pub fn close(&mut self) {
        (self.file, self.outputs) = (None, None);
    }

    pub fn slice(&self, segment: usize, bytes: Range<usize>) -> Stored {
        match &self.stored[segment] {
            Stored::Memory(all) => Stored::Memory(all.slice(bytes)),
            Stored::Disk(file, all) => {
                Stored::Disk(file.clone(), all.start + bytes.start as u64..all.start + bytes.end as u64)
            }
        }
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk_bytes
    }

    /// The same segments with none of them in memory, if any is now.
    pub fn copy_to_disk(&self) -> io::Result<Option<Self>> {
        if self.memory_bytes == 0 {
            return Ok(None);
        }
        let mut copy = Self::closed(self.path.with_extension("cool"), self.usage.clone());
        for segment in &self.stored {
            let on_disk = match segment {
                Stored::Memory(bytes) => copy.append_to_file(bytes)?,
                Stored::Disk(..) => segment.clone(),
            };
            copy.stored.push(on_disk);
        }
        copy.close();
        copy.count_on_disk(self.disk_bytes);
        Ok(Some(copy))
    }

    fn append_to_file(&mut self, segment: &[u8]) -> io::Result<Stored> {
        let (name, file) = match &mut self.file {
            Some(file) => file,
            empty => {
                let file = File::create(&self.path)?;
                empty.insert((Arc::new(SpillFile(self.path.clone())), file))
            }
        };
        file.write_all(segment)?;
        let stored = Stored::Disk(name.clone(), self.disk_bytes..self.disk_bytes + segment.len() as u64);
        self.count_on_disk(segment.len() as u64);
        Ok(stored)
    }

    fn count_on_disk(&mut self, bytes: u64) {
        self.disk_bytes += bytes;
        self.usage.disk_bytes.fetch_add(bytes, Relaxed);
    }
}

impl Drop for Segments {
    fn drop(&mut self) {
        self.usage.memory_bytes.fetch_sub(self.memory_bytes, Relaxed);
        self.usage.disk_bytes.fetch_sub(self.disk_bytes, Relaxed);
    }
}
