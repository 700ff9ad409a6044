//! Finds what the cluster's live queries need of a table, so that whatever deletes its files can spare it.
//!
//! A query pins its snapshots some time before the ledger has it. So every coordinator is told of the deletion first, and only
//! then is the ledger read. A submission is either there by then, or [is planned again](crate::service) if the deletion affects it.
//! See journal/submissions-and-deletions.md.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_catalog::{Deletion, InUse, Intent, LiveWrite, Queries};
use holdfast_ledger::{Found, Ledger, Vetoed};
use holdfast_protocol::{Change, ErrorCode, NodeId, QueryError, QueryId, QueryLog, QueryState};
use moka::sync::Cache;
use parking_lot::Mutex;

use crate::being_planned::BeingPlanned;
use crate::context::NodeContext;
use crate::driver::Commits;
use crate::logs::Logs;
use crate::membership::{Member, Membership};

const READS_AT_ONCE: usize = 32;
/// How long a deletion waits for a coordinator that does not answer.
pub const WAIT_BEFORE_DELETING: Duration = Duration::from_secs(18);
/// The same for the choice of what to expire or compact, which costs no reader its files.
const WAIT_BEFORE_CHOOSING: Duration = Duration::from_secs(3);
const UNREACHED_KEPT: u64 = 1000;

/// When a deletion last went ahead without the answer of each coordinator.
#[derive(Clone)]
pub struct Unreached(Cache<NodeId, Instant>);

impl Default for Unreached {
    fn default() -> Self {
        Self(Cache::new(UNREACHED_KEPT))
    }
}

impl Unreached {
    pub fn includes(&self, node: NodeId, within: Duration) -> bool {
        self.0.get(&node).is_some_and(|at| at.elapsed() <= within)
    }
}

/// The gaps in this coordinator's heartbeats. During a long one its peers may forget it, and delete files without asking it.
#[derive(Clone)]
pub struct Silences(Arc<Mutex<LatestBeats>>);

struct LatestBeats {
    any: Instant,
    after_a_gap: Option<Instant>,
}

impl Default for Silences {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(LatestBeats { any: Instant::now(), after_a_gap: None })))
    }
}

impl Silences {
    const GAP: Duration = WAIT_BEFORE_DELETING.checked_div(2).unwrap();

    pub fn note_heartbeat(&self) {
        let (mut latest, now) = (self.0.lock(), Instant::now());
        latest.after_a_gap = (now - latest.any > Self::GAP).then_some(now).or(latest.after_a_gap);
        latest.any = now;
    }

    pub fn had_one(&self, within: Duration) -> bool {
        let latest = self.0.lock();
        latest.any.elapsed() > Self::GAP || latest.after_a_gap.is_some_and(|at| at.elapsed() <= within)
    }
}

pub struct LiveQueries<'a> {
    pub ledger: &'a Ledger,
    pub logs: &'a Logs,
    pub membership: &'a Membership,
    pub being_planned: &'a BeingPlanned,
    pub commits: &'a Commits,
}

/// For the collector, which deletes only files that no query can pin any more.
#[async_trait]
impl Queries for LiveQueries<'_> {
    async fn in_use(&self, intent: &Intent) -> Result<InUse, QueryError> {
        self.of_accepted(intent).await
    }

    async fn running_drops(&self) -> Result<Vec<Intent>, QueryError> {
        let mut drops = Vec::new();
        for log in self.running().await? {
            if let Some(change) = log.acceptance.change.as_ref().filter(|it| !it.has_rows) {
                drops.extend(Some(self.intent(&log, change).await?).filter(Intent::drops));
            }
        }
        Ok(drops)
    }

    async fn completed_drops(&self) -> Result<Vec<Intent>, QueryError> {
        // A query gets its verdict as it is retired, so in this order none is missed.
        let (mut logs, verdicts) = (self.unretired().await?, self.ledger.verdicts().await?);
        let reads = Vec::from_iter(verdicts.iter().map(|(query, token)| self.ledger.verdict(query, token)));
        let retired: Vec<_> = stream::iter(reads).buffer_unordered(READS_AT_ONCE).try_collect().await?;
        logs.extend(retired.into_iter().flatten().map(Arc::new));
        let mut drops = Vec::new();
        for log in logs.iter().filter(|log| log.state() == QueryState::Complete && !log.withdrawn) {
            if let Some(change) = log.acceptance.change.as_ref().filter(|it| !it.has_rows) {
                drops.extend(self.commits.intent(&log.id, change).await?.filter(Intent::drops));
            }
        }
        Ok(drops)
    }
}

