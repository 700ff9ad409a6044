//! An Iceberg REST catalog. Each write has one of its own, in which [`rivals`] are at work too.
//!
//! It checks the conditions that the protocol has and no others, and it records what the write's requests really did.

mod keys;
mod rivals;
mod rows;

use std::collections::BTreeMap;

use holdfast_commit::{
    Ancestor, Answer, Change, EarlierMetadata, History, Kind, Namespace, Place, Relation, Request, Statement,
    is_private,
};
use holdfast_protocol::{ErrorCode, QueryError, Segment};

pub use self::keys::Keys;
use self::rows::Rows;
use crate::random::Random;

const TOKEN: &str = "0123456789abcdef0123456789abcdef";
/// The UUID of the relation that the statement means, or creates.
const MEANT: &str = "meant";
const OWN_SNAPSHOT: i64 = -1;
const SCHEMA: &str = "s";

#[derive(Debug)]
pub struct Catalog {
    pub statement: Statement,
    /// Whether each namespace has the statement's token.
    namespaces: BTreeMap<String, bool>,
    relations: BTreeMap<Place, Entry>,
    /// The source of UUIDs and snapshot ids.
    serial: i64,
    /// Whether it refuses a view's version for its guard, as servers built on Iceberg's Java library do.
    heeds_guards: bool,
    /// Whether a commit to it begins with a probe.
    pub is_probed: bool,
    /// Present if it has idempotency keys.
    pub keys: Option<Keys>,
    /// The last version of the relation that the statement means, if that was dropped without a purge.
    pub remains: Option<u32>,
    pub truth: Truth,
}

/// What has really happened, by which the checkers judge.
#[derive(Debug, Default)]
pub struct Truth {
    /// How often a coordinator that is not cut off has begun a try or sent a request.
    pub tries: usize,
    /// The files of each request that has made the statement's change, except for replays that nothing could have stopped.
    pub effects: Vec<Vec<Segment>>,
    pub was_made_before_last_try: bool,
    pub requests_on_their_way: usize,
    /// Whether a rival has dropped, renamed or taken something that the statement is about.
    pub was_disturbed: bool,
    /// Whether a rival has dropped or renamed the very relation that the statement means.
    pub was_moved: bool,
    /// Whether a rival has expired snapshots, and deleted the earlier metadata files too.
    pub was_erased: bool,
    /// Whether every coordinator has been restarted, so that none can tell whether the ledger was restored.
    pub may_be_restored: bool,
    /// Whether the ledger was restored to a time before the statement took effect.
    pub is_forgotten: bool,
    /// Whether a rival has made the very change that the statement asks for, and left no mark.
    pub was_matched: bool,
    /// Whether the catalog has forgotten its idempotency keys.
    pub have_keys_expired: bool,
    /// Whether the catalog has said that it failed at a request.
    pub was_broken: bool,
    /// Whether a request that makes the change has been sent.
    pub was_asked: bool,
    pub was_denied: bool,
    /// Whether a request was denied that [serves to stop those](Catalog::is_fenced_by).
    pub was_fence_denied: bool,
    /// Whether a gateway's replay of an answered request has made the statement's change.
    pub was_replayed: bool,
    /// Whether a gateway has refused a request in its own words.
    pub was_barred: bool,
    /// Whether a gateway has sent a request twice, and passed on only the second answer.
    pub was_repeated: bool,
    /// The UUIDs of others' relations that the statement's requests have renamed, and not put back. The same exception holds.
    pub displaced: Vec<String>,
}

/// A request, with the snapshot that its sender built for it.
#[derive(Clone, Debug)]
pub struct Message {
    pub request: Request,
    pub key: Option<String>,
    /// Whether it is a gateway's copy of one that the catalog has dealt with.
    pub is_replay: bool,
    /// Whether the catalog has denied or throttled it, and so has not recorded its key.
    pub was_turned_away: bool,
    /// Where `main` was in the table that the sender saw last.
    pub main: Option<i64>,
    /// The write's files. `None` for a snapshot that only moves `main`.
    pub files: Option<Vec<Segment>>,
}

