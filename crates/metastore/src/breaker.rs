//! What stands in front of a metastore: a window of calls, a retry budget and a circuit breaker.
//!
//! A query that waits for its pins holds a place in its catalog's queue, and its client will soon give up. So once a
//! metastore has been silent for a while, only a few calls go on waiting for it, and the others fail at once.

use std::ops::RangeInclusive;
use std::time::Duration;

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_retry::Budget;
use holdfast_tables::error::Result;
use holdfast_tables::throttle::Throttle;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

/// As long as it can be, if a refusal is to reach clients before they give up on a request, which ours do after 8 s.
const LEAST_PATIENCE: Duration = Duration::from_secs(5);
/// No single request to a metastore may take longer. A call that did has waited through an outage.
const MOST_PATIENCE: Duration = Duration::from_secs(20);
/// For so long, quick answers do not undo the patience that a slow one has earned.
const SLOWNESS_REMEMBERED_FOR: Duration = Duration::from_secs(3600);
const PATIENT_CALLS: usize = 2;
const CALLS_AT_ONCE: RangeInclusive<usize> = 64..=256;
const MOST_RETRIES_AT_ONCE: u32 = 100;
const RETRIES_PER_SECOND: u32 = 10;

#[derive(Debug)]
pub struct Breaker {
    /// The catalog's, for errors.
    name: String,
    window: Throttle,
    retries: Budget,
    patient: Semaphore,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    /// The latest answer, or the end of the latest time in which nobody was asking.
    silent_since: Instant,
    /// Twice what the slowest recent answer took, so that a metastore which is slow for some calls is waited for.
    patience: Duration,
    patience_set_at: Instant,
    waiting: usize,
    /// When the latest call failed, if none has been answered since.
    failed_at: Option<Instant>,
}

impl Breaker {
    pub fn new(name: &str) -> Self {
        let now = Instant::now();
        let state =
            State { silent_since: now, patience: LEAST_PATIENCE, patience_set_at: now, waiting: 0, failed_at: None };
        Self {
            name: name.to_owned(),
            window: Throttle::new(CALLS_AT_ONCE),
            retries: Budget::new(MOST_RETRIES_AT_ONCE, RETRIES_PER_SECOND),
            patient: Semaphore::new(PATIENT_CALLS),
            state: Mutex::new(state),
        }
    }

    /// Twice what the slowest recent answer took, within bounds.
    pub fn patience(&self) -> Duration {
        self.state.lock().patience
    }

    /// Whether a call that has failed may be sent again. If so, that is taken from the budget.
    pub fn may_retry(&self) -> bool {
        self.retries.try_spend(Instant::now())
    }

    /// The call may be dropped half way, so it must be one that only reads.
    pub async fn run<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let (started, _waiting) = (Instant::now(), Waiting::begin(&self.state));
        self.retries.note_first_try();
        let outcome = tokio::select! {
            biased;
            refusal = self.give_up() => return Err(refusal),
            outcome = self.window.run(Box::pin(call)) => outcome,
        };
        let (mut state, now) = (self.state.lock(), Instant::now());
        if outcome.as_ref().is_err_and(|error| error.code == ErrorCode::CatalogUnavailable) {
            state.failed_at = Some(now);
        } else {
            (state.silent_since, state.failed_at) = (now, None);
            let patience = (2 * (now - started)).clamp(LEAST_PATIENCE, MOST_PATIENCE);
            if patience >= state.patience || now - state.patience_set_at > SLOWNESS_REMEMBERED_FOR {
                (state.patience, state.patience_set_at) = (patience, now);
            }
        }
        outcome
    }

    /// Never returns if the call is one of the patient ones.
    async fn give_up(&self) -> QueryError {
        loop {
            let (silent_since, patience) = {
                let state = self.state.lock();
                (state.silent_since, state.patience)
            };
            if silent_since.elapsed() < patience {
                sleep_until(silent_since + patience).await;
                continue;
            }
            let Ok(_turn) = self.patient.try_acquire() else {
                let seconds = silent_since.elapsed().as_secs();
                let message = format!("the catalog {} has not answered for {seconds} s", self.name);
                return QueryError::new(ErrorCode::CatalogUnavailable, message);
            };
            std::future::pending::<()>().await;
        }
    }
}

struct Waiting<'a>(&'a Mutex<State>);

impl<'a> Waiting<'a> {
    fn begin(shared: &'a Mutex<State>) -> Self {
        let mut state = shared.lock();
        if state.waiting == 0 && state.failed_at.is_none_or(|time| time.elapsed() > LEAST_PATIENCE) {
            state.silent_since = Instant::now();
        }
        state.waiting += 1;
        Self(shared)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.lock().waiting -= 1;
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;

    use super::*;

    #[tokio::test]
    async fn few_wait_for_a_silent_metastore_and_a_late_answer_buys_more_patience() {
        let (breaker, answers) = (Breaker::new("lake"), Semaphore::new(0));
        let call = async || Ok(answers.acquire().await.is_ok());
        let mut calls: FuturesUnordered<_> = (0..9).map(|_| breaker.run(call())).collect();
        for _ in PATIENT_CALLS..9 {
            assert_eq!(calls.next().await.unwrap().unwrap_err().code, ErrorCode::CatalogUnavailable);
        }
        answers.add_permits(1);
        assert_eq!(calls.collect::<Vec<_>>().await, [Ok(true), Ok(true)]);
        assert_eq!(breaker.run(call()).await, Ok(true), "a quick answer");
        assert!(breaker.state.lock().patience > LEAST_PATIENCE);
    }
}
