//! Reads single pages out of a page object.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use holdfast_protocol::{QueryError, QueryId, Segment, keys};
use object_store::path::Path;
use object_store::{GetOptions, GetRange, ObjectStore, ObjectStoreExt};

use super::{CHECKSUM_BYTES, Page};
use crate::format::Name;
use crate::format::index::{self, ENTRY_BYTES, Entry};
use crate::{Corrupt, ShuffleError};

/// Read along with the index, so that a small result takes one request.
const TAIL_BYTES: u64 = 64 << 10;

/// An opened page object. It never changes, so it may be cached.
#[derive(Clone, Debug)]
pub struct PageObject {
    store: Arc<dyn ObjectStore>,
    path: Path,
    name: Name,
    index: Arc<[Entry]>,
    /// The object from `tail_start` on.
    tail: Bytes,
    tail_start: u64,
}

impl PageObject {
    pub async fn open(store: Arc<dyn ObjectStore>, query: &QueryId, segment: &Segment) -> Result<Self, QueryError> {
        Self::read_index(store, query, segment).await.map_err(|error| (&error).into())
    }

    /// `number` counts from the object's first page.
    pub async fn page(&self, number: u32) -> Result<Page, QueryError> {
        self.read_page(number).await.map_err(|error| (&error).into())
    }

    /// What it takes to read that page.
    pub fn page_bytes(&self, number: u32) -> usize {
        self.index.get(number as usize).map_or(0, |entry| entry.bytes as usize)
    }

    /// What it takes to keep it open.
    pub fn own_bytes(&self) -> usize {
        size_of_val(&*self.index) + self.tail.len()
    }

    async fn read_index(store: Arc<dyn ObjectStore>, query: &QueryId, segment: &Segment) -> Result<Self, ShuffleError> {
        let (path, name) = (Path::from(keys::pages(query, segment.output)), Name::of_pages(query, segment.output));
        let index_bytes = segment.pages as usize * ENTRY_BYTES;
        let (tail_start, tail) = match &segment.inline {
            Some(whole) => (0, whole.clone()),
            None => {
                let suffix = GetRange::Suffix(index_bytes as u64 + TAIL_BYTES);
                let reply = store.get_opts(&path, GetOptions::new().with_range(Some(suffix))).await?;
                (reply.range.start, reply.bytes().await?)
            }
        };
        let index_start = tail.len().checked_sub(index_bytes).ok_or(Corrupt("a page object is cut short"))?;
        let index = index::decode(name, 0, &tail[index_start..])?.into();
        Ok(Self { store, path, name, index, tail, tail_start })
    }

    async fn read_page(&self, number: u32) -> Result<Page, ShuffleError> {
        let entry = self.index.get(number as usize).ok_or(Corrupt("a page object lacks a page"))?;
        let mut ipc = match entry.start.checked_sub(self.tail_start) {
            Some(at) if at + entry.bytes <= self.tail.len() as u64 => {
                self.tail.slice(at as usize..(at + entry.bytes) as usize)
            }
            _ => self.store.get_range(&self.path, entry.start..entry.end()).await?,
        };
        let length = ipc.len().checked_sub(CHECKSUM_BYTES).ok_or(Corrupt("a page is cut short"))?;
        if ipc.split_off(length).get_u64_le() != self.name.checksum(number, &ipc) {
            return Err(Corrupt("a page fails its checksum").into());
        }
        Ok(Page { ipc, rows: entry.rows })
    }
}
