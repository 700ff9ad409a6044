//! The gate through which every deletion of a table's file goes, a purge by a catalog too.
//!
//! A deleter only proposes candidates. [`Gate::survey`] finds out what is needed, [`Survey::sift`] makes [`Garbage`] of the
//! rest, and only that can be deleted: `clippy.toml` forbids this crate any other way.
//!
//! | a file stays if | because |
//! |---|---|
//! | Its table has `gc.enabled = false` | Tables that we cannot see may have it |
//! | It lies outside its table's folders | It was imported |
//! | A snapshot of its table leads to it | Tags and branches are snapshots too |
//! | A snapshot that a live query has pinned leads to it, or a live write has made it | A task may read it, or a commit name it |
//! | A tag or branch leads to it that a live expiry has yet to give back | A REST server has removed it by mistake |
//! | Another table of any catalog leads to it, or has a folder of its own around it | It is shared, or was never ours |
//!
//! **What cannot be found out is an error, never an absence.** A statement then fails, and a collector tries again later.
//! See journal/deletion-gate.md.

mod claim;
mod file_id;
mod garbage;
mod neighbours;
mod pending;
mod reachable;
mod self_contained;
mod walk;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use holdfast_commit::is_private;
use holdfast_iceberg::ListSource;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::{Address, Volume};
use holdfast_tables::error::Result;

use self::claim::{Claim, Doubt};
pub(crate) use self::file_id::FileId;
pub(crate) use self::garbage::{Garbage, Purge};
pub(crate) use self::neighbours::Neighbours;
use self::neighbours::{Asker, unchecked};
pub(crate) use self::pending::PendingDeletion;
use self::reachable::{Purpose, leads_into, named_by_metadata};
pub(crate) use self::reachable::{Reachable, despite_expiry, lists_of};
use super::upkeep::LostReferences;
use super::{Commit, Files, Intent, Settled, Unsettled, Verdict, manifests};
use crate::iceberg::TableMetadata;

/// The properties by which a table keeps files outside its location.
const PATH_PROPERTIES: [&str; 4] =
    ["write.data.path", "write.metadata.path", "write.object-storage.path", "write.folder-storage.path"];

/// By how much the clocks of other engines and of the storage may differ.
const CLOCK_SLACK_MS: i64 = 24 * 3_600_000;
const WAIT_FOR_OTHER_CATALOG: Duration = Duration::from_secs(5);

/// The cluster's queries that have not ended.
#[async_trait]
pub trait Queries: Sync {
    /// What all but the intent's own need of its table.
    async fn in_use(&self, intent: &Intent) -> Result<InUse>;

    /// The `DROP`s that have not ended. Each may yet put back a table that it has hidden.
    async fn running_drops(&self) -> Result<Vec<Intent>>;

    /// The `DROP`s that are complete, and whose files still wait. Nobody will put their tables back.
    async fn completed_drops(&self) -> Result<Vec<Intent>>;
}

/// What the cluster's other live queries need of one table.
#[derive(Clone, Debug, Default)]
pub struct InUse {
    /// The snapshots that they have pinned, of any table.
    pub snapshots: HashSet<i64>,
    pub writes: Vec<LiveWrite>,
}

/// A write to the table that has not ended.
#[derive(Clone, Debug)]
pub struct LiveWrite {
    pub intent: Intent,
    /// The snapshots that it has pinned, of any table.
    pub snapshots: Vec<i64>,
    /// How long ago it was accepted.
    pub age: Duration,
}

#[derive(Clone, Copy)]
pub(crate) struct Gate<'a> {
    pub neighbours: &'a Neighbours,
    pub queries: &'a dyn Queries,
    /// Whether the files of a dropped table need not wait, or have waited long enough. See [`PendingDeletion`].
    pub is_due: bool,
}

/// The table whose files are to be deleted.
pub(crate) enum Subject {
    /// As its catalog has it now.
    Live(Arc<TableMetadata>),
    /// With its last metadata, unless that is lost.
    Dropped { location: String, last: Option<Arc<TableMetadata>> },
}

/// Who needs what in one table's folders. A deleter may add to it, and cannot take from it.
pub(crate) struct Survey<'a> {
    files: Files<'a>,
    subject: Subject,
    folders: Vec<Address>,
    in_use: InUse,
    /// That of the statement whose files they are, if there is one.
    token: Option<String>,
    claims: Vec<Claim>,
    reachable: Reachable,
}

