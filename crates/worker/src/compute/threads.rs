//! The threads that steps run on, and what the kernel is told of them.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use nix::libc;
use nix::time::ClockId;
use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Handle};

use super::job::Job;

/// Plans are walked recursively. Only the pages that are touched cost memory.
pub const STACK_BYTES: usize = 32 << 20;
/// Heartbeats, peers' reads and the store's replies go before computing.
const COMPUTE_NICE: i32 = 4;
/// That leaves a step without a core about a twentieth of a contested one.
const OVERRUN_NICE: i32 = 19;

pub(super) struct Thread {
    pub id: libc::id_t,
    clock: ClockId,
    /// What the clock read at first. Where clocks are faked, that can be anything.
    origin_ns: i128,
    /// Its clock at the end of its last step.
    cpu_ns: AtomicU64,
    nice: AtomicBool,
    inbox: Mutex<Option<Arc<Job>>>,
    handed: Condvar,
}

impl Thread {
    pub fn start(cores: usize, body: impl FnOnce(&Arc<Self>) + Send + 'static) -> io::Result<Arc<Self>> {
        let (tell, told) = mpsc::channel();
        std::thread::Builder::new().name("compute".into()).stack_size(STACK_BYTES).spawn(move || {
            lower_own_priority();
            crate::memory::choose_arena(cores);
            crate::crash::mark_thread_dispensable();
            let thread = Arc::new(Self::current());
            if tell.send(thread.clone()).is_ok() {
                body(&thread);
            }
        })?;
        told.recv().map_err(io::Error::other)
    }

    #[allow(unsafe_code)]
    fn current() -> Self {
        let mut clock = 0;
        // SAFETY: the thread is this one, so it exists, and `clock` is valid to write.
        let id = unsafe {
            libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock);
            libc::gettid()
        };
        let (id, clock) = (id as libc::id_t, ClockId::from_raw(clock));
        let origin_ns = reading_ns(clock).unwrap_or(0);
        let (cpu_ns, nice, inbox, handed) = Default::default();
        Self { id, clock, origin_ns, cpu_ns, nice, inbox, handed }
    }

    /// Returns the reading of its CPU clock from which the step counts.
    pub fn hand(&self, job: Arc<Job>) -> Duration {
        *self.inbox.lock() = Some(job);
        self.handed.notify_one();
        Duration::from_nanos(self.cpu_ns.load(Relaxed))
    }

    pub fn take(&self) -> Arc<Job> {
        let mut inbox = self.inbox.lock();
        self.handed.wait_while(&mut inbox, |inbox| inbox.is_none());
        inbox.take().expect("it waited for one")
    }

    pub fn cpu_time(&self) -> Duration {
        let used_ns = reading_ns(self.clock).and_then(|ns| u64::try_from(ns - self.origin_ns).ok());
        Duration::from_nanos(used_ns.unwrap_or(0))
    }

    pub fn note_cpu_time(&self) -> Duration {
        let cpu = self.cpu_time();
        self.cpu_ns.store(cpu.as_nanos() as u64, Relaxed);
        cpu
    }

    /// If the kernel refuses, the thread shares the cores evenly with the others.
    #[allow(unsafe_code)]
    pub fn make_nice(&self) {
        if !self.nice.swap(true, Relaxed) {
            // SAFETY: the call takes integers and touches no memory. On Linux it affects only the thread that is named.
            unsafe { libc::setpriority(libc::PRIO_PROCESS, self.id, OVERRUN_NICE) };
        }
    }

    pub fn is_nice(&self) -> bool {
        self.nice.load(Relaxed)
    }
}

fn reading_ns(clock: ClockId) -> Option<i128> {
    clock.now().ok().map(|time| i128::from(time.tv_sec()) * 1_000_000_000 + i128::from(time.tv_nsec()))
}

pub(super) fn runtime(cores: usize) -> io::Result<Handle> {
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(cores)
        .max_blocking_threads(4 * cores)
        .thread_name("operators")
        .thread_stack_size(STACK_BYTES)
        .on_thread_start(lower_own_priority);
    Ok(Box::leak(Box::new(builder.enable_time().build()?)).handle().clone())
}

#[allow(unsafe_code)]
fn lower_own_priority() {
    // SAFETY: the call takes an integer and touches no memory.
    unsafe { libc::nice(COMPUTE_NICE) };
}
