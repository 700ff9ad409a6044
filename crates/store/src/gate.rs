//! A budget of bytes, handed out in the order of the attempts' priorities.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use holdfast_interrupt::shielded;
use holdfast_protocol::Lane;
use holdfast_sharing::{FairQueue, Key, Priority, Shares, Turn};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A lane or a user that has been idle goes first for this much: a small dashboard's worth.
const CREDIT_BYTES: u64 = 8 << 20;
/// Requests that pass others may take the budget to this many times its limit.
const MOST_LIMITS: u64 = 4;

/// A lane, and a size of query. What was granted for a guaranteed share goes before all those, as `None`.
type Tier = Option<(Lane, u8)>;

#[derive(Debug)]
pub struct Gate(Mutex<State>);

#[derive(Debug)]
struct State {
    limit: u64,
    taken: u64,
    /// `None` if the limit is for all tiers together.
    taken_by: Option<BTreeMap<Tier, u64>>,
    waiting_bytes: u64,
    /// By their numbers.
    requests: BTreeMap<u64, Request>,
    next_number: u64,
    waiting: FairQueue<Claim>,
}

/// One that waits.
#[derive(Debug)]
struct Request {
    bytes: u64,
    claims: Vec<Key>,
    /// Tells which claim it was granted on.
    grant: oneshot::Sender<usize>,
    /// Its permit's, which may be dropped before it hears of the grant.
    granted_in: Arc<OnceLock<Tier>>,
}

/// A request's place in the queue under one of its priorities.
#[derive(Clone, Copy, Debug)]
struct Claim {
    request: u64,
    index: usize,
    own_tier: Tier,
}

