//! The stored forms of a query's records, and of the log that is left when it is retired.

use std::collections::BTreeMap;

use bytes::Bytes;
use holdfast_protocol::{self as live, ErrorCode, QueryError};
use prost::{Message, Oneof};

use super::ids::{Attempt, AttemptId, Error};
use super::plan::{Choice, Output, PlanStep};
use super::profile::QueryStats;
use super::{Field, Format};
use crate::LedgerError;

impl Format for live::Record {
    type Message = Record;
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Record {
    #[prost(string, tag = "1")]
    writer: String,
    #[prost(message, repeated, tag = "2")]
    entries: Vec<Entry>,
}

impl Field<Record> for live::Record {
    fn store(&self) -> Record {
        let entries = self.entries.iter().map(|entry| Entry { kind: Some(entry.store()) });
        Record { writer: self.writer.store(), entries: entries.collect() }
    }

    /// Skips entries of an unknown kind. Only the version that accepted a query ever runs it.
    fn load(stored: Record) -> Result<Self, LedgerError> {
        let known: Vec<Kind> = stored.entries.into_iter().filter_map(|entry| entry.kind).collect();
        Ok(Self { writer: Field::load(stored.writer)?, entries: Field::load(known)? })
    }
}

#[derive(Clone, PartialEq, Message)]
struct Entry {
    #[prost(oneof = "Kind", tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 20, 25, 31, 32, 33, 40, 51, 52")]
    kind: Option<Kind>,
}

#[derive(Clone, PartialEq, Oneof)]
#[expect(clippy::large_enum_variant, reason = "it lives only while a record is encoded or decoded")]
enum Kind {
    #[prost(message, tag = "1")]
    Accepted(Acceptance),
    #[prost(message, tag = "2")]
    Planned(PlanStep),
    #[prost(message, tag = "3")]
    Claimed(Claim),
    #[prost(message, tag = "4")]
    Chosen(Choice),
    #[prost(message, tag = "5")]
    Saved(Outputs),
    #[prost(message, tag = "6")]
    Published(Segments),
    #[prost(message, tag = "7")]
    Progress(QueryStats),
    #[prost(message, tag = "8")]
    Ended(Ending),
    #[prost(message, tag = "9")]
    Released(Releases),
    #[prost(message, tag = "10")]
    Prepared(Segments),
    #[prost(message, tag = "11")]
    Withdrawn(()),
    #[prost(bytes = "bytes", tag = "12")]
    Noted(Bytes),
    #[prost(message, tag = "20")]
    Crashed(AttemptId),
    #[prost(message, tag = "25")]
    CrashedOwner(()),
    #[prost(message, tag = "31")]
    Used(Usages),
    #[prost(message, tag = "32")]
    Reprieved(Reprieve),
    #[prost(message, tag = "33")]
    Acquitted(()),
    #[prost(message, tag = "40")]
    Waited(Waited),
    #[prost(message, tag = "51")]
    Panicked(AttemptId),
    #[prost(message, tag = "52")]
    Probation(Probation),
}

impl Field<Kind> for live::Entry {
    fn store(&self) -> Kind {
        match self {
            Self::Accepted(acceptance) => Kind::Accepted(acceptance.store()),
            Self::Planned(step) => Kind::Planned(step.store()),
            Self::Claimed { epoch, serial } => Kind::Claimed(Claim { epoch: epoch.store(), serial: *serial }),
            Self::Chosen(choice) => Kind::Chosen(choice.store()),
            Self::Saved(outputs) => Kind::Saved(Outputs { outputs: outputs.store() }),
            Self::Released(releases) => Kind::Released(Releases { releases: releases.store() }),
            Self::Crashed(attempt) => Kind::Crashed(attempt.store()),
            Self::Published(segments) => Kind::Published(Segments { segments: segments.store() }),
            Self::Prepared(segments) => Kind::Prepared(Segments { segments: segments.store() }),
            Self::Noted(note) => Kind::Noted(note.clone()),
            Self::Withdrawn => Kind::Withdrawn(()),
            Self::Used(usages) => Kind::Used(Usages { usages: usages.store() }),
            Self::Reprieved(reprieve) => Kind::Reprieved(reprieve.store()),
            Self::Acquitted => Kind::Acquitted(()),
            Self::Waited(waited) => Kind::Waited(waited.store()),
            Self::Panicked(attempt) => Kind::Panicked(attempt.store()),
            Self::Probation(probation) => Kind::Probation(probation.store()),
            Self::CrashedOwner => Kind::CrashedOwner(()),
            Self::Progress(stats) => Kind::Progress(stats.store()),
            Self::Ended(ending) => Kind::Ended(ending.store()),
        }
    }

