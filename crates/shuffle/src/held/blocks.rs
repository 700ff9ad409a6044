//! The blocks of one output, and where each lies. Nothing is kept for a partition that has no rows.

use std::io;
use std::ops::Range;

use super::segments::{Segments, Stored};
use crate::format::index::{ENTRY_BYTES, Entry};

/// Blocks are put away in runs of about this size, each in one allocation or one write.
const SEGMENT_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug)]
struct Placed {
    partition: u32,
    segment: u32,
    /// Within the segment.
    start: u32,
    bytes: u32,
    /// The bytes and the rows of the output up to the end of this block. Until the list is sorted, just its own rows.
    end: u64,
    rows: u64,
}

/// Takes blocks in any order of partitions.
pub(crate) struct Blocks {
    segments: Segments,
    /// The next segment.
    open: Vec<u8>,
    placed: Vec<Placed>,
}

/// The blocks in the order of the output.
pub(super) struct Directory {
    partitions: u32,
    placed: Vec<Placed>,
}

impl Blocks {
    pub(super) fn new(segments: Segments) -> Self {
        Self { segments, open: Vec::new(), placed: Vec::new() }
    }

    /// `write` appends the block. Returns its length. May block on the disk.
    pub fn push(&mut self, partition: u32, rows: u32, write: impl FnOnce(&mut Vec<u8>)) -> io::Result<usize> {
        let start = self.open.len();
        write(&mut self.open);
        let (segment, bytes) = (self.segments.count() as u32, self.open.len() - start);
        let rows = rows.into();
        self.placed.push(Placed { partition, segment, start: start as u32, bytes: bytes as u32, end: 0, rows });
        if self.open.len() >= SEGMENT_BYTES {
            self.flush()?;
        }
        Ok(bytes)
    }

    /// Must follow the last block. May block on the disk.
    pub fn flush(&mut self) -> io::Result<()> {
        if !self.open.is_empty() {
            self.segments.push(&self.open)?;
            self.open.clear();
        }
        Ok(())
    }

    pub fn disk_bytes(&self) -> u64 {
        self.segments.disk_bytes()
    }

    pub(super) fn close(self, partitions: u32) -> (Directory, Segments) {
        let Self { mut segments, open, mut placed } = self;
        assert!(open.is_empty(), "the blocks were not flushed");
        segments.close();
        placed.sort_by_key(|block| block.partition);
        placed.shrink_to_fit();
        let (mut end, mut rows) = (0, 0);
        for block in &mut placed {
            (end, rows) = (end + u64::from(block.bytes), rows + block.rows);
            (block.end, block.rows) = (end, rows);
        }
        (Directory { partitions, placed }, segments)
    }
}

impl Directory {
    pub fn partitions(&self) -> u32 {
        self.partitions
    }

    /// Of all blocks.
    pub fn bytes(&self) -> u64 {
        self.before(self.placed.len()).0
    }

    /// The output's index, which is never stored in memory.
    pub fn entries(&self, partitions: Range<u32>) -> impl Iterator<Item = Entry> {
        let mut next = self.first_of(partitions.start);
        partitions.map(move |partition| {
            let (start, rows_before) = self.before(next);
            next += self.placed[next..].iter().take_while(|block| block.partition == partition).count();
            let (end, rows) = self.before(next);
            Entry { start: self.index_bytes() + start, bytes: end - start, rows: rows - rows_before }
        })
    }

    /// The blocks that hold these bytes of the output, which begin in `partition`.
    pub fn locate(&self, partition: u32, bytes: Range<u64>, segments: &Segments) -> Vec<Stored> {
        let (start, end) = (bytes.start - self.index_bytes(), bytes.end - self.index_bytes());
        let first = search_near(&self.placed, self.first_of(partition), |block| block.end <= start);
        let blocks =
            self.placed[first..].iter().take_while(|block| start < end && block.end - u64::from(block.bytes) < end);
        let mut runs: Vec<(u32, Range<usize>)> = Vec::new();
        for block in blocks {
            let bytes = block.start as usize..block.start as usize + block.bytes as usize;
            match runs.last_mut() {
                Some((segment, run)) if (*segment, run.end) == (block.segment, bytes.start) => run.end = bytes.end,
                _ => runs.push((block.segment, bytes)),
            }
        }
        runs.into_iter().map(|(segment, bytes)| segments.slice(segment as usize, bytes)).collect()
    }

    /// Or where it would be. Hashed rows are spread evenly, so that is nearly known.
    fn first_of(&self, partition: u32) -> usize {
        let guess = self.placed.len() as u64 * u64::from(partition) / u64::from(self.partitions.max(1));
        search_near(&self.placed, guess as usize, |block| block.partition < partition)
    }

    pub fn index_bytes(&self) -> u64 {
        u64::from(self.partitions) * ENTRY_BYTES as u64
    }

    /// The bytes and the rows before a block.
    fn before(&self, block: usize) -> (u64, u64) {
        self.placed[..block].last().map_or((0, 0), |last| (last.end, last.rows))
    }
}

/// `partition_point`, by steps that double from `guess`. A holder looks into thousands of lists for one request, none of
/// them in the processor's cache, and each step of a binary search would miss it.
fn search_near<T>(items: &[T], guess: usize, is_before: impl Fn(&T) -> bool) -> usize {
    let (mut low, mut high, mut step) = (guess.min(items.len()), guess.min(items.len()), 1);
    while low > 0 && !is_before(&items[low - 1]) {
        (low, high, step) = (low.saturating_sub(step), low - 1, 2 * step);
    }
    while high < items.len() && is_before(&items[high]) {
        (low, high, step) = (high + 1, items.len().min(high + step), 2 * step);
    }
    low + items[low..high].partition_point(is_before)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_search_ends_at_the_same_place_from_any_guess() {
        let items: Vec<usize> = (0..40).map(|item| item * item / 90).collect();
        for (wanted, guess) in (0..19).flat_map(|wanted| (0..43).map(move |guess| (wanted, guess))) {
            let is_before = |item: &usize| *item < wanted;
            assert_eq!(super::search_near(&items, guess, is_before), items.partition_point(is_before));
        }
    }
}
