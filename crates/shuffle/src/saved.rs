//! Finding saved outputs without being told of them.
//!
//! ```text
//! saved output = output | report | length of the report: u32 | checksum: u64
//! ```
//!
//! The report is what the worker told, or would have told, the query's owner. It goes in the same object, so there is
//! no moment at which an output is in the store and cannot be adopted. Of a result task, whose pages are elsewhere, only
//! the report is saved.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_protocol::{Listing, Output, QueryId, Save, codec, keys};
use object_store::path::Path;
use object_store::{GetOptions, GetRange, ObjectStore};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::format::Name;
use crate::upload::Upload;
use crate::{Corrupt, ShuffleError, StoreAccess, bundle};

const TRAILER_BYTES: usize = 12;
/// Only a report with inline pages or the sizes of many partitions is longer, and takes a second request.
const FIRST_READ_BYTES: usize = 4 << 10;
/// Far more than any report.
pub(crate) const LONGEST_FOOTER_BYTES: usize = 16 << 20;
/// Seeds the checksum, as a partition's number does for its blocks.
const PART: u32 = u32::MAX;
const DIRECTORIES_AT_ONCE: usize = 64;

/// The object that has a saved output, and which of its bytes those are, unless they are all.
pub(crate) fn place(query: &QueryId, save: Save) -> (Path, Option<Range<u64>>) {
    match save.bundled {
        Some(bundled) => (keys::bundle(query, bundled.bundle).into(), Some(bundled.start..bundled.end)),
        None => (keys::output(query, save.id).into(), None),
    }
}

/// Encodes what an object ends with: an output's report, or a bundle's directory.
pub(crate) fn footer(name: Name, content: &impl Serialize) -> Bytes {
    let mut footer = codec::encode(content).to_vec();
    let checksum = name.checksum(PART, &footer);
    footer.put_u32_le(footer.len() as u32);
    footer.put_u64_le(checksum);
    footer.into()
}

/// The length of the footer that `tail` ends with.
fn footer_bytes(tail: &[u8]) -> Result<usize, Corrupt> {
    let trailer = tail.last_chunk::<TRAILER_BYTES>().ok_or(Corrupt("a report is cut short"))?;
    let length = (&trailer[..]).get_u32_le() as usize + TRAILER_BYTES;
    if length <= LONGEST_FOOTER_BYTES { Ok(length) } else { Err(Corrupt("a report is too long")) }
}

/// `footer` must be all of one, and no more.
pub(crate) fn decode_footer<T: DeserializeOwned>(name: Name, footer: &[u8]) -> Result<T, Corrupt> {
    if footer_bytes(footer)? != footer.len() {
        return Err(Corrupt("a report is not as long as it says"));
    }
    let (report, trailer) = footer.split_at(footer.len() - TRAILER_BYTES);
    if name.checksum(PART, report) != (&trailer[size_of::<u32>()..]).get_u64_le() {
        return Err(Corrupt("a report fails its checksum"));
    }
    codec::decode(report).map_err(|_| Corrupt("a report cannot be decoded"))
}

/// For a result task.
pub async fn save_report(store: StoreAccess, query: &QueryId, report: &Output) -> Result<(), ShuffleError> {
    let mut upload = Upload::new(store, keys::output(query, report.id));
    upload.write(footer(Name::new(query, report.id), report)).await?;
    Ok(upload.finish().await?)
}

pub async fn list_saved(store: &dyn ObjectStore, query: &QueryId) -> Result<Listing, ShuffleError> {
    let mut objects = store.list(Some(&Path::from_iter([keys::OUTPUTS, query.as_str()])));
    let (mut listing, mut bundles) = (Listing::default(), Vec::new());
    while let Some(object) = objects.try_next().await? {
        let name = object.location.filename().unwrap_or_default();
        listing.outputs.extend(name.parse().ok().map(Save::alone));
        listing.crashes.extend(keys::crashed_attempt(name));
        bundles.extend(keys::bundle_named(name));
    }
    let directories = stream::iter(bundles).map(|bundle| bundle::read_directory(store, query, bundle));
    listing.outputs.extend(directories.buffer_unordered(DIRECTORIES_AT_ONCE).try_concat().await?);
    Ok(listing)
}

/// [`ShuffleError::is_loss`] tells whether the store has no good copy.
pub async fn read_report(store: &dyn ObjectStore, query: &QueryId, save: Save) -> Result<Output, ShuffleError> {
    let (path, within) = place(query, save);
    let report = read_footer(store, &path, within, Name::new(query, save.id)).await?;
    Ok(Output { bundled: save.bundled, ..report })
}

/// Reads the footer that the object ends with, or that this range of it does.
pub(crate) async fn read_footer<T: DeserializeOwned>(
    store: &dyn ObjectStore,
    path: &Path,
    within: Option<Range<u64>>,
    name: Name,
) -> Result<T, ShuffleError> {
    let mut tail = read_tail(store, path, within.as_ref(), FIRST_READ_BYTES).await?;
    let length = footer_bytes(&tail)?;
    if length > tail.len() {
        tail = read_tail(store, path, within.as_ref(), length).await?;
    }
    Ok(decode_footer(name, &tail[tail.len().saturating_sub(length)..])?)
}

async fn read_tail(
    store: &dyn ObjectStore,
    path: &Path,
    within: Option<&Range<u64>>,
    bytes: usize,
) -> Result<Bytes, ShuffleError> {
    let (range, least_size) = match within {
        Some(&Range { start, end }) => (GetRange::Bounded(end.saturating_sub(bytes as u64).max(start)..end), end),
        None => (GetRange::Suffix(bytes as u64), 1),
    };
    match store.get_opts(path, GetOptions::new().with_range(Some(range))).await {
        Ok(reply) => Ok(reply.bytes().await?),
        // Stores report a range beyond an object's end like any other failure.
        Err(error) => match store.get_opts(path, GetOptions::new().with_head(true)).await?.meta.size {
            size if size < least_size => Ok(Bytes::new()),
            _ => Err(error.into()),
        },
    }
}
