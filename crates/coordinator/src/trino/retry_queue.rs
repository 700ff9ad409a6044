//! Repeats submissions on behalf of Trino's clients, which cannot repeat one under the same id.
//!
//! If every refused statement were tried again on a timer of its own, the tries would grow with the overload that
//! caused them. So statements queue for a bounded number of turns, and one that finds the queue full is turned away.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use holdfast_protocol::{ErrorCode, QueryError};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use super::{BACKOFF, GIVE_UP_AFTER, will_pass};

const MOST_QUEUED: usize = 2048;
/// A try that fails keeps its turn for a pause, and one that succeeds passes it on at once. So failed tries are few,
/// and the queue empties quickly once the trouble is over.
const TURNS: usize = 64;

/// One queue for each user and kind of trouble, so that a flood or a dead catalog holds up no other statements.
#[derive(Default)]
pub struct RetryQueues(Mutex<HashMap<(String, ErrorCode), Weak<Queue>>>);

struct Queue {
    places: Semaphore,
    turns: Semaphore,
}

/// The error of a statement that was tried only once, because too many others are waiting.
pub struct TurnedAway(pub QueryError);

impl RetryQueues {
    /// Tries until the outcome is not trouble that will pass, the client hangs up, or [`GIVE_UP_AFTER`] has passed.
    pub async fn insist<T, F: Future<Output = Result<T, QueryError>>>(
        &self,
        user: &str,
        hung_up: &CancellationToken,
        attempt: impl Fn() -> F,
    ) -> Result<Result<T, QueryError>, TurnedAway> {
        let (deadline, mut pauses) = (Instant::now() + GIVE_UP_AFTER, BACKOFF.pauses());
        let goes_on = |error: &QueryError| will_pass(error) && Instant::now() < deadline && !hung_up.is_cancelled();
        let mut error = match attempt().await {
            Err(error) if goes_on(&error) => error,
            outcome => return Ok(outcome),
        };
        let queue = self.queue(user, error.code);
        let Ok(_place) = queue.places.try_acquire() else { return Err(TurnedAway(error)) };
        sleep(pauses.draw()).await;
        while let Some(Ok(_turn)) = hung_up.run_until_cancelled(timeout_at(deadline, queue.turns.acquire())).await {
            error = match attempt().await {
                Err(error) if goes_on(&error) => error,
                outcome => return Ok(outcome),
            };
            sleep(pauses.draw()).await;
        }
        Ok(Err(error))
    }

    fn queue(&self, user: &str, trouble: ErrorCode) -> Arc<Queue> {
        let (mut queues, key) = (self.0.lock(), (user.to_owned(), trouble));
        queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Queue { places: Semaphore::new(MOST_QUEUED), turns: Semaphore::new(TURNS) });
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(key, Arc::downgrade(&queue));
            queue
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::StreamExt;
    use futures::stream::FuturesUnordered;

    use super::*;

    #[tokio::test]
    async fn a_flood_takes_turns_and_only_its_own_excess_is_turned_away() {
        let (queues, hung_up) = (RetryQueues::default(), CancellationToken::new());
        let (repeating, most_repeating) = (Cell::new(0), Cell::new(0));
        let submit = async |user: &'static str| {
            let was_refused = Cell::new(false);
            let attempt = || async {
                if !was_refused.replace(true) {
                    return Err(QueryError::new(ErrorCode::Overloaded, "full"));
                }
                // Each user has turns of their own, so only the flood's are counted.
                if user != "bi" {
                    return Ok(());
                }
                repeating.update(|count| count + 1);
                most_repeating.update(|most| repeating.get().max(most));
                sleep(std::time::Duration::from_millis(20)).await;
                repeating.update(|count| count - 1);
                Ok(())
            };
            (user, queues.insist(user, &hung_up, attempt).await.ok())
        };
        let users = std::iter::repeat_n("bi", MOST_QUEUED + 100).chain(["ann"]);
        let outcomes: Vec<_> = FuturesUnordered::from_iter(users.map(submit)).collect().await;
        let count = |wanted| outcomes.iter().filter(|outcome| **outcome == wanted).count();
        assert_eq!([("bi", Some(Ok(()))), ("bi", None), ("ann", Some(Ok(())))].map(count), [MOST_QUEUED, 100, 1]);
        assert!(most_repeating.get() <= TURNS);
    }
}
