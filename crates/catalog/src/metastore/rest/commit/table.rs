//! A commit to a table that exists.
//!
//! Each request has the condition that `main` is where its sender saw it. So only one of them can succeed, and moving
//! `main` shuts out all that were sent. The receipt is a tag on the new snapshot, which keeps that from being expired.

use std::sync::Arc;

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, internal};
use iceberg::spec::MAIN_BRANCH;
use serde_json::{Value, json};

use super::super::client::{Answer, Request};
use super::super::place::{Found, Place, Search, Sought, private_mark};
use super::{Committer, LAST_ADDED};
use crate::iceberg::TableMetadata;
use crate::write::{Base, Commit, Intent, Kind, Settled, TableCommitter, TableWrite, Verdict, will_pass};

/// In place of a query's id, in the summary of a snapshot that only moves `main`.
const FENCE: &str = "fence";

impl<'a> Committer<'a> {
    pub(super) async fn write(&mut self, write: &'a TableWrite, home: &Place) -> Result<Settled> {
        let (intent, tag) = (self.intent, private_mark(&self.intent.token));
        let mut table = TableCommitter::new(self.storage, self.commit, write);
        let (mut place, mut seen_file) = (home.clone(), String::new());
        // With where `main` was when the write was given up.
        let mut given_up: Option<(QueryError, Option<i64>)> = None;
        loop {
            let found;
            (place, found) = match self.find(write, place, &tag).await? {
                Search::Found(place, found) => (place, found),
                outcome => return Ok(self.without_table(matches!(outcome, Search::Gone))),
            };
            let metadata = found.parse::<TableMetadata>();
            if found.has_ref(&tag) || metadata.as_ref().is_ok_and(|metadata| intent.is_in(metadata)) {
                if let Ok(metadata) = metadata {
                    table.tidy_up(&metadata).await;
                }
                self.note.holding = Some(place);
                return Ok(Verdict::Applied.into());
            }
            if seen_file.is_empty() {
                self.check_mount(&found).await?;
            }
            let (metadata, has_changed) = (metadata?, seen_file != found.metadata_file());
            found.metadata_file().clone_into(&mut seen_file);
            if given_up.is_none() {
                // Somebody may have removed the tag, or restored the ledger.
                if ((self.in_doubt || !write.heirs(&metadata).is_empty()) && table.is_listed_in(&metadata).await?)
                    || self.is_merged_into(write, &metadata).await?
                {
                    return Ok(Verdict::Applied.into());
                }
                // A commit to another branch, say, breaks no condition and yet makes the request invalid.
                if has_changed
                    && !matches!(&self.answer, Some(Answer::Refused(it)) if it.code == ErrorCode::PermissionDenied)
                {
                    self.refusals = 0;
                }
                let request = match self.refusal().await? {
                    _ if place != *home => Err(intent.conflict("was dropped or renamed")),
                    Some(refusal) => Err(refusal),
                    None => match self.commit.weigh(updates(&mut table, &metadata).await).await {
                        Err(error) if will_pass(&error) => return Err(error),
                        updates => updates.map(|updates| tagged(updates, &tag, table.snapshot_id())),
                    },
                };
                match request {
                    Ok(updates) => {
                        self.send(commit(&place, &metadata, &write.base, updates)).await?;
                        continue;
                    }
                    Err(error) => given_up = Some((error, metadata.current_snapshot_id())),
                }
                self.step_on();
            }
            if let Some((error, _)) =
                given_up.take_if(|(_, main)| !self.in_doubt || *main != metadata.current_snapshot_id())
            {
                table.withdraw().await;
                return Ok(Verdict::Refused(error).into());
            }
            if let Some(error) = self.barrier() {
                return Ok(self.intent.unknown(&error.message));
            }
            self.insist().await?;
            self.move_main(write, &place, &metadata).await?;
        }
    }

    /// Whether an earlier try's files are in manifests that others have made. What cannot be read for long counts as not.
    async fn is_merged_into(&self, write: &TableWrite, table: &TableMetadata) -> Result<bool> {
        if self.requests > 0 || !(self.commit.in_doubt || self.commit.was_taken_over) {
            return Ok(false);
        }
        match write.named_in(self.storage, table, self.intent.snapshot_id()).await {
            Err(error) if will_pass(&error) && !self.commit.is_overdue => Err(error),
            named => Ok(named.is_ok_and(|it| !it.is_empty())),
        }
    }

