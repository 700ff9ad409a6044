//! A block: some rows of one partition, which say where they belong and prove that they are intact.

use bytes::{Buf, BufMut, Bytes};

use super::{ALIGNMENT, Name, buffers};
use crate::Corrupt;

pub(crate) const HEADER_BYTES: usize = 48;
/// LZ4 cannot expand its input by more than this, so a header that claims more lies.
const MAX_EXPANSION: u64 = 256;

/// Follows the checksum, which covers the rest of the block and is seeded by the output's name and the partition.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    pub fingerprint: u64,
    /// Of this block, from the start of its partition.
    pub offset: u64,
    pub rows: u64,
    pub stored_bytes: u64,
    /// Larger than `stored_bytes` if the body is compressed.
    pub plain_bytes: u64,
}

/// A block whose checksum holds.
#[derive(Clone, Debug)]
pub(crate) struct Block {
    pub header: Header,
    stored: Bytes,
}

/// The columns of a block that has no position yet.
pub(crate) struct Draft<'a> {
    pub(super) body: &'a [u8],
    pub(super) fingerprint: u64,
    pub rows: u64,
    /// What a reader needs to hold the rows.
    pub arrow_bytes: u64,
}

impl Draft<'_> {
    pub fn plain_bytes(&self) -> usize {
        self.body.len()
    }

    /// With `compress`, the body is compressed if that saves at least a quarter.
    pub fn encode(&self, name: Name, partition: u32, offset: u64, compress: bool) -> Bytes {
        let compressed = compress.then(|| lz4_flex::block::compress(self.body));
        let stored = compressed.as_deref().filter(|it| it.len() < self.body.len() / 4 * 3).unwrap_or(self.body);
        let mut bytes = Vec::with_capacity((HEADER_BYTES + stored.len()).next_multiple_of(ALIGNMENT));
        for field in [0, self.fingerprint, offset, self.rows, stored.len() as u64, self.body.len() as u64] {
            bytes.put_u64_le(field);
        }
        bytes.put_slice(stored);
        buffers::pad(&mut bytes);
        let checksum = name.checksum(partition, &bytes[8..]);
        bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        bytes.into()
    }
}

impl Header {
    fn read(mut bytes: &[u8]) -> Option<Self> {
        bytes = bytes.get(8..HEADER_BYTES)?;
        let [fingerprint, offset, rows, stored_bytes, plain_bytes] = std::array::from_fn(|_| bytes.get_u64_le());
        Some(Self { fingerprint, offset, rows, stored_bytes, plain_bytes })
    }

    /// With the header and the padding.
    pub fn block_bytes(&self) -> u64 {
        self.stored_bytes.saturating_add((HEADER_BYTES + ALIGNMENT - 1) as u64) & !(ALIGNMENT as u64 - 1)
    }
}

/// The length that the block at the start of `bytes` claims to have.
pub(crate) fn declared_bytes(bytes: &[u8]) -> Option<u64> {
    Header::read(bytes).map(|header| header.block_bytes())
}

impl Block {
    /// Takes the first block off `from`. It must be the one at `offset` in this partition of this output.
    pub fn take(from: &mut Bytes, name: Name, partition: u32, offset: u64) -> Result<Self, Corrupt> {
        let header = Header::read(from).filter(|header| header.block_bytes() <= from.len() as u64);
        let header = header.ok_or(Corrupt("a block is cut short"))?;
        let mut bytes = from.split_to(header.block_bytes() as usize);
        if bytes.get_u64_le() != name.checksum(partition, &bytes) {
            return Err(Corrupt("a block fails its checksum"));
        }
        if header.offset != offset {
            return Err(Corrupt("a block is out of place"));
        }
        let body = HEADER_BYTES - 8;
        Ok(Self { header, stored: bytes.slice(body..body + header.stored_bytes as usize) })
    }

    pub(super) fn body(&self) -> Result<Bytes, Corrupt> {
        let Header { stored_bytes, plain_bytes, .. } = self.header;
        if plain_bytes == stored_bytes {
            return Ok(self.stored.clone());
        }
        let plausible = plain_bytes <= stored_bytes * MAX_EXPANSION;
        let plain = plausible.then(|| lz4_flex::block::decompress(&self.stored, plain_bytes as usize).ok()).flatten();
        plain.map(Bytes::from).ok_or(Corrupt("a block does not decompress"))
    }
}
