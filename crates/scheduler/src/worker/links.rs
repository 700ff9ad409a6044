//! The worker's sessions with the coordinators, and what it tells each about its load.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_protocol::{Envelope, Load, NodeId, Risk, ToCoordinator, ToWorker};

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
    risk: Risk,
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
            risk: UNKNOWN_RISK,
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

    pub fn handle_message(&mut self, now: Time, coordinator: NodeId, envelope: Envelope<ToWorker>) {
        self.set_time(now);
        let Some(link) = self.links.get_mut(&coordinator) else { return };
        match link.session.unwrap(envelope) {
            Received::Next(message) => {
                link.last_heard = now;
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

    pub(super) fn note_risk(&mut self, coordinator: NodeId, risk: Risk) {
        self.links.entry(coordinator).and_modify(|link| link.risk = risk);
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

    pub(super) fn oldest_beat(&self) -> Option<Time> {
        self.links.values().map(|link| link.last_beat).min()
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
                unsaved_bytes: self.saver.unsaved_bytes(),
                saved_bytes: self.saver.saved_bytes(),
            };
            let link = self.links.get_mut(&coordinator).expect("just listed");
            let has_news = load.warming != link.told.warming
                || (total(load.others) < total(link.told.others) && total(all) < self.info.slots);
            if has_news || self.now - link.last_beat >= self.settings.heartbeat {
                (link.last_beat, link.told) = (self.now, load);
                self.send(coordinator, ToCoordinator::Heartbeat(load));
            }
        }
    }
}
