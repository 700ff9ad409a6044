//! Fetches footers and keeps them, and reads from the versions of files that they describe.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Volume, disk};
use moka::future::Cache;

use super::Footer;
use crate::error::Result;
use crate::file::PinnedFile;
use crate::footer_reader::FooterReader;
use crate::memory::ReadMemory;
use crate::small_files;
use crate::storage::Storage;

/// Keeps the contents of a small file, if they came with its footer. Until it is dropped, [`Footer::read_kept`] gives them.
#[derive(Default)]
pub struct WholeFile {
    _contents: Option<Arc<Bytes>>,
}

#[derive(Clone, Debug)]
pub struct Footers {
    storage: Storage,
    reader: FooterReader,
    memory: ReadMemory,
    cache: Cache<PinnedFile, Arc<Footer>>,
}

/// Nothing says that a file has been compacted away. Without this, such files would fill the cache.
fn idle_time(footer: &Footer) -> Duration {
    const LEAST_FOR_LARGE_FILE: Duration = Duration::from_mins(20);
    let by_age = small_files::idle_time(footer.modified_ms);
    small_files::if_small(footer.size, || by_age).unwrap_or(by_age.max(LEAST_FOR_LARGE_FILE))
}

/// On a disk, a `chmod` or a new link gives a file another ETag, as an overwrite does. Another engine's Iceberg file is
/// therefore looked at for each scan, so that such a change fails only the queries that were accepted before it.
fn may_be_outdated(footer: &Footer) -> bool {
    footer.written.is_some() && footer.is_on_disk()
}

impl Footers {
    pub fn new(storage: Storage, capacity_bytes: u64) -> Self {
        let weigh = |_: &PinnedFile, footer: &Arc<Footer>| footer.memory_bytes().try_into().unwrap_or(u32::MAX);
        let cache = Cache::builder().max_capacity(capacity_bytes).weigher(weigh);
        let cache = cache.expire_after(small_files::Expiry(|_, footer: &Arc<Footer>| Some(idle_time(footer)))).build();
        Self { reader: FooterReader::new(storage.clone()), storage, memory: ReadMemory::default(), cache }
    }

    pub fn decoding_within(self, memory: ReadMemory) -> Self {
        Self { memory, ..self }
    }

    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    /// Whether `get` needs no request.
    pub fn has(&self, file: &PinnedFile) -> bool {
        self.cache.get(file).now_or_never().flatten().is_some_and(|footer| !may_be_outdated(&footer))
    }

    pub async fn get(&self, file: &PinnedFile) -> Result<Arc<Footer>> {
        if let Some(kept) = self.cache.get(file).await {
            match kept.e_tag.as_ref().filter(|_| may_be_outdated(&kept)) {
                Some(e_tag) if disk::has_changed(kept.address.path.clone(), e_tag.clone()).await => {
                    self.cache.invalidate(file).await;
                }
                _ => return Ok(kept),
            }
        }
        let load = async { Footer::decode_within(&self.reader.read(file).await?, &self.memory).map(Arc::new) };
        self.cache.try_get_with_by_ref(file, load).await.map_err(Arc::unwrap_or_clone)
    }

    /// Like `get`, for a file whose rows are about to be read. If it is small and in a bucket, one request brings all of it.
    pub async fn open(&self, file: &PinnedFile) -> Result<(Arc<Footer>, WholeFile)> {
        if file.size > small_files::LARGEST_BYTES
            || self.cache.contains_key(file)
            || file.address()?.volume == Volume::Disk
        {
            return Ok((self.get(file).await?, WholeFile::default()));
        }
        let mut contents = None;
        let load = async {
            let (encoded, tail) = self.reader.read_with_tail(file, file.size).await?;
            let footer = Footer::decode_within(&encoded, &self.memory)?;
            if tail.len() as u64 == footer.size {
                *footer.contents.lock() = Arc::downgrade(contents.insert(Arc::new(tail)));
            }
            Ok(Arc::new(footer))
        };
        let footer = self.cache.try_get_with_by_ref(file, load).await.map_err(Arc::<QueryError>::unwrap_or_clone)?;
        Ok((footer, WholeFile { _contents: contents }))
    }

    /// Reads from the very version of the file that the footer came from.
    pub async fn read(&self, footer: &Footer, range: Range<u64>) -> Result<Bytes> {
        self.checked(footer, self.storage.read_range(&footer.address, footer.e_tag.as_deref(), range).await).await
    }

    /// The same for a file in a bucket, handing over its bytes in order as they come.
    pub async fn stream(
        &self,
        footer: &Footer,
        range: Range<u64>,
        is_busy: impl Fn() -> bool,
        take: impl FnMut(&[u8]),
    ) -> Result<()> {
        let e_tag = footer.e_tag.as_deref();
        self.checked(footer, self.storage.stream_range(&footer.address, e_tag, range, is_busy, take).await).await
    }

    async fn checked<T>(&self, footer: &Footer, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::SnapshotGone) {
            // An Iceberg file that was restored from a copy has a new ETag. The next query must be free to learn it.
            self.cache.invalidate(&footer.file).await;
        }
        result
    }
}
