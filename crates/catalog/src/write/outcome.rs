//! Answers "was it committed?" for a ledger that may not know, because it was restored or cloned.
//!
//! This is the only reader of the evidence outside the ledger, and it keeps that evidence up to date around a commit.
//!
//! | evidence | covers | shows |
//! |---|---|---|
//! | The [ticket](super::ticket) | writes to a REST catalog's tables | that no commit was sent, or that the write has ended |
//! | The [witness](crate::metastore::Witness) | all statements of REST catalogs, if the cluster has a warehouse | each step, by request |
//! | A warehouse's log and index | its own statements | the outcome, by token and by request |
//! | A table's [snapshots](super::traces) | writes of rows, until they expire | that it was made, by token and by [request](super::fingerprint) |

use std::time::Duration;

use holdfast_protocol::{ErrorCode, QueryError, QueryId};
use holdfast_tables::error::Result;
use tokio::time::timeout;

use super::ticket::Progress;
use super::{Commit, Fingerprint, Intent, Operation, Unsettled, Writable, will_pass};
use crate::Catalog;
use crate::metastore::Step;

/// How long a catalog is given to contradict an empty ticket.
const GLANCE: Duration = Duration::from_secs(2);

/// A statement that has been committed.
pub struct Committed {
    /// How many rows it has changed, if anything still tells.
    pub rows: Option<u64>,
}

/// What a try at a commit may do, given what other histories of its log have done.
pub enum Clearance {
    Commit,
    /// It may look for an earlier try's receipt, and otherwise gets this error.
    OnlyLook(QueryError),
    Committed(Committed),
    Skipped,
    Refused(QueryError),
}

impl Catalog {
    /// Whether any history has committed the intent. Fails with `COMMIT_UNKNOWN` if nothing is left to tell by.
    pub async fn committed(&self, intent: &Intent) -> Result<Option<Committed>> {
        if let Operation::Unload(_) = intent.operation {
            return Ok(self.rows_added(intent).await?.map(|rows| Committed { rows: Some(rows) }));
        }
        let progress = self.progress(intent).await;
        // A late copy of the request that stored the ticket makes it empty again, so a prompt catalog goes before it.
        if progress == Ok(Some(Progress::Unsent)) && timeout(GLANCE, self.is_in_catalog(intent)).await != Ok(Ok(true)) {
            return Ok(None);
        }
        if let Some(Step::Committed { rows }) = self.witnessed(intent).await {
            return Ok(Some(Committed { rows }));
        }
        let Operation::Write(write) = &intent.operation else { return Ok(None) };
        if self.is_in_catalog(intent).await? {
            return Ok(Some(Committed { rows: self.rows_added(intent).await.ok().flatten() }));
        }
        match progress {
            Ok(Some(Progress::Ended)) => Err(intent.cannot_tell(ENDED_ELSEWHERE)),
            Err(error) if write.may_be_forgotten() => Err(error),
            _ => Ok(None),
        }
    }

    /// Whether any history may have sent a request to commit the intent, if that can be told without its catalog.
    pub async fn has_begun_commit(&self, intent: &Intent) -> Option<bool> {
        match self.progress(intent).await {
            Ok(Some(progress)) => Some(progress != Progress::Unsent),
            _ => self.witnessed(intent).await.filter(|step| *step != Step::GivenUp).map(|_| true),
        }
    }

    /// The count of an earlier run of the same request, by the index that covers this catalog. Fails with
    /// `COMMIT_UNKNOWN` if that run began to commit, and its end is not recorded.
    pub(super) async fn count_of_earlier_run(
        &self,
        metastore: &dyn Writable,
        request: &Fingerprint,
    ) -> Result<Option<u64>> {
        match self.witness {
            Some(_) => self.witnessed_count(request).await,
            None => metastore.earlier_count(request).await,
        }
    }

    pub(super) async fn witnessed_count(&self, request: &Fingerprint) -> Result<Option<u64>> {
        let Some(witness) = &self.witness else { return Ok(None) };
        match witness.step_of_request(request).await {
            Some(Step::Committed { rows }) => Ok(Some(rows.unwrap_or(0))),
            Some(Step::Skipped) => Ok(Some(0)),
            Some(Step::Committing) => Err(QueryError::new(
                ErrorCode::CommitUnknown,
                "this request was being committed by a ledger that has since been restored; only its catalog can tell \
                 whether it took effect. To run it again, give it a new id",
            )),
            Some(Step::GivenUp) | None => Ok(None),
        }
    }

