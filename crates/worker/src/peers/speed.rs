//! How fast this worker's network is, as its own reads from peers show.
//!
//! A read is also slow when either machine is busy or the link is shared, but it is never faster than the link. So the
//! best recent one counts.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A shorter reply measures the round trip, or the burst that a shaped link allows.
const SHORTEST_SAMPLE_BYTES: u64 = 512 << 10;
const REMEMBER_FOR: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub struct LinkSpeed {
    best: Mutex<Option<(f64, Instant)>>,
}

impl LinkSpeed {
    pub(super) fn note(&self, bytes: u64, started: Instant, ended: Instant) {
        let bytes_per_s = bytes as f64 / (ended - started).as_secs_f64();
        let mut best = self.best.lock();
        let counts = best.is_none_or(|(speed, at)| bytes_per_s > speed || ended - at > REMEMBER_FOR);
        if bytes >= SHORTEST_SAMPLE_BYTES && counts {
            *best = Some((bytes_per_s, ended));
        }
    }

    /// `None` until a large reply has come.
    pub fn bytes_per_s(&self) -> Option<f64> {
        self.best.lock().map(|(speed, _)| speed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_best_recent_large_reply_counts() {
        let (link, start) = (LinkSpeed::default(), Instant::now());
        let after_a_second_at = |at_s: u64, bytes: u64| {
            link.note(bytes, start + Duration::from_secs(at_s), start + Duration::from_secs(at_s + 1));
            link.bytes_per_s()
        };
        assert_eq!(after_a_second_at(0, 1000), None);
        assert_eq!(after_a_second_at(1, 9_000_000), Some(9e6));
        assert_eq!(after_a_second_at(2, 1_000_000), Some(9e6));
        assert_eq!(after_a_second_at(90, 2_000_000), Some(2e6));
    }
}
