//! Coordinators' signs of life. They decide when a query is taken over, never whether that is safe.

use std::time::{Duration, Instant};

use holdfast_protocol::{Heartbeat, NodeId};

use crate::clock::ORIGIN;
use crate::kv::{Pair, Read, Write};
use crate::log::{live_queries_in, mark, owners_in};
use crate::{Ledger, LedgerError, LiveQuery, format, keys};

/// All that it takes to find the queries without an owner.
pub struct Census {
    pub live: Vec<LiveQuery>,
    /// The last of every coordinator, or `None` for one that a power cut garbled. They were read after the queries, so
    /// no owner is missing for being new.
    pub heartbeats: Vec<(NodeId, Option<Heartbeat>)>,
}

impl Ledger {
    pub async fn write_heartbeat(&self, heartbeat: &Heartbeat) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Hint(keys::heartbeat(heartbeat.id), format::encode(heartbeat))]).await
    }

    /// Takes one round trip, and keeps the clock in step with the peers'.
    ///
    /// If it `may_skip_unowned`, it may leave out the queries that have no hint of an owner. That spares etcd the live
    /// index, of which it loads every acceptance though only the keys are asked for.
    pub async fn census(&self, may_skip_unowned: bool) -> Result<Census, LedgerError> {
        let (asked, saved) = (Instant::now(), Read::Mark(keys::TIME.into()));
        let (hints, heartbeats) = (Read::all(keys::OWNER), Read::all(keys::HEARTBEAT));
        let (live, heartbeats, mut saved) = if may_skip_unowned && self.kv.is_atomic() {
            let [hints, heartbeats, saved] = self.kv.read_each([hints, heartbeats, saved]).await?;
            (owners_in(&hints).map(|(id, owner)| LiveQuery { id, owner: Some(owner) }).collect(), heartbeats, saved)
        } else {
            let reads = [Read::Keys(keys::LIVE.into()), hints, heartbeats, saved];
            let [live, hints, heartbeats, saved] = self.kv.read_each(reads).await?;
            (live_queries_in(&live, &hints), heartbeats, saved)
        };
        let heartbeats = heartbeats_in(&heartbeats);
        self.clock.observe(asked, latest_time(&heartbeats, saved.pop().map_or(Ok(0), mark)?));
        Ok(Census { live, heartbeats })
    }

    /// The coordinators that have run on this ledger lately, or on the one that it is a copy of. It need not be paired.
    pub async fn last_heartbeats(&self) -> Result<Vec<Heartbeat>, LedgerError> {
        let [pairs] = self.gate.back_end.read_each([Read::all(keys::HEARTBEAT)]).await?;
        Ok(heartbeats_in(&pairs).into_iter().filter_map(|(_, heartbeat)| heartbeat).collect())
    }

    /// If the node is alive after all, its next heartbeat puts it back.
    pub async fn remove_heartbeat(&self, node: NodeId) -> Result<(), LedgerError> {
        self.kv.write(vec![Write::Delete(keys::heartbeat(node)), Write::DeletePrefix(keys::vetoes(node))]).await
    }
}

pub(crate) fn heartbeats_in(pairs: &[Pair]) -> Vec<(NodeId, Option<Heartbeat>)> {
    let read = |pair: &Pair| Some((keys::id_in(&pair.key, keys::HEARTBEAT)?, format::decode(&pair.value).ok()));
    pairs.iter().filter_map(read).collect()
}

/// `saved_seconds` count from the clock's origin.
pub(crate) fn latest_time(heartbeats: &[(NodeId, Option<Heartbeat>)], saved_seconds: u64) -> Duration {
    let times = heartbeats.iter().filter_map(|(_, heartbeat)| heartbeat.as_ref()?.ledger_time_us.try_into().ok());
    Duration::from_micros(times.max().unwrap_or(0)).max(ORIGIN + Duration::from_secs(saved_seconds))
}