impl<'a> LiveQueries<'a> {
    pub fn of(NodeContext { ledger, logs, membership, being_planned, commits, .. }: &'a NodeContext) -> Self {
        Self { ledger, logs, membership, being_planned, commits }
    }

    /// It leaves out the query of `own`.
    pub async fn in_use(&self, own: &Intent) -> Result<InUse, QueryError> {
        // A query that is accepted after its table was dropped has no claim to its rows.
        let silent = if own.drops() { Vec::new() } else { self.await_submissions(own).await };
        // A write that they accepted later would fail at its commit, having read files that the compaction has replaced.
        if own.is_automatic_compaction() {
            try_join_all(silent.into_iter().map(|node| self.ledger.veto_submissions(node, Vetoed::WritesOfRows)))
                .await?;
        }
        self.of_accepted(own).await
    }

    /// The running writes that an automatic compaction must give way to.
    pub async fn rivals_of(&self, compaction: &Intent) -> Result<Vec<QueryId>, QueryError> {
        let mut rivals = Vec::new();
        for log in self.running().await? {
            if let Some(change) = log.acceptance.change.as_ref().filter(|it| it.has_rows) {
                let intent = self.intent(&log, change).await?;
                rivals.extend(
                    (intent.is_rival_of_compaction() && intent.writes_table_of(compaction)).then(|| log.id.clone()),
                );
            }
        }
        Ok(rivals)
    }

    async fn running(&self) -> Result<Vec<Arc<QueryLog>>, QueryError> {
        Ok(self.unretired().await?.into_iter().filter(|log| log.ending.is_none()).collect())
    }

    async fn unretired(&self) -> Result<Vec<Arc<QueryLog>>, QueryError> {
        let (live, mut logs) = (self.ledger.live_queries().await?, Vec::new());
        let reads = Vec::from_iter(live.iter().map(|query| self.logs.read_at_least_outline(&query.id)));
        let mut reads = stream::iter(reads).buffer_unordered(READS_AT_ONCE);
        while let Some(found) = reads.try_next().await? {
            if let Found::Query(reading) = found {
                logs.push(reading.log.clone());
            }
        }
        Ok(logs)
    }

    async fn intent(&self, log: &QueryLog, change: &Change) -> Result<Intent, QueryError> {
        let lost = || QueryError::new(ErrorCode::StoreUnavailable, "the store has lost the intent of a running write");
        self.commits.intent(&log.id, change).await?.ok_or_else(lost)
    }

    async fn of_accepted(&self, own: &Intent) -> Result<InUse, QueryError> {
        let mut in_use = InUse::default();
        for log in self.running().await? {
            let accepted = &log.acceptance;
            if accepted.change.as_ref().is_some_and(|change| change.token == own.token) {
                continue;
            }
            in_use.snapshots.extend(&accepted.access.snapshots);
            let Some(change) = accepted.change.as_ref().filter(|_| !own.drops()) else { continue };
            let intent = self.intent(&log, change).await?;
            if intent.writes_table_of(own) {
                let age_us = self.ledger.clock().now_us().saturating_sub(accepted.context.ledger_time_us);
                let (snapshots, age) = (accepted.access.snapshots.clone(), Duration::from_micros(age_us.max(0) as u64));
                in_use.writes.push(LiveWrite { intent, snapshots, age });
            }
        }
        Ok(in_use)
    }

    /// Returns the coordinators that have not answered in time.
    async fn await_submissions(&self, own: &Intent) -> Vec<NodeId> {
        let wait = if own.is_only_choosing() { WAIT_BEFORE_CHOOSING } else { WAIT_BEFORE_DELETING };
        let (peers, deletion) = (self.membership.members(), Arc::new(Deletion::by(own)));
        let of_peers = join_all(peers.iter().map(|peer| self.await_peer(peer, &deletion, wait)));
        let here = tokio::time::timeout(wait, self.being_planned.await_submissions(Some(deletion.clone())));
        let (silent, here) = tokio::join!(of_peers, here);
        silent.into_iter().flatten().chain(here.is_err().then(|| self.membership.own_id())).collect()
    }

    async fn await_peer(&self, peer: &Member, deletion: &Deletion, wait: Duration) -> Option<NodeId> {
        tokio::time::timeout(wait, self.membership.await_submissions(self.ledger, peer, deletion)).await.err()?;
        self.being_planned.unreached.0.insert(peer.id, Instant::now());
        Some(peer.id)
    }
}
