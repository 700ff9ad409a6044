//! A cancel that has to wait for a write's catalog, which alone knows whether a forgotten history has committed the write.
//!
//! Whoever would take the write over ends it instead. An entry in the log would fence the write's owner. So the request
//! is a key among the write's locks, which is too short to name any, and goes with them.

use holdfast_protocol::QueryId;

use crate::kv::Read;
use crate::{Ledger, LedgerError, keys};

impl Ledger {
    /// Records that the write with this token is to be cancelled, unless it has been retired.
    pub async fn request_cancel(&self, query: &QueryId, token: &str) -> Result<(), LedgerError> {
        self.create_unless_retired(query, cancel_key(query, token), b"asked".into()).await
    }

    pub async fn is_cancel_requested(&self, query: &QueryId, token: &str) -> Result<bool, LedgerError> {
        let [found] = self.kv.read_each([Read::all(&cancel_key(query, token))]).await?;
        Ok(!found.is_empty())
    }
}

fn cancel_key(query: &QueryId, token: &str) -> String {
    keys::lock(query, &format!("{token}-cancel"))
}