/// A table or a view.
#[derive(Clone, Debug)]
pub struct Entry {
    pub kind: Kind,
    uuid: String,
    pub version: u32,
    pub history: History,
    /// The earlier metadata files that can still be read, oldest first.
    pub metadata_log: Vec<EarlierMetadata>,
    /// Whether it has the statement's tag or, if it is new or a view, its token.
    has_mark: bool,
    /// Whether a view's history has the guard that the statement's request adds.
    has_guard: bool,
    /// Whether its manifests name the write's files.
    pub has_files: bool,
    signature: Option<String>,
    /// Present if the statement changes rows.
    pub rows: Option<Rows>,
}

impl Entry {
    fn new(kind: Kind, uuid: &str) -> Self {
        let (version, history, metadata_log, has_mark, has_guard, has_files, signature, rows) = Default::default();
        Self {
            kind,
            uuid: uuid.to_owned(),
            version,
            history,
            metadata_log,
            has_mark,
            has_guard,
            has_files,
            signature,
            rows,
        }
    }

    /// `token` is that of one of Holdfast's writes.
    fn add_snapshot(&mut self, id: i64, token: Option<String>) {
        self.metadata_log.push(EarlierMetadata { has_receipt: self.has_receipt(), history: self.history.clone() });
        let History { main, next_sequence_number, snapshots, writes } = &mut self.history;
        snapshots.insert(id, Ancestor { previous: main.replace(id), sequence_number: *next_sequence_number });
        *next_sequence_number = next_sequence_number.map(|number| number + 1);
        writes.splice(..0, token);
        self.version += 1;
        match &mut self.rows {
            Some(rows) if id == OWN_SNAPSHOT => rows.commit(id),
            Some(rows) => rows.commit_as_rival(id),
            None => {}
        }
    }

    fn has_receipt(&self) -> bool {
        let History { snapshots, writes, .. } = &self.history;
        self.has_mark || snapshots.contains_key(&OWN_SNAPSHOT) || writes.iter().any(|token| token == TOKEN)
    }

    pub fn seen_at(&self, place: Place) -> Relation {
        Relation {
            place,
            uuid: self.uuid.clone(),
            location: self.uuid.clone(),
            metadata_file: self.version.to_string(),
            has_receipt: self.has_receipt(),
            signature: self.signature.clone(),
            is_folder: false,
        }
    }
}

fn place(name: &str) -> Place {
    Place { namespace: SCHEMA.to_owned(), name: name.to_owned() }
}

fn refused(code: ErrorCode) -> Answer {
    Answer::Refused(QueryError::new(code, "the catalog has refused"))
}

/// The catalog of an `INSERT` into a table without snapshots.
impl Default for Catalog {
    fn default() -> Self {
        let change = Change::Snapshot { uuid: MEANT.to_owned(), planned_on: Default::default() };
        Self {
            statement: Statement { token: TOKEN.to_owned(), home: place("t"), change, is_lenient: false },
            namespaces: [(SCHEMA.to_owned(), false)].into(),
            relations: [(place("t"), Entry::new(Kind::Table, MEANT))].into(),
            serial: 0,
            heeds_guards: true,
            is_probed: false,
            keys: None,
            remains: None,
            truth: Truth::default(),
        }
    }
}

