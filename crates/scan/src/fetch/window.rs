//! How many bytes a worker should have on their way from the store.
//!
//! Too few leave the link idle while requests wait for their first byte. Too many only move the queue into the store and
//! the network, where priorities count for nothing. So the window is what has lately arrived in a fixed time. While the
//! link has room a request takes less than that, and the window grows. Once it is full, the window stays.

use std::time::Duration;

use tokio::time::Instant;

pub const FIRST_BYTES: u64 = 24 << 20;
/// However slow the store. A small query waits behind this much on every worker, at each of its round trips. But when
/// first bytes come later than the horizon the window falls to this, and it is then all that keeps the link busy.
const LEAST_BYTES: u64 = 8 << 20;
/// How long a request takes on a full link, beside what the store's distance adds.
const HORIZON: Duration = Duration::from_millis(200);
const SAMPLE: Duration = Duration::from_millis(100);
/// What is left of the best rate after each sample that falls short of it, while requests are waiting.
const FADE: f64 = 0.75;

#[derive(Debug)]
pub struct Window {
    since: Instant,
    arrived: u64,
    bytes_per_s: f64,
    /// The shortest wait for a first byte. The usual one would grow with the very queue that the window causes.
    distance: Option<Duration>,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self { since: now, arrived: 0, bytes_per_s: FIRST_BYTES as f64 / HORIZON.as_secs_f64(), distance: None }
    }

    pub fn note_first_byte(&mut self, waited: Duration) {
        self.distance = Some(self.distance.map_or(waited, |least| least.min(waited)));
    }

    /// Returns the new size, if it is time for one. An idle link says nothing of what it could carry.
    pub fn note_arrival(&mut self, now: Instant, bytes: u64, is_backlogged: impl FnOnce() -> bool) -> Option<u64> {
        self.arrived += bytes;
        let elapsed = now - self.since;
        if elapsed < SAMPLE {
            return None;
        }
        let kept = if is_backlogged() { self.bytes_per_s * FADE } else { self.bytes_per_s };
        self.bytes_per_s = kept.max(self.arrived as f64 / elapsed.as_secs_f64());
        (self.since, self.arrived) = (now, 0);
        let horizon = HORIZON + 4 * self.distance.unwrap_or_default().min(HORIZON);
        Some(LEAST_BYTES.max((self.bytes_per_s * horizon.as_secs_f64()) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_fills_a_fast_distant_link_and_shrinks_with_a_slow_one() {
        let (mut now, latency) = (Instant::now(), Duration::from_millis(120));
        let (mut window, mut size) = (Window::new(now), FIRST_BYTES);
        window.note_first_byte(Duration::from_millis(10));
        let mut rate_after = |samples, link: f64| {
            let rate = |size| link.min(size as f64 / latency.as_secs_f64());
            for _ in 0..samples {
                now += SAMPLE;
                size = window.note_arrival(now, (rate(size) * SAMPLE.as_secs_f64()) as u64, || true).unwrap();
            }
            (rate(size), size as f64 / link)
        };
        for (samples, link) in [(5, 3e9), (100, 2e8)] {
            let (rate, queued_seconds) = rate_after(samples, link);
            assert!(rate == link && queued_seconds < 0.3, "{rate} {queued_seconds}");
        }
    }
}
