//! Pauses an attempt whose pages have got too far ahead of their reader.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

pub struct Allowance {
    allowed_bytes: watch::Sender<u64>,
    written_bytes: AtomicU64,
    /// All earlier pauses, and when the present one began.
    paused: Mutex<(Duration, Option<Instant>)>,
}

impl Allowance {
    pub fn new(bytes: u64) -> Self {
        Self { allowed_bytes: watch::Sender::new(bytes), written_bytes: AtomicU64::new(0), paused: Mutex::default() }
    }

    pub fn raise_to(&self, bytes: u64) {
        self.allowed_bytes.send_modify(|allowed| *allowed = bytes.max(*allowed));
    }

    /// Returns once the attempt may write more than this.
    pub async fn pass(&self, written_bytes: u64) {
        self.written_bytes.store(written_bytes, Relaxed);
        if written_bytes >= *self.allowed_bytes.borrow() {
            self.paused.lock().1 = Some(Instant::now());
            drop(self.allowed_bytes.subscribe().wait_for(|&allowed| written_bytes < allowed).await);
            let paused_for = self.paused_for();
            *self.paused.lock() = (paused_for, None);
        }
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    pub fn is_paused(&self) -> bool {
        self.paused.lock().1.is_some()
    }

    pub fn paused_for(&self) -> Duration {
        let (before, since) = *self.paused.lock();
        before + since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}
