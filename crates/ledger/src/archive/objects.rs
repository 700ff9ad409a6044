//! The names of the archive's objects, and the checksummed pieces that they are made of.

use std::sync::Arc;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use prost::Message;
use xxhash_rust::xxh3::xxh3_64;

use crate::LedgerError;
use crate::stored::{compress, decompress};

/// The store's folder for retired queries.
pub const ARCHIVE: &str = "archive";
pub const RESULTS: &str = "archive/results";
pub const SUMMARIES: &str = "archive/summaries";
pub const RUNS: &str = "archive/runs";

/// Names a batch or a run by the ledger's time at which it was begun.
pub fn new_name(now_us: i64) -> String {
    format!("{now_us:016x}-{:016x}", rand::random::<u64>())
}

/// `None` unless [`new_name`] could have made the name.
pub fn time_of(name: &str) -> Option<i64> {
    let number = |hex: &str| u64::from_str_radix(hex, 16).ok().filter(|_| hex.len() == 16);
    let (time, random) = name.split_once('-')?;
    number(random).and(number(time)?.try_into().ok())
}

/// The folder of a batch: the high half of its time, which changes every 72 minutes.
fn hour(batch: &str) -> &str {
    batch.get(..8).unwrap_or(batch)
}

/// The earliest time of a batch in a folder of this name.
pub fn start_of_hour(folder: &str) -> Option<i64> {
    time_of(&format!("{folder}{:08}-{:016}", 0, 0))
}

pub fn results(batch: &str) -> Path {
    format!("{RESULTS}/{}/{batch}", hour(batch)).into()
}

pub fn summaries(batch: &str) -> Path {
    format!("{SUMMARIES}/{}/{batch}", hour(batch)).into()
}

pub fn table(run: &str, number: usize) -> Path {
    format!("{RUNS}/{run}/{number}").into()
}

pub fn index(run: &str) -> Path {
    format!("{RUNS}/{run}/index").into()
}

/// The cluster's id is new after a restore, which uses versions again.
pub fn deferred_manifest(cluster_id: &str, version: u64) -> Path {
    format!("{ARCHIVE}/manifests/{cluster_id}.{version}").into()
}

/// A range of an object.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Message)]
pub struct Place {
    #[prost(uint64, tag = "1")]
    offset: u64,
    #[prost(uint64, tag = "2")]
    length: u64,
    #[prost(fixed64, tag = "3")]
    checksum: u64,
}

impl Place {
    /// Reading it fails as for a lost object, since no byte has this checksum.
    pub const NOWHERE: Self = Self { offset: 0, length: 1, checksum: 0 };

    /// Adds `piece` to the end of an object that is being made.
    pub fn append(object: &mut Vec<u8>, piece: &[u8]) -> Self {
        let place = Self { offset: object.len() as u64, length: piece.len() as u64, checksum: xxh3_64(piece) };
        object.extend_from_slice(piece);
        place
    }

    pub fn within(self, object: &[u8]) -> &[u8] {
        object.get(self.offset as usize..(self.offset + self.length) as usize).unwrap_or_default()
    }
}

/// A Protocol Buffers message in a Zstandard frame, which has a checksum.
pub fn pack(message: &impl Message) -> Vec<u8> {
    compress(&message.encode_to_vec()).expect("memory can be compressed")
}

pub fn unpack<M: Message + Default>(object: &Path, packed: &[u8]) -> Result<M, LedgerError> {
    let plain = decompress(packed).ok().filter(|_| !packed.is_empty());
    plain.and_then(|plain| M::decode(&plain[..]).ok()).ok_or_else(|| LedgerError::ArchiveLost(object.clone()))
}

pub async fn read_whole(store: &Arc<dyn ObjectStore>, object: &Path) -> Result<Bytes, LedgerError> {
    match async { store.get(object).await?.bytes().await }.await {
        Err(object_store::Error::NotFound { .. }) => Err(LedgerError::ArchiveLost(object.clone())),
        bytes => Ok(bytes?),
    }
}

pub async fn read_checked(store: &Arc<dyn ObjectStore>, object: &Path, place: Place) -> Result<Bytes, LedgerError> {
    match store.get_range(object, place.offset..place.offset + place.length).await {
        Ok(bytes) if xxh3_64(&bytes) == place.checksum => Ok(bytes),
        Ok(_) | Err(object_store::Error::NotFound { .. }) => Err(LedgerError::ArchiveLost(object.clone())),
        Err(error) => Err(error.into()),
    }
}
