//! The results that this coordinator keeps, and the runs that are about to give one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use holdfast_protocol::{Class, KeyBuilder, Limits, NodeId, QueryContext, QueryId, QueryStats, ReuseKey, work_us};
use holdfast_retry::SilentPeers;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use super::copy::copying_bytes;
use super::ranked::RankedCache;

/// What an entry takes besides its pages.
const ENTRY_BYTES: usize = 512;
const AVOID_SLOW_PEER_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, Serialize, Deserialize)]
pub struct KeptResult {
    pub(super) pages: KeptPages,
    /// Of the run that made it.
    pub(super) stats: QueryStats,
    pub(super) execution_ms: u64,
    /// Its limits on memory, in all and on one worker. What it really held is not known, so these stand for that.
    pub(super) most_memory_bytes: [u64; 2],
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum KeptPages {
    /// Each page with its number of rows. Together they are small enough for the ledger.
    Inline(Vec<(Bytes, u64)>),
    /// They are that query's, until it expires. Its time of acceptance tells it from a later one with the same id.
    Stored { query: QueryId, ledger_time_us: i64 },
}

impl KeptResult {
    pub fn is_inline(&self) -> bool {
        matches!(self.pages, KeptPages::Inline(_))
    }

    /// Whether its run kept to these limits. If not, a query that has them must run, and meet them itself.
    pub(super) fn is_within(&self, limits: &Limits) -> bool {
        let Limits {
            run_ms,
            execution_ms,
            cpu_ms,
            scan_bytes,
            result_bytes,
            memory_bytes,
            worker_memory_bytes,
            unread_bytes,
            concurrency: _,
            cpu_quotas: _,
        } = *limits;
        let used = [
            (self.execution_ms, run_ms),
            (self.execution_ms, execution_ms),
            (self.stats.cpu_ms, cpu_ms),
            (self.table_bytes(), scan_bytes),
            (self.most_memory_bytes[0], memory_bytes),
            (self.most_memory_bytes[1], worker_memory_bytes),
            (self.stats.published_bytes, result_bytes),
            // A copy is made whole, without waiting for its reader.
            (self.stats.published_bytes, unread_bytes),
        ];
        used.into_iter().all(|(used, limit)| limit.is_none_or(|limit| used <= limit))
    }

    /// The table data that it stands for.
    pub(super) fn table_bytes(&self) -> u64 {
        self.stats.scanned_bytes + self.stats.reused_bytes
    }

    pub(super) fn memory_bytes(&self) -> usize {
        match &self.pages {
            KeptPages::Inline(pages) => {
                ENTRY_BYTES + pages.iter().map(|it| size_of_val(it) + it.0.len()).sum::<usize>()
            }
            KeptPages::Stored { .. } => ENTRY_BYTES,
        }
    }
}

/// Queries share a run only if it is scheduled and limited as each of them would be.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct RunKey {
    pub result: ReuseKey,
    class: Class,
    pub limits: Limits,
}

impl RunKey {
    pub fn new(of_plan: ReuseKey, context: &QueryContext) -> Self {
        let parts = KeyBuilder::default().part("plan", of_plan).part("scope", &context.reuse_scope);
        Self::of_result(parts.part("page-rows", context.page_rows).build(), context)
    }

    pub fn of_result(result: ReuseKey, context: &QueryContext) -> Self {
        Self { result, class: context.class, limits: context.limits.clone() }
    }
}

/// Orders the runs of all coordinators. One follows only an earlier one, so none can wait for itself.
pub(super) type Seniority = (i64, NodeId);

/// Where a query gets its result.
pub enum Source {
    Kept(ReuseKey, Arc<KeptResult>),
    Follow(ReuseKey, Run),
    Lead(Lead),
}

impl Source {
    pub(super) fn key(&self) -> ReuseKey {
        match self {
            Self::Kept(key, _) | Self::Follow(key, _) => *key,
            Self::Lead(lead) => lead.key.result,
        }
    }
}

#[derive(Clone)]
pub(super) enum RunState {
    Running,
    Queued,
    Complete(Arc<KeptResult>),
}

