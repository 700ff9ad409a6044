//! Which zone a query's tasks run in.
//!
//! A gigabyte between zones costs more than an hour of a spot core, so a query has a *home zone* and its shuffles stay
//! there. That is only ever a matter of placement: nothing is recorded, any reader may fetch from any holder, and a query
//! whose zone has gone moves to another and rebuilds there what it has lost.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::StageId;

use super::Query;
use super::graph::StageState;
use crate::Event;
use crate::owner::Shared;
use crate::owner::placement::{Placement, ZoneId};

/// A zone takes no new query unless it has this part of the largest one's slots,
const LEAST_PARTS_TO_COME: u32 = 2;
/// and loses those that it has below this part. Moving costs a shuffle between zones, so the two are well apart.
const LEAST_PARTS_TO_STAY: u32 = 4;
/// At this much work for each byte that a task reads from peers or makes, the traffic adds a quarter to its price.
const WORK_US_PER_FREE_BYTE: u64 = 20;
/// A query goes to where its data is cached, unless that zone has so many more attempts for each slot than another.
const MOST_EXTRA_LOAD: f64 = 0.25;

impl Query {
    /// Finds the query a home zone, if it has none that will do. `next` is the stage that is about to be launched.
    pub(super) fn settle_in_zone(&mut self, shared: &mut Shared, next: StageId) {
        let placement = &shared.fleet.placement;
        if self.zone.is_some_and(|zone| is_sizeable(placement, zone, LEAST_PARTS_TO_STAY)) {
            return;
        }
        let choice = self.most_used_zone(placement).or_else(|| quiet_zone(placement, &self.graph[next]));
        // While there is no worker at all, it may yet come back to the same.
        if choice.and_then(|zone| self.zone.replace(zone)).is_some() {
            shared.counters.count(Event::ZoneLeft);
        }
    }

    /// `None` if the stage's tasks may run anywhere.
    pub(super) fn zone_for(&self, shared: &Shared, stage: &StageState) -> Option<ZoneId> {
        let zone = self.zone?;
        let slots = u64::from(shared.fleet.placement.slots_in(zone).max(1));
        let fits = Duration::from_micros(self.workload.work_us() / slots) < shared.settings.span_zones_after;
        (fits && !moves_little(stage)).then_some(zone)
    }

    /// A successor stays where its predecessor was.
    fn most_used_zone(&self, placement: &Placement) -> Option<ZoneId> {
        let mut counts = BTreeMap::<ZoneId, usize>::new();
        for zone in self.orders.workers().iter().filter_map(|&worker| placement.zone_of(worker)) {
            *counts.entry(zone).or_default() += 1;
        }
        counts.retain(|&zone, _| is_sizeable(placement, zone, LEAST_PARTS_TO_COME));
        counts.into_iter().max_by_key(|&(_, count)| count).map(|(zone, _)| zone)
    }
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
