//! Accepted queries as a user may see them: their logs, status and profiles, the lists of them, and cancels.

mod cancel;
mod conceal;
mod list;
mod status;
mod system;
mod turned_away;

use std::sync::Arc;

use holdfast_ledger::{Found, Reading};
use holdfast_net::User;
use holdfast_protocol::{QueryError, QueryId, QueryLog, Sickness, WorkerInfo};
pub use status::Status;
use turned_away::TurnedAway;

use super::{expired, is_own_write, not_found, out_of_reach};
use crate::context::NodeContext;
use crate::recovery::Recovery;

pub struct Queries {
    node: Arc<NodeContext>,
    recovery: Arc<Recovery>,
    turned_away: TurnedAway,
}

impl Queries {
    pub fn new(node: Arc<NodeContext>, recovery: Arc<Recovery>) -> Self {
        Self { node, recovery, turned_away: TurnedAway::default() }
    }

    pub fn node(&self) -> &NodeContext {
        &self.node
    }

    /// Lists a worker that cannot join, for a while.
    pub fn note_turned_away(&self, worker: WorkerInfo, sickness: Sickness) {
        self.turned_away.note(worker, sickness);
    }

    /// The query as the ledger has it now.
    pub async fn read(&self, user: &User, query: &QueryId) -> Result<Reading, QueryError> {
        self.visible(user, query, self.node.logs.read(query).await?)
    }

    /// Like `read`, for a status or a cancel, which an outline will do for.
    async fn read_at_least_outline(&self, user: &User, query: &QueryId) -> Result<Reading, QueryError> {
        self.visible(user, query, self.node.logs.read_at_least_outline(query).await?)
    }

    /// The log as it is now, and as far as the user may see it. That of an ended query cannot change before it expires, so the cache can answer for it.
    pub async fn log(&self, user: &User, query: &QueryId) -> Result<Arc<QueryLog>, QueryError> {
        let retention_us =
            i64::try_from(self.node.settings.retention_seconds).unwrap_or(i64::MAX).saturating_mul(1_000_000);
        let oldest_kept_us = self.node.ledger.clock().now_us().saturating_sub(retention_us);
        match self.cached(user, query).filter(|log| log.ended_at_us() > Some(oldest_kept_us)) {
            Some(log) => Ok(conceal::log(user, log)),
            None => Ok(conceal::log(user, self.read(user, query).await?.log)),
        }
    }

    pub(super) fn cached(&self, user: &User, query: &QueryId) -> Option<Arc<QueryLog>> {
        self.node.logs.cached(query).filter(|log| self.node.access.may_read(user, log))
    }

    fn visible(&self, user: &User, query: &QueryId, found: Found) -> Result<Reading, QueryError> {
        match found {
            Found::Query(reading) if self.node.access.may_read(user, &reading.log) => Ok(reading),
            Found::Query(reading) if is_own_write(user, &reading.log) => Err(out_of_reach(query)),
            Found::Expired { user: submitter } if user.may_see(&submitter) => Err(expired(query)),
            _ => Err(not_found(query.as_str())),
        }
    }
}
