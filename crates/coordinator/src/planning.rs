//! Runs the planner on threads of its own, so that a huge query stalls neither the scheduler nor the network.
//!
//! A statement keeps its thread while it waits for a catalog. So each set of catalogs is a *bulkhead* with threads of its
//! own, and one that is down holds up only the statements that name it. A statement begins in that of no catalog, and
//! moves as it comes upon them. If it finds no thread free there, it waits as mere text and is planned anew.
//! There are too many sets for all to have threads, so those of several catalogs share half of them.

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;
use std::sync::{Arc, Weak};

use holdfast_net::MAX_BODY_BYTES;
use holdfast_protocol::{ErrorCode, QueryError};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// Plans are walked, and dropped, recursively. Only the pages that a deep plan touches cost memory.
const STACK_BYTES: usize = 256 << 20;
/// Long SQL takes several permits of the queue, so that the queue's memory is bounded too.
const SQL_BYTES_PER_PERMIT: usize = 256 << 10;
const PERMITS_OF_LONGEST: usize = 1 + MAX_BODY_BYTES / SQL_BYTES_PER_PERMIT;

type CatalogSet = BTreeSet<String>;

pub struct Planning {
    /// Only its pool of blocking threads is used.
    threads: Option<Runtime>,
    /// For those that are being planned too. A statement that has had to wait for one catalog's bulkhead is in that
    /// catalog's queue, and one that has for several in `Queue::Several`.
    queues: InUse<Queue, Places>,
    queue_length: usize,
    /// Of all bulkheads together.
    all_threads: Arc<Places>,
    bulkheads: Arc<Bulkheads>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Queue {
    New,
    Of(String),
    Several,
}

struct Bulkheads {
    threads_each: usize,
    in_use: InUse<CatalogSet, Places>,
    /// Of all sets of several catalogs together.
    for_several: Arc<Places>,
}

/// In a bulkhead, and among those `for_several` if it is one of them.
type Berth = (Place, Option<Place>);

/// Users take turns at them, and none gets more than a share.
struct Places {
    all: Arc<Semaphore>,
    share: usize,
    users: InUse<String, Account>,
}

/// Of one user.
struct Account {
    own: Arc<Semaphore>,
    /// Held by the one of the user's statements that waits among other users'.
    turn: tokio::sync::Mutex<()>,
}

struct Place {
    _permits: [OwnedSemaphorePermit; 2],
    _of: (Arc<Account>, Arc<Places>),
}

/// Values that last for as long as somebody holds them.
struct InUse<K, V>(Mutex<HashMap<K, Weak<V>>>);

/// Where a statement is being planned.
pub struct Seat {
    bulkheads: Arc<Bulkheads>,
    user: String,
    /// The catalogs that it has come upon, and its place in their bulkhead.
    at: Mutex<(CatalogSet, Option<Berth>)>,
    lost: Notify,
}

impl<K: Clone + Eq + Hash, V> InUse<K, V> {
    fn new() -> Self {
        Self(Mutex::default())
    }

    fn get(&self, key: &K, make: impl FnOnce() -> V) -> Arc<V> {
        let mut values = self.0.lock();
        values.get(key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let value = Arc::new(make());
            values.retain(|_, value| value.strong_count() > 0);
            values.insert(key.clone(), Arc::downgrade(&value));
            value
        })
    }
}

impl Places {
    fn new(all: usize, least_share: usize) -> Self {
        Self { all: Arc::new(Semaphore::new(all)), share: (all * 3 / 4).max(least_share), users: InUse::new() }
    }

    fn account(&self, user: &str) -> Arc<Account> {
        self.users.get(&user.into(), || Account { own: Arc::new(Semaphore::new(self.share)), turn: Default::default() })
    }

    fn try_take(self: Arc<Self>, user: &str, permits: u32) -> Option<Place> {
        let account = self.account(user);
        let take = |from: &Arc<Semaphore>| from.clone().try_acquire_many_owned(permits).ok();
        Some(Place { _permits: [take(&account.own)?, take(&self.all)?], _of: (account, self) })
    }

    async fn take(self: Arc<Self>, user: &str) -> Place {
        let account = self.account(user);
        let take = async |from: Arc<Semaphore>| from.acquire_owned().await.expect("it is never closed");
        let permits = {
            let _turn = account.turn.lock().await;
            [take(account.own.clone()).await, take(self.all.clone()).await]
        };
        Place { _permits: permits, _of: (account, self) }
    }
}

