//! Listings, and reads that return the version asked for or nothing.

use std::collections::HashMap;
use std::fs::File;
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, AnsweredAt, Hedging, Properties, Transport, Volume, disk};
use itertools::Itertools;
use object_store::{
    GetOptions, GetRange, GetResult, GetResultPayload, ListResult, ObjectMeta, ObjectStore, ObjectStoreExt,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::error::{Result, from_listing, from_store, internal, overwritten, unsupported};
use crate::overwrites::ClockReading;
use crate::pace::{PERIOD, Pace};
use crate::renewing::Renewing;
use crate::shared_looks::SharedLooks;
use crate::throttle::Throttle;
use crate::vended::{Leases, Vendor};

/// How many requests a throttled storage has under way to one bucket.
const REQUESTS_AT_ONCE: RangeInclusive<usize> = 512..=2048;

/// What S3 gives for one request of a listing.
pub const OBJECTS_IN_PAGE: usize = 1000;
const CONCURRENT_LISTINGS: usize = 64;

static RESUMED: AtomicU64 = AtomicU64::new(0);

/// How often this process has given up on a stalled body, and asked for the rest again.
pub fn resumed_reads() -> u64 {
    RESUMED.load(Relaxed)
}

pub fn parse_address(url: &str) -> Result<Address> {
    Address::parse(url).map_err(|error| unsupported(error.to_string()))
}

/// One client for each volume that tables are on.
#[derive(Clone, Debug)]
pub struct Storage {
    volumes: Arc<Mutex<HashMap<Volume, Arc<dyn ObjectStore>>>>,
    leases: Option<Leases>,
    retry_for: Duration,
    pace: Arc<Pace>,
    shared_listings: SharedLooks<Address, Arc<ListResult>>,
    throttles: Option<Arc<Mutex<HashMap<Volume, Throttle>>>>,
}

impl Storage {
    pub fn new(retry_for: Duration) -> Self {
        let (volumes, pace, shared_listings) = Default::default();
        Self { volumes, leases: None, retry_for, pace, shared_listings, throttles: None }
    }

    /// The same, with a bound on the requests under way to each bucket. It is for a caller that has no bound of its own.
    pub fn throttled(self) -> Self {
        Self { throttles: Some(Arc::default()), ..self }
    }

    async fn in_turn<T, F: Future<Output = Result<T>>>(
        &self,
        address: &Address,
        request: impl FnOnce() -> F,
    ) -> Result<T> {
        let Some(throttles) = self.throttles.as_ref().filter(|_| address.volume != Volume::Disk) else {
            return request().await;
        };
        let new = || Throttle::new(REQUESTS_AT_ONCE);
        let throttle = throttles.lock().entry(address.volume.clone()).or_insert_with(new).clone();
        throttle.run(Box::pin(request())).await
    }

    /// The same, but able to reach addresses that have a grant.
    pub fn vended_by(self, vendor: Arc<dyn Vendor>) -> Self {
        Self { leases: Some(Leases::new(vendor, self.retry_for)), ..self }
    }

    /// Of the whole volume that the address is on. If that has a grant, the client renews its credentials.
    pub async fn store(&self, address: &Address) -> Result<Arc<dyn ObjectStore>> {
        match self.grant_of(address)? {
            Some((leases, grant)) => Ok(Arc::new(Renewing::new(leases, grant, address).await?)),
            None => self.own_store(address),
        }
    }

    fn grant_of<'a>(&'a self, address: &'a Address) -> Result<Option<(&'a Leases, &'a Arc<str>)>> {
        match (&self.leases, &address.grant) {
            (None, Some(_)) => Err(internal(format!("nobody can be asked for the credentials of {address}"))),
            (leases, grant) => Ok(leases.as_ref().zip(grant.as_ref())),
        }
    }

    fn own_store(&self, address: &Address) -> Result<Arc<dyn ObjectStore>> {
        let mut volumes = self.volumes.lock();
        if let Some(store) = volumes.get(&address.volume) {
            return Ok(store.clone());
        }
        let store =
            holdfast_store::open_volume(&address.volume, Transport::new(self.retry_for), &Properties::default())
                .map_err(internal)?;
        volumes.insert(address.volume.clone(), store.clone());
        Ok(store)
    }

    /// The files and folders directly in `folder`, but for our own unfinished files.
    pub async fn children(&self, folder: &Address) -> Result<ListResult> {
        let mut listing = self.all_children(folder).await?;
        listing.objects.retain(|file| folder.volume != Volume::Disk || !disk::may_be_unfinished(&file.location));
        Ok(listing)
    }

    /// The same for a folder that others write, where any name may be data.
    pub async fn all_children(&self, folder: &Address) -> Result<ListResult> {
        let listing = self.list(folder).await?;
        // Hadoop merges the slashes of a location when it writes there, and some services do when they list one. Either way
        // the files are not where the location says, and passing over them would lose their rows.
        if folder.has_empty_segment() && !has_contents(folder, &listing) {
            let merged = folder.real();
            if has_contents(&merged, &self.list(&merged).await?) {
                return Err(unsupported(format!("{folder}/ is empty, but {merged}/ is not; correct the location")));
            }
        }
        Ok(listing)
    }

    /// The folders directly in `folder`, whatever stray entries lie beside them.
    pub async fn folders(&self, folder: &Address) -> Result<Vec<object_store::path::Path>> {
        if folder.volume != Volume::Disk {
            return Ok(self.all_children(folder).await?.common_prefixes);
        }
        self.store(folder).await?;
        let list = || async { disk::folders(folder.path.clone()).await.map_err(|error| from_listing(folder, error)) };
        self.in_turn(folder, list).await
    }

    async fn list(&self, folder: &Address) -> Result<ListResult> {
        let look = |folder: &Address| {
            let (storage, folder) = (self.clone(), folder.clone());
            async move { storage.in_turn(&folder, || storage.list_alone(&folder)).await.map(Arc::new) }
        };
        let shared = self.shared_listings.get(folder.clone(), look).await?;
        Ok(ListResult {
            common_prefixes: shared.common_prefixes.clone(),
            objects: shared.objects.clone(),
            extensions: Default::default(),
        })
    }

    async fn list_alone(&self, folder: &Address) -> Result<ListResult> {
        let store = self.store(folder).await?;
        let listing = match folder.volume {
            Volume::Disk => disk::children(folder.path.clone()).await,
            _ => Hedging::EagerReads.scope(store.list_with_delimiter(Some(&folder.path))).await,
        };
        listing.map_err(|error| from_listing(folder, error))
    }

    /// Like `descendants`, for a folder that others write. It may have an empty object for an empty folder.
    pub async fn all_descendants(&self, folder: &Address) -> Result<Vec<ObjectMeta>> {
        match folder.volume {
            Volume::Disk => disk::contents(folder.path.clone()).await.map_err(|error| from_listing(folder, error)),
            _ => self.descendants_in_parallel(folder).await,
        }
    }

    /// The first page of the files below a folder in a bucket.
    pub async fn first_descendants(&self, folder: &Address) -> Result<Vec<ObjectMeta>> {
        let page = self.store(folder).await?.list(Some(&folder.path)).take(OBJECTS_IN_PAGE).try_collect();
        page.await.map_err(|error| from_listing(folder, error))
    }

    /// The pages of one listing come one after the other. So if there are several, the folders within are listed side by side.
    async fn descendants_in_parallel(&self, folder: &Address) -> Result<Vec<ObjectMeta>> {
        let first_page = self.first_descendants(folder).await?;
        if first_page.len() < OBJECTS_IN_PAGE {
            return Ok(first_page);
        }
        let children = self.list(folder).await?;
        // With a few files in each folder, that would take far more requests. And a path cannot name every prefix: an empty
        // segment, for one, looks like the folder itself.
        let depth = folder.path.parts().count();
        let folders_in_page = first_page.iter().map(|file| file.location.parts().nth(depth)).dedup().count();
        let are_plain =
            children.common_prefixes.iter().all(|it| it.parts().count() == depth + 1 && it.filename() > Some(""));
        if folders_in_page > CONCURRENT_LISTINGS / 2 || !are_plain {
            return self.descendants(folder).await;
        }
        let folders = children.common_prefixes.into_iter().map(|path| folder.at(path)).collect_vec();
        let listings = stream::iter(folders.iter().map(|folder| self.descendants(folder)).collect_vec());
        let mut objects = listings.buffer_unordered(CONCURRENT_LISTINGS).try_concat().await?;
        objects.extend(children.objects);
        Ok(objects)
    }

    /// Whether it is a file with some bytes. A policy that allows a prefix refuses this question about its folder.
    pub async fn is_file(&self, address: &Address) -> Result<bool> {
        use object_store::Error::{NotFound, PermissionDenied};
        match self.store(address).await?.head(&address.path).await {
            Err(NotFound { .. } | PermissionDenied { .. }) => Ok(false),
            found => Ok(found.map_err(|error| from_store(address, error))?.size > 0),
        }
    }

    /// Every file below `folder`, but for our own unfinished ones.
    pub async fn descendants(&self, folder: &Address) -> Result<Vec<ObjectMeta>> {
        self.store(folder)
            .await?
            .list(Some(&folder.path))
            .try_collect()
            .await
            .map_err(|error| from_listing(folder, error))
    }

    /// All of a file that is never changed once it is written.
    pub async fn read(&self, file: &Address) -> Result<Bytes> {
        self.in_turn(file, || async { self.body(file, self.get(file, None, None).await?, false).await }).await
    }

    /// The same for a manifest list, with what the answer shows of the store's clock.
    pub async fn read_with_clock(&self, file: &Address) -> Result<(Bytes, Option<ClockReading>)> {
        let read = || async {
            let (asked, response) = (Utc::now(), self.get(file, None, None).await?);
            let answered = response.extensions.get().map(|AnsweredAt(time)| *time);
            let reading = ClockReading::new(response.meta.last_modified, asked, answered);
            Ok((self.body(file, response, false).await?, reading))
        };
        self.in_turn(file, read).await
    }

    /// The last `bytes` of whichever version is there now, and which version that is.
    pub async fn read_tail(&self, file: &Address, bytes: u64) -> Result<(Bytes, ObjectMeta)> {
        let read = || async {
            let response = self.get(file, Some(GetRange::Suffix(bytes)), None).await?;
            let meta = response.meta.clone();
            Ok((self.body(file, response, false).await?, meta))
        };
        self.in_turn(file, read).await
    }

    /// Reads a range of the version with this ETag.
    pub async fn read_range(&self, file: &Address, e_tag: Option<&str>, range: Range<u64>) -> Result<Bytes> {
        let read =
            || async { self.body(file, self.get(file, Some(range.into()), e_tag).await?, e_tag.is_some()).await };
        self.in_turn(file, read).await
    }

    /// The same for a file in a bucket, handing over its bytes in order as they come. `is_busy` says
    /// whether other reads are waiting for the link.
    pub async fn stream_range(
        &self,
        file: &Address,
        e_tag: Option<&str>,
        range: Range<u64>,
        is_busy: impl Fn() -> bool,
        take: impl FnMut(&[u8]),
    ) -> Result<()> {
        self.stream_body(file, self.get_amid(file, Some(range.into()), e_tag, is_busy).await?, take).await
    }

    async fn body(&self, address: &Address, response: GetResult, is_pinned: bool) -> Result<Bytes> {
        let GetResultPayload::File(file, _) = response.payload else {
            let mut all = Vec::with_capacity((response.range.end - response.range.start) as usize);
            self.stream_body(address, response, |bytes| all.extend_from_slice(bytes)).await?;
            return Ok(all.into());
        };
        let own = address.clone();
        let read = move || Ok(read_unchanged(&own, &file, &response.meta, response.range, is_pinned));
        disk::blocking(read).await.map_err(|error| from_store(address, error))?
    }

    /// A body that stalls is dropped, and the rest of the same version asked for again. The patience doubles each time,
    /// so that a store which always pauses is still read, and one that is dead meets the client's own timeout.
    async fn stream_body(&self, file: &Address, response: GetResult, mut take: impl FnMut(&[u8])) -> Result<()> {
        let (whole, e_tag, started) = (response.range.clone(), response.meta.e_tag.clone(), Instant::now());
        let (mut at, mut period, mut body) = (whole.start, PERIOD, response.into_stream());
        loop {
            let before = at;
            let drain = async {
                while let Some(bytes) = body.try_next().await? {
                    at += bytes.len() as u64;
                    take(&bytes);
                }
                Ok(())
            };
            let outcome = tokio::time::timeout(period, drain).await;
            let left = whole.end.saturating_sub(at);
            match outcome {
                Ok(Err(error)) => return Err(from_store(file, error)),
                _ if at == whole.end => break,
                Ok(Ok(())) => return Err(wrong_length(file, at - whole.start, &whole)),
                Err(_) if e_tag.is_some() && self.pace.has_stalled(at - before, period, left) => {
                    drop(body);
                    RESUMED.fetch_add(1, Relaxed);
                    body = self.get(file, Some((at..whole.end).into()), e_tag.as_deref()).await?.into_stream();
                    period *= 2;
                }
                Err(_) => {}
            }
        }
        self.pace.learn(whole.end - whole.start, started.elapsed());
        Ok(())
    }

    async fn get(&self, file: &Address, range: Option<GetRange>, e_tag: Option<&str>) -> Result<GetResult> {
        self.get_amid(file, range, e_tag, || false).await
    }

    async fn get_amid(
        &self,
        file: &Address,
        range: Option<GetRange>,
        e_tag: Option<&str>,
        is_busy: impl Fn() -> bool,
    ) -> Result<GetResult> {
        let options = GetOptions { range, if_match: e_tag.map(str::to_owned), ..Default::default() };
        let response = match self.grant_of(file)? {
            None => self.send(&*self.own_store(file)?, file, &options, is_busy).await,
            Some((leases, grant)) => {
                let (options, is_busy) = (&options, &is_busy);
                let send =
                    |store: Arc<dyn ObjectStore>| async move { self.send(&*store, file, options, is_busy).await };
                leases.send(grant, file, send).await?
            }
        };
        let response = response.map_err(|error| from_store(file, error))?;
        // Not every service that speaks S3 honours If-Match.
        match e_tag {
            Some(e_tag) if !same_e_tag(e_tag, &response.meta) => Err(overwritten(file)),
            _ => Ok(response),
        }
    }

    async fn send(
        &self,
        store: &dyn ObjectStore,
        file: &Address,
        options: &GetOptions,
        is_busy: impl Fn() -> bool,
    ) -> object_store::Result<GetResult> {
        match file.volume {
            Volume::Disk => disk::get(file.path.clone(), options.clone()).await,
            _ => {
                // On a busy link, an early second copy would only take from other reads what it gained.
                let hedging = || if is_busy() { Hedging::Reads } else { Hedging::EagerReads };
                Hedging::scope_with(hedging, store.get_opts(&file.path, options.clone())).await
            }
        }
    }
}

