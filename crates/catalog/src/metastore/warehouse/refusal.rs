//! Records that a write has ended without a commit, so that neither a clone of the cluster nor a late request can make it.

use std::time::Duration;

use holdfast_protocol::{ErrorCode, QueryError, QueryId};
use holdfast_tables::error::Result;
use tokio::time::timeout;

use super::Warehouse;
use super::record::Receipt;
use crate::write::{Intent, Unsettled, Verdict};

/// How many positions a refusal tries for, while other writers take them.
const MOST_OFFERS: usize = 10;
/// Refusals take turns, or those of a sweep would crowd out the commits. One that hangs holds up the others for this long.
const LONGEST_WAIT_FOR_TURN: Duration = Duration::from_secs(10);

impl Warehouse {
    /// Returns the intent's verdict, which may be an earlier one. `None` if it means another warehouse.
    pub(super) async fn refuse(&self, intent: &Intent, query: &QueryId) -> Result<Option<Verdict>> {
        if self.other_root(intent).is_some() {
            return Ok(None);
        }
        if let (_, Some(verdict)) = self.verdict(intent).await? {
            return Ok(Some(verdict));
        }
        let busy =
            || QueryError::new(ErrorCode::CatalogUnavailable, "other writers have kept a refusal out of the log");
        let _turn = timeout(LONGEST_WAIT_FOR_TURN, self.refusing.lock()).await.map_err(|_| busy())?;
        let why = format!(
            "the write to '{intent}' has been given up, here or in a copy of this cluster; nothing was written"
        );
        let receipt =
            Receipt::new(&intent.token, query.to_string(), Err(QueryError::new(ErrorCode::CommitConflict, why)));
        for _ in 0..MOST_OFFERS {
            match self.verdict(intent).await? {
                (_, Some(verdict)) => return Ok(Some(verdict)),
                (state, None) => self.log.offer(&state, receipt.clone()).await.map_err(Unsettled::into_error)?,
            }
        }
        Err(busy())
    }
}
