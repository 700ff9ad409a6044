//! The outputs that this worker holds: in memory while they fit its budget, and otherwise in its data folder.

mod blocks;
mod copies;
mod lists;
mod merged;
mod output;
mod segments;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

pub(crate) use blocks::Blocks;
use holdfast_protocol::{AttemptId, QueryId, StageId};
pub(crate) use merged::{Arrival, Fetched};
pub use output::HeldOutput;
use parking_lot::Mutex;

use self::copies::Copies;
use self::lists::Lists;
use self::merged::Merged;
use self::output::Located;
use self::segments::Segments;
use crate::piece::{Answer, Limits, Request, Want};

pub struct Outputs {
    folder: PathBuf,
    usage: Arc<Usage>,
    files: AtomicU64,
    was_read: AtomicBool,
    held: Mutex<HashMap<QueryId, BTreeMap<AttemptId, Arc<HeldOutput>>>>,
    pub(crate) copies: Copies,
    pub(crate) merged: Merged,
    pub lists: Lists,
    /// The first to leave memory, oldest first.
    cool: Mutex<VecDeque<Weak<HeldOutput>>>,
}

/// Counts finished outputs and those being written alike.
#[derive(Debug, Default)]
struct Usage {
    limit_bytes: u64,
    /// Whether the process needs its memory for something else.
    squeezed: AtomicBool,
    memory_bytes: AtomicU64,
    disk_bytes: AtomicU64,
}

impl Usage {
    fn has_room(&self, bytes: u64) -> bool {
        !self.squeezed.load(Relaxed) && self.memory_bytes.load(Relaxed) + bytes <= self.limit_bytes
    }
}

impl Outputs {
    /// `folder` must exist, and is this worker's alone.
    pub fn new(folder: PathBuf, memory_limit_bytes: u64) -> Arc<Self> {
        let usage = Arc::new(Usage { limit_bytes: memory_limit_bytes, ..Usage::default() });
        Arc::new(Self {
            folder,
            copies: Copies::new(usage.clone()),
            merged: Merged::new(usage.clone()),
            lists: Lists::default(),
            usage,
            files: AtomicU64::new(0),
            was_read: AtomicBool::new(false),
            held: Mutex::default(),
            cool: Mutex::default(),
        })
    }

    pub fn hold(&self, query: &QueryId, id: AttemptId, output: HeldOutput) {
        self.held.lock().entry(query.clone()).or_default().insert(id, Arc::new(output));
    }

    pub fn get(&self, query: &QueryId, id: AttemptId) -> Option<Arc<HeldOutput>> {
        self.held.lock().get(query)?.get(&id).cloned()
    }

    /// Its memory and its file go with the last reference, which the caller can drop where blocking does no harm.
    pub fn remove(&self, query: &QueryId, id: AttemptId) -> Option<Arc<HeldOutput>> {
        self.held.lock().get_mut(query)?.remove(&id)
    }

    pub fn remove_query(&self, query: &QueryId) -> Vec<Arc<HeldOutput>> {
        self.copies.remove(query);
        self.merged.remove(query);
        self.lists.remove(query);
        let removed = self.held.lock().remove(query);
        removed.into_iter().flat_map(BTreeMap::into_values).collect()
    }

    /// Drops the copies of other workers' outputs that nobody has lately asked for.
    pub fn release_idle_copies(&self) {
        self.copies.release_idle();
        self.merged.release_idle();
    }

    /// Marks the outputs of a stage as unlikely to be read again.
    pub fn cool(&self, query: &QueryId, stage: StageId) {
        let held = self.held.lock();
        let outputs = held.get(query).into_iter().flatten().filter(|(id, _)| id.task.stage == stage);
        let mut cool = self.cool.lock();
        cool.retain(|output| output.strong_count() > 0);
        cool.extend(outputs.map(|(_, output)| Arc::downgrade(output)));
    }

    /// While squeezed, new blocks go to the disk whatever the budget says.
    pub fn set_squeezed(&self, squeezed: bool) {
        self.usage.squeezed.store(squeezed, Relaxed);
    }

