//! What coordinators and workers say to each other.
//!
//! A worker keeps one link to each coordinator. Within a session, messages are handled in order and exactly once;
//! anything else ends the session. A new session starts from `Hello`, and the two sides then catch up through `AskInventory`
//! and `Inventory`, just as they do after a takeover.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Attempt, AttemptId, Bundled, Epoch, Examination, Findings, Forecast, Generation, Measurements, NodeId, Output,
    Piece, QueryContext, QueryError, QueryId, Relays, Repeatability, Save, Sink, StageId, Standing, Task, TaskMetrics,
    Usage,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope<M> {
    /// Chosen by the worker, and higher each time it dials.
    pub session: u64,
    /// Counts from 0 in each direction of a session.
    pub sequence: u64,
    pub message: M,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerInfo {
    pub id: NodeId,
    /// Where its peers fetch outputs.
    pub url: Arc<str>,
    pub pool: Arc<str>,
    /// Empty if it does not know.
    pub zone: Arc<str>,
    /// How many tasks it runs at once.
    pub slots: u32,
    pub memory_bytes: u64,
}

/// How busy a worker is, as told to one coordinator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Other coordinators' attempts that are queued or running and not blocked, by lane.
    pub others: [u32; 3],
    /// What it has lately read from the store and written to it.
    pub store_bytes_per_s: u64,
    /// Requests are waiting their turn for the store, so that is all that the store will give.
    pub store_is_limit: bool,
    /// The worker is new, and still filling its cache.
    pub warming: bool,
    /// Its cloud has said that it is likely to be reclaimed soon.
    pub warned: bool,
    /// Its cloud's metadata service keeps failing, so it would not hear a notice from there.
    pub notice_source_fails: bool,
    /// Its machine is paid for on demand.
    pub is_on_demand: bool,
    pub unsaved_bytes: u64,
    /// Bytes uploaded by drains and write-behind since the worker started.
    pub saved_bytes: u64,
    pub rest: Option<Rest>,
}

/// A worker's word that it has nothing of the coordinator's queries, and that its next heartbeat may take longer.
/// Any message to it but a heartbeat ends the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rest {
    pub ms: u32,
    /// How many of the session's messages it has had.
    pub received: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToCoordinator {
    Hello(WorkerInfo),
    Heartbeat(Load),
    /// The worker has a notice, and takes no more tasks.
    Draining {
        remaining_ms: u64,
    },
    /// The worker serves no more reads. What it has not reported as saved is lost.
    Goodbye,
    /// Answers `AskInventory`. Queries of which the worker has nothing are left out.
    Inventory {
        round: u64,
        holdings: Vec<Holding>,
    },
    /// Comes before an `Inventory` that is too large for one message, and counts only together with that.
    InventoryPart(Vec<Holding>),
    /// What attempts that have been here for a while have used and waited for so far.
    Progress(Vec<(QueryId, AttemptId, TaskMetrics)>),
    Finished {
        query: QueryId,
        output: Box<Output>,
    },
    Failed {
        query: QueryId,
        attempt: AttemptId,
        failure: Failure,
    },
    /// These outputs are now in the store too, all in one object.
    Saved {
        query: QueryId,
        outputs: Vec<Save>,
    },
    /// The worker's notice is too short to save these outputs. It serves them until it goes.
    Doomed {
        query: QueryId,
        outputs: Vec<AttemptId>,
        remaining_ms: u64,
    },
    /// The worker has downloaded the output, and serves it.
    Restored {
        query: QueryId,
        output: AttemptId,
    },
    /// The store has given the worker an error for the output that it was to restore, or no answer.
    RestoreRefused {
        query: QueryId,
        output: AttemptId,
    },
    /// The relay of a `FetchLocations` has not given the list.
    LacksLocations {
        query: QueryId,
        stage: StageId,
    },
    /// The worker no longer has its copy of the output, or found no good copy to restore, or no room for one.
    Dropped {
        query: QueryId,
        output: AttemptId,
    },
    /// Readers cannot get these outputs. They keep trying, and keep their progress.
    Missing {
        query: QueryId,
        misses: Vec<Miss>,
    },
    /// The worker has something of these queries, and has not heard from their owners for a while. Any coordinator
    /// answers with `End` for those that have ended.
    Orphans(Vec<QueryId>),
    /// What the worker's work has shown of its cores and links. An idle worker sends none.
    Measured(Measurements),
    /// The worker has cause to be examined.
    Unwell {
        slow: bool,
        /// As in an [`Examination`], if it could not read one.
        sample: Option<Bytes>,
    },
    /// Answers `Examine`.
    Examined(Findings),
    /// The worker has heard from a later owner, and obeys this one no longer.
    Fenced {
        query: QueryId,
        epoch: Epoch,
    },
}

