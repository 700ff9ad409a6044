//! The ledger: a log for each query, and a beat for each coordinator.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use holdfast_protocol::{Entry, Heartbeat, NodeId, QueryLog, Record, codec};
use holdfast_scheduler::Time;
use holdfast_scheduler::owner::AppendOutcome;

use super::network::Endpoint;
use crate::check;
use crate::moments::Moment;
use crate::node::coordinator;
use crate::world::{Event, QueryIndex, World};

/// How long a coordinator waits for an answer that does not come.
const TIMEOUT: Duration = Duration::from_secs(2);

/// Who is waiting for an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Accept,
    Own,
    Cancel,
}

#[derive(Debug)]
pub struct Append {
    pub from: usize,
    pub purpose: Purpose,
    pub query: QueryIndex,
    pub position: u32,
    pub record: Arc<Record>,
}

#[derive(Debug, Default)]
pub struct Ledger {
    records: BTreeMap<QueryIndex, Vec<Arc<Record>>>,
    logs: BTreeMap<QueryIndex, QueryLog>,
    live: BTreeSet<QueryIndex>,
    pub beats: BTreeMap<usize, Heartbeat>,
    pub down_until: Time,
    /// Until then it is slow, and often leaves the outcome of a write unknown.
    pub shaky_until: Time,
    /// How long a request takes at least, and until when.
    pub slow: (Duration, Time),
    pub writes: u64,
    pub written_bytes: u64,
}

impl Ledger {
    pub fn log(&self, query: QueryIndex) -> Option<&QueryLog> {
        self.logs.get(&query)
    }

    pub fn live(&self) -> impl Iterator<Item = (QueryIndex, NodeId)> {
        self.live.iter().map(|query| (*query, self.logs[query].owner))
    }

    fn add(&mut self, query: QueryIndex, record: &Arc<Record>) {
        self.writes += 1;
        self.written_bytes += codec::encode(record).len() as u64;
        self.records.entry(query).or_default().push(record.clone());
        let first = || QueryLog::new(query.id(), record).expect("a log starts with an acceptance");
        let log = self.logs.entry(query).and_modify(|log| log.apply(record)).or_insert_with(first);
        match log.ending {
            Some(_) => self.live.remove(&query),
            None => self.live.insert(query),
        };
    }
}

impl World {
    /// How long a request takes, or `None` if it gets no answer.
    pub(crate) fn ledger_round_trip(&mut self, from: usize) -> Option<Duration> {
        let connects = self.network.connects(self.now, Endpoint::Coordinator(from), Endpoint::Ledger);
        let slowness = if self.now < self.ledger.shaky_until { self.random.magnitude(1.0..400.0) } else { 1.0 };
        let least = if self.now < self.ledger.slow.1 { self.ledger.slow.0 } else { Duration::ZERO };
        let delay = self.settings.ledger_delay.max(least).mul_f64(slowness * self.random.factor(0.3));
        if slowness > 1.0 {
            // The fault is not over until this request is.
            self.mischief.disturb(self.now, delay);
        }
        (connects && self.ledger.down_until <= self.now).then_some(delay)
    }

    pub(crate) fn append(&mut self, append: Append) {
        self.note_given_up(append.query, &append.record);
        // As if every step of a plan were too large for the ledger itself. The first is the client's to send elsewhere.
        let is_large = append.record.entries.iter().any(|entry| matches!(entry, Entry::Planned(_)));
        if is_large && self.is_cut_off(append.from) {
            return self.answer_append(&append, AppendOutcome::Unstored, TIMEOUT);
        }
        let shaky = self.now < self.ledger.shaky_until && self.random.chance(0.3);
        if let Some(delay) = self.ledger_round_trip(append.from).filter(|_| !shaky) {
            return self.after(delay / 2, Event::Append { append, answer_after: Some(delay / 2) });
        }
        let timeout = self.random.between(Duration::ZERO..TIMEOUT);
        self.answer_append(&append, AppendOutcome::Unknown, timeout);
        // The write may still land, even long after its writer has given up on it.
        if self.random.chance(0.5) {
            let lands = self.now.max(self.ledger.down_until) + self.random.seconds(0.001..10.0);
            self.agenda.add(lands, Event::Append { append, answer_after: None });
        }
    }

    pub(crate) fn land_append(&mut self, append: &Append, answer_after: Option<Duration>) {
        let Append { query, position, ref record, .. } = *append;
        let present = self.ledger.records.get(&query).and_then(|records| records.get(position as usize));
        let outcome = match present {
            Some(present) if present != record => AppendOutcome::Conflict,
            Some(_) => AppendOutcome::Written,
            None => {
                self.note(check::fence::append(self.ledger.log(query), append));
                self.ledger.add(query, record);
                if record.entries.iter().any(|entry| matches!(entry, Entry::Claimed { .. })) {
                    self.queries[query].note_claim(self.now);
                }
                if self.ledger.log(query).is_some_and(|log| log.ending.is_some()) {
                    self.queries[query].concluded.get_or_insert(self.now);
                }
                for entry in &record.entries {
                    let Entry::Chosen(choice) = entry else { continue };
                    self.queries[query].executions.note_choice(choice);
                }
                self.note(check::writes::agree(self, query));
                self.collect_released(query, record);
                self.log_grew(query);
                self.spring_ambush(append);
                self.reach(record.entries.iter().find_map(Moment::of_entry), Endpoint::Coordinator(append.from));
                AppendOutcome::Written
            }
        };
        if let Some(delay) = answer_after {
            self.answer_append(append, outcome, delay);
        }
    }

    fn note_given_up(&mut self, query: QueryIndex, record: &Record) {
        for entry in &record.entries {
            let Entry::Released(releases) = entry else { continue };
            for (stage, execution) in self.queries[query].executions.all_mut() {
                execution.given_up |=
                    releases.iter().any(|it| it.stage.index() == stage && execution.attempt < it.before);
            }
        }
    }

    /// A real collector comes later, if at all, and keeps a bundle until all of it is released.
    /// At once is what a mistake would suffer most from.
    fn collect_released(&mut self, query: QueryIndex, record: &Record) {
        let releases = record.entries.iter().any(|entry| matches!(entry, Entry::Released(_)));
        let Some(log) = self.ledger.log(query).filter(|_| releases) else { return };
        for (_, execution) in self.queries[query].executions.all_mut() {
            if execution.find().is_some_and(|report| log.has_released(report.id)) {
                (execution.stored, execution.deleted) = (None, true);
                self.store.usage.deleted_bytes += execution.bytes;
            }
        }
    }

    fn answer_append(&mut self, append: &Append, outcome: AppendOutcome, delay: Duration) {
        let append = Append { record: append.record.clone(), ..*append };
        self.after(delay, Event::Coordinator(append.from, coordinator::Event::Appended(append, outcome)));
    }
}
