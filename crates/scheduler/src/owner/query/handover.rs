//! A query that its owner gets nowhere with, and that another might.
//!
//! An owner can reach the ledger and the workers, and yet be the only one without a way to the store or to a catalog. No
//! probe covers all that a commit needs, so the trial is the work itself: the owner *offers* the query in its heartbeat, and
//! a coordinator that has yet to try claims it. If the fault is everybody's, the query goes on round, more slowly. The
//! offer carries what its commit has been through, so that going round costs neither a verdict nor a deadline.
//!
//! If such queries take up an owner's places, those in its queue would each wait for a place only to get stuck too. So it offers
//! them as well. Each moves that way only once.

use std::time::Duration;

use holdfast_protocol::{NodeId, QueryId, QueryLog};
use holdfast_retry::Backoff;
use serde::{Deserialize, Serialize};

use super::commit::{Commit, Tries};
use super::writer::Writer;
use crate::Time;
use crate::owner::Shared;

/// How long each owner tries. It doubles with each round, but stays short enough for a peer that has recovered to have its turn soon.
const PATIENCE: Backoff = Backoff::from_millis(3_000, 30_000);
/// Those that have yet to try may be unable even to read the log. After this many times its patience, an owner asks all again.
const UNTAKEN_FACTOR: u32 = 20;
/// A handover takes this many calls to the ledger: the heartbeat's write, a peer's reads of the heartbeats and of the log,
/// its claim, and the waits between them.
const CALLS_PER_CLAIM: u32 = 6;
/// A longer call was an outage, and says nothing of the next.
const SLOWEST_CALL: Duration = Duration::from_secs(4);

/// How far a query has got on its way round the coordinators.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    number: u32,
    pub tried_by: Vec<NodeId>,
    /// In the round before, in order. Whoever has waited longest is the next.
    pub tried_earlier: Vec<NodeId>,
}

impl Round {
    /// Returns how long this owner tries before it offers the query, or `None` if there is nobody to hand over to.
    pub(super) fn patience(&self, shared: &Shared, writer: &Writer) -> Option<Duration> {
        let patience = PATIENCE.ceiling(self.number).saturating_sub(claim_time(writer)).max(PATIENCE.ceiling(0));
        (!shared.pressure.peers.is_empty()).then_some(patience)
    }

    /// Whether every peer has tried the query, or has let the time pass for which this owner has been stuck with it.
    pub(super) fn is_over(&self, shared: &Shared, stuck_for: Duration) -> bool {
        self.tried_by.len() >= shared.pressure.peers.len()
            || stuck_for >= PATIENCE.ceiling(self.number) * UNTAKEN_FACTOR
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::owner) struct Offer {
    pub query: QueryId,
    /// An owner that is cut off may be slow to learn that it is one no longer.
    pub owner: NodeId,
    pub round: Round,
    /// With the position of the log that a claim must take, if these are to be all.
    tries: Option<(Tries, u32)>,
}

impl Offer {
    /// Offers a query whose owner has been stuck with it for longer than its patience: on the store since then, or in its commit.
    pub(super) fn if_stuck(
        shared: &Shared,
        query: &QueryId,
        round: &Round,
        on_store: Option<Time>,
        commit: Option<&Commit>,
        writer: &Writer,
    ) -> Option<Self> {
        let (now, patience) = (shared.now, round.patience(shared, writer)?);
        let since = on_store.filter(|&since| now - since >= patience).or_else(|| commit?.stuck_since(now, patience))?;
        let mut round = round.clone();
        if round.is_over(shared, now - since) {
            round = Round { number: round.number + 1, tried_by: Vec::new(), tried_earlier: round.tried_by };
        }
        round.tried_by.push(shared.me);
        let tries = commit.map(|commit| (commit.tries(now), writer.next_position()));
        Some(Self { query: query.clone(), owner: shared.me, round, tries })
    }

    /// Offers a query that waits for a place. This owner has not tried it, and is the last to.
    pub(super) fn from_queue(owner: NodeId, query: &QueryId) -> Self {
        Self {
            query: query.clone(),
            owner,
            round: Round { tried_earlier: vec![owner], ..Round::default() },
            tries: None,
        }
    }

    /// Passes on what the commit has been through to the owner that claims `log`, and returns its round.
    pub(super) fn accept(&self, log: &QueryLog, commit: Option<&mut Commit>) -> Round {
        if let Some((commit, (tries, position))) = commit.zip(self.tries) {
            commit.inherit(tries, position == log.next_position, self.round.number > 0);
        }
        self.round.clone()
    }
}

/// Returns how long a peer needs to take an offer, at the ledger's present speed.
pub(super) fn claim_time(writer: &Writer) -> Duration {
    writer.latency().min(SLOWEST_CALL) * CALLS_PER_CLAIM
}
