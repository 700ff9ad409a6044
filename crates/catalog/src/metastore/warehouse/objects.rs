//! The objects in a warehouse's `_catalog` folder: their names, and the requests that read and write them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Hedging, Volume};
use holdfast_tables::error::{Result, decoding, from_listing, from_store, internal, unsupported};
use holdfast_tables::storage::{Storage, parse_address};
use object_store::{ObjectMeta, ObjectStoreExt, PutMode};

use super::hold::Hold;
use super::record::{Record, RecordId};
use crate::write::Unsettled;

/// A disk cannot list a folder from some name on, so there a look reads no more than this many names on average.
const NAMES_PER_LOOK: u64 = 1000;

#[derive(Debug)]
pub struct Objects {
    pub folder: Address,
    storage: Storage,
    /// It repeats no request that has failed, so a refusal means that no copy was taken.
    for_offers: Storage,
    /// How many of the next looks do without a listing.
    unlisted_looks: AtomicU64,
}

#[derive(Default)]
pub struct Listing {
    pub records: BTreeMap<u64, ObjectMeta>,
    pub heads: BTreeSet<RecordId>,
}

impl Objects {
    pub fn new(storage: Storage, root: &Address) -> Self {
        Self {
            folder: root.at(root.path.clone().join("_catalog")),
            storage,
            for_offers: Storage::new(Duration::ZERO),
            unlisted_looks: AtomicU64::new(0),
        }
    }

    pub fn record(&self, position: u64) -> Address {
        self.folder.at(self.folder.path.clone().join(format!("{position:020}.json")))
    }

    /// A head is an empty object. Its name sorts after every record's, so a listing of the log's end has all heads too.
    pub fn head(&self, RecordId { position, token }: &RecordId) -> Address {
        self.folder.at(self.folder.path.clone().join(format!("head-{position:020}-{token}")))
    }

    /// Lists the records from this position on, and all heads. Other objects are ignored.
    pub async fn list_from(&self, position: u64) -> Result<Listing> {
        let (store, before) = (self.storage.store(&self.folder).await?, self.record(position.saturating_sub(1)));
        let files: Vec<_> = (store.list_with_offset(Some(&self.folder.path), &before.path).try_collect().await)
            .map_err(|error| unavailable(from_listing(&self.folder, error)))?;
        let as_head = |file: &ObjectMeta| {
            let (position, token) = file.location.filename()?.strip_prefix("head-")?.split_once('-')?;
            let head = RecordId { position: position.parse().ok()?, token: token.to_owned() };
            (head.position > 0 && file.location == self.head(&head).path).then_some(head)
        };
        let as_record = |file: ObjectMeta| {
            let position = file.location.filename()?.strip_suffix(".json")?.parse().ok()?;
            (file.location == self.record(position).path).then_some((position, file))
        };
        let heads = files.iter().filter_map(as_head).collect();
        Ok(Listing { heads, records: files.into_iter().filter_map(as_record).collect() })
    }

    /// Takes note of a listing that agreed with a log of this length.
    pub fn note_sound_listing(&self, records: u64) {
        if self.folder.volume == Volume::Disk {
            self.unlisted_looks.store(records / NAMES_PER_LOOK, Relaxed);
        }
    }

    /// Whether this look may use [`Self::look_up`] in place of a listing.
    pub fn may_skip_listing(&self) -> bool {
        self.unlisted_looks.fetch_update(Relaxed, Relaxed, |looks| looks.checked_sub(1)).is_ok()
    }

    /// What a listing would say of this record and these heads.
    pub async fn look_up(&self, position: u64, heads: BTreeSet<RecordId>) -> Result<Listing> {
        let mut listing = Listing::default();
        listing.records.extend(self.find(self.record(position)).await?.map(|file| (position, file)));
        for head in heads {
            listing.heads.extend(self.find(self.head(&head)).await?.map(|_| head));
        }
        Ok(listing)
    }

    async fn find(&self, address: Address) -> Result<Option<ObjectMeta>> {
        match self.storage.store(&address).await?.head(&address.path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            file => file.map(Some).map_err(|error| unavailable(from_store(&address, error))),
        }
    }

