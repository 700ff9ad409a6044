//! How long peers have lately taken to begin their replies, and so how soon silence means trouble.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// It outlasts one lost packet, which TCP sends again after 200 ms.
const LEAST_PATIENCE: Duration = Duration::from_millis(300);
const MARGIN: u64 = 4;
/// Each reply takes this part off the slowest so far.
const DECAY_PARTS: u64 = 256;

#[derive(Debug, Default)]
pub struct ReplyTimes {
    slowest_us: AtomicU64,
}

impl ReplyTimes {
    pub(super) fn note(&self, took: Duration) {
        let update = |slowest_us: u64| Some((slowest_us - slowest_us / DECAY_PARTS).max(took.as_micros() as u64));
        let _ = self.slowest_us.fetch_update(Relaxed, Relaxed, update);
    }

    pub(super) fn patience(&self) -> Duration {
        Duration::from_micros(MARGIN * self.slowest_us.load(Relaxed)).max(LEAST_PATIENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_reply_makes_it_patient_until_many_have_been_quick() {
        let times = ReplyTimes::default();
        assert_eq!(times.patience(), LEAST_PATIENCE);
        times.note(Duration::from_secs(1));
        (0..100).for_each(|_| times.note(Duration::from_millis(1)));
        assert!(times.patience() > Duration::from_secs(2));
        (0..1000).for_each(|_| times.note(Duration::from_millis(1)));
        assert_eq!(times.patience(), LEAST_PATIENCE);
    }
}
