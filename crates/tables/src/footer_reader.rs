//! Reads a Parquet footer from the end of its file, mostly in one request and with few bytes to spare.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use holdfast_interrupt::Charge;
use holdfast_protocol::QueryError;
use holdfast_store::Volume;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::FooterTail;
use serde::{Deserialize, Serialize};

use crate::error::{Result, corrupt, decoding, other_format, overwritten, unsupported};
use crate::file::{PinnedFile, Version};
use crate::overwrites::resized;
use crate::storage::{Storage, same_e_tag};

/// Fewer bytes would not make a request any quicker.
const LEAST_GUESS_BYTES: u64 = 32 << 10;
const LARGEST_GUESS_BYTES: u64 = 1 << 20;
/// A footer takes some ten times this once it is decoded.
const LARGEST_FOOTER_BYTES: usize = 128 << 20;

/// How files of other formats begin. Hive and Athena give their files no extension.
const SIGNATURES: [(&[u8], &str); 6] = [
    (b"ORC", "ORC"),
    (b"Obj\x01", "Avro"),
    (b"ARROW1", "Arrow"),
    (b"\x1f\x8b", "a gzip file"),
    (b"BZh", "a bzip2 file"),
    (b"\x28\xb5\x2f\xfd", "a Zstandard file"),
];

/// A footer as its file stores it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedFooter {
    pub file: PinnedFile,
    /// The file's size in the store.
    pub(crate) size: u64,
    pub(crate) modified: DateTime<Utc>,
    /// As the store spells it in a reply.
    pub(crate) e_tag: Option<String>,
    pub(crate) bytes: Bytes,
}

impl EncodedFooter {
    pub fn memory_bytes(&self) -> usize {
        self.bytes.len()
    }
}

#[derive(Clone, Debug)]
pub struct FooterReader {
    storage: Storage,
    /// How much of a file's end to ask for. It rises at once to fit a large footer, and falls slowly.
    guess_bytes: Arc<AtomicU64>,
}

impl FooterReader {
    pub fn new(storage: Storage) -> Self {
        Self { storage, guess_bytes: Arc::new(AtomicU64::new(2 * LEAST_GUESS_BYTES)) }
    }

    pub async fn read(&self, file: &PinnedFile) -> Result<EncodedFooter> {
        Ok(self.read_with_tail(file, 0).await?.0)
    }

    /// Also returns the end of the file, of which it asks for at least `least_bytes`.
    pub(crate) async fn read_with_tail(&self, file: &PinnedFile, least_bytes: u64) -> Result<(EncodedFooter, Bytes)> {
        let is_iceberg = matches!(file.version, Version::Commit(..));
        let too_small = || corrupt(file, format!("{} bytes are too few for a Parquet file", file.size));
        if file.size < FOOTER_SIZE as u64 && !is_iceberg {
            return Err(self.other_format(file).await.unwrap_or_else(too_small));
        }
        let address = file.address()?;
        let guess = self.guess_bytes.load(Relaxed).max(least_bytes).min(file.size).max(FOOTER_SIZE as u64);
        let (tail, found) = self.storage.read_tail(&address, guess).await?;
        let size = found.size;
        // The size in a manifest may be wrong, so `Footer::decode` decides whether an Iceberg file was overwritten.
        if matches!(&file.version, Version::ETag(pinned, _) if size != file.size || !same_e_tag(pinned, &found)) {
            let is_object = address.volume != Volume::Disk && found.e_tag.is_some();
            return Err(if is_object { overwritten(file).superseded() } else { overwritten(file) });
        }
        let malformed = |error| if size == file.size { error } else { resized(file, size) };
        let last = tail.last_chunk().ok_or_else(|| malformed(too_small()))?;
        let last = match decoding(file, || FooterTail::try_new(last)) {
            Ok(last) => last,
            Err(error) => return Err(self.other_format(file).await.unwrap_or_else(|| malformed(error))),
        };
        if last.is_encrypted_footer() {
            return Err(unsupported(format!("{file} uses Parquet encryption, which is not supported")));
        }
        let (end, length) = (size - FOOTER_SIZE as u64, last.metadata_length());
        let start = end
            .checked_sub(length as u64)
            .ok_or_else(|| malformed(corrupt(file, "its footer is longer than it is")))?;
        if length > LARGEST_FOOTER_BYTES {
            return Err(unsupported(format!(
                "the footer of {file} has {length} bytes, of at most {LARGEST_FOOTER_BYTES}"
            )));
        }
        self.learn(length as u64);
        let e_tag = found.e_tag;
        let bytes = match (tail.len() - FOOTER_SIZE).checked_sub(length) {
            // A copy, which does not keep the rest of the tail in memory.
            Some(skipped) => Bytes::copy_from_slice(&tail[skipped..skipped + length]),
            None => {
                let on_its_way = Charge::here();
                if !on_its_way.set(length) {
                    holdfast_interrupt::check();
                }
                self.storage.read_range(&address, e_tag.as_deref(), start..end).await?
            }
        };
        Ok((EncodedFooter { file: file.clone(), size, modified: found.last_modified, e_tag, bytes }, tail))
    }

    /// The error for a file that does not end as Parquet does, if it begins as another format and is not named as Parquet.
    async fn other_format(&self, file: &PinnedFile) -> Option<QueryError> {
        const START_BYTES: u64 = 512;
        let name = file.url.rsplit('/').next()?.to_lowercase();
        if matches!(file.version, Version::Commit(..)) || name.contains(".parq") || name.ends_with(".pq") {
            return None;
        }
        let start = self.storage.read_range(&file.address().ok()?, None, 0..file.size.min(START_BYTES)).await.ok()?;
        // Hive separates fields by the bytes from 1 on.
        let is_text = |byte: &u8| *byte >= b' ' || matches!(byte, 1..=3 | b'\t' | b'\n' | b'\r');
        let format = match SIGNATURES.iter().find(|(signature, _)| start.starts_with(signature)) {
            Some((_, format)) => format,
            None if !start.starts_with(b"PAR") && start.iter().all(is_text) => "text, such as CSV or JSON",
            None => return None,
        };
        Some(other_format(file, format))
    }

    fn learn(&self, footer_bytes: u64) {
        let (guess, wanted) = (self.guess_bytes.load(Relaxed), footer_bytes + footer_bytes / 4);
        self.guess_bytes.store(wanted.max(guess - guess / 64).clamp(LEAST_GUESS_BYTES, LARGEST_GUESS_BYTES), Relaxed);
    }
}
