//! From the archive's batches, and the ledger's queues of ended queries and of refusals, to the audit log.

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_ledger::{Found, Ledger, LedgerError, Summary, Unaudited};

use super::Files;
use super::line::Line;
use crate::bill::Prices;

const QUERIES_IN_AN_OBJECT: usize = 256;
const READS_AT_ONCE: usize = 4;

pub async fn write_archived_queries(batch: Vec<Summary>, files: &Files, prices: &Prices) -> Result<(), LedgerError> {
    let mut lines = Vec::new();
    for summary in batch {
        lines.push(Line::of_query(&summary.query, prices));
        tokio::task::coop::consume_budget().await;
    }
    Ok(files.write(&lines).await?)
}

/// Any number of coordinators may do this at once, or stop half way. That only writes some lines twice.
pub async fn transfer_ended_queries(ledger: &Ledger, files: &Files, prices: &Prices) -> Result<(), LedgerError> {
    loop {
        let queries = ledger.unaudited(QUERIES_IN_AN_OBJECT).await?;
        let lines = stream::iter(queries.clone())
            .map(async |query| unabridged(ledger, query).await.map(|query| Line::of_query(&query, prices)))
            .buffered(READS_AT_ONCE);
        files.write(&lines.try_collect::<Vec<_>>().await?).await?;
        ledger.mark_audited(&queries).await?;
        if queries.len() < QUERIES_IN_AN_OBJECT {
            return Ok(());
        }
    }
}

pub async fn transfer_refusals(ledger: &Ledger, files: &Files) -> Result<(), LedgerError> {
    loop {
        let (mut refusals, mut lines) = (ledger.kept_refusals(QUERIES_IN_AN_OBJECT).await?, Vec::new());
        refusals.retain(|refusal| {
            let json = String::from_utf8_lossy(&refusal.line).into();
            refusal.day.parse().map(|day| lines.push(Line { day, json, unabridged: None })).is_ok()
        });
        if refusals.is_empty() {
            return Ok(());
        }
        files.write(&lines).await?;
        ledger.forget_refusals(&refusals).await?;
    }
}

/// An outage is waited out. A record that is lost must not hold up the lines behind it.
async fn unabridged(ledger: &Ledger, mut query: Unaudited) -> Result<Unaudited, LedgerError> {
    if !query.is_abridged() {
        return Ok(query);
    }
    let found = match ledger.read(&query.digest.id, None).await {
        Err(LedgerError::Unreadable(_) | LedgerError::Damaged(_)) => return Ok(query),
        found => found?,
    };
    if let Found::Query(reading) = found
        && reading.log.acceptance.context.accepted_at_us == query.digest.accepted_at_us
        && !reading.log.has_gap
    {
        query.digest.sql.clone_from(&reading.log.acceptance.sql);
        query.tables.clone_from(&reading.log.acceptance.access.tables);
    }
    Ok(query)
}
