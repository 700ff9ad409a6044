//! Runs the planner on threads of its own, so that a huge query stalls neither the scheduler nor the network.
//!
//! A statement is a future, and has a thread only for a *step*, which is one poll. While it waits for a catalog or the
//! store, it holds its memory and a place in a queue. Each catalog has its own queue, so one that is down holds up
//! only the statements that name it.

mod places;

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use holdfast_catalog::with_submitter;
use holdfast_net::MAX_BODY_BYTES;
use holdfast_protocol::{ErrorCode, QueryError};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;

use self::places::{InUse, Place, Places};
use crate::being_planned::{FLOOR_BYTES, Listed};

/// Plans are walked, and dropped, recursively. Only the pages that a deep plan touches cost memory.
const STACK_BYTES: usize = 256 << 20;
/// Long SQL takes several permits of the queue, so that the queue's memory is bounded too.
const BYTES_PER_PERMIT: usize = 256 << 10;
const PERMITS_OF_LONGEST: usize = 1 + MAX_BODY_BYTES / BYTES_PER_PERMIT;

pub struct Planning {
    /// Only its pool of blocking threads is used.
    pool: Option<Runtime>,
    threads: Arc<Places>,
    queues: Arc<Queues>,
    /// The memory of statements between their steps. `BeingPlanned` lets each have a floor whatever others hold, and
    /// this bounds the sum of those floors.
    floors: Arc<Places>,
}

/// They count the statements that are being planned too.
struct Queues {
    length: usize,
    in_use: InUse<Queue, Places>,
}

/// By the catalogs that a statement has come upon so far.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Queue {
    New,
    Of(String),
    Several,
}

/// A statement's place in a queue.
pub struct Seat {
    queues: Arc<Queues>,
    user: String,
    permits: u32,
    at: Mutex<(Queue, Place)>,
}

/// A statement between two steps. If it is given up, it is dropped on a planning thread, for the size of its stack.
struct Suspended<T: 'static> {
    work: Option<BoxFuture<'static, T>>,
    pool: Handle,
    caller: Handle,
}

#[derive(Default)]
struct Wakeup(Notify);

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl<T> Suspended<T> {
    fn step(&mut self, waker: &Waker) -> Poll<T> {
        let _runtime = self.caller.enter();
        let mut work = self.work.take().expect("no step follows the last");
        let outcome = work.as_mut().poll(&mut Context::from_waker(waker));
        self.work = outcome.is_pending().then_some(work);
        outcome
    }
}

impl<T> Drop for Suspended<T> {
    fn drop(&mut self) {
        if let Some(work) = self.work.take() {
            let caller = self.caller.clone();
            self.pool.spawn_blocking(move || {
                let _runtime = caller.enter();
                drop(work);
            });
        }
    }
}

impl Queues {
    fn enter(&self, queue: Queue, user: &str, permits: u32) -> Result<(Queue, Place), QueryError> {
        let places = self.in_use.get(&queue, || Places::new(self.length, PERMITS_OF_LONGEST));
        let full = || QueryError::new(ErrorCode::Overloaded, "too many queries are waiting to be planned");
        Ok((queue, places.try_take(user, permits).ok_or_else(full)?))
    }
}

impl Seat {
    /// Moves to the catalog's queue, before anything is asked of it. It fails if that is full.
    pub fn reach(&self, catalog: &str) -> Result<(), QueryError> {
        let mut at = self.at.lock();
        let queue = match &at.0 {
            Queue::New => Queue::Of(catalog.into()),
            Queue::Of(other) if other != catalog => Queue::Several,
            Queue::Of(_) | Queue::Several => return Ok(()),
        };
        *at = self.queues.enter(queue, &self.user, self.permits)?;
        Ok(())
    }
}

impl Planning {
    /// The floors of the statements that wait may add up to `floor_bytes`, and to one for each thread at least.
    pub fn new(threads: usize, queue: usize, floor_bytes: usize) -> std::io::Result<Self> {
        let pool = Builder::new_current_thread()
            .max_blocking_threads(threads)
            .thread_stack_size(STACK_BYTES)
            .thread_name("planning")
            .build()?;
        let floors = floor_bytes.max(threads * FLOOR_BYTES) / BYTES_PER_PERMIT;
        Ok(Self {
            pool: Some(pool),
            threads: Arc::new(Places::new(threads, 1)),
            queues: Arc::new(Queues { length: threads + queue.max(PERMITS_OF_LONGEST), in_use: InUse::new() }),
            floors: Arc::new(Places::new(floors, FLOOR_BYTES / BYTES_PER_PERMIT)),
        })
    }

    /// Runs a submission's `work` step by step, as the job `listed`. Its I/O is driven by the caller's runtime.
    pub async fn run<T: Send + 'static, F: Future<Output = Result<T, QueryError>> + Send + 'static>(
        &self,
        listed: &Arc<Listed>,
        user: &str,
        sql_bytes: usize,
        work: impl FnOnce(Arc<Seat>) -> F,
    ) -> Result<T, QueryError> {
        let permits = 1 + (sql_bytes / BYTES_PER_PERMIT) as u32;
        let at = Mutex::new(self.queues.enter(Queue::New, user, permits)?);
        let seat = Arc::new(Seat { queues: self.queues.clone(), user: user.into(), permits, at });
        let (job, work) = (listed.clone(), Box::pin(work(seat.clone())));
        let work = Box::pin(with_submitter(Some(user.into()), async move { job.run(work).await }));
        let mut statement =
            Suspended { work: Some(work), pool: self.pool().handle().clone(), caller: Handle::current() };
        let (wakeup, mut floor) = (Arc::new(Wakeup::default()), None);
        loop {
            let thread = listed.wait_for_thread(self.threads.clone().take(user, floor.is_none())).await;
            let waker = Waker::from(wakeup.clone());
            let step = move || {
                // Work that has been given up keeps its user's place for as long as it keeps the thread.
                let _until_the_end = thread;
                Ok((statement.step(&waker)?, statement))
            };
            statement = match self.run_accepted(step).await? {
                (Poll::Ready(planned), _) => return Ok(planned),
                (Poll::Pending, statement) => statement,
            };
            drop(floor.take());
            floor = Some(self.take_floor(user, listed.held_bytes())?);
            wakeup.0.notified().await;
        }
    }

