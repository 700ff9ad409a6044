//! How long caches keep what they have of small files.
//!
//! Nothing tells a node that a file has been compacted away, and steady writes make small files without end. So what is
//! cached of one goes once it has not been used for a while. A file that has lasted long is likely to last longer, so that
//! while grows with its age. An hourly dashboard thus finds its tables cached, and short-lived files do not pile up.

use std::time::{Duration, Instant};

use chrono::Utc;

/// A file of at most this size arrives sooner than the answer to a second request would.
pub const LARGEST_BYTES: u64 = 256 << 10;
pub const SHORTEST_IDLE: Duration = Duration::from_mins(10);
const LONGEST_IDLE: Duration = Duration::from_mins(90);

/// For how long something that has just been used stays, if its file was written so many milliseconds after 1970.
pub fn idle_time(modified_ms: i64) -> Duration {
    let age_ms = Utc::now().timestamp_millis().saturating_sub(modified_ms);
    Duration::from_millis(age_ms.try_into().unwrap_or(0)).clamp(SHORTEST_IDLE, LONGEST_IDLE)
}

/// Gives the idle time only for a small file. What comes from a large one stays while there is room.
pub fn if_small(file_bytes: u64, idle_time: impl FnOnce() -> Duration) -> Option<Duration> {
    (file_bytes <= LARGEST_BYTES).then(idle_time)
}

/// A cache's rule of expiry. Its function says for how long an entry stays after each use.
pub struct Expiry<K, V>(pub fn(&K, &V) -> Option<Duration>);

impl<K, V> moka::Expiry<K, V> for Expiry<K, V> {
    fn expire_after_create(&self, key: &K, value: &V, _: Instant) -> Option<Duration> {
        self.0(key, value)
    }

    fn expire_after_read(&self, key: &K, value: &V, _: Instant, _: Option<Duration>, _: Instant) -> Option<Duration> {
        self.0(key, value)
    }

    fn expire_after_update(&self, key: &K, value: &V, _: Instant, _: Option<Duration>) -> Option<Duration> {
        self.0(key, value)
    }
}

#[test]
fn only_a_small_file_expires_and_each_use_puts_that_off() {
    use moka::Expiry as _;
    let (expiry, now) = (Expiry::<(), u64>(|(), size| if_small(*size, || SHORTEST_IDLE)), Instant::now());
    for (size, expected) in [(LARGEST_BYTES, Some(SHORTEST_IDLE)), (LARGEST_BYTES + 1, None)] {
        let left = expiry.expire_after_create(&(), &size, now);
        assert_eq!(left, expected);
        assert_eq!(expiry.expire_after_read(&(), &size, now, left.map(|it| it / 2), now), expected);
    }
}

#[test]
fn an_old_file_outlasts_an_idle_hour_and_a_new_one_does_not() {
    let minutes_for = |age: i64| idle_time(Utc::now().timestamp_millis() - age * 60_000).as_secs() / 60;
    assert_eq!([-600, 1, 100_000].map(minutes_for), [10, 10, 90]);
    assert!((61..90).contains(&minutes_for(61)));
}