/// How likely a worker is to be taken, going by what one coordinator has seen of the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Risk {
    /// The mean time until it is lost without a drain that finishes.
    pub loss_every_s: u32,
    /// The mean time until it gets a notice.
    pub notice_every_s: u32,
    /// How long it should expect a notice to be.
    pub notice_ms: u32,
}

/// What one worker has of one query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub query: QueryId,
    /// Queued or running, each with the basis that it was launched on.
    pub running: Vec<(AttemptId, Piece, Generation)>,
    pub outputs: Vec<Output>,
}

/// Why an attempt made no output, grouped by what the owner should do about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// Through no fault of the task: the worker is full or leaving, or an input vanished in the middle of a read.
    /// Run it again at once.
    Returned,
    /// The worker or a service is in trouble. Run it again elsewhere after a pause, for as long as the query makes
    /// progress.
    Transient(QueryError),
    /// Run it again with less memory for its operators, a few times.
    OutOfMemory(QueryError),
    /// A panic or another surprise. Run it again, a few times.
    Crashed(QueryError),
    /// The attempt has crashed the worker's process, and this is the last that it says. Run the task again, alone.
    KilledWorker(QueryError),
    /// A file is forbidden, damaged or gone, or seems so to this worker. Fail the query once sound workers agree.
    Unreadable(QueryError),
    /// The query or its data is at fault. Fail the query.
    Fatal(QueryError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Miss {
    pub output: AttemptId,
    pub reason: MissReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MissReason {
    /// The holder has sent nothing for a moment. The reader is still waiting for it.
    HolderSilent,
    /// The holder's reply takes many times as long as others of its size. The reader is still receiving it.
    HolderSlow,
    /// The holder does not answer this reader, though it may answer others.
    HolderUnreachable,
    /// The holder says that it has no such output, or sent a block that fails its checksum.
    HolderLostIt,
    /// The output was named as saved, but the store has no such object, or a block fails its checksum.
    StoreLostIt,
    /// The output was named as saved, and the store gives this reader an error for it, or no answer. That says nothing of
    /// whether the object, the reader or the whole store is at fault.
    StoreFailed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "most orders are launches")]
pub enum ToWorker {
    /// Answers `Hello`. A worker that was declared dead is `expelled`: it drops all that it has of this
    /// coordinator's queries.
    Welcome {
        expelled: bool,
    },
    /// `upload_bytes_per_s` is this worker's share of the fleet's budget for saving outputs.
    Heartbeat {
        upload_bytes_per_s: u64,
        risk: Risk,
        /// How many take tasks. The more there are, the longer an idle one may rest.
        workers: u32,
    },
    Examine(Examination),
    /// The store has lost this saved output, and nothing can stand in for it. Answered like `Save`.
    SaveAgain {
        query: QueryId,
        epoch: Epoch,
        output: AttemptId,
    },
    /// The coordinator owns these queries, and asks for an `Inventory`.
    AskInventory {
        round: u64,
        queries: Vec<(QueryId, Epoch)>,
    },
    Launch {
        query: QueryId,
        epoch: Epoch,
        launch: Launch,
    },
    /// These tasks will probably come here. The worker may fetch their data, in order, whenever its link is idle.
    ReadAhead {
        query: QueryId,
        epoch: Epoch,
        context: Arc<QueryContext>,
        scans: Vec<Forecast>,
    },
    /// The tasks with this affinity go to another worker after all.
    Moved {
        query: QueryId,
        epoch: Epoch,
        affinity: u64,
    },
    /// The query has proved long, so the attempts that were launched before move to that lane too.
    Demote {
        query: QueryId,
        epoch: Epoch,
    },
    /// Raises the attempt's `allowed_result_bytes`.
    Allow {
        query: QueryId,
        epoch: Epoch,
        attempt: AttemptId,
        result_bytes: u64,
    },
    Locations {
        query: QueryId,
        epoch: Epoch,
        #[serde(with = "crate::locations_codec")]
        locations: Arc<ShuffleLocations>,
    },
    /// Like `Locations`, but the list is to be fetched from another worker.
    FetchLocations {
        query: QueryId,
        epoch: Epoch,
        list: crate::RelayedList,
    },
    /// Stop these attempts, or drop their outputs.
    Discard {
        query: QueryId,
        epoch: Epoch,
        attempts: Vec<AttemptId>,
    },
    /// Save these outputs now, whatever the durability setting.
    Save {
        query: QueryId,
        epoch: Epoch,
        outputs: Vec<AttemptId>,
    },
    /// Download these saved outputs, whose holders have gone or are going, and serve them. They are of one stage, and
    /// several lie close together in one bundle.
    Restore {
        query: QueryId,
        epoch: Epoch,
        outputs: Vec<Output>,
        partitions: u32,
    },
    Hold {
        query: QueryId,
        epoch: Epoch,
        stage: StageId,
        hold: Hold,
    },
    /// The coordinator does not own the query. The worker keeps what it has for a while, for the next owner.
    Disown {
        query: QueryId,
    },
    /// The ledger says that the query has ended.
    End {
        query: QueryId,
    },
}

/// One attempt, with all that is needed to run it but the shuffle locations of its inputs, which come first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Launch {
    pub id: AttemptId,
    /// The reads in `task` are already narrowed to it.
    pub piece: Piece,
    pub basis: Generation,
    pub context: Arc<QueryContext>,
    pub body: Bytes,
    pub task: Task,
    /// For each of the task's reads, the stage and the history of it that the attempt must read.
    pub inputs: Vec<(StageId, Generation)>,
    /// For each of the first few reads, the workers to read it through. `None` if it is read from its holders.
    pub relays: Vec<Option<Relays>>,
    pub repeatability: Repeatability,
    pub sink: Sink,
    pub saving: Saving,
    /// A result of at most this size is reported inline instead of being written to the store.
    pub inline_limit_bytes: u32,
    /// The attempt pauses once its pages come to this much.
    pub allowed_result_bytes: u64,
    pub report_partition_bytes: bool,
    /// Whether blocked readers may be waiting for it.
    pub rebuild: bool,
    /// How often the task has run out of memory. Each time halves what its operators hold before they spill,
    /// and its last try has the worker to itself.
    pub spill_level: u8,
    /// What the stage's finished tasks took, if any has finished.
    pub expected_ms: Option<u32>,
    /// The number of shuffles upstream: the deeper an output, the more its loss may cost.
    pub depth: u32,
    /// How many workers the stage keeps busy, all of which may have to wait for one lost output.
    pub breadth: u32,
    pub standing: Standing,
    /// The stage's tasks mostly wait for the store, so more of them may run than there are cores.
    pub waits_for_store: bool,
    /// Until the query's time limit. The worker stops its attempts then, whether or not it is told to.
    pub time_left_ms: u64,
    /// The URLs of other workers whose caches are the likeliest to hold the task's table data.
    pub cache_peers: Vec<Arc<str>>,
    /// What earlier stages have used, as far as the log does not have it yet. The output repeats it, since a successor
    /// that finds the output may never see those stages.
    pub unlogged_usage: Vec<Usage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Saving {
    /// As the query's durability setting says.
    Later,
    BeforeReport,
}

/// What a stage's outputs are still good for. They are `Needed` until the owner says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    Needed,
    /// Every consumer has finished, but one may have to run again.
    Spare,
    /// Drop them.
    Released,
}

