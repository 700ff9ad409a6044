//! Functions of a row's position in its partition.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Float64Array, UInt64Array};
use datafusion::common::Result;
use datafusion::execution::TaskContext;

use super::chunk::{Chunk, Piece};
use super::cutter::{Needs, Together};
use super::function::{Function, Summary};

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
    /// Of a partition that comes in several chunks although its size matters.
    expected_rows: Option<usize>,
}

impl Ranking {
    pub fn new(rank: Rank) -> Self {
        Self { rank, rows: 0, last: 0, expected_rows: None }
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

    /// Gives each row `count` of the rows so far, over `whole`.
    fn shares_of(&mut self, chunk: &Chunk, whole: usize, count: impl Fn(&Self) -> u64) -> Result<ArrayRef> {
        let counts = self.walk(chunk, |seen| seen.rows, count)?;
        Ok(Arc::new(Float64Array::from_iter_values(counts.into_iter().map(|count| count as f64 / whole as f64))))
    }

    /// New peers get the rank after the one that `used` gives.
    fn ranks(&mut self, chunk: &Chunk, used: impl Fn(&Self) -> u64) -> Result<ArrayRef> {
        Ok(Arc::new(UInt64Array::from(self.walk(chunk, used, |seen| seen.last)?)))
    }

    /// Gives each run of peers its `value`, once they have been counted and ranked.
    fn walk(&mut self, chunk: &Chunk, used: impl Fn(&Self) -> u64, value: impl Fn(&Self) -> u64) -> Result<Vec<u64>> {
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
            ranks.extend(repeat_n(value(self), peers.len()));
        })?;
        Ok(ranks)
    }
}

impl Function for Ranking {
    fn needs(&self) -> Needs {
        Needs::whole(match (self.rank, self.expected_rows) {
            (Rank::ShareBefore | Rank::ShareSoFar, None) => Together::Partitions,
            (Rank::ShareSoFar, Some(_)) => Together::Peers,
            _ => Together::Nothing,
        })
    }

    fn evaluate(&mut self, chunk: &Chunk) -> Result<ArrayRef> {
        match (self.rank, self.expected_rows) {
            (Rank::RowNumber, _) => Ok(self.row_numbers(chunk)),
            (Rank::WithGaps, _) => self.ranks(chunk, |seen| seen.rows),
            (Rank::Dense, _) => self.ranks(chunk, |seen| seen.last),
            (Rank::ShareBefore, None) => shares(chunk, |all, peers| (peers.start - all.start, (all.len() - 1).max(1))),
            (Rank::ShareSoFar, None) => shares(chunk, |all, peers| (peers.end - all.start, all.len())),
            (Rank::ShareBefore, Some(all)) => self.shares_of(chunk, (all - 1).max(1), |seen| seen.last - 1),
            (Rank::ShareSoFar, Some(all)) => self.shares_of(chunk, all, |seen| seen.rows),
        }
    }

    fn summary(&self) -> Option<Summary> {
        Some(if self.expected_rows.is_none() { Summary::Count } else { Summary::OneValue })
    }

    fn expect_rows(&mut self, rows: Option<usize>, _: &TaskContext) -> Result<()> {
        self.expected_rows = rows;
        Ok(())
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
pub struct Tiles {
    tiles: usize,
    /// The rows that are yet to come of a partition that comes in several chunks, by their numbers.
    expected: Option<Range<usize>>,
}

impl Tiles {
    pub fn new(tiles: usize) -> Self {
        Self { tiles, expected: None }
    }

    /// Of some rows of a partition of `all`.
    fn append(&self, mut rows: Range<usize>, all: usize, tiles: &mut Vec<u64>) {
        let (size, larger) = (all / self.tiles, all % self.tiles);
        let start_of = |tile: usize| tile * size + tile.min(larger);
        let mut tile = match rows.start.checked_sub(start_of(larger)) {
            Some(beyond) => larger + beyond / size,
            None => rows.start / (size + 1),
        };
        while !rows.is_empty() {
            tile += 1;
            let end = start_of(tile).min(rows.end);
            tiles.extend(repeat_n(tile as u64, end - rows.start));
            rows.start = end;
        }
    }
}

impl Function for Tiles {
    fn needs(&self) -> Needs {
        Needs::whole(if self.expected.is_none() { Together::Partitions } else { Together::Nothing })
    }

    fn evaluate(&mut self, chunk: &Chunk) -> Result<ArrayRef> {
        let mut tiles = Vec::with_capacity(chunk.own.len());
        for Piece { own, .. } in &chunk.pieces {
            let Range { start, end: all } = self.expected.clone().unwrap_or(0..own.len());
            self.append(start..start + own.len(), all, &mut tiles);
            self.expected.iter_mut().for_each(|expected| expected.start += own.len());
        }
        Ok(Arc::new(UInt64Array::from(tiles)))
    }

    fn summary(&self) -> Option<Summary> {
        Some(Summary::Count)
    }

    fn expect_rows(&mut self, rows: Option<usize>, _: &TaskContext) -> Result<()> {
        self.expected = rows.map(|rows| 0..rows);
        Ok(())
    }
}
