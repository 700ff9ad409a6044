//! A query's durable history: an append-only log of records.
//!
//! A record is written by creating the next position if it is absent. That one rule is the fence: a takeover or a
//! cancellation takes the position that the old owner would write next, so the old owner never writes again.
//!
//! These are the types in memory. What the ledger stores is declared in its own crate, under `format/`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Attempt, AttemptId, Column, Epoch, ErrorCode, Generation, NodeId, Output, PlanStep, QueryContext, QueryError,
    QueryId, QueryState, QueryStats, StageId,
};

/// Entries that are written together or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Makes the bytes unique, so that a writer who lost the reply can tell its own record from another's.
    pub writer: NodeId,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// First in the first record, whose writer is the first owner. The first `Planned` follows in the same record.
    Accepted(Arc<Acceptance>),
    Planned(Arc<PlanStep>),
    /// The record's writer is the owner from here on. `serial` counts the writer's claims: one that is made from a
    /// stale read must not find its earlier self at the position, and run the same epoch a second time.
    Claimed {
        epoch: Epoch,
        serial: u64,
    },
    Chosen(Choice),
    /// Saved winners that have no holder to tell a successor of them, and pages that are not published yet.
    Saved(Vec<Output>),
    Released(Vec<Release>),
    /// This attempt has crashed a worker.
    Crashed(AttemptId),
    /// This attempt has panicked, which did its worker no harm.
    Panicked(AttemptId),
    /// The last words of the record's writer, which has crashed while it dealt with this query. After a claim, it
    /// says that the previous owner ran out of memory.
    CrashedOwner,
    /// It replaces any earlier one.
    Probation(Probation),
    Reprieved(Reprieve),
    /// The task that was reprieved has succeeded.
    Acquitted,
    /// It replaces any earlier one.
    Waited(Waited),
    /// Each replaces any earlier one of its stage.
    Used(Vec<Usage>),
    Published(Vec<Segment>),
    /// A write's point of no return. These pages describe its files. From here on the table may have them at any moment,
    /// so only the outcome of the commit ends the query: no cancel does, and no limit.
    Prepared(Vec<Segment>),
    /// How far the commit has come, in the catalog's encoding. It replaces any earlier note.
    Noted(Bytes),
    /// No commit has named the prepared files, and none ever will.
    Withdrawn,
    Progress(QueryStats),
    Ended(Ending),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    pub sql: String,
    pub context: Arc<QueryContext>,
    pub engine_version: u32,
    pub columns: Vec<Column>,
    /// The result's Arrow schema in IPC form, which an empty result has no page to take from.
    pub schema: Bytes,
    /// The whole plan with its pinned snapshots, in the planner's encoding.
    pub plan: Bytes,
    /// A guess at the table data that the whole plan scans, or 0 if that is unknown.
    pub scan_bytes: u64,
    pub origin: Option<Origin>,
    /// Present if the statement writes.
    pub change: Option<Change>,
    pub access: Access,
}

/// What a statement was allowed, and on what grounds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub clearance: Clearance,
    /// The fingerprint of what vouched for its user.
    pub credential: Option<u64>,
    /// The fingerprints of those groups of its user's token that the access rules named. If it calls `current_groups()`,
    /// also the fingerprint of their whole set, which only a token with the very same groups has.
    pub groups: Vec<u64>,
    /// Whether it reads a view of what its user may not read. Its figures and its errors may tell of that.
    pub has_barrier: bool,
    /// Whether one of its tables has columns that its user may not see. The name of a file may hold their values.
    pub has_hidden_columns: bool,
    /// The tables and views that it reads, those within views too.
    pub tables: Vec<String>,
    /// The ids of the Iceberg snapshots that it has pinned. Expiry spares them while it is live.
    pub snapshots: Vec<i64>,
    /// What it writes.
    pub target: Option<String>,
}

impl Access {
    /// As its user may see it.
    pub fn conceal(&self, error: QueryError) -> QueryError {
        use ErrorCode::*;
        // Any other may be about a file, even a lack of memory, and a file's path may have a partition's values.
        let is_of_expression = matches!(
            error.code,
            DivisionByZero | NumericOverflow | InvalidValue | ConstraintViolation | QueryTooComplex
        );
        if self.has_barrier || self.has_hidden_columns && !is_of_expression { error.concealed() } else { error }
    }
}

#[test]
fn a_lack_of_memory_names_no_file_to_a_user_with_hidden_columns() {
    let access = Access { has_hidden_columns: true, ..Access::default() };
    let shown = |code| access.conceal(QueryError::new(code, "reading diagnosis=flu/0.parquet")).message;
    assert!(!shown(ErrorCode::MemoryLimitExceeded).contains("flu") && shown(ErrorCode::InvalidValue).contains("flu"));
}