    fn load(stored: Kind) -> Result<Self, LedgerError> {
        Ok(match stored {
            Kind::Accepted(acceptance) => Self::Accepted(Field::load(acceptance)?),
            Kind::Planned(step) => Self::Planned(Field::load(step)?),
            Kind::Claimed(Claim { epoch, serial }) => Self::Claimed { epoch: Field::load(epoch)?, serial },
            Kind::Chosen(choice) => Self::Chosen(Field::load(choice)?),
            Kind::Saved(Outputs { outputs }) => Self::Saved(Field::load(outputs)?),
            Kind::Released(Releases { releases }) => Self::Released(Field::load(releases)?),
            Kind::Crashed(attempt) => Self::Crashed(Field::load(attempt)?),
            Kind::Published(Segments { segments }) => Self::Published(Field::load(segments)?),
            Kind::Prepared(Segments { segments }) => Self::Prepared(Field::load(segments)?),
            Kind::Noted(note) => Self::Noted(note),
            Kind::Withdrawn(()) => Self::Withdrawn,
            Kind::Used(Usages { usages }) => Self::Used(Field::load(usages)?),
            Kind::Reprieved(reprieve) => Self::Reprieved(Field::load(reprieve)?),
            Kind::Acquitted(()) => Self::Acquitted,
            Kind::Waited(waited) => Self::Waited(Field::load(waited)?),
            Kind::Panicked(attempt) => Self::Panicked(Field::load(attempt)?),
            Kind::Probation(probation) => Self::Probation(Field::load(probation)?),
            Kind::CrashedOwner(()) => Self::CrashedOwner,
            Kind::Progress(stats) => Self::Progress(Field::load(stats)?),
            Kind::Ended(ending) => Self::Ended(Field::load(ending)?),
        })
    }
}

message!(Acceptance for live::Acceptance {
    sql: String = (string, tag = "1"),
    context: QueryContext = (message, required, tag = "2"),
    engine_version: u32 = (uint32, tag = "3"),
    columns: Vec<Column> = (message, repeated, tag = "4"),
    schema: Bytes = (bytes = "bytes", tag = "5"),
    plan: Bytes = (bytes = "bytes", tag = "6"),
    change: Option<Change> = (message, optional, tag = "7"),
    origin: Option<Origin> = (message, optional, tag = "15"),
    scan_bytes: u64 = (uint64, tag = "29"),
    access: Access = (message, required, tag = "30"),
});

message!(Access for live::Access {
    clearance: u32 = (uint32, tag = "1"),
    has_barrier: bool = (bool, tag = "2"),
    tables: Vec<String> = (string, repeated, tag = "3"),
    target: Option<String> = (string, optional, tag = "4"),
    has_hidden_columns: bool = (bool, tag = "5"),
    credential: Option<u64> = (fixed64, optional, tag = "6"),
    groups: Vec<u64> = (fixed64, repeated, tag = "7"),
    snapshots: Vec<i64> = (sfixed64, repeated, tag = "8"),
});

enumeration!(live::Clearance { Name = 0, Groups = 1, Admin = 2, } unknown: Admin);

message!(Origin for live::Origin {
    principal: String = (string, tag = "1"),
    source: String = (string, tag = "2"),
    address: String = (string, tag = "3"),
    tags: Vec<String> = (string, repeated, tag = "4"),
    groups: Vec<String> = (string, repeated, tag = "5"),
});

message!(Change for live::Change {
    kind: String = (string, tag = "1"),
    token: String = (string, tag = "2"),
    has_rows: bool = (bool, tag = "3"),
    intent: Bytes = (bytes = "bytes", tag = "4"),
});

message!(QueryContext for live::QueryContext {
    user: String = (string, tag = "1"),
    class: u32 = (uint32, tag = "2"),
    durability: u32 = (uint32, tag = "3"),
    page_rows: u32 = (uint32, tag = "4"),
    accepted_at_us: i64 = (int64, tag = "5"),
    ledger_time_us: i64 = (int64, tag = "6"),
    catalog: String = (string, tag = "7"),
    schema: String = (string, tag = "8"),
    time_zone: String = (string, tag = "9"),
    limits: Limits = (message, required, tag = "10"),
    reuse_scope: Option<Bytes> = (bytes = "bytes", optional, tag = "40"),
    timeline: u32 = (uint32, tag = "41"),
    disabled_optimizations: Vec<String> = (string, repeated, tag = "42"),
});

/// By their names. One that this version lacks cannot act anyway.
impl Field<Vec<String>> for live::Optimizations {
    fn store(&self) -> Vec<String> {
        self.iter().map(|it| it.name().to_owned()).collect()
    }

