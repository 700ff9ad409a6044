//! Committing to a REST catalog: look whether it has the change already, and if not, ask for it on conditions.
//!
//! The protocol has conditions for a commit to a table, so of two requests for one write only one can succeed. It has
//! none for dropping, renaming or replacing a view. For those, the relation's identity and the ledger are both checked
//! just before the request is sent, which is as much as a client can do.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_retry::Backoff;
use holdfast_tables::error::Result;
use holdfast_tables::storage::Storage;
use iceberg::spec::MAIN_BRANCH;
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

use super::client::Query;
use super::{LEVEL_SEPARATOR, RestCatalog};
use crate::iceberg::TableMetadata;
use crate::metastore::Metastore;
use crate::view::{COMMENT, OWNER, ViewMetadata};
use crate::write::{
    Base, Commit, Identity, Intent, Kind, Operation, Relation, TableCommitter, TableWrite, Unsettled, Verdict,
    Writable, will_pass,
};

/// Each was lost to another writer. The scheduler asks again after them.
const MOST_ROUNDS: usize = 20;
const BACKOFF: Backoff = Backoff::from_millis(10, 500);
/// A coordinator that was paused for longer since it last read the ledger sends nothing.
const FENCE_HOLDS_FOR: Duration = Duration::from_secs(2);
const LONGEST_REQUEST: Duration = Duration::from_secs(12);
const LOADS_AT_ONCE: usize = 16;
const TOKEN: &str = "holdfast.token";

pub struct Committer<'a> {
    catalog: &'a RestCatalog,
    storage: &'a Storage,
    commit: &'a Commit<'a>,
    intent: &'a Intent,
    table: Option<TableCommitter<'a>>,
}

enum Step {
    Done(Verdict),
    Send(Method, Vec<String>, Query<'static>, Option<Value>),
}

fn post(route: &[&str], body: Value) -> Step {
    Step::Send(Method::POST, route.iter().map(ToString::to_string).collect(), &[], Some(body))
}

fn delete(route: &[&str], query: Query<'static>) -> Step {
    Step::Send(Method::DELETE, route.iter().map(ToString::to_string).collect(), query, None)
}

fn collection(kind: Kind) -> &'static str {
    if kind == Kind::Table { "tables" } else { "views" }
}

impl<'a> Committer<'a> {
    pub fn new(catalog: &'a RestCatalog, storage: &'a Storage, commit: &'a Commit<'a>) -> Self {
        Self { catalog, storage, commit, intent: commit.intent, table: None }
    }

    pub async fn run(mut self) -> Result<Verdict, Unsettled> {
        let (verdict, rounds) = self.settle().await?;
        match (self.table.take(), &verdict) {
            (Some(table), Verdict::Applied) if rounds > 1 => {
                if let Ok(Some(Relation::Table(metadata))) =
                    self.catalog.table(&self.intent.schema, &self.intent.name).await
                {
                    table.tidy_up(&metadata).await;
                }
            }
            (Some(table), Verdict::Skipped | Verdict::Refused(_)) => table.withdraw().await,
            _ => {}
        }
        Ok(verdict)
    }

    /// A request that is turned down is followed by another look, which finds out why.
    async fn settle(&mut self) -> Result<(Verdict, usize), Unsettled> {
        let (mut pauses, mut turned_down) = (BACKOFF.pauses(), None);
        for round in 1..=MOST_ROUNDS {
            let (method, route, query, body) = match self.next_step().await {
                Ok(Step::Done(verdict)) => return Ok((verdict, round)),
                Ok(Step::Send(method, route, query, body)) => (method, route, query, body),
                Err(error) if will_pass(&error) || self.commit.in_doubt => return Err(Unsettled::NotSent(error)),
                Err(error) => return Ok((Verdict::Refused(error), round)),
            };
            if let Some(refusal) = turned_down {
                return Ok((Verdict::Refused(refusal), round));
            }
            let (route, body) =
                (Vec::from_iter(route.iter().map(String::as_str)), body.map(|it| it.to_string().into()));
            let checked = Instant::now();
            self.commit.fence.check().await?;
            if checked.elapsed() > FENCE_HOLDS_FOR {
                return Err(Unsettled::NotSent(self.catalog.client.unavailable("the ledger is too slow to commit")));
            }
            let reply = tokio::select! {
                biased;
                () = sleep_until(checked + LONGEST_REQUEST) => Err(self.catalog.client.unavailable("it did not answer")),
                reply = self.catalog.client.call(method, &route, query, body) => reply,
            };
            let reply = reply.map_err(Unsettled::InDoubt)?;
            let unavailable = || self.catalog.client.unavailable(format!("it answered {}", reply.status));
            match reply.status {
                status if status.is_success() => return Ok((Verdict::Applied, round)),
                StatusCode::CONFLICT if self.may_lose_races() => sleep(pauses.draw()).await,
                StatusCode::TOO_MANY_REQUESTS | StatusCode::UNAUTHORIZED => {
                    return Err(Unsettled::NotSent(unavailable()));
                }
                status if status.is_client_error() && status != StatusCode::REQUEST_TIMEOUT => {
                    turned_down = Some(self.catalog.refusal(&reply));
                }
                _ => return Err(Unsettled::InDoubt(unavailable())),
            }
        }
        Err(Unsettled::NotSent(self.intent.conflict("was committed to by many others")))
    }

