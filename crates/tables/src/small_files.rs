//! How long caches keep what they have of small files.
//!
//! Nothing tells a node that a file has been compacted away, and steady writes make small files without end. So what is
//! cached of one goes once it has not been used for a while. That costs little: one request brings the whole file back.

use std::time::{Duration, Instant};

/// A file of at most this size arrives sooner than the answer to a second request would.
pub const LARGEST_BYTES: u64 = 256 << 10;
const FORGET_AFTER: Duration = Duration::from_mins(10);

/// A cache's rule of expiry. Its function gives the size of the file that an entry comes from.
pub struct Expiry<K, V>(pub fn(&K, &V) -> u64);

impl<K, V> moka::Expiry<K, V> for Expiry<K, V> {
    fn expire_after_create(&self, key: &K, value: &V, _: Instant) -> Option<Duration> {
        (self.0(key, value) <= LARGEST_BYTES).then_some(FORGET_AFTER)
    }

    fn expire_after_read(&self, _: &K, _: &V, _: Instant, left: Option<Duration>, _: Instant) -> Option<Duration> {
        left.map(|_| FORGET_AFTER)
    }

    fn expire_after_update(&self, key: &K, value: &V, now: Instant, _: Option<Duration>) -> Option<Duration> {
        self.expire_after_create(key, value, now)
    }
}

#[test]
fn only_a_small_file_expires_and_each_use_puts_that_off() {
    use moka::Expiry as _;
    let (expiry, now) = (Expiry::<(), u64>(|(), size| *size), Instant::now());
    for (size, expected) in [(LARGEST_BYTES, Some(FORGET_AFTER)), (LARGEST_BYTES + 1, None)] {
        let left = expiry.expire_after_create(&(), &size, now);
        assert_eq!(left, expected);
        assert_eq!(expiry.expire_after_read(&(), &size, now, left.map(|it| it / 2), now), expected);
    }
}
