//! The workers as one coordinator sees them: sessions, liveness and load.
//!
//! Suspicion comes early and is cheap, since it only starts speculative attempts. Death comes late and is final for
//! whatever the worker had.

mod health;
mod patience;
mod pulse;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{
    AttemptId, Envelope, Epoch, Holding, Lane, Load, NodeId, QueryId, Risk, ToCoordinator, ToWorker, WorkerInfo,
};

use self::patience::Patience;
use self::pulse::Pulse;
use super::health::{Health, Medians};
use super::placement::{Occupancy, Placement};
use super::{Action, NodeState, Settings, WorkerView};
use crate::Time;
use crate::budget::Shares;
use crate::policy::{RIDERS_PER_SLOT, endangered};
use crate::session::{Received, Session};

/// How long a worker that has gone is remembered, so that it is known for a zombie if it comes back.
const REMEMBER_GONE: Duration = Duration::from_secs(600);
/// Workers wait much longer for a coordinator than it does for them, so its heartbeats can be rarer than theirs.
const HEARTBEATS_PER_REPLY: u32 = 3;

#[derive(Debug)]
struct Member {
    info: WorkerInfo,
    session: Option<Session>,
    newest_session: u64,
    pulse: Pulse,
    /// Since it was last heard, a reader has said that it does not answer.
    is_silent_to_readers: bool,
    last_beat_sent: Time,
    draining: bool,
    gone_since: Option<Time>,
    /// It has come back from the dead, and has yet to show that it has heard of its expulsion.
    is_expelled: bool,
    occupancy: Occupancy,
    health: Health,
    answered_round: u64,
    /// What has come so far of an inventory, in this session.
    inventory: BTreeMap<QueryId, Holding>,
}

/// How a worker's `Hello` relates to what came before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Arrival {
    New,
    Resumed,
    Expelled,
}

#[derive(Debug)]
pub(super) struct Fleet {
    members: BTreeMap<NodeId, Member>,
    suspects: BTreeSet<NodeId>,
    /// The members that take no tasks, and may still have some.
    inactive: BTreeSet<NodeId>,
    /// This coordinator's, by lane.
    attempts: [usize; 3],
    /// The members that have lately answered late.
    laggards: BTreeSet<NodeId>,
    slow_senders: BTreeSet<NodeId>,
    medians: Medians,
    speeds_reviewed: Time,
    pub patience: Patience,
    pub placement: Placement,
    pub outbox: Vec<Action>,
}

impl Fleet {
    pub fn new(me: NodeId) -> Self {
        Self {
            members: BTreeMap::new(),
            suspects: BTreeSet::new(),
            inactive: BTreeSet::new(),
            attempts: [0; 3],
            laggards: BTreeSet::new(),
            slow_senders: BTreeSet::new(),
            medians: Medians::default(),
            speeds_reviewed: Time::default(),
            patience: Patience::default(),
            placement: Placement::new(me),
            outbox: Vec::new(),
        }
    }

    /// Opens a session, unless a later one has been opened already.
    pub fn greet(&mut self, now: Time, info: WorkerInfo, hello: Envelope<()>) -> Option<Arrival> {
        let id = info.id;
        let arrival = match self.members.get(&id) {
            Some(known) if known.newest_session >= hello.session => return None,
            Some(known) if known.gone_since.is_some() => Arrival::Expelled,
            Some(_) => Arrival::Resumed,
            None => Arrival::New,
        };
        let mut session = Session::new(hello.session);
        let Received::Next(()) = session.unwrap(hello) else { return None };
        self.disconnect(id);
        let before = self.members.remove(&id).filter(|_| arrival == Arrival::Resumed);
        let is_expelled = arrival == Arrival::Expelled || before.as_ref().is_some_and(|before| before.is_expelled);
        let member = Member {
            info,
            newest_session: session.id,
            session: Some(session),
            pulse: Pulse::new(now),
            is_silent_to_readers: false,
            last_beat_sent: Time::default(),
            draining: before.as_ref().is_some_and(|before| before.draining),
            gone_since: None,
            is_expelled,
            occupancy: before.as_ref().map(|before| before.occupancy).unwrap_or_default(),
            health: before.map(|before| before.health).unwrap_or_default(),
            answered_round: 0,
            inventory: BTreeMap::new(),
        };
        self.members.insert(id, member);
        self.send(id, ToWorker::Welcome { expelled: is_expelled });
        self.reindex(id);
        Some(arrival)
    }

