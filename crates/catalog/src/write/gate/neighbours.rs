//! Finds what the tables of all the cluster's catalogs have in one table's folders.
//!
//! Nothing in a table says who has imported its files or registered its metadata. So every table that could have is loaded,
//! for its [claim](super::claim).

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use holdfast_commit::{Place, is_private, private_mark};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Volume;
use holdfast_tables::error::Result;
use holdfast_tables::storage::Storage;
use moka::sync::Cache;
use object_store::ObjectStore;
use rand::seq::SliceRandom;

use super::claim::{Claim, Claims, has_mark, is_hidden, tokens_of};
use super::reachable::{Purpose, Reachable};
use super::{FileId, Queries};
use crate::TableName;
use crate::aliases::Location;
use crate::metastore::Metastore;

/// A load is a few round trips and little work. This is half of the calls that a catalog is sure to be allowed at once.
const TABLES_AT_ONCE: usize = 32;
/// Of one catalog. A table that is renamed during one listing may be missing from it, so there are at least two.
const MOST_LISTINGS: usize = 8;
/// So many of them may be followed by a load of every table. In a busy catalog, every such pass would meet a drop.
const MOST_FULL_PASSES: usize = 3;
/// Of a check of all tables.
const SLOW_PASS: Duration = Duration::from_secs(3);
/// A catalog that has left a listing unanswered for so long seems to be down.
const SILENCE: Duration = Duration::from_secs(2);
const SILENCE_REMEMBERED_FOR: Duration = Duration::from_secs(600);
/// For such a catalog to show that it is back.
const PROBE_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, Debug)]
pub struct Neighbours {
    catalogs: BTreeMap<String, Arc<dyn Metastore>>,
    claims: Claims,
    /// The values of `--assume-unshared`, in lower case.
    unshared: Vec<String>,
    /// Since when each catalog has owed a listing of its schemas.
    asked_at: Cache<String, Instant>,
}

/// For whom the other tables are checked.
pub(super) struct Asker<'a> {
    pub known: &'a Reachable,
    /// That of the table whose files are to go.
    pub uuid: Option<&'a str>,
    /// That of the statement.
    pub token: Option<&'a str>,
    pub queries: &'a dyn Queries,
}

impl Asker<'_> {
    /// The private marks of the other statements' `DROP`s that are running.
    async fn marks_of_running_drops(&self) -> Result<Vec<String>> {
        let mut marks = Vec::new();
        for drop in self.queries.running_drops().await? {
            let tokens = tokens_of(&drop);
            if !tokens.iter().any(|token| Some(token.as_str()) == self.token) {
                marks.extend(tokens.iter().map(|token| private_mark(token)));
            }
        }
        Ok(marks)
    }

    /// Whether a hidden table would be passed over, as it cannot be read or is a twin of the one whose files are to go.
    fn would_pass_over(&self, claim: &Result<Option<Claim>>) -> bool {
        let is_twin =
            |it: &Claim| it.uuid.as_ref().zip(self.uuid).is_some_and(|(its, own)| its.eq_ignore_ascii_case(own));
        claim.as_ref().map_or(true, |claim| claim.as_ref().is_some_and(|it| it.doubt.is_some() || is_twin(it)))
    }
}

/// The check of one catalog, over several listings.
///
/// No catalog shows all its tables at one moment. A table that is gone, or is seen under a second name, is a sign of
/// renames, by which an unchecked table may have taken a name that was checked. Every name is then loaded again.
#[derive(Default)]
struct Inventory {
    claims: Vec<Claim>,
    checked: HashSet<TableName>,
    names_by_uuid: HashMap<String, HashSet<TableName>>,
    hidden_and_gone: HashSet<TableName>,
    /// A table that the latest listing has, and that could not be loaded.
    vanished: Option<TableName>,
    /// Whether the latest pass has met a sign of renames.
    has_moved: bool,
    is_done: bool,
}

