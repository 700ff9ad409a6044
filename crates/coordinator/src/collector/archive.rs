//! The duties that move ended queries to the archive, and let them expire there.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use holdfast_ledger::{LedgerError, RECORDS, Summary};
use holdfast_protocol::keys::PAGES;
use holdfast_protocol::{QueryId, QueryState};
use object_store::path::Path;

use super::duties::Duty;
use super::{Collector, sweep_each};
use crate::audit::write_archived_queries;
use crate::context::NodeContext;

impl Collector {
    pub(super) async fn archive(self: &Arc<Self>) -> Result<(), LedgerError> {
        let NodeContext { ledger, audit, settings, .. } = &*self.node;
        let on_batch = |batch: Vec<Summary>| {
            self.sweep_unpublished_pages(&batch);
            write_archived_queries(batch, &audit.files, &settings.prices)
        };
        // Half a period, so that each query has its audit line within a whole one.
        let patience = self.period(Duty::Audit) / 2;
        // The clock of a full etcd stands still, so no patience would ever run out.
        ledger.archive(if ledger.clock().stands_still() { Duration::ZERO } else { patience }, on_batch).await
    }

    pub(super) async fn expire(&self) -> Result<(), LedgerError> {
        let ledger = &self.node.ledger;
        ledger.expire(ledger.clock().us_before(self.retention())).await
    }

    /// Looks at the queries that are likely to have left some. The walk over all pages finds whatever this misses.
    fn sweep_unpublished_pages(self: &Arc<Self>, batch: &[Summary]) {
        let digests = batch.iter().map(|summary| &summary.query.digest);
        let likely = digests.filter(|it| it.state != QueryState::Complete || it.stats.tasks_rerun > 0);
        let (collector, queries) = (self.clone(), likely.map(|it| it.id.clone()).collect());
        tokio::spawn(async move { sweep_each(queries, |query| collector.sweep_query(PAGES, query)).await });
    }

    pub(super) async fn sweep_expired_batches(&self) -> Result<(), LedgerError> {
        let ledger = &self.node.ledger;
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