impl Bulkheads {
    fn of(&self, catalogs: &CatalogSet) -> Arc<Places> {
        self.in_use.get(catalogs, || Places::new(self.threads_each, 1))
    }

    async fn enter(&self, catalogs: &CatalogSet, user: &str) -> Berth {
        let own = self.of(catalogs).take(user).await;
        (own, if catalogs.len() > 1 { Some(self.for_several.clone().take(user).await) } else { None })
    }

    fn try_move(&self, (_left, mut shared): Berth, catalogs: &CatalogSet, user: &str) -> Option<Berth> {
        if catalogs.len() > 1 && shared.is_none() {
            shared = Some(self.for_several.clone().try_take(user, 1)?);
        }
        Some((self.of(catalogs).try_take(user, 1)?, shared))
    }
}

impl Seat {
    /// Before anything is asked of a catalog. It never returns if the statement has to be planned anew.
    pub async fn reach(&self, catalog: &str) {
        let is_seated = {
            let (catalogs, place) = &mut *self.at.lock();
            if catalogs.insert(catalog.into()) {
                *place = place.take().and_then(|from| self.bulkheads.try_move(from, catalogs, &self.user));
            }
            place.is_some()
        };
        if !is_seated {
            self.lost.notify_one();
            std::future::pending().await
        }
    }
}

impl Planning {
    /// Each bulkhead has `threads`, and there are enough for so many `bulkheads` to be full at once.
    pub fn new(threads: usize, bulkheads: usize, queue: usize) -> std::io::Result<Self> {
        let pool = Builder::new_current_thread()
            .max_blocking_threads(threads * bulkheads)
            .thread_stack_size(STACK_BYTES)
            .thread_name("planning")
            .build()?;
        Ok(Self {
            threads: Some(pool),
            queues: InUse::new(),
            queue_length: threads + queue.max(PERMITS_OF_LONGEST),
            all_threads: Arc::new(Places::new(threads * bulkheads, 1)),
            bulkheads: Arc::new(Bulkheads {
                threads_each: threads,
                in_use: InUse::new(),
                for_several: Arc::new(Places::new(threads * bulkheads / 2, 1)),
            }),
        })
    }

    /// Runs `work` on one thread from start to end. Its I/O is driven by the caller's runtime. It may be dropped at a
    /// [`Seat::reach`] and made again, once for each catalog.
    pub async fn run<T: Send + 'static, F: Future<Output = Result<T, QueryError>> + Send + 'static>(
        &self,
        user: &str,
        sql_bytes: usize,
        work: impl Fn(Arc<Seat>) -> F,
    ) -> Result<T, QueryError> {
        let mut catalogs = CatalogSet::new();
        loop {
            let _queued = self.queue_up(&catalogs, user, sql_bytes)?;
            let place = self.bulkheads.enter(&catalogs, user).await;
            let thread = self.all_threads.clone().take(user).await;
            let (bulkheads, at) = (self.bulkheads.clone(), Mutex::new((catalogs, Some(place))));
            let seat = Arc::new(Seat { bulkheads, user: user.into(), at, lost: Notify::new() });
            let (work, caller) = (work(seat.clone()), Handle::current());
            let try_once = move || {
                // Work that has been given up keeps its user's places for as long as it keeps the thread.
                let _until_the_end = thread;
                caller.block_on(async {
                    tokio::select! {
                        biased;
                        outcome = work => outcome.map(Ok),
                        () = seat.lost.notified() => Ok(Err(seat.at.lock().0.clone())),
                    }
                })
            };
            match self.run_accepted(try_once).await? {
                Ok(planned) => return Ok(planned),
                Err(more) => catalogs = more,
            }
        }
    }

    fn queue_up(&self, catalogs: &CatalogSet, user: &str, sql_bytes: usize) -> Result<Place, QueryError> {
        let queue = match catalogs.first() {
            None => Queue::New,
            Some(only) if catalogs.len() == 1 => Queue::Of(only.clone()),
            Some(_) => Queue::Several,
        };
        let places = self.queues.get(&queue, || Places::new(self.queue_length, PERMITS_OF_LONGEST));
        let full = || QueryError::new(ErrorCode::Overloaded, "too many queries are waiting to be planned");
        places.try_take(user, 1 + (sql_bytes / SQL_BYTES_PER_PERMIT) as u32).ok_or_else(full)
    }

    /// For a query that has been accepted, and so is never refused.
    pub async fn run_accepted<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, QueryError> + Send + 'static,
    ) -> Result<T, QueryError> {
        let threads = self.threads.as_ref().expect("only a drop takes them");
        threads.spawn_blocking(work).await.unwrap_or_else(|panic| Err(crashed(&panic))).map_err(for_good)
    }
}

