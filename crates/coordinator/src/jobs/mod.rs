//! Jobs: statements that the cluster submits to itself.
//!
//! A job is a write like any other, so it needs no lock, no commit and no recovery of its own. Its id follows from its table, its
//! kind and the period of the ledger's clock. Any number of coordinators may thus find it due, and the ledger accepts one.
//!
//! `upkeep` finds the jobs that are due. `right_of_way` keeps a compaction and a user's statement from failing each other.

pub mod right_of_way;
mod upkeep;

use std::sync::Arc;
use std::time::Duration;

use holdfast_ledger::Found;
use holdfast_protocol::{ErrorCode, JOB_ID_PREFIX, QueryError, QueryId, QueryLog};
use holdfast_retry::Backoff;
use sha2::{Digest, Sha256};

pub use self::upkeep::tend_tables;
use crate::context::NodeContext;
use crate::service::Submissions;

/// A table gets at most one job of a kind in this time. A job that has failed keeps its id, so its next try is a later period's.
const PERIOD: Duration = Duration::from_secs(5);
/// Between two looks at a job that is running.
const BACKOFF: Backoff = Backoff::from_millis(50, 2_000);

/// A statement that is due.
struct Job {
    /// The UUID of its table, which is the same under any name.
    subject: String,
    kind: &'static str,
    sql: String,
}

/// What the ids of all jobs of a table begin with.
fn id_prefix(subject: &str) -> String {
    format!("{JOB_ID_PREFIX}{}_", hex::encode(&Sha256::digest(subject.to_lowercase())[..8]))
}

impl Job {
    fn id(&self, now_us: i64) -> QueryId {
        let period = now_us.max(0) as u128 / PERIOD.as_micros();
        format!("{}{}_{period}", id_prefix(&self.subject), self.kind).parse().expect("it is short and plain")
    }
}

pub struct Jobs {
    node: Arc<NodeContext>,
    submissions: Arc<Submissions>,
}

/// What became of a job that has not failed.
#[derive(PartialEq, Eq)]
enum Ran {
    Here,
    /// This or another job of its table was under way, or has run in this period.
    Elsewhere,
}

impl Jobs {
    pub fn new(node: Arc<NodeContext>, submissions: Arc<Submissions>) -> Self {
        Self { node, submissions }
    }

    /// Whether a job of the table has been submitted, and has not ended.
    async fn is_busy(&self, subject: &str) -> Result<bool, QueryError> {
        let (announced_for, running) = under_way(&self.node, &id_prefix(subject)).await?;
        Ok(announced_for.is_some_and(|it| it < PERIOD * 2) || !running.is_empty())
    }

    /// Submits it, and waits for its end.
    async fn run(&self, job: Job) -> Result<Ran, QueryError> {
        let id = job.id(self.node.ledger.clock().now_us());
        if self.is_busy(&job.subject).await? {
            return Ok(Ran::Elsewhere);
        }
        match self.submissions.submit_job(id.clone(), job.sql).await {
            Ok(true) => {}
            // A peer may know the table by another name.
            Ok(false) | Err(QueryError { code: ErrorCode::IdConflict, .. }) => return Ok(Ran::Elsewhere),
            Err(error) => return Err(error),
        }
        let mut pauses = BACKOFF.pauses();
        loop {
            tokio::time::sleep(pauses.draw()).await;
            match self.node.logs.read_at_least_outline(&id).await? {
                Found::Query(reading) if reading.log.ending.is_none() => {}
                Found::Query(reading) => return reading.log.error().map_or(Ok(Ran::Here), |it| Err(it.clone())),
                Found::Expired { .. } | Found::Nothing => return Ok(Ran::Here),
            }
        }
    }
}

/// Of the jobs whose ids begin so: how long ago the latest was announced that is not accepted yet, and those that are running.
async fn under_way(node: &NodeContext, prefix: &str) -> Result<(Option<Duration>, Vec<Arc<QueryLog>>), QueryError> {
    let (found, mut running) = (node.ledger.under_way(prefix).await?, Vec::new());
    for id in &found.live {
        if let Found::Query(reading) = node.logs.read_at_least_outline(id).await? {
            running.extend(reading.log.ending.is_none().then_some(reading.log));
        }
    }
    Ok((found.announced_at_us.map(|at_us| since(node, at_us)), running))
}

fn since(node: &NodeContext, ledger_time_us: i64) -> Duration {
    Duration::from_micros(node.ledger.clock().now_us().saturating_sub(ledger_time_us).max(0) as u64)
}

#[test]
fn a_job_has_one_id_for_a_period_under_any_name_of_its_table() {
    let id = |subject: &str, sql: &str, seconds: i64| {
        Job { subject: subject.into(), kind: "manifests", sql: sql.into() }.id(seconds.saturating_mul(1_000_000))
    };
    assert_eq!(id("A", "t", 100), id("a", "u", 104));
    assert!(id("a", "t", 100) != id("a", "t", 105) && id("a", "t", 100) != id("b", "t", 100));
    assert!(holdfast_protocol::is_id_of_job(id("a", "t", i64::MAX).as_str()));
}
