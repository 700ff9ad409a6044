//! A budget of bytes, handed out in the order of the attempts' priorities.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use holdfast_interrupt::shielded;
use holdfast_sharing::{FairQueue, Key, Priority, Shares};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A lane or a user that has been idle goes first for this much: a small dashboard's worth.
const CREDIT_BYTES: u64 = 8 << 20;

#[derive(Debug)]
pub struct Gate(Mutex<State>);

#[derive(Debug)]
struct State {
    limit: u64,
    taken: u64,
    waiting_bytes: u64,
    waiting: FairQueue<(u64, oneshot::Sender<()>)>,
}

/// How much of a budget is spoken for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pressure {
    pub limit_bytes: u64,
    pub taken_bytes: u64,
    pub waiting_bytes: u64,
}

impl Gate {
    pub fn new(limit: u64, shares: Shares) -> Arc<Self> {
        let waiting = FairQueue::new(shares, CREDIT_BYTES);
        Arc::new(Self(Mutex::new(State { limit, taken: 0, waiting_bytes: 0, waiting })))
    }

    /// Joins the queue at once, and not at the first poll. More than half of the limit is granted once half is
    /// free, so that one large request can follow another without a gap.
    pub fn acquire(self: &Arc<Self>, priority: Priority, bytes: u64) -> impl Future<Output = Permit> + use<> {
        let (grant, granted) = oneshot::channel();
        let queued = self.change(|state| {
            state.waiting_bytes += bytes;
            Some(state.waiting.push(priority, (bytes, grant)))
        });
        let mut permit = Permit { gate: self.clone(), bytes: bytes.into(), queued };
        async move {
            granted.await.expect("only its permit takes a waiter out of the queue");
            permit.queued = None;
            permit
        }
    }

    /// Only what nobody is waiting for, and at most half of the budget.
    pub fn acquire_spare(self: &Arc<Self>, bytes: u64) -> Option<Permit> {
        let mut state = self.0.lock();
        (state.waiting.is_empty() && state.taken + bytes <= state.limit / 2).then(|| {
            state.taken += bytes;
            Permit { gate: self.clone(), bytes: bytes.into(), queued: None }
        })
    }

    pub fn set_limit(&self, limit: u64) {
        self.change(|state| state.limit = limit);
    }

    /// A task that is stopped half way through a change would leave every other's accounts wrong.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        shielded(|| {
            let mut state = self.0.lock();
            let outcome = change(&mut state);
            state.admit();
            outcome
        })
    }

    pub fn pressure(&self) -> Pressure {
        let state = self.0.lock();
        Pressure { limit_bytes: state.limit, taken_bytes: state.taken, waiting_bytes: state.waiting_bytes }
    }
}

impl State {
    /// Nobody overtakes the first, or small requests would starve a large one. So a large one that waits leaves some
    /// room, in which a small one of a better priority starts at once.
    fn admit(&mut self) {
        while self.waiting.peek().is_some_and(|(bytes, _)| self.taken + (*bytes).min(self.limit / 2) <= self.limit) {
            let Some((turn, (bytes, grant))) = self.waiting.pop() else { break };
            self.waiting.charge(turn, bytes);
            (self.taken, self.waiting_bytes) = (self.taken + bytes, self.waiting_bytes - bytes);
            // A waiter that has just gone is about to drop its permit.
            let _ = grant.send(());
        }
    }
}

#[derive(Debug)]
pub struct Permit {
    gate: Arc<Gate>,
    bytes: AtomicU64,
    /// Until its holder learns that it was granted.
    queued: Option<Key>,
}

impl Permit {
    /// Gives back all but this much.
    pub fn shrink_to(&self, bytes: u64) {
        let freed = self.bytes.fetch_min(bytes, Relaxed).saturating_sub(bytes);
        if freed > 0 {
            self.gate.change(|state| state.taken -= freed);
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let bytes = *self.bytes.get_mut();
        self.gate.change(|state| match self.queued.and_then(|key| state.waiting.remove(key)) {
            Some(_) => state.waiting_bytes -= bytes,
            None => state.taken -= bytes,
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn of_size(size: u8) -> Priority {
        Priority { size, accepted_us: (100 - size).into(), ..Priority::default() }
    }

    #[test]
    fn a_small_query_passes_a_waiting_large_one_and_whoever_gives_up_leaves_nothing_behind() {
        let gate = Gate::new(10, Shares::default());
        let first = gate.acquire(of_size(9), 8).now_or_never().unwrap();
        let (mut second, third) = (gate.acquire(of_size(9), 8).boxed(), gate.acquire(of_size(9), 1));
        let small = gate.acquire(of_size(1), 2).now_or_never().unwrap();
        assert_eq!(gate.pressure(), Pressure { limit_bytes: 10, taken_bytes: 10, waiting_bytes: 9 });

        first.shrink_to(4);
        assert!((&mut second).now_or_never().is_none());
        drop(small);
        let second = second.now_or_never().unwrap();
        drop((first, second, third));
        assert_eq!(gate.pressure(), Pressure { limit_bytes: 10, ..Pressure::default() });
        assert!(gate.acquire(of_size(9), 1000).now_or_never().is_some());
    }
}