impl Catalog {
    /// Draws a statement of any kind, with the catalog on which it was planned.
    pub fn any(random: &mut Random) -> Self {
        let (mut catalog, kind, uuid) = (Self::default(), random.one_of([Kind::Table, Kind::View]), MEANT.to_owned());
        let (change, relation) = match random.within(0..12) {
            0 | 1 => (Change::Create(kind), None),
            2 | 3 => (Change::Drop { kind, uuid }, Some(Entry::new(kind, MEANT))),
            4 => (Change::Rename { kind, uuid, to: place("u") }, Some(Entry::new(kind, MEANT))),
            5 => {
                catalog.heeds_guards = random.chance(0.5);
                (Change::ReplaceView { uuid, comment: None }, Some(Entry::new(Kind::View, MEANT)))
            }
            6 if random.chance(0.5) => (Change::DropSchema, None),
            6 => {
                catalog.namespaces.clear();
                (Change::CreateSchema, None)
            }
            _ => {
                catalog.is_probed = random.chance(0.3);
                let mut table = Entry::new(Kind::Table, MEANT);
                table.history.next_sequence_number = random.chance(0.7).then_some(1);
                if random.chance(0.7) {
                    table.add_snapshot(catalog.next_serial(), random.chance(0.5).then(|| "earlier".to_owned()));
                }
                (Change::Snapshot { uuid, planned_on: table.history.version() }, Some(table))
            }
        };
        catalog.statement.change = change;
        catalog.keys = random.chance(0.5).then(Keys::default);
        catalog.relations = relation.map(|it| (place("t"), it)).into_iter().collect();
        catalog
    }

    /// Draws a statement that changes rows. Rivals have written to its table both before and since it was planned.
    pub fn of_row_change(random: &mut Random) -> Self {
        let (mut catalog, mut table) = (Self::default(), Entry::new(Kind::Table, MEANT));
        table.history.next_sequence_number = Some(1);
        table.add_snapshot(catalog.next_serial(), None);
        table.rows = Some(Rows::any(catalog.serial, random));
        table.add_snapshot(catalog.next_serial(), None);
        table.rows.iter_mut().for_each(Rows::read_again);
        catalog.statement.change = Change::Snapshot { uuid: MEANT.to_owned(), planned_on: table.history.version() };
        catalog.relations.insert(place("t"), table);
        catalog.keys = random.chance(0.5).then(Keys::default);
        (0..random.within(0..4)).for_each(|_| catalog.append_as_rival(random));
        catalog
    }

    /// Those of the statement's table, if it changes them.
    pub fn rows(&self) -> Option<&Rows> {
        self.meant()?.1.rows.as_ref()
    }

    /// Whether rivals have given a change of rows any reason to fail.
    pub fn may_conflict(&self) -> bool {
        self.rows()
            .zip(self.meant())
            .is_some_and(|(rows, (_, table))| rows.was_contended || rows.is_expired(&table.history))
    }

    fn next_serial(&mut self) -> i64 {
        self.serial += 1;
        self.serial
    }

    pub fn load(&self, place: &Place) -> Option<&Entry> {
        self.relations.get(place)
    }

    /// The relation that the statement means, under any name.
    pub fn meant(&self) -> Option<(&Place, &Entry)> {
        self.relations.iter().find(|(_, entry)| entry.uuid == MEANT)
    }

    pub fn namespace(&self, name: &str) -> Option<Namespace> {
        self.namespaces.get(name).map(|&has_token| Namespace {
            has_properties: true,
            creator: has_token.then(|| TOKEN.to_owned()),
            is_bare: false,
            may_be_made_up: false,
        })
    }

    pub fn private_places(&self) -> Vec<Place> {
        self.relations.keys().filter(|it| is_hidden(it)).cloned().collect()
    }

    /// Whether a table can be found that shows the snapshot which the statement added.
    pub fn shows_snapshot(&self) -> bool {
        matches!(self.statement.change, Change::Snapshot { .. })
            && self.meant().is_some_and(|(_, table)| table.has_receipt() || table.has_files)
    }

    /// Whether the relation that the statement creates can be found. Only tables are searched for under other names.
    pub fn shows_created(&self) -> bool {
        self.meant().is_some_and(|(at, it)| *at == self.statement.home || (it.kind == Kind::Table && !is_hidden(at)))
    }