    /// The very table that the write means. It is followed to another name, even if the ledger knows of no request.
    async fn find(&self, write: &TableWrite, place: Place, tag: &str) -> Result<Search> {
        if let Some(Answer::Accepted(body)) = &self.answer
            && let Some(found) = Found::in_answer(body).filter(|found| found.has_ref(tag))
        {
            return Ok(Search::Found(place, found));
        }
        match self.catalog.load_if_meant(Kind::Table, &place, &write.uuid).await? {
            Some(found) => Ok(Search::Found(place, found)),
            None if !self.has_asked() && !self.commit.was_taken_over => {
                self.catalog.search(&write.uuid, &place, true).await
            }
            None => {
                let is_it = &|found: &Found| found.has_receipt_of(self.intent);
                let sought = Sought { uuid: &write.uuid, is_it, is_last_try: self.commit.is_overdue };
                self.catalog.search_for(sought, &place).await
            }
        }
    }

    /// A dropped table keeps no trace. That a write was made just before the drop fits all that anybody can have seen
    /// of it, and that it failed does not.
    fn without_table(&self, is_gone: bool) -> Settled {
        if !self.in_doubt && !self.was_accepted() {
            let verdict = Verdict::Refused(self.intent.conflict("was dropped or renamed"));
            return Settled { verdict, is_certain: self.requests == 0 };
        }
        match &self.commit.files {
            _ if !is_gone => self
                .intent
                .unknown("the table has lost its name, and not all of the catalog can be searched, or it has copies"),
            Err(error) if !will_pass(error) => self.intent.unknown("the table has been dropped"),
            _ => Verdict::Applied.into(),
        }
    }

    /// Appends no rows.
    async fn move_main(&mut self, write: &TableWrite, place: &Place, metadata: &TableMetadata) -> Result<()> {
        let (schema, spec) = (metadata.current_schema().as_ref().clone(), metadata.default_partition_spec().clone());
        let write = TableWrite { base: Base::Append, schema, spec, ..write.clone() };
        let intent = Intent { token: Intent::new_token(), ..self.intent.clone() };
        let (query, files) = (FENCE.parse().map_err(internal)?, Ok(Arc::default()));
        let empty = Commit { query: &query, intent: &intent, files, note: self.commit.note.clone(), ..*self.commit };
        let updates = updates(&mut TableCommitter::new(self.storage, &empty, &write), metadata).await?;
        self.send(commit(place, metadata, &write.base, updates)).await
    }
}

async fn updates(table: &mut TableCommitter<'_>, current: &TableMetadata) -> Result<Vec<Value>> {
    Ok(table.next(current).await?.iter().map(|update| json!(update)).collect())
}

fn tagged(mut updates: Vec<Value>, tag: &str, snapshot_id: i64) -> Vec<Value> {
    updates.push(json!({"action": "set-snapshot-ref", "ref-name": tag, "type": "tag", "snapshot-id": snapshot_id}));
    updates
}

fn commit(place: &Place, table: &TableMetadata, base: &Base, updates: Vec<Value>) -> Request {
    let mut requirements = vec![
        json!({"type": "assert-table-uuid", "uuid": table.uuid()}),
        json!({"type": "assert-ref-snapshot-id", "ref": MAIN_BRANCH, "snapshot-id": table.current_snapshot_id()}),
        json!({"type": "assert-current-schema-id", "current-schema-id": table.current_schema_id()}),
    ];
    if base.replacement().is_some() {
        requirements.extend([
            json!({"type": "assert-last-assigned-field-id", "last-assigned-field-id": table.last_column_id()}),
            json!({"type": "assert-last-assigned-partition-id", "last-assigned-partition-id": table.last_partition_id()}),
            json!({"type": "assert-default-spec-id", "default-spec-id": table.default_partition_spec_id()}),
        ]);
    }
    Request::post(&place.route(Kind::Table), json!({"requirements": requirements, "updates": updates}))
}

pub(super) async fn creation(table: &mut TableCommitter<'_>, staged: &TableMetadata, place: &Place) -> Result<Request> {
    let mut all = vec![
        json!({"action": "assign-uuid", "uuid": staged.uuid()}),
        json!({"action": "upgrade-format-version", "format-version": staged.format_version() as u8}),
        json!({"action": "add-schema", "schema": staged.current_schema(), "last-column-id": staged.last_column_id()}),
        json!({"action": "set-current-schema", "schema-id": LAST_ADDED}),
        json!({"action": "add-spec", "spec": staged.default_partition_spec()}),
        json!({"action": "set-default-spec", "spec-id": LAST_ADDED}),
        json!({"action": "add-sort-order", "sort-order": staged.default_sort_order()}),
        json!({"action": "set-default-sort-order", "sort-order-id": LAST_ADDED}),
        json!({"action": "set-location", "location": staged.location()}),
        json!({"action": "set-properties", "updates": staged.properties()}),
    ];
    all.extend(updates(table, staged).await?);
    Ok(Request::post(&place.route(Kind::Table), json!({"requirements": [{"type": "assert-create"}], "updates": all})))
}
