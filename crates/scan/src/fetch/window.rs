//! How many bytes a worker should have on their way from the store.
//!
//! Too few leave the link idle while requests wait for their first byte. Too many only move the queue into the store and
//! the network, where priorities count for nothing. So the window is what has lately arrived in a fixed time. While the
//! link has room a request takes less than that, and the window grows. Once it is full, the window stays.
//!
//! On top of that comes a fixed number of bytes, as in FAST TCP. Where workers share a full store, those are what each
//! keeps queued there, and its part of the store settles in proportion to them. So they are more for a shorter lane.

use std::time::Duration;

use holdfast_protocol::Lane;
use tokio::time::Instant;

use super::requests::REQUEST_BYTES;

pub const FIRST_BYTES: u64 = 24 << 20;
/// How long a request should take on a full link, beside what the store's distance adds. Short requests need less.
const HORIZON: Duration = Duration::from_millis(200);
const SHORTEST_HORIZON: Duration = Duration::from_millis(50);
/// The horizon lets a request of the usual length come at this rate.
const SLOWEST_BYTES_PER_S: f64 = 10e6;
/// Where first bytes usually come later than the horizon, the window would shrink until the link stood idle. So it also
/// covers this many of the usual waits, but only up to a size, since a longer queue may itself be what delays them.
const USUAL_WAITS: f64 = 2.0;
const MOST_BYTES_FOR_WAITS: u64 = 8 << 20;
const SAMPLE: Duration = Duration::from_millis(100);
/// What is left of the best rate after each sample that falls short of it, while requests are waiting.
const FADE: f64 = 0.75;

fn queued_bytes(lane: Lane) -> u64 {
    match lane {
        Lane::Dashboard => 1 << 20,
        Lane::Adhoc => 512 << 10,
        Lane::Long => 256 << 10,
    }
}

#[derive(Debug)]
pub struct Window {
    since: Instant,
    arrived: u64,
    bytes_per_s: f64,
    /// The shortest wait for a first byte. The usual one would grow with the very queue that the window causes.
    distance: Option<Duration>,
    usual_wait: Duration,
    usual_length: u64,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        let bytes_per_s = FIRST_BYTES as f64 / HORIZON.as_secs_f64();
        Self {
            since: now,
            arrived: 0,
            bytes_per_s,
            distance: None,
            usual_wait: Duration::ZERO,
            usual_length: REQUEST_BYTES,
        }
    }

    pub fn note_first_byte(&mut self, waited: Duration, length: u64) {
        self.usual_length = (self.usual_length * 7 + length) / 8;
        self.distance = Some(self.distance.map_or(waited, |least| least.min(waited)));
        self.usual_wait = (self.usual_wait * 7 + waited) / 8;
    }

    /// Returns the new size, if it is time for one. An idle link says nothing of what it could carry.
    pub fn note_arrival(&mut self, now: Instant, bytes: u64, waiting: impl FnOnce() -> Option<Lane>) -> Option<u64> {
        self.arrived += bytes;
        let elapsed = now - self.since;
        if elapsed < SAMPLE {
            return None;
        }
        let waiting = waiting();
        let kept = if waiting.is_some() { self.bytes_per_s * FADE } else { self.bytes_per_s };
        self.bytes_per_s = kept.max(self.arrived as f64 / elapsed.as_secs_f64());
        (self.since, self.arrived) = (now, 0);
        let transfer = Duration::from_secs_f64(self.usual_length as f64 / SLOWEST_BYTES_PER_S);
        let horizon = transfer.clamp(SHORTEST_HORIZON, HORIZON) + 4 * self.distance.unwrap_or_default().min(HORIZON);
        let arriving_in = |time: Duration| (self.bytes_per_s * time.as_secs_f64()) as u64;
        let for_waits = arriving_in(self.usual_wait.mul_f64(USUAL_WAITS)).min(MOST_BYTES_FOR_WAITS);
        Some(arriving_in(horizon).max(for_waits) + queued_bytes(waiting.unwrap_or(Lane::Dashboard)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_fills_a_fast_distant_link_and_shrinks_with_a_slow_one() {
        let (mut now, latency) = (Instant::now(), Duration::from_millis(120));
        let (mut window, mut size) = (Window::new(now), FIRST_BYTES);
        window.note_first_byte(Duration::from_millis(10), REQUEST_BYTES);
        let mut rate_after = |samples, link: f64| {
            let rate = |size| link.min(size as f64 / latency.as_secs_f64());
            for _ in 0..samples {
                now += SAMPLE;
                size =
                    window.note_arrival(now, (rate(size) * SAMPLE.as_secs_f64()) as u64, || Some(Lane::Long)).unwrap();
            }
            (rate(size), size as f64 / link)
        };
        for (samples, link) in [(5, 3e9), (100, 2e8), (100, 1e7)] {
            let (rate, queued_seconds) = rate_after(samples, link);
            assert!(rate == link && queued_seconds < 0.3, "{rate} {queued_seconds}");
        }
    }

    #[test]
    fn it_keeps_a_link_busy_whose_first_bytes_usually_come_after_the_horizon() {
        let (mut now, latency, link) = (Instant::now(), Duration::from_millis(500), 1e7_f64);
        let (mut window, mut size) = (Window::new(now), FIRST_BYTES);
        window.note_first_byte(Duration::from_millis(10), REQUEST_BYTES);
        let rate = |size| link.min(size as f64 / latency.as_secs_f64());
        for _ in 0..100 {
            now += SAMPLE;
            window.note_first_byte(latency, REQUEST_BYTES);
            size = window.note_arrival(now, (rate(size) * SAMPLE.as_secs_f64()) as u64, || Some(Lane::Long)).unwrap();
        }
        assert_eq!((rate(size), size), (link, MOST_BYTES_FOR_WAITS + queued_bytes(Lane::Long)));
    }
}
