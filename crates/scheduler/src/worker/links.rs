//! The worker's sessions with the coordinators, and what it tells each about its load.
//!
//! On a large fleet a worker *rests* towards each coordinator of whose queries it has nothing: it leaves out the heartbeats
//! that would say nothing new. `owner/fleet/pulse.rs` has the coordinator's side.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{Envelope, Load, NodeId, Rest, Risk, ToCoordinator, ToWorker};

use super::{Action, Worker};
use crate::Time;
use crate::policy::{UNKNOWN_RISK, endangered};
use crate::session::{Received, Session};

#[derive(Debug)]
pub(super) struct Link {
    session: Session,
    last_heard: Time,
    last_beat: Time,
    told: Load,
    /// The rest that the last heartbeat announced, unless an order has ended it. Otherwise zero.
    rest: Duration,
    risk: Risk,
    workers: u32,
}

impl Worker {
    /// A link to the coordinator is open. Returns the number of its session.
    pub fn handle_connected(&mut self, now: Time, coordinator: NodeId) -> u64 {
        self.set_time(now);
        self.close_link(coordinator);
        self.sessions += 1;
        let link = Link {
            session: Session::new(self.sessions),
            last_heard: now,
            last_beat: now,
            told: Load::default(),
            rest: Duration::ZERO,
            risk: UNKNOWN_RISK,
            workers: 0,
        };
        self.links.insert(coordinator, link);
        self.send(coordinator, ToCoordinator::Hello(self.info.clone()));
        self.announce_drain(coordinator);
        self.sessions
    }

    pub fn handle_disconnected(&mut self, now: Time, coordinator: NodeId, session: u64) {
        self.set_time(now);
        if self.links.get(&coordinator).is_some_and(|link| link.session.id == session) {
            self.close_link(coordinator);
        }
    }

    /// Its cloud has named its zone, which counts unless it has one. Returns the zone that it has now.
    pub fn handle_zone(&mut self, zone: Arc<str>) -> Arc<str> {
        if self.info.zone.is_empty() && !zone.is_empty() {
            self.info.zone = zone;
            // Coordinators learn of it from the `Hello` of the next session.
            self.coordinators().into_iter().for_each(|coordinator| self.close_link(coordinator));
        }
        self.info.zone.clone()
    }

    pub fn handle_message(&mut self, now: Time, coordinator: NodeId, envelope: Envelope<ToWorker>) {
        self.set_time(now);
        let Some(link) = self.links.get_mut(&coordinator) else { return };
        match link.session.unwrap(envelope) {
            Received::Next(message) => {
                link.last_heard = now;
                if !matches!(message, ToWorker::Heartbeat { .. }) {
                    link.rest = Duration::ZERO;
                }
                self.obey(coordinator, message);
            }
            Received::Stale => {}
            Received::Gap => self.close_link(coordinator),
        }
    }

    /// Without a link the message is dropped, and the next inventory makes up for it.
    pub(super) fn send(&mut self, coordinator: NodeId, message: ToCoordinator) {
        if let Some(link) = self.links.get_mut(&coordinator) {
            self.actions.push(Action::Send { coordinator, envelope: link.session.wrap(message) });
        }
    }

    pub(super) fn coordinators(&self) -> Vec<NodeId> {
        self.links.keys().copied().collect()
    }

    pub(super) fn silence_of(&self, coordinator: NodeId) -> Option<Duration> {
        self.links.get(&coordinator).map(|link| self.now - link.last_heard)
    }

    pub(super) fn note_fleet(&mut self, coordinator: NodeId, risk: Risk, workers: u32) {
        self.links.entry(coordinator).and_modify(|link| (link.risk, link.workers) = (risk, workers));
    }

    /// The most workers that any coordinator has.
    pub fn fleet_size(&self) -> u32 {
        self.links.values().map(|link| link.workers).max().unwrap_or(0)
    }