    fn may_lose_races(&self) -> bool {
        match &self.intent.operation {
            Operation::Write(write) => !matches!(write.base, Base::New(_)),
            Operation::PutView { replaces, .. } => *replaces,
            _ => false,
        }
    }

    /// An error means that the catalog could not be looked at.
    async fn next_step(&mut self) -> Result<Step> {
        let (intent, in_doubt) = (self.intent, self.commit.in_doubt);
        let namespace = self.catalog.namespace_for_writing(&intent.schema)?;
        // What is gone leaves no trace of who removed it. If that may have been us, it is taken to have been.
        let gone = |error| Step::Done(if in_doubt { Verdict::Applied } else { intent.forestalled(error) });
        Ok(match &intent.operation {
            Operation::Nothing => Step::Done(Verdict::Skipped),
            Operation::CreateSchema => match self.catalog.namespace_properties(&intent.schema).await? {
                None => {
                    post(&["namespaces"], json!({"namespace": levels(&namespace), "properties": {TOKEN: intent.token}}))
                }
                // Not every server keeps properties.
                Some(found) if found[TOKEN].as_str().map_or(in_doubt, |it| it == intent.token) => {
                    Step::Done(Verdict::Applied)
                }
                Some(_) => Step::Done(intent.forestalled(intent.schema_exists())),
            },
            Operation::DropSchema if !self.catalog.has_schema(&intent.schema).await? => {
                gone(intent.missing_schema(&intent.schema))
            }
            Operation::DropSchema if !self.is_schema_empty().await? => {
                Step::Done(Verdict::Refused(intent.schema_not_empty()))
            }
            Operation::DropSchema => delete(&["namespaces", &namespace], &[]),
            Operation::Drop(relation) if !self.is_at(relation, &intent.schema, &intent.name).await? => {
                gone(intent.missing(relation.kind))
            }
            Operation::Drop(relation) => {
                let purge: Query = if relation.kind == Kind::Table { &[("purgeRequested", "true")] } else { &[] };
                delete(&["namespaces", &namespace, collection(relation.kind), &intent.name], purge)
            }
            Operation::Rename { relation, to_schema, to_name } => {
                match (
                    self.is_at(relation, &intent.schema, &intent.name).await?,
                    self.catalog.relation(to_schema, to_name).await?,
                ) {
                    (true, None) => {
                        let to_namespace = self.catalog.namespace_for_writing(to_schema)?;
                        let source = json!({"namespace": levels(&namespace), "name": intent.name});
                        let destination = json!({"namespace": levels(&to_namespace), "name": to_name});
                        post(
                            &[collection(relation.kind), "rename"],
                            json!({"source": source, "destination": destination}),
                        )
                    }
                    (_, Some(there)) if there.identity().uuid == relation.uuid => gone(intent.missing(relation.kind)),
                    (true, Some(other)) => {
                        Step::Done(Verdict::Refused(intent.taken(other.identity().kind, to_schema, to_name)))
                    }
                    (false, _) => Step::Done(intent.forestalled(intent.missing(relation.kind))),
                }
            }
            Operation::PutView { view, replaces } => self.put_view(&namespace, view, *replaces).await?,
            Operation::Write(write) => self.write(&namespace, write).await?,
        })
    }

    async fn is_schema_empty(&self) -> Result<bool> {
        let schema = &self.intent.schema;
        Ok(self.catalog.table_names(schema).await?.is_empty() && self.catalog.views(schema).await?.is_empty())
    }

    async fn is_at(&self, relation: &Identity, schema: &str, name: &str) -> Result<bool> {
        Ok(self.catalog.relation(schema, name).await?.is_some_and(|found| found.identity().uuid == relation.uuid))
    }

    async fn put_view(&self, namespace: &str, view: &ViewMetadata, replaces: bool) -> Result<Step> {
        let (intent, schema, mut version) = (self.intent, &view.schemas[0], view.versions[0].clone());
        Ok(match self.catalog.relation(&intent.schema, &intent.name).await? {
            Some(Relation::View(found)) if found.has_version_by(&intent.token) => Step::Done(Verdict::Applied),
            Some(Relation::View(found)) if replaces && found.view_uuid == view.view_uuid => {
                // Apache's server does not count a schema that it has already as the last one added.
                let known = found.schemas.iter().find(|known| known.as_struct() == schema.as_struct());
                version.schema_id = known.map_or(LAST_ADDED, |known| known.schema_id());
                let removals =
                    Vec::from_iter([OWNER, COMMENT].into_iter().filter(|it| !view.properties.contains_key(*it)));
                let updates = json!([
                    {"action": "add-schema", "schema": schema, "last-column-id": schema.highest_field_id()},
                    {"action": "add-view-version", "view-version": version},
                    {"action": "set-current-view-version", "view-version-id": LAST_ADDED},
                    {"action": "remove-properties", "removals": removals},
                    {"action": "set-properties", "updates": view.properties},
                ]);
                let requirements = json!([{"type": "assert-view-uuid", "uuid": view.view_uuid}]);
                post(
                    &["namespaces", namespace, "views", &intent.name],
                    json!({"requirements": requirements, "updates": updates}),
                )
            }
            _ if replaces => Step::Done(Verdict::Refused(intent.conflict("was dropped or renamed"))),
            Some(other) => Step::Done(intent.forestalled(intent.exists(other.identity().kind))),
            None => {
                let request = json!({"name": intent.name, "schema": schema, "view-version": version, "properties": view.properties});
                post(&["namespaces", namespace, "views"], request)
            }
        })
    }

