//! The pieces of broadcasts that this worker has fetched, and keeps for the workers that read through it.
//!
//! They count against the memory for outputs, and are the first to go when that is short: any can be fetched again.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use holdfast_protocol::{AttemptId, Holder, QueryId};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use super::Usage;
use crate::piece::{Piece, Want};

/// The copies of a query go once none has been wanted for this long.
pub(super) const KEEP_FOR: Duration = Duration::from_secs(10);

/// Where a piece begins: the output, the partitions that are left, and the offset in the first.
type Start = (AttemptId, [u32; 2], u64);

type Turn = Arc<tokio::sync::Mutex<()>>;

fn start(want: &Want) -> Start {
    (want.output, [want.partitions.start, want.partitions.end], want.offset)
}

pub(crate) struct Copies {
    usage: Arc<Usage>,
    queries: Mutex<HashMap<QueryId, (Arc<QueryCopies>, Instant)>>,
}

/// A fetch holds this while it lasts, so what it brings after the query has ended is freed with it.
pub(crate) struct QueryCopies {
    usage: Arc<Usage>,
    pieces: Mutex<HashMap<Start, Kept>>,
    fetches: Mutex<HashMap<(Start, usize), Turn>>,
}

struct Kept {
    piece: Piece,
    from: Holder,
    bytes: u64,
    usage: Arc<Usage>,
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.usage.memory_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Copies {
    pub(super) fn new(usage: Arc<Usage>) -> Self {
        Self { usage, queries: Mutex::default() }
    }

    pub fn of(&self, query: &QueryId) -> Arc<QueryCopies> {
        let new = || QueryCopies { usage: self.usage.clone(), pieces: Mutex::default(), fetches: Mutex::default() };
        let mut queries = self.queries.lock();
        let (copies, wanted_at) = queries.entry(query.clone()).or_insert_with(|| (Arc::new(new()), Instant::now()));
        *wanted_at = Instant::now();
        copies.clone()
    }

    pub fn remove(&self, query: &QueryId) {
        self.queries.lock().remove(query);
    }

    pub fn release_idle(&self) {
        let mut queries = self.queries.lock();
        queries.retain(|_, (copies, wanted_at)| wanted_at.elapsed() < KEEP_FOR || Arc::strong_count(copies) > 1);
    }

    pub fn clear(&self) {
        self.queries.lock().values().for_each(|(copies, _)| copies.pieces.lock().clear());
    }
}

impl QueryCopies {
    /// Returns the pieces for the first few wants, and where the first came from. `None` if the first is not here.
    pub fn get(&self, wants: &[Want], enough_bytes: u64) -> Option<(Vec<Piece>, Holder)> {
        let (pieces, mut total_bytes) = (self.pieces.lock(), 0);
        let from = pieces.get(&start(wants.first()?))?.from.clone();
        let kept = wants.iter().map_while(|want| pieces.get(&start(want)));
        let few = kept.take_while(|kept| {
            total_bytes += kept.piece.bytes();
            total_bytes <= enough_bytes.max(kept.piece.bytes())
        });
        Some((few.map(|kept| kept.piece.clone()).collect(), from))
    }

    /// Keeps a piece that has been verified, if there is room.
    pub fn keep(&self, want: &Want, piece: &Piece, from: &Holder) {
        let bytes = piece.bytes() + piece.index.len() as u64;
        if self.usage.has_room(bytes) {
            self.usage.memory_bytes.fetch_add(bytes, Relaxed);
            let kept = Kept { piece: piece.clone(), from: from.clone(), bytes, usage: self.usage.clone() };
            self.pieces.lock().insert(start(want), kept);
        }
    }

    /// Waits for those that are fetching the same piece through the same number of relays.
    ///
    /// Such a fetch waits only for fetches through fewer relays. So no waits form a cycle, even if two owners of a query
    /// have arranged its workers in different trees.
    pub async fn turn_to_fetch(&self, want: &Want, relays: usize) -> OwnedMutexGuard<()> {
        let turn = self.fetches.lock().entry((start(want), relays)).or_default().clone();
        turn.lock_owned().await
    }
}