/// How much of a user's rights a request has shown. Each is more than the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Clearance {
    /// What the name gets, whichever groups its user is in.
    #[default]
    Name,
    /// What it gets with the groups that its user really has.
    Groups,
    Admin,
}

/// What a statement does to a catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// Such as `INSERT` or `DROP VIEW`.
    pub kind: String,
    /// Names this change in the catalog and in its files' paths. Unlike a query's id, it is never used again.
    pub token: String,
    /// Whether it writes rows, so that its count means something.
    pub has_rows: bool,
    /// All that its commit needs besides the files, in the catalog's encoding.
    pub intent: Bytes,
}

/// Who really sent a statement, and with what. It is kept for the audit log, and decides nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Whose token it was. That is another than the query's user when a service acts for somebody.
    pub principal: String,
    /// What the client calls itself.
    pub source: String,
    pub address: String,
    /// Labels of the client's choosing, such as a team or a job.
    #[serde(default)]
    pub tags: Vec<String>,
    /// Its user's, when it was sent.
    #[serde(default)]
    pub groups: Vec<String>,
}

/// The winners of a volatile stage, fixed before anything reads them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choice {
    pub stage: StageId,
    pub basis: Generation,
    pub generation: Generation,
    /// By task index.
    pub winners: Vec<Attempt>,
}

/// No recovery needs the outputs that this stage has had so far. No owner uses them again, and anybody may delete them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub stage: StageId,
    /// The first attempt that it does not cover, should the stage ever have to run again.
    pub before: Attempt,
}

/// What tasks have used that a successor may never see: all those of a stage that has finished, or the published ones of the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub stage: StageId,
    pub cpu_us: u64,
    pub scanned_bytes: u64,
    pub reused_bytes: u64,
    pub fetched_bytes: u64,
}

/// Every known worker has refused a file, and the owner waits for others before it fails the query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reprieve {
    /// The last to be refused.
    pub attempt: AttemptId,
    /// Of the query, when the wait began.
    pub age_ms: u64,
}

/// What speaks for a query's being the reason why its owners vanish.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probation {
    /// How many owners in a row have vanished before they had run it for long.
    pub strikes: u32,
    /// The present owner has not begun to run it.
    pub is_held: bool,
}

/// How much of its limited waits a query has used up, so that a new owner does not begin them afresh.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waited {
    /// In trouble, and without progress.
    pub stalled_ms: u64,
    pub without_workers_ms: u64,
    /// Since its commit was first tried,
    pub committing_ms: u64,
    /// and of that, between tries that gave no verdict.
    pub put_off_ms: u64,
}

/// The pages of one task of the result stage. They take the next free page numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub output: AttemptId,
    pub pages: u32,
    pub rows: u64,
    pub inline: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Complete,
    Failed(QueryError),
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    pub outcome: Outcome,
    pub stats: QueryStats,
    /// Milliseconds since the query was accepted, on the ledger's clock.
    pub elapsed_ms: u64,
    /// The further time in which that clock stood still, since no coordinator reached the ledger. It is only shown.
    pub outage_ms: u64,
    /// The message of its error, if only an admin may see that. A version that conceals nothing knows no such field.
    pub details: Option<String>,
}

impl Ending {
    /// Only wall clocks can measure an outage. A smaller difference from them is noise, and a larger one a wrong clock.
    const OUTAGE_MS: Range<u64> = 1000..24 * 3_600_000;

    pub fn new(acceptance: &Acceptance, outcome: Outcome, stats: QueryStats, elapsed_ms: u64, wall_us: i64) -> Self {
        let wall_ms = wall_us.saturating_sub(acceptance.context.accepted_at_us).max(0) as u64 / 1000;
        let outage_ms = Some(wall_ms.saturating_sub(elapsed_ms)).filter(|ms| Self::OUTAGE_MS.contains(ms)).unwrap_or(0);
        let ending = |outcome, details| Self { outcome, stats, elapsed_ms, outage_ms, details };
        let Outcome::Failed(error) = outcome else { return ending(outcome, None) };
        let shown = acceptance.access.conceal(error.clone());
        let details = (shown != error).then_some(error.message);
        ending(Outcome::Failed(shown), details)
    }

    /// The time from the acceptance to the end, as users see it.
    pub fn duration_ms(&self) -> u64 {
        self.elapsed_ms.saturating_add(self.outage_ms)
    }
}