    pub async fn read(&self, position: u64) -> Result<Option<Record>> {
        let address = self.record(position);
        let unreadable = |error| unavailable(from_store(&address, error));
        let object = match self.storage.store(&address).await?.get(&address.path).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            object => object.map_err(unreadable)?,
        };
        let (e_tag, bytes) = (object.meta.e_tag.clone(), object.bytes().await.map_err(unreadable)?);
        Ok(Some(Record { e_tag, ..decoding(&address, || serde_json::from_slice(&bytes))? }))
    }

    /// Tries once to create the record, unless its position is taken.
    pub async fn offer(&self, position: u64, record: &Record) -> Result<(), Unsettled> {
        create(&self.for_offers, &self.record(position), serde_json::to_vec(record).map_err(internal)?).await.map(drop)
    }

    /// Offers a record that exists again, which changes nothing, but needs the same right as a new one.
    pub async fn offer_again(&self, position: u64, hold: &Hold) -> Result<()> {
        let address = self.record(position);
        let read = async { self.storage.store(&address).await?.get(&address.path).await.map_err(internal) };
        let bytes = read.await?.bytes().await.map_err(internal)?;
        hold.check().await?;
        create(&self.for_offers, &address, bytes.into()).await.map(drop).map_err(Unsettled::into_error)
    }

    pub async fn add_head(&self, head: &RecordId) -> Result<()> {
        create(&self.storage, &self.head(head), Vec::new()).await.map(drop).map_err(Unsettled::into_error)
    }

    /// Stops at the first that cannot be removed.
    #[expect(clippy::disallowed_methods, reason = "a head is no file of a table")]
    pub async fn remove_heads(&self, heads: Vec<&RecordId>) -> Result<()> {
        let store = self.storage.store(&self.folder).await?;
        let paths = Vec::from_iter(heads.into_iter().map(|head| Ok(self.head(head).path)));
        let mut outcomes = store.delete_stream(stream::iter(paths).boxed());
        // A head that is outdated stays so, however late a copy of its deletion comes.
        while let Some(outcome) = Hedging::Writes.scope(outcomes.next()).await {
            match outcome {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(unavailable(from_store(&self.folder, error))),
            }
        }
        Ok(())
    }

    /// On a disk a record can be read before its writer has synced its name, and a power cut would then take it back.
    pub async fn make_durable(&self) -> Result<()> {
        if self.folder.volume != Volume::Disk {
            return Ok(());
        }
        let path = format!("/{}", self.folder.path);
        let synced = tokio::task::spawn_blocking(|| std::fs::File::open(path)?.sync_all()).await.map_err(internal)?;
        match synced {
            // A file system that cannot be written may say that it cannot be synced.
            Err(error) if !matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem) => {
                Err(QueryError::new(ErrorCode::CatalogUnavailable, format!("cannot sync {}: {error}", self.folder)))
            }
            _ => Ok(()),
        }
    }

    /// Some services that speak S3 ignore the condition, and would let two writers have one position.
    pub async fn probe(&self) -> Result<()> {
        let address = parse_address(&format!("{}.probe", self.folder))?;
        let is_created = async || create(&self.storage, &address, b"probe".into()).await.map_err(Unsettled::into_error);
        if is_created().await? && is_created().await? {
            let remedy = "keep the warehouse on one that honours it, or use an Iceberg REST catalog";
            return Err(unsupported(format!("the store of {} ignores If-None-Match; {remedy}", self.folder)));
        }
        Ok(())
    }
}

/// False if it is there already, perhaps from a hedged copy of this request. A late copy finds a record's position taken,
/// and can only bring back an outdated head, which the next commit removes.
async fn create(storage: &Storage, address: &Address, bytes: Vec<u8>) -> Result<bool, Unsettled> {
    let store = storage.store(address).await?;
    match Hedging::Writes.scope(store.put_opts(&address.path, bytes.into(), PutMode::Create.into())).await {
        Ok(_) => Ok(true),
        Err(object_store::Error::AlreadyExists { .. } | object_store::Error::Precondition { .. }) => Ok(false),
        Err(error) => {
            // A refusal without the store's error code may be a gateway's, which may have passed the request on.
            let has_code = error.to_string().contains("<Code>");
            let error = unavailable(from_store(address, error));
            let is_over = address.volume == Volume::Disk || (has_code && error.code == ErrorCode::PermissionDenied);
            Err(if is_over { Unsettled::NotSent(error) } else { Unsettled::InDoubt(error) })
        }
    }
}

pub fn unavailable(error: QueryError) -> QueryError {
    match error.code {
        ErrorCode::PermissionDenied => error,
        _ => QueryError { code: ErrorCode::CatalogUnavailable, ..error },
    }
}