    /// What each coordinator thinks. To be cut off from them all is a bad sign in itself.
    pub(super) fn risks(&self) -> impl Iterator<Item = Risk> {
        let own = (self.warned || self.links.is_empty()).then(|| endangered(UNKNOWN_RISK));
        self.links.values().map(|link| link.risk).chain(own)
    }

    fn close_link(&mut self, coordinator: NodeId) {
        let Some(link) = self.links.remove(&coordinator) else { return };
        self.actions.push(Action::Disconnect { coordinator, session: link.session.id });
        for local in self.queries.values_mut().filter(|local| local.owner == coordinator) {
            local.orphaned_since.get_or_insert(self.now);
        }
    }

    pub(super) fn close_silent_links(&mut self) {
        for coordinator in self.coordinators() {
            if self.now - self.links[&coordinator].last_heard >= self.settings.link_timeout {
                self.close_link(coordinator);
            }
        }
    }

    /// For a link that rests, a look for news stands in for the heartbeat.
    pub(super) fn oldest_beat(&self) -> Option<Time> {
        self.links.values().map(|link| if link.rest.is_zero() { link.last_beat } else { self.looked }).min()
    }

    /// A heartbeat goes early to a coordinator that would otherwise take an idle worker for a busy one.
    pub(super) fn send_heartbeats(&mut self) {
        let (mut owned, mut all) = (BTreeMap::<NodeId, [u32; 3]>::new(), [0; 3]);
        for local in self.queries.values() {
            for job in local.jobs.values().filter(|job| !job.is_idle() && !job.rides) {
                owned.entry(local.owner).or_default()[job.priority.lane as usize] += 1;
                all[job.priority.lane as usize] += 1;
            }
        }
        let watchers = self.watchers();
        // Not at each tick, or every short task would be news for all the other coordinators.
        let looks = self.now - self.looked >= self.settings.heartbeat;
        if looks {
            self.looked = self.now;
        }
        let total = |lanes: [u32; 3]| lanes.iter().sum::<u32>();
        for coordinator in self.coordinators() {
            let own = owned.get(&coordinator).copied().unwrap_or_default();
            let load = Load {
                others: std::array::from_fn(|lane| all[lane] - own[lane]),
                store_bytes_per_s: self.store_use.0,
                store_is_limit: self.store_use.1,
                warming: self.warming,
                warned: self.warned,
                notice_source_fails: self.notice_source_fails,
                is_on_demand: self.is_on_demand,
                unsaved_bytes: self.saver.unsaved_bytes(),
                saved_bytes: self.saver.saved_bytes(),
                rest: None,
            };
            let link = self.links.get_mut(&coordinator).expect("just listed");
            let has_news = (load.warming, load.is_on_demand) != (link.told.warming, link.told.is_on_demand)
                || (total(load.others) < total(link.told.others) && total(all) < self.info.slots);
            let (waited, may_rest) = (self.now - link.last_beat, !watchers.contains(&coordinator));
            let is_due = match link.rest {
                Duration::ZERO => waited >= self.settings.heartbeat,
                rest => looks && (load != link.told || !may_rest || waited + self.settings.heartbeat > rest),
            };
            if has_news || is_due {
                link.rest = if may_rest { self.settings.rest_among(link.workers) } else { Duration::ZERO };
                (link.last_beat, link.told) = (self.now, load);
                let rest = Rest { ms: link.rest.as_millis() as u32, received: link.session.received() };
                self.send(coordinator, ToCoordinator::Heartbeat(Load { rest: (rest.ms > 0).then_some(rest), ..load }));
            }
        }
    }

    /// The coordinators that must learn soon if this worker is lost.
    fn watchers(&self) -> BTreeSet<NodeId> {
        if self.drain.is_some() {
            return self.links.keys().copied().collect();
        }
        let in_use = self.queries.values().filter(|local| local.orphaned_since.is_none() || !local.is_empty());
        in_use.map(|local| local.owner).collect()
    }
}
