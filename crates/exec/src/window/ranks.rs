//! Functions of a row's position in its partition.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Float64Array, UInt64Array};
use datafusion::common::Result;

use super::chunk::{Chunk, Piece};
use super::cutter::{Needs, Together};
use super::function::Function;

#[derive(Clone, Copy)]
pub enum Rank {
    RowNumber,
    WithGaps,
    Dense,
    /// `percent_rank`
    ShareBefore,
    /// `cume_dist`
    ShareSoFar,
}

pub struct Ranking {
    rank: Rank,
    /// How many rows of the latest partition have been seen, and the rank of the last.
    rows: u64,
    last: u64,
}

impl Ranking {
    pub fn new(rank: Rank) -> Self {
        Self { rank, rows: 0, last: 0 }
    }

    fn row_numbers(&mut self, chunk: &Chunk) -> ArrayRef {
        let mut numbers = Vec::with_capacity(chunk.own.len());
        for piece in &chunk.pieces {
            let before = if piece.continues() { self.rows } else { 0 };
            self.rows = before + piece.own.len() as u64;
            numbers.extend(before + 1..self.rows + 1);
        }
        Arc::new(UInt64Array::from(numbers))
    }

    /// New peers get the rank after the one that `used` gives.
    fn ranks(&mut self, chunk: &Chunk, used: impl Fn(&Self) -> u64) -> Result<ArrayRef> {
        let mut ranks = Vec::with_capacity(chunk.own.len());
        let starts_among_peers = chunk.starts_among_peers()?;
        chunk.for_each_run(|piece, peers| {
            if peers.start == piece.visible.start {
                (self.rows, self.last) = (0, 0);
            }
            if peers.start > chunk.own.start || !starts_among_peers {
                self.last = used(self) + 1;
            }
            self.rows += peers.len() as u64;
            ranks.extend(repeat_n(self.last, peers.len()));
        })?;
        Ok(Arc::new(UInt64Array::from(ranks)))
    }
}

impl Function for Ranking {
    fn needs(&self) -> Needs {
        Needs::whole(match self.rank {
            Rank::RowNumber | Rank::WithGaps | Rank::Dense => Together::Nothing,
            Rank::ShareBefore | Rank::ShareSoFar => Together::Partitions,
        })
    }

    fn evaluate(&mut self, chunk: &Chunk) -> Result<ArrayRef> {
        match self.rank {
            Rank::RowNumber => Ok(self.row_numbers(chunk)),
            Rank::WithGaps => self.ranks(chunk, |seen| seen.rows),
            Rank::Dense => self.ranks(chunk, |seen| seen.last),
            Rank::ShareBefore => shares(chunk, |all, peers| (peers.start - all.start, (all.len() - 1).max(1))),
            Rank::ShareSoFar => shares(chunk, |all, peers| (peers.end - all.start, all.len())),
        }
    }
}

/// `fraction` is given a partition and some peers in it.
fn shares(chunk: &Chunk, fraction: impl Fn(&Range<usize>, &Range<usize>) -> (usize, usize)) -> Result<ArrayRef> {
    let mut shares = Vec::with_capacity(chunk.own.len());
    chunk.for_each_run(|piece, peers| {
        let (part, whole) = fraction(&piece.own, &peers);
        shares.extend(repeat_n(part as f64 / whole as f64, peers.len()));
    })?;
    Ok(Arc::new(Float64Array::from(shares)))
}

/// `ntile`. Where the rows don't divide evenly, the first tiles get one more.
pub struct Tiles(pub usize);

impl Function for Tiles {
    fn needs(&self) -> Needs {
        Needs::whole(Together::Partitions)
    }

    fn evaluate(&mut self, chunk: &Chunk) -> Result<ArrayRef> {
        let mut tiles = Vec::with_capacity(chunk.own.len());
        for Piece { own, .. } in &chunk.pieces {
            let (size, larger) = (own.len() / self.0, own.len() % self.0);
            for tile in 1..=self.0.min(own.len()) {
                tiles.extend(repeat_n(tile as u64, size + usize::from(tile <= larger)));
            }
        }
        Ok(Arc::new(UInt64Array::from(tiles)))
    }
}
