//! A cap on bytes per second.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Unused time is credited up to this much, which also absorbs the timer's coarseness.
const BURST: Duration = Duration::from_millis(20);

/// Clones share the cap. The default has none.
#[derive(Clone, Debug, Default)]
pub struct Throttle(Option<Arc<Bucket>>);

#[derive(Debug)]
struct Bucket {
    bytes_per_s: u64,
    busy_until: Mutex<Instant>,
}

impl Throttle {
    pub fn new(bytes_per_s: Option<u64>) -> Self {
        let bucket = |bytes_per_s| Arc::new(Bucket { bytes_per_s, busy_until: Mutex::new(Instant::now()) });
        Self(bytes_per_s.filter(|rate| *rate > 0).map(bucket))
    }

    pub fn is_capped(&self) -> bool {
        self.0.is_some()
    }

    /// Waits until `bytes` more fit under the cap. Callers take turns in the order in which they ask.
    pub async fn pass(&self, bytes: usize) {
        let Some(bucket) = &self.0 else { return };
        let until = {
            let mut busy_until = bucket.busy_until.lock();
            let cost = Duration::from_secs_f64(bytes as f64 / bucket.bytes_per_s as f64);
            *busy_until = (*busy_until).max(Instant::now() - BURST) + cost;
            *busy_until
        };
        if until > Instant::now() {
            tokio::time::sleep_until(until).await;
        }
    }
}