    fn load(names: Vec<String>) -> Result<Self, LedgerError> {
        Ok(names.iter().filter_map(|name| live::Optimization::named(name)).collect())
    }
}

message!(Limits for live::Limits {
    run_ms: Option<u64> = (uint64, optional, tag = "1"),
    execution_ms: Option<u64> = (uint64, optional, tag = "2"),
    cpu_ms: Option<u64> = (uint64, optional, tag = "3"),
    scan_bytes: Option<u64> = (uint64, optional, tag = "4"),
    result_bytes: Option<u64> = (uint64, optional, tag = "5"),
    unread_bytes: Option<u64> = (uint64, optional, tag = "6"),
    concurrency: Vec<Concurrency> = (message, repeated, tag = "7"),
    memory_bytes: Option<u64> = (uint64, optional, tag = "8"),
    worker_memory_bytes: Option<u64> = (uint64, optional, tag = "9"),
    cpu_quotas: Vec<CpuQuota> = (message, repeated, tag = "10"),
});

message!(CpuQuota for live::CpuQuota {
    account: String = (string, tag = "1"),
    cpu_ms: u64 = (uint64, tag = "2"),
    period_ms: u64 = (uint64, tag = "3"),
});

message!(Concurrency for live::Concurrency {
    account: String = (string, tag = "1"),
    queries: u32 = (uint32, tag = "2"),
});

enumeration!(live::Class { Dashboard = 1, Adhoc = 2, } unknown: Adhoc);

enumeration!(live::Durability {
    Restart = 1,
    Lineage = 2,
    Drain = 3,
    WriteThrough = 4,
    Adaptive = 5,
} unknown: Adaptive);

message!(Column for live::Column {
    name: String = (string, tag = "1"),
    sql_type: String = (string, tag = "2"),
});

#[derive(Clone, PartialEq, Message)]
struct Claim {
    #[prost(uint32, tag = "1")]
    epoch: u32,
    #[prost(uint64, tag = "2")]
    serial: u64,
}

#[derive(Clone, PartialEq, Message)]
struct Outputs {
    #[prost(message, repeated, tag = "1")]
    outputs: Vec<Output>,
}

#[derive(Clone, PartialEq, Message)]
struct Releases {
    #[prost(message, repeated, tag = "1")]
    releases: Vec<Release>,
}

message!(Release for live::Release {
    stage: u32 = (uint32, tag = "1"),
    before: Attempt = (message, required, tag = "2"),
});

#[derive(Clone, PartialEq, Message)]
struct Usages {
    #[prost(message, repeated, tag = "1")]
    usages: Vec<Usage>,
}

message!(Reprieve for live::Reprieve {
    attempt: AttemptId = (message, required, tag = "1"),
    age_ms: u64 = (uint64, tag = "2"),
});

// Tag 3 was once in use.
message!(Probation for live::Probation {
    strikes: u32 = (uint32, tag = "1"),
    is_held: bool = (bool, tag = "2"),
});

message!(Waited for live::Waited {
    stalled_ms: u64 = (uint64, tag = "1"),
    without_workers_ms: u64 = (uint64, tag = "2"),
    committing_ms: u64 = (uint64, tag = "3"),
    put_off_ms: u64 = (uint64, tag = "4"),
});

message!(Usage for live::Usage {
    stage: u32 = (uint32, tag = "1"),
    cpu_us: u64 = (uint64, tag = "2"),
    scanned_bytes: u64 = (uint64, tag = "3"),
    fetched_bytes: u64 = (uint64, tag = "4"),
    reused_bytes: u64 = (uint64, tag = "40"),
});

#[derive(Clone, PartialEq, Message)]
struct Segments {
    #[prost(message, repeated, tag = "1")]
    segments: Vec<Segment>,
}

message!(Segment for live::Segment {
    output: AttemptId = (message, required, tag = "1"),
    pages: u32 = (uint32, tag = "2"),
    rows: u64 = (uint64, tag = "3"),
    inline: Option<Bytes> = (bytes = "bytes", optional, tag = "4"),
});

message!(Ending for live::Ending {
    outcome: Outcome = (message, required, tag = "1"),
    stats: QueryStats = (message, required, tag = "2"),
    elapsed_ms: u64 = (uint64, tag = "3"),
    outage_ms: u64 = (uint64, tag = "10"),
    details: Option<String> = (string, optional, tag = "9"),
});

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Outcome {
    #[prost(oneof = "OutcomeKind", tags = "1, 2, 3")]
    kind: Option<OutcomeKind>,
}

#[derive(Clone, PartialEq, Oneof)]
enum OutcomeKind {
    #[prost(message, tag = "1")]
    Complete(()),
    #[prost(message, tag = "2")]
    Failed(Error),
    #[prost(message, tag = "3")]
    Cancelled(()),
}

impl Field<Outcome> for live::Outcome {
    fn store(&self) -> Outcome {
        let kind = match self {
            Self::Complete => OutcomeKind::Complete(()),
            Self::Failed(error) => OutcomeKind::Failed(error.store()),
            Self::Cancelled => OutcomeKind::Cancelled(()),
        };
        Outcome { kind: Some(kind) }
    }

