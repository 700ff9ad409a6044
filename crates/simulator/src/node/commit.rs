//! The shell around the production commit, [`holdfast_commit::Machine`].
//!
//! Each of its calls is an event of its coordinator, which can so be frozen, deposed or killed between any two. Its
//! requests pass a gateway that loses, delays, repeats and refuses them.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use holdfast_commit::{
    Answer, Call, Content, Machine, Note, Problem, Reply, Request, Sabotage, Settled, Step, Unsettled, Verdict,
};
use holdfast_protocol::{Attempt, AttemptId, Epoch, ErrorCode, QueryError, QueryLog, Segment, StageId, TaskId, codec};
use holdfast_scheduler::Time;
use holdfast_scheduler::owner::{CommitOutcome, CommitProgress};

use super::coordinator;
use crate::check;
use crate::model::catalog::{Catalog, Entry, Keys, Message};
use crate::model::data;
use crate::model::network::Endpoint;
use crate::moments::Moment;
use crate::world::{self, QueryIndex, World};

const CHANCE_OF_FAILED_LOOK: f64 = 0.02;
const CHANCE_OF_OTHER_COMMIT: f64 = 0.3;
const CHANCE_OF_DISTURBANCE: f64 = 0.04;
/// How long a coordinator that is cut off waits for the catalog.
const TIMEOUT: Duration = Duration::from_secs(4);
const LEDGER_TIMEOUT: Duration = Duration::from_secs(1);
/// A successor makes its second try no sooner than this.
const FIRST_TRY_WITHIN: Duration = Duration::from_millis(100);
const LONGEST_WAIT_FOR_NOTE: Duration = Duration::from_secs(30);

type Result<T> = std::result::Result<T, QueryError>;

/// One owner's right to commit one query.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    pub from: usize,
    pub query: QueryIndex,
    pub epoch: Epoch,
}

/// A try that is under way. It lives in its next event, and so ends with its coordinator.
pub struct Try {
    machine: Machine<'static>,
    files: Vec<Segment>,
    /// The relation that was found last.
    current: Option<Entry>,
    built: Content,
    /// The call that is being carried out.
    call: Option<Call>,
}

impl Try {
    fn message(&self, catalog: &mut Catalog, request: Request, key: Option<String>) -> Message {
        let key = key.or_else(|| catalog.keys.as_mut().map(Keys::draw));
        let main = self.current.as_ref().and_then(|table| table.history.main);
        let files = (self.built == Content::Rows).then(|| self.files.clone());
        Message { request, key, main, is_replay: false, was_turned_away: false, files }
    }
}

impl Try {
    /// Refuses a change of rows that conflicts with the table as it was found last.
    fn validate(&self, sabotage: Option<Sabotage>) -> Result<Reply> {
        let table = self.current.as_ref().filter(|_| self.built == Content::Rows);
        match table.is_some_and(|it| it.rows.as_ref().is_some_and(|rows| rows.has_conflict(&it.history, sabotage))) {
            true => Err(failure(ErrorCode::CommitConflict)),
            false => Ok(Reply::Done),
        }
    }
}

impl fmt::Debug for Try {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.call.fmt(f)
    }
}

#[derive(Debug)]
pub enum Event {
    Replied(Box<Try>, Box<Result<Reply>>),
    /// The coordinator reads the log, to see whether it has the note.
    AwaitNote {
        this_try: Box<Try>,
        note: Bytes,
        until: Time,
    },
    Ended(CommitOutcome),
}

