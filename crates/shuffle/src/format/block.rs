//! A block: some rows of one partition, which prove that they are intact and where they belong.

use bytes::{Buf, BufMut, Bytes};

use super::{BLOCK_ROWS, Name};
use crate::Corrupt;

pub(crate) const HEADER_BYTES: usize = 24;
/// LZ4 cannot expand its input by more than this, so a header that claims more lies.
const MAX_EXPANSION: u64 = 256;

/// Follows the checksum, which covers the rest of the block, the output's name, the partition and the offset in that.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    pub fingerprint: u32,
    pub rows: u32,
    pub stored_bytes: u32,
    /// Larger than `stored_bytes` if the body is compressed.
    pub plain_bytes: u32,
}

/// A block whose checksum holds.
#[derive(Clone, Debug)]
pub(crate) struct Block {
    pub header: Header,
    stored: Bytes,
}

/// The encoded columns of some rows.
#[derive(Clone, Copy)]
pub struct Body<'a> {
    pub rows: u32,
    /// Fewer than 4 GiB.
    pub bytes: &'a [u8],
}

/// The rows of a block that has no position yet.
pub struct Draft<'a> {
    pub partition: u32,
    pub body: Body<'a>,
    /// What a reader needs to hold the rows.
    pub arrow_bytes: u64,
    pub(super) fingerprint: u32,
}

impl Draft<'_> {
    /// Appends the block. With `compress`, the body is compressed if that saves at least a quarter.
    pub(crate) fn encode(&self, name: Name, offset: u64, compress: bool, out: &mut Vec<u8>) {
        let (start, plain) = (out.len(), self.body.bytes);
        out.resize(start + HEADER_BYTES, 0);
        let compressed = compress.then(|| lz4_flex::block::compress(plain));
        let stored = compressed.as_deref().filter(|it| it.len() < plain.len() / 4 * 3).unwrap_or(plain);
        out.put_slice(stored);
        let (checksum, rest) = out[start..].split_at_mut(8);
        let mut header = &mut rest[..];
        for field in [self.fingerprint, self.body.rows, stored.len() as u32, plain.len() as u32] {
            header.put_u32_le(field);
        }
        checksum.copy_from_slice(&seal(name, self.partition, offset, rest).to_le_bytes());
    }
}

fn seal(name: Name, partition: u32, offset: u64, bytes: &[u8]) -> u64 {
    name.checksum(partition, bytes).wrapping_add(offset.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

impl Header {
    fn read(mut bytes: &[u8]) -> Option<Self> {
        bytes = bytes.get(8..HEADER_BYTES)?;
        let [fingerprint, rows, stored_bytes, plain_bytes] = std::array::from_fn(|_| bytes.get_u32_le());
        Some(Self { fingerprint, rows, stored_bytes, plain_bytes })
    }

    /// With the header.
    pub fn block_bytes(&self) -> u64 {
        u64::from(self.stored_bytes) + HEADER_BYTES as u64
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
        let mut stored = from.split_to(header.block_bytes() as usize);
        if stored.get_u64_le() != seal(name, partition, offset, &stored) {
            return Err(Corrupt("a block fails its checksum"));
        }
        let plausible = u64::from(header.plain_bytes) <= u64::from(header.stored_bytes) * MAX_EXPANSION;
        if !plausible || !(1..=BLOCK_ROWS).contains(&(header.rows as usize)) {
            return Err(Corrupt("a block has an impossible size"));
        }
        stored.advance(HEADER_BYTES - 8);
        Ok(Self { header, stored })
    }

    /// How much room [`Self::body`] takes.
    pub(super) fn unpacked_bytes(&self) -> usize {
        if self.header.plain_bytes == self.header.stored_bytes { 0 } else { self.header.plain_bytes as usize }
    }

    /// Decompresses it, if need be, into the start of `room`, which it takes off that.
    pub(super) fn body<'a>(&'a self, room: &mut &'a mut [u8]) -> Result<Body<'a>, Corrupt> {
        let (rows, plain) = (self.header.rows, room.split_off_mut(..self.unpacked_bytes()).expect("room was made"));
        if plain.is_empty() {
            return Ok(Body { rows, bytes: &self.stored });
        }
        match lz4_flex::block::decompress_into(&self.stored, plain) {
            Ok(length) if length == plain.len() => Ok(Body { rows, bytes: plain }),
            _ => Err(Corrupt("a block does not decompress")),
        }
    }
}
