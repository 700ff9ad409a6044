//! Which queued attempts start.
//!
//! An attempt that has started has a *place*: it holds memory, and takes its turns for cores and bytes. Places are
//! given out by the same rule as those. Each lane has a window of them, each user an equal part of the window, and an
//! attempt is kept out of its user's part only by attempts that would go before it. So a small query starts at once,
//! beside large ones that will simply be served less.
//!
//! An attempt that reads the same bytes as one that has started needs no place. It starts at once, as a *rider*.
//!
//! An attempt that waits for a lost input has no place, so it can never keep out what it waits for. Nor has one that has
//! long waited for its reader (see `parking`). And no attempt takes a place while a rebuild of its query is queued.
//!
//! A blocked attempt keeps its memory. So if its query has a limit on memory, it keeps out the query's attempts of the same
//! stage and of later ones, for which it cannot be waiting.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_protocol::{AttemptId, Class, Lane, Launch, QueryId};
use holdfast_sharing::{OLDEST_PARTS, Priority, User};

use super::local_query::Job;
use super::{Action, Worker};
use crate::Event;
use crate::policy::{MAX_SPILL_LEVEL, RIDERS_PER_SLOT, WAITING_TASKS_PER_SLOT, window_per_slot};

/// Each coordinator sends a few windows at most, so this is reached only if there are very many of them.
const QUEUED_PER_SLOT: usize = 128;
/// A lane never has more attempts started than this many windows. That bounds their memory.
const MOST_WINDOWS: usize = 4;

/// Rebuilds come first.
type Order = (bool, (u8, i64), (u32, u32), QueryId, AttemptId);

#[derive(Debug, Default)]
pub(super) struct Queue {
    lanes: [BTreeMap<Order, (Priority, Box<Launch>)>; 3],
}

impl Queue {
    pub fn len(&self) -> usize {
        self.lanes.iter().map(BTreeMap::len).sum()
    }

    pub fn is_full(&self, lane: Lane, slots: u32) -> bool {
        self.lanes[lane as usize].len() >= QUEUED_PER_SLOT * slots as usize
    }

    pub fn push(&mut self, query: QueryId, priority: Priority, launch: Launch) {
        let order = (!launch.rebuild, priority.rank(), priority.position, query, launch.id);
        self.lanes[priority.lane as usize].insert(order, (priority, Box::new(launch)));
    }

    pub fn demote(&mut self, query: &QueryId) {
        let [short @ .., long] = &mut self.lanes;
        for lane in short {
            for (order, (mut priority, mut launch)) in lane.extract_if(.., |(.., its_query, _), _| its_query == query) {
                (priority.lane, launch.standing.lane) = (Lane::Long, Lane::Long);
                long.insert(order, (priority, launch));
            }
        }
    }

    pub fn remove(&mut self, query: &QueryId, id: AttemptId, job: &Job) {
        if job.started.is_none() {
            self.lanes[job.priority.lane as usize].retain(|(.., its_query, its), _| *its != id || its_query != query);
        }
    }
}

/// The attempts that have places in one lane, by user.
#[derive(Default)]
struct Holders {
    users: BTreeMap<User, Vec<Priority>>,
    count: usize,
    any_spills: bool,
}

impl Holders {
    fn of(&self, user: User) -> &[Priority] {
        self.users.get(&user).map_or(&[], Vec::as_slice)
    }

    fn part(&self, user: User, window: usize) -> usize {
        window.div_ceil(self.users.len() + usize::from(!self.users.contains_key(&user)))
    }

    fn is_entitled(&self, newcomer: Priority, window: usize) -> bool {
        let is_ahead = |it: &&Priority| it.rank() <= newcomer.rank() || it.accepted_us == newcomer.accepted_us;
        self.of(newcomer.user).iter().filter(is_ahead).count() < self.part(newcomer.user, window)
            || self.is_owed(newcomer, window)
    }