/// A survey that has not asked the other tables yet, and so makes no garbage.
pub(crate) struct OwnSurvey<'a>(Survey<'a>);

/// How a catalog is to drop a table.
#[derive(Default)]
pub(crate) struct Disposal {
    /// Present if the catalog may delete all that the table's metadata leads to. Otherwise it must only forget the table.
    pub purge: Option<Purge>,
    /// Those of these files that may go.
    pub named: Garbage,
    /// Outdated metadata files, and the files that expiries have left waiting. The catalog knows nothing of them.
    pub unnamed: Garbage,
}

/// A table's location, and the folders into which its writers put files.
fn folders_of(location: &str, table: Option<&TableMetadata>) -> Vec<String> {
    let own = ["", "/data", "/metadata"].map(|name| format!("{}{name}", location.trim_end_matches('/')));
    own.into_iter().chain(PATH_PROPERTIES.iter().filter_map(|name| table?.property(name)).map(str::to_owned)).collect()
}

/// Fails if these lists lead to a folder outside the table's location whose disk this coordinator seems to lack. A file
/// that is not found counts as deleted, so those files would stay for good. A peer may have the disk.
pub(crate) async fn check_disks(files: Files<'_>, table: &TableMetadata, lists: Vec<ListSource>) -> Result<()> {
    for folder in PATH_PROPERTIES.iter().filter_map(|name| table.property(name)) {
        if files.lacks_folder(folder).await && leads_into(files, lists.clone(), &FileId::parse(folder)).await? {
            let message = format!(
                "this coordinator sees nothing in {folder}, where the table has files; \
                 mount its disk, or put any file there if they are gone for good"
            );
            return Err(QueryError::new(ErrorCode::StoreUnavailable, message));
        }
    }
    Ok(())
}

/// A file to put in each folder that [`check_disks`] has found, for as long as manifests name what is being deleted there.
/// The folder would otherwise go with its last file, and the next try would take that for a missing disk.
pub(crate) async fn placeholders(files: Files<'_>, table: &TableMetadata, token: &str) -> Vec<String> {
    let mut paths = Vec::new();
    for folder in PATH_PROPERTIES.iter().filter_map(|name| table.property(name)) {
        if files.address(folder).is_ok_and(|it| it.volume == Volume::Disk) && !files.lacks_folder(folder).await {
            paths.push(format!("{}/.expiring-{token}", folder.trim_end_matches('/')));
        }
    }
    paths
}

/// The times of the commits that a table's metadata still shows.
fn times_of(table: &TableMetadata) -> impl Iterator<Item = i64> {
    let of_versions = table.metadata_log().iter().map(|it| it.timestamp_ms).chain([table.last_updated_ms()]);
    table.snapshots().map(|it| it.timestamp_ms).chain(of_versions)
}

/// `gc.enabled = false` is Iceberg's way to say that a table shares its files, as one that Spark's `snapshot` has made does.
pub(crate) fn allows_deletion(table: &TableMetadata) -> bool {
    table.property("gc.enabled").is_none_or(|it| it.eq_ignore_ascii_case("true"))
}

/// The snapshot of which a file with this name is a manifest list. Every writer that we know names them so.
pub(crate) fn snapshot_of_list(name: &str) -> Option<i64> {
    name.strip_prefix("snap-")?.split_once('-')?.0.parse().ok()
}

impl Subject {
    fn metadata(&self) -> Option<&Arc<TableMetadata>> {
        match self {
            Self::Live(table) => Some(table),
            Self::Dropped { last, .. } => last.as_ref(),
        }
    }

    /// Whether the claim is of this very table under a private name: where its drop has put it, or a copy that its creation left.
    fn is_hidden_as(&self, claim: &Claim) -> bool {
        let has_uuid =
            self.metadata().zip(claim.uuid.as_ref()).is_some_and(|(own, its)| own.uuid().eq_ignore_ascii_case(its));
        has_uuid && claim.is_hidden() && (matches!(self, Self::Dropped { .. }) || is_private(&claim.table.table))
    }

    fn location(&self) -> &str {
        match self {
            Self::Live(table) => table.location(),
            Self::Dropped { location, .. } => location,
        }
    }
}

