//! Decides when to look at which table, and runs the jobs that its catalog finds due.
//!
//! No table is looked at unless its upkeep is turned on. A coordinator *watches* such a table for a while after it has written it.
//! The first coordinator watches them all: those that the ledger names, and every table of a catalog that has the option.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use holdfast_catalog::{Assessment, Automatic, Catalog, TableName};
use holdfast_protocol::{ErrorCode, QueryError};
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::right_of_way::COMPACTION;
use super::{Job, Jobs, PERIOD, Ran};
use crate::context::NodeContext;
use crate::in_use::LiveQueries;

/// Between two searches for tables, unless there are very many.
const SEARCH_EVERY: Duration = Duration::from_secs(30);
/// A pause is at least this many times as long as the search or the look before it.
const REST_PER_LOOK: u32 = 10;
const LOOKS_AT_ONCE: usize = 2;
const JOBS_AT_ONCE: usize = 8;
/// Between two looks at a table that nothing is heard of, or whose jobs keep failing.
const LONGEST_PAUSE: Duration = Duration::from_hours(1);
/// The same where jobs fail for an outage or a conflict.
const LONGEST_PAUSE_AFTER_BAD_LUCK: Duration = Duration::from_secs(80);
/// A coordinator that is not the first leaves a table to that one, unless it needs another look within this time.
const WATCH_AFTER_WRITE: Duration = Duration::from_secs(120);

/// Each catalog has its own, so that one which is down or huge holds up no other's tables.
struct Places {
    looks: Semaphore,
    jobs: Semaphore,
}

impl Default for Places {
    fn default() -> Self {
        Self { looks: Semaphore::new(LOOKS_AT_ONCE), jobs: Semaphore::new(JOBS_AT_ONCE) }
    }
}

pub async fn tend_tables(jobs: Jobs) {
    let (jobs, mut places) = (Arc::new(jobs), HashMap::<String, Arc<Places>>::new());
    let (mut written, mut alarms) = (jobs.node.commits.tended.subscribe(), HashMap::<TableName, Arc<Notify>>::new());
    let (mut watches, mut searches) = (JoinSet::new(), JoinSet::new());
    searches.spawn(search(jobs.node.clone(), PERIOD));
    loop {
        let (names, is_written) = tokio::select! {
            () = jobs.node.lifecycle.draining().cancelled() => return,
            name = written.recv() => (Vec::from_iter(name), true),
            Some(found) = searches.join_next() => {
                let (names, took) = found.expect("a search has panicked");
                searches.spawn(search(jobs.node.clone(), SEARCH_EVERY.max(took * REST_PER_LOOK)));
                (names, false)
            }
            Some(ended) = watches.join_next() => {
                let name = ended.expect("a watch has panicked");
                // A write may have come since its last look.
                let alarm = alarms.remove(&name).expect("each watch has an alarm");
                (Vec::from_iter(futures::FutureExt::now_or_never(alarm.notified()).map(|()| name)), false)
            }
        };
        for name in names {
            match alarms.get(&name) {
                Some(alarm) if is_written => alarm.notify_one(),
                Some(_) => {}
                None => {
                    let alarm = alarms.entry(name.clone()).or_default().clone();
                    let places = places.entry(name.catalog.clone()).or_default().clone();
                    watches.spawn(Watch::new(jobs.clone(), places, name).run(alarm));
                }
            }
        }
    }
}

fn is_first(node: &NodeContext) -> bool {
    node.membership.rank() == Some(0)
}

/// Once this coordinator is the first: all tables to watch, and how long it took to find them. A source that fails hides no other's.
async fn search(node: Arc<NodeContext>, after: Duration) -> (Vec<TableName>, Duration) {
    sleep(after).await;
    while !is_first(&node) {
        sleep(PERIOD).await;
    }
    let (began, subjects) = (Instant::now(), node.ledger.job_subjects().await.unwrap_or_default());
    let mut names = Vec::from_iter(subjects.iter().filter_map(|it| decode(it)));
    names.retain(|it| node.catalogs.get(&it.catalog).is_some());
    for (name, catalog) in node.catalogs.iter().filter(|(_, catalog)| catalog.tends_all_tables()) {
        if let Err(error) = list(name, catalog, &mut names).await {
            tracing::warn!(%error, catalog = name, "not all tables could be listed for their upkeep");
        }
    }
    (names, began.elapsed())
}

