//! Committing to a REST catalog, whose requests may be lost, repeated, held up, or answered by a gateway.
//!
//! Every step is a loop: look at the catalog, and unless that shows the step to be made, ask for it and look again.
//!
//! - Only the catalog's state tells that a request took effect. A status code never does.
//! - A request that the catalog has not answered itself may still arrive. The commit is then *in doubt*, and must shut
//!   that request out before it may fail.
//! - A change leaves a receipt in the catalog, which [`tidy`] removes once the verdict is in the ledger.
//!
//! The protocol has conditions for a commit to a table ([`table`]). [`create`] and [`mod@drop`] make up for those that it
//! lacks with private names. For the statements in [`unfenced`] nothing can. A server that does not even keep
//! two requests apart needs [`locks`], and one that drops a schema with tables in it needs a [`guard`].

mod create;
mod drop;
mod elsewhere;
mod guard;
pub mod locks;
mod table;
pub mod tidy;
mod unfenced;

use std::time::Duration;

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_retry::{Backoff, Pauses};
use holdfast_store::Volume;
use holdfast_tables::error::{Result, internal};
use holdfast_tables::storage::{Storage, parse_address};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use self::create::New;
use self::elsewhere::another_url;
use self::tidy::Tidier;
use super::RestCatalog;
use super::client::{Answer, Request};
use super::place::{Found, Place, Search};
use crate::write::{Base, Commit, Intent, Kind, Operation, Relation, Settled, Unsettled, Verdict, will_pass};

/// Of one try. The scheduler asks again after them.
const MOST_REQUESTS: u32 = 24;
const BACKOFF: Backoff = Backoff::from_millis(10, 500);
/// One refusal may be of a token that has just expired, or of a request that was repeated on its way.
const REFUSALS_BELIEVED: u32 = 2;
/// A check of the ledger that took longer is made again, as the coordinator may have been paused.
const CHECK_HOLDS_FOR: Duration = Duration::from_secs(2);
const LONGEST_REQUEST: Duration = Duration::from_secs(12);
const TOKEN: &str = "holdfast.token";
const LAST_ADDED: i32 = -1;

/// What later tries must know, as the query's log keeps it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Note {
    /// The private name from which a new relation is renamed, or to which one that is dropped is.
    holding: Option<Place>,
    /// By a coordinator with another URL than the intent's. Earlier releases do not write it.
    #[serde(default)]
    is_held_elsewhere: bool,
    /// The schema of a new relation has no properties, and could be given none.
    has_bare_schema: bool,
    /// A rename has signed its relation, so any other signature there is a later one.
    is_signed: bool,
    settled: Option<Settled>,
    /// The catalog did not let its receipt be removed.
    is_untidy: bool,
}

impl Note {
    fn decode(bytes: &[u8]) -> Result<Self> {
        if bytes.is_empty() { Ok(Self::default()) } else { serde_json::from_slice(bytes).map_err(internal) }
    }
}

pub struct Committer<'a> {
    catalog: &'a RestCatalog,
    storage: &'a Storage,
    commit: &'a Commit<'a>,
    intent: &'a Intent,
    note: Note,
    /// A request that matters may yet arrive.
    in_doubt: bool,
    /// No look has shown yet that the latest request was in vain.
    is_unchecked: bool,
    /// To the latest request, until it has been held against a look.
    answer: Option<Answer>,
    requests: u32,
    /// Of the present step.
    refusals: u32,
    pauses: Pauses,
}

impl<'a> Committer<'a> {
    pub fn new(catalog: &'a RestCatalog, storage: &'a Storage, commit: &'a Commit<'a>) -> Result<Self> {
        Ok(Self {
            catalog,
            storage,
            commit,
            intent: commit.intent,
            note: Note::decode(&commit.note)?,
            in_doubt: commit.in_doubt,
            is_unchecked: false,
            answer: None,
            requests: 0,
            refusals: 0,
            pauses: BACKOFF.pauses(),
        })
    }

    pub async fn run(mut self) -> Result<Settled, Unsettled> {
        let settled = match self.note.settled.clone() {
            Some(settled) => settled,
            None => self.settle().await?,
        };
        if self.requests == 0 && !self.commit.in_doubt && self.note.holding.is_none() {
            return Ok(settled);
        }
        self.conclude(settled).await.map_err(Unsettled::InDoubt)
    }

