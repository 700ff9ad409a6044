//! Watches the size of the process. Pools see only what operators admit to, and a worker that the kernel kills takes
//! all its outputs with it. So there are three steps. Near the limit, freed memory goes back to the system. If that is
//! not enough, the worker is *squeezed*: what can go to the disk does, and then the cache is emptied. The [`Ceiling`]
//! keeps tasks within the limit. If the process passes it all the same, or a task within its share finds no room, the
//! largest task is failed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use tokio::sync::mpsc;

use super::size::{committed_bytes, resident_bytes};
use super::{Ceiling, allocator};

/// About the fastest that one thread can touch new memory. It says how soon to look again.
const GROWTH_BYTES_PER_S: f64 = 4e9;
const LOOK_AT_MOST_EVERY: Duration = Duration::from_millis(4);
const LOOK_AT_LEAST_EVERY: Duration = Duration::from_millis(250);
/// A task that was failed stops at its next batch, and needs a moment to free what it had.
const SETTLE: Duration = Duration::from_millis(100);
/// On a busy machine it may need this long, and meanwhile the overrun is still its doing and not a small task's.
const LONGEST_SETTLE: Duration = Duration::from_secs(5);
/// A worker without tasks for this long gives back what it has freed.
const IDLE: Duration = Duration::from_secs(10);

pub struct Guard {
    ceiling: Arc<Ceiling>,
    overruns: mpsc::Receiver<()>,
    busy: Arc<AtomicBool>,
    thread: Thread,
    /// The size of the last task that had to go, and when.
    blamed: Option<(usize, Instant)>,
}

impl Guard {
    pub fn start(ceiling: Arc<Ceiling>, cores: u32, squeeze: impl Fn(bool) + Send + 'static) -> io::Result<Self> {
        allocator::keep_freed_memory();
        let ((sender, overruns), busy) = (mpsc::channel(1), Arc::new(AtomicBool::new(false)));
        let watch = Watch {
            ceiling: ceiling.clone(),
            cores,
            squeeze: Box::new(squeeze),
            tight: true,
            quiet_until: Instant::now(),
            overruns: sender,
        };
        let is_busy = busy.clone();
        let thread = thread::Builder::new().name("memory".into()).spawn(move || watch.run(&is_busy))?;
        ceiling.guard.get_or_init(|| thread.thread().clone());
        Ok(Self { ceiling, overruns, busy, thread: thread.thread().clone(), blamed: None })
    }

    /// Whether any task runs.
    pub fn set_busy(&self, busy: bool) {
        if !self.busy.swap(busy, Relaxed) && busy {
            self.thread.unpark();
        }
    }

    /// The size of the process, each time that a task must go.
    pub async fn overrun(&mut self) -> Option<u64> {
        loop {
            self.overruns.recv().await?;
            // The task that did it may have been refused since, and be gone.
            allocator::release();
            let resident = resident_bytes();
            if self.ceiling.has_starved_task.swap(false, Relaxed) || resident > self.ceiling.memory_bytes {
                return Some(resident);
            }
        }
    }

    /// Whether the largest task, which is of this size, is to go for an overrun.
    pub fn blames(&mut self, task_bytes: usize) -> bool {
        let spared = self.blamed.is_some_and(|(bytes, at)| task_bytes < bytes / 4 && at.elapsed() < LONGEST_SETTLE);
        if !spared {
            self.blamed = Some((task_bytes, Instant::now()));
        }
        !spared
    }
}

struct Watch {
    ceiling: Arc<Ceiling>,
    cores: u32,
    squeeze: Box<dyn Fn(bool) + Send>,
    /// Whether the process has lately been near its limit, or has yet to run a task.
    tight: bool,
    quiet_until: Instant,
    overruns: mpsc::Sender<()>,
}

impl Watch {
    fn run(mut self, busy: &AtomicBool) {
        while !self.overruns.is_closed() {
            let pause = self.look(busy.load(Relaxed));
            if busy.load(Relaxed) {
                thread::park_timeout(pause);
                continue;
            }
            let resting = Instant::now();
            thread::park_timeout(IDLE);
            if resting.elapsed() >= IDLE {
                allocator::release();
            }
        }
    }

    /// Returns when to look again.
    fn look(&mut self, busy: bool) -> Duration {
        let awaited = self.ceiling.awaited_bytes.load(Relaxed);
        // Whoever waits does so for room beside what others have yet to write.
        let measure = || if awaited > 0 { committed_bytes() + awaited } else { resident_bytes() };
        let mut size = measure();
        if size > self.percent(90) {
            self.set_tight(true);
            allocator::release();
            size = measure();
        } else if busy && size < self.percent(25) {
            self.set_tight(false);
        }
        (self.squeeze)(size > self.percent(90));
        let resident = if awaited > 0 { resident_bytes() } else { size };
        self.ceiling.known_bytes.fetch_max(resident, Relaxed);
        let is_overrun = self.ceiling.has_starved_task.load(Relaxed) || resident > self.ceiling.memory_bytes;
        if is_overrun && Instant::now() >= self.quiet_until {
            self.quiet_until = Instant::now() + SETTLE;
            let _ = self.overruns.try_send(());
        }
        let headroom = self.ceiling.memory_bytes.saturating_sub(size) as f64;
        let soonest = Duration::from_secs_f64(headroom / GROWTH_BYTES_PER_S / f64::from(self.cores));
        soonest.clamp(LOOK_AT_MOST_EVERY, LOOK_AT_LEAST_EVERY)
    }

    fn set_tight(&mut self, tight: bool) {
        if std::mem::replace(&mut self.tight, tight) != tight {
            allocator::use_huge_pages(!tight);
        }
    }

    fn percent(&self, percent: u64) -> u64 {
        self.ceiling.memory_bytes / 100 * percent
    }
}
