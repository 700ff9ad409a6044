//! Decides when a query makes entries for all viewers, which costs it more than to scan only its own viewer's rows.
//!
//! That pays only if others ask too, and only one of them has to do it. If entries still do not appear, say because they
//! are too large to keep, the pauses between the tries grow.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use holdfast_protocol::ReuseKey;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// Beyond this, the half that was asked for longest ago is forgotten.
const MOST_KEYS: usize = 16 << 10;
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_hours(1);

/// The subplans for which viewers have found too few entries.
#[derive(Default)]
pub struct Demand(Mutex<HashMap<ReuseKey, Misses>>);

struct Misses {
    first_viewer: u64,
    last: Instant,
    next_try: Instant,
    pause: Duration,
}

impl Demand {
    /// Notes a miss, and says whether this query should make the entries. A `viewer` is known by its filter.
    /// If `is_urgent`, the first one may.
    pub fn should_make(&self, key: ReuseKey, viewer: &str, is_urgent: bool, now: Instant) -> bool {
        let (mut keys, viewer) = (self.0.lock(), xxh3_64(viewer.as_bytes()));
        if keys.len() >= MOST_KEYS {
            let median = *Vec::from_iter(keys.values().map(|it| it.last)).select_nth_unstable(MOST_KEYS / 2).1;
            keys.retain(|_, misses| misses.last > median);
        }
        let misses = Misses { first_viewer: viewer, last: now, next_try: now, pause: FIRST_PAUSE };
        let misses = keys.entry(key).or_insert(misses);
        misses.last = now;
        let makes = (is_urgent || viewer != misses.first_viewer) && now >= misses.next_try;
        if makes {
            (misses.next_try, misses.pause) = (now + misses.pause, (2 * misses.pause).min(LONGEST_PAUSE));
        }
        makes
    }

    /// The entries are there, so the last try has worked.
    pub fn note_hit(&self, key: ReuseKey) {
        if let Some(misses) = self.0.lock().get_mut(&key) {
            misses.pause = FIRST_PAUSE;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_second_viewer_makes_the_entries_and_tries_that_fail_become_rare() {
        let (demand, key, start) = (Demand::default(), ReuseKey([1; 32]), Instant::now());
        let asks = |viewer, second| demand.should_make(key, viewer, false, start + Duration::from_secs(second));
        assert_eq!([asks("ann", 0), asks("ann", 0), asks("bob", 0), asks("cat", 0)], [false, false, true, false]);
        assert_eq!(Vec::from_iter((1..40).filter(|second| asks("bob", *second))), [2, 6, 14, 30]);
        demand.note_hit(key);
        assert_eq!(Vec::from_iter((60..66).filter(|second| asks("bob", *second))), [62, 64]);
    }

    #[test]
    fn queries_that_never_repeat_take_bounded_memory() {
        let (demand, start) = (Demand::default(), Instant::now());
        for number in 0..3 * MOST_KEYS as u64 {
            let mut key = [0; 32];
            key[..8].copy_from_slice(&number.to_le_bytes());
            assert!(!demand.should_make(ReuseKey(key), "ann", false, start + Duration::from_millis(number)));
        }
        assert!(demand.0.lock().len() <= MOST_KEYS);
    }
}
