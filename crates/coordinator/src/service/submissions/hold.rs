//! Gets a [held](crate::held) statement into the store, and keeps it in memory for as long as the store will not take it.
//!
//! This is only a write-behind buffer. A statement never starts from here, and nothing here decides that it will not.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use holdfast_net::Sender;
use holdfast_protocol::{NodeId, QueryError, QueryId};
use holdfast_retry::Backoff;
use holdfast_scheduler::owner::NodeState;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::Submissions;
use crate::held::{Held, HeldStatements, Kept, not_stored};
use crate::membership::calls;

/// How long a client waits for the store before it gets its link.
const PATIENCE: Duration = Duration::from_secs(2);
const BACKOFF: Backoff = Backoff::steady(500);
/// Bounds the requests to a store that is down, however many statements wait for it.
const REPEATS_AT_ONCE: usize = 64;

pub struct Unstored {
    statements: Mutex<HashSet<QueryId>>,
    repeats: Semaphore,
}

impl Default for Unstored {
    fn default() -> Self {
        Self { statements: Mutex::default(), repeats: Semaphore::new(REPEATS_AT_ONCE) }
    }
}

impl Submissions {
    /// Returns whether the statement is in the store. If it is not, this node keeps trying for `--stall-seconds`.
    ///
    /// One that `was_submitted` may yet be accepted, and so is marked first.
    pub async fn hold(self: &Arc<Self>, sender: &Sender, id: &QueryId, statement: Held, was_submitted: bool) -> bool {
        self.unstored.statements.lock().insert(id.clone());
        let (submissions, sender, id) = (self.clone(), sender.clone(), id.clone());
        let storing = tokio::spawn(async move {
            let (node, json) = (&submissions.node, Kept::Waiting(statement.clone()).encode().into());
            let storing = submissions.insist_on_storing(&id, json, was_submitted);
            let is_stored =
                timeout(Duration::from_secs(node.settings.stall_seconds).max(PATIENCE), storing).await.is_ok();
            submissions.unstored.statements.lock().remove(&id);
            if !is_stored {
                let _ = node.audit.refused(&node.ledger, statement.for_audit(&id), &not_stored()).await;
            }
            // Until here its user has been charged for the request's body, which bounds the memory of those that wait.
            drop(sender);
            is_stored
        });
        matches!(timeout(PATIENCE, storing).await, Ok(Ok(true)))
    }

    async fn insist_on_storing(&self, id: &QueryId, json: Bytes, was_submitted: bool) {
        let by_peer = async {
            let peer = self.node.readiness.await_better_peer().await;
            self.node.membership.call(peer.id, calls::STORE_STATEMENT, &(id, &json, was_submitted)).await
        };
        let here = async {
            let (mut turn, mut pauses) = (None, BACKOFF.pauses());
            while self.store_statement(id, json.clone(), was_submitted).await.is_err() {
                sleep(pauses.draw()).await;
                // Waiting statements take turns, so that one which the store always refuses holds up no other.
                drop(turn.take());
                turn = self.unstored.repeats.acquire().await.ok();
            }
        };
        tokio::select! {
            biased;
            () = here => {}
            Some(true) = by_peer => {}
        }
    }

    /// One try, for this node or for a peer that has lost the store.
    pub async fn store_statement(&self, id: &QueryId, json: Bytes, was_submitted: bool) -> Result<(), QueryError> {
        let held = HeldStatements::of(&self.node);
        if was_submitted {
            held.mark(id).await?;
        }
        held.keep(id, json).await
    }

    pub fn is_storing(&self, id: &QueryId) -> bool {
        self.unstored.statements.lock().contains(id)
    }

    /// Whether a coordinator is still trying to store the statement. `None` if it seems alive, and does not say.
    pub async fn is_storing_at(&self, holder: NodeId, id: &QueryId) -> Option<bool> {
        if holder == self.node.id {
            return Some(self.is_storing(id));
        }
        let membership = &self.node.membership;
        let is_gone = || membership.members().iter().all(|it| it.id != holder || it.state == NodeState::Gone);
        membership.ask_briefly(holder, calls::IS_STORING, id).await.or_else(|| is_gone().then_some(false))
    }
}
