//! Column chunks from the store, kept on the worker's disk as they were fetched.
//!
//! Memory holds a fraction of what a worker reads, and a miss in the store costs a hundred times one on the disk.
//! Nothing depends on this cache: whatever goes wrong with it is a miss.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use bytes::Bytes;
use holdfast_tables::file::PinnedFile;
use holdfast_tables::small_files;
use moka::sync::Cache;
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::parquet::chunks::{Chunks, Key};

/// A column counts as at least this, which bounds the number of files and the memory of their index.
const LEAST_WEIGHT: usize = 256 << 10;
/// Chunks wait in memory for the disk. If it cannot keep up they are not cached.
const WRITING_BYTES: usize = 64 << 20;
const REMEMBERED_MISSES: u64 = 1 << 16;

pub struct DiskCache {
    folder: PathBuf,
    capacity_bytes: u64,
    /// Outputs and spills come first on the disk, and other workers may share it.
    keep_free_bytes: u64,
    entries: Cache<Key, Arc<Entry>>,
    /// Once the cache is full, a column is written only on its second miss, so that one huge scan writes nothing.
    missed: Cache<Key, ()>,
    writing: Arc<Semaphore>,
    files_made: AtomicU64,
}

pub struct Entry {
    pub file: PinnedFile,
    path: PathBuf,
    /// Each chunk's offset in the table's file, and its length.
    layout: Vec<(u64, usize)>,
    pub(crate) checksum: u64,
    uses: AtomicU32,
}

impl DiskCache {
    /// `folder` must exist and be empty. The cache never takes the disk below half of the space that is free now.
    pub fn new(folder: PathBuf, capacity_bytes: u64) -> Self {
        let weigh = |_: &Key, entry: &Arc<Entry>| entry.bytes().max(LEAST_WEIGHT).try_into().unwrap_or(u32::MAX);
        let expiry = small_files::Expiry(|_, entry: &Arc<Entry>| {
            small_files::if_small(entry.file.size, || small_files::SHORTEST_IDLE)
        });
        let free_bytes = free_bytes(&folder);
        let capacity_bytes = capacity_bytes.min(free_bytes / 4);
        Self {
            folder,
            capacity_bytes,
            keep_free_bytes: free_bytes / 2,
            entries: Cache::builder().max_capacity(capacity_bytes).weigher(weigh).expire_after(expiry).build(),
            missed: Cache::new(REMEMBERED_MISSES),
            writing: Arc::new(Semaphore::new(WRITING_BYTES)),
            files_made: AtomicU64::new(0),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.entries.iter().map(|(_, entry)| entry.bytes() as u64).sum()
    }

    /// Call it for hits in memory too, or the hottest columns would look unused.
    pub(crate) fn note_use(&self, key: &Key) {
        if let Some(entry) = self.entries.get(key) {
            entry.uses.fetch_add(1, Relaxed);
        }
    }

    pub(crate) fn has(&self, key: &Key) -> bool {
        self.entries.contains_key(key)
    }

    pub(crate) fn entry(&self, key: &Key) -> Option<Arc<Entry>> {
        self.entries.get(key)
    }

    pub(crate) fn entries(&self) -> impl Iterator<Item = (Key, Arc<Entry>)> {
        self.entries.iter().map(|(key, entry)| (*key, entry))
    }

    pub(crate) async fn read(&self, key: Key) -> Option<Chunks> {
        let entry = self.entry(&key)?;
        let chunks = tokio::task::spawn_blocking(move || entry.read()).await.ok().flatten();
        if chunks.is_none() {
            self.entries.invalidate(&key);
        }
        chunks
    }

    /// Returns at once.
    pub(crate) fn offer(self: &Arc<Self>, key: Key, file: &PinnedFile, chunks: &Chunks) {
        let is_full = self.entries.weighted_size() > self.capacity_bytes / 8 * 7;
        if is_full && self.missed.remove(&key).is_none() {
            return self.missed.insert(key, ());
        }
        let bytes = u32::try_from(chunks.bytes()).unwrap_or(u32::MAX);
        let Ok(room) = self.writing.clone().try_acquire_many_owned(bytes) else { return };
        let (cache, file, chunks) = (self.clone(), file.clone(), chunks.clone());
        tokio::task::spawn_blocking(move || {
            if let Ok(entry) = cache.write(file, &chunks) {
                cache.entries.insert(key, Arc::new(entry));
                cache.entries.run_pending_tasks();
            }
            drop(room);
        });
    }

    fn write(&self, file: PinnedFile, chunks: &Chunks) -> io::Result<Entry> {
        if free_bytes(&self.folder) < self.keep_free_bytes + chunks.bytes() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut checksum = Xxh3::new();
        chunks.pieces().iter().for_each(|(_, bytes)| checksum.update(bytes));
        // Made first, so that it removes a file that was written in part.
        let entry = Entry {
            file,
            path: self.folder.join(self.files_made.fetch_add(1, Relaxed).to_string()),
            layout: chunks.pieces().iter().map(|(offset, bytes)| (*offset, bytes.len())).collect(),
            checksum: checksum.digest(),
            uses: AtomicU32::new(1),
        };
        let mut output = File::create(&entry.path)?;
        chunks.pieces().iter().try_for_each(|(_, bytes)| output.write_all(bytes))?;
        Ok(entry)
    }
}

impl Entry {
    pub fn bytes(&self) -> usize {
        self.layout.iter().map(|(_, length)| length).sum()
    }