    pub fn receive(&mut self, now: Time, id: NodeId, envelope: Envelope<ToCoordinator>) -> Received<ToCoordinator> {
        let member = self.members.get_mut(&id);
        if member.as_ref().is_none_or(|member| envelope.session > member.newest_session) {
            // The session's `Hello` never came, so the worker must dial again.
            self.outbox.push(Action::Disconnect { worker: id, session: envelope.session });
            return Received::Stale;
        }
        let Some(Member { session: Some(session), pulse, is_silent_to_readers, .. }) = member else {
            return Received::Stale;
        };
        let received = session.unwrap(envelope);
        if matches!(received, Received::Next(_)) {
            pulse.note_message(now);
            *is_silent_to_readers = false;
        }
        received
    }

    /// Without a session the message is dropped, and the next session makes up for it.
    pub fn send(&mut self, worker: NodeId, message: ToWorker) {
        if let Some(Member { session: Some(session), pulse, .. }) = self.members.get_mut(&worker) {
            let envelope = session.wrap(message);
            pulse.note_order(envelope.sequence);
            self.outbox.push(Action::Send { worker, envelope });
        }
    }

    /// Orders that follow each other share a message, since an inventory may bring more of them than a link can queue.
    pub fn discard(&mut self, worker: NodeId, query: &QueryId, epoch: Epoch, attempts: Vec<AttemptId>) {
        if let Some(Action::Send { worker: to, envelope }) = self.outbox.last_mut()
            && let ToWorker::Discard { query: of, epoch: under, attempts: earlier } = &mut envelope.message
            && (*to, &*of, *under) == (worker, query, epoch)
        {
            return earlier.extend(attempts);
        }
        self.send(worker, ToWorker::Discard { query: query.clone(), epoch, attempts });
    }

    pub fn disconnect(&mut self, worker: NodeId) {
        self.take_inventory(worker);
        if let Some(session) = self.members.get_mut(&worker).and_then(|member| member.session.take()) {
            self.outbox.push(Action::Disconnect { worker, session: session.id });
        }
    }

    pub fn session(&self, worker: NodeId) -> Option<u64> {
        Some(self.members.get(&worker)?.session.as_ref()?.id)
    }

    pub fn linked(&self) -> Vec<NodeId> {
        self.members.iter().filter(|(_, member)| member.session.is_some()).map(|(&id, _)| id).collect()
    }

    /// Returns whether that changed anything.
    pub fn set_suspect(&mut self, id: NodeId, suspect: bool) -> bool {
        let changed = if suspect { self.suspects.insert(id) } else { self.suspects.remove(&id) };
        if changed {
            self.reindex(id);
        }
        changed
    }

    pub fn note_silent_to_readers(&mut self, id: NodeId) {
        self.members.entry(id).and_modify(|member| member.is_silent_to_readers = true);
    }

    pub fn is_silent_to_readers(&self, id: NodeId) -> bool {
        self.members.get(&id).is_some_and(|member| member.is_silent_to_readers)
    }

    pub fn is_suspect(&self, id: NodeId) -> bool {
        self.suspects.contains(&id)
    }

    /// Returns whether that is news.
    pub fn set_draining(&mut self, id: NodeId) -> bool {
        let Some(member) = self.members.get_mut(&id).filter(|member| !member.draining) else { return false };
        member.draining = true;
        // Its share of the upload budget has just grown, and it has no time to lose.
        member.last_beat_sent = Time::default();
        self.reindex(id);
        true
    }

