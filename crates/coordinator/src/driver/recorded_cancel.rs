//! A cancel that was only [recorded](holdfast_ledger::Ledger::request_cancel) does not fence the write's owner, which may
//! have been slow and not lost. So the owner looks for one at the write's point of no return.

use std::time::Duration;

use holdfast_ledger::{Found, LedgerError};
use holdfast_net::clock::wall_us;
use holdfast_protocol::{Ending, Entry, Outcome, QueryId, QueryLog, Record};
use tokio::time::timeout;

use super::effects::Effects;

const LONGEST_LOOK: Duration = Duration::from_secs(5);

impl Effects {
    /// Ends a write that is to be cancelled, in place of the `record` that would prepare it. Returns whether the position is
    /// taken because of that.
    pub(super) async fn heed_recorded_cancel(
        &self,
        query: &QueryId,
        position: u32,
        record: &Record,
    ) -> Result<bool, LedgerError> {
        if !record.entries.iter().any(|entry| matches!(entry, Entry::Prepared(_))) {
            return Ok(false);
        }
        let log = match self.logs.cached(query) {
            Some(log) => log,
            None if let Found::Query(reading) = self.logs.read_at_least_outline(query).await? => reading.log,
            None => return Ok(false),
        };
        let Some(change) = &log.acceptance.change else { return Ok(false) };
        if !self.ledger.is_cancel_requested(query, &change.token).await? || self.has_begun_elsewhere(&log).await {
            return Ok(false);
        }
        let elapsed_us = self.ledger.clock().now_us().saturating_sub(log.acceptance.context.ledger_time_us);
        let elapsed_ms = elapsed_us.max(0) as u64 / 1000;
        let ending = Ending::new(&log.acceptance, Outcome::Cancelled, log.stats, elapsed_ms, wall_us());
        self.ledger.append(query, position, &Record { writer: self.id, entries: vec![Entry::Ended(ending)] }).await?;
        Ok(true)
    }

    /// Whether a copy of the cluster is seen to have got to the commit. The cancel is then too late, and the commit settles it.
    async fn has_begun_elsewhere(&self, log: &QueryLog) -> bool {
        let has_begun = async {
            match self.commits.has_begun(log).await {
                Some(has_begun) => has_begun,
                None => matches!(self.commits.find(log).await, Ok(Some(_))),
            }
        };
        timeout(LONGEST_LOOK, has_begun).await.unwrap_or(false)
    }
}
