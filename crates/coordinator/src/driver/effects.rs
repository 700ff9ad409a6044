//! The actions of the scheduler that take time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::OptionFuture;
use holdfast_catalog::Catalogs;
use holdfast_ledger::{Appended, Found, Ledger, LedgerError};
use holdfast_planner::Fleet;
use holdfast_protocol::keys::is_statement_id;
use holdfast_protocol::{Entry, NodeId, Profile, QueryId, QueryLog, Record, StageSizes};
use holdfast_scheduler::owner::{AppendOutcome, InHand};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{Commits, Driver, Event, StoreSearch, crash};
use crate::Settings;
use crate::being_planned::BeingPlanned;
use crate::ledger_quota::LedgerQuota;
use crate::logs::Logs;
use crate::membership::Membership;
use crate::metrics::Metrics;
use crate::planning::Planning;
use crate::query_locks::QueryLocks;
use crate::service::{Deferred, Wanted};

pub struct Effects {
    pub id: NodeId,
    pub settings: Arc<Settings>,
    pub ledger: Ledger,
    pub membership: Arc<Membership>,
    pub quota: Arc<LedgerQuota>,
    pub logs: Arc<Logs>,
    pub metrics: Arc<Metrics>,
    pub driver: Driver,
    pub locks: QueryLocks,
    pub deferred: Deferred,
    /// A step is short, so it does not queue behind the planning of new queries.
    pub steps: Planning,
    pub step_memory: StepMemory,
    pub being_planned: BeingPlanned,
    pub search: StoreSearch,
    pub catalogs: Catalogs,
    pub commits: Commits,
}

/// Each step decodes its query's whole plan. Those of large plans take turns, within half of `--planning-memory`.
pub struct StepMemory {
    mebibytes: u32,
    free: Semaphore,
}

impl StepMemory {
    /// A plan takes up to so many times its encoding, with the stages that are cut from it.
    const GROWTH: usize = 6;
    /// A step within this never waits.
    const FLOOR_MEBIBYTES: usize = 16;

    pub fn new(planning_bytes: u64) -> Self {
        let mebibytes = u32::try_from((planning_bytes / 2) >> 20).unwrap_or(u32::MAX);
        Self { mebibytes, free: Semaphore::new(mebibytes as usize) }
    }

    async fn room_for(&self, plan: &Bytes) -> Option<SemaphorePermit<'_>> {
        let wanted = Some((plan.len() * Self::GROWTH) >> 20).filter(|wanted| *wanted > Self::FLOOR_MEBIBYTES)?;
        self.free.acquire_many(wanted.min(self.mebibytes as usize) as u32).await.ok()
    }
}

impl Effects {
    pub(super) async fn append(self: Arc<Self>, query: QueryId, position: u32, record: Arc<Record>) {
        if self.deferred.takes(&query, Wanted::Append(record.clone())).await {
            return self.driver.post(Event::Appended { query, position, outcome: AppendOutcome::Written }).await;
        }
        let started = Instant::now();
        let share = self.quota.share_at(&query, position);
        let appended = match self.heed_recorded_cancel(&query, position, &record).await {
            Ok(false) => self.ledger.append_within(&query, position, &record, &share).await,
            has_ended => has_ended.map(|_| (Appended::Conflict, 0)),
        };
        let outcome = match appended {
            Ok((Appended::Written, bytes)) => {
                self.quota.charge_more(&query, bytes);
                self.logs.appended(&query, position, &record);
                AppendOutcome::Written
            }
            Ok((Appended::Conflict, _)) => {
                tracing::info!(%query, position, "another coordinator has written to the log");
                AppendOutcome::Conflict
            }
            Err(error) => {
                tracing::warn!(%query, position, %error, "an append has an unknown outcome");
                if matches!(error, LedgerError::Store(_)) { AppendOutcome::Unstored } else { AppendOutcome::Unknown }
            }
        };
        self.metrics.appended(outcome, started.elapsed());
        self.driver.post(Event::Appended { query, position, outcome }).await;
    }

