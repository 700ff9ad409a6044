//! How a task can be cut into pieces, so that many workers share its rebuild.
//!
//! A *piece* runs its stage's body on a share of the task's input. Each row of that input goes to exactly one piece, and
//! the outputs of all the pieces together stand in for the task's, partition by partition. The cut is fixed with the
//! stage's definition, so a piece's number means the same rows to every owner and every reader.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Task;

/// Each piece costs every reader of the task one more request.
const MOST_PIECES: u32 = 16;

/// The number of a piece of a task, or `None` for the whole task.
pub type Piece = Option<u32>;

/// The one way in which a task may be cut. The default is not at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Division {
    /// Either 0 or at least 2.
    pub pieces: u32,
    /// How many extents, ranges of hashes or producers there are to share out.
    pub units: u32,
    /// One bit for each read that is shared out. Every piece gets all of the other reads.
    pub reads: u64,
    /// Whether those reads are shared out by producer, and not by partition.
    pub by_producers: bool,
}

impl Division {
    /// `reads` are the positions of the reads that are shared out. `width` is how many of the stage's tasks run at once.
    /// A task has no more pieces than that, so one that kills workers can kill no more of them for being cut.
    pub fn new(units: u32, reads: impl IntoIterator<Item = usize>, by_producers: bool, width: u32) -> Self {
        let pieces = units.min(width).min(MOST_PIECES);
        match reads.into_iter().try_fold(0, |bits, read| Some(bits | 1u64.checked_shl(read as u32)?)) {
            Some(reads) if pieces > 1 => Self { pieces, units, reads, by_producers },
            _ => Self::default(),
        }
    }

    pub fn shares_out(self, read: usize) -> bool {
        self.reads.checked_shr(read as u32).is_some_and(|bits| bits & 1 == 1)
    }

    /// Returns the units that belong to the piece.
    pub fn units_of(self, piece: Piece) -> Range<u32> {
        let edge = |piece: u32| (u64::from(self.units) * u64::from(piece) / u64::from(self.pieces)) as u32;
        piece.map_or(0..self.units, |piece| edge(piece)..edge(piece + 1))
    }
}

impl Task {
    /// Returns the task with only the piece's share of its reads. The splits are opaque here, so the worker narrows those.
    #[must_use]
    pub fn narrowed_to(mut self, piece: Piece) -> Self {
        if piece.is_none() {
            return self;
        }
        let (division, units) = (self.division, self.division.units_of(piece));
        for (_, read) in self.reads.iter_mut().enumerate().filter(|(position, _)| division.shares_out(*position)) {
            let range = if division.by_producers { &mut read.producers } else { &mut read.partitions };
            let each = range.len() as u32 / division.units;
            *range = range.start + units.start * each..range.start + units.end * each;
        }
        Self { scan_key: None, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Read;

    #[test]
    fn pieces_share_out_each_partition_once_and_keep_equal_hashes_together() {
        let reads = [10..15, 40..60, 0..3].map(|partitions| Read { producers: 0..9, partitions }).to_vec();
        let task = Task { reads, division: Division::new(5, [0, 1], false, 3), ..Task::default() };
        let partitions =
            |piece| Vec::from_iter(task.clone().narrowed_to(piece).reads.into_iter().map(|it| it.partitions));
        assert_eq!(partitions(Some(0)), [10..11, 40..44, 0..3]);
        assert_eq!(partitions(Some(1)), [11..13, 44..52, 0..3]);
        assert_eq!(partitions(Some(2)), [13..15, 52..60, 0..3]);
    }

    #[test]
    fn a_task_stays_whole_if_it_has_one_unit_or_too_many_reads() {
        assert_eq!([Division::new(1, [0], false, 8), Division::new(8, [64], false, 8)], [Division::default(); 2]);
    }
}
