//! Giving a new query to a peer. A node with a notice should own nothing new, and a stable one is kept free to be the
//! front door.
//!
//! If the peer fails in any way, the query is submitted here as well. That is safe, because only one acceptance can
//! be written. But unless the peer has said no, it may yet write that one, and then nobody else may say no.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use holdfast_protocol::ErrorCode::{CatalogUnavailable, Overloaded, PermissionDenied, StoreUnavailable};
use holdfast_protocol::{NodeId, QueryError};
use rand::seq::SliceRandom;

use super::{QueryService, Request, Submitted};
use crate::membership::calls;

/// A peer can be heard through the ledger and still be cut off from this node.
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);

pub(super) enum Forwarded<'a> {
    Answered(Box<Result<Submitted, QueryError>>),
    /// No peer has the query.
    No,
    /// A peer may have accepted it, or may yet. If it is only slow, this is what it says in the end.
    InDoubt(Option<BoxFuture<'a, Forwarded<'a>>>),
}

impl Forwarded<'_> {
    fn from_answer(answer: Result<Submitted, QueryError>) -> Self {
        match answer.as_ref().map_err(|error| error.code) {
            // These may be the peer's own trouble.
            Err(Overloaded | CatalogUnavailable | StoreUnavailable | PermissionDenied) => Self::No,
            Err(code) if code.retryable() => Self::InDoubt(None),
            _ => Self::Answered(answer.into()),
        }
    }
}

impl QueryService {
    pub(super) async fn forward<'a>(&'a self, request: &'a Request) -> Forwarded<'a> {
        let Some(peer) = self.choose_peer() else { return Forwarded::No };
        let mut call = Box::pin(async move {
            let _unanswered = self.membership.forwards.begin(peer);
            let question = (request, self.id);
            tokio::select! {
                answer = self.membership.call(peer, calls::SUBMIT, &question) => answer.map(Forwarded::from_answer),
                () = self.membership.falls_silent(peer) => None,
            }
        });
        let later: Option<BoxFuture<_>> = match tokio::time::timeout(GIVE_UP_AFTER, &mut call).await {
            Ok(Some(forwarded)) => return forwarded,
            Ok(None) => None,
            Err(_) => Some(Box::pin(async { call.await.unwrap_or(Forwarded::InDoubt(None)) })),
        };
        self.membership.silent.note_silence(peer, Instant::now());
        let (membership, query) = (self.membership.clone(), request.query.clone());
        tokio::spawn(async move { membership.tell_all(calls::DOUBT, &query).await });
        Forwarded::InDoubt(later)
    }

    fn choose_peer(&self) -> Option<NodeId> {
        let draining = self.draining.is_cancelled();
        if !draining && !self.settings.stable {
            return None;
        }
        let mut peers = self.membership.active_peers();
        peers.retain(|peer| (draining || !peer.stable) && !self.membership.silent.contains(&peer.id, Instant::now()));
        // Heartbeats lag behind a cluster that has just started, so if none tells of workers, any peer is worth asking.
        if peers.iter().any(|peer| peer.workers > 0) {
            peers.retain(|peer| peer.workers > 0);
        }
        // One that has just gone silent answers nothing, and so gets no more long before it is found out.
        peers.shuffle(&mut rand::rng());
        peers.iter().map(|peer| peer.id).min_by_key(|peer| self.membership.forwards.count(peer))
    }

    /// A copy of the ledger has this node's last heartbeat too, so a coordinator of that copy takes it for a peer.
    pub(super) async fn shares_ledger_with(&self, node: NodeId) -> bool {
        self.membership.members().iter().any(|member| member.id == node)
            || self.ledger.last_heartbeats().await.is_ok_and(|all| all.iter().any(|heartbeat| heartbeat.id == node))
    }

    pub async fn submit_for_peer(self: &Arc<Self>, request: Request, peer: NodeId) -> Result<Submitted, QueryError> {
        if !self.shares_ledger_with(peer).await {
            return Err(QueryError::new(Overloaded, format!("this coordinator does not know {peer}")));
        }
        if self.driver.inspect(|scheduler, _| scheduler.active_workers()).await == 0 {
            return Err(self.overloaded(&request, "this coordinator reaches no worker"));
        }
        self.submit_here(request).await
    }
}