    /// Removes the tag, and whatever of the statement's own has a private name.
    pub fn tidy(&mut self) {
        self.relations.retain(|place, entry| entry.uuid != MEANT || !is_hidden(place));
        self.namespaces.retain(|name, _| !is_private(name) || self.relations.keys().any(|it| it.namespace == *name));
        if matches!(self.statement.change, Change::Snapshot { .. }) {
            self.relations.values_mut().for_each(|entry| entry.has_mark = false);
        }
    }

    /// Whether the request is the one that makes the statement's change.
    pub fn is_asked_by(&self, message: &Message) -> bool {
        match &message.request {
            Request::Commit(_) => message.files.is_some(),
            Request::Rename { to, .. } if matches!(self.statement.change, Change::Create(_)) => !is_hidden(to),
            Request::Rename { from, .. } => *from == self.statement.home,
            Request::CreateNamespace(name) | Request::DropNamespace(name) => name == SCHEMA,
            Request::ReplaceView(_) => true,
            Request::Create(_)
            | Request::Probe(_)
            | Request::Sign { .. }
            | Request::FenceView(_)
            | Request::MarkNamespace(_)
            | Request::ClaimNamespace(_) => false,
        }
    }

    /// Whether the request stops the one that makes the change, or makes the private namespace whose drop would.
    pub fn is_fenced_by(&self, message: &Message) -> bool {
        match (&self.statement.change, &message.request) {
            (_, Request::Commit(_)) => message.files.is_none(),
            (_, Request::FenceView(_)) => true,
            (Change::Create(_), Request::Rename { from, to, .. }) => to.name.strip_suffix('0') == Some(&from.name),
            (Change::Drop { .. }, Request::CreateNamespace(_) | Request::DropNamespace(_)) => true,
            _ => false,
        }
    }

    /// Whether nothing can stop the request that makes the change.
    pub fn lacks_condition(&self) -> bool {
        match self.statement.change {
            Change::Rename { .. } | Change::CreateSchema | Change::DropSchema | Change::CommentOnView { .. } => true,
            Change::ReplaceView { .. } => !self.heeds_guards,
            Change::Snapshot { .. } | Change::Create(_) | Change::Drop { .. } => false,
        }
    }

    /// Whether its keys can settle every doubt about a request, once that is repeated.
    pub fn keeps_keys(&self) -> bool {
        self.keys.is_some() && !self.truth.have_keys_expired
    }

    /// Answers one of the statement's requests.
    pub fn receive(&mut self, message: &Message) -> Answer {
        let recorded = self.keys.as_ref().zip(message.key.as_ref()).and_then(|(keys, key)| keys.answers.get(key));
        let answer = recorded.cloned().unwrap_or_else(|| self.carry_out(message));
        if let Some((keys, key)) = self.keys.as_mut().zip(message.key.clone()) {
            keys.answers.insert(key, answer.clone());
        }
        answer
    }

    fn carry_out(&mut self, message: &Message) -> Answer {
        let displaced = self.truth.displaced.clone();
        let (answer, is_the_change) = match self.apply(message) {
            Ok(outcome) => outcome,
            Err(refusal) => return refusal,
        };
        self.truth.was_replayed |= message.is_replay && is_the_change;
        // This leaves out journal/bugs/writes-07-late-rename.md and writes-33-late-views-and-schemas.md: what the replay
        // itself has done, and no more.
        if message.is_replay && self.lacks_condition() && (!self.keeps_keys() || message.was_turned_away) {
            self.truth.displaced = displaced;
        } else if is_the_change {
            self.truth.effects.extend(message.files.clone());
        }
        answer
    }

