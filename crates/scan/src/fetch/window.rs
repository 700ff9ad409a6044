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
/// What is left of the best rate after each sample that falls short of it, while the link is full.
const FADE: f64 = 0.75;
/// It is full if requests are waiting, or if those in flight will take this long.
const SLOW: Duration = Duration::from_secs(1);

fn queued_bytes(lane: Lane) -> u64 {
    match lane {
        Lane::Dashboard => 1 << 20,
        Lane::Adhoc => 512 << 10,
        Lane::Long => 256 << 10,
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub in_flight_bytes: u64,
    /// The shortest lane in which a request waits for room.
    pub waiting: Option<Lane>,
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
    pub fn note_arrival(&mut self, now: Instant, bytes: u64, demand: impl FnOnce() -> Demand) -> Option<u64> {
        self.arrived += bytes;
        let elapsed = now - self.since;
        if elapsed < SAMPLE {
            return None;
        }
        let (Demand { in_flight_bytes, waiting }, rate) = (demand(), self.arrived as f64 / elapsed.as_secs_f64());
        let is_full = waiting.is_some() || (elapsed < SLOW && in_flight_bytes as f64 > rate * SLOW.as_secs_f64());
        self.bytes_per_s = rate.max(if is_full { self.bytes_per_s * FADE } else { self.bytes_per_s });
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

    const BACKLOG: Demand = Demand { in_flight_bytes: 0, waiting: Some(Lane::Long) };

    #[test]
    fn it_fills_a_fast_distant_link_and_shrinks_with_a_slow_one() {
        let (mut now, latency) = (Instant::now(), Duration::from_millis(120));
        let (mut window, mut size) = (Window::new(now), FIRST_BYTES);
        window.note_first_byte(Duration::from_millis(10), REQUEST_BYTES);
        let mut rate_after = |samples, link: f64| {
            let rate = |size| link.min(size as f64 / latency.as_secs_f64());
            for _ in 0..samples {
                now += SAMPLE;
                size = window.note_arrival(now, (rate(size) * SAMPLE.as_secs_f64()) as u64, || BACKLOG).unwrap();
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
            size = window.note_arrival(now, (rate(size) * SAMPLE.as_secs_f64()) as u64, || BACKLOG).unwrap();
        }
        assert_eq!((rate(size), size), (link, MOST_BYTES_FOR_WAITS + queued_bytes(Lane::Long)));
    }

    #[test]
    fn it_learns_that_a_link_is_slow_before_it_has_ever_been_filled() {
        let size_with = |in_flight_bytes| {
            let (start, demand) = (Instant::now(), Demand { in_flight_bytes, waiting: None });
            let mut window = Window::new(start);
            (1..30).filter_map(|sample| window.note_arrival(start + SAMPLE * sample, 100_000, || demand)).last()
        };
        assert!(size_with(100_000) > Some(FIRST_BYTES));
        assert!(size_with(FIRST_BYTES / 2) < Some(FIRST_BYTES / 10));
    }
}
