//! Makes calls to a catalog or a bucket wait for a place in a [`Window`].
//!
//! A call has the priority of the future that makes it. Planning runs as new work, and so goes after commits and after
//! the renewal of a running query's credentials. Within new work, users take turns.

use std::collections::{HashMap, VecDeque};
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
    static SUBMITTER: Submitter;
}

/// The user whose statement is being planned, or `None` for accepted work.
pub type Submitter = Option<Arc<str>>;

pub fn with_submitter<F: Future>(submitter: Submitter, work: F) -> impl Future<Output = F::Output> {
    SUBMITTER.scope(submitter, work)
}

pub(crate) fn current_submitter() -> Submitter {
    SUBMITTER.try_with(Clone::clone).ok().flatten()
}

#[derive(Clone, Debug)]
pub struct Throttle {
    window: Arc<Mutex<Window<Call>>>,
    new_work: Arc<Mutex<RoundRobin>>,
}

#[derive(Debug)]
enum Call {
    Accepted(Waiter),
    /// One of the calls that wait in there. Which one is decided when it gets its place.
    New(Arc<Mutex<RoundRobin>>),
}

#[derive(Debug, Default)]
struct RoundRobin {
    order: VecDeque<Arc<str>>,
    waiters: HashMap<Arc<str>, VecDeque<Waiter>>,
}

impl RoundRobin {
    fn push(&mut self, user: Arc<str>, waiter: Waiter) {
        let own = self.waiters.entry(user.clone()).or_default();
        self.order.extend(own.is_empty().then_some(user));
        own.push_back(waiter);
    }

    fn pop(&mut self) -> Option<Waiter> {
        let user = self.order.pop_front()?;
        let own = self.waiters.get_mut(&user)?;
        let waiter = own.pop_front();
        match own.is_empty() {
            true => drop(self.waiters.remove(&user)),
            false => self.order.push_back(user),
        }
        waiter
    }
}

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

impl holdfast_retry::Batch<Call> for Next {
    fn offer(&mut self, call: Call) -> Option<Call> {
        let waiter = match call {
            _ if self.0.is_some() => return Some(call),
            Call::Accepted(waiter) => Some(waiter),
            Call::New(waiting) => waiting.lock().pop(),
        };
        self.0 = waiter.filter(|waiter| !waiter.is_closed());
        None
    }

    fn is_empty(&self) -> bool {
        self.0.is_none()
    }
}

impl Throttle {
    /// The number of calls that may be under way adapts within `bounds`.
    pub fn new(bounds: RangeInclusive<usize>) -> Self {
        Self { window: Arc::new(Mutex::new(Window::new(bounds))), new_work: Arc::default() }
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
        shielded(|| self.push(waiter))
            .map_err(|_| QueryError::new(ErrorCode::Overloaded, "too many reads of tables' metadata are waiting"))?;
        loop {
            self.admit();
            if let Ok(place) = tokio::time::timeout(RECHECK_EVERY, &mut place).await {
                return place.map_err(internal);
            }
        }
    }

    fn push(&self, waiter: Waiter) -> std::result::Result<(), Call> {
        let (mut window, now) = (self.window.lock(), Instant::now());
        let Some(user) = current_submitter() else {
            return window.push(Call::Accepted(waiter), Priority::Accepted, now);
        };
        window.push(Call::New(self.new_work.clone()), Priority::New, now)?;
        self.new_work.lock().push(user, waiter);
        Ok(())
    }

    fn admit(&self) {
        let next = || shielded(|| self.window.lock().poll(Instant::now()));
        while let Some((Next(Some(waiter)), permit)) = next() {
            let _ = waiter.send(Place { throttle: self.clone(), permit: Some(permit), was_answered: false });
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(permit) = self.permit.take() {
            self.throttle.window.lock().finish(permit, self.was_answered, Instant::now());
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
        let of = |user: &str, name| with_submitter(Some(user.into()), call(name));
        let release = async { drop(hanging) }.map(Ok);
        tokio::try_join!(of("mal", '1'), of("mal", '2'), of("mal", '3'), of("bob", 'b'), call('a'), release).unwrap();
        assert_eq!(order.lock().as_str(), "a1b23");
    }
}
