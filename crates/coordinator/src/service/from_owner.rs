//! Takes the log of a short query from its owner's memory, which spares the ledger about two reads a query.
//!
//! Behind a load balancer, each of a statement's links may reach another coordinator, and it names only the query. So an
//! id that a coordinator makes up ends in a tag of its maker, who owns the query or knows who does. The tag is only a
//! hint. Nothing but an ended log is handed over, which cannot change, and after any failure the ledger is read as usual.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use holdfast_ledger::{decode_ended_log, encode_ended_log};
use holdfast_protocol::{NodeId, QueryId, QueryLog};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::context::NodeContext;
use crate::membership::{BRIEFLY, calls};

/// How long an owner waits for the query to end. Its caller waits a little longer.
const LONGEST_WAIT: Duration = Duration::from_millis(300);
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
}

fn tag_of(node: NodeId) -> u16 {
    node.number() as u16
}

fn tag_in(query: &QueryId) -> Option<u16> {
    let id = query.as_str();
    u16::from_str_radix(id.get(id.len().checked_sub(4)?..)?, 16).ok()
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

    pub(super) fn note_owner_of_own_id(&self, query: &QueryId, owner: NodeId) {
        if owner != self.node.id {
            self.forwarded.insert(query.clone(), owner);
        }
    }

    /// Caches the log of a query that this node knows nothing of, if that has ended or is about to.
    pub async fn learn_from_owner(&self, query: &QueryId) {
        if self.node.logs.cached(query).is_some() {
            return;
        }
        let peers = self.node.membership.active_peers();
        let maker = peers.iter().map(|peer| peer.id).find(|peer| Some(tag_of(*peer)) == tag_in(query));
        match (self.forwarded.get(query), maker) {
            (Some(owner), _) => self.learn_from(owner, query, false).await,
            (None, Some(maker)) => self.learn_from(maker, query, true).await,
            (None, None) => {}
        }
    }

    async fn learn_from(&self, peer: NodeId, query: &QueryId, may_pass_on: bool) {
        let request = LogRequest { query: query.clone(), from: self.node.id, may_pass_on };
        let reply =
            timeout(BRIEFLY, self.node.membership.call::<Option<Bytes>>(peer, calls::ENDED_LOG, &request)).await;
        if let Ok(Some(Some(encoded))) = reply
            && let Ok(log) = decode_ended_log(&encoded)
        {
            self.node.logs.remember(Arc::new(log));
        }
    }

    /// Answers a peer's [`Self::learn_from_owner`].
    pub async fn ended_log(&self, LogRequest { query, from, may_pass_on }: LogRequest) -> Option<Bytes> {
        // A coordinator of a copy of the ledger takes this node for a peer, but its queries end in their own way.
        self.node.membership.members().iter().find(|member| member.id == from)?;
        match self.forwarded.get(&query).filter(|_| may_pass_on && self.node.logs.cached(&query).is_none()) {
            Some(owner) => self.learn_from(owner, &query, false).await,
            None => drop(timeout(LONGEST_WAIT, self.await_first_result(&query)).await),
        }
        let is_fit = |log: &Arc<QueryLog>| log.ending.is_some() && log.memory_bytes() <= MOST_LOG_BYTES;
        self.node.logs.cached(&query).filter(is_fit).map(|log| encode_ended_log(&log))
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