    /// Whether its query and the user's older ones have fewer places than the oldest is guaranteed.
    fn is_owed(&self, newcomer: Priority, window: usize) -> bool {
        let as_old = self.of(newcomer.user).iter().filter(|it| it.accepted_us <= newcomer.accepted_us);
        as_old.count() < self.part(newcomer.user, window).div_ceil(OLDEST_PARTS)
    }

    fn greediest(&self) -> Option<User> {
        self.users.iter().max_by_key(|(_, held)| held.len()).map(|(&user, _)| user)
    }
}

impl Worker {
    /// While memory is short, attempts start only as many as there are cores.
    pub fn set_memory_short(&mut self, short: bool) {
        self.memory_is_short = short;
    }

    pub(super) fn start_queued(&mut self) {
        // To wait for the next tick would be most of a short query's time.
        if self.queue.len() > 0 {
            self.evict();
        }
        self.start_riders();
        for lane in Lane::ALL {
            while let Some(next) = self.next_to_start(lane) {
                if self.start(lane, &next).scan_key.is_some() {
                    self.start_riders();
                }
            }
        }
    }

    fn start(&mut self, lane: Lane, next: &Order) -> &mut Job {
        let ((.., query, id), (_, launch)) = self.queue.lanes[lane as usize].remove_entry(next).expect("it is queued");
        if launch.spill_level >= MAX_SPILL_LEVEL {
            self.make_way_for(&query, id);
        }
        self.actions.push(Action::Start { query: query.clone(), launch });
        let job = self.queries.get_mut(&query).and_then(|local| local.jobs.get_mut(&id));
        let job = job.expect("a queued attempt has a job");
        job.started = Some(self.now);
        job
    }

    fn start_riders(&mut self) {
        let started = || self.queries.values().flat_map(|local| local.jobs.values()).filter(|it| it.started.is_some());
        if self.queue.len() == 0 || self.memory_is_short || started().any(|job| job.spilling) {
            return;
        }
        let keys: BTreeSet<u64> = started().filter(|job| !job.is_idle()).filter_map(|job| job.scan_key).collect();
        let room =
            ((RIDERS_PER_SLOT * self.info.slots) as usize).saturating_sub(started().filter(|it| it.rides).count());
        let may_ride = |query: &QueryId, launch: &Launch| {
            launch.task.scan_key.is_some_and(|key| keys.contains(&key))
                && launch.spill_level == 0
                && !self.is_held_back(query, launch)
        };
        let queued =
            Lane::ALL.into_iter().flat_map(|lane| self.queue.lanes[lane as usize].iter().map(move |it| (lane, it)));
        let riders = queued.filter(|(_, ((.., query, _), (_, launch)))| may_ride(query, launch)).take(room);
        for (lane, next) in Vec::from_iter(riders.map(|(lane, (next, _))| (lane, next.clone()))) {
            self.start(lane, &next).rides = true;
        }
    }

    fn is_held_back(&self, query: &QueryId, launch: &Launch) -> bool {
        launch.context.class == Class::Adhoc && self.saver.holds_back(query)
    }

    /// How many blocked attempts count as if they had kept their places.
    fn blocked_ahead_of(&self, query: &QueryId, launch: &Launch) -> usize {
        let limits = &launch.context.limits;
        if limits.memory_bytes.is_none() && limits.worker_memory_bytes.is_none() {
            return 0;
        }
        let jobs = self.queries[query].jobs.iter();
        jobs.filter(|(id, job)| job.blocked_since.is_some() && id.task.stage <= launch.id.task.stage).count()
    }