impl World {
    pub(crate) fn begin_commit(&mut self, turn: Turn, progress: CommitProgress) {
        let (is_cut_off, query) = (self.is_cut_off(turn.from), &mut self.queries[turn.query]);
        let truth = &mut query.catalog.truth;
        truth.tries += usize::from(!is_cut_off);
        let (delay, log) = self.read_as_owner(turn);
        let (files, note) = match log {
            Ok(log) => (log.prepared.clone().unwrap_or_default(), log.note.clone()),
            Err(error) => return self.tell_committer(turn, delay, Event::Ended(CommitOutcome::NotSent(error))),
        };
        let mut given = holdfast_commit::Try {
            note: Note::decode(&note).expect("the machine wrote it"),
            in_doubt: progress.in_doubt,
            may_be_restored: false,
            outstanding: Vec::new(),
            only_looks: false,
            lasted: progress.lasted,
            is_overdue: progress.is_overdue,
            seed: self.random.number(),
            sabotage: self.settings.commit_sabotage,
        };
        let follows_takeover = turn.epoch > Epoch::FIRST && progress.in_doubt && progress.lasted < FIRST_TRY_WITHIN;
        if self.settings.restores && follows_takeover && self.random.chance(0.8) {
            self.play_lost_history(turn.query, given.clone(), &files);
        }
        let query = &mut self.queries[turn.query];
        let Catalog { keys, truth, .. } = &mut query.catalog;
        if let Some(keys) = keys.as_mut().filter(|_| follows_takeover && truth.requests_on_their_way == 0)
            && self.random.chance(0.3)
        {
            keys.expire();
            truth.have_keys_expired = true;
        }
        query.history.catalog_failed_last_try = false;
        query.catalog.truth.was_made_before_last_try = !query.catalog.truth.effects.is_empty();
        given.may_be_restored = query.catalog.truth.may_be_restored;
        let (machine, step) = Machine::start(query.catalog.statement.clone(), given, describe);
        self.take_step(turn, Box::new(Try { machine, files, current: None, built: Content::Rows, call: None }), step);
    }

    /// Makes it as if the ledger had just been restored to the present. In the history that was lost, a successor has
    /// taken any number of the commit's steps, which the catalog remembers and the log does not.
    fn play_lost_history(&mut self, query: QueryIndex, given: holdfast_commit::Try, files: &[Segment]) {
        self.let_rivals_act(query, 0.3);
        let catalog = &mut self.queries[query].catalog;
        let (may_be_restored, effects) = (catalog.truth.may_be_restored, catalog.truth.effects.len());
        let given = holdfast_commit::Try { seed: self.random.number(), may_be_restored, ..given };
        let (machine, mut step) = Machine::start(catalog.statement.clone(), given, describe);
        let mut lost = Try { machine, files: files.to_vec(), current: None, built: Content::Rows, call: None };
        for _ in 0..self.random.within(0..60) {
            let Step::Call(call) = step else { break };
            let reply = match call {
                Call::Record(_) | Call::CheckOwner | Call::Pause => Reply::Done,
                Call::IsDenialLocal => Reply::Flag(false),
                Call::Send(request, key) => {
                    let message = lost.message(catalog, request, key);
                    catalog.truth.was_asked |= catalog.is_asked_by(&message);
                    Reply::Answer(catalog.receive(&message))
                }
                Call::Build(content) => {
                    lost.built = content;
                    let Ok(reply) = lost.validate(self.settings.commit_sabotage) else { break };
                    reply
                }
                call => look(catalog, &mut lost, call),
            };
            step = lost.machine.handle_reply(Ok(reply));
        }
        catalog.truth.may_be_restored = true;
        catalog.truth.is_forgotten |= catalog.truth.effects.len() > effects;
        self.let_rivals_act(query, 0.6);
    }

    pub(crate) fn at_committer(&mut self, turn: Turn, event: Event) {
        match event {
            Event::Replied(mut this_try, reply) => {
                let step = this_try.machine.handle_reply(*reply);
                self.take_step(turn, this_try, step);
            }
            Event::AwaitNote { this_try, note, until } => {
                let is_late = self.now >= until;
                let (delay, log) = self.read_as_owner(turn);
                let next = match log.map(|log| log.note == note) {
                    Ok(false) if !is_late => Event::AwaitNote { this_try, note, until },
                    Ok(true) => Event::Replied(this_try, Ok(Reply::Done).into()),
                    _ => Event::Replied(this_try, Err(failure(ErrorCode::LedgerUnavailable)).into()),
                };
                self.tell_committer(turn, delay, next);
            }
            Event::Ended(outcome) => {
                let node = &mut self.coordinators[turn.from];
                if let Some(scheduler) = &mut node.scheduler {
                    scheduler.handle_committed(self.now + node.host.skew, &turn.query.id(), turn.epoch, outcome);
                }
            }
        }
    }

    fn tell_committer(&mut self, turn: Turn, delay: Duration, event: Event) {
        self.tell_coordinator(turn.from, delay, coordinator::Event::Commit(turn, event));
    }

