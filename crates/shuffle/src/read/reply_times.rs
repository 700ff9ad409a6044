//! How long peers have lately taken to begin and to finish their replies, and so how soon silence or a low rate means trouble.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use holdfast_protocol::Transfer;
use holdfast_scheduler::reader::Fetch;

/// It outlasts one lost packet, which TCP sends again after 200 ms.
const LEAST_PATIENCE: Duration = Duration::from_millis(300);
const MARGIN: u64 = 4;
/// Each reply takes this part off the slowest so far.
const DECAY_PARTS: u64 = 256;
/// A reply is late once it has taken this many times what is usual for its size.
const LATE_FACTOR: u64 = 8;
/// Until replies show otherwise, a link carries about a gigabit a second.
const FIRST_NS_PER_KIB: u64 = 8000;
/// Each reply moves the usual rate by this part at most.
const STEP_PARTS: u64 = 8;

#[derive(Debug)]
pub struct ReplyTimes {
    slowest_us: AtomicU64,
    /// It moves by a fixed part towards each new reply, and so follows their median, which a few slow peers do not change.
    usual_ns_per_kib: AtomicU64,
}

impl Default for ReplyTimes {
    fn default() -> Self {
        Self { slowest_us: AtomicU64::new(0), usual_ns_per_kib: AtomicU64::new(FIRST_NS_PER_KIB) }
    }
}

impl ReplyTimes {
    pub(super) fn note(&self, took: Duration) {
        let update = |slowest_us: u64| Some((slowest_us - slowest_us / DECAY_PARTS).max(took.as_micros() as u64));
        let _ = self.slowest_us.fetch_update(Relaxed, Relaxed, update);
    }

    pub(super) fn patience(&self) -> Duration {
        Duration::from_micros(MARGIN * self.slowest_us.load(Relaxed)).max(LEAST_PATIENCE)
    }

    /// A reply of so many bytes has ended, `took` after its request.
    pub(super) fn note_whole(&self, bytes: u64, took: Duration) {
        let own = took.as_nanos() as u64 / kib_with_request(bytes);
        let update = |usual: u64| Some(own.clamp(usual - usual / STEP_PARTS, usual + usual / STEP_PARTS + 1));
        let _ = self.usual_ns_per_kib.fetch_update(Relaxed, Relaxed, update);
    }

    /// Returns how long after its request a reply of so many bytes is late.
    pub(super) fn late_after(&self, bytes: u64) -> Duration {
        let usual_ns = self.usual_ns_per_kib.load(Relaxed).saturating_mul(kib_with_request(bytes));
        Duration::from_nanos(usual_ns.saturating_mul(LATE_FACTOR)).max(Fetch::REPORT_SLOWNESS_EVERY)
    }
}

fn kib_with_request(bytes: u64) -> u64 {
    bytes.saturating_add(Transfer::BYTES_PER_REQUEST) >> 10
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_is_late_beside_most_others_and_not_if_all_are_slow() {
        let (times, bytes, slow) = (ReplyTimes::default(), 2 << 20, Duration::from_secs(1));
        (0..300).for_each(|n| times.note_whole(bytes, if n % 3 == 0 { slow } else { Duration::from_millis(4) }));
        assert!(times.late_after(bytes) < slow);
        (0..100).for_each(|_| times.note_whole(bytes, slow));
        assert!(times.late_after(bytes) > 4 * slow);
    }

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