impl Claim {
    fn tier_in(self, turn: Turn) -> Tier {
        self.own_tier.filter(|_| !turn.is_guaranteed())
    }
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
        let (requests, waiting) = (BTreeMap::new(), FairQueue::new(shares, CREDIT_BYTES));
        Arc::new(Self(Mutex::new(State {
            limit,
            taken: 0,
            taken_by: None,
            waiting_bytes: 0,
            requests,
            next_number: 0,
            waiting,
        })))
    }

    /// For bytes in flight, which cannot be taken back. A request does not count those of longer lanes and larger
    /// queries, so that a small query has a window to itself at once, and with it much of the link.
    pub fn with_overtaking(limit: u64, shares: Shares) -> Arc<Self> {
        let gate = Self::new(limit, shares);
        gate.0.lock().taken_by = Some(BTreeMap::new());
        gate
    }

    /// Joins the queue at once, and not at the first poll. More than half of the limit is granted once half is
    /// free, so that one large request can follow another without a gap.
    pub fn acquire(self: &Arc<Self>, priority: Priority, bytes: u64) -> impl Future<Output = Permit> + use<> {
        let granted = self.acquire_for_any(&[priority], bytes);
        async move { granted.await.0 }
    }

    /// For bytes that several want: whoever's turn comes first pays for them. Also returns which that was.
    pub fn acquire_for_any(
        self: &Arc<Self>,
        priorities: &[Priority],
        bytes: u64,
    ) -> impl Future<Output = (Permit, usize)> + use<> {
        let ((grant, granted), tier) = (oneshot::channel(), Arc::new(OnceLock::new()));
        let request = self.change(|state| {
            let request = state.next_number;
            let claims = priorities.iter().zip(0..).map(|(&priority, index)| {
                state.waiting.push(priority, Claim { request, index, own_tier: Some((priority.lane, priority.size)) })
            });
            let claims = claims.collect();
            state.requests.insert(request, Request { bytes, claims, grant, granted_in: tier.clone() });
            (state.next_number, state.waiting_bytes) = (request + 1, state.waiting_bytes + bytes);
            request
        });
        let permit = Permit { gate: self.clone(), tier, bytes: bytes.into(), request: Some(request) };
        async move { (permit, granted.await.expect("only its permit takes a request out of the queue")) }
    }

    /// Only what nobody is waiting for, and at most half of the budget.
    pub fn acquire_spare(self: &Arc<Self>, bytes: u64) -> Option<Permit> {
        let mut state = self.0.lock();
        (state.waiting.is_empty() && state.taken + bytes <= state.limit / 2).then(|| {
            state.take(None, bytes);
            Permit { gate: self.clone(), tier: Arc::default(), bytes: bytes.into(), request: None }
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

    /// Of those in which a request is waiting.
    pub fn shortest_lane(&self) -> Option<Lane> {
        self.0.lock().waiting.shortest_lane()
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
        while self.waiting.peek().is_some_and(|(turn, &claim)| self.has_room(turn, claim)) {
            let Some((turn, claim)) = self.waiting.pop() else { break };
            let Request { bytes, grant, granted_in, .. } = self.withdraw(claim.request).expect("it had a claim");
            self.waiting.charge(turn, bytes);
            self.take(*granted_in.get_or_init(|| claim.tier_in(turn)), bytes);
            // A waiter that has just gone is about to drop its permit.
            let _ = grant.send(claim.index);
        }
    }

    /// `None` if it waits no longer.
    fn withdraw(&mut self, request: u64) -> Option<Request> {
        let request = self.requests.remove(&request)?;
        for &claim in &request.claims {
            self.waiting.remove(claim);
        }
        self.waiting_bytes -= request.bytes;
        Some(request)
    }

    fn has_room(&self, turn: Turn, claim: Claim) -> bool {
        let bytes = self.requests[&claim.request].bytes.min(self.limit / 2);
        let fits = |taken: u64, limit: u64| taken + bytes <= limit;
        let Some(taken_by) = &self.taken_by else { return fits(self.taken, self.limit) };
        let own = claim.tier_in(turn);
        // One long request for a guaranteed share must not shut out all the short ones until it has ended.
        let counted = |(tier, &bytes): (&Tier, &u64)| {
            if tier.is_none() && own.is_some() { bytes.min(self.limit / 2) } else { bytes }
        };
        let before = taken_by.range(..=own).map(counted).sum();
        fits(before, self.limit) && fits(self.taken, self.limit.saturating_mul(MOST_LIMITS))
    }

    fn take(&mut self, tier: Tier, bytes: u64) {
        self.taken += bytes;
        self.taken_by.iter_mut().for_each(|taken_by| *taken_by.entry(tier).or_default() += bytes);
    }

    fn give_back(&mut self, tier: Tier, bytes: u64) {
        self.taken -= bytes;
        self.taken_by.iter_mut().for_each(|taken_by| *taken_by.entry(tier).or_default() -= bytes);
    }
}

#[derive(Debug)]
pub struct Permit {
    gate: Arc<Gate>,
    tier: Arc<OnceLock<Tier>>,
    bytes: AtomicU64,
    /// Unless it never had to wait.
    request: Option<u64>,
}

impl Permit {
    fn tier(&self) -> Tier {
        self.tier.get().copied().flatten()
    }

    /// Gives back all but this much.
    pub fn shrink_to(&self, bytes: u64) {
        let freed = self.bytes.fetch_min(bytes, Relaxed).saturating_sub(bytes);
        if freed > 0 {
            self.gate.change(|state| state.give_back(self.tier(), freed));
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let bytes = *self.bytes.get_mut();
        self.gate.change(|state| {
            if self.request.and_then(|request| state.withdraw(request)).is_none() {
                state.give_back(self.tier(), bytes);
            }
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

    #[test]
    fn with_overtaking_each_smaller_query_has_a_window_of_its_own_up_to_a_bound() {
        let gate = Gate::with_overtaking(10, Shares::default());
        let granted = |size| gate.acquire(of_size(size), 10).now_or_never();
        let large = granted(9).unwrap();
        assert!(granted(9).is_none());
        let smaller = [8, 7, 6].map(|size| granted(size).unwrap());
        assert!(granted(5).is_none());
        drop(large);
        assert!(granted(8).is_none() && granted(5).is_some());
        drop(smaller);
        assert_eq!(gate.pressure(), Pressure { limit_bytes: 10, ..Pressure::default() });
    }

    #[test]
    fn bytes_that_two_want_are_granted_once_at_the_first_turn_of_either() {
        let gate = Gate::new(10, Shares::default());
        let first = gate.acquire(of_size(1), 10).now_or_never().unwrap();
        let long = Priority { lane: Lane::Long, ..of_size(9) };
        let (ahead, shared) = (gate.acquire(of_size(1), 10), gate.acquire_for_any(&[of_size(5), long], 10));
        drop(first);
        let (_room, payer) = shared.now_or_never().unwrap();
        assert_eq!((payer, gate.pressure()), (1, Pressure { limit_bytes: 10, taken_bytes: 10, waiting_bytes: 10 }));
        drop(ahead);
    }
}