    /// Reads the log, which fails unless it still waits for this owner's commit. Also returns how long that takes.
    fn read_as_owner(&mut self, turn: Turn) -> (Duration, Result<&QueryLog>) {
        let unavailable = failure(ErrorCode::LedgerUnavailable);
        let Some(delay) = self.ledger_round_trip(turn.from) else { return (LEDGER_TIMEOUT, Err(unavailable)) };
        let is_own = |log: &&QueryLog| log.is_committing() && log.epoch == turn.epoch;
        if self.ledger.log(turn.query).filter(is_own).is_none() {
            self.read_log(turn.from, turn.query, coordinator::Event::Log);
        }
        (delay, self.ledger.log(turn.query).filter(is_own).ok_or(unavailable))
    }

    fn take_step(&mut self, turn: Turn, mut this_try: Box<Try>, step: Step) {
        let call = match step {
            Step::Call(call) => this_try.call.insert(call).clone(),
            Step::Done(outcome) => return self.at_committer(turn, Event::Ended(report(turn, outcome))),
        };
        let (delay, reply) = match call {
            Call::Record(note) => {
                let (note, until) =
                    (Bytes::from(note.encode().expect("it is plain data")), self.now + LONGEST_WAIT_FOR_NOTE);
                let node = &mut self.coordinators[turn.from];
                if let Some(scheduler) = &mut node.scheduler {
                    scheduler.handle_noted(self.now + node.host.skew, &turn.query.id(), turn.epoch, note.clone());
                }
                return self.tell_committer(
                    turn,
                    self.settings.ledger_delay,
                    Event::AwaitNote { this_try, note, until },
                );
            }
            Call::CheckOwner => {
                let (delay, log) = self.read_as_owner(turn);
                (delay, log.map(|_| Reply::Done))
            }
            Call::IsDenialLocal => (Duration::ZERO, Ok(Reply::Flag(false))),
            Call::Pause => (self.random.seconds(0.01..0.5), Ok(Reply::Done)),
            // A coordinator knows these without asking the catalog.
            call if matches!(call, Call::NewKey | Call::MayLackRight)
                || matches!(call, Call::ReadKeyClock if self.queries[turn.query].catalog.keys.is_none()) =>
            {
                (Duration::ZERO, Ok(look(&mut self.queries[turn.query].catalog, &mut this_try, call)))
            }
            call if self.is_cut_off(turn.from) => {
                let catalog = &mut self.queries[turn.query].catalog;
                if let Call::Send(request, key) = call {
                    let message = this_try.message(catalog, request, key);
                    catalog.truth.was_asked |= catalog.is_asked_by(&message);
                }
                (TIMEOUT, Err(failure(ErrorCode::CatalogUnavailable)))
            }
            Call::Send(request, key) => return self.send_request(turn, this_try, request, key),
            _ if self.random.chance(CHANCE_OF_FAILED_LOOK) => (self.settings.network_delay, Err(self.outage(turn))),
            Call::Build(content) => {
                this_try.built = content;
                self.reach(Moment::TableRead, Endpoint::Coordinator(turn.from));
                (self.random.seconds(0.001..1.0), this_try.validate(self.settings.commit_sabotage))
            }
            call => {
                self.let_rivals_act(turn.query, CHANCE_OF_DISTURBANCE);
                (self.settings.network_delay, Ok(look(&mut self.queries[turn.query].catalog, &mut this_try, call)))
            }
        };
        self.tell_committer(turn, delay, Event::Replied(this_try, reply.into()));
    }

    /// Records that the catalog has failed a coordinator that is not cut off, and returns the error.
    fn outage(&mut self, turn: Turn) -> QueryError {
        let history = &mut self.queries[turn.query].history;
        history.catalog_failed_last_try = true;
        history.catalog_given_up_from.get_or_insert(self.now + self.settings.owner.stall_timeout);
        failure(ErrorCode::CatalogUnavailable)
    }

