//! Measures a worker's fetches from its peers, for the coordinators' record of each worker's health.
//!
//! Fetches that overlap share the worker's link, so they share the time equally. If that link is the limit, each peer so shows
//! the rate of the whole link. A slow peer is soon the only one that is waited for, and shows its own rate.

use std::collections::HashMap;
use std::sync::Arc;

use holdfast_protocol::{Measurements, NodeId, Transfer};
use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Debug, Default)]
pub struct LinkMeter(Arc<Mutex<Totals>>);

#[derive(Debug, Default)]
struct Totals {
    under_way: u32,
    /// The seconds that a fetch would have had as its share, if it had been under way from the start.
    share_s: f64,
    updated: Option<Instant>,
    by_peer: HashMap<NodeId, Transfer>,
}

/// How much of one fetch has been counted.
struct Counted {
    peer: NodeId,
    until_s: f64,
    has_request: bool,
}

impl Totals {
    fn begin(&mut self, now: Instant, peer: NodeId) -> Counted {
        self.advance(now);
        self.under_way += 1;
        Counted { peer, until_s: self.share_s, has_request: false }
    }

    fn note(&mut self, now: Instant, counted: &mut Counted, bytes: u64) {
        self.advance(now);
        let us = ((self.share_s - counted.until_s) * 1e6).round() as u64;
        let bytes = bytes + if counted.has_request { 0 } else { Transfer::BYTES_PER_REQUEST };
        (counted.until_s, counted.has_request) = (self.share_s, true);
        self.by_peer.entry(counted.peer).or_default().add(Transfer { bytes, us });
    }

    fn end(&mut self, now: Instant) {
        self.advance(now);
        self.under_way -= 1;
    }

    fn advance(&mut self, now: Instant) {
        if let Some(updated) = self.updated.replace(now).filter(|_| self.under_way > 0) {
            self.share_s += (now - updated).as_secs_f64() / f64::from(self.under_way);
        }
    }
}

/// One fetch that is under way. Its time counts only when bytes follow: a peer that stays silent has failed, and is not slow.
pub struct MeteredFetch {
    totals: Arc<Mutex<Totals>>,
    counted: Counted,
}

impl LinkMeter {
    pub fn begin(&self, peer: NodeId) -> MeteredFetch {
        MeteredFetch { totals: self.0.clone(), counted: self.0.lock().begin(Instant::now(), peer) }
    }

    /// Returns the fetches since the last call: all together, and those from a random sample of the peers.
    pub fn take(&self) -> (Transfer, Vec<(NodeId, Transfer)>) {
        // Each new map has a random order of its own.
        let (by_peer, mut all) = (std::mem::take(&mut self.0.lock().by_peer), Transfer::default());
        by_peer.values().for_each(|&transfer| all.add(transfer));
        (all, by_peer.into_iter().take(Measurements::MOST_PEERS).collect())
    }
}

impl MeteredFetch {
    /// So many more bytes have come.
    pub fn note(&mut self, bytes: u64) {
        self.totals.lock().note(Instant::now(), &mut self.counted, bytes);
    }
}

impl Drop for MeteredFetch {
    fn drop(&mut self) {
        self.totals.lock().end(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use holdfast_protocol::Role;

    use super::*;

    fn peer(number: u64) -> NodeId {
        NodeId::new(Role::Worker, number)
    }

    #[test]
    fn overlapping_fetches_share_the_time_and_idle_time_counts_for_none() {
        let (mut totals, start) = (Totals::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        totals.begin(at(0), peer(0));
        totals.end(at(10));
        let (mut quick, mut slow) = (totals.begin(at(5000), peer(1)), totals.begin(at(5000), peer(2)));
        totals.note(at(5020), &mut quick, 1000);
        totals.end(at(5020));
        totals.note(at(5120), &mut slow, 1000);
        let meter = LinkMeter(Arc::new(Mutex::new(totals)));
        let (all, mut by_peer) = meter.take();
        by_peer.sort_by_key(|(peer, _)| *peer);
        let bytes = 1000 + Transfer::BYTES_PER_REQUEST;
        assert_eq!(by_peer, [(peer(1), Transfer { bytes, us: 10_000 }), (peer(2), Transfer { bytes, us: 110_000 })]);
        assert_eq!(all, Transfer { bytes: 2 * bytes, us: 120_000 });
    }

    #[test]
    fn a_report_names_few_peers_however_many_were_asked() {
        let meter = LinkMeter::default();
        (0..10_000).for_each(|number| meter.begin(peer(number)).note(0));
        let (all, by_peer) = meter.take();
        assert_eq!((all.bytes, by_peer.len()), (10_000 * Transfer::BYTES_PER_REQUEST, Measurements::MOST_PEERS));
    }
}
