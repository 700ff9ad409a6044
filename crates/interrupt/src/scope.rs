//! One computation, and what the thread that runs it knows of it.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicPtr, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::{fmt, ptr, thread};

use crate::{Budget, Demand, allocator};

/// A thread keeps its own accounts until it has allocated this much, so that a small allocation costs two additions.
const SETTLE_EVERY_BYTES: usize = 1 << 20;
/// What a scope may still allocate once it is interrupted. Nearly every step ends or meets a [`check`] within that, so
/// the allocator cuts short only a loop that has run away, and not the upkeep of a cache that others share.
const GRACE_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interrupted {
    Cancelled,
    OutOfMemory(Demand),
}

pub struct Scope {
    budget: Arc<Budget>,
    interrupted: OnceLock<Interrupted>,
    /// What its steps have allocated and not freed.
    held_bytes: AtomicUsize,
    /// The sum of its [charges](crate::Charge). What its steps free takes nothing off that.
    charged_bytes: AtomicUsize,
    /// Dangling unless it is shared.
    itself: Weak<Scope>,
    late_bytes: AtomicUsize,
    /// Null outside [`Scope::run_nested`].
    outer: AtomicPtr<Scope>,
}

/// What unwinds. It has no size, so that making it allocates nothing.
struct Unwinding;

struct Accounts {
    /// Null outside [`Scope::run`].
    scope: Cell<*const Scope>,
    allocated_bytes: Cell<usize>,
    freed_bytes: Cell<usize>,
}

thread_local! {
    static ACCOUNTS: Accounts = const {
        Accounts { scope: Cell::new(ptr::null()), allocated_bytes: Cell::new(0), freed_bytes: Cell::new(0) }
    };
}

impl Scope {
    pub fn new(budget: Arc<Budget>) -> Self {
        allocator::unwind_on_refusal();
        Self {
            budget,
            interrupted: OnceLock::new(),
            held_bytes: AtomicUsize::new(0),
            charged_bytes: AtomicUsize::new(0),
            itself: Weak::new(),
            late_bytes: AtomicUsize::new(0),
            outer: AtomicPtr::default(),
        }
    }

    /// One that can be [charged](crate::Charge).
    pub fn shared(budget: Arc<Budget>) -> Arc<Self> {
        Arc::new_cyclic(|itself| {
            let mut scope = Self::new(budget);
            scope.itself = itself.clone();
            scope
        })
    }

    pub(crate) fn current_if_shared() -> Option<Arc<Self>> {
        with_current(|scope| scope.itself.upgrade()).flatten()
    }

    /// One of its charges changes. Returns whether the scope may go on.
    pub(crate) fn recharge(&self, before_bytes: usize, bytes: usize) -> bool {
        for sum in [&self.charged_bytes, &self.budget.held_bytes] {
            sum.fetch_add(bytes.wrapping_sub(before_bytes), Relaxed);
        }
        let demand = self.demand(0);
        if bytes > before_bytes && self.interrupted.get().is_none() && !(self.budget.allows)(demand) {
            let _ = self.interrupted.set(Interrupted::OutOfMemory(demand));
        }
        self.interrupted.get().is_none()
    }

    /// Runs one step on this thread. After an error, whatever the step was changing is fit only to be dropped.
    pub fn run<T>(&self, step: impl FnOnce() -> T) -> Result<T, Interrupted> {
        if let Some(why) = self.interruption() {
            return Err(why);
        }
        let outer = enter(self);
        let outcome = catch_unwind(AssertUnwindSafe(step));
        enter(outer);
        // The unwinding may have been caught on its way, or have poisoned a lock and so become another panic.
        match (self.interruption(), outcome) {
            (Some(why), _) => Err(why),
            (None, outcome) => Ok(outcome.unwrap_or_else(|panic| resume_unwind(panic))),
        }
    }

    /// Like [`Self::run`], but the step also stops if the scope that this thread is in does. Its memory counts only here.
    pub fn run_nested<T>(&mut self, step: impl FnOnce() -> T) -> Result<T, Interrupted> {
        *self.outer.get_mut() = ACCOUNTS.with(|accounts| accounts.scope.get()).cast_mut();
        let outcome = catch_unwind(AssertUnwindSafe(|| self.run(step)));
        *self.outer.get_mut() = ptr::null_mut();
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    }