    /// Passes a request through the gateway.
    fn send_request(&mut self, turn: Turn, this_try: Box<Try>, request: Request, key: Option<String>) {
        let message = this_try.message(&mut self.queries[turn.query].catalog, request, key);
        let (is_hostile, denial) = (self.settings.hostile_catalogs, failure(ErrorCode::PermissionDenied));
        self.reach(Moment::RequestSent, Endpoint::Coordinator(turn.from));
        let catalog = &mut self.queries[turn.query].catalog;
        catalog.truth.tries += 1;
        // A right that was lost is seldom back at once, though the requests that stop earlier ones may still pass.
        let makes_change = match &message.request {
            Request::Rename { from, to, .. } => [from, to].contains(&&catalog.statement.home),
            Request::ReplaceView(_) | Request::Probe(_) => true,
            request => matches!(request, Request::Commit(_)) && message.files.is_some(),
        };
        catalog.truth.was_asked |= catalog.is_asked_by(&message);
        let (stays_denied, is_fence) = (catalog.truth.was_denied && makes_change, catalog.is_fenced_by(&message));
        let reply = match self.random.within(0..100) {
            0..80 if stays_denied => Ok(Answer::Refused(denial)),
            0..20 => Err(self.outage(turn)),
            20..23 => Ok(Answer::Broke(self.outage(turn))),
            23..28 if is_hostile => Ok(Answer::Barred(denial)),
            28..33 if is_hostile => Ok(Answer::Refused(denial)),
            33..35 => Ok(Answer::Busy(self.outage(turn))),
            _ => return self.deliver(turn, self.settings.network_delay, message, Some(this_try)),
        };
        let truth = &mut self.queries[turn.query].catalog.truth;
        truth.was_broken |= matches!(reply, Ok(Answer::Broke(_)));
        truth.was_barred |= matches!(reply, Ok(Answer::Barred(_)));
        truth.was_denied |= matches!(reply, Ok(Answer::Barred(_) | Answer::Refused(_)));
        truth.was_fence_denied |= is_fence && matches!(reply, Ok(Answer::Barred(_) | Answer::Refused(_)));
        if matches!(reply, Ok(Answer::Refused(_) | Answer::Busy(_))) {
            self.perhaps_replay(turn, &Message { was_turned_away: true, ..message.clone() }, 0.3);
        }
        // Unless the catalog itself has answered, the request may arrive, also long after its sender has given up.
        if !matches!(reply, Ok(Answer::Refused(_) | Answer::Busy(_))) && self.random.chance(0.8) {
            let delay =
                if self.random.chance(0.3) { self.random.seconds(2.0..60.0) } else { self.random.seconds(0.001..2.0) };
            self.deliver(turn, delay, message, None);
        }
        let timeout = self.random.seconds(0.01..3.0);
        self.tell_committer(turn, timeout, Event::Replied(this_try, reply.map(Reply::Answer).into()));
    }

    /// A gateway may send a request again long after it was answered.
    fn perhaps_replay(&mut self, turn: Turn, message: &Message, chance: f64) {
        let is_commit = matches!(message.request, Request::Commit(_));
        if (is_commit || self.queries[turn.query].catalog.is_asked_by(message)) && self.random.chance(chance) {
            let delay = self.random.seconds(0.1..20.0);
            self.deliver(turn, delay, Message { is_replay: true, ..message.clone() }, None);
        }
    }

    fn deliver(&mut self, turn: Turn, delay: Duration, message: Message, awaited_by: Option<Box<Try>>) {
        self.queries[turn.query].catalog.truth.requests_on_their_way += 1;
        self.after(delay, world::Event::Commit { turn, message: message.into(), awaited_by });
    }

    pub(crate) fn land_request(&mut self, turn: Turn, message: &Message, awaited_by: Option<Box<Try>>) {
        self.let_rivals_act(turn.query, CHANCE_OF_DISTURBANCE);
        let catalog = &mut self.queries[turn.query].catalog;
        catalog.truth.requests_on_their_way -= 1;
        if self.random.chance(CHANCE_OF_OTHER_COMMIT) {
            catalog.append_as_rival(&mut self.random);
        }
        let (effects, mut answer) = (catalog.truth.effects.len(), catalog.receive(message));
        let is_repeated = awaited_by.is_some() && self.random.chance(0.05);
        if is_repeated {
            (catalog.truth.was_repeated, answer) = (true, catalog.receive(message));
        }
        if catalog.truth.effects.len() > effects {
            self.reach(Moment::Committed, Endpoint::Coordinator(turn.from));
        }
        self.note(check::writes::agree(self, turn.query));
        // Rivals do most harm between a request whose answer is lost and the next look.
        if awaited_by.is_none() || is_repeated {
            self.let_rivals_act(turn.query, 0.3);
        }
        self.perhaps_replay(turn, message, 0.1);
        if let Some(this_try) = awaited_by {
            let reply = Ok(Reply::Answer(answer)).into();
            self.tell_committer(turn, self.settings.network_delay, Event::Replied(this_try, reply));
        }
    }