    async fn settle(&mut self) -> Result<Settled, Unsettled> {
        let outcome = match self.catalog.home_of(self.intent) {
            Ok(home) => self.carry_out(&home).await,
            Err(_) if self.in_doubt || self.note.holding.is_some() => self.leave_to_a_peer(),
            Err(error) => return Ok(Verdict::Refused(error).into()),
        };
        let error = match self.commit.weigh(outcome).await {
            Ok(settled) => return Ok(settled),
            Err(error) => error,
        };
        let may_be_made = self.in_doubt || self.is_unchecked;
        // A right that was lost will be given back, but nobody mends metadata that we cannot parse.
        let is_hopeless = self.commit.is_overdue && !will_pass(&error) && error.code != ErrorCode::PermissionDenied;
        match may_be_made {
            false if will_pass(&error) => Err(Unsettled::NotSent(error)),
            false => Ok(Verdict::Refused(error).into()),
            true if is_hopeless => Ok(self.intent.unknown(&error.message)),
            true => Err(Unsettled::InDoubt(error)),
        }
    }

    /// One of them may have the URL with which the statement was begun.
    fn leave_to_a_peer(&self) -> Result<Settled> {
        match self.in_doubt && self.commit.is_overdue {
            true => Ok(self.intent.unknown(&another_url(self.intent))),
            false => Err(self.catalog.client.unavailable(another_url(self.intent))),
        }
    }

    async fn carry_out(&mut self, home: &Place) -> Result<Settled> {
        if self.may_be_elsewhere(home).await? {
            return self.leave_to_a_peer();
        }
        let (intent, namespace) = (self.intent, &home.namespace);
        if !matches!(intent.operation, Operation::CreateSchema | Operation::DropSchema) {
            self.guard(namespace).await?;
        }
        let verdict = match &intent.operation {
            Operation::Nothing => Verdict::Skipped,
            Operation::CreateSchema => {
                let settled = self.create_schema(namespace).await?;
                return self.guard(namespace).await.map(|()| settled);
            }
            Operation::DropSchema => {
                let settled = self.drop_schema(namespace).await?;
                if self.in_doubt {
                    self.warn_of_late_drop(namespace).await?;
                }
                return self.guard(namespace).await.map(|()| settled);
            }
            Operation::Rename { relation, to_schema, to_name } => {
                self.guard(&self.catalog.place(to_schema, to_name)?.namespace).await?;
                return self.rename(relation, home, to_schema, to_name).await.map(|it| self.doubt_refusal(it));
            }
            Operation::PutView { view, replaces: true } => return self.replace_view(view, home).await,
            Operation::Write(write) if !matches!(write.base, Base::New(_)) => {
                return self.write(write, home).await.map(|it| self.doubt_refusal(it));
            }
            _ if !intent.uses_private_names => return self.find_trace(home).await,
            Operation::Write(write) => self.create(New::Table(write), home).await?,
            Operation::PutView { view, .. } => self.create(New::View(view), home).await?,
            Operation::Drop(relation) => self.drop(relation, home).await?,
        };
        Ok(verdict.into())
    }

    /// A coordinator that lacks a table's mount would write to its own disk, where nobody else looks. A peer may have it.
    async fn check_mount(&self, table: &Found) -> Result<()> {
        if is_missing_from_disk(table.metadata_file()).await {
            let why = format!("this coordinator cannot see {}; is the disk mounted?", table.metadata_file());
            return Err(self.catalog.client.unavailable(why));
        }
        Ok(())
    }

    /// For a `CREATE` or a `DROP` that an earlier version has left in doubt. Its requests cannot be shut out.
    async fn find_trace(&self, home: &Place) -> Result<Settled> {
        let is_made = match &self.intent.operation {
            Operation::Write(write) => matches!(self.catalog.search(&write.uuid, home, true).await?, Search::Found(..)),
            Operation::PutView { .. } => {
                let found = self.catalog.relation_at(home).await?;
                matches!(found, Some(Relation::View(view)) if view.has_version_by(&self.intent.token))
            }
            _ => false,
        };
        Ok(if is_made {
            Verdict::Applied.into()
        } else {
            self.intent.unknown("an earlier version sent it, and kept no receipt")
        })
    }

    /// Puts the verdict in the ledger, and then removes what the catalog kept for finding it.
    async fn conclude(&mut self, mut settled: Settled) -> Result<Settled> {
        if !tidy::is_needed(self.intent) {
            return Ok(settled);
        }
        loop {
            self.note.settled = Some(settled.clone());
            self.record().await?;
            let tidier = Tidier { catalog: self.catalog, intent: self.intent, settled: &settled };
            let has_strays = self.commit.in_doubt || self.in_doubt || settled.verdict != Verdict::Applied;
            let Err(error) = tidier.run(self.note.holding.as_ref(), has_strays).await else { return Ok(settled) };
            let is_forbidden = error.code == ErrorCode::PermissionDenied && settled.verdict == Verdict::Applied;
            if is_forbidden && self.may_take_drop_back().await {
                settled = Verdict::Refused(error).into();
                continue;
            }
            tracing::warn!(%error, target = %self.intent, "a write's receipt is left to the collector");
            self.note.is_untidy = true;
            return self.record().await.map(|()| settled);
        }
    }

