//! Declares and drops external tables in a Hive Metastore or Glue, and registers their partitions. No file is touched.
//!
//! Neither service takes a condition or an idempotency key. A second request to create could bring back a table that has
//! been dropped since, and a second to drop could hit a successor. So such a request is noted in the log first, and is sent
//! once. Any later try only looks, and if it never sees the effect, the outcome is unknown. Registering partitions makes the
//! metastore agree with the folders as they are then, and so may be repeated.

use std::time::{Duration, Instant};

use bytes::Bytes;
use holdfast_connector::{IfExists, PartitionSync, Request};
use holdfast_metastore::ExternalTables;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, internal, unsupported};
use serde::{Deserialize, Serialize};

use super::{Commit, Fingerprint, Intent, Kind, Operation, Plan, Settled, Unsettled, Verdict, will_pass};
use crate::hive::{Declaration, EXTERNAL_TABLE, HiveTable, TOKEN_PARAMETER};
use crate::metastore::Definition;
use crate::{Catalog, TableName};

/// The note that a request may be under way. Commits to other catalogs read it as one that holds nothing.
const SENT: Bytes = Bytes::from_static(b"{}");
/// How long a request whose answer was lost is given to show its effect. The metastore's clients wait less for an answer.
const LATEST_ARRIVAL: Duration = Duration::from_secs(30);
const QUICK_LOOK: Duration = Duration::from_millis(250);
const LONGEST_NAME: usize = 128;

/// A table is named by its `Description::identity`, since another may get its name while the statement runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ExternalChange {
    Create(Box<Declaration>),
    Drop { identity: String },
    SyncPartitions { identity: String, sync: PartitionSync },
}

fn as_hive(found: &Option<Definition>) -> Option<&HiveTable> {
    if let Some(Definition::Hive(table)) = found { Some(table) } else { None }
}

impl Catalog {
    pub(super) async fn plan_external(
        &self,
        name: &TableName,
        request: Request,
        fingerprint: Option<&Fingerprint>,
    ) -> Result<Plan> {
        let earlier_count = match fingerprint {
            Some(fingerprint) => self.witnessed_count(fingerprint).await?,
            None => None,
        };
        let mut intent = Intent { earlier_count, ..Intent::new(name, &request, fingerprint) };
        if earlier_count.is_none() {
            intent.operation =
                self.external_change(&intent, request).await?.map_or(Operation::Nothing, Operation::External);
        }
        Ok(Plan { intent, layout: None })
    }

    /// `None` if `IF EXISTS` or its like leaves nothing to do.
    async fn external_change(&self, intent: &Intent, request: Request) -> Result<Option<ExternalChange>> {
        let forestalled = |error| if intent.is_lenient { Ok(None) } else { Err(error) };
        let found = self.metastore.load(&intent.schema, &intent.name).await?;
        let change = match (request, as_hive(&found).map(|table| &table.description)) {
            (Request::CreateTable { definition, if_exists: IfExists::Fail | IfExists::Keep }, _) => {
                let declaration = Declaration::new(&definition, &intent.token)?;
                let is_plain = intent.name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
                if found.is_some() {
                    return forestalled(intent.exists(Kind::Table));
                } else if !is_plain || intent.name.len() > LONGEST_NAME {
                    let rule = format!("its name may have {LONGEST_NAME} letters, digits and underscores");
                    return Err(QueryError::new(ErrorCode::InvalidQuery, format!("cannot create '{intent}': {rule}")));
                } else if !self.metastore.schemas().await?.contains(&intent.schema) {
                    return Err(intent.missing_schema(&intent.schema));
                }
                ExternalChange::Create(Box::new(declaration))
            }
            (Request::Drop { kind: Kind::Table, .. } | Request::SyncPartitions(_), _) if found.is_none() => {
                return forestalled(intent.missing(Kind::Table));
            }
            // Any other would be expected to take its files with it.
            (Request::Drop { kind: Kind::Table, .. }, Some(table))
                if table.kind == EXTERNAL_TABLE && table.check().is_ok() =>
            {
                ExternalChange::Drop { identity: table.identity() }
            }
            (Request::SyncPartitions(sync), Some(table)) => {
                table.check()?;
                if table.partition_columns.is_empty() || table.folder.is_bucketed {
                    return Err(unsupported(format!(
                        "'{intent}' must have partitions, and no buckets, to be synchronized"
                    )));
                }
                ExternalChange::SyncPartitions { identity: table.identity(), sync }
            }
            _ => {
                let but = "but for creating and dropping external Hive tables, and sync_partition_metadata";
                return Err(unsupported(format!("the catalog {} is read-only, {but}", intent.catalog)));
            }
        };
        Ok(Some(change))
    }

