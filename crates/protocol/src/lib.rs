//! The words that nodes share: ids, stages, messages and ledger entries.
//!
//! Everything here is plain data. The crate knows no runtime, no SQL and no Arrow: plans and rows pass through it as
//! opaque bytes.

pub mod codec;
mod directory;
mod division;
mod error;
mod health;
mod heartbeat;
mod ids;
mod job;
pub mod keys;
mod limits;
mod locations_codec;
mod lock;
mod log;
mod message;
mod optimization;
mod output;
mod profile;
mod query;
mod relays;
mod reuse_key;
pub mod sabotage;
mod size;
mod stage;
mod standing;

pub use directory::{CoordinatorList, Frame, Home, HomesChange};
pub use division::{Division, Piece};
pub use error::{ErrorCode, QueryError};
pub use health::{Examination, Findings, LinkRates, Measurements, Reading, Sickness, Symptom, Transfer};
pub use heartbeat::Heartbeat;
pub use ids::{Attempt, AttemptId, Epoch, InvalidId, NodeId, QueryId, Role, StageId, TaskId, Timeline};
pub use job::{JOB_ID_PREFIX, JOB_USER, is_id_of_job};
pub use limits::{Concurrency, CpuQuota, Limits};
pub use lock::Lock;
pub use log::{
    Acceptance, Access, Change, Choice, Clearance, Ending, Entry, Origin, Outcome, PageAddress, PageLookup, Probation,
    QueryLog, Record, Release, Reprieve, Segment, Usage, Waited,
};
pub use message::{
    Envelope, Failure, Hold, Holder, Holding, Launch, ListVersion, Load, Miss, MissReason, OutputLocation, Rest, Risk,
    Saving, ShuffleLocations, ToCoordinator, ToWorker, WorkerInfo,
};
pub use optimization::{Optimization, OptimizationCounts, OptimizationScope, Optimizations};
pub use output::{Bundled, Generation, Listing, Output, Pages, Save, TaskMetrics};
pub use profile::{
    AttemptEnd, AttemptSpan, Mark, MarkKind, OperatorProfile, Profile, QueryStats, StageProfile, Wait, Waits,
};
pub use query::{Class, Column, Durability, QueryContext, QueryState};
pub use relays::{MergedRange, Merger, RelayedList, Relays};
pub use reuse_key::{KeyBuilder, ReuseKey};
pub use size::{InvalidSize, parse_bytes, trino_bytes, trino_milliseconds};
pub use stage::{Effort, ExpectedTask, Forecast, PlanStep, Read, Repeatability, Sink, Stage, StageSizes, Task};
pub use standing::{Lane, Standing, work_us};

/// Nodes of different versions never work on one query. A test fails when messages, plans, functions or the format of
/// outputs change, until `make engine-version` has raised it.
///
/// A build that can be sabotaged counts as another version, so that it can never join a real cluster.
pub const ENGINE_VERSION: u32 =
    leading_number(include_bytes!("../engine-version.txt")) + if cfg!(feature = "sabotage") { 1_000_000 } else { 0 };

const fn leading_number(mut text: &[u8]) -> u32 {
    let mut number = 0;
    while let [digit @ b'0'..=b'9', rest @ ..] = text {
        (number, text) = (number * 10 + (*digit - b'0') as u32, rest);
    }
    assert!(number > 0, "engine-version.txt must start with the version");
    number
}
