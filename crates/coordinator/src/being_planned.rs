//! The queries that this coordinator is planning just now, so that a cancel can stop that too.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use holdfast_interrupt::{Budget, Interrupted, Scope};
use holdfast_protocol::{ErrorCode, QueryError, QueryId};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

#[derive(Clone, Default)]
pub struct BeingPlanned(Arc<Mutex<Vec<Arc<Job>>>>);

struct Job {
    query: QueryId,
    /// Of a query that is not accepted yet.
    submitter: Option<String>,
    /// Stops it while it computes.
    scope: Scope,
    /// And while it waits.
    stopped: CancellationToken,
}

/// The job is listed until this is dropped.
pub struct Listed {
    all: BeingPlanned,
    job: Arc<Job>,
}

impl BeingPlanned {
    pub fn list(&self, query: &QueryId, submitter: Option<&str>) -> Listed {
        let (scope, submitter) = (Scope::new(Budget::new(|_| true)), submitter.map(Into::into));
        let job = Arc::new(Job { query: query.clone(), submitter, scope, stopped: CancellationToken::new() });
        self.0.lock().push(job.clone());
        Listed { all: self.clone(), job }
    }

    /// Stops the planning of a query's next stages.
    pub fn stop_steps(&self, query: &QueryId) {
        self.stop(|job| job.query == *query && job.submitter.is_none());
    }

    /// Stops the planning of a query that is not accepted yet, if its submitter passes the test.
    pub fn stop_submission(&self, query: &QueryId, may_stop: impl Fn(&str) -> bool) {
        self.stop(|job| job.query == *query && job.submitter.as_deref().is_some_and(&may_stop));
    }

    fn stop(&self, pick: impl Fn(&Job) -> bool) {
        for job in self.0.lock().iter().filter(|job| pick(job)) {
            job.scope.cancel();
            job.stopped.cancel();
        }
    }
}

impl Listed {
    /// Fails once the job has been stopped.
    pub fn check(&self) -> Result<(), QueryError> {
        if self.job.stopped.is_cancelled() { Err(interruption(Interrupted::Cancelled)) } else { Ok(()) }
    }

    pub fn compute<T>(&self, work: impl FnOnce() -> Result<T, QueryError>) -> Result<T, QueryError> {
        self.job.scope.run(work).unwrap_or_else(|why| Err(interruption(why)))
    }

    pub async fn run<T>(self, work: impl Future<Output = Result<T, QueryError>>) -> Result<T, QueryError> {
        let mut work = pin!(work);
        let steps = std::future::poll_fn(|context| {
            let step = self.job.scope.run(|| work.as_mut().poll(context));
            step.unwrap_or_else(|why| Poll::Ready(Err(interruption(why))))
        });
        let outcome = self.job.stopped.run_until_cancelled(steps).await;
        outcome.unwrap_or_else(|| Err(interruption(Interrupted::Cancelled)))
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        self.all.0.lock().retain(|job| !Arc::ptr_eq(job, &self.job));
    }
}

fn interruption(why: Interrupted) -> QueryError {
    match why {
        Interrupted::Cancelled => {
            QueryError::new(ErrorCode::Cancelled, "the query was cancelled while it was being planned")
        }
        Interrupted::OutOfMemory(_) => {
            QueryError::new(ErrorCode::QueryTooComplex, "the query takes more memory to plan than the machine has")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_stop_reaches_only_the_job_that_it_names_whether_that_computes_or_waits() {
        let (all, query) = (BeingPlanned::default(), "q".parse().unwrap());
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
        assert!(all.0.lock().is_empty());
    }
}
