//! Finds the restricted tables that have some of the files which another table reads.
//!
//! A server tells where a table lies only when it is asked for that table by its present name. So the ledger also keeps
//! the folder in which each of its restricted tables was last seen.

use std::sync::{Arc, LazyLock};

use datafusion::catalog::TableProvider;
use holdfast_catalog::{Alias, Found, Location, Matters, TableName};
use holdfast_protocol::QueryError;
use holdfast_store::Address;
use itertools::Itertools;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use serde::{Deserialize, Serialize};

use super::{Binding, Bindings, Occasion, Past, table_name};

/// The table that was last seen in a folder.
#[derive(Serialize, Deserialize)]
struct BoundFolder {
    folder: String,
    table: String,
    name: [String; 3],
}

/// A table that has some of the files of another.
pub struct Source {
    /// In each catalog of its metastore.
    pub names: Vec<TableName>,
    pub past: Past,
}

type BoundFolders = Arc<[(Address, BoundFolder)]>;

impl Bindings<'_> {
    /// No later read waits for a server. The survey has seen those of its tables that can be aliases.
    pub async fn of_alias(self, alias: &TableName) -> Result<Past, QueryError> {
        match self.node.catalogs.get(&alias.catalog).is_some_and(|catalog| catalog.is_server()) {
            true => self.last_known(alias).await,
            false => self.look(alias, &[], Occasion::Use).await,
        }
    }

    /// The aliases of the table that was `found`, and its sources: the tables from which it has imported files, and the
    /// servers' tables that were seen in its own places.
    pub async fn sharing_files(
        self,
        name: &TableName,
        pinned: Option<&dyn TableProvider>,
        found: &Found,
        matters: Matters<'_>,
    ) -> Result<(Vec<Alias>, Vec<Source>), QueryError> {
        let (catalogs, mut sources) = (&self.node.catalogs, Vec::new());
        let own = match found.location.clone() {
            Some(location) => catalogs.aliases(name, location, matters).await?,
            None => Default::default(),
        };
        let matters = |alias: &Alias| self.may_be_source(alias) && matters(alias);
        let imports = match pinned.filter(|_| self.may_have_sources(&matters)) {
            Some(pinned) => catalogs.sources(name, pinned, &matters).await?,
            None => Default::default(),
        };
        for Alias { name, .. } in imports.aliases.iter().filter(|alias| !alias.is_any()) {
            sources.push(Source { names: self.with_twins(name.clone()), past: self.of_alias(name).await? });
        }
        // An Iceberg table has only the files that it lists, whoever has had its folder before.
        let places = [Some(&imports), found.uuid.is_none().then_some(&own)];
        let places = places.into_iter().flatten().filter(|it| it.reaches_any()).collect_vec();
        if places.is_empty()
            || !catalogs.iter().any(|(name, it)| it.is_server() && matters(&Alias::any_in(name, false)))
        {
            return Ok((own.aliases, sources));
        }
        let (all, id) = (self.bound_folders().await?, found.lasting_id().await);
        let is_shared = |folder| places.iter().any(|it| it.reaches(folder));
        for (_, bound) in all.iter().filter(|(folder, bound)| id.as_ref() != Some(&bound.table) && is_shared(folder)) {
            let name = table_name(&bound.name);
            let past = self.of_table(&name, &bound.table).await?;
            sources.push(Source { names: self.with_twins(name), past });
        }
        Ok((own.aliases, sources))
    }

    /// To import a file from a catalog that is closed as a whole is to publish it.
    fn may_be_source(self, alias: &Alias) -> bool {
        let schema = Some(alias.name.schema.as_str()).filter(|it| !it.is_empty());
        self.rules.restrict_within(&alias.name.catalog, schema) && (alias.is_any() || self.rules.restrict(&alias.name))
    }

    /// If not, no table need be searched for imported files.
    pub fn may_have_sources(self, matters: Matters<'_>) -> bool {
        let mut any_table = self.node.catalogs.iter().map(|(catalog, _)| Alias::any_in(catalog, false));
        any_table.any(|alias| self.may_be_source(&alias) && matters(&alias))
    }

    async fn bound_folders(self) -> Result<BoundFolders, QueryError> {
        static BY_REVISION: LazyLock<Cache<String, BoundFolders>> =
            LazyLock::new(|| Cache::builder().max_capacity(2).eviction_policy(EvictionPolicy::lru()).build());
        let Some(revision) = self.node.ledger.revision_of_folders().await? else { return Ok([].into()) };
        if let Some(all) = BY_REVISION.get(&revision) {
            return Ok(all);
        }
        let stored = self.node.ledger.bound_folders().await?;
        let all: Vec<BoundFolder> = stored.iter().map(|bytes| super::decode(bytes)).try_collect()?;
        let all: BoundFolders = all.into_iter().filter_map(|it| Some((Address::parse(&it.folder).ok()?, it))).collect();
        BY_REVISION.insert(revision, all.clone());
        Ok(all)
    }

    /// `None` unless the table is a server's.
    pub(super) fn folder_of(self, name: &TableName, found: &Found) -> Option<String> {
        let (Location::Folder(folder) | Location::Iceberg(folder)) = found.location.as_ref()?;
        self.node.catalogs.get(&name.catalog)?.is_server().then(|| folder.real().to_string())
    }

    pub(super) async fn bind_folder(self, binding: &Binding) -> Result<(), QueryError> {
        let Some(folder) = &binding.folder else { return Ok(()) };
        let bound = BoundFolder { folder: folder.clone(), table: binding.table.clone(), name: binding.name.clone() };
        let json = serde_json::to_vec(&bound).expect("it is plain data");
        Ok(self.node.ledger.bind_folder(folder, Some(json.into())).await?)
    }

    pub(super) async fn unbind_folders(self, tables: &[String]) -> Result<(), QueryError> {
        for (_, bound) in self.bound_folders().await?.iter().filter(|(_, bound)| tables.contains(&bound.table)) {
            self.node.ledger.bind_folder(&bound.folder, None).await?;
        }
        Ok(())
    }
}
