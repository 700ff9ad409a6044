//! Keeps a coordinator that is taken to have exited from accepting the queries that it had under way.
//!
//! A closed port and a heartbeat that stands still do not prove an exit: a firewall can cause both. So a peer that is about
//! to rely on the exit first vetoes that node's submissions. If the node is alive after all, its clients get 503, and
//! their next tries are planned anew. A job's compaction does the same to the writes of a node that it cannot wait for.
//!
//! etcd cannot compare a key that may be absent with a time. So a veto is one key for each short period, and an acceptance
//! is conditional on the absence of the key for the period in which its planning began.

use std::time::Duration;

use holdfast_protocol::{Entry, NodeId, Record};

use crate::kv::{MAX_WRITES, Pair, Read, Write};
use crate::{Ledger, LedgerError, clock, format, keys};

const PERIOD: Duration = Duration::from_secs(4);
/// A veto covers the submissions that began up to this long before it.
const REACH: Duration = Duration::from_secs(60);
/// The same for writes of rows, which may have waited for a slow catalog, and whose node may have been silent for a minute.
const REACH_FOR_WRITES: Duration = Duration::from_secs(300);

fn period_at(time: Duration) -> u64 {
    time.as_secs() / PERIOD.as_secs()
}

fn time_of(ledger_time_us: i64) -> Duration {
    Duration::from_micros(ledger_time_us.max(0) as u64)
}

/// Which of a node's submissions a veto stops.
#[derive(Clone, Copy, Debug)]
pub enum Vetoed {
    All,
    WritesOfRows,
}

impl Vetoed {
    fn first_period(self, now: Duration) -> u64 {
        period_at(now.saturating_sub(match self {
            Self::All => REACH,
            Self::WritesOfRows => REACH_FOR_WRITES,
        }))
    }

    fn key(self, node: NodeId, period: u64) -> String {
        match self {
            Self::All => keys::veto(node, period),
            Self::WritesOfRows => keys::veto(node, period) + ".rows",
        }
    }
}

/// The keys that would veto this record, if it is an acceptance.
pub(crate) fn vetoes_of(record: &Record) -> Vec<String> {
    let Some(Entry::Accepted(acceptance)) = record.entries.first() else { return Vec::new() };
    let period = period_at(time_of(acceptance.context.ledger_time_us));
    let of_write = acceptance.change.as_ref().filter(|change| change.has_rows).map(|_| Vetoed::WritesOfRows);
    of_write.into_iter().chain([Vetoed::All]).map(|vetoed| vetoed.key(record.writer, period)).collect()
}

impl Ledger {
    /// Once this succeeds, the node accepts none of these queries that it has under way. The veto goes with its heartbeat, so
    /// none is written for a node that has no heartbeat: that one has drained, or [is forgotten](Self::forget_silent_node).
    pub async fn veto_submissions(&self, node: NodeId, which: Vetoed) -> Result<(), LedgerError> {
        let now = time_of(self.clock.now_us());
        // The node's clock may be a little ahead of this one.
        let periods = which.first_period(now)..=period_at(now + clock::LEASE);
        let reads = [keys::heartbeat(node), which.key(node, *periods.end())].map(Read::Has);
        let [heartbeat, vetoed] = self.kv.read_each(reads).await?;
        if heartbeat.is_empty() || !vetoed.is_empty() {
            return Ok(());
        }
        self.kv.write(periods.map(|period| Write::Hint(which.key(node, period), "".into())).collect()).await
    }

    /// Removes the heartbeat of a node that may yet wake. No compaction waits for it from then on, so if it has announced a
    /// write, its writes of rows are vetoed first. That veto stays for as long as the announcement.
    pub async fn forget_silent_node(&self, node: NodeId) -> Result<(), LedgerError> {
        let [announced] = self.kv.read_each([Read::all(keys::ANNOUNCED)]).await?;
        let is_its = |pair: &Pair| format::decode::<Record>(&pair.value).is_ok_and(|record| record.writer == node);
        if !announced.iter().any(is_its) {
            return self.remove_heartbeat(node).await;
        }
        let now = time_of(self.clock.now_us());
        let periods = Vetoed::WritesOfRows.first_period(now)..=period_at(now);
        let vetoes = periods.map(|period| Write::Hint(Vetoed::WritesOfRows.key(node, period), "".into()));
        self.kv.write(vetoes.chain([Write::Delete(keys::heartbeat(node))]).collect()).await
    }

    /// Removes the vetoes of the submissions that began before `cutoff_us`.
    pub(crate) async fn forget_vetoes(&self, cutoff_us: i64) -> Result<(), LedgerError> {
        let [pairs] = self.kv.read_each([Read::Keys(keys::VETO.into())]).await?;
        let period_of = |pair: &Pair| pair.key.split('.').nth(1)?.parse::<u64>().ok();
        let old = pairs.into_iter().filter(|pair| period_of(pair).is_some_and(|it| it < period_at(time_of(cutoff_us))));
        for some in Vec::from_iter(old.map(|pair| Write::Delete(pair.key))).chunks(MAX_WRITES) {
            self.kv.write(some.to_vec()).await?;
        }
        Ok(())
    }
}
