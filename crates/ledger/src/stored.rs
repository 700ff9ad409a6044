//! A value as the ledger holds it: compressed, and moved to the store if it is large.

use std::cell::RefCell;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::QueryId;
use holdfast_protocol::keys::PAIRING;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use sha2::{Digest, Sha256};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;
use zstd::bulk::{Compressor, Decompressor};

use crate::format::{self, Format};
use crate::outline::Outline;
use crate::{Ledger, LedgerError};

/// The store's folder for large values. It holds one folder for each query.
pub const RECORDS: &str = "records";

/// Above this, compressing takes long enough to hold up the other tasks of its thread.
const BLOCKING_BYTES: usize = 256 << 10;
/// A store that is full or down is tried for much longer than a query should wait.
const STORE_PATIENCE: Duration = Duration::from_secs(3);
const PROBE_PATIENCE: Duration = Duration::from_secs(2);

/// For a moment: the buffer that grows as it is decompressed, the decoded value, and a cache's copy.
const COPIES_OF_A_VALUE: u64 = 4;

/// The large values that are being read, however many ask for them.
#[derive(Default)]
pub(crate) struct Unpacking {
    packed: Room,
    plain: Room,
}

/// In whole MiB, so less than that never waits. One that is larger than all of it has it to itself.
struct Room(Semaphore);

impl Room {
    const MEBIBYTES: u64 = 128;

    async fn take(&self, bytes: u64) -> Option<SemaphorePermit<'_>> {
        self.0.acquire_many((bytes >> 20).min(Self::MEBIBYTES) as u32).await.ok()
    }
}

