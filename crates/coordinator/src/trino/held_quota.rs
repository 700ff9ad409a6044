//! Bounds what one user may have waiting in the store, as statements that no client has started.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use holdfast_ledger::Found;
use holdfast_protocol::{ErrorCode, QueryError, QueryId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::context::NodeContext;
use crate::held::{HeldStatements, Kept};

/// Each coordinator holds up to this part of a user's share of the ledger.
const PARTS: u64 = 16;
/// What the smallest statement counts as, which bounds their number.
const LEAST_BYTES: u64 = 4 << 10;
/// The collector has removed it by then, or is about to.
const CHARGED_FOR: Duration = Duration::from_secs(3600);
const MOST_LOOKED_UP: usize = 64;

#[derive(Default)]
pub struct HeldQuota(Mutex<HashMap<String, Account>>);

#[derive(Default)]
struct Account {
    bytes: u64,
    /// Those that were looked up longest ago come first.
    charges: VecDeque<(QueryId, u64, Instant)>,
}

impl HeldQuota {
    /// Any coordinator may have started or withdrawn a statement. That is looked up only when room is short.
    pub async fn charge(&self, node: &NodeContext, user: &str, id: &QueryId, bytes: u64) -> Result<(), QueryError> {
        let (bytes, limit_bytes) = (bytes.max(LEAST_BYTES), node.settings.user_ledger_bytes / PARTS);
        for _ in 0..MOST_LOOKED_UP {
            let (other, since) = {
                let mut accounts = self.0.lock();
                let account = accounts.entry(user.into()).or_default();
                // One statement always fits.
                if account.bytes + bytes <= limit_bytes || account.charges.is_empty() {
                    account.bytes += bytes;
                    account.charges.push_back((id.clone(), bytes, Instant::now()));
                    return Ok(());
                }
                let (other, _, since) = account.charges[0].clone();
                account.charges.rotate_left(1);
                (other, since)
            };
            if other == *id
                || since.elapsed() > CHARGED_FOR
                || !matches!(node.logs.read(&other).await?, Found::Nothing)
                || matches!(HeldStatements::of(node).read(&other).await?, Some(Kept::Withdrawn { .. }))
            {
                self.release(user, &other);
            }
        }
        let message =
            "your statements that never started fill your share of the store (--user-ledger-bytes) for an hour";
        Err(QueryError::new(ErrorCode::Overloaded, message))
    }

    fn release(&self, user: &str, id: &QueryId) {
        if let Some(account) = self.0.lock().get_mut(user)
            && let Some(position) = account.charges.iter().rposition(|(other, ..)| other == id)
        {
            account.bytes -= account.charges.remove(position).map_or(0, |(_, bytes, _)| bytes);
        }
    }
}