impl Inventory {
    fn add(&mut self, name: TableName, claim: Result<Option<Claim>>) -> Result<()> {
        if is_hidden(&name) && !matches!(claim, Ok(Some(_))) {
            // It may have been put back.
            self.has_moved |= self.hidden_and_gone.insert(name);
            return Ok(());
        }
        let Some(mut claim) = claim.map_err(|error| unchecked(&name.to_string(), error))? else {
            (self.vanished, self.has_moved) = (Some(name), true);
            return Ok(());
        };
        claim.doubt.take_if(|_| is_hidden(&name));
        if let Some(uuid) = &claim.uuid {
            let its_names = self.names_by_uuid.entry(uuid.clone()).or_default();
            self.has_moved |= its_names.insert(name.clone()) && its_names.len() > 1;
        }
        // What could not be read in an earlier pass has been read now, or is in this claim's doubt.
        let is_same = |it: &Claim| it.table == name && (it.uuid.is_none() || it.uuid == claim.uuid);
        self.claims.iter_mut().filter(|it| is_same(it)).for_each(|it| it.doubt = None);
        self.claims.push(claim);
        self.claims.retain(|it| it.is_related() || it.doubt.is_some());
        self.checked.insert(name);
        Ok(())
    }
}

impl Neighbours {
    pub fn new(catalogs: BTreeMap<String, Arc<dyn Metastore>>, storage: Storage) -> Self {
        let asked_at = Cache::builder().time_to_live(SILENCE_REMEMBERED_FOR).build();
        Self { catalogs, claims: Claims::new(storage), unshared: Vec::new(), asked_at }
    }

    pub fn assume_unshared(&mut self, names: &[String]) {
        self.unshared = names.iter().map(|name| name.to_lowercase()).collect();
    }

    pub fn checkpoint_in(&self, store: &Arc<dyn ObjectStore>) {
        self.claims.self_contained.checkpoint_in(store);
    }

    /// `name` is that of a catalog, a schema or a table, with dots.
    fn is_unshared(&self, name: &str) -> bool {
        let name = format!("{}.", name.to_lowercase());
        self.unshared.iter().any(|prefix| name.strip_prefix(prefix).is_some_and(|rest| rest.starts_with('.')))
    }

    /// Fails if a catalog other than `own` did not answer the latest check, and does not answer at once now. A statement
    /// should not wait for a catalog that it does not name.
    pub async fn check_none_is_down(&self, own: &str) -> Result<()> {
        for (catalog, metastore) in self.catalogs.iter().filter(|(catalog, _)| *catalog != own) {
            if self.asked_at.get(catalog).is_some_and(|at| at.elapsed() > SILENCE) {
                let listing = tokio::time::timeout(PROBE_TIMEOUT, self.schemas_of(catalog, &**metastore)).await;
                let error = QueryError::new(ErrorCode::CatalogUnavailable, "it does not answer");
                listing.map_err(|_| unchecked(catalog, error))??;
            }
        }
        Ok(())
    }

    /// The claims on the folders of `known`, apart from what that has followed. It fails if nothing is known of some table.
    pub(super) async fn claims(&self, asker: &Asker<'_>) -> Result<Vec<Claim>> {
        self.claims.self_contained.with_checkpoints(Box::pin(self.check_all(asker))).await
    }

    async fn check_all(&self, asker: &Asker<'_>) -> Result<Vec<Claim>> {
        let known = asker.known;
        // On a disk, a symbolic link may lead out of the root.
        let is_elsewhere = |metastore: &dyn Metastore| {
            metastore
                .closed_root()
                .is_some_and(|it| it.volume != Volume::Disk && !FileId::of(it).overlaps(&known.folders))
        };
        let asked = self.catalogs.iter().filter(|(name, it)| !self.is_unshared(name) && !is_elsewhere(it.as_ref()));
        let mut all =
            Vec::from_iter(asked.map(|(catalog, metastore)| (catalog, metastore.as_ref(), Inventory::default())));
        let began = Instant::now();
        for listing in 1..=MOST_LISTINGS {
            let mut passes = Vec::new();
            for (catalog, metastore, inventory) in all.iter_mut().filter(|it| !it.2.is_done) {
                passes.push(self.pass(catalog, *metastore, asker, inventory));
            }
            join_all(passes).await.into_iter().collect::<Result<()>>()?;
            // A table may import files after it was checked. So a slow pass is followed by another, which finds most manifests known.
            let was_slow = listing == 1 && began.elapsed() > SLOW_PASS;
            for (.., inventory) in all.iter_mut().filter(|it| !it.2.is_done) {
                inventory.is_done = !inventory.has_moved && (listing > 1 || known.purpose == Purpose::Trial);
                if known.purpose != Purpose::Trial && (was_slow || inventory.has_moved && listing < MOST_FULL_PASSES) {
                    inventory.checked.clear();
                }
            }
        }
        if let Some(name) = all.iter().find_map(|it| it.2.vanished.as_ref()) {
            let error = QueryError::new(ErrorCode::CatalogUnavailable, "its catalog lists it, but does not give it");
            return Err(unchecked(&name.to_string(), error));
        }
        Ok(all.into_iter().flat_map(|it| it.2.claims).collect())
    }