impl Gate<'_> {
    /// Fails if a survey would, for a table that cannot be checked. A statement asks this before it changes anything.
    pub async fn check_neighbours(self, files: Files<'_>, table: Arc<TableMetadata>) -> Result<()> {
        let mut survey = Survey::new(files, Subject::Live(table), InUse::default());
        survey.reachable.purpose = Purpose::Trial;
        survey.claims = self.neighbours.claims(&survey.asker(self.queries)).await?;
        survey.settle_doubts().await
    }

    /// Like [`Commit::retry_or_refuse`], but it hardly waits for a catalog that the statement does not name.
    pub async fn retry_or_refuse(self, commit: &Commit<'_>, error: QueryError) -> Result<Settled, Unsettled> {
        let error = commit.unless_peers_remain(error).await;
        let is_anothers_outage = commit.lasted > WAIT_FOR_OTHER_CATALOG
            && error.code == ErrorCode::CatalogUnavailable
            && self.neighbours.check_none_is_down(&commit.intent.catalog).await.is_err();
        // A peer may reach that catalog.
        match is_anothers_outage && !commit.fence.doubts_denial().await {
            true => Ok(Verdict::Refused(error).into()),
            false => commit.retry_or_refuse(error).await,
        }
    }

    /// Candidates must exist before the call. It looks for live queries first and runs `load` then, so a write that has
    /// made a candidate is either seen to be live, or is in the table, or has failed.
    ///
    /// It fails for a dropped table that a query still reads, since nobody would come back for the files that it spared.
    pub async fn survey<'a>(
        self,
        intent: &Intent,
        files: Files<'a>,
        load: impl Future<Output = Result<Subject>>,
    ) -> Result<Survey<'a>> {
        self.complete(self.survey_own(intent, files, load).await?).await
    }

    /// The first half of [`Self::survey`]: what the table itself and the live queries need.
    pub async fn survey_own<'a>(
        self,
        intent: &Intent,
        files: Files<'a>,
        load: impl Future<Output = Result<Subject>>,
    ) -> Result<OwnSurvey<'a>> {
        let in_use = self.queries.in_use(intent).await?;
        let mut survey = Survey { token: Some(intent.token.clone()), ..Survey::new(files, load.await?, in_use) };
        if !survey.allows_deletion() {
            return Ok(OwnSurvey(survey));
        }
        let pinned = survey.pinned_lists().await?;
        match &survey.subject {
            Subject::Live(table) => {
                survey.reachable.add_table(files, table).await?;
                survey.reachable.add_lists(files, pinned).await?;
                let writes = Vec::from_iter(survey.in_use.writes.iter().map(|write| &write.intent));
                if let Some(lost) = LostReferences::find(&writes, files, table).await? {
                    survey.reachable.add_lists(files, lost.lists()).await?;
                }
            }
            // No write can commit to it any more.
            Subject::Dropped { .. } if pinned.is_empty() => survey.in_use.writes.clear(),
            Subject::Dropped { .. } => {
                return Err(QueryError::new(ErrorCode::CatalogUnavailable, format!("a query still reads '{intent}'")));
            }
        }
        Ok(OwnSurvey(survey))
    }

    /// The second half: what other tables need.
    pub async fn complete(self, OwnSurvey(mut survey): OwnSurvey<'_>) -> Result<Survey<'_>> {
        if survey.allows_deletion() {
            survey.claims = self.neighbours.claims(&survey.asker(self.queries)).await?;
            survey.claims.retain(|claim| !survey.subject.is_hidden_as(claim));
            survey.release_dropped_importers(self.queries).await?;
            survey.claims.iter().for_each(|claim| survey.reachable.add_hashes(&claim.files));
            survey.settle_doubts().await?;
        }
        Ok(survey)
    }

    /// Those of a live table's earlier metadata files that nobody needs. No query reads one, and no manifest names one.
    pub async fn sift_metadata(
        self,
        files: Files<'_>,
        table: Arc<TableMetadata>,
        candidates: Vec<Address>,
    ) -> Result<Garbage> {
        let mut survey = Survey::new(files, Subject::Live(table.clone()), InUse::default());
        survey.reachable.purpose = Purpose::MetadataFiles;
        survey.reachable.add_metadata(&table);
        Ok(self.complete(OwnSurvey(survey)).await?.sift(candidates).await)
    }
}

