//! Results and runs of other coordinators. Behind a load balancer, a repeat seldom reaches the one that ran it first.
//!
//! A coordinator asks its peers before it runs a query that is dear enough, and hands its results to one when it drains.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use holdfast_protocol::{NodeId, ReuseKey};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::ResultReuse;
use super::results::{KeptResult, Lead, RunKey, Seniority, Source};
use crate::membership::{BRIEFLY, calls};

/// To ask one peer costs about a hundredth of the CPU time of a query that scans this much.
const SCAN_BYTES_PER_PEER: u64 = 1 << 20;
const MOST_PEERS_ASKED: usize = 16;
/// A query waits this long for an answer, and longer by a millisecond for so many bytes that it would scan.
const SHORTEST_WAIT: Duration = Duration::from_millis(20);
const SCAN_BYTES_PER_MS: u64 = 4 << 20;
/// How long a peer holds a question about a run that goes on.
const LONG_POLL: Duration = Duration::from_secs(1);
const HANDOVER_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub struct Question {
    key: RunKey,
    seniority: Seniority,
    wait: Duration,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Kept(Arc<KeptResult>),
    Running,
}

#[derive(Serialize, Deserialize)]
pub struct Handover {
    from: NodeId,
    results: Vec<(ReuseKey, Arc<KeptResult>)>,
}

impl Question {
    fn new(lead: &Lead, wait: Duration) -> Self {
        Self { key: lead.key.clone(), seniority: lead.run.seniority, wait }
    }
}

impl ResultReuse {
    /// Gives the lead back if no peer has the result or is making it.
    pub(super) async fn ask_peers_for_result(self: &Arc<Self>, lead: Lead, scan_bytes: u64) -> Source {
        let follow = Source::Follow(lead.key.result, lead.run.clone());
        match self.first_answer(&Question::new(&lead, Duration::ZERO), scan_bytes).await {
            None => return Source::Lead(lead),
            Some((_, Answer::Kept(result))) => lead.complete(result),
            Some((peer, Answer::Running)) => drop(tokio::spawn(self.clone().relay(peer, lead))),
        }
        follow
    }

    async fn first_answer(&self, question: &Question, scan_bytes: u64) -> Option<(NodeId, Answer)> {
        let wait = (SHORTEST_WAIT + Duration::from_millis(scan_bytes / SCAN_BYTES_PER_MS)).min(BRIEFLY);
        let ask = async |peer: NodeId| {
            let answer =
                timeout(wait, self.node.membership.call::<Option<Answer>>(peer, calls::RESULT, question)).await;
            Some((peer, answer.inspect_err(|_| self.results.slow_peers.note_silence(peer, Instant::now())).ok()???))
        };
        let mut peers = self.peers_that_run_queries();
        peers.retain(|peer| !self.results.slow_peers.contains(peer, Instant::now()));
        peers.truncate(((scan_bytes / SCAN_BYTES_PER_PEER) as usize).min(MOST_PEERS_ASKED));
        let mut answers: FuturesUnordered<_> = peers.into_iter().map(ask).collect();
        loop {
            if let Some(found) = answers.next().await? {
                return Some(found);
            }
        }
    }

    /// In a random order.
    fn peers_that_run_queries(&self) -> Vec<NodeId> {
        let peers = self.node.membership.active_peers().into_iter().filter(|peer| !peer.stable);
        let mut peers = Vec::from_iter(peers.map(|peer| peer.id));
        peers.shuffle(&mut rand::rng());
        peers
    }

    /// Stands in for a peer's run, so that one request waits there for all the followers here.
    async fn relay(self: Arc<Self>, peer: NodeId, lead: Lead) {
        let question = Question::new(&lead, LONG_POLL);
        let ask = || timeout(2 * LONG_POLL, self.node.membership.call(peer, calls::RESULT, &question));
        while let Ok(Some(Some(answer))) = ask().await {
            if let Answer::Kept(result) = answer {
                return lead.complete(result);
            }
        }
    }

    pub async fn result_for_peer(&self, Question { key, seniority, wait }: Question) -> Option<Answer> {
        match self.results.find(&key).filter(|_| self.is_member(seniority.1))? {
            Source::Kept(_, result) => Some(Answer::Kept(result)),
            Source::Follow(_, mut run) if run.seniority < seniority => match timeout(wait, run.result(None)).await {
                Ok(result) => result.map(Answer::Kept),
                Err(_) => Some(Answer::Running),
            },
            Source::Follow(..) | Source::Lead(_) => None,
        }
    }

    /// Gives the kept results to the peers, the most valuable first.
    pub async fn hand_over_results(&self) {
        let (mut results, mut peers) =
            (self.results.best_first().into_iter().peekable(), self.peers_that_run_queries());
        if peers.is_empty() {
            peers.extend(self.node.membership.active_peers().iter().map(|peer| peer.id));
        }
        while let (Some(&peer), Some(_)) = (peers.last(), results.peek()) {
            let (mut handover, mut bytes) = (Handover { from: self.node.id, results: Vec::new() }, 0);
            while let Some((key, result)) = results.next_if(|_| bytes < HANDOVER_BYTES) {
                bytes += result.memory_bytes();
                handover.results.push((key, result));
            }
            if timeout(LONG_POLL, self.node.membership.call(peer, calls::KEEP_RESULTS, &handover)).await
                != Ok(Some(true))
            {
                peers.pop();
                results = Vec::from_iter(handover.results.into_iter().chain(results)).into_iter().peekable();
            }
        }
    }

    /// False if they should go to another peer.
    pub fn keep_results_of_peer(&self, Handover { from, results }: Handover) -> bool {
        let takes_them = self.is_member(from) && !self.node.lifecycle.draining().is_cancelled();
        results.into_iter().filter(|_| takes_them).for_each(|(key, result)| self.results.keep(key, result));
        takes_them
    }

    /// A coordinator of a copy of the ledger takes this node for a peer, but its queries are not this cluster's.
    fn is_member(&self, node: NodeId) -> bool {
        self.node.membership.members().iter().any(|member| member.id == node)
    }
}
