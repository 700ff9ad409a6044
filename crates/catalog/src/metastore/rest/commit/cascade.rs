//! `DROP SCHEMA ... CASCADE`, which the REST protocol cannot do in one step.
//!
//! It is a series of ordinary statements, each with a token of its own: a `DROP ... IF EXISTS` of every table and view
//! that was planned, and then the drop of the schema. They share the query's note, which says whose it is. So a
//! successor goes on with that step, and repeats none of the earlier ones.
//!
//! A query that has failed must have changed nothing. So any failure after the first step is `COMMIT_UNKNOWN`, and the
//! first step is held back if an outstanding request could undo any of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use holdfast_commit::{Note, Place, is_private};
use holdfast_protocol::{ErrorCode, Lock, QueryError};
use holdfast_tables::error::Result;
use holdfast_tables::storage::Storage;

use super::super::RestCatalog;
use super::super::place::levels_of;
use super::tidy;
use crate::write::gate::{Gate, InUse, Queries, Subject, allows_deletion};
use crate::write::{Commit, Ended, Fence, Files, Identity, Intent, Kind, Operation, Settled, Unsettled, Verdict};

type Members = BTreeMap<String, Identity>;

/// SeaweedFS cannot drop a schema and keep its files. So there the statement waits this long for the queries that read them.
/// It cannot be cancelled meanwhile, and would give up after a minute.
const READERS_GRACE: Duration = Duration::from_secs(45);

/// Stands for the queries that have had their time. They may fail with `SNAPSHOT_GONE`.
struct Overruled<'a>(&'a dyn Queries);

#[async_trait]
impl Queries for Overruled<'_> {
    async fn in_use(&self, _: &Intent) -> Result<InUse> {
        Ok(InUse::default())
    }

    async fn running_drops(&self) -> Result<Vec<Intent>> {
        self.0.running_drops().await
    }

    async fn completed_drops(&self) -> Result<Vec<Intent>> {
        self.0.completed_drops().await
    }
}

fn steps(whole: &Intent, members: &Members) -> Vec<Intent> {
    let last = Intent { operation: Operation::DropSchema, ..whole.clone() };
    let drop = |((name, relation), number): ((&String, &Identity), u64)| Intent {
        token: whole.token_of_step(number),
        name: name.clone(),
        operation: Operation::Drop(relation.clone()),
        is_lenient: true,
        ..last.clone()
    };
    // Some servers drop a namespace with its last table, so it is no error if the schema is gone by then.
    members.iter().zip(0..).map(drop).chain([Intent { is_lenient: true, ..last.clone() }]).collect()
}

/// Makes one try, of as many steps as succeed.
pub async fn run(
    catalog: &RestCatalog,
    storage: &Storage,
    gate: Gate<'_>,
    whole: &Commit<'_>,
    members: &Members,
) -> Result<Settled, Unsettled> {
    let has_waited = whole.lasted > READERS_GRACE || whole.is_overdue;
    let is_seaweed = async || catalog.client.seaweed_bucket().await.is_ok_and(|it| it.is_some());
    let overruled = Overruled(gate.queries);
    let gate = if has_waited && is_seaweed().await { Gate { queries: &overruled, ..gate } } else { gate };
    // A step is noted before it moves anything, so without a note no earlier owner has begun, unless the ledger has forgotten.
    if (whole.is_unsent() || (whole.note.is_empty() && is_seaweed().await))
        && let Err(error) = Box::pin(check_folder_may_go(catalog, storage, gate, whole.intent, members)).await
    {
        return Ok(match gate.retry_or_refuse(whole, error).await? {
            Settled { verdict: Verdict::Refused(error), .. } if whole.may_be_restored => {
                whole.intent.unknown(&error.message)
            }
            settled => settled,
        });
    }
    let first = Note::decode(&whole.note).map_err(Unsettled::InDoubt)?.step;
    let steps = steps(whole.intent, members);
    for (step, intent) in steps.iter().enumerate().skip(first) {
        let note = if step == first { whole.note.clone() } else { Bytes::new() };
        let fence = &StepFence { query: whole.fence, token: &whole.intent.token, step };
        let commit = Commit { intent, note, fence, files: whole.files.clone(), ..*whole };
        let later = if step == 0 { &steps[1..] } else { &[] };
        match super::run_one(catalog, storage, gate, &commit, later).await {
            Ok(Settled { verdict: Verdict::Applied | Verdict::Skipped, .. }) => {}
            failure if step == 0 => return failure,
            Ok(Settled { verdict: Verdict::Refused(error), .. }) => {
                let why = format!("some of its tables and views may have been dropped, and then {}", error.message);
                return Ok(whole.intent.unknown(&why));
            }
            Err(unsettled) => return Err(Unsettled::InDoubt(unsettled.into_error())),
        }
    }
    Ok(Verdict::Applied.into())
}