/// Names one of a stage's lists of shuffle locations. Lists may arrive in any order, and for each task the highest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListVersion {
    pub epoch: Epoch,
    pub number: u32,
}

impl ListVersion {
    pub const FIRST: Self = Self { epoch: Epoch::FIRST, number: 0 };
}

/// Names the winners of a stage and says where they are.
/// Under one history, any winner ever named for a task may stand in for any other, partition by partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShuffleLocations {
    pub stage: StageId,
    pub history: Generation,
    pub version: ListVersion,
    /// Whether it has every task, in order. If not, it is a patch.
    pub is_whole: bool,
    pub holders: Vec<Holder>,
    /// By task index. `None`, like a task that is not listed, is being rebuilt or restored: wait for a patch.
    pub outputs: Vec<(u32, Option<OutputLocation>)>,
    /// The tasks that are to be read in pieces, each with all of its pieces in order. They are `None` in `outputs`.
    pub pieces: Vec<(u32, Vec<OutputLocation>)>,
    /// How many fetches each reader may have under way to the store: its share of what the stage's readers have together.
    pub store_window: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub id: NodeId,
    pub url: Arc<str>,
    pub zone: Arc<str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputLocation {
    pub attempt: Attempt,
    /// An index into [`ShuffleLocations::holders`].
    pub holder: Option<u32>,
    /// Whether it is known to be in the store. It may have been saved since.
    pub saved: bool,
    /// Present if it is known to be in a bundle.
    pub bundled: Option<Bundled>,
}
