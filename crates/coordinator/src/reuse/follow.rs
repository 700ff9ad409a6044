//! Completing a query with another's result: as it is accepted if that is at hand and small, and otherwise afterwards.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use holdfast_ledger::{Appended, Found, LedgerError};
use holdfast_planner::ResultKey;
use holdfast_protocol::{Acceptance, Entry, Profile, QueryContext, QueryId, QueryLog, Record};
use tokio::time::{timeout, timeout_at};

use super::ResultReuse;
use super::results::{KeptResult, RunKey, Source};
use crate::driver::report_end;
use crate::recovery;
use crate::service::LONGEST_DEFERRAL;

/// A follower waits for this part of its time limit, so that it has nearly all of that left if its leader fails.
const PATIENCE_PARTS: u32 = 10;
/// The scheduler seldom writes for a query that waits, so a second try nearly always finds the next position free.
const APPEND_TRIES: usize = 3;

impl ResultReuse {
    /// Where a query that has been planned, and not yet accepted, will get its result. It waits a moment for a run that has
    /// just begun, since a query that is complete when it is accepted takes one write to the ledger instead of three.
    pub async fn find_source(self: &Arc<Self>, key: ResultKey, context: &QueryContext) -> Source {
        let (run_key, seniority) = (RunKey::new(key.key, context), (context.ledger_time_us, self.node.id));
        let mut source = match self.results.find_or_lead(run_key, &context.user, seniority) {
            Source::Lead(lead) => self.ask_peers_for_result(lead, key.scan_bytes).await,
            found => found,
        };
        if let Source::Follow(key, run) = &mut source
            && let Ok(Some(result)) = timeout_at(run.started + LONGEST_DEFERRAL, run.result(Some(&context.user))).await
        {
            return Source::Kept(*key, result);
        }
        source
    }

    /// The one record of a query that is complete as it is accepted. `None` if the pages must go through the store.
    pub async fn record_with_result(&self, planned: &QueryLog, result: &KeptResult) -> Option<Record> {
        // Until the acceptance is written, the id and its names in the store may be another query's.
        let copy = if result.is_inline() { self.copy_pages(result, &planned.id).await? } else { return None };
        let acceptance = Acceptance { plan: Bytes::new(), ..Acceptance::clone(&planned.acceptance) };
        let entries =
            [Entry::Accepted(acceptance.into())].into_iter().chain(self.completion_by_copy(planned, result, copy));
        Some(Record { writer: self.node.id, entries: entries.collect() })
    }

    /// Writes such a record, which adds up to `log`, and retires its query. The answer is as for an append.
    pub async fn write_with_result(
        self: &Arc<Self>,
        log: &Arc<QueryLog>,
        record: &Record,
    ) -> Result<(Appended, u64), LedgerError> {
        let (user, profile) = (&log.acceptance.context.user, Profile { stats: log.stats, ..Profile::default() });
        if self.node.ledger.accept_retired_if_free(log, &profile, self.node.quota.footprint(user)).await? {
            report_end(&self.node.metrics, log);
            return Ok((Appended::Written, 0));
        }
        let (appended, bytes) =
            self.node.ledger.append_within(&log.id, 0, record, &self.node.quota.share(user)).await?;
        if appended == Appended::Written {
            report_end(&self.node.metrics, log);
            let (reuse, log) = (self.clone(), log.clone());
            // If this fails, a round of failure detection retires it.
            tokio::spawn(async move {
                let _guard = reuse.node.locks.lock(&log.id).await;
                recovery::retire(&reuse.node, &log).await
            });
        }
        Ok((appended, bytes))
    }

    /// The scheduler has been given `query` as a follower. It is completed from `source`, or else let run.
    pub fn follow(self: &Arc<Self>, source: Source, query: QueryId, context: Arc<QueryContext>) {
        let reuse = self.clone();
        tokio::spawn(async move {
            let (key, seniority) = (RunKey::of_result(source.key(), &context), (context.ledger_time_us, reuse.node.id));
            if reuse.complete_follower(source, &query, &context).await.is_none() {
                if let Source::Lead(lead) = reuse.results.find_or_lead(key, &context.user, seniority) {
                    reuse.lead(lead, query.clone());
                }
                reuse.node.driver.unfollowed(query).await;
            }
        });
    }

    async fn complete_follower(&self, source: Source, query: &QueryId, context: &QueryContext) -> Option<()> {
        let time_limit = Duration::from_secs(self.node.settings.time_limit_seconds);
        let patience = context.limits.run_ms.map_or(time_limit, Duration::from_millis).min(time_limit) / PATIENCE_PARTS;
        let (key, result) = match source {
            Source::Kept(key, result) => (key, result),
            Source::Follow(key, mut run) => (key, timeout(patience, run.result(Some(&context.user))).await.ok()??),
            Source::Lead(_) => return None,
        };
        let mut log = self.log_of_follower(query).await?;
        let Some(copy) = self.copy_pages(&result, query).await else {
            self.results.forget(key);
            return None;
        };
        for _ in 0..APPEND_TRIES {
            // Like a cancel, it takes the position at which the scheduler or a successor would write next.
            let record =
                Record { writer: self.node.id, entries: self.completion_by_copy(&log, &result, copy.clone()).into() };
            let share = self.node.quota.share(&context.user);
            if let (Appended::Written, bytes) =
                self.node.ledger.append_within(query, log.next_position, &record, &share).await.ok()?
            {
                self.node.quota.charge_more(query, bytes);
                Arc::make_mut(&mut log).apply(&record);
                self.node.logs.remember(log.clone());
                self.node.driver.log_grown(log).await;
                return Some(());
            }
            log = self.log_of_follower(query).await?;
        }
        None
    }

    /// `None` if the query has ended or has been taken over.
    async fn log_of_follower(&self, query: &QueryId) -> Option<Arc<QueryLog>> {
        let Found::Query(reading) = self.node.logs.read(query).await.ok()? else { return None };
        let is_waiting = |log: &Arc<QueryLog>| log.ending.is_none() && log.epoch.is_first() && !log.has_gap;
        Some(reading.log).filter(|log| log.owner == self.node.id && is_waiting(log))
    }
}
