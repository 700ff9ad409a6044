//! Which zone a query's tasks run in.
//!
//! A gigabyte between zones costs more than an hour of a spot core, so a query has a *home zone* and its shuffles stay
//! there. That is only ever a matter of placement: nothing is recorded, any reader may fetch from any holder, and a query
//! whose zone has gone moves to another and rebuilds there what it has lost.
//!
//! A query that is too large for its zone *spans* them all, and its bill has the traffic. That buys time only where
//! cores are idle, so on a busy fleet it takes a much larger query.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_protocol::NodeId;

use super::graph::StageState;
use crate::owner::Shared;
use crate::owner::placement::{Placement, ZoneId};
use crate::{Event, Time};

/// A zone takes no new query unless it has this part of the largest one's slots,
const LEAST_PARTS_TO_COME: u32 = 2;
/// and loses those that it has below this part. Moving costs a shuffle between zones, so the two are well apart.
const LEAST_PARTS_TO_STAY: u32 = 4;
/// At this much work for each byte that a task reads from peers or makes, the traffic adds a quarter to its price.
const WORK_US_PER_FREE_BYTE: u64 = 20;
/// A query goes to where its data is cached, unless that zone has so many more attempts for each slot than another.
const MOST_EXTRA_LOAD: f64 = 0.25;
/// A zone counts as idle with up to so many attempts for each slot.
const MOST_IDLE_LOAD: f64 = 0.25;
/// To span zones that are not idle, a query must be this many times as large as `span_zones_after` says,
const TIMES_AS_LARGE_IF_BUSY: u32 = 60;
/// or else both as large as it says and this much work.
const ENOUGH_IF_BUSY: Duration = Duration::from_secs(3600);
/// A query with less than this part of `span_zones_after` left to do finishes where it is.
const LEAST_PARTS_LEFT: u32 = 4;
/// The other zones must have been idle for this part of `span_zones_after`, since a busy fleet has idle moments too.
const IDLE_FOR_PARTS: u32 = 20;

/// How near a query is to spanning the zones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Spread {
    #[default]
    OthersBusy,
    OthersIdleSince(Time),
    /// It has no home zone any more. There is no way back, since its outputs would have to cross once more.
    Spanning,
}

/// What the choice of a zone sees of a query.
pub(super) struct View<'a> {
    /// The stage that is about to be launched.
    pub next: &'a StageState,
    /// The workers that the query has used.
    pub used: &'a BTreeSet<NodeId>,
    pub work_us: u64,
    pub work_left_us: u64,
}

#[derive(Debug, Default)]
pub(super) struct Zoning {
    home: Option<ZoneId>,
    spread: Spread,
}

impl Zoning {
    pub fn home(&self) -> Option<ZoneId> {
        self.home
    }

    /// `None` if the stage's tasks may run anywhere.
    pub fn of(&self, stage: &StageState) -> Option<ZoneId> {
        self.home.filter(|_| !moves_little(stage))
    }

    /// Decides which zones the query may use.
    pub fn review(&mut self, shared: &mut Shared, view: &View<'_>) {
        let placement = &shared.fleet.placement;
        if self.spread == Spread::Spanning {
            return;
        }
        if !self.home.is_some_and(|zone| is_sizeable(placement, zone, LEAST_PARTS_TO_STAY)) {
            let choice = most_used_zone(placement, view.used).or_else(|| quiet_zone(placement, view.next));
            // While there is no worker at all, it may yet come back to the same.
            if choice.and_then(|zone| self.home.replace(zone)).is_some() {
                shared.counters.count(Event::ZoneLeft);
            }
        }
        let Some(home) = self.home else { return };
        self.spread = match self.spread {
            _ if !is_idle_beside(placement, home) => Spread::OthersBusy,
            Spread::OthersBusy => Spread::OthersIdleSince(shared.now),
            unchanged => unchanged,
        };
        if self.has_outgrown(shared, view, home) {
            shared.counters.count(Event::ZonesSpanned);
            *self = Self { home: None, spread: Spread::Spanning };
        }
    }

    /// Whether the query is large enough to pay for traffic between zones.
    fn has_outgrown(&self, shared: &Shared, view: &View<'_>, home: ZoneId) -> bool {
        let (placement, limit) = (&shared.fleet.placement, shared.settings.span_zones_after);
        let at_home = |work_us: u64| Duration::from_micros(work_us / u64::from(placement.slots_in(home).max(1)));
        let is_idle =
            matches!(self.spread, Spread::OthersIdleSince(since) if shared.now - since >= limit / IDLE_FOR_PARTS);
        let limit_if_busy = limit.saturating_mul(TIMES_AS_LARGE_IF_BUSY).min(ENOUGH_IF_BUSY).max(limit);
        placement.slots() > placement.slots_in(home)
            && at_home(view.work_us) >= if is_idle { limit } else { limit_if_busy }
            && at_home(view.work_left_us) >= limit / LEAST_PARTS_LEFT
    }
}

/// A successor stays where its predecessor was.
fn most_used_zone(placement: &Placement, used: &BTreeSet<NodeId>) -> Option<ZoneId> {
    let mut counts = BTreeMap::<ZoneId, usize>::new();
    for zone in used.iter().filter_map(|&worker| placement.zone_of(worker)) {
        *counts.entry(zone).or_default() += 1;
    }
    counts.retain(|&zone, _| is_sizeable(placement, zone, LEAST_PARTS_TO_COME));
    counts.into_iter().max_by_key(|&(_, count)| count).map(|(zone, _)| zone)
}

/// Whether the other zones are all idle, and would add at least half to this one's cores.
fn is_idle_beside(placement: &Placement, home: ZoneId) -> bool {
    2 * placement.slots() >= 3 * placement.slots_in(home)
        && placement.zones().all(|zone| zone == home || placement.load_in(zone) <= MOST_IDLE_LOAD)
}

fn is_sizeable(placement: &Placement, zone: ZoneId, parts: u32) -> bool {
    let largest = placement.zones().map(|zone| placement.slots_in(zone)).max().unwrap_or(0);
    placement.slots_in(zone) * parts >= largest.max(1)
}

fn quiet_zone(placement: &Placement, stage: &StageState) -> Option<ZoneId> {
    let takes_queries = |zone: &ZoneId| is_sizeable(placement, *zone, LEAST_PARTS_TO_COME);
    let load = |zone: &ZoneId| placement.load_in(*zone);
    let quietest = placement.zones().filter(takes_queries).min_by(|a, b| load(a).total_cmp(&load(b)))?;
    let cached =
        stage.definition().tasks[0].affinity.and_then(|key| placement.zone_of(placement.homes(key, None).next()?));
    cached.filter(|zone| takes_queries(zone) && load(zone) <= load(&quietest) + MOST_EXTRA_LOAD).or(Some(quietest))
}

/// A scan that filters or aggregates may as well have the whole fleet, once its first tasks have shown that.
fn moves_little(stage: &StageState) -> bool {
    let profile = stage.tally().profile();
    let moved_bytes = profile.bytes + profile.metrics.fetched_bytes;
    profile.tasks_finished > 0 && moved_bytes.saturating_mul(WORK_US_PER_FREE_BYTE) <= profile.metrics.work_us()
}
