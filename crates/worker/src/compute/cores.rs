//! Which attempts are in a step, and which is next.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use holdfast_sharing::{CORE_CREDIT_US, FairQueue, Priority, Shares, Turn};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;

use super::job::{Job, State};
use super::pace::Pace;
use super::price::Price;
use super::starve::{self, Starvation};
use super::threads::{self, Thread};

/// Most steps are shorter. One that lasts this long is charged as it goes, and may lose its core.
const LONG_STEP: Duration = Duration::from_millis(20);
/// A step that has computed this long and has no core is unlikely to end soon. Making a shorter one nice would cost its
/// lane its share whenever other programs want the cores too.
const NICE_AFTER: Duration = Duration::from_millis(300);

pub(super) struct Cores {
    count: usize,
    /// For the timers and the blocking calls of operators.
    runtime: Handle,
    table: Mutex<Table>,
    supervisor: Condvar,
    pub pace: Arc<Pace>,
}

struct Table {
    ready: FairQueue<Arc<Job>>,
    price: Price,
    steps: Vec<Step>,
    /// The last is the warmest.
    spare: Vec<Arc<Thread>>,
    /// The supervisor has no step to watch, and sleeps until it is told of one.
    unsupervised: bool,
}

struct Step {
    job: Arc<Job>,
    thread: Arc<Thread>,
    turn: Turn,
    priority: Priority,
    started: Instant,
    charged_until: Instant,
    /// Readings of the thread's CPU clock.
    cpu_at_start: Duration,
    cpu_counted: Duration,
    paid: Duration,
    holds_core: bool,
    /// Its attempt has been stopped, and it has yet to end. It has no claim on a core.
    starvation: Option<Starvation>,
}

impl Step {
    fn is_long(&self, now: Instant) -> bool {
        now.saturating_duration_since(self.started) >= LONG_STEP
    }

    /// A core is paid for by the clock, since nobody else can have it while its step is asleep. CPU time without one costs
    /// what it has lately cost with one, but never more than a core would have. What a nice thread gets was left over, and is free.
    fn charge(&mut self, ready: &mut FairQueue<Arc<Job>>, price: &mut Price, pace: &Pace, now: Instant, cpu: Duration) {
        let held = now.saturating_duration_since(std::mem::replace(&mut self.charged_until, now));
        let used = cpu.saturating_sub(self.cpu_counted);
        if self.holds_core {
            price.note(held, used);
            pace.note(held, used);
        }
        if self.holds_core || !self.thread.is_nice() {
            let unpaid = now.saturating_duration_since(self.started).saturating_sub(self.paid);
            let cost = if self.holds_core { held } else { price.of(used).min(unpaid) };
            ready.charge(self.turn, cost.as_micros() as u64);
            self.paid += cost;
        }
        self.job.ticket.add_cpu(used.as_micros() as u64);
        self.cpu_counted = self.cpu_counted.max(cpu);
    }
}

/// Whose cores the next attempt may take, if it should go before them.
#[derive(Clone, Copy)]
enum Victims {
    /// Between busy parties the turn changes all the time, and waiting for the end of a short step costs neither much.
    LongSteps,
    /// An attempt that has just got its bytes is on its query's critical path.
    Any,
}

impl Cores {
    pub fn start(count: usize, shares: Shares) -> io::Result<Arc<Self>> {
        starve::prepare()?;
        let ready = FairQueue::new(shares, CORE_CREDIT_US * count as u64);
        let table = Mutex::new(Table {
            ready,
            price: Price::default(),
            steps: Vec::new(),
            spare: Vec::new(),
            unsupervised: false,
        });
        let cores = Arc::new(Self {
            count,
            runtime: threads::runtime(count)?,
            table,
            supervisor: Condvar::new(),
            pace: Arc::default(),
        });
        for _ in 0..2 * count {
            let thread = cores.start_thread()?;
            cores.table.lock().spare.push(thread);
        }
        let supervised = cores.clone();
        std::thread::Builder::new().name("supervisor".into()).spawn(move || supervised.supervise())?;
        Ok(cores)
    }

    /// How many cores nobody wants. `None` if more are wanted than there are.
    pub fn idle(&self) -> Option<usize> {
        let table = self.table.lock();
        self.count.checked_sub(table.steps.len()).filter(|_| table.ready.is_empty())
    }

    pub fn wake(&self, job: &Arc<Job>) {
        let (mut table, now) = (self.table.lock(), Instant::now());
        match job.state() {
            State::Waiting { .. } => {
                table.enqueue(job, now);
                let is_next = table.ready.peek().is_some_and(|(_, next)| Arc::ptr_eq(next, job));
                self.start_step(&mut table, if is_next { Victims::Any } else { Victims::LongSteps }, now);
            }
            State::Stepping { woken: false } => job.enter(State::Stepping { woken: true }, now),
            State::Stepping { woken: true } | State::Ready(_) | State::Over => {}
        }
    }

    pub fn stop(&self, job: &Arc<Job>) {
        let mut table = self.table.lock();
        let before = job.state();
        job.enter(State::Over, Instant::now());
        if let State::Ready(key) = before {
            table.ready.remove(key);
        }
        drop(table);
        if matches!(before, State::Waiting { .. } | State::Ready(_)) {
            let job = job.clone();
            self.runtime.spawn_blocking(move || job.free());
        }
    }

