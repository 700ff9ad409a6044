//! Whether the fleet can take another query, judged from what all coordinators say in their heartbeats.
//!
//! Each tells how much work its queries have left, and how fast they have been getting through it. That rate is
//! measured, so it holds whatever is short: cores, memory or the store. The backlog over the rate is how long a newcomer
//! would wait. A burst is no overload, so nobody is refused until a queue has stood for a while.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{Lane, NodeId, QueryId};
use serde::{Deserialize, Serialize};

use super::Settings;
use super::admission::Running;
use super::attribution::Census;
use super::query::Offer;
use crate::Time;

/// Longer than the hourly burst of dashboards takes to arrive.
const LONGEST_BURST: Duration = Duration::from_secs(15);
/// A queue stands while it would take over this part of the lane's limit.
const STANDING_PARTS: u32 = 10;
/// What each second's rate counts for in the mean.
const RATE_PARTS: u64 = 6;
/// The other users of a lane are told of together.
const USERS_NAMED: usize = 16;
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(600);

/// What one coordinator's queries ask of the fleet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Demand {
    pub lanes: [LaneDemand; 3],
    /// For each account with a limit on its queries at once.
    pub running: BTreeMap<String, Running>,
    /// The pages that its clients ask for, of queries whose owners it cannot tell directly.
    pub readers: Vec<(QueryId, u64)>,
    /// The queries that it asks its peers to take.
    pub offers: Vec<Offer>,
    pub census: Census,
}

impl Demand {
    /// What is left of it while the queries of a coordinator that has gone are being taken over.
    pub fn orphaned(self) -> Self {
        let running = self.running.into_iter().map(|(account, running)| (account, running.orphaned()));
        Self { running: running.collect(), ..Self::default() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LaneDemand {
    /// The work that is left, for the users who have most.
    named_us: Vec<(String, u64)>,
    other_users: u64,
    others_us: u64,
    /// In the last second.
    served_us_per_s: u64,
}

impl LaneDemand {
    fn backlog_us(&self) -> u64 {
        self.named_us.iter().map(|(_, us)| us).sum::<u64>() + self.others_us
    }
}

#[derive(Debug, Default)]
pub(super) struct Pressure {
    own: [LaneDemand; 3],
    pub peers: Vec<Demand>,
    pub peers_out_of_memory: Vec<NodeId>,
    /// Those that are alive, or went after a notice.
    pub accounted_for: Vec<NodeId>,
    lanes: [LaneState; 3],
    reviewed: Time,
}

#[derive(Clone, Copy, Debug, Default)]
struct LaneState {
    /// By this coordinator, since the last review.
    served_us: u64,
    /// By all.
    mean_us_per_s: u64,
    standing_since: Option<Time>,
}

impl Pressure {
    pub fn own(&self) -> &[LaneDemand; 3] {
        &self.own
    }

    pub fn offers(&self) -> impl Iterator<Item = &Offer> {
        self.peers.iter().flat_map(|peer| &peer.offers)
    }

    pub fn note_served(&mut self, lane: Lane, work_us: u64) {
        self.lanes[lane as usize].served_us += work_us;
    }

    /// Call once a second, with the work that each lane's users have left.
    pub fn review(&mut self, now: Time, settings: &Settings, backlogs: [BTreeMap<&str, u64>; 3]) {
        let passed_us = ((now - std::mem::replace(&mut self.reviewed, now)).as_micros() as u64).max(1);
        for (lane, backlog) in Lane::ALL.into_iter().zip(backlogs) {
            let mut users = Vec::from_iter(backlog);
            users.sort_by_key(|&(_, us)| Reverse(us));
            let others = users.split_off(USERS_NAMED.min(users.len()));
            self.own[lane as usize] = LaneDemand {
                named_us: users.into_iter().map(|(user, us)| (user.to_owned(), us)).collect(),
                other_users: others.len() as u64,
                others_us: others.iter().map(|(_, us)| us).sum(),
                served_us_per_s: std::mem::take(&mut self.lanes[lane as usize].served_us) * 1_000_000 / passed_us,
            };
            let rate: u64 = self.all(lane).map(|it| it.served_us_per_s).sum();
            let state = &mut self.lanes[lane as usize];
            // A second in which nothing moved is a lull or an outage, and says nothing of what the fleet can do.
            if rate > 0 {
                let mean = if state.standing_since.is_some() { state.mean_us_per_s } else { rate };
                state.mean_us_per_s = mean - mean / RATE_PARTS + rate / RATE_PARTS;
            }
            let stands = self.backlog(lane) > settings.longest_wait[lane as usize] / STANDING_PARTS;
            let since = &mut self.lanes[lane as usize].standing_since;
            *since = stands.then(|| since.unwrap_or(now));
        }
    }

    /// Of all lanes and coordinators: the work done in the last second, and the work that is left.
    pub fn totals(&self) -> (u64, u64) {
        let all = Lane::ALL.into_iter().flat_map(|lane| self.all(lane));
        all.fold((0, 0), |(served, left), it| (served + it.served_us_per_s, left + it.backlog_us()))
    }

    /// How long the lane's accepted work will take.
    pub fn backlog(&self, lane: Lane) -> Duration {
        self.time_for(lane, self.all(lane).map(LaneDemand::backlog_us).sum())
    }

    /// If a query of this user could not start within its lane's limit: how long it will be until one can.
    pub fn refusal(&self, now: Time, settings: &Settings, lane: Lane, user: &str, work_us: u64) -> Option<Duration> {
        let state = self.lanes[lane as usize];
        state.standing_since.filter(|&since| now - since >= LONGEST_BURST)?;
        let mut users = BTreeMap::<&str, u64>::new();
        self.all(lane).flat_map(|it| &it.named_us).for_each(|(name, us)| *users.entry(name).or_default() += us);
        // Users get equal parts, so none delays this one by more than its own backlog takes, or a short query would.
        let short_us = (state.mean_us_per_s as f64 * settings.long_after.as_secs_f64()) as u64;
        let own_us = users.get(user).copied().unwrap_or(0).max(work_us.min(short_us));
        let named_us: u64 = users.values().map(|&us| us.min(own_us)).sum();
        let others_us: u64 = self.all(lane).map(|it| it.others_us.min(it.other_users.saturating_mul(own_us))).sum();
        let excess = self.time_for(lane, named_us + others_us).checked_sub(settings.longest_wait[lane as usize])?;
        Some(excess.min(LONGEST_RETRY_AFTER))
    }

    fn all(&self, lane: Lane) -> impl Iterator<Item = &LaneDemand> {
        self.peers.iter().map(|peer| &peer.lanes).chain([&self.own]).map(move |lanes| &lanes[lane as usize])
    }

    fn time_for(&self, lane: Lane, work_us: u64) -> Duration {
        Duration::from_millis(
            work_us.saturating_mul(1000).checked_div(self.lanes[lane as usize].mean_us_per_s).unwrap_or(0),
        )
    }
}