    fn let_rivals_act(&mut self, query: QueryIndex, chance: f64) {
        if self.settings.hostile_catalogs && self.random.chance(chance) {
            (0..self.random.within(1..4)).for_each(|_| self.queries[query].catalog.disturb(&mut self.random));
        }
    }
}

/// Answers a call that the catalog serves at once.
fn look(catalog: &mut Catalog, this_try: &mut Try, call: Call) -> Reply {
    let current = &mut this_try.current;
    match call {
        Call::Load(kind, place) => {
            let found = catalog.load(&place).filter(|entry| entry.kind == kind);
            Reply::Relation(found.map(|entry| current.insert(entry.clone()).seen_at(place)))
        }
        Call::Search { .. } => {
            Reply::Relation(catalog.meant().map(|(place, entry)| current.insert(entry.clone()).seen_at(place.clone())))
        }
        Call::KindAt(place) => Reply::Kind(catalog.load(&place).map(|entry| entry.kind)),
        Call::LoadNamespace(name) => Reply::Namespace(catalog.namespace(&name)),
        Call::NewKey => Reply::Key(catalog.keys.as_mut().map(Keys::draw)),
        Call::ReadKeyClock => Reply::KeyClock(catalog.keys.as_ref().map(Keys::clock)),
        Call::MayLackRight => Reply::Flag(catalog.is_probed),
        Call::ListPrivate => Reply::Places(catalog.private_places()),
        Call::ReadHistory => Reply::History(current.as_ref().expect("a table was found").history.clone()),
        Call::FindFiles => Reply::Flag(current.as_ref().is_some_and(|table| table.has_files)),
        Call::ReadEarlier(age) => {
            Reply::Earlier(current.as_ref().and_then(|table| table.metadata_log.iter().nth_back(age).cloned()))
        }
        Call::IsLastVersion => Reply::Flag(current.as_ref().is_some_and(|it| Some(it.version) == catalog.remains)),
        // Every drop of a new table purges here.
        Call::FindCreated | Call::IsFolderIntact => Reply::Flag(catalog.shows_created()),
        // No disk is missing here, and renames are atomic.
        Call::FindTableAt(_) | Call::IsOnAnotherDisk => Reply::Flag(false),
        // No clone runs beside this cluster.
        Call::IsWithdrawn => Reply::Flag(false),
        // This catalog itself refuses to drop a schema that is not empty.
        Call::CheckEmpty => Reply::Done,
        Call::Tidy { .. } => {
            catalog.tidy();
            Reply::Done
        }
        other => unreachable!("{other:?} is not for the catalog"),
    }
}

fn failure(code: ErrorCode) -> QueryError {
    QueryError::new(code, "not now")
}

fn describe(problem: Problem) -> QueryError {
    let code = match problem {
        Problem::NameTaken(_) | Problem::SchemaExists => ErrorCode::AlreadyExists,
        Problem::Missing(_) => ErrorCode::TableNotFound,
        Problem::SchemaMissing => ErrorCode::SchemaNotFound,
        Problem::Conflict(_) => ErrorCode::CommitConflict,
        Problem::Unavailable(_) => ErrorCode::CatalogUnavailable,
        Problem::Unknown(_) => ErrorCode::CommitUnknown,
    };
    QueryError::new(code, format!("{problem:?}"))
}

/// The one page with which a write answers.
fn row_count(epoch: Epoch) -> Segment {
    let (task, attempt) = (TaskId { stage: StageId(u32::MAX), index: 0 }, Attempt { epoch, number: 0 });
    let one_page = (0..).find(|value| data::page_count(*value) == 1).map(|value: u64| codec::encode(&value));
    Segment { output: AttemptId { task, attempt }, pages: 1, rows: 1, inline: one_page }
}

/// Puts the end of a try in the scheduler's terms.
fn report(turn: Turn, outcome: std::result::Result<Settled, Unsettled>) -> CommitOutcome {
    match outcome {
        Ok(Settled { verdict: Verdict::Refused(error), is_certain }) => {
            CommitOutcome::Settled { result: Err(error), withdrawn: is_certain }
        }
        Ok(_) => CommitOutcome::Settled { result: Ok(row_count(turn.epoch)), withdrawn: false },
        Err(Unsettled::NotSent(error)) => CommitOutcome::NotSent(error),
        Err(Unsettled::NeverSent(error)) => CommitOutcome::NeverSent(error),
        Err(Unsettled::InDoubt(error)) => CommitOutcome::Unknown(error),
    }
}

#[cfg(test)]
mod tests;