    pub fn uses(&self) -> u32 {
        self.uses.load(Relaxed)
    }

    pub(crate) fn read_unchecked(&self) -> Option<Bytes> {
        fs::read(&self.path).ok().map(Bytes::from)
    }

    fn read(&self) -> Option<Chunks> {
        Chunks::cut(self.read_unchecked().filter(|bytes| xxh3_64(bytes) == self.checksum)?, &self.layout)
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

fn free_bytes(folder: &std::path::Path) -> u64 {
    nix::sys::statvfs::statvfs(folder).map_or(0, |disk| disk.blocks_available() * disk.fragment_size())
}

#[cfg(test)]
mod tests {
    use super::*;
    use holdfast_tables::file::Version;

    const COLUMN_BYTES: usize = 1 << 20;

    async fn offer(cache: &Arc<DiskCache>, field: usize) {
        let file = PinnedFile {
            url: "s3://lake/t/a".into(),
            size: 1 << 30,
            version: Version::Commit(1, Default::default()),
            grant: None,
        };
        let bytes = [b"dictionary".to_vec(), vec![field as u8; COLUMN_BYTES - 10]].concat();
        cache.offer((1, 0, field), &file, &Chunks::cut(bytes.into(), &[(4, 10), (100, COLUMN_BYTES - 10)]).unwrap());
        drop(cache.writing.acquire_many(WRITING_BYTES as u32).await);
    }

    #[tokio::test]
    async fn a_damaged_or_missing_file_is_a_miss() {
        let folder = tempfile::tempdir().unwrap();
        let cache = Arc::new(DiskCache::new(folder.path().into(), 64 << 20));
        for field in 0..3 {
            offer(&cache, field).await;
        }
        fs::write(folder.path().join("1"), vec![1; COLUMN_BYTES]).unwrap();
        fs::remove_file(folder.path().join("2")).unwrap();

        assert_eq!(cache.read((1, 0, 0)).await.unwrap().pieces()[0], (4, Bytes::from_static(b"dictionary")));
        assert!(cache.read((1, 0, 1)).await.is_none() && cache.read((1, 0, 2)).await.is_none());
    }

    #[tokio::test]
    async fn a_scan_larger_than_the_cache_stops_writing() {
        let folder = tempfile::tempdir().unwrap();
        let cache = Arc::new(DiskCache::new(folder.path().into(), 8 * COLUMN_BYTES as u64));
        for field in 0..40 {
            offer(&cache, field).await;
        }
        assert_eq!((cache.files_made.load(Relaxed), cache.bytes()), (8, 8 * COLUMN_BYTES as u64));
    }
}
