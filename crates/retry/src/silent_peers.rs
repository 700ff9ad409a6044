//! The peers that have lately failed to answer this node.
//!
//! A peer that is cut off from this node alone still looks healthy to everybody else, who keep naming it. Were each
//! request to wait out its own timeout, one such peer would slow them all.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

#[derive(Debug)]
pub struct SilentPeers<Peer> {
    avoid_for: Duration,
    until: Mutex<HashMap<Peer, Instant>>,
}

impl<Peer: Eq + Hash> SilentPeers<Peer> {
    pub fn new(avoid_for: Duration) -> Self {
        Self { avoid_for, until: Mutex::default() }
    }

    pub fn contains(&self, peer: &Peer, now: impl Into<Instant>) -> bool {
        self.until.lock().get(peer).is_some_and(|until| now.into() < *until)
    }

    pub fn note_silence(&self, peer: Peer, now: impl Into<Instant>) {
        let (mut until, now) = (self.until.lock(), now.into());
        until.retain(|_, until| now < *until);
        until.insert(peer, now + self.avoid_for);
    }

    pub fn note_answer(&self, peer: &Peer) {
        self.until.lock().remove(peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_avoided_for_a_while_or_until_it_answers() {
        let (silent, start, second) =
            (SilentPeers::new(Duration::from_secs(2)), Instant::now(), Duration::from_secs(1));
        silent.note_silence("a", start);
        silent.note_silence("b", start);
        silent.note_answer(&"b");
        assert_eq!(["a", "b", "c"].map(|peer| silent.contains(&peer, start + second)), [true, false, false]);
        assert!(!silent.contains(&"a", start + 2 * second));
    }
}
