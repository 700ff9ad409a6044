//! The files that every operator spills to, DataFusion's included.
//!
//! Spilled batches are decoded without validation, so one damaged bit would be a wrong answer or a wild pointer. A file
//! is therefore written in frames whose lengths and checksums stay in memory, and no byte is handed back before its
//! frame has been checked. That also catches a file that was cut short, and a write that the disk lost or misplaced.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::spill_file::{SpillFile, SpillWriter, TempFileFactory};
use futures::stream::{self, BoxStream};
use holdfast_protocol::{ErrorCode, QueryError};
use parking_lot::Mutex;
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

/// What each reader and each writer holds in memory. A spill of 1 GiB keeps 192 KiB of checksums.
const FRAME_BYTES: usize = 128 << 10;
/// Left to itself, a merge of spilled runs borrows all the memory that it can get.
const MERGE_FAN_IN: usize = 16;

/// Makes a runtime spill to checked files in `folder`.
pub fn spill_to(folder: PathBuf) -> DiskManagerBuilder {
    let files = Arc::new(Folder(folder));
    DiskManagerBuilder::default().with_temp_file_factory(files).with_max_spill_merge_fan_in(MERGE_FAN_IN)
}

/// It also travels in a task's configuration, for the files that are not read from front to back.
pub struct Folder(pub PathBuf);

impl Folder {
    pub(super) fn create(&self) -> io::Result<Contents> {
        std::fs::create_dir_all(&self.0)?;
        // `NamedTempFile::new_in` would drop the system's error number, by which a failure is put down to the disk.
        let open = |path: &Path| File::options().read(true).write(true).create_new(true).mode(0o600).open(path);
        Ok(Contents { file: tempfile::Builder::new().make_in(&self.0, open)?, written: Mutex::default() })
    }
}

impl TempFileFactory for Folder {
    fn create_temp_file(&self, _description: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(CheckedFile(Arc::new(self.create()?))))
    }
}

/// Deleted with its last reader or writer.
#[derive(Clone)]
struct CheckedFile(Arc<Contents>);

pub(super) struct Contents {
    file: NamedTempFile,
    written: Mutex<Written>,
}

#[derive(Default)]
struct Written {
    frames: Vec<Frame>,
    /// Of all the frames.
    bytes: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Frame {
    offset: u64,
    bytes: usize,
    checksum: u64,
}

impl Contents {
    pub(super) fn append(&self, bytes: &[u8]) -> io::Result<Frame> {
        let mut written = self.written.lock();
        let frame = Frame { offset: written.bytes, bytes: bytes.len(), checksum: xxh3_64(bytes) };
        self.file.as_file().write_all_at(bytes, frame.offset)?;
        written.frames.push(frame);
        written.bytes += bytes.len() as u64;
        Ok(frame)
    }

    pub(super) fn read(&self, frame: Frame) -> Result<Bytes> {
        let mut bytes = vec![0; frame.bytes];
        let fault = match self.file.as_file().read_exact_at(&mut bytes, frame.offset) {
            Ok(()) if xxh3_64(&bytes) == frame.checksum => return Ok(bytes.into()),
            Ok(()) => "its checksum does not match".to_owned(),
            Err(error) => error.to_string(),
        };
        let message = format!("cannot read back the spill file {}: {fault}", self.file.path().display());
        Err(DataFusionError::External(Box::new(QueryError::new(ErrorCode::DiskFailed, message))))
    }
}

// `path` stays unknown, so that nothing can read the file unchecked.
impl SpillFile for CheckedFile {
    fn size(&self) -> Option<u64> {
        Some(self.0.written.lock().bytes)
    }

    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let next = |(contents, number): (Arc<Contents>, usize)| async move {
            let Some(frame) = contents.written.lock().frames.get(number).copied() else { return Ok(None) };
            let reader = Arc::clone(&contents);
            let read = SpawnedTask::spawn_blocking(move || reader.read(frame)).join_unwind().await;
            let bytes = read.map_err(|error| internal_datafusion_err!("{error}"))??;
            Ok(Some((bytes, (contents, number + 1))))
        };
        Ok(Box::pin(stream::try_unfold((Arc::clone(&self.0), 0), next)))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Writer { contents: Arc::clone(&self.0), pending: Vec::new() }))
    }
}

struct Writer {
    contents: Arc<Contents>,
    pending: Vec<u8>,
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.pending.len() == FRAME_BYTES {
            self.flush()?;
        }
        let taken = &bytes[..bytes.len().min(FRAME_BYTES - self.pending.len())];
        if taken.len() == FRAME_BYTES {
            self.contents.append(taken)?;
        } else {
            self.pending.extend_from_slice(taken);
        }
        Ok(taken.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.pending.is_empty() {
            self.contents.append(&self.pending)?;
            self.pending.clear();
        }
        Ok(())
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        Ok(self.flush()?)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use futures::TryStreamExt;
    use holdfast_functions::classify;

    use super::*;

    const LENGTH: u64 = 3 * FRAME_BYTES as u64 + 100;

    /// Whether the bytes came back as they were written, or else the error.
    async fn read_back(damage: impl Fn(&File)) -> Result<bool, ErrorCode> {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(spill_to(folder.path().to_owned()).build().unwrap());
        let spill = disk.create_tmp_file("test").unwrap();
        let bytes: Vec<u8> = (0..LENGTH).map(|at| (at % 251) as u8).collect();
        let mut writer = spill.open_writer().unwrap();
        writer.write_all(&bytes[..10]).and_then(|()| writer.write_all(&bytes[10..])).unwrap();
        writer.finish().unwrap();
        let path = std::fs::read_dir(folder.path()).unwrap().next().unwrap().unwrap().path();
        damage(&File::options().read(true).write(true).open(&path).unwrap());
        let frames: Result<Vec<Bytes>> = spill.read_stream().unwrap().try_collect().await;
        drop((spill, writer));
        assert!(!path.exists());
        frames.map(|frames| frames.concat() == bytes).map_err(|error| classify(&error).code)
    }

    #[tokio::test]
    async fn a_spill_comes_back_as_it_was_written_or_not_at_all() {
        assert_eq!(read_back(|_| ()).await, Ok(true));
        for at in [0, FRAME_BYTES as u64, LENGTH - 1] {
            let flip = |file: &File| file.write_all_at(&[(at % 251) as u8 ^ 1], at).unwrap();
            assert_eq!(read_back(flip).await, Err(ErrorCode::DiskFailed), "a bit at {at}");
            assert_eq!(read_back(|file| file.set_len(at).unwrap()).await, Err(ErrorCode::DiskFailed), "cut at {at}");
        }
    }

    #[test]
    fn a_file_that_cannot_be_created_is_a_failure_of_the_disk() {
        let error = Folder("/proc".into()).create_temp_file("").err().unwrap();
        assert_eq!(holdfast_functions::classify(&error).code, ErrorCode::DiskFailed);
    }
}
