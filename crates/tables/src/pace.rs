//! Tells a response whose body has stalled from one that is merely on a busy link.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A body is looked at this often, so one that stops is given up within twice that. It outlasts one retransmission.
pub const PERIOD: Duration = Duration::from_millis(300);
/// Connections that share a link differ too, but seldom by this much.
const SLOWER_THAN_USUAL: u64 = 8;
/// A shorter body is all in the socket's buffer by the time that it is read, and says nothing of the pace.
const TELLING_BYTES: u64 = 256 << 10;

/// How fast bodies usually come.
#[derive(Debug, Default)]
pub struct Pace {
    /// The reciprocal of a rate, so that the slow bodies set the mean: it is they that must not be mistaken.
    ns_per_kib: AtomicU64,
}

impl Pace {
    pub fn learn(&self, bytes: u64, took: Duration) {
        if bytes >= TELLING_BYTES {
            let (seen, usual) = (took.as_nanos() as u64 / (bytes >> 10), self.ns_per_kib.load(Relaxed));
            self.ns_per_kib.store(if usual == 0 { seen } else { (7 * usual + seen) / 8 }, Relaxed);
        }
    }

    /// Whether a new request would do better than a body that brought `arrived` in `period`, and still owes `left`.
    pub fn has_stalled(&self, arrived: u64, period: Duration, left: u64) -> bool {
        let usual = (period.as_nanos() as u64).checked_div(self.ns_per_kib.load(Relaxed)).unwrap_or(0) << 10;
        arrived == 0 || (arrived < left && arrived < usual / SLOWER_THAN_USUAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trickle_is_a_stall_only_beside_faster_bodies() {
        let pace = Pace::default();
        let is_stalled = |arrived| pace.has_stalled(arrived, PERIOD, 8 << 20);
        assert_eq!([0, 50_000].map(is_stalled), [true, false]);
        pace.learn(8 << 20, PERIOD);
        assert_eq!([50_000, 2 << 20].map(is_stalled), [true, false]);
        assert!(!pace.has_stalled(50_000, PERIOD, 40_000));
        (0..8).for_each(|_| pace.learn(8 << 20, PERIOD * 100));
        assert!(!is_stalled(50_000));
    }
}