impl OwnSurvey<'_> {
    pub fn in_use(&self) -> &InUse {
        &self.0.in_use
    }

    pub fn reachable(&mut self) -> &mut Reachable {
        &mut self.0.reachable
    }

    pub fn table(&self) -> Option<&Arc<TableMetadata>> {
        self.0.table()
    }

    /// Those of the paths that only another table could still need. A [`PendingDeletion`] may list them, as it asks again.
    pub async fn unspared(&self, paths: &[String]) -> Vec<String> {
        self.0.sift_paths(paths).await.paths()
    }

    /// Whether all these files stay in any case, so that no other table need be asked.
    pub async fn spares_all(&self, candidates: &[Address]) -> bool {
        self.0.sift(candidates.to_vec()).await.0.is_empty()
    }
}

impl<'a> Survey<'a> {
    fn new(files: Files<'a>, subject: Subject, in_use: InUse) -> Self {
        let folders = folders_of(subject.location(), subject.metadata().map(Arc::as_ref));
        let folders = Vec::from_iter(folders.iter().filter_map(|folder| files.address(folder).ok()));
        let reachable = Reachable::new(folders.iter().map(FileId::of).collect());
        Self { files, subject, folders, in_use, token: None, claims: Vec::new(), reachable }
    }

    fn asker<'s>(&'s self, queries: &'s dyn Queries) -> Asker<'s> {
        Asker { known: &self.reachable, uuid: self.table().map(|it| it.uuid()), token: self.token.as_deref(), queries }
    }

    /// With vended credentials a dropped table stays hidden for the deletion delay. What it has imported is not its own to
    /// delete afterwards, so it keeps those files only while a query reads it.
    async fn release_dropped_importers(&mut self, queries: &dyn Queries) -> Result<()> {
        let pinned = &self.in_use.snapshots;
        let is_unread_importer =
            |it: &Claim| it.is_hidden() && it.folders.is_empty() && !it.snapshots.iter().any(|id| pinned.contains(id));
        if self.token.is_some() && self.claims.iter().any(is_unread_importer) {
            let drops = queries.completed_drops().await?;
            self.claims.retain(|it| !(is_unread_importer(it) && drops.iter().any(|drop| it.is_hidden_by(drop))));
        }
        Ok(())
    }

    /// Fails for a table that cannot be read, unless its last change came before this table's history and before all its files.
    async fn settle_doubts(&self) -> Result<()> {
        let doubts = self.claims.iter().filter_map(|claim| Some((claim, claim.doubt.as_ref()?)));
        // What is missing from this table's own folders is gone, as after an expiry that knew nothing of a twin.
        let is_gone =
            |it: &Doubt| !it.missing.is_empty() && it.missing.iter().all(|it| it.is_in_any(&self.reachable.folders));
        let doubts = doubts.filter(|(_, doubt)| !is_gone(doubt));
        let Some((claim, doubt)) = doubts.max_by_key(|(claim, it)| (claim.is_related(), it.written_ms)) else {
            return Ok(());
        };
        let is_later = |ms: i64| ms.saturating_sub(doubt.written_ms) > CLOCK_SLACK_MS;
        let mut is_settled = !claim.is_related() && self.table().is_some_and(|table| times_of(table).all(is_later));
        for folder in &self.folders {
            is_settled = is_settled
                && self
                    .files
                    .storage
                    .descendants(folder)
                    .await?
                    .iter()
                    .all(|it| is_later(it.last_modified.timestamp_millis()));
        }
        is_settled.then_some(()).ok_or_else(|| unchecked(&claim.table.to_string(), doubt.cause.clone()))
    }

    pub fn table(&self) -> Option<&Arc<TableMetadata>> {
        self.subject.metadata()
    }

    /// Those of a live table include its own.
    pub fn claims(&self) -> &[Claim] {
        &self.claims
    }

    pub fn reachable(&mut self) -> &mut Reachable {
        &mut self.reachable
    }

    fn allows_deletion(&self) -> bool {
        self.table().is_none_or(|table| allows_deletion(table))
    }

    /// The manifest lists of the snapshots that queries have pinned, also of those that have since left the table.
    async fn pinned_lists(&self) -> Result<Vec<ListSource>> {
        let pinned = &self.in_use.snapshots;
        let in_table = pinned.iter().filter_map(|id| self.table()?.snapshot_by_id(*id));
        let mut lists = Vec::from_iter(in_table.map(|snapshot| snapshot.list()));
        if lists.len() < pinned.len() {
            let usual = || format!("{}/metadata", self.subject.location());
            let folder = self.files.address(&self.table().map_or_else(usual, |table| manifests::folder(table)))?;
            for file in self.files.manifest_lists_in(&folder).await? {
                if file.location.filename().and_then(snapshot_of_list).is_some_and(|id| pinned.contains(&id)) {
                    lists.push(ListSource::File(folder.at(file.location).to_string()));
                }
            }
        }
        Ok(lists)
    }