/// Whether the listing has a folder, or a file with some bytes, that lies within `folder`.
fn has_contents(folder: &Address, listing: &ListResult) -> bool {
    let files = listing.objects.iter().filter(|file| file.size > 0).map(|file| &file.location);
    files.chain(&listing.common_prefixes).any(|path| path.prefix_matches(&folder.path))
}

/// Some services quote an ETag in a listing and not in a header, or the other way round.
pub fn same_e_tag(e_tag: &str, meta: &ObjectMeta) -> bool {
    meta.e_tag.as_ref().is_some_and(|found| found.trim_matches('"') == e_tag.trim_matches('"'))
}

fn wrong_length(file: &Address, bytes: u64, asked: &Range<u64>) -> QueryError {
    QueryError::new(ErrorCode::StoreUnavailable, format!("the store gave {bytes} bytes for {asked:?} of {file}"))
}

/// Unlike an object, a file can change while it is open. A write moves the file's time before it moves any bytes, so
/// a time that is unchanged after the read vouches for all that was read. The ETag says so more surely, but it also
/// changes when a file that was just written loses its temporary name.
fn read_unchanged(
    address: &Address,
    file: &File,
    opened: &ObjectMeta,
    range: Range<u64>,
    is_pinned: bool,
) -> Result<Bytes> {
    let failed = |error: std::io::Error| -> QueryError {
        from_store(address, object_store::Error::Generic { store: "disk", source: error.into() })
    };
    let outcome = read_exactly(file, range);
    let now = file.metadata().map_err(failed)?;
    if (is_pinned && !opened.e_tag.as_ref().is_some_and(|e_tag| disk::has_e_tag(&now, e_tag)))
        || now.len() != opened.size
        || DateTime::<Utc>::from(now.modified().map_err(failed)?) != opened.last_modified
    {
        return Err(overwritten(address));
    }
    Ok(outcome.map_err(failed)?.into())
}

