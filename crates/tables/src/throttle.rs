//! Makes calls to a catalog or a bucket wait for a place in a [`Window`].
//!
//! A call has the priority of the future that makes it. Planning runs as new work, and so goes after commits and after
//! the renewal of a running query's credentials.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use holdfast_interrupt::shielded;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_retry::{Permit, Priority, Window};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::error::{Result, internal};

/// The window lets more calls pass once those under way are overdue, and no event tells of that.
const RECHECK_EVERY: Duration = Duration::from_millis(500);

tokio::task_local! {
    static PRIORITY: Priority;
}

pub fn with_priority<F: Future>(priority: Priority, work: F) -> impl Future<Output = F::Output> {
    PRIORITY.scope(priority, work)
}

pub(crate) fn current_priority() -> Priority {
    PRIORITY.try_with(|priority| *priority).unwrap_or(Priority::Accepted)
}

#[derive(Clone, Debug)]
pub struct Throttle(Arc<Mutex<Window<Waiter>>>);

type Waiter = oneshot::Sender<Place>;

/// A call's place in the window, which goes to the next call when this is dropped.
#[derive(Debug)]
struct Place {
    throttle: Throttle,
    permit: Option<Permit>,
    was_answered: bool,
}

/// The next call whose caller still waits.
#[derive(Default)]
struct Next(Option<Waiter>);

impl holdfast_retry::Batch<Waiter> for Next {
    fn offer(&mut self, waiter: Waiter) -> Option<Waiter> {
        if waiter.is_closed() { None } else { self.0.offer(waiter) }
    }

    fn is_empty(&self) -> bool {
        self.0.is_none()
    }
}

impl Throttle {
    /// The number of calls that may be under way adapts within `bounds`.
    pub fn new(bounds: RangeInclusive<usize>) -> Self {
        Self(Arc::new(Mutex::new(Window::new(bounds))))
    }

    /// `call` must not wait for another call of the same throttle.
    pub async fn run<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let mut place = self.enter().await?;
        let outcome = call.await;
        place.was_answered = !outcome.as_ref().is_err_and(|error| error.code.retryable());
        outcome
    }

    async fn enter(&self) -> Result<Place> {
        let (waiter, mut place) = oneshot::channel();
        shielded(|| self.0.lock().push(waiter, current_priority(), Instant::now()))
            .map_err(|_| QueryError::new(ErrorCode::Overloaded, "too many reads of tables' metadata are waiting"))?;
        loop {
            self.admit();
            if let Ok(place) = tokio::time::timeout(RECHECK_EVERY, &mut place).await {
                return place.map_err(internal);
            }
        }
    }

    fn admit(&self) {
        let next = || shielded(|| self.0.lock().poll(Instant::now()));
        while let Some((Next(Some(waiter)), permit)) = next() {
            let _ = waiter.send(Place { throttle: self.clone(), permit: Some(permit), was_answered: false });
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(permit) = self.permit.take() {
            self.throttle.0.lock().finish(permit, self.was_answered, Instant::now());
            self.throttle.admit();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn accepted_work_passes_new_work_and_a_caller_that_leaves_frees_its_place() {
        let (throttle, order) = (Throttle::new(1..=1), Mutex::new(String::new()));
        let call = |name| {
            throttle.run(futures::future::lazy({
                let order = &order;
                move |_| {
                    order.lock().push(name);
                    Ok(())
                }
            }))
        };
        let mut hanging = Box::pin(throttle.run(std::future::pending::<Result<()>>()));
        assert!(hanging.as_mut().now_or_never().is_none());
        assert!(call('x').now_or_never().is_none());
        let outcomes = tokio::join!(with_priority(Priority::New, call('n')), call('a'), async { drop(hanging) });
        assert_eq!((outcomes, order.lock().as_str()), ((Ok(()), Ok(()), ()), "an"));
    }
}
