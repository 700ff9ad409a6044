//! Committing to a REST catalog. [`holdfast_commit`] makes every decision, and this module does the I/O that it asks for.

pub mod cascade;
mod driver;
pub mod find;
pub mod locks;
mod requests;
pub mod tidy;

use std::iter::once;

use holdfast_commit::{Change, Delivery, LONGEST_DELAY, Machine, Note, Outstanding, Problem, Statement, Step, Try};
use holdfast_protocol::QueryError;
use holdfast_tables::error::{Result, internal};
use holdfast_tables::storage::Storage;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use self::driver::Driver;
use super::RestCatalog;
use crate::view::{COMMENT, ViewComment};
use crate::write::gate::Gate;
use crate::write::{Base, Commit, Identity, Intent, Kind, Operation, Settled, Unsettled, Verdict};

/// The property of a namespace that has the token of the statement which created it.
const TOKEN: &str = "holdfast.token";
/// With a token after it, the property by which a `CREATE` marks a namespace that has no other, until it has ended.
const MARK: &str = "holdfast.creating.";
/// The property of a relation that has the signature of its latest rename.
const RENAMED_BY: &str = "holdfast.renamed-by";

/// Makes one try.
pub async fn run(
    catalog: &RestCatalog,
    storage: &Storage,
    gate: Gate<'_>,
    commit: &Commit<'_>,
) -> Result<Settled, Unsettled> {
    match &commit.intent.operation {
        Operation::DropSchemaCascade(members) => cascade::run(catalog, storage, gate, commit, members).await,
        _ => run_one(catalog, storage, gate, commit, &[]).await,
    }
}

/// If one of the `later` statements of the query would be held back, this one is too.
async fn run_one(
    catalog: &RestCatalog,
    storage: &Storage,
    gate: Gate<'_>,
    commit: &Commit<'_>,
    later: &[Intent],
) -> Result<Settled, Unsettled> {
    let (intent, mut note) = (commit.intent, Note::decode(&commit.note).map_err(Unsettled::InDoubt)?);
    // Several receipts are an absence, which any other catalog shows too. The scheduler offers the commit to peers.
    if let Err(error) = catalog.check_id(intent) {
        return note.settled.ok_or(Unsettled::NotSent(error));
    }
    if note.is_held_elsewhere {
        return Ok(note.settled.unwrap_or_else(|| intent.unknown("it was begun through two different URLs")));
    }
    let statement = statement(catalog, intent)?;
    // A stored intent says which steps its earlier tries have taken.
    if commit.in_doubt && !intent.logs_requests {
        note.delivery = Delivery::Sent;
    }
    let driver = Driver::new(catalog, storage, Some(gate), commit, statement.home.clone());
    if !intent.uses_private_names && matches!(statement.change, Change::Create(_) | Change::Drop { .. }) {
        let is_made = driver.find_created().await?;
        return Ok(if is_made { Verdict::Applied.into() } else { intent.unknown("its requests have left no receipt") });
    }
    let Commit { in_doubt, may_be_restored, lasted, is_overdue, .. } = *commit;
    let (outstanding, seed) = (outstanding(catalog, commit, &statement, later).await?, rand::random());
    let this_try = Try { note, in_doubt, may_be_restored, outstanding, lasted, is_overdue, seed, ..Try::default() };
    drive(catalog, intent, driver, statement, this_try).await
}

/// The earlier statements whose requests may yet undo this one, or one of the `later`.
async fn outstanding(
    catalog: &RestCatalog,
    commit: &Commit<'_>,
    own: &Statement,
    later: &[Intent],
) -> Result<Vec<Outstanding>> {
    let mut found = Vec::new();
    if matches!(own.change, Change::Snapshot { .. }) {
        return Ok(found);
    }
    let steps: Vec<_> = once(Ok(own.clone())).chain(later.iter().map(|it| statement(catalog, it))).try_collect()?;
    // Those of every catalog count, as one server may be known by several names and addresses.
    for (note, expected_for) in commit.fence.unknown_commits(LONGEST_DELAY).await? {
        let is_seaweed = catalog.client.seaweed_bucket().await?.is_some();
        if let Some(statement) = Note::decode(&note)?.outstanding
            && let Some(threatens) = statement.first_threatened(&steps, is_seaweed).cloned()
        {
            found.push(Outstanding { statement, expected_for, threatens });
        }
    }
    if !found.is_empty() {
        commit.fence.lock(&format!("{}-threatened", own.token), &[locks::of_threatened(commit.query)]).await?;
    }
    Ok(found)
}

