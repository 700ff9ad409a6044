//! The queries that this coordinator is planning just now. Each stops on a cancel. All that is done for a submission
//! is also under one deadline, and one budget of memory that all submissions share.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use holdfast_catalog::Deletion;
use holdfast_interrupt::{Budget, Interrupted, Scope};
use holdfast_protocol::{ErrorCode, QueryError, QueryId};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::in_use::{Silences, Unreached};

/// Of waiting for a thread, and of computing without a break. Waiting for a catalog does not count, and nor do the short
/// steps between its answers.
const MAX_SECONDS: u32 = 30;
/// The part of that for waiting. Otherwise, behind a long queue, each would get its thread too late to finish.
const MAX_WAITED_SECONDS: u32 = 20;
/// Ample for an ordinary query, which is never refused for what others hold.
pub const FLOOR_BYTES: usize = 16 << 20;

/// How long a deletion waits for the submissions that are being planned, before it overtakes them.
const HEAD_START: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct BeingPlanned {
    jobs: Arc<Mutex<HashMap<QueryId, Vec<Arc<Job>>>>>,
    memory: Arc<Memory>,
    pub unreached: Unreached,
    pub silences: Silences,
}

/// Of all submissions.
struct Memory {
    limit_bytes: usize,
    submissions: AtomicU64,
    /// What each holds, in the order of their arrival.
    held_bytes: Mutex<BTreeMap<u64, usize>>,
}

/// One submission's part of it.
struct Part {
    memory: Arc<Memory>,
    number: u64,
}

impl Part {
    /// The oldest large one is never refused for what others hold, or all of a crowd could be.
    fn allows(&self, own_bytes: usize) -> bool {
        let (mut held, limit) = (self.memory.held_bytes.lock(), self.memory.limit_bytes);
        held.insert(self.number, own_bytes);
        let is_oldest = || held.range(..self.number).all(|(_, bytes)| *bytes <= FLOOR_BYTES);
        let fits = || held.values().copied().fold(0, usize::saturating_add) <= limit;
        let is_allowed = own_bytes <= FLOOR_BYTES || (own_bytes <= limit && (is_oldest() || fits()));
        if !is_allowed {
            held.remove(&self.number);
        }
        is_allowed
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        self.memory.held_bytes.lock().remove(&self.number);
    }
}

struct Job {
    query: QueryId,
    /// Of a query that is not accepted yet.
    submitter: Option<String>,
    /// Stops it while it computes.
    scope: Arc<Scope>,
    /// And while it waits.
    stopped: CancellationToken,
    /// How often a step has begun or ended, so it is odd during one.
    steps: AtomicU64,
    waits_for_thread: AtomicBool,
    /// The deletions that have not waited for it. `None` once it is being accepted, when they must.
    overtaken_by: Mutex<Option<Vec<Arc<Deletion>>>>,
}

/// The job is listed until this is dropped.
pub struct Listed {
    all: BeingPlanned,
    job: Arc<Job>,
}

impl BeingPlanned {
    pub fn new(limit_bytes: usize) -> Self {
        let memory = Memory { limit_bytes, submissions: AtomicU64::new(0), held_bytes: Mutex::default() };
        Self {
            jobs: Arc::default(),
            memory: Arc::new(memory),
            unreached: Unreached::default(),
            silences: Silences::default(),
        }
    }

    fn part_of_memory(&self) -> Arc<Budget> {
        let part = Part { memory: self.memory.clone(), number: self.memory.submissions.fetch_add(1, Relaxed) };
        Budget::new(move |demand| part.allows(demand.own_bytes))
    }

    pub fn list(&self, query: &QueryId, submitter: Option<&str>) -> Listed {
        // A query that has been accepted never fails for what others hold.
        let alone = || Budget::fixed(0, self.memory.limit_bytes.max(FLOOR_BYTES), usize::MAX);
        let scope = Scope::shared(if submitter.is_some() { self.part_of_memory() } else { alone() });
        let (submitter, stopped) = (submitter.map(Into::into), CancellationToken::new());
        let (steps, waits_for_thread) = Default::default();
        let overtaken_by = Mutex::new(Some(Vec::new()));
        let job =
            Arc::new(Job { query: query.clone(), submitter, scope, stopped, steps, waits_for_thread, overtaken_by });
        self.jobs.lock().entry(query.clone()).or_default().push(job.clone());
        Listed { all: self.clone(), job }
    }

