//! The duties that move ended queries to the archive, and let them expire there.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use holdfast_ledger::{LedgerError, RECORDS, Summary};
use holdfast_protocol::keys::PAGES;
use holdfast_protocol::{QueryId, QueryState};
use holdfast_scheduler::owner::NodeState;
use object_store::path::Path;

use super::duties::Duty;
use super::{Collector, sweep_each};
use crate::audit::write_archived_queries;
use crate::service::QueryService;

/// A coordinator of an earlier release that wakes after the archive has begun takes archived ids for new ones. But a
/// machine that was taken away is silent for ever, and meanwhile the ledger grows and nothing expires.
const WAIT_FOR_SILENT: Duration = Duration::from_secs(3600);

impl Collector {
    pub(super) async fn archive(self: &Arc<Self>) -> Result<(), LedgerError> {
        let QueryService { ledger, audit, settings, .. } = &*self.service;
        if !ledger.has_archive() && self.earlier_releases_have_gone().await? {
            ledger.begin_archive().await?;
            tracing::info!("ended queries now go to the store, so earlier releases are refused from here on");
        }
        let on_batch = |batch: Vec<Summary>| {
            self.sweep_unpublished_pages(&batch);
            write_archived_queries(batch, &audit.files, &settings.prices)
        };
        // Half a period, so that each query has its audit line within a whole one.
        ledger.archive(self.period(Duty::Audit) / 2, on_batch).await
    }

    /// One that is only silent counts as present for [`WAIT_FOR_SILENT`].
    async fn earlier_releases_have_gone(&self) -> Result<bool, LedgerError> {
        let QueryService { ledger, membership, .. } = &*self.service;
        let mut have_gone = true;
        for peer in ledger.heartbeats_of_earlier_releases().await? {
            let is_silent = membership.members().iter().any(|it| it.id == peer.id && it.state == NodeState::Gone);
            have_gone &= is_silent;
            if is_silent && !membership.has_exited(peer.id, &peer.url).await {
                ledger.remember_silent(peer).await?;
            }
        }
        if !have_gone {
            return Ok(false);
        }
        let given_up_by_us = ledger.clock().us_before(WAIT_FOR_SILENT);
        for peer in ledger.silent_coordinators().await? {
            if peer.ledger_time_us > given_up_by_us && !membership.has_exited(peer.id, &peer.url).await {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Until the archive has begun this is left to the earlier releases, which would not see the mark.
    pub(super) async fn expire(&self) -> Result<(), LedgerError> {
        let ledger = &self.service.ledger;
        if ledger.has_archive() { ledger.expire(ledger.clock().us_before(self.retention())).await } else { Ok(()) }
    }

    /// Looks at the queries that are likely to have left some. The walk over all pages finds whatever this misses.
    fn sweep_unpublished_pages(self: &Arc<Self>, batch: &[Summary]) {
        let digests = batch.iter().map(|summary| &summary.query.digest);
        let likely = digests.filter(|it| it.state != QueryState::Complete || it.stats.tasks_rerun > 0);
        let (collector, queries) = (self.clone(), likely.map(|it| it.id.clone()).collect());
        tokio::spawn(async move { sweep_each(queries, |query| collector.sweep_query(PAGES, query)).await });
    }

    pub(super) async fn sweep_expired_batches(&self) -> Result<(), LedgerError> {
        let ledger = &self.service.ledger;
        sweep_each(ledger.expired_batches().await?, |batch| async move {
            let queries = ledger.queries_with_objects(&batch).await?;
            for root in [PAGES, RECORDS] {
                sweep_each(queries.clone(), |query| self.sweep_query(root, query)).await?;
            }
            ledger.delete_results(batch).await
        })
        .await
    }

    async fn sweep_query(&self, root: &str, query: QueryId) -> Result<(), LedgerError> {
        let objects: Vec<_> = self.store.list(Some(&Path::from_iter([root, query.as_str()]))).try_collect().await?;
        if objects.is_empty() { Ok(()) } else { self.sweep_folder(root, &query, objects).await }
    }
}
