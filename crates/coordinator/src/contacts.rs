//! When each peer was last heard from, so that the requests which wait for one can tell a busy peer from a lost one.
//!
//! Any answer of a peer shows that it is there, and the waiting requests share one probe. A probe for each request would
//! add load just when a peer is slow, time out for that reason, and turn all work away from a sound peer.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub const PROBE_EVERY: Duration = Duration::from_millis(150);
/// Each query that a peer accepts has this weight in the mean of its latencies.
const LATENCY_WEIGHT: f64 = 0.1;
/// A latency is forgotten after this time, so that a peer which was avoided is tried again.
const LATENCY_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Contacts(Mutex<HashMap<NodeId, Arc<Contact>>>);

#[derive(Default)]
pub struct Contact {
    times: Mutex<Times>,
    /// Held by the request that is probing the peer.
    probing: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy, Default)]
struct Times {
    answered: Option<Instant>,
    accepted_query: Option<Instant>,
    /// How long it has lately taken to accept a query. The mean is geometric, so that one large query counts little.
    latency_s: Option<f64>,
    failed_probe: Option<Instant>,
}

impl Contacts {
    pub fn of(&self, peer: NodeId) -> Arc<Contact> {
        self.0.lock().entry(peer).or_default().clone()
    }

    pub fn retain(&self, is_member: impl Fn(NodeId) -> bool) {
        self.0.lock().retain(|peer, _| is_member(*peer));
    }
}

impl Contact {
    pub fn note_answer(&self) {
        self.times.lock().answered = Some(Instant::now());
    }

    pub fn note_acceptance(&self, took: Duration) {
        let (mut times, took_s) = (self.times.lock(), took.as_secs_f64().max(1e-6));
        let mean_s = times.latency_s.map_or(took_s, |mean_s| mean_s * (took_s / mean_s).powf(LATENCY_WEIGHT));
        (times.accepted_query, times.latency_s) = (Some(Instant::now()), Some(mean_s));
    }

    pub fn latency_s(&self) -> Option<f64> {
        let Times { accepted_query, latency_s, .. } = *self.times.lock();
        latency_s.filter(|_| accepted_query.is_some_and(|at| at.elapsed() < LATENCY_LASTS))
    }

    pub fn has_accepted_within(&self, time: Duration) -> bool {
        self.times.lock().accepted_query.is_some_and(|at| at.elapsed() < time)
    }

    /// Whether a probe has failed in this time, and nothing has been heard since.
    pub fn has_failed_within(&self, time: Duration) -> bool {
        let Times { answered, failed_probe, .. } = *self.times.lock();
        failed_probe.is_some_and(|at| at.elapsed() < time) && answered < failed_probe
    }

    /// Returns once the peer has answered nothing at all for as long as a `probe` takes to fail.
    pub async fn falls_silent<F: Future<Output = bool>>(&self, probe: impl Fn() -> F) {
        let began = Instant::now();
        loop {
            sleep(PROBE_EVERY).await;
            let _probing = self.probing.lock().await;
            if self.times.lock().answered.is_some_and(|at| at.elapsed() < PROBE_EVERY) {
                continue;
            }
            if self.has_failed_within(began.elapsed()) {
                return;
            }
            let asked = Instant::now();
            if probe().await {
                self.note_answer();
            } else if self.times.lock().answered < Some(asked) {
                self.times.lock().failed_probe = Some(Instant::now());
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn waiting_requests_share_one_probe_and_any_answer_outweighs_a_failed_one() {
        let (contact, probes) = (Contact::default(), Cell::new(0));
        let probe = || async {
            // Another request is answered while the first probe is under way.
            if probes.replace(probes.get() + 1) == 0 {
                contact.note_answer();
            }
            false
        };
        join_all((0..1000).map(|_| contact.falls_silent(probe))).await;
        assert_eq!(probes.get(), 2);
        assert!(contact.has_failed_within(Duration::MAX));
        contact.note_answer();
        assert!(!contact.has_failed_within(Duration::MAX));
    }
}
