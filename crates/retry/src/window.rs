//! An adaptive limit on the requests that a node has under way to one service, with a priority queue in front of it.
//!
//! A backlog is better kept here than in the service. Here urgent calls can pass it, calls whose callers have left
//! cost nothing, and calls that wait together can be sent as one request.
//!
//! The limit follows additive increase and multiplicative decrease. It grows by one when calls have had to wait though
//! the service answers as fast as usual, which means that the service is far away and not busy. It is halved when an
//! answer does not come, or when several in a row are much slower than usual. A queue at the service delays every answer,
//! while jitter lets some through quickly, so a single slow answer says nothing.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

/// The length of each priority's queue.
const MOST_WAITING: usize = 1 << 16;
/// Heartbeats have so many places of their own, outside the limit.
const HEARTBEAT_PLACES: usize = 2;
/// A batch is closed once so many calls of one priority have not fitted into it.
const MOST_PASSED_OVER: usize = 16;
/// A shorter wait is worth the larger batches that it makes, and a smaller rise in latency is noise.
const NEGLIGIBLE: Duration = Duration::from_millis(10);
/// When every request under way is this old, another may pass the limit, so that a lost one does not stop all calls.
const OVERDUE_AFTER: Duration = Duration::from_millis(400);
/// So many slow answers in a row halve the limit.
const SLOW_IN_A_ROW: u32 = 6;
/// The usual latency is the least of the last one or two such periods.
const LATENCY_PERIOD: Duration = Duration::from_secs(10);

/// The order in which calls are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Failure detection. If it waited, overload would look like lost nodes, and cause more work.
    Heartbeat,
    /// Finishes work that has been accepted.
    Accepted,
    /// Begins new work.
    New,
}

/// The calls that are sent as one request. An `Option` is the batch for a service that takes one call at a time.
pub trait Batch<Call>: Default {
    /// Returns the call if it does not fit. An empty batch must take any call, but may drop one that is abandoned.
    fn offer(&mut self, call: Call) -> Option<Call>;

    fn is_empty(&self) -> bool;
}

impl<Call> Batch<Call> for Option<Call> {
    fn offer(&mut self, call: Call) -> Option<Call> {
        if self.is_some() { Some(call) } else { self.replace(call) }
    }

    fn is_empty(&self) -> bool {
        self.is_none()
    }
}

/// A request's place in the window, which must be given back to [`Window::finish`].
#[derive(Debug)]
#[must_use]
pub struct Permit {
    is_heartbeat: bool,
    sent_at: Instant,
    /// How long the oldest call had waited when the request was sent.
    waited: Duration,
}

#[derive(Debug)]
pub struct Window<Call> {
    /// For each priority, the calls and when they arrived, oldest first.
    queues: [VecDeque<(Call, Instant)>; 3],
    /// When each request under way was sent, heartbeats aside.
    under_way: Vec<Instant>,
    heartbeats_under_way: usize,
    limit: usize,
    bounds: RangeInclusive<usize>,
    /// So many waiting calls are sent without regard to the limit. See [`Self::sending_batches_of`].
    large_batch: usize,
    slow_in_a_row: u32,
    /// The least latency of the previous period and of this one.
    least_latencies: [Duration; 2],
    period_began: Option<Instant>,
}

impl<Call> Window<Call> {
    /// The limit starts at the least of `bounds`, and stays within them.
    pub fn new(bounds: RangeInclusive<usize>) -> Self {
        Self {
            queues: Default::default(),
            under_way: Vec::new(),
            heartbeats_under_way: 0,
            limit: *bounds.start(),
            bounds,
            large_batch: usize::MAX,
            slow_in_a_row: 0,
            least_latencies: [Duration::MAX; 2],
            period_began: None,
        }
    }