    /// A small statement takes no permit, and so is never refused for what others hold.
    fn take_floor(&self, user: &str, held_bytes: usize) -> Result<Place, QueryError> {
        let full = || QueryError::new(ErrorCode::Overloaded, "too many large queries are being planned");
        self.floors.clone().try_take(user, (held_bytes.min(FLOOR_BYTES) / BYTES_PER_PERMIT) as u32).ok_or_else(full)
    }

    /// For a query that has been accepted, and so is never refused.
    pub async fn run_accepted<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, QueryError> + Send + 'static,
    ) -> Result<T, QueryError> {
        self.pool().spawn_blocking(work).await.unwrap_or_else(|panic| Err(crashed(&panic))).map_err(for_good)
    }

    fn pool(&self) -> &Runtime {
        self.pool.as_ref().expect("only a drop takes it")
    }
}

impl Drop for Planning {
    fn drop(&mut self) {
        // A plain drop would wait for the threads, which an async task may not do.
        if let Some(pool) = self.pool.take() {
            pool.shutdown_background();
        }
    }
}

pub fn crashed(panic: &tokio::task::JoinError) -> QueryError {
    QueryError::new(ErrorCode::Internal, panic.to_string())
}

/// The same text would meet the same bug again, so a client must not be told to repeat it.
fn for_good(error: QueryError) -> QueryError {
    match error.code {
        ErrorCode::Internal => QueryError { code: ErrorCode::PlanningFailed, ..error },
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use tokio::sync::oneshot;
    use tokio::task::JoinHandle;

    use super::*;
    use crate::being_planned::BeingPlanned;

    async fn plan<F: Future<Output = Result<(), QueryError>> + Send + 'static>(
        planning: Arc<Planning>,
        user: &str,
        catalogs: &'static [&str],
        then: F,
    ) -> Result<(), ErrorCode> {
        let listed = Arc::new(BeingPlanned::new(usize::MAX).list(&"q".parse().unwrap(), Some(user)));
        let work = async move |seat: Arc<Seat>| {
            catalogs.iter().try_for_each(|catalog| seat.reach(catalog))?;
            then.await
        };
        planning.run(&listed, user, 0, work).await.map_err(|error| error.code)
    }

    /// Returns once the statement waits for ever, holding what `make` gave, or has been refused.
    async fn get_stuck<T: Send + 'static>(
        planning: &Arc<Planning>,
        catalogs: &'static [&str],
        make: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<Result<(), ErrorCode>> {
        let (waits, is_waiting) = oneshot::channel();
        let stuck = tokio::spawn(plan(planning.clone(), "ann", catalogs, async {
            let _held = (black_box(make()), waits.send(()));
            std::future::pending().await
        }));
        let _ = is_waiting.await;
        stuck
    }

    #[tokio::test]
    async fn statements_for_a_catalog_that_is_down_hold_no_thread_and_fill_no_queue_but_its_own() {
        let planning = Arc::new(Planning::new(1, 100, 0).unwrap());
        for catalogs in [[&["down"][..]; 100].as_slice(), &[&["a", "down"][..]; 20]].concat() {
            get_stuck(&planning, catalogs, || ()).await;
        }
        let outcome = |catalogs| plan(planning.clone(), "ann", catalogs, async { Ok(()) });
        assert_eq!(outcome(&["down"]).await, Err(ErrorCode::Overloaded));
        for catalogs in [&[][..], &["a"], &["a", "b"]] {
            assert_eq!(outcome(catalogs).await, Ok(()));
        }
    }

    #[tokio::test]
    async fn the_memory_of_waiting_statements_is_bounded_but_a_small_one_is_spared() {
        let planning = Arc::new(Planning::new(1, 100, 0).unwrap());
        let large = || {
            let charge = holdfast_interrupt::Charge::here();
            charge.set(FLOOR_BYTES);
            charge
        };
        let (first, second) = (get_stuck(&planning, &[], large).await, get_stuck(&planning, &[], large).await);
        let refused = futures::future::select(first, second).await.factor_first().0;
        assert_eq!(refused.unwrap(), Err(ErrorCode::Overloaded));
        let small = async {
            tokio::task::yield_now().await;
            Ok(())
        };
        assert_eq!(plan(planning, "ann", &[], small).await, Ok(()));
    }

    #[tokio::test]
    async fn a_statement_that_is_given_up_is_dropped_on_a_planning_thread() {
        struct Witness(Option<oneshot::Sender<std::thread::Thread>>);
        impl Drop for Witness {
            fn drop(&mut self) {
                self.0.take().unwrap().send(std::thread::current()).unwrap();
            }
        }
        let (planning, (tell, dropped_on)) = (Arc::new(Planning::new(1, 0, 0).unwrap()), oneshot::channel());
        get_stuck(&planning, &[], || Witness(Some(tell))).await.abort();
        assert_eq!(dropped_on.await.unwrap().name(), Some("planning"));
    }
}
