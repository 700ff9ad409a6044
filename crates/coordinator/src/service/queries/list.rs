//! Lists of queries and of nodes.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use holdfast_ledger::{Digest, Found};
use holdfast_net::User;
use holdfast_protocol::{NodeId, QueryError, QueryId, Role, Sickness};
use holdfast_scheduler::owner::{NodeState, WorkerView};
use serde::Serialize;

use super::{Queries, conceal};

const READS_AT_ONCE: usize = 32;

#[derive(Clone, Debug, Serialize)]
pub struct Node {
    pub id: NodeId,
    pub role: Role,
    pub state: NodeState,
    pub url: Arc<str>,
    #[serde(flatten)]
    pub details: NodeDetails,
}

#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum NodeDetails {
    Coordinator { stable: bool, engine_version: u32 },
    Worker(WorkerDetails),
}

#[derive(Clone, Debug, Serialize)]
pub struct WorkerDetails {
    pub pool: Arc<str>,
    pub zone: Option<Arc<str>>,
    pub slots: u32,
    pub memory_bytes: u64,
    pub attempts: u32,
    pub set_aside: Option<Sickness>,
    pub notice_source_fails: bool,
    pub on_demand: bool,
    pub unsaved_bytes: u64,
    pub saved_bytes: u64,
}

impl Node {
    pub fn worker(&self) -> Option<&WorkerDetails> {
        match &self.details {
            NodeDetails::Worker(details) => Some(details),
            NodeDetails::Coordinator { .. } => None,
        }
    }
}

impl Queries {
    /// Up to `limit` of the queries that the user may see: the live ones, and then the newest. Also says whether
    /// all could be read. Those that could not are left out, so that the others still show in an outage.
    pub async fn list(&self, user: &User, limit: usize) -> Result<(Vec<Digest>, bool), QueryError> {
        // In this order, a query that is retired in between is seen twice rather than never.
        let live = self.node.ledger.live_queries().await?.into_iter().map(|query| query.id);
        let mut live = stream::iter(live).map(|query| self.live_digest(user, query)).buffer_unordered(READS_AT_ONCE);
        let (mut digests, mut has_all_live) = (Vec::new(), true);
        while digests.len() < limit
            && let Some(digest) = live.next().await
        {
            has_all_live &= digest.is_ok();
            digests.extend(digest.ok().flatten());
        }
        drop(live);
        let history = self.node.ledger.history((!user.admin).then_some(&user.name), limit).await?;

        let listed: HashSet<QueryId> = digests.iter().map(|digest| digest.id.clone()).collect();
        digests.extend(history.digests.into_iter().filter(|digest| !listed.contains(&digest.id)));
        digests.retain(|it| {
            user.may_see(&it.user) && self.node.access.shows(user, it.clearance, &it.groups, it.credential)
        });
        for digest in digests.iter_mut().filter(|digest| digest.has_barrier && !user.admin) {
            digest.stats = conceal::stats(digest.stats);
        }
        digests.sort_by_key(|digest| (digest.elapsed_ms.is_some(), Reverse(digest.accepted_at_us)));
        digests.truncate(limit);
        Ok((digests, has_all_live && history.is_whole))
    }

    async fn live_digest(&self, user: &User, query: QueryId) -> Result<Option<Digest>, QueryError> {
        if self.node.logs.cached(&query).is_some_and(|log| !self.node.access.may_read(user, &log)) {
            return Ok(None);
        }
        let Found::Query(reading) = self.node.logs.read(&query).await? else { return Ok(None) };
        if !self.node.access.may_read(user, &reading.log) {
            return Ok(None);
        }
        let digest = Digest::of(&reading.log);
        Ok(Some(match self.view(&reading.log).await {
            Some(live) => Digest { state: live.state, stats: live.stats, ..digest },
            None => digest,
        }))
    }

    /// As far as the user may see them.
    pub async fn nodes_for(&self, user: &User) -> Vec<Node> {
        let nodes = self.nodes().await;
        if self.node.access.check_monitor(user).is_ok() {
            nodes
        } else {
            nodes.into_iter().map(conceal::node).collect()
        }
    }

    /// The cluster as this coordinator sees it.
    pub async fn nodes(&self) -> Vec<Node> {
        let coordinators = self.node.membership.members().into_iter().map(|member| Node {
            id: member.id,
            role: Role::Coordinator,
            state: member.state,
            url: member.url,
            details: NodeDetails::Coordinator { stable: member.stable, engine_version: member.engine_version },
        });
        let mut workers = self.node.driver.inspect(|scheduler, _| scheduler.workers()).await;
        self.turned_away.add_to(&mut workers);
        coordinators.chain(workers.into_iter().map(worker_node)).collect()
    }
}

fn worker_node(view: WorkerView) -> Node {
    let WorkerView { info, state, set_aside, notice_source_fails, is_on_demand, attempts, unsaved_bytes, saved_bytes } =
        view;
    let (slots, memory_bytes) = (info.slots, info.memory_bytes);
    let details = NodeDetails::Worker(WorkerDetails {
        pool: info.pool,
        zone: Some(info.zone).filter(|zone| !zone.is_empty()),
        slots,
        memory_bytes,
        attempts,
        set_aside,
        notice_source_fails,
        on_demand: is_on_demand,
        unsaved_bytes,
        saved_bytes,
    });
    Node { id: info.id, role: Role::Worker, state, url: info.url, details }
}