    /// Also returns whether the request has made the change that the statement is for.
    fn apply(&mut self, Message { request, main, files, .. }: &Message) -> Result<(Answer, bool), Answer> {
        match request {
            Request::Commit(place) => {
                let (id, table) = (self.next_serial(), self.meant_at(place)?);
                if table.history.main != *main {
                    return Err(Answer::Overtaken);
                }
                if files.is_some() {
                    table.add_snapshot(OWN_SNAPSHOT, Some(TOKEN.to_owned()));
                    (table.has_mark, table.has_files) = (true, true);
                    return Ok((Answer::Confirmed, true));
                }
                table.add_snapshot(id, Some(id.to_string()));
            }
            Request::Probe(_) => return Err(Answer::Overtaken),
            Request::Create(place) => {
                self.check_free(place)?;
                let Change::Create(kind) = self.statement.change else { panic!("only a CREATE creates") };
                self.relations.insert(place.clone(), Entry { has_mark: true, ..Entry::new(kind, MEANT) });
            }
            Request::Rename { kind, from, to } => return Ok((Answer::Accepted, self.rename(*kind, from, to)?)),
            Request::Sign { place, signature, .. } => self.meant_at(place)?.signature = Some(signature.clone()),
            Request::ReplaceView(place) => {
                let (heeds_guards, view) = (self.heeds_guards, self.meant_at(place)?);
                if view.has_guard && heeds_guards {
                    return Err(refused(ErrorCode::NotSupported));
                }
                (view.has_mark, view.has_guard) = (true, true);
                // A view's versions are modelled as snapshots.
                return Ok((Answer::Confirmed, view.history.main.replace(OWN_SNAPSHOT) != Some(OWN_SNAPSHOT)));
            }
            Request::FenceView(place) => self.meant_at(place)?.has_guard = true,
            Request::CreateNamespace(name) if self.namespaces.contains_key(name) => {
                return Err(refused(ErrorCode::AlreadyExists));
            }
            Request::CreateNamespace(name) => {
                self.namespaces.insert(name.clone(), true);
                return Ok((Answer::Confirmed, name == SCHEMA));
            }
            Request::DropNamespace(name) if self.relations.keys().any(|it| it.namespace == *name) => {
                return Err(refused(ErrorCode::SchemaNotEmpty));
            }
            Request::DropNamespace(name) => {
                self.namespaces.remove(name).ok_or(refused(ErrorCode::SchemaNotFound))?;
                return Ok((Answer::Accepted, name == SCHEMA));
            }
            Request::MarkNamespace(_) | Request::ClaimNamespace(_) => {}
        }
        Ok((Answer::Accepted, false))
    }

    /// Moves whatever has the name. Returns whether that has given or taken the name of the relation that is meant.
    fn rename(&mut self, kind: Kind, from: &Place, to: &Place) -> Result<bool, Answer> {
        let entry = self.load(from).filter(|it| it.kind == kind).cloned().ok_or(refused(ErrorCode::TableNotFound))?;
        self.check_free(to)?;
        let (home, is_meant) = (&self.statement.home, entry.uuid == MEANT);
        let was_displaced = self.truth.displaced.contains(&entry.uuid);
        self.truth.displaced.retain(|uuid| *uuid != entry.uuid);
        if !is_meant && !was_displaced {
            self.truth.displaced.push(entry.uuid.clone());
        }
        self.relations.remove(from);
        self.relations.insert(to.clone(), entry);
        Ok(is_meant && (from == home || to == home))
    }

    fn meant_at(&mut self, place: &Place) -> Result<&mut Entry, Answer> {
        let entry = self.relations.get_mut(place).ok_or(refused(ErrorCode::TableNotFound))?;
        if entry.uuid == MEANT { Ok(entry) } else { Err(Answer::Overtaken) }
    }

    fn check_free(&self, place: &Place) -> Result<(), Answer> {
        match (self.namespaces.contains_key(&place.namespace), self.relations.contains_key(place)) {
            (false, _) => Err(refused(ErrorCode::SchemaNotFound)),
            (_, true) => Err(refused(ErrorCode::AlreadyExists)),
            _ => Ok(()),
        }
    }
}

fn is_hidden(place: &Place) -> bool {
    is_private(&place.namespace) || is_private(&place.name)
}
