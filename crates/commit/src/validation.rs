//! What must not have happened to a table for a `DELETE`, an `UPDATE` or a `MERGE` to commit.
//!
//! The statement is serialized at its commit. That is right if running it on the table as it is now would change the
//! same rows in the same way, and if its deletes still name those rows. [`checks`] lists what could break either. The
//! `catalog` crate answers them from manifests, and the simulator from a model.
//!
//! | since the snapshot that was read | without the check |
//! |---|---|
//! | A target was removed | After a compaction, deleted rows return and updated ones double |
//! | A target's deletes changed | An update is lost, a deleted row returns, or a file gets two deletion vectors |
//! | A file was added that a scan would read | Two statements insert one key, or a row escapes an update |
//! | Such a file was removed, or its deletes changed | The statement rests on a row that is gone |
//!
//! A *target* is a data file from which the statement deletes rows.

use serde::{Deserialize, Serialize};

use crate::Sabotage;

/// One of the statement's scans of the table that it changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// `None` if the table had no snapshot yet.
    pub snapshot: Option<i64>,
    /// False for a scan that only finds the rows to change. A row that it read and left alone may then go.
    pub needs_all_rows: bool,
}

/// A snapshot among the ancestors of the table's current one.
#[derive(Clone, Copy, Debug)]
pub struct Commit {
    pub snapshot: i64,
    /// Whether it has the rows of its parent in other files, which Iceberg calls `replace`.
    pub is_compaction: bool,
}

/// The statement conflicts if this has happened between two snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Check {
    pub from: Option<i64>,
    pub to: Option<i64>,
    pub conflict: Conflict,
}

/// A number is that of a [`Read`], and stands for the data files that its filter cannot rule out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conflict {
    TargetRemoved,
    TargetDeletesChanged,
    Added(usize),
    Removed(usize),
    DeletesChanged(usize),
}

/// `targets` is the snapshot in which the statement found its targets, if it has any. `ancestors` begins with the current
/// snapshot, and goes back as far as the table still shows.
pub fn checks(targets: Option<i64>, reads: &[Read], ancestors: &[Commit], sabotage: Option<Sabotage>) -> Vec<Check> {
    let (current, mut checks) = (ancestors.first().map(|commit| commit.snapshot), Vec::new());
    if targets.is_some() {
        let conflicts = [Conflict::TargetRemoved, Conflict::TargetDeletesChanged];
        checks.extend(conflicts.map(|conflict| Check { from: targets, to: current, conflict }));
    }
    for (number, read) in reads.iter().enumerate() {
        let age = ancestors.iter().position(|commit| Some(commit.snapshot) == read.snapshot);
        let spans = age.map_or(vec![(read.snapshot, current)], |age| between_compactions(&ancestors[..=age]));
        // If the snapshot is no ancestor, the table may have been rolled back, and deleted rows may have returned.
        let conflicts = [
            Some(Conflict::Added(number)),
            read.needs_all_rows.then_some(Conflict::Removed(number)),
            (read.needs_all_rows || age.is_none()).then_some(Conflict::DeletesChanged(number)),
        ];
        for (from, to) in spans {
            checks.extend(conflicts.into_iter().flatten().map(|conflict| Check { from, to, conflict }));
        }
    }
    let is_skipped = |check: &Check| cfg!(feature = "sabotage") && sabotage == Some(check.conflict.rule());
    checks.retain(|check| check.from != check.to && !is_skipped(check));
    checks
}

/// The longest spans of a history that hold no compaction. A compaction changes every file that it touches, but no row.
fn between_compactions(newest_first: &[Commit]) -> Vec<(Option<i64>, Option<i64>)> {
    let spans = newest_first.split_inclusive(|commit| commit.is_compaction);
    spans.map(|span| (span.last().map(|it| it.snapshot), span.first().map(|it| it.snapshot))).collect()
}

impl Conflict {
    fn rule(self) -> Sabotage {
        match self {
            Self::TargetRemoved => Sabotage::TargetRemoved,
            Self::TargetDeletesChanged => Sabotage::TargetDeletes,
            Self::Added(_) => Sabotage::ReadAdded,
            Self::Removed(_) => Sabotage::ReadRemoved,
            Self::DeletesChanged(_) => Sabotage::ReadDeletes,
        }
    }
}