async fn drive(
    catalog: &RestCatalog,
    intent: &Intent,
    mut driver: Driver<'_>,
    statement: Statement,
    this_try: Try,
) -> Result<Settled, Unsettled> {
    let (mut machine, mut step) = Machine::start(statement, this_try, |problem| describe(catalog, intent, problem));
    loop {
        match step {
            Step::Call(call) => step = machine.handle_reply(driver.carry_out(call).await),
            Step::Done(outcome) => return outcome,
        }
    }
}

fn statement(catalog: &RestCatalog, intent: &Intent) -> Result<Statement> {
    let digest = |comment: &str| xxh3_64(comment.as_bytes());
    let change = match &intent.operation {
        Operation::Nothing | Operation::RemoveOrphans(_) | Operation::External(_) | Operation::Unload(_) => {
            return Err(internal("a statement that changes no catalog has no commit"));
        }
        Operation::CreateSchema => Change::CreateSchema,
        Operation::DropSchema => Change::DropSchema,
        Operation::DropSchemaCascade(_) => return Err(internal("a cascade is committed step by step")),
        Operation::CommentOnView { uuid, comment: ViewComment { column: None, text } } => {
            Change::CommentOnView { uuid: uuid.clone(), comment: text.as_deref().map_or(0, digest) }
        }
        Operation::CommentOnView { uuid, .. } => Change::ReplaceView { uuid: uuid.clone(), comment: None },
        Operation::Write(write) if matches!(write.base, Base::New(_)) => Change::Create(Kind::Table),
        Operation::Write(write) => Change::Snapshot { uuid: write.uuid.clone(), planned_on: write.planned_on() },
        Operation::PutView { replaces: false, .. } => Change::Create(Kind::View),
        Operation::PutView { view, .. } => Change::ReplaceView {
            uuid: view.view_uuid.clone(),
            comment: view.properties.get(COMMENT).map(|it| digest(it)),
        },
        Operation::Drop(Identity { kind, uuid, .. }) => Change::Drop { kind: *kind, uuid: uuid.clone() },
        Operation::Rename { relation: Identity { kind, uuid, .. }, to_schema, to_name } => {
            Change::Rename { kind: *kind, uuid: uuid.clone(), to: catalog.place(to_schema, to_name)? }
        }
    };
    let home = catalog.place(&intent.schema, &intent.name)?;
    Ok(Statement { token: intent.token.clone(), home, change, is_lenient: intent.is_lenient })
}

fn describe(catalog: &RestCatalog, intent: &Intent, problem: Problem) -> QueryError {
    let (schema, name) = match &intent.operation {
        Operation::Rename { to_schema, to_name, .. } => (to_schema, to_name),
        _ => (&intent.schema, &intent.name),
    };
    match problem {
        Problem::NameTaken(kind) => intent.taken(kind, schema, name),
        Problem::Missing(kind) => intent.missing(kind),
        Problem::SchemaExists => intent.schema_exists(),
        Problem::SchemaMissing => intent.missing_schema(schema),
        Problem::Conflict(what) => intent.conflict(what),
        Problem::Unavailable(why) => catalog.client.unavailable(why),
        Problem::Unknown(why) => intent.cannot_tell(why),
    }
}

fn kind_of(operation: &Operation) -> Kind {
    match operation {
        Operation::PutView { .. } | Operation::CommentOnView { .. } => Kind::View,
        Operation::Drop(relation) | Operation::Rename { relation, .. } => relation.kind,
        _ => Kind::Table,
    }
}
