//! Giving a new query to a peer. A node with a notice should own nothing new, and a stable one is kept free to be the
//! front door.
//!
//! If the peer fails in any way, the query is submitted here as well. That is safe, because only one acceptance can
//! be written. But unless the peer has said no, it may yet write that one, and then nobody else may say no.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::BoxFuture;
use holdfast_protocol::ErrorCode::{CatalogUnavailable, Overloaded, PermissionDenied, StoreUnavailable};
use holdfast_protocol::{NodeId, QueryError};

use super::{Request, Submissions, Submitted};
use crate::membership::{Member, calls};
use crate::service::from_owner::{preference, remember_ended_log, small_ended_log};

/// A peer can be heard through the ledger and still be cut off from this node.
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);
/// A peer that keeps accepting other queries is only busy, and to submit here as well would double the work. It gets
/// up to so many times as long.
const PERIODS_FOR_BUSY_PEER: u32 = 4;
/// A query goes to the peer that its id prefers, unless that has a quarter more load than another, and this many queries.
const SLACK: f64 = 2.0;

/// A peer's answer. A query that has ended already comes with its log, and so with a small result.
type Reply = (Result<Submitted, QueryError>, Option<Bytes>);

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
        let mut asked = Vec::new();
        while let Some(peer) = self.choose_peer(request, &asked) {
            match self.forward_to(peer, request).await {
                Forwarded::No => asked.push(peer),
                forwarded => return forwarded,
            }
        }
        Forwarded::No
    }

    async fn forward_to<'a>(&'a self, peer: NodeId, request: &'a Request) -> Forwarded<'a> {
        let membership = &self.node.membership;
        let mut call = Box::pin(async move {
            let (_unanswered, question) = (membership.forwards.begin(peer), (request, self.node.id));
            let began = Instant::now();
            let asking = membership.call::<Reply>(peer, calls::SUBMIT, &question);
            let (answer, ended_log) = membership.unless_silent(peer, asking).await??;
            if let Ok(Submitted { status, .. }) = &answer {
                membership.contacts.of(peer).note_acceptance(began.elapsed());
                membership.silent.note_answer(&peer);
                match ended_log {
                    Some(log) => remember_ended_log(&self.node, &log),
                    None => self.own_ids.note_owner(&status.id, status.owner),
                }
            }
            Some(Forwarded::from_answer(answer))
        });
        let mut periods = 1;
        let later: Option<BoxFuture<_>> = loop {
            let is_busy = || membership.contacts.of(peer).has_accepted_within(GIVE_UP_AFTER / 2);
            match tokio::time::timeout(GIVE_UP_AFTER, &mut call).await {
                Ok(Some(forwarded)) => return forwarded,
                Ok(None) => break None,
                Err(_) if periods < PERIODS_FOR_BUSY_PEER && is_busy() => periods += 1,
                Err(_) => break Some(Box::pin(async { call.await.unwrap_or(Forwarded::InDoubt(None)) })),
            }
        };
        self.node.membership.silent.note_silence(peer, Instant::now());
        let (membership, query) = (self.node.membership.clone(), request.query.clone());
        tokio::spawn(async move { membership.tell_all(calls::DOUBT, &query).await });
        Forwarded::InDoubt(later)
    }

    /// The next peer to ask, after those that have said no. Usually one is asked, and this node takes what that refuses.
    /// But while this node's ledger is behind it would refuse too, and so it asks them all.
    fn choose_peer(&self, request: &Request, asked: &[NodeId]) -> Option<NodeId> {
        let (membership, draining) = (&self.node.membership, self.node.lifecycle.draining().is_cancelled());
        if !draining && !self.node.settings.stable {
            return None;
        }
        let is_usual = |peer: &Member| {
            asked.is_empty() && (draining || !peer.stable) && !membership.silent.contains(&peer.id, Instant::now())
        };
        let mut peers = membership.active_peers();
        if peers.iter().any(is_usual) || !self.node.ledger.is_behind() {
            peers.retain(is_usual);
        } else {
            let is_there = |peer: NodeId| !membership.contacts.of(peer).has_failed_within(GIVE_UP_AFTER);
            peers.retain(|peer| !asked.contains(&peer.id) && is_there(peer.id));
        }
        // Heartbeats lag behind a cluster that has just started, so if none tells of workers, any peer is worth asking.
        if peers.iter().any(|peer| peer.workers > 0) {
            peers.retain(|peer| peer.workers > 0);
        }
        let load = |peer: NodeId| (peer, membership.forwards.count(&peer), membership.contacts.of(peer).latency_s());
        let loads = Vec::from_iter(peers.iter().map(|peer| load(peer.id)));
        least_loaded(&loads).max_by_key(|peer| preference(&request.query, *peer))
    }

    pub async fn submit_for_peer(self: &Arc<Self>, request: Request, peer: NodeId) -> Reply {
        let answer = self.accept_for_peer(request, peer).await;
        let ended_log = answer.as_ref().ok().and_then(|it| small_ended_log(&self.node, &it.status.id));
        (answer, ended_log)
    }

    async fn accept_for_peer(self: &Arc<Self>, request: Request, peer: NodeId) -> Result<Submitted, QueryError> {
        if !self.node.shares_ledger_with(peer).await {
            return Err(QueryError::new(Overloaded, format!("this coordinator does not know {peer}")));
        }
        if self.node.driver.inspect(|scheduler, _| scheduler.active_workers()).await == 0 {
            return Err(self.overloaded(&request, "this coordinator reaches no worker"));
        }
        self.submit_here(request).await
    }
}

/// Takes each peer's unanswered queries and its latency. Its load is those queries and the new one, weighed by its latency
/// over the best. So a slow peer gets few queries, and one that has just gone silent gets none long before it is found out.
fn least_loaded<P: Copy>(peers: &[(P, usize, Option<f64>)]) -> impl Iterator<Item = P> {
    let best_s = peers.iter().filter_map(|peer| peer.2).fold(f64::INFINITY, f64::min);
    let load = move |&(_, unanswered, latency_s): &(P, usize, Option<f64>)| {
        (unanswered + 1) as f64 * latency_s.map_or(1.0, |it| it / best_s)
    };
    let least = peers.iter().map(load).fold(f64::INFINITY, f64::min);
    peers.iter().filter(move |peer| load(peer) <= least * 1.25 + SLACK).map(|peer| peer.0)
}

#[test]
fn a_slow_or_silent_peer_is_passed_over_until_the_others_are_as_loaded() {
    let choices = |peers: &[(char, usize, Option<f64>)]| String::from_iter(least_loaded(peers));
    assert_eq!(choices(&[('a', 0, Some(0.1)), ('b', 1, Some(0.12)), ('c', 2, None)]), "abc");
    assert_eq!(choices(&[('a', 10, Some(0.1)), ('b', 10, Some(0.4)), ('c', 20, Some(0.1))]), "a");
    assert_eq!(choices(&[('a', 40, Some(0.1)), ('b', 10, Some(0.4))]), "ab");
    assert_eq!(choices(&[]), "");
}
