//! Memory that is held for a scope, though other threads or other scopes allocate it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::{Budget, Interrupted, Scope, shielded};

/// It counts against the [shared](Scope::shared) scope in which it was made, until it is dropped. Made anywhere else,
/// it counts against nothing.
pub struct Charge {
    scope: Option<Arc<Scope>>,
    bytes: AtomicUsize,
}

impl Charge {
    pub fn here() -> Arc<Self> {
        Arc::new(Self { scope: Scope::current_if_shared(), bytes: AtomicUsize::new(0) })
    }

    /// False if the scope is interrupted, by this demand or otherwise.
    pub fn set(&self, bytes: usize) -> bool {
        let Some(scope) = &self.scope else { return true };
        shielded(|| scope.recharge(self.bytes.swap(bytes, Relaxed), bytes))
    }

    /// Runs `work` on this thread. What it allocates and does not free is the charge.
    pub fn run<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> Result<T, Interrupted> {
        if self.scope.is_none() {
            return Ok(work());
        }
        let charge = self.clone();
        let own = Scope::shared(Budget::new(move |demand| charge.set(demand.own_bytes)));
        let outcome = own.run(work);
        self.set(own.held_bytes());
        outcome
    }

    /// What it is now counts for as long as the scope lives.
    pub fn keep(&self) {
        self.bytes.store(0, Relaxed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    const MIB: usize = 1 << 20;

    fn take_on_another_thread(bytes: usize) -> (Arc<Charge>, bool) {
        let charge = Charge::here();
        let take = || charge.run(|| black_box(vec![1_u8; bytes])).is_ok();
        let is_granted = std::thread::scope(|threads| threads.spawn(take).join().unwrap());
        (charge, is_granted)
    }

    #[test]
    fn what_other_threads_take_for_a_scope_counts_until_it_is_dropped_unless_it_is_kept() {
        let scope = Scope::shared(Budget::fixed(0, 64 * MIB, 64 * MIB));
        assert_eq!(scope.run(|| [40, 40].map(|mib| take_on_another_thread(mib * MIB).1)), Ok([true, true]));
        scope.run(|| take_on_another_thread(40 * MIB).0.keep()).unwrap();
        let outcome = scope.run(|| assert!(!take_on_another_thread(40 * MIB).1));
        assert!(matches!(outcome, Err(Interrupted::OutOfMemory(demand)) if demand.own_bytes >= 80 * MIB));
    }

    #[test]
    fn a_scope_that_is_not_shared_is_not_charged() {
        let scope = Scope::new(Budget::fixed(0, 8 * MIB, 8 * MIB));
        assert_eq!(scope.run(|| take_on_another_thread(40 * MIB).1), Ok(true));
    }
}
