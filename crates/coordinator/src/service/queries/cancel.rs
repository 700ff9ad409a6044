//! Cancelling: any coordinator writes the end of the log itself, and so fences the owner.

use std::time::{Duration, Instant};

use holdfast_ledger::{Appended, Reading};
use holdfast_net::User;
use holdfast_protocol::{Ending, Entry, ErrorCode, Outcome, QueryError, QueryId, QueryLog, Record};

use super::{Queries, Status};
use crate::membership::calls;
use crate::recovery::{BRIEF_LOOK, Untold};

/// How long to race an owner that keeps taking the next position first.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// A commit is usually a moment away, and its outcome is the better answer.
const WAIT_FOR_COMMIT: Duration = Duration::from_secs(2);
/// The write has ended by then, and only the answer waits for its catalog.
const WAIT_FOR_REFUSAL: Duration = Duration::from_secs(1);

impl Queries {
    /// Cancels the query, unless it has ended or is committing.
    pub async fn cancel(&self, user: &User, query: &QueryId) -> Result<Status, QueryError> {
        let reading = match self.read_at_least_outline(user, query).await {
            Err(error) if error.code == ErrorCode::NotFound => {
                self.cancel_announced(user, query).await?;
                self.withdraw(user, query);
                self.node.membership.tell_all(calls::WITHDRAW, &(user, query)).await;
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
        let status = Status::new(user, &reading.log, reading.acknowledged, None, &self.node.settings.prices);
        Ok(Status { committing: reading.log.ending.is_none(), ..status })
    }

    /// Returns once the query has ended, in this way or another, or is a write that may have been committed.
    pub(in crate::service) async fn end_for_owner(
        &self,
        user: &User,
        mut reading: Reading,
        outcome: Outcome,
    ) -> Result<Reading, QueryError> {
        let stats = self.view(&reading.log).await.map(|view| view.stats);
        let completion = match () {
            () if !reading.log.can_be_cancelled() => None,
            () if self.node.ledger.is_foreign_write(&reading.log)? => {
                Some(self.recovery.prompt_end_of_foreign_write(&reading.log).await)
            }
            () => match self.recovery.ending_by_another_history(&reading.log, stats.is_some()).await {
                Ok(completion) => completion,
                Err(Untold { cause, has_begun }) => {
                    tracing::warn!(query = %reading.log.id, %cause, "a write is not ended, as its catalog may have it");
                    let Some(change) = reading.log.acceptance.change.as_ref().filter(|_| outcome == Outcome::Cancelled)
                    else {
                        return Ok(reading);
                    };
                    self.node.ledger.request_cancel(&reading.log.id, &change.token).await?;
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
            let ending = Ending { stats: stats.unwrap_or(log.stats), ..self.node.ending(log, outcome.clone()) };
            let record =
                Record { writer: self.node.id, entries: completion.clone().unwrap_or(vec![Entry::Ended(ending)]) };
            if self.node.ledger.append(query, log.next_position, &record).await? == Appended::Written {
                tracing::info!(%query, user = user.name, ?outcome, "ended for its owner");
                self.node.logs.appended(query, log.next_position, &record);
                if log.owner == self.node.id {
                    self.node.log_changed(query).await;
                } else {
                    self.node.membership.ask_briefly::<()>(log.owner, calls::CHANGED, query).await;
                    // The owner may be gone, or unable to read the log.
                    self.node.driver.stop_everywhere(query).await;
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
            let intent = self.node.commits.intent(&log.id, log.acceptance.change.as_ref()?).await.ok()??;
            let catalog = self.node.catalogs.get(&intent.catalog)?;
            self.node.commits.memory.run_repeatable(|| catalog.rule_out(&intent, &log.id)).await.ok()
        };
        let patience = if self.node.commits.inherited.may_contain(&log.id) { BRIEF_LOOK } else { WAIT_FOR_REFUSAL };
        let _ = tokio::time::timeout(patience, refuse).await;
    }

    /// A query that is not in the ledger may be being planned, on any coordinator.
    pub fn withdraw(&self, user: &User, query: &QueryId) {
        self.node.being_planned.stop_submission(query, |submitter| user.may_see(submitter));
    }

    /// Cancels a write that is not accepted yet, if there is one that the user may see.
    async fn cancel_announced(&self, user: &User, query: &QueryId) -> Result<(), QueryError> {
        match self.announced(query).await?.iter().find(|log| user.may_see(&log.acceptance.context.user)) {
            Some(log) => self.end_unplanned(log, Outcome::Cancelled).await,
            None => Ok(()),
        }
    }

    pub(in crate::service) async fn announced(&self, query: &QueryId) -> Result<Vec<QueryLog>, QueryError> {
        let records = self.node.ledger.announced(query).await?;
        Ok(records.iter().filter_map(|record| QueryLog::new(query.clone(), record)).collect())
    }

    /// A round of failure detection retires it, as it does any ended query that nobody runs.
    pub(in crate::service) async fn end_unplanned(&self, log: &QueryLog, outcome: Outcome) -> Result<(), QueryError> {
        let entries = vec![Entry::Accepted(log.acceptance.clone()), Entry::Ended(self.node.ending(log, outcome))];
        if self.node.ledger.append(&log.id, 0, &Record { writer: self.node.id, entries }).await? == Appended::Written {
            tracing::info!(query = %log.id, "forestalled");
        }
        Ok(())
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