    pub fn is_draining(&self, id: NodeId) -> bool {
        self.members.get(&id).is_some_and(|member| member.draining)
    }

    /// Returns those that are silent, set aside or draining.
    pub fn inactive(&self) -> &BTreeSet<NodeId> {
        &self.inactive
    }

    /// Whether it takes tasks.
    pub fn is_active(&self, id: NodeId) -> bool {
        self.members.get(&id).is_some_and(|member| self.state(member) == NodeState::Active)
    }

    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.members.keys().copied()
    }

    /// Whether it has neither gone nor had a notice.
    pub fn is_staying(&self, id: NodeId) -> bool {
        self.members.get(&id).is_some_and(|it| it.gone_since.is_none() && !it.draining)
    }

    /// How many have a notice, or have gone within that time.
    pub fn left_within(&self, now: Time, time: Duration) -> usize {
        self.members.values().filter(|it| it.gone_since.map_or(it.draining, |since| now - since < time)).count()
    }

    pub fn can_examine(&self, id: NodeId) -> bool {
        self.session(id).is_some() && !self.is_suspect(id) && !self.is_draining(id)
    }

    /// Up to `most` workers that take tasks, in the order of their ids and round again.
    pub fn active_after(&self, last: Option<NodeId>, most: usize) -> Vec<NodeId> {
        let (later, earlier): (Vec<_>, Vec<_>) = self.members.keys().partition(|&&id| Some(id) > last);
        later.into_iter().chain(earlier).filter(|&id| self.is_active(id)).take(most).collect()
    }

    pub fn last_heard(&self, id: NodeId) -> Option<Time> {
        self.members.get(&id).map(|member| member.pulse.last_heard())
    }

    /// How long it has been silent, not counting a rest.
    pub fn silence(&self, now: Time, id: NodeId) -> Duration {
        self.members.get(&id).map_or(Duration::ZERO, |member| member.pulse.silence(now))
    }

    pub fn is_gone(&self, id: NodeId) -> bool {
        self.members.get(&id).is_none_or(|member| member.gone_since.is_some())
    }

    pub fn set_gone(&mut self, now: Time, id: NodeId) {
        self.disconnect(id);
        self.suspects.remove(&id);
        self.update(id, |member| (member.gone_since, member.health) = (Some(now), Health::default()));
    }

    pub fn set_load(&mut self, id: NodeId, load: Load) {
        // Most heartbeats change nothing that placement looks at.
        let tasks = |load: Load| (load.others, load.warming);
        let Some(member) = self.members.get_mut(&id) else { return };
        member.pulse.note_heartbeat(load.rest);
        if tasks(std::mem::replace(&mut member.occupancy.reported, load)) != tasks(load) {
            self.reindex(id);
        }
    }

    pub fn attempt_started(&mut self, id: NodeId, lane: Lane) {
        self.attempts[lane as usize] += 1;
        self.update(id, |member| member.occupancy.mine[lane as usize] += 1);
    }

    pub fn attempt_ended(&mut self, id: NodeId, lane: Lane) {
        self.attempts[lane as usize] -= 1;
        self.update(id, |member| member.occupancy.mine[lane as usize] -= 1);
    }

    pub fn rider_started(&mut self, id: NodeId) {
        self.members.entry(id).and_modify(|member| member.occupancy.riders += 1);
    }

    pub fn rider_ended(&mut self, id: NodeId) {
        self.members.entry(id).and_modify(|member| member.occupancy.riders -= 1);
    }

    pub fn takes_riders(&self, id: NodeId) -> bool {
        self.members.get(&id).is_some_and(|it| it.occupancy.riders < self.placement.slots_of(id) * RIDERS_PER_SLOT)
    }

    pub fn attempts_in(&self, lane: Lane) -> usize {
        self.attempts[lane as usize]
    }

    /// The whole fleet's rate lately, and whether most workers are waiting for the store to give more.
    pub fn store_use(&self) -> (u64, bool) {
        let loads = self.members.values().filter(|it| it.gone_since.is_none()).map(|it| it.occupancy.reported);
        let limited = loads.clone().filter(|load| load.store_is_limit).count();
        (loads.clone().map(|load| load.store_bytes_per_s).sum(), 2 * limited > loads.count())
    }

    pub fn is_on_demand(&self, id: NodeId) -> bool {
        self.members.get(&id).is_some_and(|member| member.occupancy.reported.is_on_demand)
    }

    pub fn store_bytes_per_s(&self, id: NodeId) -> u64 {
        self.members.get(&id).map_or(0, |member| member.occupancy.reported.store_bytes_per_s)
    }

    /// Whether the worker's requests to the store wait for each other, and those whose turn it is get their bytes.
    pub fn is_working_off_store_queue(&self, id: NodeId) -> bool {
        let load = self.members.get(&id).map(|member| member.occupancy.reported);
        load.is_some_and(|load| load.store_is_limit && load.store_bytes_per_s > 0)
    }

    /// The workers that are silent, and have not been given up yet.
    pub fn suspects(&self) -> usize {
        self.suspects.len()
    }

    pub fn note_inventory_part(&mut self, id: NodeId, holdings: Vec<Holding>) {
        let Some(Member { inventory, .. }) = self.members.get_mut(&id) else { return };
        for holding in holdings {
            if let Some(earlier) = inventory.get_mut(&holding.query) {
                earlier.running.extend(holding.running);
                earlier.outputs.extend(holding.outputs);
            } else {
                inventory.insert(holding.query.clone(), holding);
            }
        }
    }

    pub fn take_inventory(&mut self, id: NodeId) -> BTreeMap<QueryId, Holding> {
        self.members.get_mut(&id).map(|member| std::mem::take(&mut member.inventory)).unwrap_or_default()
    }

    /// The request came after the session's `Welcome`, so the worker has had that too.
    pub fn answered(&mut self, id: NodeId, round: u64) {
        self.update(id, |it| (it.answered_round, it.is_expelled) = (it.answered_round.max(round), false));
    }

    /// Whether every worker has answered this round of requests for inventories, other than those that have been silent for `silence`.
    pub fn all_answered(&self, round: u64, now: Time, silence: Duration) -> bool {
        let excused = |id, member: &Member| {
            member.session.is_none() || self.is_suspect(id) || member.pulse.silence(now) >= silence
        };
        self.members.iter().all(|(&id, member)| member.answered_round >= round || excused(id, member))
    }

    /// Whether a worker that has not been given up has yet to answer this round.
    pub fn owes_answer(&self, round: u64) -> bool {
        self.members.values().any(|member| member.gone_since.is_none() && member.answered_round < round)
    }

    pub fn info(&self, id: NodeId) -> Option<&WorkerInfo> {
        self.members.get(&id).map(|member| &member.info)
    }

    /// Whom `worker` should ask for table data with this key that is not in its own cache.
    pub fn cache_peers(&self, affinity: u64, worker: NodeId) -> Vec<Arc<str>> {
        let homes = self.placement.other_homes(affinity, worker);
        homes.iter().filter_map(|&id| Some(self.info(id)?.url.clone())).collect()
    }

    /// Workers that have not gone, with how long each has been silent, if that is at least `at_least`.
    pub fn silent(&self, now: Time, at_least: Duration) -> Vec<(NodeId, Duration)> {
        let present = self.members.iter().filter(|(_, member)| member.gone_since.is_none());
        present
            .map(|(&id, member)| (id, member.pulse.silence(now)))
            .filter(|(_, silence)| *silence >= at_least)
            .collect()
    }

    /// After this node's own pause, the silence of the others says nothing about them.
    pub fn excuse_silence(&mut self, pause: Duration, now: Time) {
        self.members.values_mut().for_each(|member| member.pulse.excuse(pause, now));
    }

    pub fn shares(&self, settings: &Settings) -> Shares {
        let present = self.members.values().filter(|member| member.gone_since.is_none());
        let draining = present.clone().filter(|member| member.draining).count();
        let writing = present.filter(|member| !member.draining && member.occupancy.reported.unsaved_bytes > 0).count();
        Shares::of(settings.recovery_bytes_per_s, draining, writing)
    }

    pub fn send_heartbeats(&mut self, now: Time, settings: &Settings, shares: Shares, risk: Risk) {
        let (workers, usual) = (self.placement.workers() as u32, settings.heartbeat * HEARTBEATS_PER_REPLY);
        for (&worker, member) in &mut self.members {
            member.pulse.handle_tick(now, settings.heartbeat);
            let due = now - member.last_beat_sent >= usual.max(member.pulse.rest());
            if let Some(session) = member.session.as_mut().filter(|_| due) {
                member.last_beat_sent = now;
                let upload_bytes_per_s = if member.draining { shares.each_drain } else { shares.each_write_behind };
                let risk = if member.health.is_at_risk { endangered(risk) } else { risk };
                let envelope = session.wrap(ToWorker::Heartbeat { upload_bytes_per_s, risk, workers });
                self.outbox.push(Action::Send { worker, envelope });
            }
        }
    }

    pub fn forget_long_gone(&mut self, now: Time) {
        self.members.retain(|_, member| member.gone_since.is_none_or(|since| now - since < REMEMBER_GONE));
    }

    pub fn views(&self) -> impl Iterator<Item = WorkerView> {
        self.members.values().map(|member| WorkerView {
            info: member.info.clone(),
            state: self.state(member),
            set_aside: member.health.sickness.clone(),
            notice_source_fails: member.occupancy.reported.notice_source_fails,
            is_on_demand: member.occupancy.reported.is_on_demand,
            attempts: member.occupancy.total(),
            unsaved_bytes: member.occupancy.reported.unsaved_bytes,
            saved_bytes: member.occupancy.reported.saved_bytes,
        })
    }

    /// `attempts` are those that the queries have on each worker: by lane, and the riders.
    pub fn check_invariants(&self, attempts: &BTreeMap<NodeId, ([u32; 3], u32)>) {
        for (id, member) in &self.members {
            let counted = attempts.get(id).copied().unwrap_or_default();
            assert_eq!(
                (member.occupancy.mine, member.occupancy.riders),
                counted,
                "the attempts on {id} are miscounted"
            );
            let is_active = self.state(member) == NodeState::Active;
            assert_eq!(self.placement.slots_of(*id) > 0, is_active, "placement is wrong about {id}");
        }
    }

    fn state(&self, member: &Member) -> NodeState {
        match member {
            Member { gone_since: Some(_), .. } => NodeState::Gone,
            _ if self.is_suspect(member.info.id) => NodeState::Suspect,
            Member { draining: true, .. } => NodeState::Draining,
            _ if member.health.sickness.is_some() => NodeState::Suspect,
            _ => NodeState::Active,
        }
    }

    fn update(&mut self, id: NodeId, change: impl FnOnce(&mut Member)) {
        if let Some(member) = self.members.get_mut(&id) {
            change(member);
            self.reindex(id);
        }
    }

    fn reindex(&mut self, id: NodeId) {
        match self.health(id).slow_sending() {
            Some(_) => self.slow_senders.insert(id),
            None => self.slow_senders.remove(&id),
        };
        match self.members.get(&id).map(|member| self.state(member)) {
            Some(NodeState::Draining | NodeState::Suspect) => self.inactive.insert(id),
            _ => self.inactive.remove(&id),
        };
        match self.members.get(&id).filter(|member| self.state(member) == NodeState::Active) {
            Some(member) => self.placement.set(&member.info, member.occupancy, &member.health),
            None => self.placement.remove(id),
        }
    }
}
