//! Which peers have lately failed to answer this worker.
//!
//! A peer that is cut off from us alone still looks healthy to the owner, which keeps naming it. Were every reader to
//! wait out its own timeout, a stage would take seconds for each round of its tasks.

use std::collections::HashMap;
use std::time::Duration;

use holdfast_protocol::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

const REMEMBER_FOR: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub struct SilentPeers {
    until: Mutex<HashMap<NodeId, Instant>>,
}

impl SilentPeers {
    pub(super) fn contains(&self, peer: NodeId) -> bool {
        self.until.lock().get(&peer).is_some_and(|until| Instant::now() < *until)
    }

    pub(super) fn note_silence(&self, peer: NodeId) {
        let (mut until, now) = (self.until.lock(), Instant::now());
        until.retain(|_, until| now < *until);
        until.insert(peer, now + REMEMBER_FOR);
    }

    pub(super) fn note_answer(&self, peer: NodeId) {
        self.until.lock().remove(&peer);
    }
}