/// What a prefix of a query's log adds up to. Records never change, so a copy is brought up to date by applying the
/// records from `next_position` on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueryLog {
    pub id: QueryId,
    pub next_position: u32,
    pub acceptance: Arc<Acceptance>,
    pub owner: NodeId,
    pub epoch: Epoch,
    pub steps: Vec<Arc<PlanStep>>,
    /// The latest for each stage. One whose basis is out of date no longer counts.
    pub choices: BTreeMap<StageId, Choice>,
    pub saved: Vec<Output>,
    /// For each stage, the `before` of its latest [`Release`].
    pub released: BTreeMap<StageId, Attempt>,
    /// The attempts that have crashed workers, in order.
    pub crashes: Vec<AttemptId>,
    pub panics: Vec<AttemptId>,
    pub used: BTreeMap<StageId, Usage>,
    pub crashed_owners: u32,
    pub probation: Probation,
    pub reprieve: Option<Reprieve>,
    pub waited: Waited,
    /// Each with the number of its first page.
    pub segments: Vec<(u64, Segment)>,
    /// See [`Entry::Prepared`], [`Entry::Noted`] and [`Entry::Withdrawn`].
    pub prepared: Option<Vec<Segment>>,
    pub note: Bytes,
    pub withdrawn: bool,
    pub stats: QueryStats,
    pub ending: Option<Ending>,
    /// The store has lost a large record, of which only an outline is known. The query's user, owner, state and
    /// counts are right, but it can be neither run nor read from this log.
    pub has_gap: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PageLookup<'a> {
    Ready(PageAddress<'a>),
    /// Page 0 of a complete result without rows.
    OnlyEmptyPage,
    NotYet,
    PastTheEnd,
    /// The query failed or was cancelled.
    Never,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageAddress<'a> {
    pub segment: &'a Segment,
    /// Counts from the segment's first page.
    pub index: u32,
    pub last: bool,
}

impl QueryLog {
    /// Starts from the record at position 0, or returns `None` if that is not an acceptance.
    pub fn new(id: QueryId, first: &Record) -> Option<Self> {
        let Some(Entry::Accepted(acceptance)) = first.entries.first() else { return None };
        let mut log = Self {
            id,
            next_position: 0,
            acceptance: acceptance.clone(),
            owner: first.writer,
            epoch: Epoch::FIRST.on(acceptance.context.timeline),
            steps: Vec::new(),
            choices: BTreeMap::new(),
            saved: Vec::new(),
            released: BTreeMap::new(),
            crashes: Vec::new(),
            used: BTreeMap::new(),
            panics: Vec::new(),
            crashed_owners: 0,
            probation: Probation::default(),
            reprieve: None,
            waited: Waited::default(),
            segments: Vec::new(),
            prepared: None,
            note: Bytes::new(),
            withdrawn: false,
            stats: QueryStats::default(),
            ending: None,
            has_gap: false,
        };
        log.apply(first);
        Some(log)
    }

    /// Applies the record at `next_position`.
    pub fn apply(&mut self, record: &Record) {
        self.next_position += 1;
        for entry in &record.entries {
            if self.ending.is_none() {
                self.apply_entry(record.writer, entry);
            }
        }
    }

    fn apply_entry(&mut self, writer: NodeId, entry: &Entry) {
        match entry {
            Entry::Accepted(_) => {}
            Entry::Planned(step) => {
                self.stats.tasks += step.stages.iter().map(|stage| stage.tasks.len() as u64).sum::<u64>();
                self.steps.push(step.clone());
            }
            Entry::Claimed { epoch, .. } => {
                (self.owner, self.epoch) = (writer, *epoch);
                self.stats.takeovers += 1;
            }
            Entry::Chosen(choice) => {
                self.choices.insert(choice.stage, choice.clone());
            }
            Entry::Saved(outputs) => self.saved.extend_from_slice(outputs),
            Entry::Released(releases) => {
                self.released.extend(releases.iter().map(|release| (release.stage, release.before)));
                let saved = std::mem::take(&mut self.saved);
                self.saved = saved.into_iter().filter(|output| !self.has_released(output.id)).collect();
            }
            Entry::Crashed(attempt) => self.crashes.push(*attempt),
            Entry::Panicked(attempt) => self.panics.push(*attempt),
            Entry::Probation(probation) => self.probation = *probation,
            Entry::Used(usages) => self.used.extend(usages.iter().map(|usage| (usage.stage, *usage))),
            Entry::Reprieved(reprieve) => self.reprieve = Some(*reprieve),
            Entry::Acquitted => self.reprieve = None,
            Entry::Waited(waited) => self.waited = *waited,
            Entry::CrashedOwner => self.crashed_owners += 1,
            Entry::Published(segments) => {
                for segment in segments {
                    self.segments.push((self.recorded_pages(), segment.clone()));
                }
            }
            Entry::Prepared(segments) => self.prepared = Some(segments.clone()),
            Entry::Noted(note) => self.note = note.clone(),
            Entry::Withdrawn => self.withdrawn = true,
            Entry::Progress(stats) => self.stats = QueryStats { tasks: self.stats.tasks, ..*stats },
            Entry::Ended(ending) => {
                self.stats = ending.stats;
                self.ending = Some(ending.clone());
            }
        }
    }

