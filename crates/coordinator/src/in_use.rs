//! Finds what the cluster's live queries need of a table, so that whatever deletes its files can spare it.
//!
//! A query pins its snapshots some time before the ledger has it. So every coordinator first finishes the submissions that it
//! has under way, and only then is the ledger read. Queries pay nothing for this but the ids in their acceptance.

use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_catalog::{InUse, Intent, LiveWrite, Queries};
use holdfast_ledger::{Found, Ledger};
use holdfast_protocol::{ErrorCode, QueryError};

use crate::being_planned::BeingPlanned;
use crate::driver::Commits;
use crate::logs::Logs;
use crate::membership::Membership;
use crate::service::QueryService;

const READS_AT_ONCE: usize = 32;
/// A submission that takes longer, as when it waits for a catalog that is down, may fail with `SNAPSHOT_GONE`.
const LONGEST_WAIT_FOR_SUBMISSIONS: Duration = Duration::from_secs(30);

pub struct LiveQueries<'a> {
    pub ledger: &'a Ledger,
    pub logs: &'a Logs,
    pub membership: &'a Membership,
    pub being_planned: &'a BeingPlanned,
    pub commits: &'a Commits,
}

/// For the collector, which deletes only files that no query can pin any more.
#[async_trait]
impl Queries for LiveQueries<'_> {
    async fn in_use(&self, intent: &Intent) -> Result<InUse, QueryError> {
        self.of_accepted(intent).await
    }
}

impl<'a> LiveQueries<'a> {
    pub fn of(QueryService { ledger, logs, membership, being_planned, commits, .. }: &'a QueryService) -> Self {
        Self { ledger, logs, membership, being_planned, commits }
    }

    /// It leaves out the query of `own`.
    pub async fn in_use(&self, own: &Intent) -> Result<InUse, QueryError> {
        // A query that is accepted after its table was dropped has no claim to its rows.
        if !own.drops() {
            self.await_submissions().await;
        }
        self.of_accepted(own).await
    }

    async fn of_accepted(&self, own: &Intent) -> Result<InUse, QueryError> {
        let (live, mut in_use) = (self.ledger.live_queries().await?, InUse::default());
        let reads = Vec::from_iter(live.iter().map(|query| self.logs.read_at_least_outline(&query.id)));
        let mut reads = stream::iter(reads).buffer_unordered(READS_AT_ONCE);
        while let Some(found) = reads.try_next().await? {
            let Found::Query(reading) = found else { continue };
            let (log, accepted) = (&reading.log, &reading.log.acceptance);
            if log.ending.is_some() || accepted.change.as_ref().is_some_and(|change| change.token == own.token) {
                continue;
            }
            in_use.snapshots.extend(&accepted.access.snapshots);
            let Some(change) = accepted.change.as_ref().filter(|_| !own.drops()) else { continue };
            let lost =
                || QueryError::new(ErrorCode::StoreUnavailable, "the store has lost the intent of a running write");
            let intent = self.commits.intent(&log.id, change).await?.ok_or_else(lost)?;
            if intent.writes_table_of(own) {
                let age_us = self.ledger.clock().now_us().saturating_sub(accepted.context.ledger_time_us);
                let (snapshots, age) = (accepted.access.snapshots.clone(), Duration::from_micros(age_us.max(0) as u64));
                in_use.writes.push(LiveWrite { intent, snapshots, age });
            }
        }
        Ok(in_use)
    }

    async fn await_submissions(&self) {
        let peers = self.membership.members();
        let of_peers = join_all(peers.iter().map(|peer| self.membership.await_submissions(peer)));
        let all = async { tokio::join!(of_peers, self.being_planned.await_submissions()) };
        let _ = tokio::time::timeout(LONGEST_WAIT_FOR_SUBMISSIONS, all).await;
    }
}
