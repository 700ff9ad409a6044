//! From the ledger's queue of ended queries to the audit log.

use futures::{StreamExt, stream};
use holdfast_ledger::{Found, Ledger, LedgerError, Unaudited};

use super::Files;
use super::line::Line;
use crate::bill::Prices;

const QUERIES_IN_AN_OBJECT: usize = 256;
const READS_AT_ONCE: usize = 4;

/// Any number of coordinators may do this at once, or stop half way. That only writes some lines twice.
pub async fn transfer_ended_queries(ledger: &Ledger, files: &Files, prices: &Prices) -> Result<(), LedgerError> {
    loop {
        let queries = ledger.unaudited(QUERIES_IN_AN_OBJECT).await?;
        let lines = stream::iter(queries.clone())
            .map(async |query| Line::of_query(&unabridged(ledger, query).await, prices))
            .buffered(READS_AT_ONCE);
        files.write(&lines.collect::<Vec<_>>().await).await?;
        ledger.mark_audited(&queries).await?;
        if queries.len() < QUERIES_IN_AN_OBJECT {
            return Ok(());
        }
    }
}

async fn unabridged(ledger: &Ledger, mut query: Unaudited) -> Unaudited {
    if query.is_abridged()
        && let Ok(Found::Query(reading)) = ledger.read(&query.digest.id, None).await
        && reading.log.acceptance.context.accepted_at_us == query.digest.accepted_at_us
        && !reading.log.has_gap
    {
        query.digest.sql.clone_from(&reading.log.acceptance.sql);
        query.tables.clone_from(&reading.log.acceptance.access.tables);
    }
    query
}