impl Default for Room {
    fn default() -> Self {
        Self(Semaphore::new(Self::MEBIBYTES as usize))
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Lifetime<'a> {
    /// A live query waits for the value, so the ledger's overflow takes it if the store does not.
    UntilRetired {
        user: &'a str,
    },
    UntilExpired,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Stored {
    Inline(Bytes),
    Object {
        /// Its SHA-256 and its name, so writing it twice is harmless and equal values stay equal.
        checksum: [u8; 32],
        /// What is left if the store loses the object.
        outline: Bytes,
    },
}

pub(crate) enum Unpacked<T> {
    Whole(T),
    /// The store says that it has no such object, or has other bytes under its name.
    Outline(T),
}

impl Stored {
    pub(crate) fn object(&self, query: &QueryId) -> Option<Path> {
        match self {
            Self::Inline(_) => None,
            Self::Object { checksum, .. } => Some(object(query, checksum)),
        }
    }
}

/// Whether the last part of a key under [`RECORDS`] is one that the ledger could have made.
pub fn names_a_record(name: &str) -> bool {
    hex::decode(name).is_ok_and(|checksum| checksum.len() == Sha256::output_size())
}

fn object(query: &QueryId, checksum: &[u8]) -> Path {
    format!("{RECORDS}/{query}/{}", hex::encode(checksum)).into()
}

impl Ledger {
    pub(crate) async fn pack(
        &self,
        query: &QueryId,
        value: &(impl Format + Outline + Sync),
        inline_limit_bytes: usize,
        lifetime: Lifetime<'_>,
    ) -> Result<Stored, LedgerError> {
        let packed = pack_inline(value).await?;
        if packed.len() <= inline_limit_bytes {
            return Ok(Stored::Inline(packed));
        }
        let checksum: [u8; 32] = Sha256::digest(&packed).into();
        let path = object(query, &checksum);
        let mut put = pin!(self.store.put(&path, packed.clone().into()));
        let outcome = timeout(STORE_PATIENCE, &mut put).await.ok();
        let is_placed = match (&outcome, lifetime) {
            (Some(Ok(_)), _) => true,
            (_, Lifetime::UntilRetired { user }) => self.put_overflow(user, query, &checksum, &packed).await?,
            (_, Lifetime::UntilExpired) => false,
        };
        if !is_placed {
            match outcome {
                Some(refusal) => refusal?,
                None => put.await?,
            };
        }
        Ok(Stored::Object { checksum, outline: format::encode(&value.outline()) })
    }

    pub(crate) async fn unpack<T: Format>(&self, query: &QueryId, stored: Stored) -> Result<Unpacked<T>, LedgerError> {
        let (packed, _room) = match stored {
            Stored::Inline(packed) => (packed, None),
            Stored::Object { checksum, outline } => {
                let is_whole = |packed: &Bytes| Sha256::digest(packed)[..] == checksum;
                let found = match self.get_overflow(query, &checksum).await? {
                    packed if is_whole(&packed) => Some((packed, None)),
                    _ => self.fetch(&object(query, &checksum)).await?,
                };
                match found.filter(|(packed, _)| is_whole(packed)) {
                    Some(found) => found,
                    None => return format::decode(&outline).map(Unpacked::Outline),
                }
            }
        };
        let plain_bytes = zstd::zstd_safe::get_frame_content_size(&packed).ok().flatten().unwrap_or(0);
        let _room = self.unpacking.plain.take(plain_bytes.saturating_mul(COPIES_OF_A_VALUE)).await;
        unpack_inline(packed).await.map(Unpacked::Whole)
    }

    /// Tells a store that fails for this object from one that fails for all.
    async fn fetch(&self, path: &Path) -> Result<Option<(Bytes, Option<SemaphorePermit<'_>>)>, LedgerError> {
        let get = || async {
            let read = async {
                let object = self.store.get(path).await?;
                let room = self.unpacking.packed.take(object.meta.size).await;
                Ok((object.bytes().await?, room))
            };
            match read.await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found.map(Some),
            }
        };
        match get().await {
            Err(_) if matches!(timeout(PROBE_PATIENCE, self.read_text(PAIRING)).await, Ok(Ok(_))) => {
                get().await.map_err(LedgerError::Unreadable)
            }
            found => Ok(found?),
        }
    }

    /// Whether the store turns this node away, whatever it asks for.
    pub async fn is_refused_by_store(&self) -> bool {
        use object_store::Error::{PermissionDenied, Unauthenticated};
        let probe = timeout(PROBE_PATIENCE, self.read_text(PAIRING)).await;
        matches!(probe, Ok(Err(LedgerError::Store(PermissionDenied { .. } | Unauthenticated { .. }))))
    }

    /// Whether the store soon shows that it accepts this node.
    pub async fn is_served_by_store(&self) -> bool {
        matches!(timeout(PROBE_PATIENCE, self.read_text(PAIRING)).await, Ok(Ok(_)))
    }
}

pub(crate) async fn pack_inline(value: &(impl Format + Sync)) -> Result<Bytes, LedgerError> {
    Ok(transform(format::encode(value), compress).await?.into())
}

pub(crate) async fn unpack_inline<T: Format>(packed: Bytes) -> Result<T, LedgerError> {
    format::decode(&transform(packed, decompress).await?)
}

thread_local! {
    /// Making a context costs more than compressing a small value.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(crate) fn compress(plain: &[u8]) -> std::io::Result<Vec<u8>> {
    COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.set_compression_level(1)?;
        compressor.include_checksum(true)?;
        compressor.compress(plain)
    })
}

pub(crate) fn decompress(packed: &[u8]) -> std::io::Result<Vec<u8>> {
    match zstd::zstd_safe::get_frame_content_size(packed) {
        // A larger size may be damage, and is not allocated on trust.
        Ok(Some(bytes)) if bytes <= BLOCKING_BYTES as u64 => {
            DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(packed, bytes as usize))
        }
        _ => zstd::decode_all(packed),
    }
}

async fn transform(input: Bytes, work: fn(&[u8]) -> std::io::Result<Vec<u8>>) -> Result<Vec<u8>, LedgerError> {
    let output = if input.len() < BLOCKING_BYTES {
        work(&input)
    } else {
        tokio::task::spawn_blocking(move || work(&input)).await.map_err(std::io::Error::other)?
    };
    output.map_err(|error| LedgerError::Damaged(error.to_string()))
}
