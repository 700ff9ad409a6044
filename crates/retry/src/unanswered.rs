//! How many requests each peer has yet to answer. The peer with fewest is the best choice for the next.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

#[derive(Debug)]
pub struct Unanswered<Peer>(Mutex<HashMap<Peer, Weak<()>>>);

/// A request counts until this is dropped.
#[derive(Debug)]
pub struct Pending {
    _count: Arc<()>,
}

impl<Peer> Default for Unanswered<Peer> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<Peer: Eq + Hash> Unanswered<Peer> {
    pub fn begin(&self, peer: Peer) -> Pending {
        let mut counts = self.0.lock();
        counts.retain(|_, count| count.strong_count() > 0);
        let count = counts.get(&peer).and_then(Weak::upgrade).unwrap_or_default();
        counts.insert(peer, Arc::downgrade(&count));
        Pending { _count: count }
    }

    pub fn count(&self, peer: &Peer) -> usize {
        self.0.lock().get(peer).map_or(0, Weak::strong_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_counts_until_it_is_dropped() {
        let unanswered = Unanswered::default();
        let [first, _second, other] = ["a", "a", "b"].map(|peer| unanswered.begin(peer));
        assert_eq!(["a", "b", "c"].map(|peer| unanswered.count(&peer)), [2, 1, 0]);
        drop((first, other));
        assert_eq!(["a", "b"].map(|peer| unanswered.count(&peer)), [1, 0]);
    }
}
