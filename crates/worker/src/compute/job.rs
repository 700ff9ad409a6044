//! One attempt's future, and where its time goes between steps.

use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use holdfast_protocol::TaskMetrics;
use holdfast_sharing::{Key, Ticket};
use parking_lot::Mutex;

use super::cores::Cores;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Waiting { for_store: bool },
    Ready(Key),
    Stepping { woken: bool },
    Over,
}

pub(super) struct Job {
    pub ticket: Ticket,
    /// Its state changes only under the lock of `Cores`.
    timeline: Mutex<Timeline>,
    work: Mutex<Option<BoxFuture<'static, ()>>>,
    waker: Waker,
}

struct Timeline {
    state: State,
    since: Instant,
    /// Ready or stepping.
    wanting_core: Duration,
    store_wait: Duration,
    /// CPU time.
    shared_builds: Duration,
}

impl Timeline {
    fn advance(&mut self, now: Instant) {
        let passed = now.saturating_duration_since(std::mem::replace(&mut self.since, now));
        match self.state {
            State::Ready(_) | State::Stepping { .. } => self.wanting_core += passed,
            State::Waiting { for_store: true } => self.store_wait += passed,
            State::Waiting { for_store: false } | State::Over => {}
        }
    }
}

impl Job {
    /// The cores hold on to it only while it is ready or in a step.
    pub fn start(cores: &Arc<Cores>, ticket: Ticket, work: BoxFuture<'static, ()>) -> Arc<Self> {
        let (since, state) = (Instant::now(), State::Waiting { for_store: false });
        let timeline = Timeline {
            state,
            since,
            wanting_core: Duration::ZERO,
            store_wait: Duration::ZERO,
            shared_builds: Duration::ZERO,
        };
        let job = Arc::new_cyclic(|job| Self {
            ticket,
            timeline: Mutex::new(timeline),
            work: Mutex::new(Some(work)),
            waker: Arc::new(Alarm { cores: cores.clone(), job: job.clone() }).into(),
        });
        cores.wake(&job);
        job
    }

    pub fn state(&self) -> State {
        self.timeline.lock().state
    }

    pub fn enter(&self, state: State, now: Instant) {
        let mut timeline = self.timeline.lock();
        timeline.advance(now);
        timeline.state = state;
    }

    pub fn step(&self) -> Poll<()> {
        let mut work = self.work.lock();
        let step =
            work.as_mut().map_or(Poll::Ready(()), |work| work.as_mut().poll(&mut Context::from_waker(&self.waker)));
        self.timeline.lock().shared_builds += holdfast_exec::take_shared_build_time();
        step
    }

    pub fn free(&self) {
        let work = self.work.lock().take();
        drop(work);
    }
}

struct Alarm {
    cores: Arc<Cores>,
    job: Weak<Job>,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if let Some(job) = self.job.upgrade() {
            // One attempt wakes another from within its step.
            holdfast_interrupt::shielded(|| self.cores.wake(&job));
        }
    }
}

/// Dropping it stops the work, at the end of its step if it is in one.
pub struct Computation {
    cores: Arc<Cores>,
    job: Arc<Job>,
    started: Instant,
}

impl Computation {
    pub(super) fn start(cores: Arc<Cores>, ticket: Ticket, work: BoxFuture<'static, ()>) -> Self {
        let started = Instant::now();
        Self { job: Job::start(&cores, ticket, work), cores, started }
    }

    pub fn ticket(&self) -> &Ticket {
        &self.job.ticket
    }

    /// What it has used and waited for so far.
    pub fn metrics(&self) -> TaskMetrics {
        let (ticket, mut timeline) = (&self.job.ticket, self.job.timeline.lock());
        timeline.advance(Instant::now());
        TaskMetrics {
            run_us: self.started.elapsed().as_micros() as u64,
            cpu_us: ticket.cpu_us(),
            shared_cpu_us: timeline.shared_builds.as_micros() as u64,
            core_wait_us: (timeline.wanting_core.as_micros() as u64).saturating_sub(ticket.cpu_us()),
            store_wait_us: timeline.store_wait.as_micros() as u64,
            scanned_bytes: ticket.scanned_bytes(),
            store_bytes: ticket.store_bytes(),
            store_gets: ticket.store_gets(),
            store_puts: ticket.store_puts(),
            ..TaskMetrics::default()
        }
    }
}

impl Drop for Computation {
    fn drop(&mut self) {
        self.cores.stop(&self.job);
    }
}
