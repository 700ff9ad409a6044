//! Keeps keys from being created for a query that has been retired, whether the ledger or the archive has it now.

use holdfast_protocol::QueryId;

use crate::kv::{Condition, Create, Created, Write};
use crate::{Ledger, LedgerError, keys};

impl Ledger {
    /// Creates a key of a query. The answer is [`Created::Unmet`] if the query has left the ledger.
    pub(crate) async fn create_unless_archived(&self, query: &QueryId, create: Create) -> Result<Created, LedgerError> {
        let live = keys::record(query, 0);
        // Where a refused acceptance is never seen, the live key is proof enough. So a running query needs no store.
        if self.kv.is_atomic() && create.key != live {
            return self.kv.create(Create { condition: Some(Condition::Exists(live)), ..create }).await;
        }
        self.create_first_key(query, create).await
    }

    /// Like `create_unless_archived`, for a query that need not be live.
    pub(crate) async fn create_first_key(&self, query: &QueryId, create: Create) -> Result<Created, LedgerError> {
        let (mut version, mut may_have_left_key) = (self.archive.view().version, false);
        while self.find_archived(query, version).await?.is_none() {
            let condition = Some(Condition::MarkAtMost(keys::PURGED.into(), version));
            match self.kv.create(Create { condition, ..create.clone() }).await? {
                Created::Unmet => may_have_left_key = !self.kv.is_atomic(),
                created => return Ok(created),
            }
            let later = self.latest_view().await?.version;
            if std::mem::replace(&mut version, later) == later {
                return Err(LedgerError::Unavailable(format!("{} is gone", keys::PURGED)));
            }
        }
        // `ended/<query>` may still be the fence for a peer, and goes with the next purge.
        if may_have_left_key && create.key != keys::ended(query) {
            self.kv.write(vec![Write::Delete(create.key)]).await?;
        }
        Ok(Created::Unmet)
    }
}