    async fn write(&mut self, namespace: &str, write: &'a TableWrite) -> Result<Step> {
        let (catalog, intent, commit) = (self.catalog, self.intent, self.commit);
        let table = self.table.get_or_insert_with(|| TableCommitter::new(self.storage, commit, write));
        let found = catalog.relation(&intent.schema, &intent.name).await?;
        let is_meant = found.as_ref().is_some_and(|found| found.identity().uuid == write.uuid);
        let is_done = matches!(&found, Some(Relation::Table(metadata)) if table.is_in(metadata));
        if is_done || (commit.in_doubt && !is_meant && is_in_another(catalog, &intent.schema, table).await?) {
            return Ok(Step::Done(Verdict::Applied));
        }
        let (base, requirements, mut updates) = match (&write.base, found) {
            (Base::New(staged), None) => (staged.clone(), json!([{"type": "assert-create"}]), creation(staged)),
            (Base::New(_), Some(other)) => {
                return Ok(Step::Done(intent.forestalled(intent.exists(other.identity().kind))));
            }
            (base, Some(Relation::Table(metadata))) if is_meant => {
                let requirements = requirements(&metadata, matches!(base, Base::Replace { .. }));
                (metadata, requirements, Vec::new())
            }
            _ => return Ok(Step::Done(Verdict::Refused(intent.conflict("was dropped or renamed")))),
        };
        let next = match table.next(&base).await {
            Err(error) if !will_pass(&error) => return Ok(Step::Done(Verdict::Refused(error))),
            next => next?,
        };
        updates.extend(next.iter().map(|update| json!(update)));
        Ok(post(
            &["namespaces", namespace, "tables", &intent.name],
            json!({"requirements": requirements, "updates": updates}),
        ))
    }
}

const LAST_ADDED: i32 = -1;

fn levels(namespace: &str) -> Vec<&str> {
    namespace.split(LEVEL_SEPARATOR).collect()
}

/// The table may have been renamed since an earlier try.
async fn is_in_another(catalog: &RestCatalog, schema: &str, table: &TableCommitter<'_>) -> Result<bool> {
    let loads = catalog.table_names(schema).await?.into_iter().map(|name| async move {
        match catalog.table(schema, &name).await {
            Ok(Some(Relation::Table(metadata))) => Ok(table.is_in(&metadata)),
            Err(error) if will_pass(&error) => Err(error),
            _ => Ok(false),
        }
    });
    stream::iter(Vec::from_iter(loads)).buffer_unordered(LOADS_AT_ONCE).try_any(std::future::ready).await
}

fn requirements(table: &TableMetadata, reshapes: bool) -> Value {
    let mut all = vec![
        json!({"type": "assert-table-uuid", "uuid": table.uuid().to_string()}),
        json!({"type": "assert-ref-snapshot-id", "ref": MAIN_BRANCH, "snapshot-id": table.current_snapshot_id()}),
        json!({"type": "assert-current-schema-id", "current-schema-id": table.current_schema_id()}),
    ];
    if reshapes {
        all.extend([
            json!({"type": "assert-last-assigned-field-id", "last-assigned-field-id": table.last_column_id()}),
            json!({"type": "assert-last-assigned-partition-id", "last-assigned-partition-id": table.last_partition_id()}),
            json!({"type": "assert-default-spec-id", "default-spec-id": table.default_partition_spec_id()}),
        ]);
    }
    all.into()
}

fn creation(staged: &TableMetadata) -> Vec<Value> {
    vec![
        json!({"action": "assign-uuid", "uuid": staged.uuid().to_string()}),
        json!({"action": "upgrade-format-version", "format-version": staged.format_version() as u8}),
        json!({"action": "add-schema", "schema": staged.current_schema(), "last-column-id": staged.last_column_id()}),
        json!({"action": "set-current-schema", "schema-id": LAST_ADDED}),
        json!({"action": "add-spec", "spec": staged.default_partition_spec()}),
        json!({"action": "set-default-spec", "spec-id": LAST_ADDED}),
        json!({"action": "add-sort-order", "sort-order": staged.default_sort_order()}),
        json!({"action": "set-default-sort-order", "sort-order-id": LAST_ADDED}),
        json!({"action": "set-location", "location": staged.location()}),
        json!({"action": "set-properties", "updates": staged.properties()}),
    ]
}