    /// Lists a catalog, and loads the tables that have not been checked.
    async fn pass(
        &self,
        catalog: &str,
        metastore: &dyn Metastore,
        asker: &Asker<'_>,
        inventory: &mut Inventory,
    ) -> Result<()> {
        let known = asker.known;
        let mut names = self.tables_of(catalog, metastore, known).await?;
        names.retain(|name| !inventory.checked.contains(name) && !inventory.hidden_and_gone.contains(name));
        (inventory.vanished, inventory.has_moved) = (None, false);
        // Between the listing and the loads: a table that is still hidden after its `DROP` has ended is dropped for good.
        let running = if names.iter().any(is_hidden) { asker.marks_of_running_drops().await? } else { Vec::new() };
        // In one order, checks that run side by side would all load the same table at the same moment.
        names.shuffle(&mut rand::rng());
        let listed_at = Instant::now();
        let look = |name: TableName| async move { (self.claims.of(metastore, &name, known, listed_at).await, name) };
        let mut looks = stream::iter(names).map(look).buffer_unordered(TABLES_AT_ONCE).boxed();
        while let Some((claim, name)) = looks.next().await {
            let may_return = running.iter().any(|mark| has_mark(&name, mark));
            if may_return && asker.would_pass_over(&claim) {
                let message = format!("a running DROP may put back a table of '{catalog}' that has files of this one");
                return Err(QueryError::new(ErrorCode::CatalogUnavailable, message));
            }
            inventory.add(name, claim)?;
        }
        Ok(())
    }

    async fn schemas_of(&self, catalog: &str, metastore: &dyn Metastore) -> Result<Vec<String>> {
        self.asked_at.get_with_by_ref(catalog, Instant::now);
        let schemas = metastore.all_schemas().await;
        if !schemas.as_ref().is_err_and(|error| error.code.retryable()) {
            self.asked_at.invalidate(catalog);
        }
        schemas.map_err(|error| unchecked(catalog, error))
    }

    /// Those that may have files in the folders of `known`.
    async fn tables_of(&self, catalog: &str, metastore: &dyn Metastore, known: &Reachable) -> Result<Vec<TableName>> {
        let mut schemas = self.schemas_of(catalog, metastore).await?;
        let dotted = |name: String| name.replace(char::is_control, ".");
        schemas.retain(|schema| !self.is_unshared(&dotted(format!("{catalog}.{schema}"))));
        let list = |schema: String| async move { (tables_in(metastore, &schema, &known.folders).await, schema) };
        let (mut listings, mut names) = (stream::iter(schemas).map(list).buffered(TABLES_AT_ONCE).boxed(), Vec::new());
        while let Some((tables, schema)) = listings.next().await {
            let held = || vec![Place::held_in(schema.clone()).name];
            let tables = if is_private(&schema) { Ok(tables.unwrap_or_else(|_| held())) } else { tables };
            let tables = tables.map_err(|error| unchecked(&format!("{catalog}.{schema}"), error))?;
            names.extend(tables.iter().map(|table| TableName::new(catalog, &schema, table)));
        }
        names.retain(|name| !self.is_unshared(&dotted(name.to_string())));
        Ok(names)
    }
}

async fn tables_in(metastore: &dyn Metastore, schema: &str, folders: &[FileId]) -> Result<Vec<String>> {
    if metastore.closed_root().is_none() {
        return metastore.all_tables(schema).await;
    }
    let is_near =
        |(_, Location::Iceberg(it) | Location::Folder(it)): &(String, Location)| FileId::of(it).overlaps(folders);
    Ok(metastore.locations(schema).await?.into_iter().filter(is_near).map(|(name, _)| name).collect())
}

pub(super) fn unchecked(name: &str, error: QueryError) -> QueryError {
    let name = name.replace(char::is_control, ".");
    // The cause may quote paths of a table that the statement's user has no right to read.
    tracing::warn!(%error, name, "cannot tell which files a table has");
    let message = format!(
        "cannot check whether '{name}' shares files with this table (the coordinator's log has the cause); \
         make it readable, drop it, or start the coordinators with --assume-unshared {name}"
    );
    QueryError::new(error.code, message)
}
