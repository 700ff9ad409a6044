//! Whether the fleet can take another query, judged from what all coordinators say in their heartbeats.
//!
//! Each tells how much work its queries have left, how much has come and how much was done. The backlog over the fleet's
//! [`Capacity`] is how long a newcomer would wait. A burst may queue up to one limit, since the queue will go by itself.
//! Under a lasting overload a long queue only adds to every wait, so a lower limit holds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::{Lane, NodeId, QueryContext, QueryId};
use serde::{Deserialize, Serialize};

use super::Settings;
use super::admission::Running;
use super::attribution::Census;
use super::bursts::Bursts;
use super::capacity::{Capacity, Sample};
use super::query::Offer;
use super::quotas::Bucket;
use crate::{Time, hash};

/// More work than the fleet can do is a burst for so many seconds, and then an overload.
const LONGEST_BURST_S: u32 = 30;
/// After so many the limit falls, step by step. If newcomers kept a burst's queue full, its last queries would wait far longer.
const SURE_BURST_S: u32 = 5;
/// A burst may queue for this many times its lane's limit,
const BURST_FACTOR: u32 = 6;
/// but not beyond this, since many clients give up after a minute.
const LONGEST_BURST_WAIT: Duration = Duration::from_secs(45);
/// What a lane is taken to get of a busy fleet until it is seen to get more. It is the least of the default shares.
const LEAST_SHARE: f64 = 0.2;
/// What each second's rate counts for in the mean.
const RATE_STEP: f64 = 0.5;
/// The other users of a lane are told of together.
const USERS_NAMED: usize = 16;
/// The oldest queries of further users are not told of. That only lets more start.
const OLDEST_TOLD: usize = 256;
/// How long the oldest query that a user has in the cluster may wait for a turn.
const LONGEST_TURN_WAIT: Duration = Duration::from_secs(10);
const REFUSALS_REMEMBERED: usize = 65_536;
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
    /// For each account with a CPU quota.
    pub quotas: BTreeMap<String, Bucket>,
    /// The work each second of a burst that it foresees. A new coordinator has not seen the last one.
    pub foreseen_us: u64,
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
    /// The work that new workers would be for.
    urgent_us: u64,
    /// The attempts of queries that do not wait for their readers.
    working: usize,
    /// When the oldest query that competes for workers was accepted, by a hash of its user's name.
    oldest_us: BTreeMap<u64, i64>,
    flow: Flow,
    pub attempts: usize,
}

/// What one user has in a lane.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct UserBacklog {
    pub work_us: u64,
    pub urgent_us: u64,
    pub working: usize,
    pub oldest_us: Option<i64>,
}

/// The work of one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Flow {
    accepted_us: u64,
    refused_us: u64,
    served_us: u64,
}

#[derive(Debug, Default)]
pub(super) struct Pressure {
    pub capacity: Capacity,
    pub bursts: Bursts,
    own: [LaneDemand; 3],
    pub peers: Vec<Demand>,
    pub peers_out_of_memory: Vec<NodeId>,
    /// Those that are alive, or went after a notice.
    pub accounted_for: Vec<NodeId>,
    lanes: [LaneState; 3],
    /// Hashes of the ids that were refused lately. A query is demand only once, however often its client tries.
    refused: BTreeSet<u64>,
}

#[derive(Debug, Default)]
struct LaneState {
    /// The work that each user has left here, including those whom the heartbeat does not name.
    users_us: BTreeMap<String, u64>,
    /// What each has been allowed to submit since. Without it, any number of queries that came together would pass.
    submitted_us: BTreeMap<String, u64>,
    /// The users whose oldest query in the cluster is here: when it was accepted, and since when it is the oldest.
    oldest: BTreeMap<u64, (i64, Time)>,
    /// This coordinator's since the last review, and its backlog then.
    flow: Flow,
    backlog_us: u64,
    /// The mean of what the whole fleet does for the lane each second.
    served: f64,
    /// Rises with each second that brings more work than the fleet can do, and falls with each that does not.
    excess_s: u32,
    is_overloaded: bool,
}

impl LaneDemand {
    fn backlog_us(&self) -> u64 {
        self.named_us.iter().map(|(_, us)| us).sum::<u64>() + self.others_us
    }
}

impl Pressure {
    pub fn own(&self) -> &[LaneDemand; 3] {
        &self.own
    }

    pub fn offers(&self) -> impl Iterator<Item = &Offer> {
        self.peers.iter().flat_map(|peer| &peer.offers)
    }

    pub fn note_served(&mut self, lane: Lane, work_us: u64) {
        self.lanes[lane as usize].flow.served_us += work_us;
    }

    pub fn note_submitted(&mut self, lane: Lane, user: &str, work_us: u64) {
        *self.lanes[lane as usize].submitted_us.entry(user.to_owned()).or_default() += work_us;
    }