    /// Those of the candidates that nobody needs.
    pub async fn sift(&self, candidates: Vec<Address>) -> Garbage {
        // Iceberg tables that have the very same folder are told apart by the files that they name.
        let mut of_others = Vec::new();
        for claim in &self.claims {
            let is_its_own = |folder: &&FileId| claim.uuid.is_none() || !self.reachable.folders.contains(folder);
            of_others.extend(claim.folders.iter().filter(is_its_own).cloned());
        }
        // A Hive table whose location is a whole bucket must not keep what Iceberg's writers have put anywhere in it.
        let own = &self.reachable.folders;
        let (of_others, around): (Vec<_>, Vec<_>) = of_others.into_iter().partition(|it| it.is_in_any(own));
        let of_writers = ["data", "metadata"].map(|name| FileId::parse(&format!("{}/{name}", self.subject.location())));
        let is_of_hive = |file: &FileId, folder| {
            file.is_in(folder) && !(file.is_in_any(&of_writers) && of_writers[0].is_outside_partitions_of(folder))
        };
        let mut garbage = Vec::new();
        for file in candidates {
            let id = FileId::of(&file);
            let is_needed = !self.allows_deletion()
                || self.reachable.contains(&id)
                || id.is_in_any(&of_others)
                || around.iter().any(|folder| is_of_hive(&id, folder))
                || self.in_use.writes.iter().any(|write| file.path.as_ref().contains(&write.intent.token))
                || self.folders.iter().all(|own| file.below(own).is_none());
            garbage.extend((!is_needed).then_some(file));
            tokio::task::consume_budget().await;
        }
        Garbage(garbage)
    }

    /// Like [`Self::sift`], for paths as metadata spells them.
    pub async fn sift_paths(&self, paths: &[String]) -> Garbage {
        self.sift(paths.iter().filter_map(|path| self.files.address(path).ok()).collect()).await
    }

    /// Whether nobody needs anything in the folders of a dropped table.
    pub fn is_abandoned(&self) -> bool {
        matches!(self.subject, Subject::Dropped { .. }) && self.allows_deletion() && self.claims.is_empty()
    }

    /// Like [`Self::sift`], for all that lies in a dropped table's folder. If another table writes to the same folder, a
    /// file that no table names may be about to be committed there, so only the dropped table's own files are considered.
    pub async fn sift_listing(&self, listed: Vec<Address>) -> Result<Garbage> {
        match self.claims.iter().flat_map(|claim| &claim.folders).any(|it| self.reachable.folders.contains(it)) {
            true => Ok(self.sift_paths(&self.files_of_dropped().await?.0).await),
            false => Ok(self.sift(listed).await),
        }
    }

    /// The paths that a dropped table's metadata leads to, and whether those are all.
    async fn files_of_dropped(&self) -> Result<(Vec<String>, bool)> {
        let Some(table) = self.table().filter(|_| self.allows_deletion()) else { return Ok((Vec::new(), false)) };
        let beyond = self.reachable.beyond(self.files, lists_of(table)).await?;
        let named = named_by_metadata(table).map(str::to_owned);
        Ok((beyond.contents.into_iter().chain(beyond.manifests).chain(named).collect(), beyond.damage.is_none()))
    }

    /// For a dropped table. A catalog's purge deletes every file that the metadata leads to, wherever it lies. So it is
    /// allowed only if all of those are garbage.
    pub async fn disposal(&self, metadata_file: &str, mut unnamed: Vec<Address>) -> Result<Disposal> {
        let (mut paths, is_whole) = self.files_of_dropped().await?;
        paths.push(metadata_file.to_owned());
        for pending in PendingDeletion::of_expiries(self.files, self.subject.location()).await? {
            unnamed.extend(pending.paths().await?.iter().filter_map(|path| self.files.address(path).ok()));
        }
        let (named, unnamed) = (self.sift_paths(&paths).await, self.sift(unnamed).await);
        let purge = (self.is_abandoned() && is_whole && named.0.len() == paths.len()).then_some(Purge(()));
        Ok(Disposal { purge, named, unnamed })
    }
}