    /// Returns whether it did.
    fn start_step(&self, table: &mut Table, victims: Victims, now: Instant) -> bool {
        let Some(next) = table.ready.peek().map(|(_, job)| job.ticket.priority()) else { return false };
        let gives_way = |step: &&Step| {
            let may_lose_core = matches!(victims, Victims::Any) || step.is_long(now) || !step.holds_core;
            step.starvation.is_some() || (may_lose_core && table.ready.prefers(next, step.priority))
        };
        if table.steps.iter().filter(|step| !gives_way(step)).count() >= self.count {
            return false;
        }
        if table.spare.is_empty() || table.unsupervised {
            self.supervisor.notify_one();
        }
        let Some(thread) = table.spare.pop() else { return false };
        let (turn, job) = table.ready.pop().expect("it was just seen");
        job.enter(State::Stepping { woken: false }, now);
        let cpu = thread.hand(job.clone());
        table.steps.push(Step {
            job,
            thread,
            turn,
            priority: next,
            started: now,
            charged_until: now,
            cpu_at_start: cpu,
            cpu_counted: cpu,
            paid: Duration::ZERO,
            holds_core: true,
            starvation: None,
        });
        table.deal_cores(self.count);
        true
    }

    fn start_thread(self: &Arc<Self>) -> io::Result<Arc<Thread>> {
        let cores = self.clone();
        Thread::start(self.count, move |thread| {
            let _context = cores.runtime.enter();
            while cores.run_step(thread, &thread.take()) {}
        })
    }

    /// Returns whether the thread is still wanted.
    fn run_step(&self, thread: &Arc<Thread>, job: &Arc<Job>) -> bool {
        // Only within the runtime does an operator have a budget, which makes it yield.
        let outcome = self.runtime.block_on(async { job.step() });
        let (cpu, now) = (thread.note_cpu_time(), Instant::now());
        let mut table = self.table.lock();
        let at = table.steps.iter().position(|step| Arc::ptr_eq(&step.thread, thread)).expect("it was in a step");
        let Table { ready, price, steps, .. } = &mut *table;
        steps.swap_remove(at).charge(ready, price, &self.pace, now, cpu);
        table.deal_cores(self.count);
        match job.state() {
            _ if outcome.is_ready() => job.enter(State::Over, now),
            State::Stepping { woken: true } => table.enqueue(job, now),
            State::Stepping { woken: false } => {
                job.enter(State::Waiting { for_store: job.ticket.is_awaiting_store() }, now);
            }
            _ => {}
        }
        if job.state() == State::Over {
            while self.start_step(&mut table, Victims::LongSteps, now) {}
            MutexGuard::unlocked(&mut table, || job.free());
        }
        // A thread cannot take its niceness back.
        let is_wanted = !thread.is_nice() && table.spare.len() < 4 * self.count;
        table.spare.extend(is_wanted.then(|| thread.clone()));
        while self.start_step(&mut table, Victims::LongSteps, Instant::now()) {}
        is_wanted
    }

    /// Looks after the steps that do not end. It also starts all further threads, since a thread inherits niceness.
    fn supervise(self: Arc<Self>) {
        let mut table = self.table.lock();
        loop {
            let now = Instant::now();
            let Table { ready, price, steps, .. } = &mut *table;
            for step in steps.iter_mut().filter(|step| step.is_long(now)) {
                step.charge(ready, price, &self.pace, now, step.thread.cpu_time());
                step.priority = step.job.ticket.priority();
                step.turn = step.turn.in_lane(step.priority.lane);
                if step.job.state() == State::Over {
                    let starvation = step.starvation.get_or_insert_with(|| Starvation::begin(step.cpu_counted));
                    starvation.enforce(step.thread.id, step.cpu_counted);
                }
                if !step.holds_core && step.cpu_counted - step.cpu_at_start >= NICE_AFTER {
                    step.thread.make_nice();
                }
            }
            table.deal_cores(self.count);
            while self.has_spare_thread(&mut table) && self.start_step(&mut table, Victims::LongSteps, now) {}
            table.unsupervised = table.steps.is_empty() && table.ready.is_empty();
            if table.unsupervised {
                self.supervisor.wait(&mut table);
            } else {
                self.supervisor.wait_for(&mut table, LONG_STEP / 2);
            }
        }
    }

    fn has_spare_thread(self: &Arc<Self>, table: &mut MutexGuard<'_, Table>) -> bool {
        if table.spare.is_empty() {
            match MutexGuard::unlocked(table, || self.start_thread()) {
                Ok(thread) => table.spare.push(thread),
                Err(error) => tracing::warn!(%error, "cannot start a thread"),
            }
        }
        !table.spare.is_empty()
    }
}

impl Table {
    fn enqueue(&mut self, job: &Arc<Job>, now: Instant) {
        job.enter(State::Ready(self.ready.push(job.ticket.priority(), job.clone())), now);
    }

    /// If there are more steps than cores, the cores count as held by those that should go first.
    fn deal_cores(&mut self, cores: usize) {
        self.steps.iter_mut().for_each(|step| step.holds_core = step.starvation.is_none());
        for _ in cores..self.steps.iter().filter(|step| step.holds_core).count() {
            let holders = self.steps.iter_mut().filter(|step| step.holds_core);
            let last = holders.reduce(|a, b| if self.ready.prefers(a.priority, b.priority) { b } else { a });
            last.expect("there are more than the cores").holds_core = false;
        }
    }
}