    /// Lets a request pass the limit, up to the upper bound, once so many calls are waiting.
    ///
    /// A low limit helps a service that takes batches by making them larger. Beyond some size that gains nothing, and the
    /// limit would only cap the rate of a service that is slow for other reasons.
    pub fn sending_batches_of(self, calls: usize) -> Self {
        Self { large_batch: calls, ..self }
    }

    /// Queues a call, or returns it if its queue is full.
    pub fn push(&mut self, call: Call, priority: Priority, now: Instant) -> Result<(), Call> {
        let queue = &mut self.queues[priority as usize];
        if queue.len() >= MOST_WAITING {
            return Err(call);
        }
        queue.push_back((call, now));
        Ok(())
    }

    /// The next request to send, if there is room for one. Call it until it gives `None`, after each push or finish.
    pub fn poll<B: Batch<Call>>(&mut self, now: Instant) -> Option<(B, Permit)> {
        let (mut batch, waited) = (B::default(), self.longest_wait(now));
        if self.heartbeats_under_way < HEARTBEAT_PLACES {
            self.fill(&mut batch, Priority::Heartbeat);
        }
        if !batch.is_empty() {
            self.heartbeats_under_way += 1;
            return Some((batch, Permit { is_heartbeat: true, sent_at: now, waited }));
        }
        let are_overdue = self.under_way.iter().all(|sent_at| now - *sent_at >= OVERDUE_AFTER);
        if self.under_way.len()
            < if are_overdue || self.waiting() >= self.large_batch { *self.bounds.end() } else { self.limit }
        {
            self.fill(&mut batch, Priority::Accepted);
            self.fill(&mut batch, Priority::New);
        }
        if batch.is_empty() {
            return None;
        }
        self.under_way.push(now);
        Some((batch, Permit { is_heartbeat: false, sent_at: now, waited }))
    }

    fn fill(&mut self, batch: &mut impl Batch<Call>, priority: Priority) {
        let (queue, mut passed_over) = (&mut self.queues[priority as usize], Vec::new());
        while passed_over.len() < MOST_PASSED_OVER
            && let Some((call, arrived)) = queue.pop_front()
        {
            passed_over.extend(batch.offer(call).map(|call| (call, arrived)));
        }
        passed_over.into_iter().rev().for_each(|waiting| queue.push_front(waiting));
    }

    /// Frees a request's place, and adapts the limit to how the request fared.
    pub fn finish(&mut self, permit: Permit, was_answered: bool, now: Instant) {
        if permit.is_heartbeat {
            self.heartbeats_under_way -= 1;
            return;
        }
        if let Some(position) = self.under_way.iter().position(|sent_at| *sent_at == permit.sent_at) {
            self.under_way.swap_remove(position);
        }
        let latency = now - permit.sent_at;
        let is_slow = !was_answered || latency > 2 * self.usual_latency(latency, now) + NEGLIGIBLE;
        self.slow_in_a_row = if is_slow { self.slow_in_a_row + 1 } else { 0 };
        if !was_answered || self.slow_in_a_row == SLOW_IN_A_ROW {
            (self.limit, self.slow_in_a_row) = ((self.limit / 2).max(*self.bounds.start()), 0);
        } else if !is_slow && permit.waited > NEGLIGIBLE {
            self.limit = (self.limit + 1).min(*self.bounds.end());
        }
    }

    fn usual_latency(&mut self, latest: Duration, now: Instant) -> Duration {
        let [previous, current] = &mut self.least_latencies;
        if self.period_began.is_none_or(|began| now - began >= LATENCY_PERIOD) {
            (*previous, *current, self.period_began) = (*current, latest, Some(now));
        }
        *current = latest.min(*current);
        (*previous).min(*current)
    }

    /// How many calls are queued.
    pub fn waiting(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
    }