    /// Returns once each submission that is under way now has been accepted or refused, or is sure to learn of the deletion
    /// before it is accepted. A peer of an earlier release names none, and so waits for all.
    pub async fn await_submissions(&self, mut deletion: Option<Arc<Deletion>>) {
        let weakly = |job: &Arc<Job>| job.submitter.is_some().then(|| Arc::downgrade(job));
        let (mut jobs, began) =
            (Vec::from_iter(self.jobs.lock().values().flatten().filter_map(weakly)), Instant::now());
        while jobs.iter().any(|job| job.strong_count() > 0) {
            if let Some(deletion) = deletion.take_if(|_| began.elapsed() > HEAD_START) {
                jobs.retain(|job| job.upgrade().is_some_and(|job| !job.overtake(&deletion)));
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// Stops the planning of a query's next stages.
    pub fn stop_steps(&self, query: &QueryId) {
        self.stop(query, |job| job.submitter.is_none());
    }

    /// Stops the planning of a query that is not accepted yet, if its submitter passes the test.
    pub fn stop_submission(&self, query: &QueryId, may_stop: impl Fn(&str) -> bool) {
        self.stop(query, |job| job.submitter.as_deref().is_some_and(&may_stop));
    }

    fn stop(&self, query: &QueryId, pick: impl Fn(&Job) -> bool) {
        self.jobs.lock().get(query).into_iter().flatten().filter(|job| pick(job)).for_each(|job| job.stop());
    }

    fn refusal(&self, why: Interrupted) -> QueryError {
        match why {
            Interrupted::Cancelled => cancelled(),
            Interrupted::OutOfMemory(demand) if demand.own_bytes > self.memory.limit_bytes => {
                QueryError::new(ErrorCode::QueryTooComplex, "the query takes more than --planning-memory to plan")
            }
            Interrupted::OutOfMemory(_) => {
                QueryError::new(ErrorCode::Overloaded, "too many large queries are being planned")
            }
        }
    }
}

impl Job {
    /// False if it is too late for that.
    fn overtake(&self, deletion: &Arc<Deletion>) -> bool {
        self.overtaken_by.lock().as_mut().map(|all| all.push(deletion.clone())).is_some()
    }

    fn stop(&self) {
        self.scope.cancel();
        self.stopped.cancel();
    }

    /// Counts second by second, so that a pause of the process uses up only one.
    async fn overdue(&self, second: Duration) -> QueryError {
        let (mut waited, mut computed) = (0, 0);
        while waited < MAX_WAITED_SECONDS && waited + computed < MAX_SECONDS {
            let before = self.steps.load(Relaxed);
            tokio::time::sleep(second).await;
            waited += u32::from(self.waits_for_thread.load(Relaxed));
            computed += u32::from(before % 2 == 1 && before == self.steps.load(Relaxed));
        }
        if waited > 0 {
            let message = format!("the query was not planned in time, having waited {waited} s for its turn");
            return QueryError::new(ErrorCode::Overloaded, message);
        }
        QueryError::new(ErrorCode::QueryTooComplex, format!("the query takes more than {MAX_SECONDS} s to plan"))
    }
}

impl Listed {
    /// Whether the submission's plan stands, given the deletions that have overtaken it. If so, later ones wait for it.
    pub fn confirm(&self, stands: impl FnOnce(&[Arc<Deletion>]) -> bool) -> bool {
        let mut overtaken_by = self.job.overtaken_by.lock();
        let stands = stands(overtaken_by.as_deref().unwrap_or_default());
        *overtaken_by = (!stands).then(Vec::new);
        stands
    }

    /// Fails once the job has been stopped.
    pub fn check(&self) -> Result<(), QueryError> {
        if self.job.stopped.is_cancelled() { Err(cancelled()) } else { Ok(()) }
    }

    pub fn compute<T>(&self, work: impl FnOnce() -> Result<T, QueryError>) -> Result<T, QueryError> {
        self.job.scope.run(work).unwrap_or_else(|why| Err(self.all.refusal(why)))
    }

    /// Ends when [`Self::run`] has been stopped, or has taken too long. Its thread may take longer to notice.
    pub fn given_up(&self) -> impl Future<Output = QueryError> + use<> {
        let job = self.job.clone();
        async move {
            let Some(overdue) = job.stopped.run_until_cancelled(job.overdue(Duration::from_secs(1))).await else {
                return cancelled();
            };
            job.stop();
            overdue
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.job.scope.held_bytes()
    }

    /// Counts the wait against the deadline.
    pub async fn wait_for_thread<T>(&self, thread: impl Future<Output = T>) -> T {
        let _waits = Raised::new(&self.job.waits_for_thread);
        thread.await
    }

    pub async fn run<T>(&self, work: impl Future<Output = Result<T, QueryError>>) -> Result<T, QueryError> {
        let mut work = pin!(work);
        let steps = std::future::poll_fn(|context| {
            self.job.steps.fetch_add(1, Relaxed);
            let step = self.job.scope.run(|| work.as_mut().poll(context));
            self.job.steps.fetch_add(1, Relaxed);
            step.unwrap_or_else(|why| Poll::Ready(Err(self.all.refusal(why))))
        });
        let outcome = self.job.stopped.run_until_cancelled(steps).await;
        outcome.unwrap_or_else(|| Err(cancelled()))
    }
}

/// A flag that is set until this is dropped.
struct Raised<'a>(&'a AtomicBool);

impl<'a> Raised<'a> {
    fn new(flag: &'a AtomicBool) -> Self {
        flag.store(true, Relaxed);
        Self(flag)
    }
}

impl Drop for Raised<'_> {
    fn drop(&mut self) {
        self.0.store(false, Relaxed);
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        if let Entry::Occupied(mut jobs) = self.all.jobs.lock().entry(self.job.query.clone()) {
            jobs.get_mut().retain(|job| !Arc::ptr_eq(job, &self.job));
            if jobs.get().is_empty() {
                jobs.remove();
            }
        }
    }
}

fn cancelled() -> QueryError {
    QueryError::new(ErrorCode::Cancelled, "the query was cancelled while it was being planned")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_a_crowd_that_outgrows_the_memory_the_oldest_goes_on() {
        let all = BeingPlanned::new(4 * FLOOR_BYTES);
        let [first, second, third] = [0, 1, 2].map(|number| Part { memory: all.memory.clone(), number });
        assert!(first.allows(2 * FLOOR_BYTES) && second.allows(2 * FLOOR_BYTES) && third.allows(FLOOR_BYTES));
        assert!(first.allows(3 * FLOOR_BYTES) && !second.allows(2 * FLOOR_BYTES + 1));
        assert!(!first.allows(4 * FLOOR_BYTES + 1));
    }

    #[tokio::test]
    async fn waiting_for_a_thread_uses_up_the_deadline_and_blames_no_query_but_waiting_for_a_catalog_does_not() {
        let listed = BeingPlanned::new(usize::MAX).list(&"q".parse().unwrap(), Some("ann"));
        let second = Duration::from_millis(1);
        let catalog = async {
            for _ in 0..3 * MAX_SECONDS {
                tokio::time::sleep(second).await;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            planned = listed.run(catalog) => planned.unwrap(),
            refusal = listed.job.overdue(second) => panic!("{refusal}"),
        }
        let refusal = listed.wait_for_thread(listed.job.overdue(second)).await;
        assert_eq!(refusal.code, ErrorCode::Overloaded);
        assert!(refusal.message.contains("waited 20 s"), "{refusal}");
    }

    #[tokio::test]
    async fn a_stop_reaches_only_the_job_that_it_names_whether_that_computes_or_waits() {
        let (all, query) = (BeingPlanned::new(usize::MAX), "q".parse().unwrap());
        let (step, submission) = (all.list(&query, None), all.list(&query, Some("ann")));
        let endless = std::thread::spawn(move || {
            step.compute::<()>(|| {
                loop {
                    holdfast_interrupt::check();
                }
            })
        });
        all.stop_submission(&query, |submitter| submitter == "bob");
        all.stop_steps(&query);
        assert_eq!(endless.join().unwrap().unwrap_err().code, ErrorCode::Cancelled);
        assert_eq!(submission.compute(|| Ok(1)), Ok(1));

        let stop = async { all.stop_submission(&query, |submitter| submitter == "ann") };
        let (outcome, ()) = tokio::join!(submission.run::<()>(std::future::pending()), stop);
        assert_eq!(outcome.unwrap_err().code, ErrorCode::Cancelled);
        drop(submission);
        assert!(all.jobs.lock().is_empty());
    }
}