/// SeaweedFS deletes a schema's folder with it, so the last step fails while a file there is needed. This finds that out before the first.
async fn check_folder_may_go(
    catalog: &RestCatalog,
    storage: &Storage,
    gate: Gate<'_>,
    whole: &Intent,
    members: &Members,
) -> Result<()> {
    let Some(bucket) = catalog.client.seaweed_bucket().await? else { return Ok(()) };
    let is_member = |uuid: &String| members.values().any(|it| it.uuid.eq_ignore_ascii_case(uuid));
    for step in steps(whole, members) {
        let Operation::Drop(Identity { kind: Kind::Table, uuid, .. }) = &step.operation else { continue };
        let place = catalog.home_of(&step)?;
        let Some(found) = catalog.load_if_meant(Kind::Table, &place, uuid).await? else { continue };
        let (grant, table) = (catalog.grant_at(&place, &step).await?, Arc::new(found.parse()?));
        let keeps_files = !allows_deletion(&table);
        let subject = Subject::Dropped { location: found.location, last: Some(table) };
        let survey = gate.survey(&step, Files { storage, grant: grant.as_ref() }, async { Ok(subject) }).await?;
        if keeps_files || survey.claims().iter().any(|claim| !claim.uuid.as_ref().is_some_and(is_member)) {
            let why = format!(
                "this catalog would delete the files of '{step}' with its schema, and another table may have them"
            );
            return Err(QueryError::new(ErrorCode::SchemaNotEmpty, why));
        }
    }
    // A table that was renamed out of the schema keeps its files there.
    let namespace = catalog.home_of(whole)?.namespace;
    let is_elsewhere = |it: &Place| it.namespace != namespace && !is_private(&it.namespace) && !is_private(&it.name);
    let folder = format!("s3://{bucket}/{}", levels_of(&namespace).join("."));
    if let Some(table) = catalog.table_within(&folder, is_elsewhere).await? {
        let why =
            format!("schema '{whole}' still has the files of {}.{}", levels_of(&table.namespace).join("."), table.name);
        return Err(QueryError::new(ErrorCode::SchemaNotEmpty, why));
    }
    Ok(())
}

/// Removes what the steps have left in the catalog, once the statement has ended.
pub async fn sweep(
    catalog: &RestCatalog,
    storage: &Storage,
    gate: Gate<'_>,
    whole: &Intent,
    members: &Members,
    ended: Ended<'_>,
) -> Result<()> {
    let last = Note::decode(ended.note)?.step;
    // The step after that of the note may have begun too.
    for (step, intent) in steps(whole, members).iter().enumerate().take(last + 2) {
        let ended = if step == last { ended } else { Ended { is_applied: step < last, note: &[], ..ended } };
        tidy::sweep(catalog, storage, gate, intent, ended).await?;
    }
    Ok(())
}

/// The query's fence, which marks each note with the number of its step.
struct StepFence<'a> {
    query: &'a dyn Fence,
    /// That of the whole statement.
    token: &'a str,
    step: usize,
}

#[async_trait]
impl Fence for StepFence<'_> {
    async fn check(&self) -> Result<()> {
        self.query.check().await
    }

    async fn note(&self, note: Bytes) -> Result<()> {
        self.query.note(Note { step: self.step, ..Note::decode(&note)? }.encode()?.into()).await
    }

    /// All steps share one place in the queue. With one each, a step would wait for a rival that waits for the step before.
    async fn lock(&self, _: &str, locks: &[Lock]) -> Result<()> {
        self.query.lock(&format!("{}-steps", self.token), locks).await
    }

    async fn unknown_commits(&self, within: Duration) -> Result<Vec<(Bytes, Duration)>> {
        self.query.unknown_commits(within).await
    }

    async fn forget_unknown_commit(&self, token: &str) -> Result<()> {
        self.query.forget_unknown_commit(token).await
    }

    fn may_pass_on(&self) -> bool {
        self.query.may_pass_on()
    }

    async fn doubts_denial(&self) -> bool {
        self.query.doubts_denial().await
    }
}