    pub(super) async fn commit_external(
        &self,
        commit: &Commit<'_>,
        change: &ExternalChange,
    ) -> Result<Settled, Unsettled> {
        let (intent, Intent { schema, name, .. }) = (commit.intent, commit.intent);
        let tables =
            self.metastore.external_tables().ok_or_else(|| internal("the catalog has no external tables here"))?;
        let may_be_sent = !commit.note.is_empty() || commit.may_be_restored;
        let look = async || self.metastore.load(schema, name).await;
        let found = match look().await {
            Err(error) if may_be_sent && commit.is_overdue => return Ok(intent.unknown(&error.message)),
            Err(error) if may_be_sent => return Err(Unsettled::InDoubt(error)),
            Err(error) => return commit.retry_or_refuse(error).await,
            Ok(found) => found,
        };
        if let Some(verdict) = verdict(intent, change, &found, may_be_sent) {
            return Ok(verdict.into());
        }
        let sent = match (change, as_hive(&found)) {
            (ExternalChange::SyncPartitions { sync, .. }, Some(table)) => {
                return match self.sync_partitions(commit, tables, table, *sync).await {
                    Ok(()) => Ok(Verdict::Applied.into()),
                    Err(error) if will_pass(&error) && !commit.is_overdue => Err(Unsettled::InDoubt(error)),
                    Err(error) => Ok(Verdict::Refused(error).into()),
                };
            }
            _ if may_be_sent && commit.lasted < LATEST_ARRIVAL => {
                return Err(Unsettled::InDoubt(QueryError::new(
                    ErrorCode::CatalogUnavailable,
                    "a request has had no answer",
                )));
            }
            _ if may_be_sent => return Ok(intent.unknown("its request has had no answer, and no effect so far")),
            (ExternalChange::Create(declaration), _) => {
                commit.fence.note(SENT).await?;
                tables.create_table(schema, name, declaration).await
            }
            _ => {
                commit.fence.note(SENT).await?;
                match self.look_before_drop(commit, change).await {
                    Some(verdict) => return Ok(verdict.into()),
                    None => tables.drop_table(schema, name).await,
                }
            }
        };
        match sent {
            Ok(()) => Ok(Verdict::Applied.into()),
            Err(error) if will_pass(&error) => Err(Unsettled::InDoubt(error)),
            // Somebody else may have got there first. A metastore can also fail after it has made a change.
            Err(error) => {
                let found = look().await.map_err(Unsettled::InDoubt)?;
                Ok(verdict(intent, change, &found, false).unwrap_or(Verdict::Refused(error)).into())
            }
        }
    }

    /// The note takes its time, in which the name may pass to another table. So the request follows a look at once, and one
    /// that was slow, or during which the owner was frozen, does not count. `None` if the request is to be sent.
    async fn look_before_drop(&self, commit: &Commit<'_>, change: &ExternalChange) -> Option<Verdict> {
        let (intent, mut patience) = (commit.intent, QUICK_LOOK);
        loop {
            let began = Instant::now();
            match self.metastore.load(&intent.schema, &intent.name).await {
                // Nothing has been sent.
                Err(error) => return Some(Verdict::Refused(error)),
                Ok(found) if let Some(verdict) = verdict(intent, change, &found, false) => return Some(verdict),
                Ok(_) if began.elapsed() < patience => return None,
                // The metastore may always be slow.
                Ok(_) => patience *= 2,
            }
        }
    }

    async fn sync_partitions(
        &self,
        commit: &Commit<'_>,
        tables: &dyn ExternalTables,
        table: &HiveTable,
        sync: PartitionSync,
    ) -> Result<()> {
        let Intent { schema, name, .. } = commit.intent;
        let differences = table.differences(&self.readers.storage, sync.any_case).await?;
        commit.fence.check().await?;
        if !table.partitions.is_same_table().await? {
            return Err(commit.intent.conflict("was dropped"));
        }
        if sync.adds {
            tables.add_partitions(schema, name, &table.description, &differences.unregistered).await?;
        }
        if sync.drops {
            tables.drop_partitions(schema, name, &differences.vanished).await?;
        }
        Ok(())
    }
}

/// What the metastore's present state decides. `None` if the change is still to be made.
fn verdict(intent: &Intent, change: &ExternalChange, found: &Option<Definition>, may_be_sent: bool) -> Option<Verdict> {
    let forestalled = |error| if intent.is_lenient { Verdict::Skipped } else { Verdict::Refused(error) };
    let table = as_hive(found).map(|table| &table.description);
    let is_there = |identity: &String| table.is_some_and(|table| table.identity() == *identity);
    match change {
        ExternalChange::Create(_) if table.and_then(|it| it.parameters.get(TOKEN_PARAMETER)) == Some(&intent.token) => {
            Some(Verdict::Applied)
        }
        // If ours was sent, it may have come and gone before this one.
        ExternalChange::Create(_) => (found.is_some() && !may_be_sent).then(|| forestalled(intent.exists(Kind::Table))),
        ExternalChange::Drop { identity } | ExternalChange::SyncPartitions { identity, .. } if is_there(identity) => {
            None
        }
        ExternalChange::Drop { .. } if may_be_sent => Some(Verdict::Applied),
        ExternalChange::Drop { .. } | ExternalChange::SyncPartitions { .. } => {
            Some(forestalled(intent.missing(Kind::Table)))
        }
    }
}
