//! A query's status and profile: the ledger says what is settled, and the owner what is under way.

use std::sync::Arc;
use std::time::Duration;

use holdfast_ledger::Reading;
use holdfast_net::{ErrorBody, User};
use holdfast_protocol::{
    Class, Column, Lane, NodeId, Profile, QueryError, QueryId, QueryLog, QueryState, QueryStats, Wait, Waits,
};
use holdfast_sql::statement::session::may_write;
use serde::{Deserialize, Serialize};

use super::{Queries, conceal};
use crate::bill::{Bill, Prices};
use crate::membership::calls;

/// Its owner retires a query, with its profile, right after the end.
const RETIREMENT_POLLS: u32 = 40;
const RETIREMENT_POLL_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub id: QueryId,
    pub state: QueryState,
    pub owner: NodeId,
    /// Those published so far.
    pub pages: u64,
    pub acknowledged: Option<u64>,
    pub error: Option<ErrorBody>,
    /// Whether it is a statement that changes a catalog.
    #[serde(default)]
    pub writes: bool,
    /// A write is past its point of no return: it is too late to cancel it.
    #[serde(default)]
    pub committing: bool,
    pub stats: Stats,
    pub bill: Bill,
    pub user: String,
    pub class: Class,
    /// These three are present until it ends, as long as its owner answers.
    pub lane: Option<Lane>,
    pub waiting_for: Option<Wait>,
    pub waits: Option<Waits>,
    pub columns: Vec<Column>,
    pub accepted_at_us: i64,
    /// Present once the query has ended.
    pub elapsed_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stats {
    pub tasks: u64,
    pub tasks_finished: u64,
    pub tasks_rerun: u64,
    pub recovery_attempts: u64,
    pub takeovers: u32,
    /// Those that run its tasks or hold its outputs now.
    pub workers: Vec<NodeId>,
    pub wasted_ms: u64,
    pub cpu_ms: u64,
    pub scanned_bytes: u64,
    pub reused_bytes: u64,
    pub reused_result: bool,
    pub shuffled_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    pub lane: Option<Lane>,
    pub waiting_for: Option<Wait>,
    pub waits: Option<Waits>,
}

/// What only the owner knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LiveView {
    pub state: QueryState,
    pub stats: QueryStats,
    pub workers: Vec<NodeId>,
    pub pace: Pace,
}

impl Status {
    /// As `user` may see it.
    pub(in crate::service) fn new(
        user: &User,
        log: &Arc<QueryLog>,
        acknowledged: Option<u64>,
        live: Option<LiveView>,
        prices: &Prices,
    ) -> Self {
        let (log, state) = (conceal::log(user, log.clone()), live.as_ref().map_or(log.state(), |live| live.state));
        let live = live.filter(|_| !conceal::applies(user, &log));
        let LiveView { state, stats, workers, pace } =
            live.unwrap_or(LiveView { state, stats: log.stats, workers: Vec::new(), pace: Pace::default() });
        let QueryStats { tasks, tasks_finished, tasks_rerun, wasted_ms, cpu_ms, scanned_bytes, shuffled_bytes, .. } =
            stats;
        let takeovers = log.epoch.takeovers();
        let context = &log.acceptance.context;
        Self {
            id: log.id.clone(),
            state,
            owner: log.owner,
            pages: log.published_pages(),
            acknowledged,
            error: log.error().as_ref().map(ErrorBody::from),
            // A write that ended before it was planned has neither a change nor columns.
            writes: log.acceptance.change.is_some()
                || (log.acceptance.columns.is_empty() && may_write(&log.acceptance.sql)),
            committing: log.is_committing(),
            stats: Stats {
                tasks,
                tasks_finished,
                tasks_rerun,
                recovery_attempts: stats.recovery_attempts,
                takeovers,
                workers,
                wasted_ms,
                cpu_ms,
                scanned_bytes,
                reused_bytes: stats.reused_bytes,
                reused_result: stats.reused_result,
                shuffled_bytes,
            },
            bill: prices.bill(&stats),
            user: context.user.clone(),
            class: context.class,
            lane: pace.lane,
            waiting_for: pace.waiting_for,
            waits: pace.waits,
            columns: log.acceptance.columns.clone(),
            accepted_at_us: context.accepted_at_us,
            elapsed_ms: log.ending.as_ref().map(|ending| ending.duration_ms()),
        }
    }
}

impl Queries {
    pub async fn status(&self, user: &User, query: &QueryId) -> Result<Status, QueryError> {
        Ok(self.status_of(user, self.read_at_least_outline(user, query).await?).await)
    }

    /// A status for showing progress. It comes from the cached log if there is one, so it may be out of date.
    pub async fn progress(&self, user: &User, query: &QueryId) -> Result<Status, QueryError> {
        match self.cached(user, query) {
            Some(log) => Ok(Status::new(user, &log, None, self.view(&log).await, &self.node.settings.prices)),
            None => self.status(user, query).await,
        }
    }

    pub(in crate::service) async fn status_of(&self, user: &User, reading: Reading) -> Status {
        let Reading { mut log, acknowledged, .. } = reading;
        let live = self.view(&log).await;
        // An owner that no longer has the query has most likely just ended it.
        if live.is_none()
            && log.ending.is_none()
            && let Ok(holdfast_ledger::Found::Query(later)) = self.node.logs.read(&log.id).await
        {
            log = later.log;
        }
        Status::new(user, &log, acknowledged, live, &self.node.settings.prices)
    }

    pub(in crate::service) async fn view(&self, log: &QueryLog) -> Option<LiveView> {
        match log.owner {
            _ if log.ending.is_some() => None,
            owner if owner == self.node.id => self.view_here(&log.id).await,
            owner => self.node.membership.ask_briefly(owner, calls::VIEW, &log.id).await?,
        }
    }

    pub async fn view_here(&self, query: &QueryId) -> Option<LiveView> {
        let query = query.clone();
        let view = self.node.driver.inspect(move |scheduler, _| scheduler.query(&query)).await?;
        let pace = Pace { lane: Some(view.lane), waiting_for: view.waiting_for, waits: Some(view.waits) };
        Some(LiveView { state: view.state, stats: view.stats, workers: view.workers, pace })
    }

    /// Holds only the totals if the owner does not answer, or was lost just after the end.
    pub async fn profile(&self, user: &User, query: &QueryId) -> Result<Profile, QueryError> {
        let mut reading = self.read(user, query).await?;
        if conceal::applies(user, &reading.log) {
            return Ok(Profile { stats: conceal::stats(reading.log.stats), ..Profile::default() });
        }
        let live = match reading.log.owner {
            _ if reading.log.ending.is_some() => None,
            owner if owner == self.node.id => self.profile_here(query).await,
            owner => self.node.membership.ask_briefly(owner, calls::PROFILE, query).await.flatten(),
        };
        if let Some(profile) = live {
            return Ok(profile);
        }
        for _ in 0..RETIREMENT_POLLS {
            if reading.retired.is_some() {
                break;
            }
            tokio::time::sleep(RETIREMENT_POLL_INTERVAL).await;
            reading = self.read(user, query).await?;
        }
        let unrecorded = Profile { stats: reading.log.stats, ..Profile::default() };
        let mut profile = self.node.ledger.profile(query).await?.unwrap_or(unrecorded);
        profile.waits.takeover_ms += reading.log.ending.as_ref().map_or(0, |ending| ending.outage_ms);
        Ok(profile)
    }

    pub async fn profile_here(&self, query: &QueryId) -> Option<Profile> {
        let query = query.clone();
        self.node.driver.inspect(move |scheduler, now| scheduler.profile(now, &query)).await
    }
}
