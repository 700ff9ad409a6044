//! Hedged requests: one that is late is sent again, and the first answer counts.
//!
//! The transport does this for every bucket. Reads are always safe to repeat. A write is hedged only within
//! [`Hedging::Writes`], whose caller answers for the copy that loses, which may reach the store at any later time.
//! See journal/hedged-requests.md.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use holdfast_retry::Budget;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

/// The share of requests that take longer than the usual time. A store that is slow for everyone moves that time.
const LATE_SHARE: f64 = 0.1;
/// How far one request moves the usual time.
const STEP: f64 = 0.1;
const FIRST_USUAL: Duration = Duration::from_millis(80);
/// Below this, a wait says more about our own threads than about the store.
const LEAST_USUAL: Duration = Duration::from_millis(20);
const GREATEST_USUAL: Duration = Duration::from_secs(10);
/// A request has stalled after so many usual times, and no sooner than [`LEAST_STALL`].
const USUAL_TIMES_IN_STALL: u32 = 3;
const LEAST_STALL: Duration = Duration::from_millis(200);
/// With thousands of requests to a query, some second copy stalls too.
const MOST_COPIES: u32 = 3;
/// A body is allowed one more usual time for so many bytes.
const BYTES_IN_USUAL_TIME: f64 = (2 << 20) as f64;
/// Extra copies carry no more than this at once, so that they cannot fill a link that is only slow.
const MOST_EXTRA_BYTES: usize = 16 << 20;
/// The budget also gains a tenth of a copy with each request.
const COPIES_IN_RESERVE: u32 = 64;
const COPIES_PER_SECOND: u32 = 4;

tokio::task_local! {
    static HEDGING: Hedging;
}

/// Which of a task's requests are sent again, and when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Hedging {
    /// For work that nobody waits for.
    Off,
    /// Reads and listings that have stalled.
    #[default]
    Reads,
    /// The slowest tenth of reads and listings. It is for scans, which wait for the slowest of many.
    EagerReads,
    /// Any request that has stalled. Each write must do no harm if it is made twice, also after its object was deleted.
    Writes,
}

impl Hedging {
    /// Applies to the requests that `work` makes itself, and not to those of tasks that it spawns.
    pub fn scope<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        HEDGING.scope(self, work)
    }

    /// The same, with a choice that may change while a request waits.
    pub async fn scope_with<F: Future>(choose: impl Fn() -> Self, work: F) -> F::Output {
        let mut work = pin!(work);
        poll_fn(|context| HEDGING.sync_scope(choose(), || work.as_mut().poll(context))).await
    }

    pub(crate) fn current() -> Self {
        HEDGING.try_with(|it| *it).unwrap_or_default()
    }
}

/// What one copy's outcome says of the whole request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Certainty {
    /// This copy may have had its effect, or not.
    InDoubt,
    /// This copy has had no effect, though another still may.
    Refused,
    /// No other copy can change the outcome.
    Final,
}

/// Hedges one kind of request to one service.
#[derive(Debug)]
pub struct Hedge {
    usual_us: AtomicU64,
    budget: Budget,
    extra_bytes: Semaphore,
}

impl Default for Hedge {
    fn default() -> Self {
        Self {
            usual_us: AtomicU64::new(FIRST_USUAL.as_micros() as u64),
            budget: Budget::new(COPIES_IN_RESERVE, COPIES_PER_SECOND),
            extra_bytes: Semaphore::new(MOST_EXTRA_BYTES),
        }
    }
}

impl Hedge {
    /// Returns the first outcome that is final. If there is none, it waits for every copy that was sent and returns the
    /// least certain, so that a refusal is reported only if all were refused. `bytes` is the size of the request's body.
    pub async fn run<T, F>(&self, bytes: usize, send: impl Fn() -> F) -> T
    where
        F: Future<Output = (Certainty, T)>,
    {
        self.budget.note_first_try();
        let (started, usual) = (Instant::now(), self.usual().mul_f64(1. + bytes as f64 / BYTES_IN_USUAL_TIME));
        let stall = LEAST_STALL.max(USUAL_TIMES_IN_STALL * usual);
        let (mut copies, mut sent, mut rooms) = (FuturesUnordered::from_iter([send()]), 1, Vec::new());
        let (mut look_at, mut is_late, mut failure) = (started + usual, false, None::<(Certainty, T)>);
        loop {
            tokio::select! {
                biased;
                outcome = copies.next() => {
                    let (certainty, outcome) = match (outcome.expect("a copy is under way"), failure.take()) {
                        (new, Some(old)) if new.0 != Certainty::Final && old.0 <= new.0 => old,
                        (new, _) => new,
                    };
                    if certainty == Certainty::Final && !is_late {
                        self.learn(false);
                    }
                    if certainty == Certainty::Final || copies.is_empty() {
                        return outcome;
                    }
                    failure = Some((certainty, outcome));
                }
                () = sleep_until(look_at), if sent < MOST_COPIES => {
                    if !std::mem::replace(&mut is_late, true) {
                        self.learn(true);
                    }
                    let (now, stalls_at) = (Instant::now(), started + stall);
                    look_at = now + usual;
                    if now < stalls_at && Hedging::current() != Hedging::EagerReads {
                        look_at = look_at.min(stalls_at);
                    } else if let Ok(room) = self.extra_bytes.try_acquire_many(bytes.min(MOST_EXTRA_BYTES + 1) as u32)
                        && self.budget.try_spend(now)
                    {
                        crate::counted::count_hedge();
                        copies.push(send());
                        rooms.push(room);
                        (sent, look_at) = (sent + 1, now + 2 * stall);
                    }
                }
            }
        }
    }