    /// How long the oldest queued call has waited.
    pub fn longest_wait(&self, now: Instant) -> Duration {
        self.queues.iter().filter_map(VecDeque::front).map(|(_, arrived)| now - *arrived).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Holds up to three calls, which must differ.
    impl Batch<char> for String {
        fn offer(&mut self, call: char) -> Option<char> {
            if self.len() == 3 || self.contains(call) {
                return Some(call);
            }
            self.push(call);
            None
        }

        fn is_empty(&self) -> bool {
            String::is_empty(self)
        }
    }

    #[test]
    fn calls_that_wait_are_joined_by_priority_and_heartbeats_do_not_wait() {
        let (mut window, now) = (Window::new(1..=8), Instant::now());
        window.push('0', Priority::New, now).unwrap();
        let (_, mut permit) = window.poll::<String>(now).unwrap();
        "xy".chars().for_each(|call| window.push(call, Priority::New, now).unwrap());
        "aabcd".chars().for_each(|call| window.push(call, Priority::Accepted, now).unwrap());
        assert!(window.poll::<String>(now).is_none());
        assert_eq!((window.waiting(), window.longest_wait(now + MILLISECOND)), (7, MILLISECOND));

        window.push('h', Priority::Heartbeat, now).unwrap();
        assert_eq!(window.poll::<String>(now).unwrap().0, "h");
        for expected in ["abc", "adx", "y"] {
            window.finish(permit, true, now);
            let batch: String;
            (batch, permit) = window.poll(now).unwrap();
            assert_eq!(batch, expected);
        }
    }

    #[test]
    fn a_silent_service_gets_a_bounded_number_of_requests_and_the_queue_is_bounded() {
        let (mut window, start) = (Window::new(1..=8), Instant::now());
        let queued = (0..2 * MOST_WAITING).filter(|_| window.push((), Priority::New, start).is_ok());
        assert_eq!(queued.count(), MOST_WAITING);
        let sent = (0..60_000).filter(|ms| window.poll::<Option<()>>(start + *ms * MILLISECOND).is_some());
        assert_eq!(Vec::from_iter(sent), [0, 400, 800, 1200, 1600, 2000, 2400, 2800]);
    }

    /// The mean number of requests under way in five seconds of endless demand. `latency_ms` is given that number.
    fn mean_under_way(latency_ms: impl FnMut(u32) -> u32) -> usize {
        mean_under_way_in(Window::new(1..=64), latency_ms)
    }

    fn mean_under_way_in(mut window: Window<()>, mut latency_ms: impl FnMut(u32) -> u32) -> usize {
        let (start, mut under_way, mut sum) = (Instant::now(), Vec::new(), 0);
        for ms in 0..5000 {
            let now = start + ms * MILLISECOND;
            (0..10).for_each(|_| window.push((), Priority::New, now).unwrap());
            under_way.extract_if(.., |(due, _)| *due <= ms).for_each(|(_, permit)| window.finish(permit, true, now));
            while let Some((Some(()), permit)) = window.poll(now) {
                under_way.push((ms + latency_ms(under_way.len() as u32 + 1), permit));
            }
            sum += under_way.len();
        }
        sum / 5000
    }

    #[test]
    fn the_limit_grows_for_a_distant_service_and_not_for_a_busy_one() {
        assert!((55..=64).contains(&mean_under_way(|_| 50)));
        assert!((1..=3).contains(&mean_under_way(|under_way| 50 * under_way)));
    }

    #[test]
    fn jitter_does_not_shrink_the_limit() {
        let mut latencies_ms = [10, 90, 40, 15, 200, 60, 25, 120].into_iter().cycle();
        assert!(mean_under_way_in(Window::new(1..=8), |_| latencies_ms.next().unwrap()) >= 6);
    }

    #[test]
    fn large_batches_keep_flowing_to_a_service_that_has_become_slow() {
        let under_way = |window| {
            let mut latencies_ms = std::iter::once(2).chain(std::iter::repeat(100));
            mean_under_way_in(window, |_| latencies_ms.next().unwrap())
        };
        assert_eq!(under_way(Window::new(1..=8)), 1);
        assert!(under_way(Window::new(1..=8).sending_batches_of(10)) >= 7);
    }
}