    fn load(stored: Outcome) -> Result<Self, LedgerError> {
        Ok(match stored.kind {
            Some(OutcomeKind::Complete(())) => Self::Complete,
            Some(OutcomeKind::Failed(error)) => Self::Failed(Field::load(error)?),
            Some(OutcomeKind::Cancelled(())) => Self::Cancelled,
            None => Self::Failed(QueryError::new(ErrorCode::Internal, "a later version ended the query")),
        })
    }
}

impl Format for live::QueryLog {
    type Message = RetiredLog;
}

/// Has none of what [`crate::shrink`] drops.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct RetiredLog {
    #[prost(string, tag = "1")]
    id: String,
    #[prost(uint32, tag = "2")]
    next_position: u32,
    #[prost(message, required, tag = "3")]
    acceptance: Acceptance,
    #[prost(string, tag = "4")]
    owner: String,
    #[prost(uint32, tag = "5")]
    epoch: u32,
    #[prost(message, repeated, tag = "6")]
    segments: Vec<Segment>,
    #[prost(message, optional, tag = "7")]
    ending: Option<Ending>,
    #[prost(bool, tag = "8")]
    has_gap: bool,
    #[prost(message, optional, tag = "9")]
    prepared: Option<Segments>,
    #[prost(bool, tag = "10")]
    withdrawn: bool,
    #[prost(bytes = "bytes", tag = "11")]
    note: Bytes,
    // Tag 12 is taken: some stored logs have a string there.
}

impl Field<RetiredLog> for live::QueryLog {
    fn store(&self) -> RetiredLog {
        RetiredLog {
            id: self.id.store(),
            next_position: self.next_position,
            acceptance: self.acceptance.store(),
            owner: self.owner.store(),
            epoch: self.epoch.store(),
            segments: self.segments.iter().map(|(_, segment)| segment.store()).collect(),
            ending: self.ending.store(),
            has_gap: self.has_gap,
            prepared: self.prepared.as_ref().map(|segments| Segments { segments: segments.store() }),
            withdrawn: self.withdrawn,
            note: self.note.clone(),
        }
    }

    fn load(stored: RetiredLog) -> Result<Self, LedgerError> {
        let segments: Vec<live::Segment> = Field::load(stored.segments)?;
        let numbered = segments.into_iter().scan(0, |next: &mut u64, segment| {
            let first = *next;
            *next += u64::from(segment.pages);
            Some((first, segment))
        });
        let ending: Option<live::Ending> = Field::load(stored.ending)?;
        Ok(Self {
            id: Field::load(stored.id)?,
            next_position: stored.next_position,
            acceptance: Field::load(stored.acceptance)?,
            owner: Field::load(stored.owner)?,
            epoch: Field::load(stored.epoch)?,
            steps: Vec::new(),
            choices: BTreeMap::new(),
            saved: Vec::new(),
            released: BTreeMap::new(),
            crashes: Vec::new(),
            used: BTreeMap::new(),
            panics: Vec::new(),
            crashed_owners: 0,
            probation: live::Probation::default(),
            reprieve: None,
            waited: live::Waited::default(),
            segments: numbered.collect(),
            prepared: Field::load(stored.prepared.map(|prepared| prepared.segments))?,
            withdrawn: stored.withdrawn,
            note: stored.note,
            stats: ending.as_ref().map(|ending| ending.stats).unwrap_or_default(),
            ending,
            has_gap: stored.has_gap,
        })
    }
}
