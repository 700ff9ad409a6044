//! Whether the cancels of a write may end it before it is prepared. The first cancel decides that for all.
//!
//! One that cannot rule out that a forgotten history has committed the write says that it is too late, and no later cancel
//! may then prove it wrong. An entry in the log would fence the write's owner. So the decision is a key among the write's
//! locks, which is too short to name any, and goes with them.

use holdfast_protocol::QueryId;

use crate::kv::Read;
use crate::{Ledger, LedgerError, keys};

const TOO_LATE: &[u8] = b"too late";
const IN_TIME: &[u8] = b"in time";

impl Ledger {
    /// Proposes whether it is too late to cancel the write with this token, and returns what was proposed first. It is not too
    /// late for a write that has been retired, whose log has the answer.
    pub async fn decide_cancel(&self, query: &QueryId, token: &str, is_too_late: bool) -> Result<bool, LedgerError> {
        let key = keys::lock(query, &format!("{token}-cancel"));
        self.create_unless_retired(query, key.clone(), if is_too_late { TOO_LATE } else { IN_TIME }.into()).await?;
        let [decided] = self.kv.read_each([Read::all(&key)]).await?;
        Ok(decided.iter().any(|pair| pair.value == TOO_LATE))
    }
}