    /// Records that a commit begins, before each try. `is_cleared` says that an earlier try of this coordinator's has got
    /// [`Clearance::Commit`]. Its traces must not be taken for another history's.
    pub async fn begin_commit(&self, commit: &Commit<'_>, is_cleared: bool) -> Result<Clearance, Unsettled> {
        let intent = commit.intent;
        self.index_request(commit).await?;
        if is_cleared || !intent.changes_anything() {
            return Ok(Clearance::Commit);
        }
        let witnessed = async { self.witness.as_ref()?.begin(intent).await };
        let marked = async {
            let Operation::Write(write) = &intent.operation else { return Ok(true) };
            write.mark_ticket(&self.readers.storage).await
        };
        let given_up = || intent.conflict("has lost this write's files, or a copy of the cluster has given it up,");
        Ok(match tokio::join!(witnessed, marked) {
            (Some(Step::Committed { rows }), _) => Clearance::Committed(Committed { rows }),
            (Some(Step::Skipped), _) if commit.may_be_restored => Clearance::Skipped,
            (Some(Step::GivenUp), _) if commit.in_doubt => Clearance::Refused(intent.cannot_tell(ENDED_ELSEWHERE)),
            (Some(Step::GivenUp), _) => Clearance::Refused(given_up()),
            (_, Err(error)) => Clearance::OnlyLook(error),
            // With a note, this log's own commit is under way, and has to be finished.
            (_, Ok(has_ticket)) if has_ticket || !commit.note.is_empty() => Clearance::Commit,
            (_, Ok(_)) => match self.committed(intent).await {
                Ok(Some(_)) => Clearance::Commit,
                Err(error) if will_pass(&error) && commit.is_unsent() => return Err(Unsettled::NotSent(error)),
                Err(error) if will_pass(&error) => return Err(Unsettled::InDoubt(error)),
                Err(error) if error.code == ErrorCode::CommitUnknown && commit.may_be_restored => {
                    Clearance::Refused(error)
                }
                Ok(None) | Err(_) => Clearance::OnlyLook(given_up()),
            },
        })
    }

    /// Records that the statement is complete, before its ledger does. One that `is_skipped` has found nothing to do.
    pub async fn end_commit(&self, intent: &Intent, Committed { rows }: &Committed, is_skipped: bool) {
        match is_skipped {
            true if intent.earlier_count.is_some() => {}
            true => self.tell_witness(intent, Step::Skipped).await,
            false => {
                _ = tokio::join!(self.remove_ticket(intent), self.tell_witness(intent, Step::Committed { rows: *rows }))
            }
        }
    }

    /// Keeps every other history from committing a statement that this ledger has ended without a commit.
    pub async fn rule_out(&self, intent: &Intent, query: &QueryId) -> Result<()> {
        tokio::join!(self.remove_ticket(intent), self.record_giving_up(intent));
        if self.metastore.external_tables().is_some() || intent.unloads() {
            return Ok(());
        }
        self.writable(&intent.catalog)?.rule_out(intent, query).await.map(drop)
    }

    /// The witness's part of [`Self::rule_out`]. Collecting a write's files does the rest.
    pub async fn record_giving_up(&self, intent: &Intent) {
        if matches!(self.witnessed(intent).await, Some(Step::Committing) | None) {
            self.tell_witness(intent, Step::GivenUp).await;
        }
    }

    async fn progress(&self, intent: &Intent) -> Result<Option<Progress>> {
        let Operation::Write(write) = &intent.operation else { return Ok(None) };
        write.progress(&self.readers.storage).await
    }

    async fn is_in_catalog(&self, intent: &Intent) -> Result<bool> {
        let Operation::Write(write) = &intent.operation else { return Ok(false) };
        self.writable(&intent.catalog)?.has_made(intent, write, &self.readers.storage).await
    }

    async fn witnessed(&self, intent: &Intent) -> Option<Step> {
        self.witness.as_ref()?.step_of(intent).await
    }

    async fn tell_witness(&self, intent: &Intent, step: Step) {
        if let Some(witness) = &self.witness {
            witness.record(intent, step).await;
        }
    }

    /// Adds the request to its warehouse's index. Only the first try waits for that: a later one must get to look for its
    /// receipt, though the storage takes no writes.
    async fn index_request(&self, commit: &Commit<'_>) -> Result<()> {
        let intent = commit.intent;
        let Some(metastore) = self.writable.as_deref().filter(|_| intent.earlier_count.is_none()) else {
            return Ok(());
        };
        match metastore.note_request(commit).await {
            Err(error) if will_pass(&error) && commit.is_unsent() && intent.changes_anything() => return Err(error),
            Err(error) => tracing::warn!(%error, query = %commit.query, "after a restore, a repeat may be made again"),
            Ok(()) => {}
        }
        Ok(())
    }
}

const ENDED_ELSEWHERE: &str = "it has ended since the ledger was backed up or copied, and has left no trace";
