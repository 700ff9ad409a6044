//! Finds which procedures are worth a job, from a table's metadata alone.

use std::sync::Arc;
use std::time::Duration;

use holdfast_connector::{Automatic, Procedure, Request};
use holdfast_iceberg::{Manifests, Metadata};
use holdfast_protocol::is_id_of_job;
use holdfast_tables::error::Result;

use super::super::expiry::{Expiry, superseded_ms};
use super::super::selection::{Rule, select};
use super::AUTO_UPKEEP;
use crate::iceberg::TableMetadata;
use crate::write::gate::Queries;
use crate::write::merging::surplus_manifests;
use crate::write::summary::QUERY_ID;
use crate::write::table::manifests_of;
use crate::write::{Files, Relation};
use crate::{Catalog, TableName};

/// By which a compaction must lower the number of files.
const LEAST_FILES_SAVED: usize = 10;
/// Our own commits merge as they go, and leave fewer than this to save.
const LEAST_MANIFESTS_SAVED: usize = 48;
/// An expiry waits until it can remove so many snapshots, and one in [`SLACK`] of all.
const LEAST_SNAPSHOTS_SAVED: usize = 16;
/// Or until a snapshot is overdue by so much, and by one part in [`SLACK`] of the age.
const LEAST_OVERDUE: Duration = Duration::from_secs(30);
const SLACK: u32 = 8;

/// What a table needs whose upkeep is turned on.
pub struct Assessment {
    pub uuid: String,
    /// Whether a property has turned it on, so that the catalog's option does not lead to it.
    pub is_by_property: bool,
    pub due: Vec<Automatic>,
    /// The current snapshot, if it needs neither compaction nor merging.
    pub tidy_snapshot: Option<i64>,
    /// The time since its last commit, if another engine may make the next.
    pub idle_for: Option<Duration>,
    /// When an expiry falls due without another commit.
    pub expiry_in: Option<Duration>,
}

impl Catalog {
    /// Whether upkeep is on for those of its tables that do not say.
    pub fn tends_all_tables(&self) -> bool {
        self.upkeep.upkeep
    }

    pub async fn has_table(&self, name: &TableName) -> Result<bool> {
        Ok(self.metastore.load(&name.schema, &name.table).await?.is_some())
    }

    /// `None` if no table has exactly this name, or its upkeep is off. Of a `tidy_snapshot` no manifest is read again.
    pub async fn assess(
        &self,
        name: &TableName,
        tidy_snapshot: Option<i64>,
        queries: &dyn Queries,
    ) -> Result<Option<Assessment>> {
        let metastore = self.writable(&name.catalog)?;
        let table = match metastore.relation(&name.schema, &name.table).await? {
            Some(Relation::Table(table)) if self.upkeep.is_on(&table) => Arc::<TableMetadata>::from(table),
            Some(Relation::Unusable(_, error)) => return Err(error),
            _ => return Ok(None),
        };
        let grant = metastore.grant(&name.schema, &name.table, table.location());
        let files = Files { storage: &self.readers.storage, grant: grant.as_ref() };
        let mut due = match table.current_snapshot() {
            Some(current) if Some(current.snapshot_id) != tidy_snapshot => {
                due_for_files(files, &files.snapshot(table.clone(), manifests_of(files, &table, current).await?)?)
                    .await?
            }
            _ => Vec::new(),
        };
        let tidy_snapshot = table.current_snapshot_id().filter(|_| due.is_empty());

        let now_ms = chrono::Utc::now().timestamp_millis().max(table.last_updated_ms());
        // Through REST an expiry adds a snapshot, so removing just one would gain nothing, and never end.
        let added = usize::from(metastore.has_other_writers());
        let due_ms = self.upkeep.snapshot_age(&table).and_then(|age| expiry_due_ms(&table, age, added));
        let mut expiry_in = due_ms.map(|ms| Duration::from_millis(ms.saturating_sub(now_ms).max(0) as u64));
        if expiry_in == Some(Duration::ZERO) {
            match self.count_expirable(name, files, &table, queries).await? > added {
                true => due.push(Automatic::Expiry),
                false => expiry_in = Some(LEAST_OVERDUE),
            }
        }
        let idle_for = Duration::from_millis(now_ms.abs_diff(table.last_updated_ms()));
        Ok(Some(Assessment {
            uuid: table.uuid().to_owned(),
            is_by_property: table.property(AUTO_UPKEEP).is_some() && !self.tends_all_tables(),
            due,
            tidy_snapshot,
            idle_for: metastore.has_other_writers().then_some(idle_for),
            expiry_in,
        }))
    }