    /// Moves finished outputs to the disk for as long as the squeeze lasts. Blocks on the disk. Returns whether
    /// the squeeze outlasted them.
    pub fn give_way(&self) -> bool {
        let held: Vec<_> = self.held.lock().values().flat_map(BTreeMap::values).map(Arc::downgrade).collect();
        self.make_room(0);
        if self.usage.squeezed.load(Relaxed) {
            self.merged.clear();
        }
        let mut held = held.iter().take_while(|_| !self.usage.has_room(0)).filter_map(Weak::upgrade);
        if let Err(error) = held.try_for_each(|output| output.spill()) {
            tracing::debug!(%error, "cannot move an output to the disk");
        }
        self.usage.squeezed.load(Relaxed)
    }

    pub fn memory_bytes(&self) -> u64 {
        self.usage.memory_bytes.load(Relaxed)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.usage.disk_bytes.load(Relaxed)
    }

    /// Returns whether any reader has asked for an output since the last call.
    pub fn take_was_read(&self) -> bool {
        self.was_read.swap(false, Relaxed)
    }

    /// Answers wants in order until the reply is large enough. The rest are left for the next request.
    pub(crate) async fn answer(&self, request: &Request) -> Vec<Answer> {
        self.was_read.store(true, Relaxed);
        let located = self.locate(request);
        let in_memory = located.iter().flatten().flatten().all(Located::is_in_memory);
        let load = || located.into_iter().map(|it| it.map(|it| it.and_then(Located::load))).collect::<Vec<_>>();
        let pieces = match in_memory {
            true => load(),
            false => tokio::task::spawn_blocking(load).await.unwrap_or_else(|error| vec![Some(Err(error.into()))]),
        };
        let answer = |(piece, want): (_, &Want)| match piece {
            Some(Ok(piece)) => Answer::Piece(piece),
            Some(Err(error)) => {
                tracing::warn!(query = %request.query, output = %want.output, %error, "cannot read an output");
                Answer::Lost
            }
            None => Answer::Lost,
        };
        pieces.into_iter().zip(&request.wants).map(answer).collect()
    }

    /// `None` for an output that is not held.
    fn locate(&self, request: &Request) -> Vec<Option<io::Result<Located>>> {
        let Limits { enough_bytes, most_bytes } = request.limits;
        let (mut located, mut total_bytes) = (Vec::new(), 0);
        for want in &request.wants {
            let Some(output) = self.get(&request.query, want.output) else {
                located.push(None);
                continue;
            };
            if total_bytes >= enough_bytes {
                break;
            }
            let piece = output.locate(want, Limits { enough_bytes: enough_bytes - total_bytes, most_bytes });
            let bytes = piece.as_ref().map_or(0, Located::bytes);
            if total_bytes > 0 && total_bytes + bytes > most_bytes {
                break;
            }
            total_bytes += bytes;
            located.push(Some(piece));
        }
        located
    }

    pub(crate) fn new_blocks(self: &Arc<Self>, query: &QueryId, id: AttemptId) -> Blocks {
        // Numbered, because a query that was forgotten may come back while its old files are still being deleted.
        let path = self.folder.join(format!("{query}-{id}-{}", self.files.fetch_add(1, Relaxed)));
        Blocks::new(Segments::new(path, self.clone()))
    }

    pub(crate) fn is_under_pressure(&self) -> bool {
        !self.usage.has_room(self.usage.limit_bytes / 4) && self.cool.lock().is_empty()
    }

    /// Drops copies and moves cool outputs to the disk until `bytes` more fit in memory, or none is left. Blocks on the disk.
    fn make_room(&self, bytes: u64) {
        if !self.usage.has_room(bytes) {
            self.copies.clear();
        }
        while !self.usage.has_room(bytes) {
            let Some(coolest) = self.cool.lock().pop_front() else { return };
            if let Some(Err(error)) = coolest.upgrade().map(|output| output.spill()) {
                tracing::warn!(%error, "cannot move an output to the disk");
                return;
            }
        }
    }
}
