//! Shares the worker's cores among its attempts.
//!
//! An attempt is a future, and a *step* is one poll of it: a few batches. Between steps it holds no core, so one that
//! waits for bytes costs none, and after each step the core goes to whoever is next in a `FairQueue`.
//!
//! Nobody waits for a step to end, since a sort or a window can compute for minutes without yielding. An attempt that
//! should go before a running step starts at once on another thread. The step runs on without a core to its name, and
//! if that lasts, its thread is made so nice that the kernel gives it little more than what is left over.

mod cores;
mod job;
mod lending;
mod pace;
mod price;
mod starve;
mod threads;

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use holdfast_scan::IdleCores;
use holdfast_sharing::{Shares, Ticket};

use self::cores::Cores;
pub use self::job::Computation;
pub use self::pace::Pace;
pub use self::threads::STACK_BYTES;

pub struct Compute(Arc<Cores>);

impl Compute {
    /// Its threads last as long as the process: a worker that leaves does not wait for its tasks.
    pub fn start(cores: usize, shares: Shares) -> io::Result<Self> {
        Cores::start(cores, shares).map(Self)
    }

    pub fn pace(&self) -> Arc<Pace> {
        self.0.pace.clone()
    }

    pub fn idle_cores(&self) -> Arc<dyn IdleCores> {
        Arc::new(lending::Lender(self.0.clone()))
    }

    pub fn spawn(&self, ticket: Ticket, work: BoxFuture<'static, ()>) -> Computation {
        Computation::start(self.0.clone(), ticket, work)
    }
}

/// Tokio lets a task take 128 steps before it must yield, and in a plan a step is a batch. A task that is stopped for
/// its memory would go on to read hundreds of megabytes more. So most of the allowance is spent in advance.
pub fn shorten_turn(context: &mut Context<'_>) {
    for _ in 0..120 {
        if let Poll::Ready(step) = tokio::task::coop::poll_proceed(context) {
            step.made_progress();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
    use std::time::{Duration, Instant};

    use futures::FutureExt;
    use holdfast_interrupt::{Budget, Scope};
    use holdfast_protocol::{Lane, Standing};
    use holdfast_sharing::Priority;
    use tokio::sync::oneshot;
    use tokio::time::timeout;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    fn ticket(lane: Lane, accepted_us: i64) -> Ticket {
        let standing = Standing { lane, long_after_us: 20_000, ..Standing::default() };
        Ticket::new(Priority { lane, accepted_us, ..Priority::default() }, standing)
    }

    fn cpu_time() -> Duration {
        nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap().into()
    }

    #[tokio::test]
    async fn a_step_that_never_yields_proves_long_and_loses_its_core() {
        let (compute, over) = (Compute::start(1, Shares::default()).unwrap(), Arc::new(AtomicBool::new(false)));
        let (endless, seen) = (ticket(Lane::Dashboard, 1), over.clone());
        let _endless = compute.spawn(endless.clone(), async move { while !seen.load(SeqCst) {} }.boxed());
        let (done, is_done) = oneshot::channel();
        let _short = compute.spawn(ticket(Lane::Dashboard, 2), async { done.send(()).unwrap() }.boxed());
        timeout(PATIENCE, is_done).await.unwrap().unwrap();
        assert_eq!(endless.priority().lane, Lane::Long);
        over.store(true, SeqCst);
    }

    #[tokio::test]
    async fn a_dropped_step_that_cannot_be_interrupted_is_put_to_sleep() {
        let compute = Compute::start(1, Shares::default()).unwrap();
        let ((begun, has_begun), (slept, has_slept)) = (oneshot::channel(), oneshot::channel());
        let endless = async move {
            begun.send(()).unwrap();
            let (scope, mut before) = (Scope::new(Budget::new(|_| true)), Instant::now());
            let spin = || while std::mem::replace(&mut before, Instant::now()) + starve::NAP > before {};
            scope.run(spin).unwrap();
            slept.send(()).unwrap();
        };
        let endless = compute.spawn(ticket(Lane::Long, 1), endless.boxed());
        timeout(PATIENCE, has_begun).await.unwrap().unwrap();
        drop(endless);
        timeout(PATIENCE, has_slept).await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn waiting_holds_no_core_and_a_dropped_attempt_is_freed() {
        let compute = Compute::start(1, Shares::default()).unwrap();
        let (alive, is_freed) = oneshot::channel::<()>();
        let waiting = std::future::pending::<()>().map(|()| drop(alive));
        let waiting = compute.spawn(ticket(Lane::Dashboard, 1), waiting.boxed());
        let (done, is_done) = oneshot::channel();
        let _long = compute.spawn(ticket(Lane::Long, 2), async { done.send(()).unwrap() }.boxed());
        timeout(PATIENCE, is_done).await.unwrap().unwrap();
        drop(waiting);
        timeout(PATIENCE, is_freed).await.unwrap().unwrap_err();
    }

    /// As on a busy machine, a thread sleeps after each slice of its work. The short lane's steps so last long enough to lose their core.
    #[tokio::test]
    async fn a_lane_keeps_its_share_when_steps_take_far_longer_than_their_cpu_time() {
        let compute = Compute::start(1, "dashboard=10,adhoc=10,long=80".parse().unwrap()).unwrap();
        let slices = Arc::new([0, 0, 0].map(AtomicUsize::new));
        let spawn = |lane: Lane, slices_per_step: usize| {
            let slices = slices.clone();
            let work = async move {
                loop {
                    for _ in 0..slices_per_step {
                        let until = cpu_time() + Duration::from_micros(150);
                        while cpu_time() < until {}
                        std::thread::sleep(Duration::from_millis(1));
                        slices[lane as usize].fetch_add(1, SeqCst);
                    }
                    tokio::task::yield_now().await;
                }
            };
            let standing = Standing { lane, long_after_us: u64::MAX, ..Standing::default() };
            compute.spawn(Ticket::new(Priority { lane, ..Priority::default() }, standing), work.boxed())
        };
        let _running = [spawn(Lane::Long, 2), spawn(Lane::Dashboard, 100)];
        while slices[Lane::Long as usize].load(SeqCst) < 3000 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let others = slices[Lane::Dashboard as usize].load(SeqCst);
        assert!(others < 1500, "{others} slices beside 3000, where 750 are due");
    }

    #[tokio::test]
    async fn one_querys_attempts_never_have_more_than_the_cores() {
        let (compute, active) = (Compute::start(2, Shares::default()).unwrap(), Arc::new(AtomicUsize::new(0)));
        let spawn = |_| {
            let (active, (done, most)) = (active.clone(), oneshot::channel());
            let work = async move {
                let mut most = 0;
                for _ in 0..200 {
                    most = most.max(active.fetch_add(1, SeqCst) + 1);
                    std::thread::yield_now();
                    active.fetch_sub(1, SeqCst);
                    tokio::task::yield_now().await;
                }
                done.send(most).unwrap();
            };
            (compute.spawn(ticket(Lane::Long, 1), work.boxed()), most)
        };
        for (_computation, most) in Vec::from_iter((0..8).map(spawn)) {
            assert!(timeout(PATIENCE, most).await.unwrap().unwrap() <= 2);
        }
    }
}