    async fn record(&self) -> Result<()> {
        self.commit.fence.note(serde_json::to_vec(&self.note).map_err(internal)?.into()).await
    }

    /// From here on every later try looks at this place.
    async fn hold(&mut self, place: Place) -> Result<()> {
        (self.note.holding, self.is_unchecked) = (Some(place), true);
        self.note.is_held_elsewhere |= self.has_another_url();
        self.record().await
    }

    /// Returns if the catalog itself has answered, in whatever way. The caller must look at what became of it.
    async fn send(&mut self, request: Request) -> Result<()> {
        self.requests += 1;
        if self.requests > MOST_REQUESTS {
            return Err(self.catalog.client.unavailable(format!("many others are changing '{}'", self.intent)));
        }
        let started = Instant::now();
        self.commit.fence.check().await?;
        if started.elapsed() > CHECK_HOLDS_FOR {
            self.commit.fence.check().await?;
        }
        self.is_unchecked = true;
        let answer = tokio::select! {
            biased;
            () = sleep_until(Instant::now() + LONGEST_REQUEST) => Err(self.catalog.client.unavailable("it did not answer")),
            answer = self.catalog.client.change(&request) => answer,
        };
        self.in_doubt |= matches!(answer, Err(_) | Ok(Answer::Broke(_) | Answer::Barred(_)));
        self.answer = Some(answer?);
        Ok(())
    }

    /// For when a look has shown that the step is made.
    fn step_on(&mut self) {
        (self.answer, self.refusals) = (None, 0);
    }

    /// For when a look has shown that the step is not made. Says why it never will be, unless it is worth asking again.
    async fn refusal(&mut self) -> Result<Option<QueryError>> {
        self.is_unchecked = false;
        match self.answer.take() {
            None => Ok(None),
            Some(Answer::Accepted(_)) => {
                self.in_doubt = true;
                Err(self.catalog.client.unavailable("a request was accepted, but the catalog does not have the change"))
            }
            Some(Answer::Overtaken) => {
                sleep(self.pauses.draw()).await;
                Ok(None)
            }
            Some(Answer::Refused(error) | Answer::Barred(error)) => {
                self.refusals += 1;
                Ok((self.refusals >= REFUSALS_BELIEVED).then_some(error))
            }
            Some(Answer::Broke(error)) if self.commit.is_overdue => Ok(Some(error)),
            Some(Answer::Broke(error) | Answer::Busy(error)) => Err(error),
        }
    }

    /// Like [`Self::refusal`], for a step that shuts other requests out. While that is refused, the commit waits.
    async fn insist(&mut self) -> Result<()> {
        self.refusal().await?.map_or(Ok(()), |error| Err(self.catalog.client.unavailable(error.message)))
    }

    /// Why a gateway keeps turning this step away, unless that is worth waiting out: for some other request that is
    /// unanswered. One that lets nothing through would otherwise hold up every statement for ever.
    fn barrier(&self) -> Option<&QueryError> {
        let Some(Answer::Barred(error)) = &self.answer else { return None };
        let may_wait = self.commit.in_doubt && !self.commit.is_overdue;
        (self.refusals + 1 >= REFUSALS_BELIEVED && !may_wait).then_some(error)
    }

    /// Whether a change that leaves no trace of its author may be ours. Even a refusal may be of a repeated request.
    fn has_asked(&self) -> bool {
        self.in_doubt || self.requests > 0
    }

    /// Whether the latest request may have been carried out, whatever a look shows now.
    fn was_accepted(&self) -> bool {
        matches!(self.answer, Some(Answer::Accepted(_)))
    }
}

async fn is_missing_from_disk(file: &str) -> bool {
    let Some(file) = parse_address(file).ok().filter(|it| it.volume == Volume::Disk) else { return false };
    matches!(tokio::fs::try_exists(format!("/{}", file.path)).await, Ok(false))
}

fn kind_of(operation: &Operation) -> Kind {
    match operation {
        Operation::PutView { .. } => Kind::View,
        Operation::Drop(relation) | Operation::Rename { relation, .. } => relation.kind,
        _ => Kind::Table,
    }
}
