//! Keeps keys from being created for a query that has been retired, whether the ledger or the archive has it now.

use std::time::Duration;

use holdfast_protocol::QueryId;
use tokio::time::timeout;

use crate::archive::IS_FROZEN;
use crate::kv::{Condition, Create, Created, Write};
use crate::{Ledger, LedgerError, keys};

/// How long a running query waits for the archive. The reading goes on without it, and is kept for its next try.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(3);
const LONGEST_READING: Duration = Duration::from_secs(60);

impl Ledger {
    /// Creates a key of a query. The answer is [`Created::Unmet`] if the query has left the ledger.
    pub(crate) async fn create_unless_archived(&self, query: &QueryId, create: Create) -> Result<Created, LedgerError> {
        let live = keys::record(query, 0);
        // Where a refused acceptance is never seen, the live key is proof enough. So a running query needs no store.
        let is_running = create.key != live;
        if self.kv.is_atomic() && is_running {
            return self.kv.create(Create { condition: Some(Condition::Exists(live)), ..create }).await;
        }
        self.create_after_archive(query, create, is_running).await
    }

    /// Like `create_unless_archived`, for a query that need not be live.
    pub(crate) async fn create_first_key(&self, query: &QueryId, create: Create) -> Result<Created, LedgerError> {
        self.create_after_archive(query, create, false).await
    }

    /// If the query `is_running`, this fails soon while the store is silent, so that a peer can take the query over.
    async fn create_after_archive(
        &self,
        query: &QueryId,
        create: Create,
        is_running: bool,
    ) -> Result<Created, LedgerError> {
        let (mut version, mut may_have_left_key) = (self.archive.view().version, false);
        // As a condition, version 0 would be met by a mark that has been deleted.
        if version == 0 {
            version = self.latest_view().await?.version;
        }
        while !self.is_archived(query, version, is_running).await? {
            let condition = Some(Condition::MarkAtMost(keys::PURGED.into(), version));
            match self.kv.create(Create { condition, ..create.clone() }).await? {
                Created::Unmet => may_have_left_key = !self.kv.is_atomic(),
                created => return Ok(created),
            }
            let later = self.latest_view().await?.version;
            if std::mem::replace(&mut version, later) == later {
                return Err(LedgerError::Unavailable(IS_FROZEN.into()));
            }
        }
        // `ended/<query>` may still be the fence for a peer, and goes with the next purge.
        if may_have_left_key && create.key != keys::ended(query) {
            self.kv.write(vec![Write::Delete(create.key)]).await?;
        }
        Ok(Created::Unmet)
    }

    async fn is_archived(&self, query: &QueryId, version: u64, is_impatient: bool) -> Result<bool, LedgerError> {
        let (ledger, query) = (self.clone(), query.clone());
        let reading = async move { Ok(ledger.find_archived(&query, version).await?.is_some()) };
        if !is_impatient {
            return reading.await;
        }
        match timeout(ARCHIVE_PATIENCE, tokio::spawn(timeout(LONGEST_READING, reading))).await {
            Ok(Ok(Ok(is_archived))) => is_archived,
            _ => Err(object_store::Error::Generic { store: "archive", source: "it is slow to be read".into() }.into()),
        }
    }
}