    #[inline]
    #[allow(unsafe_code)]
    fn interruption(&self) -> Option<Interrupted> {
        // SAFETY: the pointer is set only within `run_nested`, which has this scope to itself, and which a `run` of the
        // outer scope on the same thread outlasts.
        std::iter::successors(Some(self), |scope| unsafe { scope.outer.load(Relaxed).as_ref() })
            .find_map(|scope| scope.interrupted.get().copied())
    }

    /// From any thread.
    pub fn cancel(&self) {
        let _ = self.interrupted.set(Interrupted::Cancelled);
    }

    /// It is current to within a MiB, even in the middle of a step.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed).saturating_add(self.charged_bytes.load(Relaxed))
    }

    fn book(&self, allocated_bytes: usize, freed_bytes: usize) {
        // It also frees what other threads have fetched for it, which must not become credit.
        let before = self.held_bytes.load(Relaxed);
        let after = before.saturating_add(allocated_bytes).saturating_sub(freed_bytes);
        self.held_bytes.store(after, Relaxed);
        self.budget.held_bytes.fetch_add(after.wrapping_sub(before), Relaxed);
    }

    fn demand(&self, asked_bytes: usize) -> Demand {
        Demand {
            own_bytes: self.held_bytes().saturating_add(asked_bytes),
            all_bytes: self.budget.held_bytes.load(Relaxed).saturating_add(asked_bytes),
            asked_bytes,
        }
    }

    /// `recent_bytes` were allocated since it was last asked.
    fn grants(&self, asked_bytes: usize, recent_bytes: usize) -> bool {
        if self.interruption().is_none() {
            let demand = self.demand(asked_bytes);
            if (self.budget.allows)(demand) {
                return true;
            }
            let _ = self.interrupted.set(Interrupted::OutOfMemory(demand));
            return asked_bytes < SETTLE_EVERY_BYTES;
        }
        let late_bytes = asked_bytes.saturating_add(recent_bytes);
        self.late_bytes.fetch_add(late_bytes, Relaxed).saturating_add(late_bytes) <= GRACE_BYTES
    }
}

impl Drop for Scope {
    fn drop(&mut self) {
        self.budget.held_bytes.fetch_sub(self.held_bytes(), Relaxed);
    }
}

impl fmt::Debug for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Scope").field("held_bytes", &self.held_bytes).finish_non_exhaustive()
    }
}

/// Unwinds to [`Scope::run`] if this thread's scope is interrupted. It costs about a nanosecond.
#[inline]
pub fn check() {
    if with_current(|scope| scope.interruption().is_some()) == Some(true) {
        unwind();
    }
}

/// For a short change to what others share, which unwinding would leave half made. It is in no scope meanwhile.
pub fn shielded<T>(change: impl FnOnce() -> T) -> T {
    let scope = enter(ptr::null());
    let outcome = change();
    enter(scope);
    outcome
}

/// The address of the scope that this thread is in. It may be called in a signal handler.
pub fn current_address() -> Option<usize> {
    with_current(|scope| ptr::from_ref(scope).addr())
}

#[cold]
fn unwind() {
    if !thread::panicking() {
        resume_unwind(Box::new(Unwinding));
    }
}

/// Unwinds if this thread is in a scope. The system may have refused the allocation, and not the budget.
pub(crate) fn handle_refusal(asked_bytes: usize) {
    with_current(|scope| {
        let _ = scope.interrupted.set(Interrupted::OutOfMemory(scope.demand(asked_bytes)));
        unwind();
    });
}

#[inline]
#[allow(unsafe_code)]
fn with_current<T>(visit: impl FnOnce(&Scope) -> T) -> Option<T> {
    // SAFETY: the pointer is set only while a `Scope::run` on this thread borrows the scope.
    unsafe { ACCOUNTS.with(|accounts| accounts.scope.get()).as_ref() }.map(visit)
}

/// Returns the scope that it replaces.
fn enter(scope: *const Scope) -> *const Scope {
    ACCOUNTS.with(|accounts| {
        let (allocated_bytes, freed_bytes) = (accounts.allocated_bytes.take(), accounts.freed_bytes.take());
        with_current(|scope| scope.book(allocated_bytes, freed_bytes));
        accounts.scope.replace(scope)
    })
}

