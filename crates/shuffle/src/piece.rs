//! What a reader asks for, and what it gets: the next piece of an output, from whichever place has it.
//!
//! A piece is bounded, and arrives whole before any of its rows are passed on. So a request can be abandoned or sent
//! elsewhere at any moment, and only a partition too large for one piece can ever be left half read.

use bytes::Bytes;
use holdfast_protocol::QueryId;
pub(crate) use holdfast_scheduler::reader::Want;
use serde::{Deserialize, Serialize};

use crate::Corrupt;
use crate::format::block::Block;
use crate::format::index::Entry;
use crate::format::{Name, index};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Limits {
    /// No further partition is begun beyond this.
    pub enough_bytes: u64,
    /// A partition is cut only if it alone is larger than this.
    pub most_bytes: u64,
}

impl Limits {
    /// Those of `entries` that one piece touches, and how many bytes it takes from `offset` in the first.
    pub fn extent(self, mut entries: impl Iterator<Item = Entry>, offset: u64) -> (Vec<Entry>, u64) {
        let mut touched = Vec::from_iter(entries.next());
        let mut bytes = touched.first().map_or(0, |first| first.bytes.saturating_sub(offset));
        if bytes > self.most_bytes {
            return (touched, self.most_bytes);
        }
        for entry in entries {
            if entry.bytes > 0 && bytes.saturating_add(entry.bytes) > self.enough_bytes {
                break;
            }
            bytes += entry.bytes;
            touched.push(entry);
        }
        (touched, bytes)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    pub query: QueryId,
    pub wants: Vec<Want>,
    pub limits: Limits,
}

#[derive(Clone, Debug)]
pub(crate) enum Answer {
    Piece(Piece),
    Lost,
}

#[derive(Clone, Debug)]
pub(crate) struct Piece {
    /// The entries of the partitions that it touches.
    pub index: Bytes,
    /// Each holds whole blocks.
    pub chunks: Vec<Bytes>,
}

impl Answer {
    pub fn bytes(&self) -> u64 {
        if let Self::Piece(piece) = self { piece.bytes() } else { 0 }
    }
}

impl Piece {
    pub fn bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.len() as u64).sum()
    }

    /// Checks that this is exactly what comes next for `want`, and only then moves `want` past it.
    pub fn verify(&self, name: Name, want: &mut Want) -> Result<Vec<Block>, Corrupt> {
        let entries = index::decode(name, want.partitions.start, &self.index)?;
        let mut chunks = self.chunks.iter().filter(|chunk| !chunk.is_empty()).cloned();
        let (mut next, mut blocks, mut chunk) = (want.clone(), Vec::new(), chunks.next());
        for entry in entries.iter().take(want.partitions.len()) {
            while let Some(bytes) = chunk.as_mut().filter(|_| next.offset < entry.bytes) {
                let block = Block::take(bytes, name, next.partitions.start, next.offset)?;
                next.offset += block.header.block_bytes();
                next.rows = next.rows.saturating_add(block.header.rows.into());
                blocks.push(block);
                if bytes.is_empty() {
                    chunk = chunks.next();
                }
            }
            if next.offset < entry.bytes {
                break;
            }
            if (next.offset, next.rows) != (entry.bytes, entry.rows) {
                return Err(Corrupt("a partition does not add up to its index entry"));
            }
            (next.partitions.start, next.offset, next.rows) = (next.partitions.start + 1, 0, 0);
        }
        if next == *want {
            return Err(Corrupt("a piece is empty"));
        }
        *want = next;
        Ok(blocks)
    }
}
