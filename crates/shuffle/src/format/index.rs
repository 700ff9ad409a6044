//! The index of an object: one fixed-size entry for each partition or page.
//!
//! Any run of entries can be read and checked by itself. An empty partition has an entry like any other, so nothing
//! that is absent can pass for empty.

use bytes::{Buf, BufMut, Bytes};

use crate::Corrupt;
use crate::format::Name;

pub(crate) const ENTRY_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Entry {
    /// From the start of the object.
    pub start: u64,
    pub bytes: u64,
    pub rows: u64,
}

impl Entry {
    pub fn end(&self) -> u64 {
        self.start + self.bytes
    }
}

/// Encodes the entries numbered from `first`.
pub(crate) fn encode(name: Name, first: u32, entries: &[Entry]) -> Bytes {
    let mut encoded = Vec::with_capacity(entries.len() * ENTRY_BYTES);
    for (part, entry) in (first..).zip(entries) {
        let at = encoded.len();
        [entry.start, entry.bytes, entry.rows].into_iter().for_each(|field| encoded.put_u64_le(field));
        encoded.put_u64_le(name.checksum(part, &encoded[at..]));
    }
    encoded.into()
}

pub(crate) fn decode(name: Name, first: u32, encoded: &[u8]) -> Result<Vec<Entry>, Corrupt> {
    let (entries, []) = encoded.as_chunks::<ENTRY_BYTES>() else { return Err(Corrupt("an index is cut short")) };
    let entry = |(part, encoded): (u32, &[u8; ENTRY_BYTES])| {
        let (mut fields, mut checksum) = encoded.split_at(ENTRY_BYTES - 8);
        if name.checksum(part, fields) != checksum.get_u64_le() {
            return Err(Corrupt("an index entry fails its checksum"));
        }
        Ok(Entry { start: fields.get_u64_le(), bytes: fields.get_u64_le(), rows: fields.get_u64_le() })
    };
    (first..).zip(entries).map(entry).collect()
}
