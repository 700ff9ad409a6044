//! Bounds what one user may put in the ledger, so that nobody can fill it for everybody.
//!
//! Live queries take space by the size of their records. Beyond a small part of the quota those go to the store
//! instead, which costs a round trip. Ended queries take space by their number until they are archived, which is
//! soon unless the store takes no writes. A user who has too much of either is refused.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use holdfast_ledger::{Footprint, INLINE_RECORD_BYTES, Ledger, LiveQuery, Share};
use holdfast_protocol::QueryId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Each coordinator keeps up to this part of a user's quota in the ledger as large records of live queries.
const LIVE_PARTS: u64 = 32;
/// Small records and outlines stay in the ledger all the same. Once all come to this part, it refuses the user.
const REFUSING_PARTS: u64 = 4;
/// A record this small takes little more room than its outline would.
const ALWAYS_INLINE_BYTES: usize = 2 << 10;
/// Ended queries are counted again once a coordinator has accepted this part of what the user had left.
const RECOUNT_PARTS: u64 = 32;
/// And no more often than this for a user who has nothing left.
const RECOUNT_EVERY: Duration = Duration::from_secs(2);

pub struct LedgerQuota {
    ledger: Ledger,
    bytes_per_user: u64,
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Usage {
    users: HashMap<String, UserUsage>,
    live: HashMap<QueryId, Charge>,
}

#[derive(Default)]
struct UserUsage {
    live_bytes: u64,
    is_over: bool,
    /// Whether its ended queries take half of its quota.
    has_backlog: bool,
    accepted_until_recount: u64,
    counted_at: Option<Instant>,
    is_counting: bool,
}

struct Charge {
    user: String,
    bytes: u64,
    since: Instant,
    /// The position that was appended to last, and its limit. A record that is sent again must be the same bytes.
    last_limit: Option<(u32, usize)>,
}

impl LedgerQuota {
    pub fn new(ledger: Ledger, bytes_per_user: u64) -> Self {
        Self { ledger, bytes_per_user, usage: Mutex::default() }
    }

    /// By the last count, which is made in the background so that no submission waits for it.
    pub fn has_room(self: &Arc<Self>, user: &str) -> bool {
        let mut usage = self.usage.lock();
        let used = usage.users.entry(user.into()).or_default();
        let rests = used.is_over && used.counted_at.is_some_and(|at| at.elapsed() < RECOUNT_EVERY);
        if used.accepted_until_recount == 0 && !rests && !std::mem::replace(&mut used.is_counting, true) {
            tokio::spawn(self.clone().recount(user.into()));
        }
        !used.is_over && used.live_bytes <= self.bytes_per_user / REFUSING_PARTS
    }

    /// Like `has_room`, for a write that is to be announced or held. Whoever forestalls it makes an ended query of it.
    pub fn may_announce(self: &Arc<Self>, user: &str) -> bool {
        let has_room = self.has_room(user);
        let mut usage = self.usage.lock();
        let used = usage.users.entry(user.into()).or_default();
        used.accepted_until_recount = used.accepted_until_recount.saturating_sub(1);
        has_room
    }

    async fn recount(self: Arc<Self>, user: String) {
        let count = self.ledger.count_retired(&user).await;
        let mut usage = self.usage.lock();
        let used = usage.users.entry(user).or_default();
        (used.is_counting, used.counted_at) = (false, Some(Instant::now()));
        if let Ok(ended) = count {
            let (ample, small) = (Footprint::Ample.bytes(), Footprint::Small.bytes());
            let taken = ended * small + ended.min(self.most_ample()) * (ample - small);
            let left = self.bytes_per_user.saturating_sub(taken);
            (used.is_over, used.has_backlog) = (left < small, ended >= self.most_ample());
            used.accepted_until_recount = left / ample / RECOUNT_PARTS;
        }
    }

    fn most_ample(&self) -> u64 {
        self.bytes_per_user / 2 / Footprint::Ample.bytes()
    }

    /// For the user's next retirement.
    pub fn footprint(&self, user: &str) -> Footprint {
        let has_backlog = self.usage.lock().users.get(user).is_some_and(|used| used.has_backlog);
        if has_backlog || self.most_ample() == 0 { Footprint::Small } else { Footprint::Ample }
    }

    /// For the user's next acceptance.
    pub fn share(&self, user: &str) -> Share {
        let live_bytes = self.usage.lock().users.get(user).map_or(0, |used| used.live_bytes);
        Share { user: user.into(), inline_bytes: self.limit_beyond(live_bytes) }
    }

    /// The same for a later record of a query that has been charged.
    pub fn share_at(&self, query: &QueryId, position: u32) -> Share {
        let Usage { users, live } = &mut *self.usage.lock();
        let Some(charge) = live.get_mut(query) else { return Share::default() };
        charge.last_limit.take_if(|(last, _)| *last != position);
        let limit = self.limit_beyond(users.get(&charge.user).map_or(0, |used| used.live_bytes));
        Share { user: charge.user.clone(), inline_bytes: charge.last_limit.get_or_insert((position, limit)).1 }
    }

    fn limit_beyond(&self, live_bytes: u64) -> usize {
        let left = (self.bytes_per_user / LIVE_PARTS).saturating_sub(live_bytes);
        usize::try_from(left).unwrap_or(usize::MAX).clamp(ALWAYS_INLINE_BYTES, INLINE_RECORD_BYTES)
    }

    /// Takes note of a later record that is in the ledger.
    pub fn charge_more(&self, query: &QueryId, bytes: u64) {
        let Usage { users, live } = &mut *self.usage.lock();
        if let Some(charge) = live.get_mut(query) {
            charge.bytes += bytes;
            users.entry(charge.user.clone()).or_default().live_bytes += bytes;
        }
    }

    /// Takes note of an acceptance that is in the ledger, or of a takeover.
    pub fn charge(&self, user: &str, query: &QueryId, bytes: u64) {
        let usage = &mut *self.usage.lock();
        if let Entry::Vacant(vacant) = usage.live.entry(query.clone()) {
            vacant.insert(Charge { user: user.into(), bytes, since: Instant::now(), last_limit: None });
            let used = usage.users.entry(user.into()).or_default();
            used.live_bytes += bytes;
            used.accepted_until_recount = used.accepted_until_recount.saturating_sub(1);
        }
    }

    /// Takes the live queries, as a read found them that began at `as_of`.
    pub fn release_all_but(&self, live: &[LiveQuery], as_of: Instant) {
        let live: HashSet<&QueryId> = live.iter().map(|query| &query.id).collect();
        let usage = &mut *self.usage.lock();
        for (_, charge) in usage.live.extract_if(|query, charge| charge.since < as_of && !live.contains(query)) {
            usage.users.entry(charge.user).or_default().live_bytes -= charge.bytes;
        }
    }
}