    fn next_to_start(&self, lane: Lane) -> Option<Order> {
        let (queue, slots) = (&self.queue.lanes[lane as usize], self.info.slots as usize);
        if queue.is_empty() {
            return None;
        }
        let holders = self.holders(lane);
        // The lane empties for one that needs it to, or others would keep it too full for ever.
        let awaits_room =
            |(it, launch): &(Priority, Box<Launch>)| launch.spill_level > 0 && holders.is_owed(*it, slots);
        let is_tight = self.memory_is_short || holders.any_spills || queue.values().any(awaits_room);
        let may_start = |query: &QueryId, priority: Priority, launch: &Launch| {
            // An attempt that ran out of memory before should have a core's share of it to itself.
            let is_tight = is_tight || launch.spill_level > 0;
            let window = if is_tight { slots } else { slots * window_per_slot(lane) };
            let per_slot = if launch.waits_for_store && !is_tight { WAITING_TASKS_PER_SLOT } else { 1 };
            let active = || self.queries[query].jobs.values().filter(|job| job.has_place());
            if launch.rebuild {
                // Attempts that wait for the store share their slots, as they did when they were started.
                let sharing = active().filter(|job| job.waits_for_store && !is_tight).count();
                let used_slots = active().count() - sharing + sharing.div_ceil(WAITING_TASKS_PER_SLOT as usize);
                // One more than there is room for, in case the readers have yet to notice that they are blocked.
                return used_slots <= slots;
            }
            let has_place = holders.count < window
                || (holders.count < MOST_WINDOWS * window && holders.is_entitled(priority, window));
            let mut rebuilds = queue.iter().take_while(|(_, (_, launch))| launch.rebuild);
            has_place
                && !self.is_held_back(query, launch)
                && active().count() + self.blocked_ahead_of(query, launch) < slots * per_slot as usize
                && !rebuilds.any(|((.., its_query, _), _)| its_query == query)
        };
        let able = queue.iter().filter(|((.., query, _), (priority, launch))| {
            may_start(query, *priority, launch) && !self.waits_for_last_try(query, launch)
        });
        let (next, (Priority { user, .. }, launch)) =
            able.clone().min_by_key(|(_, (it, _))| holders.of(it.user).len())?;
        // A steady flow of smaller queries would otherwise take every place that comes free.
        let as_few = able.filter(|(_, (it, _))| holders.of(it.user).len() == holders.of(*user).len());
        let oldest = as_few.min_by_key(|(_, (it, _))| it.accepted_us);
        let owed = oldest.filter(|(_, (it, _))| !launch.rebuild && holders.is_owed(*it, slots * window_per_slot(lane)));
        Some(owed.map_or(next, |(oldest, _)| oldest).clone())
    }

    /// Hands back an attempt of the user who has most, if a lane is overfull with those that have proved long, or is
    /// full while a user who has fewer waits. It is the only way in which work is lost to give way.
    pub(super) fn evict(&mut self) {
        for lane in Lane::ALL {
            let most = MOST_WINDOWS * window_per_slot(lane) * self.info.slots as usize;
            while self.active_jobs(lane).count() >= most {
                let holders = self.holders(lane);
                let user = holders.greediest().expect("the lane is full");
                let has_fewer = |(it, _): &(Priority, _)| holders.of(it.user).len() + 1 < holders.of(user).len();
                if holders.count == most && !self.queue.lanes[lane as usize].values().any(has_fewer) {
                    break;
                }
                let own = self.active_jobs(lane).filter(|(.., job)| job.priority.user == user);
                let youngest = own.max_by_key(|(.., job)| (job.priority.accepted_us, job.priority.position));
                let (query, id) = youngest.map(|(query, id, _)| (query.clone(), id)).expect("the user has some");
                self.counters.count(Event::Evicted);
                self.hand_back(&query, id);
            }
        }
    }

    fn active_jobs(&self, lane: Lane) -> impl Iterator<Item = (&QueryId, AttemptId, &Job)> {
        self.jobs().filter(move |(.., job)| job.has_place() && job.priority.lane == lane)
    }

    fn holders(&self, lane: Lane) -> Holders {
        let mut holders = Holders::default();
        for (.., job) in self.active_jobs(lane) {
            holders.users.entry(job.priority.user).or_default().push(job.priority);
            holders.count += 1;
            holders.any_spills |= job.spilling;
        }
        holders
    }
}
