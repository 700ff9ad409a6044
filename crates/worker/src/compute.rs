//! The threads that tasks compute on: a set each for dashboards, for short ad hoc queries and for long ones, so that
//! the kernel decides between them.
//!
//! A sort or a join can compute for seconds without yielding. On shared threads a dashboard would wait for that, in
//! spite of having a slot.

use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use holdfast_protocol::Class;
use nix::libc;
use nix::time::ClockId;
use tokio::runtime::{Builder, Handle};
use tokio_util::task::AbortOnDropHandle;

/// Plans are walked recursively. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 32 << 20;
/// The kernel's own is at most 3 ms.
const LONG_SLICE: Duration = Duration::from_millis(5);
/// How much nicer the background is than the rest of its class. That leaves it about a sixth of a contested core.
const BACKGROUND_NICE: u8 = 7;

pub struct Compute {
    dashboard: Handle,
    adhoc: Handle,
    background: Handle,
}

impl Compute {
    pub fn start(cores: usize, adhoc_nice: u8) -> io::Result<Self> {
        Ok(Self {
            dashboard: runtime("dashboard", cores, 0)?,
            adhoc: runtime("adhoc", cores, adhoc_nice)?,
            background: runtime("background", cores, adhoc_nice + BACKGROUND_NICE)?,
        })
    }

    /// The work starts on its class's threads. Once it has had `foreground` of CPU time, it goes on in the background.
    pub fn spawn(
        &self,
        class: Class,
        foreground: Option<Duration>,
        mut work: BoxFuture<'static, ()>,
    ) -> AbortOnDropHandle<()> {
        let (mut used, background) = (Duration::ZERO, self.background.clone());
        let threads = match class {
            Class::Dashboard => &self.dashboard,
            Class::Adhoc => &self.adhoc,
        };
        AbortOnDropHandle::new(threads.spawn(async move {
            let is_unfinished = poll_fn(|context| match foreground {
                Some(allowed) if used >= allowed => Poll::Ready(true),
                _ => metered(&mut used, || work.poll_unpin(context)).map(|()| false),
            });
            if is_unfinished.await {
                // The work reports its own end.
                let _ = AbortOnDropHandle::new(background.spawn(work)).await;
            }
        }))
    }
}

/// Adds the CPU time that `step` takes to `used`.
pub fn metered<T>(used: &mut Duration, step: impl FnOnce() -> T) -> T {
    let clock = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from);
    let (before, outcome) = (clock(), step());
    *used += clock().saturating_sub(before);
    outcome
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

/// It lasts as long as the process: a worker that leaves does not wait for its tasks.
fn runtime(name: &str, threads: usize, nice: u8) -> io::Result<Handle> {
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(threads)
        .max_blocking_threads(2 * threads)
        .thread_name(name)
        .thread_stack_size(STACK_BYTES)
        .on_thread_start(move || lower_priority(nice));
    Ok(Box::leak(Box::new(builder.enable_time().build()?)).handle().clone())
}

/// On Linux this affects only the calling thread. If it fails, the classes share the cores evenly.
///
/// Niceness settles the shares, but a thread that wakes still waits for the running one's slice to end, unless its own
/// slice is shorter. So the slice is made long, which kernels before 6.12 ignore.
#[allow(unsafe_code)]
fn lower_priority(nice: u8) {
    if nice == 0 {
        return;
    }
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        // SAFETY: the call takes an integer and touches no memory.
        sched_nice: unsafe { libc::nice(nice.into()) },
        sched_priority: 0,
        sched_runtime: LONG_SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, and no further than its `size`.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(test)]
mod tests {
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    #[tokio::test]
    async fn work_moves_to_the_background_and_can_be_stopped_there() {
        let compute = Compute::start(1, 10).unwrap();
        let ((names, mut seen), (alive, stopped)) = (mpsc::unbounded_channel(), oneshot::channel::<()>());
        let work = async move {
            let _alive = alive;
            loop {
                let _ = names.send(std::thread::current().name().map(str::to_owned));
                tokio::task::yield_now().await;
            }
        };
        let task = compute.spawn(Class::Adhoc, Some(Duration::from_millis(2)), work.boxed());
        let moved = async { while seen.recv().await.unwrap().as_deref() != Some("background") {} };
        tokio::time::timeout(Duration::from_secs(60), moved).await.unwrap();
        drop(task);
        tokio::time::timeout(Duration::from_secs(60), stopped).await.unwrap().unwrap_err();
    }
}
