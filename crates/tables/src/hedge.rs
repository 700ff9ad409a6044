//! Sends a read again when its first copy is among the slowest, and takes whichever answers first.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{sleep, timeout};

/// The share of reads that are sent twice. A store that is slow for everyone moves the delay, and gets no more load.
const HEDGED_SHARE: f64 = 0.1;
/// How far one read moves the delay.
const STEP: f64 = 0.1;
const FIRST_DELAY: Duration = Duration::from_millis(80);
/// Below this, a wait says more about our own threads than about the store.
const LEAST_DELAY: Duration = Duration::from_millis(20);
const GREATEST_DELAY: Duration = Duration::from_secs(10);
const LEAST_HANG: Duration = Duration::from_millis(300);

#[derive(Debug)]
pub struct Hedge {
    delay_us: AtomicU64,
}

impl Default for Hedge {
    fn default() -> Self {
        Self { delay_us: AtomicU64::new(FIRST_DELAY.as_micros() as u64) }
    }
}

impl Hedge {
    pub async fn run<F: Future>(&self, read: impl Fn() -> F) -> F::Output {
        self.run_unless(|| false, read).await
    }

    /// While `is_busy`, a second copy would only take from other reads what it gained, so it is kept for one that hangs.
    pub async fn run_unless<F: Future>(&self, is_busy: impl Fn() -> bool, read: impl Fn() -> F) -> F::Output {
        let mut first = std::pin::pin!(read());
        let answer = timeout(self.delay(), &mut first).await;
        self.learn(answer.is_err());
        if let Ok(answer) = answer {
            return answer;
        }
        let hang = LEAST_HANG.max(4 * self.delay());
        let second = async {
            let wait_for_lull = async {
                while is_busy() {
                    sleep(LEAST_DELAY).await;
                }
            };
            let _ = timeout(hang, wait_for_lull).await;
            read().await
        };
        // With thousands of reads to a query, some second copy hangs too.
        let third = async {
            sleep(2 * hang).await;
            read().await
        };
        tokio::select! {
            answer = first => answer,
            answer = second => answer,
            answer = third => answer,
        }
    }

    fn delay(&self) -> Duration {
        Duration::from_micros(self.delay_us.load(Relaxed))
    }

    /// The steps up and down balance when just `HEDGED_SHARE` of reads are late.
    fn learn(&self, was_late: bool) {
        let step = if was_late { 1. - HEDGED_SHARE } else { -HEDGED_SHARE };
        let delay = self.delay().mul_f64((STEP * step).exp()).clamp(LEAST_DELAY, GREATEST_DELAY);
        self.delay_us.store(delay.as_micros() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_read_that_hangs_is_overtaken() {
        let sent = AtomicU64::new(0);
        let read = async || if sent.fetch_add(1, Relaxed) < 2 { std::future::pending().await } else { "third" };
        assert_eq!(Hedge::default().run(read).await, "third");
    }

    #[tokio::test]
    async fn on_a_busy_link_only_a_read_that_hangs_is_sent_again() {
        let (sent, started) = (AtomicU64::new(0), std::time::Instant::now());
        let read =
            async || if sent.fetch_add(1, Relaxed) == 0 { std::future::pending().await } else { started.elapsed() };
        assert!(Hedge::default().run_unless(|| true, read).await >= FIRST_DELAY + LEAST_HANG);
    }

    #[test]
    fn a_tenth_of_reads_are_hedged_however_slow_the_store() {
        for slowest_ms in [100, 5000] {
            let hedge = Hedge::default();
            let is_late = |read: &u64| {
                let late = Duration::from_millis(read * 37 % 100 * slowest_ms / 100) > hedge.delay();
                hedge.learn(late);
                late
            };
            assert!((900..1100).contains(&(0..10_000).filter(is_late).count()));
        }
    }
}
