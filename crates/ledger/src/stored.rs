//! A value as the ledger holds it: compressed, and moved to the store if it is large.

use bytes::Bytes;
use holdfast_protocol::QueryId;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use sha2::{Digest, Sha256};

use crate::format::{self, Format};
use crate::outline::Outline;
use crate::{Ledger, LedgerError};

/// The store's folder for large values. It holds one folder for each query.
pub const RECORDS: &str = "records";

/// Above this, compressing takes long enough to hold up the other tasks of its thread.
const BLOCKING_BYTES: usize = 256 << 10;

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
    ) -> Result<Stored, LedgerError> {
        let packed = Bytes::from(transform(format::encode(value), compress).await?);
        if packed.len() <= inline_limit_bytes {
            return Ok(Stored::Inline(packed));
        }
        let checksum: [u8; 32] = Sha256::digest(&packed).into();
        self.store.put(&object(query, &checksum), packed.into()).await?;
        Ok(Stored::Object { checksum, outline: format::encode(&value.outline()) })
    }

    pub(crate) async fn unpack<T: Format>(&self, query: &QueryId, stored: Stored) -> Result<Unpacked<T>, LedgerError> {
        let packed = match stored {
            Stored::Inline(packed) => packed,
            Stored::Object { checksum, outline } => {
                match async { self.store.get(&object(query, &checksum)).await?.bytes().await }.await {
                    Ok(packed) if Sha256::digest(&packed)[..] == checksum => packed,
                    Ok(_) | Err(object_store::Error::NotFound { .. }) => {
                        return format::decode(&outline).map(Unpacked::Outline);
                    }
                    Err(error) => return Err(error.into()),
                }
            }
        };
        format::decode(&transform(packed, |packed| zstd::decode_all(packed)).await?).map(Unpacked::Whole)
    }
}

fn compress(plain: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    compressor.include_checksum(true)?;
    compressor.compress(plain)
}

async fn transform(input: Bytes, work: fn(&[u8]) -> std::io::Result<Vec<u8>>) -> Result<Vec<u8>, LedgerError> {
    let output = if input.len() < BLOCKING_BYTES {
        work(&input)
    } else {
        tokio::task::spawn_blocking(move || work(&input)).await.map_err(std::io::Error::other)?
    };
    output.map_err(|error| LedgerError::Damaged(error.to_string()))
}
