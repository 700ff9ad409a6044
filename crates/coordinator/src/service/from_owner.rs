//! Takes the log of a short query from its owner's memory, which spares the ledger about two reads a query.
//!
//! Behind a load balancer, each request for a query may reach another coordinator, and it names only the query. So an id
//! that a coordinator makes up ends in a tag of its maker, who owns the query or knows who does. Any other id has a
//! preferred owner, by rendezvous hashing, to which stable coordinators give it if they can. Both are only hints.
//! Nothing but an ended log is handed over, which cannot change, and after any failure the ledger is read as usual.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use holdfast_ledger::{decode_ended_log, encode_ended_log};
use holdfast_protocol::keys::is_statement_id;
use holdfast_protocol::{NodeId, QueryId, QueryLog};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::context::NodeContext;
use crate::membership::{BRIEFLY, calls};

/// A peer that has failed a probe is not asked for this long.
const AVOID_SILENT_FOR: Duration = Duration::from_secs(2);
/// A larger log is read from the ledger, which bounds the memory of such reads.
const MOST_LOG_BYTES: usize = 256 << 10;
const MOST_FORWARDED: u64 = 100_000;
const FORWARDED_KEPT_FOR: Duration = Duration::from_secs(10);

pub struct OwnIds {
    node: Arc<NodeContext>,
    made: AtomicU16,
    /// The owners of the queries that this node has given to peers.
    forwarded: Cache<QueryId, NodeId>,
}

#[derive(Serialize, Deserialize)]
pub struct LogRequest {
    query: QueryId,
    from: NodeId,
    /// False once the request has been sent to a known owner, so that it cannot go in a circle.
    may_pass_on: bool,
    /// How long the owner waits for the query to end.
    wait: Duration,
}

fn tag_of(node: NodeId) -> u16 {
    node.number() as u16
}

fn tag_in(query: &QueryId) -> Option<u16> {
    let id = Some(query.as_str()).filter(|id| is_statement_id(id))?;
    u16::from_str_radix(id.get(id.len().checked_sub(4)?..)?, 16).ok()
}

/// The peer for which this is highest is the query's preferred owner. Only nodes of one version need agree on it.
pub(super) fn preference(query: &QueryId, peer: NodeId) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one((query, peer))
}

/// The encoded log, if this node has it in memory, and it has ended and is small.
pub(super) fn small_ended_log(node: &NodeContext, query: &QueryId) -> Option<Bytes> {
    let is_fit = |log: &Arc<QueryLog>| log.ending.is_some() && log.memory_bytes() <= MOST_LOG_BYTES;
    node.logs.cached(query).filter(is_fit).map(|log| encode_ended_log(&log))
}

pub(super) fn remember_ended_log(node: &NodeContext, encoded: &Bytes) {
    if let Ok(log) = decode_ended_log(encoded) {
        node.logs.remember(Arc::new(log));
    }
}

/// Caches the log that a peer has, if the query ends within `wait`. The peer answers at once if it has published a page.
pub(super) async fn learn_from(node: &NodeContext, peer: NodeId, query: &QueryId, may_pass_on: bool, wait: Duration) {
    if node.membership.contacts.of(peer).has_failed_within(AVOID_SILENT_FOR) {
        return;
    }
    let request = LogRequest { query: query.clone(), from: node.id, may_pass_on, wait };
    let asking = timeout(wait + BRIEFLY, node.membership.call::<Option<Bytes>>(peer, calls::ENDED_LOG, &request));
    let reply = node.lifecycle.closing().run_until_cancelled(node.membership.unless_silent(peer, asking)).await;
    if let Some(Some(Ok(Some(Some(encoded))))) = reply {
        remember_ended_log(node, &encoded);
    }
}

impl OwnIds {
    pub fn new(node: Arc<NodeContext>) -> Self {
        let forwarded = Cache::builder().max_capacity(MOST_FORWARDED).eviction_policy(EvictionPolicy::lru());
        Self {
            node,
            made: AtomicU16::new(rand::random()),
            forwarded: forwarded.time_to_live(FORWARDED_KEPT_FOR).build(),
        }
    }

    /// The number in which a new id ends: random bits, a counter that keeps this node's recent ids apart, and its tag.
    pub fn number_for_id(&self) -> u64 {
        let count = self.made.fetch_add(1, Relaxed);
        u64::from(rand::random::<u32>()) << 32 | u64::from(count) << 16 | u64::from(tag_of(self.node.id))
    }

    pub(super) fn note_owner(&self, query: &QueryId, owner: NodeId) {
        if owner != self.node.id {
            self.forwarded.insert(query.clone(), owner);
        }
    }

    /// Caches the log of a query that this node knows nothing of, if that has ended or does within `wait`.
    pub async fn learn_from_owner(&self, query: &QueryId, wait: Duration) {
        if self.node.logs.cached(query).is_some() {
            return;
        }
        if let Some(owner) = self.forwarded.get(query) {
            return learn_from(&self.node, owner, query, false, wait).await;
        }
        let peers = self.node.membership.active_peers();
        let likely = match tag_in(query) {
            Some(tag) => peers.iter().find(|peer| tag_of(peer.id) == tag),
            None if !self.node.settings.stable => None,
            None => peers.iter().filter(|peer| !peer.stable).max_by_key(|peer| preference(query, peer.id)),
        };
        if let Some(peer) = likely {
            learn_from(&self.node, peer.id, query, true, wait).await;
        }
    }

    /// Answers a peer's [`learn_from`].
    pub async fn ended_log(&self, LogRequest { query, from, may_pass_on, wait }: LogRequest) -> Option<Bytes> {
        // A coordinator of a copy of the ledger takes this node for a peer, but its queries end in their own way.
        self.node.membership.members().iter().find(|member| member.id == from)?;
        match self.forwarded.get(&query).filter(|_| may_pass_on && self.node.logs.cached(&query).is_none()) {
            Some(owner) => learn_from(&self.node, owner, &query, false, wait).await,
            None => {
                let waiting = timeout(wait, self.await_first_result(&query));
                self.node.lifecycle.closing().run_until_cancelled(waiting).await;
            }
        }
        small_ended_log(&self.node, &query)
    }

    async fn await_first_result(&self, query: &QueryId) {
        while let Some(log) = self.node.logs.cached(query)
            && log.owner == self.node.id
            && log.ending.is_none()
            && log.published_pages() == 0
        {
            self.node.logs.grown(query, log.next_position).await;
            if self.node.logs.cached(query).is_none_or(|now| now.next_position == log.next_position) {
                // The cache has missed a record.
                return;
            }
        }
    }
}