    /// Tells the query's later owners that it has crashed this one. It keeps trying until that is written, or of no use.
    pub(super) async fn blame(&self, query: &QueryId) {
        tracing::error!(%query, "a query has crashed this coordinator");
        let (record, mut position) = (Record { writer: self.id, entries: vec![Entry::CrashedOwner] }, None);
        loop {
            if position.is_none() {
                position = match self.logs.read_at_least_outline(query).await {
                    Ok(Found::Query(reading)) if reading.log.ending.is_none() => Some(reading.log.next_position),
                    Ok(_) => return,
                    Err(_) => None,
                };
            }
            match OptionFuture::from(position.map(|at| self.ledger.append(query, at, &record))).await {
                Some(Ok(Appended::Written)) => return,
                Some(Ok(Appended::Conflict)) => position = None,
                Some(Err(_)) | None => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    }

    pub(super) async fn read_log(self: Arc<Self>, query: QueryId) {
        // Without the store, an outline still says whose the query is and whether it has ended.
        let found = match self.logs.read(&query).await {
            Err(LedgerError::Store(_) | LedgerError::Unreadable(_)) => self.ledger.read_outline(&query).await,
            // A deferred query may still be on its way to the ledger, and workers drop for good one that is missing.
            Ok(Found::Nothing) if self.ledger.accepts_several_records() && is_statement_id(query.as_str()) => {
                self.ledger.shut_out(&query).and_then(|()| self.logs.read(&query)).await
            }
            found => found,
        };
        if let Ok(found) = found {
            self.driver.log_read(&query, found).await;
        }
    }

    pub(super) async fn plan(
        self: Arc<Self>,
        query: QueryId,
        step: u32,
        plan: Bytes,
        progress: Bytes,
        mut finished: Vec<StageSizes>,
        fleet: Fleet,
    ) {
        let settings = self.settings.clone();
        for StageSizes { effort, .. } in &mut finished {
            effort.price_billionths = (settings.prices.of(effort.metrics) * 1e9) as u64;
        }
        let listed = self.being_planned.list(&query, None);
        let _room = self.step_memory.room_for(&plan).await;
        let suspect = InHand::from(query.clone());
        let advance = move || {
            #[cfg(feature = "sabotage")]
            crash::provoke("planning");
            holdfast_planner::advance(&plan, &progress, &finished, &settings.planner, fleet)
        };
        let result = self.steps.run_accepted(move || crash::run_for(&suspect, || listed.compute(advance))).await;
        self.driver.post(Event::Planned { query, step, result }).await;
    }

    /// If this fails, the query stays in the live index, and a round of failure detection retires it without its profile.
    pub(super) async fn retire(self: Arc<Self>, query: QueryId, profile: Box<Profile>) {
        self.being_planned.stop_steps(&query);
        let profile = Arc::<Profile>::from(profile);
        let is_retired = self.deferred.takes(&query, Wanted::Retirement(profile.clone())).await;
        let _guard = self.locks.lock(&query).await;
        if let Err(error) = self.try_retire(&query, &profile, is_retired).await {
            tracing::warn!(%query, %error, "could not retire the query yet");
        }
    }

    async fn try_retire(&self, query: &QueryId, profile: &Profile, is_retired: bool) -> Result<(), LedgerError> {
        let log = match self.logs.cached(query).filter(|log| log.ending.is_some()) {
            Some(log) => log,
            None => match self.logs.read(query).await? {
                Found::Query(reading) => reading.log,
                Found::Nothing | Found::Expired { .. } => return Ok(()),
            },
        };
        report_end(&self.metrics, &log);
        if is_retired {
            return Ok(());
        }
        self.ledger.retire(&log, Some(profile), self.quota.footprint(&log.acceptance.context.user)).await
    }
}

/// Puts the end of a query, if it has one, in the node's log and its metrics.
pub fn report_end(metrics: &Metrics, log: &QueryLog) {
    let Some(ending) = &log.ending else { return };
    let (query, error, stats) = (&log.id, log.error().map(|error| error.to_string()), ending.stats);
    tracing::info!(%query, state = ?log.state(), error, ending.elapsed_ms, stats.tasks, stats.tasks_rerun, stats.reused_result, "ended");
    metrics.ended(log);
}