    pub fn note_refused(&mut self, lane: Lane, query: &QueryId, work_us: u64) {
        if self.refused.len() >= REFUSALS_REMEMBERED {
            self.refused.clear();
        }
        if self.refused.insert(hash::text(query.as_str())) {
            self.lanes[lane as usize].flow.refused_us += work_us;
        }
    }

    pub fn set_backlog(&mut self, now: Time, lane: Lane, users: BTreeMap<&str, UserBacklog>, attempts: usize) {
        self.own[lane as usize].urgent_us = users.values().map(|it| it.urgent_us).sum();
        self.own[lane as usize].working = users.values().map(|it| it.working).sum();
        let oldest = users.iter().filter_map(|(user, it)| Some((hash::text(user), it.oldest_us?)));
        self.own[lane as usize].oldest_us = oldest.clone().take(OLDEST_TOLD).collect();
        let before = std::mem::take(&mut self.lanes[lane as usize].oldest);
        for (user, accepted_us) in oldest {
            let mut elsewhere = self.peers.iter().filter_map(|peer| peer.lanes[lane as usize].oldest_us.get(&user));
            if elsewhere.all(|&us| us >= accepted_us) {
                let since = before.get(&user).filter(|it| it.0 == accepted_us).map_or(now, |it| it.1);
                self.lanes[lane as usize].oldest.insert(user, (accepted_us, since));
            }
        }
        let mut users = Vec::from_iter(users.into_iter().map(|(user, it)| (user.to_owned(), it.work_us)));
        self.lanes[lane as usize].submitted_us.clear();
        self.lanes[lane as usize].users_us = users.iter().cloned().collect();
        users.sort_by_key(|&(_, us)| Reverse(us));
        let (others, own) = (users.split_off(USERS_NAMED.min(users.len())), &mut self.own[lane as usize]);
        (own.other_users, own.others_us) = (others.len() as u64, others.iter().map(|(_, us)| us).sum());
        (own.named_us, own.attempts) = (users, attempts);
    }

    /// Call once a second, with the time since the last call. `fleet` need not say anything of the work.
    pub fn review(&mut self, now: Time, passed: Duration, mut fleet: Sample, settings: &Settings) {
        for lane in Lane::ALL {
            let (own, state) = (&mut self.own[lane as usize], &mut self.lanes[lane as usize]);
            let Flow { refused_us, served_us, .. } = std::mem::take(&mut state.flow);
            let before_us = std::mem::replace(&mut state.backlog_us, own.backlog_us());
            let [accepted_us, refused_us, served_us] =
                [(state.backlog_us + served_us).saturating_sub(before_us), refused_us, served_us]
                    .map(|us| (us as f64 / passed.as_secs_f64()) as u64);
            own.flow = Flow { accepted_us, refused_us, served_us };
            let served = self.sum(lane, |it| it.flow.served_us);
            self.lanes[lane as usize].served += (served - self.lanes[lane as usize].served) * RATE_STEP;
            fleet.served += served;
            fleet.refused += self.sum(lane, |it| it.flow.refused_us);
            fleet.backlog += self.sum(lane, LaneDemand::backlog_us);
            fleet.urgent += self.sum(lane, |it| it.urgent_us);
        }
        fleet.served_long = self.sum(Lane::Long, |it| it.flow.served_us);
        fleet.long_attempts = self.all(Lane::Long).map(|it| it.working as f64).sum();
        self.bursts.observe(now, self.offered(Lane::Dashboard), settings);
        fleet.foreseen = self.peers.iter().map(|it| it.foreseen_us as f64 / 1e6).fold(self.bursts.foreseen(), f64::max);
        self.capacity.observe(fleet, settings);
        for lane in Lane::ALL {
            let is_excess = self.time_for(lane, self.offered(lane), settings) > Duration::from_secs(1);
            let has_queue = self.expected_wait(lane, settings) > settings.longest_wait[lane as usize];
            let state = &mut self.lanes[lane as usize];
            state.excess_s = state.excess_s.saturating_add_signed(if is_excess { 1 } else { -1 }).min(LONGEST_BURST_S);
            state.is_overloaded =
                state.excess_s == LONGEST_BURST_S || (state.is_overloaded && (state.excess_s > 0 || has_queue));
        }
    }

    /// Whether the query has been its user's oldest in this lane for so long that it starts out of turn.
    pub fn is_overdue(&self, now: Time, lane: Lane, context: &QueryContext) -> bool {
        let oldest = self.lanes[lane as usize].oldest.get(&hash::text(&context.user));
        oldest.is_some_and(|&(accepted_us, since)| {
            accepted_us == context.ledger_time_us && now - since >= LONGEST_TURN_WAIT
        })
    }