impl Drop for Planning {
    fn drop(&mut self) {
        // A plain drop would wait for the threads, which an async task may not do.
        if let Some(threads) = self.threads.take() {
            threads.shutdown_background();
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
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_catalog_that_is_down_holds_up_only_the_statements_that_name_it() {
        let planning = Planning::new(1, 4, 100).unwrap();
        let (answers, asked) = (Arc::new(Semaphore::new(0)), Arc::new(AtomicUsize::new(0)));
        let plan = |catalogs: &'static [&str]| {
            let shared = (&answers, &asked);
            planning.run("ann", 0, move |seat| {
                let (answers, asked) = (shared.0.clone(), shared.1.clone());
                async move {
                    for catalog in catalogs {
                        seat.reach(catalog).await;
                        if *catalog == "down" {
                            asked.fetch_add(1, Relaxed);
                            drop(answers.acquire().await);
                        }
                    }
                    Ok(())
                }
            })
        };
        let stuck = join_all((0..20).flat_map(|_| [plan(&["down"]), plan(&["up", "down"])]));
        let others = async {
            while asked.load(Relaxed) < 2 {
                tokio::task::yield_now().await;
            }
            assert_eq!(tokio::join!(plan(&["up"]), plan(&[])), (Ok(()), Ok(())));
            assert_eq!(asked.load(Relaxed), 2);
            answers.add_permits(1);
        };
        assert!(tokio::join!(stuck, others).0.iter().all(Result::is_ok));
    }

    #[tokio::test]
    async fn statements_for_a_catalog_that_is_down_fill_no_queue_but_its_own() {
        let (planning, answers) = (Arc::new(Planning::new(1, 4, 0).unwrap()), Arc::new(Semaphore::new(0)));
        let reached = Arc::new(Semaphore::new(0));
        for user in ["ann", "bob"].into_iter().cycle().take(2 * PERMITS_OF_LONGEST) {
            let (planning, answers, told) = (planning.clone(), answers.clone(), reached.clone());
            let stuck = tokio::spawn(async move {
                let ask = |seat: Arc<Seat>| {
                    let (answers, told) = (answers.clone(), told.clone());
                    async move {
                        told.add_permits(1);
                        seat.reach("down").await;
                        drop(answers.acquire().await);
                        Ok(())
                    }
                };
                planning.run(user, 0, ask).await
            });
            tokio::select! {
                _ = stuck => {}
                permit = reached.acquire() => permit.unwrap().forget(),
            }
        }
        let planned = planning.run("eve", 0, async |_| Ok(())).await;
        answers.close();
        assert_eq!(planned, Ok(()));
    }

    /// Whether a statement that names `catalogs` is planned while others join many with one that is down.
    async fn is_planned_beside_stuck_joins(catalogs: &[&'static str]) -> bool {
        let (planning, asked) = (Planning::new(1, 8, 100).unwrap(), Arc::new(AtomicUsize::new(0)));
        let answers = Arc::new(Semaphore::new(0));
        let plan = |catalogs: Vec<&'static str>| {
            let shared = (&answers, &asked);
            planning.run("ann", 0, move |seat| {
                let (answers, asked, catalogs) = (shared.0.clone(), shared.1.clone(), catalogs.clone());
                async move {
                    for catalog in catalogs {
                        seat.reach(catalog).await;
                        if catalog == "down" {
                            asked.fetch_add(1, Relaxed);
                            drop(answers.acquire().await);
                        }
                    }
                    Ok(())
                }
            })
        };
        let stuck = join_all(["a", "b", "c", "d", "e", "f", "g", "h"].map(|other| plan(vec![other, "down"])));
        let other = async {
            while asked.load(Relaxed) < 3 {
                tokio::task::yield_now().await;
            }
            // Any others that can get as far have time to.
            tokio::time::sleep(Duration::from_millis(300)).await;
            let is_planned = tokio::time::timeout(Duration::from_secs(60), plan(catalogs.to_vec())).await.is_ok();
            answers.add_permits(1);
            is_planned
        };
        tokio::join!(stuck, other).1
    }

    #[tokio::test]
    async fn joins_with_a_catalog_that_is_down_hold_up_no_statement_of_one_catalog_or_none() {
        for catalogs in [&[][..], &["a"]] {
            assert!(is_planned_beside_stuck_joins(catalogs).await);
        }
    }
}