    fn usual(&self) -> Duration {
        Duration::from_micros(self.usual_us.load(Relaxed))
    }

    /// The steps up and down balance when just `LATE_SHARE` of requests are late.
    fn learn(&self, was_late: bool) {
        let step = if was_late { 1. - LATE_SHARE } else { -LATE_SHARE };
        let usual = self.usual().mul_f64((STEP * step).exp()).clamp(LEAST_USUAL, GREATEST_USUAL);
        self.usual_us.store(usual.as_micros() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::Certainty::{Final, InDoubt, Refused};
    use super::*;

    const NEVER: u64 = u64::MAX;

    /// Each copy is answered after so many events, which are the sending and the answering of copies. Returns the one that counts.
    async fn race(copies: [(u64, Certainty); 3]) -> u64 {
        let (sent, events) = (AtomicU64::new(0), &AtomicU64::new(0));
        let send = || {
            let number = sent.fetch_add(1, Relaxed);
            let (after, certainty) = copies[number as usize];
            events.fetch_add(1, Relaxed);
            async move {
                while events.load(Relaxed) < after {
                    sleep(Duration::from_millis(1)).await;
                }
                events.fetch_add(1, Relaxed);
                (certainty, number)
            }
        };
        Hedge::default().run(0, send).await
    }

    #[tokio::test]
    async fn a_request_that_stalls_is_overtaken() {
        assert_eq!(race([(NEVER, Final), (NEVER, Final), (0, Final)]).await, 2);
    }

    #[tokio::test]
    async fn only_an_eager_read_is_sent_again_before_it_has_stalled() {
        for (hedging, expected) in [(Hedging::Reads, 1), (Hedging::EagerReads, 2)] {
            let (hedge, sent) = (Hedge::default(), AtomicU64::new(0));
            // It is late after 0.5 s, and has stalled after 1.5 s. Its answer is due between, and goes before any timer.
            hedge.usual_us.store(500_000, Relaxed);
            let send = || {
                sent.fetch_add(1, Relaxed);
                sleep(Duration::from_millis(1400)).map(|()| (Final, ()))
            };
            hedging.scope(hedge.run(0, send)).await;
            assert_eq!(sent.into_inner(), expected);
        }
    }

    #[tokio::test]
    async fn a_refusal_counts_only_if_every_copy_was_refused() {
        for (first, second, expected) in [
            ((3, Final), (0, Refused), 0),
            ((3, InDoubt), (0, Refused), 0),
            ((3, Refused), (0, InDoubt), 1),
            ((2, InDoubt), (3, Final), 1),
            ((0, Refused), (0, Final), 0),
        ] {
            assert_eq!(race([first, second, (0, Refused)]).await, expected, "{first:?} and {second:?}");
        }
    }

    #[tokio::test]
    async fn a_store_that_hangs_gets_few_extra_requests_and_bytes() {
        const REQUESTS: u64 = 1000;
        for (bytes, least) in [(0, COPIES_IN_RESERVE.into()), (4 << 20, 4)] {
            let (hedge, sent, started) = (Hedge::default(), AtomicU64::new(0), Instant::now());
            let send = || {
                sent.fetch_add(1, Relaxed);
                std::future::pending::<(Certainty, ())>()
            };
            let watch = async {
                while sent.load(Relaxed) < REQUESTS + least {
                    sleep(LEAST_USUAL).await;
                }
                sleep(LEAST_STALL).await;
            };
            tokio::select! {
                _ = join_all((0..REQUESTS).map(|_| hedge.run(bytes, send))) => unreachable!(),
                () = watch => {}
            }
            let earned = if bytes == 0 { (COPIES_PER_SECOND * started.elapsed()).as_secs() + 1 } else { 0 };
            assert!(sent.into_inner() <= REQUESTS + least + earned);
        }
    }

    #[test]
    fn a_tenth_of_requests_are_late_however_slow_the_store() {
        for slowest_ms in [100, 5000] {
            let hedge = Hedge::default();
            let is_late = |request: &u64| {
                let late = Duration::from_millis(request * 37 % 100 * slowest_ms / 100) > hedge.usual();
                hedge.learn(late);
                late
            };
            assert!((900..1100).contains(&(0..10_000).filter(is_late).count()));
        }
    }
}