    /// How long the lane's accepted work will take on the present fleet.
    pub fn backlog(&self, lane: Lane) -> Duration {
        let rate = self.lane_rate(lane, self.capacity.rate());
        Duration::try_from_secs_f64(self.sum(lane, LaneDemand::backlog_us) / rate).unwrap_or_default()
    }

    /// Whether those who have most of the lane's backlog are refused.
    pub fn is_full(&self, lane: Lane, settings: &Settings) -> bool {
        self.expected_wait(lane, settings) > self.limit(lane, settings)
    }

    /// If a query of this user would wait too long: how long it will be until the wait is within the lane's own limit.
    pub fn refusal(&self, settings: &Settings, lane: Lane, user: &str, work_us: u64) -> Option<Duration> {
        if !self.is_full(lane, settings) {
            return None;
        }
        let mut users = BTreeMap::<&str, u64>::new();
        let named = self.all(lane).flat_map(|it| &it.named_us).map(|(name, us)| (name, us));
        for (name, us) in named.chain(&self.lanes[lane as usize].submitted_us) {
            *users.entry(name).or_default() += us;
        }
        // A coordinator that does not name the user is taken to have as much as this one, up to the mean of its others.
        let here_us = self.lanes[lane as usize].users_us.get(user).copied().unwrap_or(0);
        let unnamed = self.all(lane).filter(|it| it.named_us.iter().all(|(name, _)| name != user));
        let unnamed_us: u64 = unnamed.map(|it| here_us.min(it.others_us / it.other_users.max(1))).sum();
        // Users get equal parts, so none delays this one by more than its own backlog takes, or a short query would.
        let short_us = (self.lane_rate(lane, self.capacity.rate()) * settings.long_after.as_micros() as f64) as u64;
        let own_us = users.get(user).copied().unwrap_or(0) + unnamed_us + work_us.min(short_us);
        let named_us: u64 = users.values().map(|&us| us.min(own_us)).sum();
        let others = self.sum(lane, |it| it.others_us.min(it.other_users.saturating_mul(own_us)));
        let wait = self.time_for(lane, named_us as f64 / 1e6 + others, settings);
        let until_room = || wait - settings.longest_wait[lane as usize];
        let burst = Duration::from_secs(LONGEST_BURST_S.into());
        (wait > self.limit(lane, settings))
            .then(|| self.capacity.likely_wait(until_room(), burst).min(LONGEST_RETRY_AFTER))
    }

    /// The work that came in the last second.
    fn offered(&self, lane: Lane) -> f64 {
        self.sum(lane, |it| it.flow.accepted_us + it.flow.refused_us)
    }

    fn limit(&self, lane: Lane, settings: &Settings) -> Duration {
        let limit = settings.longest_wait[lane as usize];
        let for_burst = limit.saturating_mul(BURST_FACTOR).min(LONGEST_BURST_WAIT).max(limit);
        let LaneState { excess_s, is_overloaded, .. } = self.lanes[lane as usize];
        let burst_left_s = if is_overloaded { 0 } else { LONGEST_BURST_S - excess_s.max(SURE_BURST_S) };
        limit + (for_burst - limit) * burst_left_s / (LONGEST_BURST_S - SURE_BURST_S)
    }

    fn expected_wait(&self, lane: Lane, settings: &Settings) -> Duration {
        let submitted_us: u64 = self.lanes[lane as usize].submitted_us.values().sum();
        self.time_for(lane, self.sum(lane, LaneDemand::backlog_us) + submitted_us as f64 / 1e6, settings)
    }

    /// How long so many seconds of work will take, with the workers that can still come. An outage tells nothing of that.
    fn time_for(&self, lane: Lane, work: f64, settings: &Settings) -> Duration {
        let time = Duration::try_from_secs_f64(work / self.lane_rate(lane, self.capacity.expected_rate(settings)));
        time.ok().filter(|_| !self.capacity.is_recovering()).unwrap_or_default()
    }

    /// A lane has what the others leave of the fleet's rate, and at least its share.
    fn lane_rate(&self, lane: Lane, rate: f64) -> f64 {
        let (own, all) = (self.lanes[lane as usize].served, self.lanes.iter().map(|it| it.served).sum::<f64>());
        (rate - (all - own)).max(own).max(rate * LEAST_SHARE)
    }

    fn all(&self, lane: Lane) -> impl Iterator<Item = &LaneDemand> {
        self.peers.iter().map(|peer| &peer.lanes).chain([&self.own]).map(move |lanes| &lanes[lane as usize])
    }

    /// Over all coordinators, in seconds of one core.
    fn sum(&self, lane: Lane, work_us: impl Fn(&LaneDemand) -> u64) -> f64 {
        self.all(lane).map(|it| work_us(it) as f64 / 1e6).sum()
    }
}
