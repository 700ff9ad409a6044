//! Cancelling: any coordinator writes the end of the log itself, and so fences the owner.

use std::time::{Duration, Instant};

use holdfast_ledger::{Appended, Found, Reading};
use holdfast_net::User;
use holdfast_net::clock::wall_us;
use holdfast_protocol::{Ending, Entry, ErrorCode, Outcome, QueryError, QueryId, QueryLog, Record};

use super::inherited::{BRIEF_LOOK, Untold};
use super::{QueryService, Status};
use crate::membership::calls;

/// How long to race an owner that keeps taking the next position first.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// A commit is usually a moment away, and its outcome is the better answer.
const WAIT_FOR_COMMIT: Duration = Duration::from_secs(2);
/// The write has ended by then, and only the answer waits for its catalog.
const WAIT_FOR_REFUSAL: Duration = Duration::from_secs(1);

impl QueryService {
    /// Cancels the query, unless it has ended or is committing.
    pub async fn cancel(&self, user: &User, query: &QueryId) -> Result<Status, QueryError> {
        let reading = match self.read_at_least_outline(user, query).await {
            Err(error) if error.code == ErrorCode::NotFound => {
                self.cancel_announced(user, query).await?;
                self.withdraw(user, query);
                self.membership.tell_all(calls::WITHDRAW, &(user, query)).await;
                self.read_at_least_outline(user, query).await?
            }
            reading => reading?,
        };
        let mut reading = self.end_for_owner(user, reading, Outcome::Cancelled).await?;
        let too_late_at = Instant::now();
        while reading.log.is_committing() && too_late_at.elapsed() < WAIT_FOR_COMMIT {
            tokio::time::sleep(WAIT_FOR_COMMIT / 40).await;
            reading = self.read_at_least_outline(user, query).await?;
        }
        let status = Status::new(user, &reading.log, reading.acknowledged, None, &self.settings.prices);
        Ok(Status { committing: reading.log.ending.is_none(), ..status })
    }

    /// Returns once the query has ended, in this way or another, or is a write that may have been committed.
    pub(super) async fn end_for_owner(
        &self,
        user: &User,
        mut reading: Reading,
        outcome: Outcome,
    ) -> Result<Reading, QueryError> {
        let stats = self.view(&reading.log).await.map(|view| view.stats);
        let completion = match () {
            () if !reading.log.can_be_cancelled() => None,
            () if self.ledger.is_foreign_write(&reading.log)? => {
                Some(self.prompt_end_of_foreign_write(&reading.log).await)
            }
            () => match self.ending_by_another_history(&reading.log, stats.is_some()).await {
                Ok(completion) => completion,
                Err(Untold { cause, has_begun }) => {
                    tracing::warn!(query = %reading.log.id, %cause, "a write is not ended, as its catalog may have it");
                    let Some(change) = reading.log.acceptance.change.as_ref().filter(|_| outcome == Outcome::Cancelled)
                    else {
                        return Ok(reading);
                    };
                    self.ledger.request_cancel(&reading.log.id, &change.token).await?;
                    return if has_begun { Ok(reading) } else { Err(awaits_catalog(&cause)) };
                }
            },
        };
        let (started, query) = (Instant::now(), &reading.log.id.clone());
        while reading.log.can_be_cancelled() {
            if started.elapsed() > GIVE_UP_AFTER {
                return Err(not_ended_yet());
            }
            let log = &reading.log;
            let ending = Ending { stats: stats.unwrap_or(log.stats), ..self.ending(log, outcome.clone()) };
            let record = Record { writer: self.id, entries: completion.clone().unwrap_or(vec![Entry::Ended(ending)]) };
            if self.ledger.append(query, log.next_position, &record).await? == Appended::Written {
                tracing::info!(%query, user = user.name, ?outcome, "ended for its owner");
                self.logs.appended(query, log.next_position, &record);
                if log.owner == self.id {
                    self.log_changed(query).await;
                } else {
                    self.membership.ask_briefly::<()>(log.owner, calls::CHANGED, query).await;
                    // The owner may be gone, or unable to read the log.
                    self.driver.stop_everywhere(query).await;
                }
                // Only now, or an owner that prepares the write first would meet the refusal and fail.
                if completion.is_none() {
                    self.rule_out(log).await;
                }
            }
            reading = self.read_at_least_outline(user, query).await?;
        }
        Ok(reading)
    }

    /// Keeps a clone from committing a write that has ended. If its catalog is slow or down, that is left to the collector.
    async fn rule_out(&self, log: &QueryLog) {
        let refuse = async {
            let intent = self.commits.intent(&log.id, log.acceptance.change.as_ref()?).await.ok()??;
            let catalog = self.catalogs.get(&intent.catalog)?;
            self.commits.memory.run_repeatable(|| catalog.rule_out(&intent, &log.id)).await.ok()
        };
        let patience = if self.commits.inherited.may_contain(&log.id) { BRIEF_LOOK } else { WAIT_FOR_REFUSAL };
        let _ = tokio::time::timeout(patience, refuse).await;
    }

    /// A query that is not in the ledger may be being planned, on any coordinator.
    pub fn withdraw(&self, user: &User, query: &QueryId) {
        self.being_planned.stop_submission(query, |submitter| user.may_see(submitter));
    }

    /// Tells the scheduler now what it would otherwise learn at its next append or round of failure detection.
    pub async fn log_changed(&self, query: &QueryId) {
        if let Ok(found) = self.logs.read(query).await {
            let has_ended = matches!(&found, Found::Query(reading) if reading.log.ending.is_some());
            self.driver.log_read(query, found).await;
            if has_ended {
                self.being_planned.stop_steps(query);
            }
        }
    }

    /// An end that is written by someone other than the query's scheduler.
    pub fn ending(&self, log: &QueryLog, outcome: Outcome) -> Ending {
        let elapsed_us = self.ledger.clock().now_us().saturating_sub(log.acceptance.context.ledger_time_us);
        Ending::new(&log.acceptance, outcome, log.stats, elapsed_us.max(0) as u64 / 1000, wall_us())
    }
}

fn awaits_catalog(cause: &QueryError) -> QueryError {
    let message = format!(
        "the cancel is recorded, and ends the write as soon as its catalog says whether it has it already; ask again: {}",
        cause.message
    );
    QueryError::new(ErrorCode::CatalogUnavailable, message)
}

fn not_ended_yet() -> QueryError {
    QueryError::new(ErrorCode::LedgerUnavailable, "the query has not ended yet; ask again")
}