    /// An estimate, which counts what can be large.
    pub fn memory_bytes(&self) -> usize {
        let Acceptance { sql, columns, schema, plan, change, access, .. } = &*self.acceptance;
        let segments = self.segments.iter().map(|(_, segment)| segment).chain(self.prepared.iter().flatten());
        1024 + sql.len()
            + plan.len()
            + schema.len()
            + change.as_ref().map_or(0, |change| change.intent.len())
            + columns.iter().map(|it| size_of_val(it) + it.name.len() + it.sql_type.len()).sum::<usize>()
            + access.tables.iter().map(String::len).sum::<usize>()
            + self.steps.iter().map(|step| step.memory_bytes()).sum::<usize>()
            + segments.map(|it| size_of_val(it) + it.inline.as_ref().map_or(0, Bytes::len)).sum::<usize>()
            + size_of_val(&self.saved[..])
    }

    /// Whether this saved output is garbage, although its query may still run.
    pub fn has_released(&self, output: AttemptId) -> bool {
        self.released.get(&output.task.stage).is_some_and(|before| output.attempt < *before)
    }

    /// Whether it is a write that is past its point of no return, and has not ended.
    pub fn is_committing(&self) -> bool {
        self.prepared.is_some() && self.ending.is_none()
    }

    /// Whether anybody but its owner may still end it.
    pub fn can_be_cancelled(&self) -> bool {
        self.prepared.is_none() && self.ending.is_none()
    }

    /// Whether the table files that this attempt wrote are garbage. Until the query has ended, none is.
    pub fn has_given_up_files_of(&self, attempt: AttemptId) -> bool {
        let may_be_committed = self.prepared.iter().flatten().any(|segment| segment.output == attempt);
        self.ending.is_some() && !self.has_gap && (self.withdrawn || !may_be_committed)
    }

    /// The state as the ledger knows it. Only the owner knows whether a query that has not ended is still queued.
    pub fn state(&self) -> QueryState {
        match self.ending.as_ref().map(|ending| &ending.outcome) {
            None => QueryState::Running,
            Some(Outcome::Complete) => QueryState::Complete,
            Some(Outcome::Failed(_)) => QueryState::Failed,
            Some(Outcome::Cancelled) => QueryState::Cancelled,
        }
    }

    /// What a client is told of a query that failed or was cancelled.
    pub fn error(&self) -> Option<QueryError> {
        match &self.ending.as_ref()?.outcome {
            Outcome::Complete => None,
            Outcome::Failed(error) => Some(error.clone()),
            Outcome::Cancelled => Some(QueryError::new(ErrorCode::Cancelled, "the query was cancelled")),
        }
    }

    /// On the ledger's clock.
    pub fn ended_at_us(&self) -> Option<i64> {
        let elapsed_us = i64::try_from(self.ending.as_ref()?.elapsed_ms).unwrap_or(i64::MAX).saturating_mul(1000);
        Some(self.acceptance.context.ledger_time_us.saturating_add(elapsed_us))
    }

    fn recorded_pages(&self) -> u64 {
        self.segments.last().map_or(0, |(first, segment)| first + u64::from(segment.pages))
    }

    /// The pages that a client may see. A page must read the same every time, its `last` flag included, so the
    /// newest one is held back until another follows it or the query is complete.
    pub fn published_pages(&self) -> u64 {
        match self.state() {
            QueryState::Complete => self.recorded_pages().max(1),
            _ => self.recorded_pages().saturating_sub(1),
        }
    }

    pub fn page(&self, number: u64) -> PageLookup<'_> {
        let complete = match self.state() {
            QueryState::Failed | QueryState::Cancelled => return PageLookup::Never,
            state => state == QueryState::Complete,
        };
        if number >= self.published_pages() {
            return if complete { PageLookup::PastTheEnd } else { PageLookup::NotYet };
        }
        if self.recorded_pages() == 0 {
            return PageLookup::OnlyEmptyPage;
        }
        // Segments without pages share their number with the next one, so the last match is the right one.
        let (first, segment) = &self.segments[self.segments.partition_point(|(first, _)| *first <= number) - 1];
        let last = complete && number + 1 == self.recorded_pages();
        PageLookup::Ready(PageAddress { segment, index: (number - first) as u32, last })
    }
}
