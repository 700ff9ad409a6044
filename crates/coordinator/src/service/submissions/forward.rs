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

use super::{Request, Submissions, Submitted};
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

impl Submissions {
    pub(super) async fn forward<'a>(&'a self, request: &'a Request) -> Forwarded<'a> {
        let Some(peer) = self.choose_peer() else { return Forwarded::No };
        let mut call = Box::pin(async move {
            let _unanswered = self.node.membership.forwards.begin(peer);
            let question = (request, self.node.id);
            tokio::select! {
                answer = self.node.membership.call(peer, calls::SUBMIT, &question) => answer.map(Forwarded::from_answer),
                () = self.node.membership.falls_silent(peer) => None,
            }
        });
        let later: Option<BoxFuture<_>> = match tokio::time::timeout(GIVE_UP_AFTER, &mut call).await {
            Ok(Some(forwarded)) => return forwarded,
            Ok(None) => None,
            Err(_) => Some(Box::pin(async { call.await.unwrap_or(Forwarded::InDoubt(None)) })),
        };
        self.node.membership.silent.note_silence(peer, Instant::now());
        let (membership, query) = (self.node.membership.clone(), request.query.clone());
        tokio::spawn(async move { membership.tell_all(calls::DOUBT, &query).await });
        Forwarded::InDoubt(later)
    }

    fn choose_peer(&self) -> Option<NodeId> {
        let draining = self.node.lifecycle.draining().is_cancelled();
        if !draining && !self.node.settings.stable {
            return None;
        }
        let mut peers = self.node.membership.active_peers();
        peers.retain(|peer| {
            (draining || !peer.stable) && !self.node.membership.silent.contains(&peer.id, Instant::now())
        });
        // Heartbeats lag behind a cluster that has just started, so if none tells of workers, any peer is worth asking.
        if peers.iter().any(|peer| peer.workers > 0) {
            peers.retain(|peer| peer.workers > 0);
        }
        // One that has just gone silent answers nothing, and so gets no more long before it is found out.
        peers.shuffle(&mut rand::rng());
        peers.iter().map(|peer| peer.id).min_by_key(|peer| self.node.membership.forwards.count(peer))
    }

    pub async fn submit_for_peer(self: &Arc<Self>, request: Request, peer: NodeId) -> Result<Submitted, QueryError> {
        if !self.node.shares_ledger_with(peer).await {
            return Err(QueryError::new(Overloaded, format!("this coordinator does not know {peer}")));
        }
        if self.node.driver.inspect(|scheduler, _| scheduler.active_workers()).await == 0 {
            return Err(self.overloaded(&request, "this coordinator reaches no worker"));
        }
        self.submit_here(request).await
    }
}