/// Whether this thread may allocate so much more.
#[inline]
pub(crate) fn note_allocation(bytes: usize) -> bool {
    ACCOUNTS.with(|accounts| {
        let allocated_bytes = accounts.allocated_bytes.get() + bytes;
        if allocated_bytes >= SETTLE_EVERY_BYTES {
            return settle(accounts, bytes);
        }
        accounts.allocated_bytes.set(allocated_bytes);
        true
    })
}

#[inline]
pub(crate) fn note_release(bytes: usize) {
    ACCOUNTS.with(|accounts| accounts.freed_bytes.set(accounts.freed_bytes.get().wrapping_add(bytes)));
}

#[cold]
fn settle(accounts: &Accounts, asked_bytes: usize) -> bool {
    let recent_bytes = accounts.allocated_bytes.take();
    let decide = |scope: &Scope| {
        scope.book(recent_bytes, accounts.freed_bytes.take());
        // The budget may allocate, and must not be asked about that.
        enter(ptr::null());
        let is_granted = scope.grants(asked_bytes, recent_bytes) || thread::panicking();
        enter(scope);
        if is_granted {
            scope.book(asked_bytes, 0);
        }
        is_granted
    };
    with_current(decide).unwrap_or(true)
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::sync::Barrier;

    use super::*;

    const MIB: usize = 1 << 20;

    fn cancelled_within(body: fn()) -> Result<(), Interrupted> {
        let (scope, started) = (Scope::new(Budget::new(|_| true)), Barrier::new(2));
        let endless = || {
            started.wait();
            loop {
                body();
            }
        };
        thread::scope(|threads| {
            let running = threads.spawn(|| scope.run(endless));
            started.wait();
            scope.cancel();
            running.join().unwrap()
        })
    }

    #[test]
    fn a_loop_stops_whether_it_checks_or_only_allocates() {
        assert_eq!(cancelled_within(check), Err(Interrupted::Cancelled));
        assert_eq!(cancelled_within(|| drop(black_box(Box::new([0_u8; 100])))), Err(Interrupted::Cancelled));
    }

    #[test]
    fn too_much_is_refused_whether_at_once_or_little_by_little() {
        let budget = Budget::fixed(0, 64 * MIB, 64 * MIB);
        let at_once = Scope::new(budget.clone()).run(|| black_box(vec![1_u8; 1 << 40]).len());
        assert!(matches!(at_once, Err(Interrupted::OutOfMemory(demand)) if demand.asked_bytes == 1 << 40));
        let scope = Scope::new(budget.clone());
        let slowly = scope.run(|| std::collections::LinkedList::from_iter(std::iter::repeat([0_u8; 1000])).len());
        assert!(matches!(slowly, Err(Interrupted::OutOfMemory(demand)) if demand.own_bytes < 66 * MIB));
        assert!(scope.held_bytes() < MIB, "unwinding frees what it held");
        assert_eq!(Scope::new(budget).run(|| black_box(vec![1_u8; 60 * MIB]).len()), Ok(60 * MIB));
    }

    #[test]
    fn a_small_scope_is_spared_beside_a_large_one() {
        let budget = Budget::fixed(8 * MIB, 64 * MIB, 64 * MIB);
        let large = Scope::new(budget.clone());
        let _held = large.run(|| black_box(vec![0_u8; 63 * MIB])).unwrap();
        let take = |bytes: usize| Scope::new(budget.clone()).run(|| drop(black_box(vec![0_u8; bytes]))).is_ok();
        assert!(take(7 * MIB) && !take(9 * MIB));
        drop(large);
        assert!(take(9 * MIB));
    }

    #[test]
    fn a_nested_scope_stops_with_the_outer_one_but_has_its_own_memory() {
        let (outer, mut inner) = (Scope::new(Budget::fixed(0, MIB, MIB)), Scope::new(Budget::new(|_| true)));
        assert_eq!(outer.run(|| inner.run_nested(|| black_box(vec![1_u8; 9 * MIB]).len())), Ok(Ok(9 * MIB)));
        let endless = || {
            outer.cancel();
            loop {
                check();
            }
        };
        assert_eq!(outer.run(|| inner.run_nested(endless).is_ok()), Err(Interrupted::Cancelled));
    }

    #[test]
    #[should_panic = "a defect"]
    fn other_panics_pass_through() {
        let _ = Scope::new(Budget::new(|_| true)).run(|| panic!("a defect"));
    }
}