/// Unlike `read_exact_at`, this needs no buffer that has been zeroed.
fn read_exactly(mut file: &File, range: Range<u64>) -> std::io::Result<Vec<u8>> {
    let length = range.end - range.start;
    let mut bytes = Vec::with_capacity(length as usize);
    file.seek(SeekFrom::Start(range.start))?;
    let is_whole = file.take(length).read_to_end(&mut bytes)? as u64 == length;
    if is_whole { Ok(bytes) } else { Err(ErrorKind::UnexpectedEof.into()) }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[tokio::test]
    async fn a_file_rewritten_between_open_and_read_is_noticed() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        std::fs::write(&path, "before").unwrap();
        File::open(&path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        let address = parse_address(path.to_str().unwrap()).unwrap();

        let storage = Storage::new(Duration::ZERO);
        let opened = storage.get(&address, None, None).await.unwrap();
        std::fs::write(&path, "after!").unwrap();

        assert_eq!(storage.body(&address, opened, false).await.unwrap_err().code, ErrorCode::SnapshotGone);
    }

    #[test]
    fn a_listing_that_is_not_found_names_the_bucket() {
        let missing = object_store::Error::NotFound { path: "tables".into(), source: "404".into() };
        let message = from_listing("s3://lake/tables", missing).message;
        assert_eq!(message, "cannot list s3://lake/tables: its bucket or folder does not exist");
    }
}
