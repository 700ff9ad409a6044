//! What to do with a live query that seems to have no owner, once its log has been read.

use std::time::Duration;

use holdfast_ledger::{Found, LedgerError};
use holdfast_protocol::{ENGINE_VERSION, Entry, ErrorCode, NodeId, Outcome, QueryError, QueryId, QueryLog, Record};

use crate::service::{QueryService, record_lost};

/// `hint` is the owner that the live index names. `unseen_for` says how long an engine version has had no coordinator.
pub async fn settle(
    service: &QueryService,
    query: &QueryId,
    hint: Option<NodeId>,
    unseen_for: impl Fn(u32) -> Duration,
) -> Result<(), LedgerError> {
    let ledger = &service.ledger;
    let log = match service.logs.read(query).await? {
        Found::Query(reading) => reading.log,
        Found::Expired { .. } => return ledger.unlist_expired(query).await,
        Found::Nothing => return Ok(()),
    };
    let version = log.acceptance.engine_version;
    if log.ending.is_some() {
        service.driver.stop_everywhere(query).await;
        ledger.retire(&log, None).await?;
    } else if hint != Some(log.owner) {
        // Most likely another coordinator has just taken it. The next round of failure detection judges the real owner.
        ledger.correct_owner(&log).await?;
    } else if log.has_gap {
        fail(service, &log, record_lost()).await?;
    } else if version == ENGINE_VERSION {
        tracing::info!(%query, from = %log.owner, "taking over");
        service.driver.take_over(log).await;
    } else if unseen_for(version) > Duration::from_secs(service.settings.version_wait_seconds) {
        let message = format!("no coordinator of engine version {version} is left; submit the query under a new id");
        fail(service, &log, QueryError::new(ErrorCode::VersionGone, message)).await?;
    }
    Ok(())
}

/// If the log has grown since it was read, nothing is written, and the next round of failure detection looks again.
async fn fail(service: &QueryService, log: &QueryLog, error: QueryError) -> Result<(), LedgerError> {
    let error = match log.is_committing() {
        true => QueryError::new(
            ErrorCode::CommitUnknown,
            format!(
                "the write was committing and cannot be taken over ({}); only its table can tell whether it took effect",
                error.code.name()
            ),
        ),
        false => error,
    };
    tracing::warn!(query = %log.id, %error, "an orphan cannot be taken over");
    let record =
        Record { writer: service.id, entries: vec![Entry::Ended(service.ending(log, Outcome::Failed(error)))] };
    service.ledger.append(&log.id, log.next_position, &record).await.map(drop)
}