    /// How many snapshots an expiry would remove now, by the storage's clock and beside the running queries.
    async fn count_expirable(
        &self,
        name: &TableName,
        files: Files<'_>,
        table: &TableMetadata,
        queries: &dyn Queries,
    ) -> Result<usize> {
        let request = Request::Execute(Procedure::Automatic(Automatic::Expiry));
        let intent = Box::pin(self.plan_write(name, request, None)).await?.intent;
        let Some((_, expiry)) = intent.expiry() else { return Ok(0) };
        let mut expiry = expiry.clone();
        expiry.in_use = Some(Arc::new(queries.in_use(&intent).await?));
        Ok(expiry.snapshots_to_remove(files, table, files.now_ms(table).await?).await?.len())
    }
}

async fn due_for_files(files: Files<'_>, table: &Arc<Metadata>) -> Result<Vec<Automatic>> {
    let mut due = Vec::new();
    // Manifests of different encodings cannot be merged, so only another writer's commit is a reason to try again.
    let author = table.iceberg.current_snapshot().and_then(|it| it.summary.get(QUERY_ID));
    if !author.is_some_and(|id| is_id_of_job(id))
        && surplus_manifests(&table.iceberg, &table.listed) >= LEAST_MANIFESTS_SAVED
    {
        due.push(Automatic::MergeManifests);
    }
    let reader = Manifests::for_commits(files.storage.clone());
    let selection = select(table, &reader, None, Rule::automatic(&table.iceberg)).await?;
    if selection.files_saved() >= LEAST_FILES_SAVED || selection.has_wasteful_file {
        due.push(Automatic::Compaction);
    }
    Ok(due)
}

/// When an expiry will be worth its commit, which adds `added` snapshots. `None` if that takes another commit.
fn expiry_due_ms(table: &TableMetadata, age: Duration, added: usize) -> Option<i64> {
    let candidates = Expiry::new(table, Duration::ZERO, None)?.candidates;
    let superseded_ms = superseded_ms(table);
    let time_ms = |id| Some(table.snapshot_by_id(id)?.timestamp_ms.max(superseded_ms.get(&id).map_or(0, |it| *it)));
    let mut times_ms = Vec::from_iter(candidates.iter().filter_map(|it| time_ms(it.id)));
    times_ms.sort_unstable();
    let after = |position: usize, wait: Duration| {
        Some(times_ms.get(position)?.saturating_add(wait.as_millis().try_into().unwrap_or(i64::MAX)))
    };
    let enough = LEAST_SNAPSHOTS_SAVED.max(times_ms.len() / SLACK as usize);
    let overdue = after(added, age.saturating_add(LEAST_OVERDUE.max(age / SLACK)));
    overdue.into_iter().chain(after(enough - 1, age)).min()
}

#[test]
fn an_expiry_is_due_for_many_snapshots_or_an_overdue_one_and_never_for_its_own() {
    let due_s = |snapshots, added| {
        let table = super::tests::table(snapshots, 1, serde_json::json!({}));
        expiry_due_ms(&table, Duration::from_secs(10), added).map(|ms| ms / 1000)
    };
    assert_eq!([due_s(1, 0), due_s(2, 0), due_s(17, 0)], [None, Some(1 + 10 + 30), Some(16 + 10)]);
    assert_eq!([due_s(2, 1), due_s(3, 1)], [None, Some(2 + 10 + 30)]);
}