/// A leader's run, as its followers see it.
#[derive(Clone)]
pub struct Run {
    user: Arc<str>,
    pub(super) seniority: Seniority,
    pub(super) started: Instant,
    state: watch::Receiver<RunState>,
}

impl Run {
    /// `None` if there will be none to share, or if `user` would wait in another user's queue for it.
    pub(super) async fn result(&mut self, user: Option<&str>) -> Option<Arc<KeptResult>> {
        let is_own = user == Some(&*self.user);
        let is_settled = |state: &RunState| match state {
            RunState::Running => false,
            RunState::Queued => !is_own,
            RunState::Complete(_) => true,
        };
        match &*self.state.wait_for(is_settled).await.ok()? {
            RunState::Complete(result) => Some(result.clone()),
            RunState::Running | RunState::Queued => None,
        }
    }
}

/// The leader's side of a [`Run`]. If it is dropped without a result, the followers run by themselves.
pub struct Lead {
    results: Arc<KeptResults>,
    pub(super) key: RunKey,
    pub(super) run: Run,
    state: watch::Sender<RunState>,
}

impl Lead {
    pub(super) fn note_queued(&self, is_queued: bool) {
        let state = if is_queued { RunState::Queued } else { RunState::Running };
        self.state.send_if_modified(|last| matches!(std::mem::replace(last, state), RunState::Queued) != is_queued);
    }

    pub(super) fn complete(self, result: Arc<KeptResult>) {
        self.results.keep(self.key.result, result.clone());
        self.state.send_replace(RunState::Complete(result));
    }
}

impl Drop for Lead {
    fn drop(&mut self) {
        self.results.known.lock().runs.remove(&self.key);
    }
}

pub struct KeptResults {
    known: Mutex<Known>,
    /// Bounds the memory of the copies that go through the store.
    pub(super) copying: Semaphore,
    pub(super) slow_peers: SilentPeers<NodeId>,
}

struct Known {
    kept: RankedCache<ReuseKey, Arc<KeptResult>>,
    runs: HashMap<RunKey, Run>,
}

impl Known {
    fn find(&mut self, key: &RunKey) -> Option<Source> {
        match self.kept.get(key.result).filter(|result| result.is_within(&key.limits)) {
            Some(result) => Some(Source::Kept(key.result, result.clone())),
            None => self.runs.get(key).map(|run| Source::Follow(key.result, run.clone())),
        }
    }
}

impl KeptResults {
    pub fn new(capacity_bytes: u64) -> Arc<Self> {
        let known = Mutex::new(Known { kept: RankedCache::new(capacity_bytes as usize), runs: HashMap::new() });
        Arc::new(Self {
            known,
            copying: Semaphore::new(copying_bytes()),
            slow_peers: SilentPeers::new(AVOID_SLOW_PEER_FOR),
        })
    }

    pub(super) fn find(&self, key: &RunKey) -> Option<Source> {
        self.known.lock().find(key)
    }

    pub(super) fn find_or_lead(self: &Arc<Self>, key: RunKey, user: &str, seniority: Seniority) -> Source {
        let mut known = self.known.lock();
        known.find(&key).unwrap_or_else(|| {
            let (state, receiver) = watch::channel(RunState::Running);
            let run = Run { user: user.into(), seniority, started: Instant::now(), state: receiver };
            known.runs.insert(key.clone(), run.clone());
            Source::Lead(Lead { results: self.clone(), key, run, state })
        })
    }

    pub(super) fn keep(&self, key: ReuseKey, result: Arc<KeptResult>) {
        let (bytes, work_us) = (result.memory_bytes(), work_us(result.stats.billed_cpu_us, result.stats.scanned_bytes));
        self.known.lock().kept.insert(key, result, bytes, work_us);
    }

    pub(super) fn forget(&self, key: ReuseKey) {
        self.known.lock().kept.remove(key);
    }

    pub(super) fn best_first(&self) -> Vec<(ReuseKey, Arc<KeptResult>)> {
        self.known.lock().kept.best_first().map(|(key, result)| (key, result.clone())).collect()
    }
}
