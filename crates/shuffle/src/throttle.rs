//! A cap on bytes per second.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Unused time is credited up to this much, which also absorbs the timer's coarseness.
const BURST: Duration = Duration::from_millis(20);
const UPLOAD_STEP_BYTES: usize = 64 << 10;

/// Clones share the cap. The default has none.
#[derive(Clone, Debug, Default)]
pub struct Throttle(Option<Arc<Bucket>>);

#[derive(Debug)]
struct Bucket {
    bytes_per_s: u64,
    busy_until: Mutex<Instant>,
    /// Held by the upload whose turn it is. It and each that waits have a clone.
    upload_turn: Arc<tokio::sync::Mutex<()>>,
}

impl Throttle {
    pub fn new(bytes_per_s: Option<u64>) -> Self {
        let bucket = |bytes_per_s| {
            Arc::new(Bucket { bytes_per_s, busy_until: Mutex::new(Instant::now()), upload_turn: Arc::default() })
        };
        Self(bytes_per_s.filter(|rate| *rate > 0).map(bucket))
    }

    pub fn is_capped(&self) -> bool {
        self.0.is_some()
    }

    /// Like `pass`, in steps, so that peers' reads get their turns in between.
    pub async fn pass_in_steps(&self, bytes: usize) {
        for passed in (0..bytes).step_by(UPLOAD_STEP_BYTES) {
            self.pass(UPLOAD_STEP_BYTES.min(bytes - passed)).await;
        }
    }

    /// Like `pass_in_steps`, for a save in the background. An attempt must not use it, since it would keep its turn while
    /// it waits for a core.
    ///
    /// Uploads go one after another. Side by side they would all end together, and a drain that is cut short would have
    /// saved nothing. The one whose turn it is also takes the steps of those that wait.
    pub async fn pass_upload(&self, mut bytes: usize) {
        let Some(bucket) = &self.0 else { return };
        let _turn = bucket.upload_turn.clone().lock_owned().await;
        while bytes > 0 {
            let uploads = Arc::strong_count(&bucket.upload_turn) - 1;
            let step = bytes.min(uploads * UPLOAD_STEP_BYTES);
            self.pass(step).await;
            bytes -= step;
        }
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

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;

    use super::*;

    #[tokio::test]
    async fn saves_end_in_the_order_in_which_they_began() {
        let throttle = &Throttle::new(Some(10 << 20));
        let save = async |steps: usize| {
            throttle.pass_upload(steps * UPLOAD_STEP_BYTES).await;
            steps
        };
        assert_eq!(FuturesUnordered::from_iter([9, 4, 1].map(save)).collect::<Vec<_>>().await, [9, 4, 1]);
    }
}
