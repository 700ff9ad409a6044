//! A slice: the share of a large row group that one task reads, where a table has too few row groups for all cores.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A row group is decoded in blocks of this many rows. That makes one block of most writers' row groups, and bounds
/// what is decoded at once from a huge one.
pub const BLOCK_ROWS: usize = 1 << 17;

/// The parts `start..end` of a row group that is cut into `of` parts.
///
/// It is a fraction and no range of rows, since a planner may only guess how many rows there are. However many they
/// turn out to be, the slices of one cut hold each of them once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slice {
    start: u16,
    end: u16,
    of: u16,
}

impl Slice {
    pub const WHOLE: Self = Self { start: 0, end: 1, of: 1 };
    /// Bounds the work for a file whose metadata claims absurdly many rows.
    const MOST_PARTS: u64 = 256;

    /// Cuts a row group of about so many rows into slices of one block each.
    pub fn cut(rows: u64) -> impl Iterator<Item = Self> {
        let of = rows.div_ceil(BLOCK_ROWS as u64).clamp(1, Self::MOST_PARTS) as u16;
        (0..of).map(move |start| Self { start, end: start + 1, of })
    }

    /// Both as one, if `next` starts where this one ends.
    pub fn followed_by(self, next: Self) -> Option<Self> {
        let both = if self.start == 0 && next.end == next.of { Self::WHOLE } else { Self { end: next.end, ..self } };
        ((self.end, self.of) == (next.start, next.of)).then_some(both)
    }

    /// Its share of so many blocks, rows or bytes.
    pub fn share_of(self, all: u64) -> Range<u64> {
        let edge = |part: u16| (u128::from(all) * u128::from(part) / u128::from(self.of)) as u64;
        if self == Self::WHOLE { 0..all } else { edge(self.start)..edge(self.end) }
    }

    /// The size of that share.
    pub fn size_of(self, all: u64) -> u64 {
        let share = self.share_of(all);
        share.end - share.start
    }

    /// The numbers of its blocks, in a row group of so many rows. There may be none.
    pub fn blocks(self, rows: u64) -> Range<usize> {
        let blocks = self.share_of(rows.div_ceil(BLOCK_ROWS as u64));
        blocks.start as usize..blocks.end as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_hold_each_block_once_however_wrong_the_guess_was() {
        let counts = [0, 1, 131_072, 131_073, 1_000_000, 50_000_000];
        for (guess, rows) in counts.into_iter().chain([u64::MAX]).flat_map(|guess| counts.map(|rows| (guess, rows))) {
            assert!(Slice::cut(guess).flat_map(|slice| slice.blocks(rows)).eq(Slice::WHOLE.blocks(rows)));
            assert_eq!(Slice::cut(guess).reduce(|all, next| all.followed_by(next).unwrap()), Some(Slice::WHOLE));
        }
    }
}
