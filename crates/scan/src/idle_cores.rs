//! Has a worker's idle cores decompress the columns that a scan has fetched and not yet begun on.
//!
//! A task has one core, and a row group is not divided among tasks. So cores idle beside a table of few row groups, and
//! beside the last tasks of any scan. Decompressing is about half of a scan's work, and no row depends on who does it.
//! journal/idle-cores.md has the measurements.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::sync::{Arc, Weak};

use holdfast_sharing::Ticket;
use holdfast_store::gate::Gate;
use parking_lot::Mutex;

use crate::parquet::decoder::PagesAhead;
use crate::parquet::row_group::RowGroupReader;

/// Does one piece of work, and says whether there was any.
pub type SpareWork = Arc<dyn Fn() -> bool + Send + Sync>;

pub trait IdleCores: Debug + Send + Sync {
    /// Has up to `most` idle cores call `work` again and again, until it says no or something else wants their core. The
    /// time is charged to `ticket`.
    fn lend(&self, ticket: &Ticket, most: usize, work: SpareWork);
}

/// The columns of one scan that wait to be decompressed.
pub(crate) struct Backlog {
    columns: Mutex<VecDeque<Weak<PagesAhead>>>,
    /// Their pages take spare memory of that for prefetching.
    room: Arc<Gate>,
}

impl Backlog {
    pub fn new(room: Arc<Gate>) -> Arc<Self> {
        Arc::new(Self { columns: Mutex::default(), room })
    }

    /// The task mostly starts with a row group's first column, so other cores start with its last.
    pub fn add(&self, reader: &mut RowGroupReader) {
        let shared = reader.share_pages();
        let mut columns = self.columns.lock();
        columns.retain(|column| column.strong_count() > 0);
        columns.extend(shared.into_iter().rev());
    }

    pub fn offer(self: &Arc<Self>, cores: &dyn IdleCores, ticket: &Ticket) {
        let (waiting, backlog) = (self.columns.lock().len(), self.clone());
        if waiting > 0 {
            cores.lend(ticket, waiting, Arc::new(move || backlog.decompress_next()));
        }
    }

    fn decompress_next(&self) -> bool {
        let Some(next) = self.columns.lock().pop_front() else { return false };
        if let Some(column) = next.upgrade()
            && let Some(room) = self.room.acquire_spare(column.bytes)
        {
            column.decompress(room);
        }
        true
    }
}
