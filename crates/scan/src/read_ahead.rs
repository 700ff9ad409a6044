//! Fetches into a query's stash for tasks that have yet to be launched, whenever nothing else wants the link.
//!
//! It is only ever a guess. A task finds the columns there, or on their way, or fetches them itself; and an error is left
//! for that task to meet.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use holdfast_tables::footer::RowGroup;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::parquet::row_group::{OpenFile, Wanted};
use crate::prefetch::{PREFETCH_FOOTERS, PREFETCH_ROW_GROUPS, Scan};
use crate::skipping::strategy::Strategy;
use crate::{CachePeers, ScanExec, ScanReader};

/// A small part of the time that the requests in flight take.
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// Room comes only as tasks take their columns, which may be minutes away.
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(50);

/// A scan over the splits of several tasks.
pub struct ExpectedScan {
    pub exec: ScanExec,
    /// For each split, the affinity and the cache peers of its task.
    pub tasks: Vec<(u64, CachePeers)>,
}

/// Dropping it stops it.
pub struct ReadAhead {
    moved: Arc<Mutex<HashSet<u64>>>,
    _driver: AbortOnDropHandle<()>,
}

impl ReadAhead {
    /// The scans come from `reader`, which has the query's stash and a ticket for nothing else.
    pub fn start(reader: &ScanReader, scans: Vec<ExpectedScan>) -> Self {
        reader.columns.stash().read_ahead_on(reader.columns.ticket().clone());
        let moved = Arc::new(Mutex::new(HashSet::new()));
        Self { _driver: AbortOnDropHandle::new(reader.io.spawn(drive(scans, moved.clone()))), moved }
    }

    /// The tasks with this affinity will not come.
    pub fn skip(&self, affinity: u64) {
        self.moved.lock().insert(affinity);
    }
}

struct Step {
    scan: Arc<Scan>,
    task: (u64, CachePeers),
    file: Arc<OpenFile>,
    row_group: RowGroup,
}

async fn drive(scans: Vec<ExpectedScan>, moved: Arc<Mutex<HashSet<u64>>>) {
    let mut splits = Vec::new();
    for ExpectedScan { exec, tasks } in scans {
        let scan = Scan::new(exec, 1);
        splits.extend(tasks.into_iter().enumerate().map(|(split, task)| (scan.clone(), split, task)));
    }
    stream::iter(splits)
        .map(|(scan, split, task)| steps(scan, split, task))
        .buffered(PREFETCH_FOOTERS)
        .flat_map(stream::iter)
        .filter_map(|step| step.await_turn(&moved).boxed())
        .for_each_concurrent(PREFETCH_ROW_GROUPS, |(mut wanted, columns)| async move {
            _ = wanted.load(&columns).await;
        })
        .boxed()
        .await;
}

async fn steps(scan: Arc<Scan>, split: usize, task: (u64, CachePeers)) -> Vec<Step> {
    let Ok(file) = scan.open(split).await else { return Vec::new() };
    scan.exec.reader.columns.stash().offer_footer(&file.footer);
    let row_groups = scan.row_groups(&scan.exec.splits[split], file).into_iter();
    row_groups.map(|(file, row_group)| Step { scan: scan.clone(), task: task.clone(), file, row_group }).collect()
}

impl Step {
    /// Returns the columns to fetch, once the link is idle and there is room for them.
    async fn await_turn(self, moved: &Mutex<HashSet<u64>>) -> Option<(Wanted, Vec<usize>)> {
        let ScanExec { reader, spec, .. } = &self.scan.exec;
        let (affinity, cache_peers) = self.task;
        let wanted = Wanted::new(self.file, self.row_group, &reader.columns.with_cache_peers(cache_peers));
        let missing = wanted.missing_columns();
        if missing.is_empty() || self.scan.strategist.choose(&wanted) != Strategy::default() {
            return None;
        }
        let uses: Vec<_> = missing.iter().filter_map(|&column| wanted.use_of(column, &spec.readers)).collect();
        while !moved.lock().contains(&affinity) {
            if reader.fetch_pressure().waiting_bytes > 0 {
                tokio::time::sleep(LOOK_EVERY).await;
            } else if let Some(claimed) = reader.columns.stash().claim(&uses) {
                return Some((wanted, claimed.into_iter().map(|at| missing[at]).collect()));
            } else {
                tokio::time::sleep(LOOK_FOR_ROOM_EVERY).await;
            }
        }
        None
    }
}
