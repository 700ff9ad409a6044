//! What the scheduler asks of the coordinator around it, and what it shows of itself.

use std::sync::Arc;

use bytes::Bytes;
use holdfast_protocol::{
    AttemptId, Envelope, Epoch, Lane, NodeId, Profile, QueryError, QueryId, QueryState, QueryStats, Record, Save,
    Segment, Sickness, StageSizes, ToWorker, Wait, Waits, WorkerInfo,
};
use serde::Serialize;

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "most actions are messages")]
pub enum Action {
    /// Write to the link of the envelope's session. If that link is gone, drop the message.
    Send { worker: NodeId, envelope: Envelope<ToWorker> },
    /// Close the link of this session.
    Disconnect { worker: NodeId, session: u64 },
    /// Append to the query's log, and answer with `handle_appended`. A query has one append under way at most.
    Append { query: QueryId, position: u32, record: Arc<Record> },
    /// Read the query's log, and answer with `handle_log` or `handle_expired` if that succeeds. Nothing waits for it.
    ReadLog { query: QueryId },
    /// List the query's saved outputs in the store, and answer with `handle_listed` or `handle_search_failed`.
    ListSaved { query: QueryId },
    /// Read the reports of these saved outputs, and answer with `handle_read` or `handle_search_failed`.
    ReadSaved { query: QueryId, outputs: Vec<Save> },
    /// Read a byte of each of these splits' files as it was pinned, and answer with `handle_files_tried` within seconds.
    TryFiles { query: QueryId, attempt: AttemptId, splits: Bytes },
    /// Ask the planner for the next step, and answer with `handle_planned`, passing `step` back.
    /// `finished` covers every open stage that has finished, and may have estimates of some that are nearly done.
    Plan { query: QueryId, step: u32, plan: Bytes, progress: Bytes, finished: Vec<StageSizes> },
    /// Offer the prepared write to its catalog, and answer with `handle_committed`, passing `epoch` back.
    Commit { query: QueryId, epoch: Epoch, progress: CommitProgress },
    /// The query's end is in the ledger, and the scheduler has forgotten it.
    Ended { query: QueryId, profile: Box<Profile> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AppendOutcome {
    /// This very record is at the position, whether this try or an earlier one put it there.
    Written,
    /// Another record is at the position.
    Conflict,
    /// No answer. The scheduler will ask for the same append again.
    Unknown,
    /// Likewise, but it was the store that failed, which holds the large records.
    Unstored,
}

/// What a commit has been through when a try begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitProgress {
    /// Whether an earlier try may have succeeded, or may yet.
    pub in_doubt: bool,
    /// How long it has been tried, under all its owners. The last moments of one that dies may be missing.
    pub lasted: std::time::Duration,
    /// Whether it has been tried for as long as a query may stall.
    pub is_overdue: bool,
    /// Whether this owner has failed at it before, and no other is left that might fare better.
    pub is_last_to_try: bool,
    /// Whether a peer has yet to try it, and has not been asked. A try then gives up early on a service that is silent.
    pub may_pass_on: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CommitOutcome {
    /// The catalog has the change, and this is the page with its count; or it has refused. If `withdrawn`, it is certain
    /// that no snapshot names the write's files.
    Settled { result: Result<Segment, QueryError>, withdrawn: bool },
    /// This try changed nothing.
    NotSent(QueryError),
    /// Nor has any earlier one, as the log shows.
    NeverSent(QueryError),
    /// It may have been committed. The scheduler will ask again.
    Unknown(QueryError),
}

/// A query as its owner sees it.
#[derive(Clone, Debug)]
pub struct QueryView {
    /// `Queued` or `Running`.
    pub state: QueryState,
    pub stats: QueryStats,
    pub lane: Lane,
    pub waiting_for: Option<Wait>,
    pub waits: Waits,
    /// Those that run its tasks or hold its outputs now.
    pub workers: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Active,
    Draining,
    /// Silent, or set aside.
    Suspect,
    Gone,
}

#[derive(Clone, Debug)]
pub struct WorkerView {
    pub info: WorkerInfo,
    pub state: NodeState,
    pub set_aside: Option<Sickness>,
    pub notice_source_fails: bool,
    pub is_on_demand: bool,
    /// Attempts of all coordinators, queued or running.
    pub attempts: u32,
    pub unsaved_bytes: u64,
    pub saved_bytes: u64,
}
