//! What this worker has fetched as a merger: a range of partitions of other workers' outputs, kept for that range's readers.
//!
//! A copy goes when its last reader has had it, when nobody has asked for it for a while, or when the process is short of
//! memory. Copies count against the memory for outputs, and may take a part of it even when outputs have filled it: to drop one
//! early would make its readers fetch it again, each the whole range.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use holdfast_protocol::{AttemptId, MergedRange, QueryId};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use super::Usage;
use super::copies::KEEP_FOR;
use crate::format::Name;
use crate::format::index::{self, ENTRY_BYTES};
use crate::piece::{Answer, Piece, Want};

/// Copies may take this part of the memory for outputs, and at least `LEAST_BYTES`.
const MEMORY_PARTS: u64 = 3;
const LEAST_BYTES: u64 = 4 << 20;
/// Of all queries together. Their replies are all that can exceed the limit.
const FETCHES_AT_ONCE: usize = 16;

pub(crate) struct Merged {
    memory: Arc<Memory>,
    pub fetches: Semaphore,
    queries: Mutex<HashMap<QueryId, HashMap<Range<u32>, Outputs>>>,
}

struct Memory {
    usage: Arc<Usage>,
    bytes: AtomicU64,
}

/// The outputs of which one range has been asked for. Ranges of several stages may have the same partitions.
struct Outputs {
    /// With the partition reads that are still to come.
    copies: HashMap<AttemptId, (Arrival, u32)>,
    asked_at: Instant,
}

/// One fetch from one holder, which all who want any of its outputs wait for.
pub(crate) type Arrival = watch::Receiver<Fetched>;

#[derive(Default)]
pub(crate) enum Fetched {
    #[default]
    UnderWay,
    /// It goes on, but readers had better ask the holder themselves.
    Late,
    /// It has no copies if the holder did not answer, or there was no room.
    Done(Reply),
}

/// The copies that one fetch brought. They share one buffer, so they are counted and freed together.
pub(crate) struct Reply {
    first_partition: u32,
    copies: HashMap<AttemptId, (Bytes, Bytes)>,
    bytes: u64,
    memory: Arc<Memory>,
}

impl Merged {
    pub(super) fn new(usage: Arc<Usage>) -> Self {
        let memory = Arc::new(Memory { usage, bytes: AtomicU64::new(0) });
        Self { memory, fetches: Semaphore::new(FETCHES_AT_ONCE), queries: Mutex::default() }
    }

    pub fn has_room(&self) -> bool {
        let Memory { usage, bytes } = &*self.memory;
        !usage.squeezed.load(Relaxed) && bytes.load(Relaxed) < LEAST_BYTES.max(usage.limit_bytes / MEMORY_PARTS)
    }

    /// Returns where each of one holder's wants will arrive. `fetch` is called at most once, for those that nobody has asked for.
    pub fn find_or_fetch(
        &self,
        query: &QueryId,
        range: &MergedRange,
        wants: &[Want],
        fetch: impl FnOnce(Vec<Want>) -> Arrival,
    ) -> Vec<Arrival> {
        let (mut queries, asked_at) = (self.queries.lock(), Instant::now());
        let ranges = queries.entry(query.clone()).or_default();
        let outputs =
            ranges.entry(range.partitions.clone()).or_insert_with(|| Outputs { copies: HashMap::new(), asked_at });
        outputs.asked_at = asked_at;
        let is_shared = range.partition_reads > 0;
        let widened =
            |want: &Want| if is_shared { Want::new(want.output, range.partitions.clone()) } else { want.clone() };
        let absent: Vec<_> =
            wants.iter().filter(|want| !outputs.copies.contains_key(&want.output)).map(widened).collect();
        let new = (!absent.is_empty()).then(|| fetch(absent));
        let arrival = |want: &Want| {
            let new = || new.clone().expect("it was absent");
            match is_shared {
                true => outputs.copies.entry(want.output).or_insert_with(|| (new(), range.partition_reads)).0.clone(),
                false => outputs.copies.get(&want.output).map_or_else(new, |(arrival, _)| arrival.clone()),
            }
        };
        wants.iter().map(arrival).collect()
    }

    /// These wants have been answered, one way or the other, and will not be asked for again.
    pub fn note_served<'a>(&self, query: &QueryId, range: &MergedRange, wants: impl Iterator<Item = &'a Want>) {
        let mut queries = self.queries.lock();
        let Some(outputs) = queries.get_mut(query).and_then(|ranges| ranges.get_mut(&range.partitions)) else { return };
        for want in wants.filter(|_| range.partition_reads > 0) {
            let Some((_, reads)) = outputs.copies.get_mut(&want.output) else { continue };
            *reads = reads.saturating_sub(want.partitions.len() as u32);
            if *reads == 0 {
                outputs.copies.remove(&want.output);
            }
        }
    }

    /// Takes charge of a holder's answers to `wants`, which all begin at the same partition.
    pub fn keep(&self, wants: &[Want], answers: Vec<Answer>) -> Reply {
        let copy = |(want, answer): (&Want, Answer)| {
            let Answer::Piece(Piece { index, mut chunks }) = answer else { return None };
            Some((want.output, (index, if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() })))
        };
        let copies: HashMap<_, _> = wants.iter().zip(answers).filter_map(copy).collect();
        let bytes = copies.values().map(|(index, blocks)| (index.len() + blocks.len()) as u64).sum();
        self.memory.bytes.fetch_add(bytes, Relaxed);
        self.memory.usage.memory_bytes.fetch_add(bytes, Relaxed);
        let first_partition = wants.first().map_or(0, |want| want.partitions.start);
        Reply { first_partition, copies, bytes, memory: self.memory.clone() }
    }

    pub(super) fn remove(&self, query: &QueryId) {
        self.queries.lock().remove(query);
    }

    pub(super) fn release_idle(&self) {
        self.queries.lock().retain(|_, ranges| {
            ranges.retain(|_, outputs| outputs.asked_at.elapsed() < KEEP_FOR);
            !ranges.is_empty()
        });
    }

    pub(super) fn clear(&self) {
        self.queries.lock().clear();
    }
}

impl Reply {
    /// Cuts out all of a want's partitions. `None` unless they are all here. The reader checks the blocks.
    pub fn piece(&self, query: &QueryId, want: &Want) -> Option<Piece> {
        let ((index, blocks), name) = (self.copies.get(&want.output)?, Name::new(query, want.output));
        let entry_at = |partition: u32| Some(partition.checked_sub(self.first_partition)? as usize * ENTRY_BYTES);
        let entry = |partition: u32| {
            let at = entry_at(partition)?;
            index::decode(name, partition, index.get(at..at + ENTRY_BYTES)?).ok()?.pop()
        };
        let Range { start, end } = Some(want.partitions.clone()).filter(|it| !it.is_empty() && want.offset == 0)?;
        let (base, last) = (entry(self.first_partition)?.start, entry(end - 1)?);
        let own = entry(start)?.start.checked_sub(base)?..last.start.checked_add(last.bytes)?.checked_sub(base)?;
        let own = blocks.get(own.start as usize..own.end as usize)?;
        Some(Piece { index: index.slice(entry_at(start)?..entry_at(end)?), chunks: vec![blocks.slice_ref(own)] })
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        self.memory.bytes.fetch_sub(self.bytes, Relaxed);
        self.memory.usage.memory_bytes.fetch_sub(self.bytes, Relaxed);
    }
}
