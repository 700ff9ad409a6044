//! Cuts the rows of a scan into groups of whole extents, each of which may become an entry.
//!
//! A delete, a compaction or the edge of a window spoils each entry that it touches, so small groups lose less. But each
//! group costs an execution of the subplan, and gives its own row for each key, so large groups cost less to make.

use std::task::{Context, Poll, ready};

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use holdfast_partials::{ExtentId, Shards, Validity};
use holdfast_plan::reuse::{LEAST_WORK, Reusable, work_of_extents};
use holdfast_plan::split::Split;
use holdfast_scan::{ExtentFacts, ScanEvent};

/// A task aims at this many groups, or at more if their work would pass the next limit.
const GROUPS_PER_TASK: u64 = 8;
const MOST_TARGET: u64 = 4 << 20;
/// An aggregate is slow on its first batch, so an execution costs as much as about 25,000 more rows. A group therefore has this
/// much work, or the next figure if a window may slide into it, or else so many extents.
const LEAST_TARGET: u64 = 1 << 20;
const LEAST_TARGET_IN_WINDOW: u64 = 384 << 10;
const ENOUGH_EXTENTS: usize = 32;
/// A group is made large enough to scan this many rows for each that it gives, so that their merging costs little.
const WORK_PER_ROW: u64 = 512;

/// Some extents that were read one after the other. Work is counted in rows.
pub struct Group {
    pub shard: u8,
    pub extents: Vec<ExtentId>,
    pub validity: Vec<Validity>,
    pub scanned_bytes: u64,
    pub work: u64,
    pub pruned_rows: u64,
    /// When the newest of its files was written, in milliseconds since 1970.
    pub modified_ms: i64,
    is_stored: bool,
}

pub struct Groups {
    shards: Shards,
    events: BoxStream<'static, Result<ScanEvent>>,
    /// For each extent that has yet to begin: its name, its work, and whether it is in a file.
    coming: std::vec::IntoIter<(ExtentId, u64, bool)>,
    /// The work of the extents that are in no group yet.
    work_left: u64,
    /// The work that a group should have, if it gives few rows.
    target: u64,
    /// A guess at the rows that the next group will give.
    expected_rows: u64,
    current: Option<Group>,
    /// Whether all rows of the current group have been given.
    is_complete: bool,
    /// The first extent of the group after a complete one.
    next: Option<Group>,
}

impl Groups {
    /// `ids` names the extents of `splits`.
    pub fn new(splits: &[Split], ids: Vec<ExtentId>, reusable: &Reusable) -> Self {
        let extents = splits.iter().flat_map(|it| work_of_extents(it).map(|work| (work, it.opened_files() > 0)));
        let coming = Vec::from_iter(ids.into_iter().zip(extents).map(|(id, (work, is_stored))| (id, work, is_stored)));
        let work = coming.iter().map(|(_, work, _)| *work).fold(0, u64::saturating_add);
        Self {
            shards: reusable.shards,
            events: stream::empty().boxed(),
            coming: coming.into_iter(),
            work_left: work,
            target: (work / GROUPS_PER_TASK).min(MOST_TARGET),
            expected_rows: reusable.groups,
            current: None,
            is_complete: false,
            next: None,
        }
    }

    /// Makes one group of all extents.
    pub fn in_one(self) -> Self {
        Self { target: u64::MAX, ..self }
    }

    pub fn read_from(&mut self, events: BoxStream<'static, Result<ScanEvent>>) {
        self.events = events;
    }

    /// Gives the rows of the current group.
    pub fn poll_rows(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<RecordBatch>>> {
        while !self.is_complete {
            match ready!(self.events.poll_next_unpin(context)?) {
                Some(ScanEvent::Rows(rows)) => return Poll::Ready(Some(Ok(rows))),
                Some(ScanEvent::Extent(facts)) => self.begin(facts),
                None => self.is_complete = true,
            }
        }
        Poll::Ready(None)
    }

    /// Takes the current group, whose result is as large as so many plain rows, and says whether another follows. `None` unless
    /// all its rows have been read.
    pub fn finish(&mut self, rows: u64) -> Option<(Group, bool)> {
        let group = self.current.take().filter(|_| self.is_complete)?;
        (self.current, self.expected_rows) = (self.next.take(), rows);
        self.is_complete = self.current.is_none();
        Some((group, self.current.is_some()))
    }

    fn begin(&mut self, ExtentFacts { validity, scanned_bytes, pruned_rows, modified_ms }: ExtentFacts) {
        let (id, work, is_stored) = self.coming.next().expect("a scan has only the extents of its splits");
        let extent = Group {
            shard: self.shards.of(id),
            extents: vec![id],
            validity,
            scanned_bytes,
            work,
            pruned_rows,
            modified_ms: modified_ms.unwrap_or(i64::MAX),
            is_stored,
        };
        if self.current.as_ref().is_some_and(|group| self.ends_before(group, &extent)) {
            (self.next, self.is_complete) = (Some(extent), true);
        } else if let Some(group) = &mut self.current {
            group.extents.push(id);
            group.validity.iter_mut().zip(extent.validity).for_each(|(own, other)| own.intersect(other));
            group.scanned_bytes += scanned_bytes;
            group.work = group.work.saturating_add(work);
            group.pruned_rows += pruned_rows;
            group.modified_ms = group.modified_ms.max(extent.modified_ms);
        } else {
            self.current = Some(extent);
        }
        self.work_left = self.work_left.saturating_sub(work);
    }

    fn ends_before(&self, group: &Group, extent: &Group) -> bool {
        let least = self.expected_rows.saturating_mul(WORK_PER_ROW).max(LEAST_WORK);
        let is_in_window = group.validity.iter().any(|validity| validity.sides() == [false, true]);
        let is_large = group.work >= if is_in_window { LEAST_TARGET_IN_WINDOW } else { LEAST_TARGET };
        let is_full = (is_large || group.extents.len() >= ENOUGH_EXTENTS)
            && group.work >= least
            && group.work.saturating_add(extent.work) > self.target;
        // A small remainder is not worth an execution, and might be too small to be kept.
        let leaves_enough = self.work_left >= least.max(group.work.min(LEAST_TARGET)) / 2;
        // The extents at the edge of a window will not serve again once it has moved, and those within it will.
        let crosses_edge = group.validity.iter().zip(&extent.validity).any(|(own, other)| own.sides() != other.sides());
        self.target < u64::MAX
            && ((is_full && leaves_enough)
                || group.is_stored != extent.is_stored
                || (crosses_edge && group.work.max(extent.work) >= (least / 32).max(LEAST_WORK)))
    }
}
