//! Giving a new query to a peer. A node with a notice should own nothing new, and a stable one is kept free to be the
//! front door.
//!
//! If the peer fails in any way, the query is submitted here as well. That is safe, because only one acceptance can
//! be written.

use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{ErrorCode, NodeId, QueryError};
use rand::seq::IndexedRandom;

use super::QueryService;
use super::submit::{Request, Submitted};
use crate::roster::calls;

/// A peer can beat through the ledger and still be cut off from this node.
const PATIENCE: Duration = Duration::from_secs(3);

impl QueryService {
    /// `None` if the query should be submitted here.
    pub(super) async fn forward(&self, request: &Request) -> Option<Result<Submitted, QueryError>> {
        let peer = self.choose_peer()?;
        let answer = tokio::time::timeout(PATIENCE, self.roster.call(peer, calls::SUBMIT, request)).await;
        let Ok(Some::<Result<Submitted, QueryError>>(answer)) = answer else {
            self.roster.shun(peer);
            return None;
        };
        (!answer.as_ref().is_err_and(|error| error.code.retryable())).then_some(answer)
    }

    fn choose_peer(&self) -> Option<NodeId> {
        let draining = self.draining.is_cancelled();
        if !draining && !self.settings.stable {
            return None;
        }
        let mut peers = self.roster.active_peers();
        peers.retain(|peer| (draining || !peer.stable) && !self.roster.is_shunned(peer.id));
        // Beats lag behind a cluster that has just started, so if none tells of workers, any peer is worth asking.
        if peers.iter().any(|peer| peer.workers > 0) {
            peers.retain(|peer| peer.workers > 0);
        }
        peers.choose(&mut rand::rng()).map(|peer| peer.id)
    }

    pub async fn submit_for_peer(self: &Arc<Self>, request: Request) -> Result<Submitted, QueryError> {
        if self.driver.inspect(|scheduler, _| scheduler.active_workers()).await == 0 {
            return Err(QueryError::new(ErrorCode::Overloaded, "this coordinator reaches no worker"));
        }
        self.submit_here(request).await
    }
}