async fn list(name: &str, catalog: &Catalog, names: &mut Vec<TableName>) -> Result<(), QueryError> {
    let mut outcome = Ok(());
    for schema in catalog.schemas().await? {
        match catalog.table_names(&schema).await {
            Ok(tables) => names.extend(tables.iter().map(|table| TableName::new(name, &schema, table))),
            Err(error) if error.code.retryable() => return Err(error),
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}

fn encode(TableName { catalog, schema, table }: &TableName) -> Bytes {
    serde_json::json!([catalog, schema, table]).to_string().into()
}

fn decode(subject: &[u8]) -> Option<TableName> {
    let [catalog, schema, table] = serde_json::from_slice(subject).ok()?;
    Some(TableName { catalog, schema, table })
}

fn job(name: &TableName, uuid: &str, procedure: Automatic) -> Job {
    let (kind, procedure) = match procedure {
        Automatic::MergeManifests => ("manifests", "optimize_manifests"),
        Automatic::Compaction => (COMPACTION, "optimize"),
        Automatic::Expiry => ("expire", "expire_snapshots"),
    };
    let table =
        [&name.catalog, &name.schema, &name.table].map(|it| format!("\"{}\"", it.replace('"', "\"\""))).join(".");
    Job { subject: uuid.into(), kind, sql: format!("ALTER TABLE {table} EXECUTE {procedure}(automatic => true)") }
}

/// Counts failures in a row, and says when to try again.
#[derive(Default)]
struct Failures {
    count: u32,
    retry_at: Option<Instant>,
}

impl Failures {
    fn note(&mut self, error: &QueryError) -> Duration {
        let is_bad_luck = error.code.retryable() || error.code == ErrorCode::CommitConflict;
        let longest = if is_bad_luck { LONGEST_PAUSE_AFTER_BAD_LUCK } else { LONGEST_PAUSE };
        let pause = (PERIOD * (1 << self.count.min(10))).min(longest);
        (self.count, self.retry_at) = (self.count + 1, Some(Instant::now() + pause));
        pause
    }

    fn wait(&self) -> Duration {
        self.retry_at.map_or(Duration::ZERO, |at| at - Instant::now())
    }
}

/// What one coordinator knows of one table.
struct Watch {
    jobs: Arc<Jobs>,
    places: Arc<Places>,
    name: TableName,
    /// Whether it has had the ledger name the table, or not name it, and when. A peer may since have undone that.
    is_in_ledger: Option<(bool, Instant)>,
    tidy_snapshot: Option<i64>,
    /// The least pause after the latest look.
    rest: Duration,
    failed_looks: Failures,
    /// A procedure that keeps failing holds up no other.
    failed_jobs: HashMap<Automatic, Failures>,
}

impl Watch {
    fn new(jobs: Arc<Jobs>, places: Arc<Places>, name: TableName) -> Self {
        let (is_in_ledger, tidy_snapshot, rest, failed_looks, failed_jobs) = Default::default();
        Self { jobs, places, name, is_in_ledger, tidy_snapshot, rest, failed_looks, failed_jobs }
    }

    /// `alarm` tells of a write. Returns the table's name once it need not be watched here.
    async fn run(mut self, alarm: Arc<Notify>) -> TableName {
        loop {
            let pause = match self.tend().await {
                Ok(Some(pause)) => {
                    self.failed_looks = Failures::default();
                    pause
                }
                Ok(None) => return self.name,
                Err(error) => {
                    tracing::warn!(%error, table = %self.name, "cannot tell which upkeep a table needs");
                    self.rest = self.failed_looks.note(&error);
                    self.rest
                }
            };
            let rest = self.rest.max(PERIOD);
            sleep(rest).await;
            if pause > WATCH_AFTER_WRITE && !is_first(&self.jobs.node) {
                return self.name;
            }
            let _ = timeout(pause.saturating_sub(rest), alarm.notified()).await;
        }
    }

    /// Looks at the table, and runs what is due. Returns the time until the next look, if no write comes first.
    async fn tend(&mut self) -> Result<Option<Duration>, QueryError> {
        let (jobs, places) = (self.jobs.clone(), self.places.clone());
        let Some(catalog) = jobs.node.catalogs.get(&self.name.catalog) else { return Ok(None) };
        let Some(mut found) = self.assess(catalog).await? else {
            // Upkeep may be turned on again just as the ledger forgets the table, so one more look follows that.
            if self.note_in_ledger(false).await? {
                return Ok(Some(PERIOD));
            }
            // The next search would only find it again.
            let is_listed = catalog.tends_all_tables() && catalog.has_table(&self.name).await?;
            return Ok(is_listed.then_some(LONGEST_PAUSE));
        };
        if found.is_by_property {
            self.note_in_ledger(true).await?;
        }
        let mut retries = Vec::new();
        for procedure in found.due.clone() {
            if self.failed_jobs.get(&procedure).is_none_or(|it| it.wait().is_zero()) {
                let _place = places.jobs.acquire().await;
                // A peer may have run it since the look. Once no job is under way, the table shows that.
                if !jobs.is_busy(&found.uuid).await?
                    && let Some(latest) = self.assess(catalog).await?.filter(|it| it.due.contains(&procedure))
                {
                    self.run_job(&latest.uuid, procedure).await;
                }
            }
            retries.push(self.failed_jobs.get(&procedure).map_or(Duration::ZERO, Failures::wait));
        }
        // Another engine's write is noticed within about the time for which the table had been idle.
        found.expiry_in.take_if(|it| it.is_zero());
        Ok(retries.into_iter().chain(found.idle_for).chain(found.expiry_in).chain([LONGEST_PAUSE]).min())
    }

    async fn assess(&mut self, catalog: &Catalog) -> Result<Option<Assessment>, QueryError> {
        let (node, _place) = (&self.jobs.node, self.places.looks.acquire().await);
        let (began, queries) = (Instant::now(), LiveQueries::of(node));
        let found =
            node.commits.memory.run_repeatable(|| catalog.assess(&self.name, self.tidy_snapshot, &queries)).await?;
        self.rest = began.elapsed() * REST_PER_LOOK;
        self.tidy_snapshot = found.as_ref().and_then(|it| it.tidy_snapshot);
        Ok(found)
    }

    async fn run_job(&mut self, uuid: &str, procedure: Automatic) {
        match self.jobs.run(job(&self.name, uuid, procedure)).await {
            Ok(Ran::Here) => _ = self.failed_jobs.remove(&procedure),
            Ok(Ran::Elsewhere) => {}
            Err(error) => {
                let retry_in = self.failed_jobs.entry(procedure).or_default().note(&error);
                tracing::warn!(%error, table = %self.name, ?procedure, ?retry_in, "a job has failed");
            }
        }
    }

    /// Returns whether it had to write.
    async fn note_in_ledger(&mut self, is_wanted: bool) -> Result<bool, QueryError> {
        let (ledger, subject) = (&self.jobs.node.ledger, encode(&self.name));
        let is_done = |(was_wanted, at): (bool, Instant)| was_wanted == is_wanted && at.elapsed() < WATCH_AFTER_WRITE;
        match is_wanted {
            _ if self.is_in_ledger.is_some_and(is_done) => return Ok(false),
            true => ledger.add_job_subject(subject).await?,
            false => ledger.remove_job_subject(&subject).await?,
        }
        self.is_in_ledger = Some((is_wanted, Instant::now()));
        Ok(true)
    }
}
