//! From a table's name to a snapshot of it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use datafusion::catalog::{MemTable, TableProvider};
use holdfast_connector::snapshot::{Origin, Snapshot};
use holdfast_connector::table::Table;
use holdfast_formats::Readers;
use holdfast_protocol::ErrorCode;
use holdfast_retry::Backoff;
use holdfast_tables::error::{Result, internal, unsupported};
use holdfast_tables::shared_looks::SharedLooks;
use itertools::Itertools;
use object_store::ObjectStore;

use crate::found::Found;
use crate::iceberg::Wanted;
use crate::metastore::{Definition, Metastore, Opened, Witness};
use crate::server_locations::ServerLocations;
use crate::uncommitted::Uncommitted;
use crate::write::gate::Neighbours;
use crate::write::upkeep::Switches;
use crate::write::{Kind, Turns, Writable};
use crate::{Location, Selection};

/// A pin that meets a writer sees a file vanish or half written. It looks again a few times.
const PIN_BACKOFF: Backoff = Backoff::from_millis(90, 360);
const PIN_RETRIES: usize = 3;

#[derive(Clone, Debug)]
pub struct Catalog {
    pub(crate) metastore: Arc<dyn Metastore>,
    /// The same metastore, if it takes commits.
    pub(crate) writable: Option<Arc<dyn Writable>>,
    pub(crate) readers: Readers,
    pub(crate) turns: Turns,
    pub(crate) neighbours: Neighbours,
    uncommitted: Uncommitted,
    /// The warehouse that records this catalog's statements, if it keeps no record of its own.
    pub(crate) witness: Option<Arc<Witness>>,
    /// See [`Self::deletion_delay`].
    pub(crate) deletion_delay: Duration,
    pub(crate) upkeep: Switches,
    /// Present if the metastore is a server.
    pub(crate) locations: Option<Arc<ServerLocations>>,
    /// By schema and name. A metastore is asked with the cluster's own credentials, so its answer is the same for all
    /// users. Each caller checks its own user's rights.
    definitions: SharedLooks<(String, String), Option<Definition>>,
}

impl Catalog {
    pub(crate) fn new(
        (metastore, writable): Opened,
        readers: Readers,
        neighbours: Neighbours,
        uncommitted: Uncommitted,
        witness: Option<Arc<Witness>>,
        upkeep: Switches,
    ) -> Self {
        let witness = witness.filter(|_| metastore.is_server());
        let locations = metastore.is_server().then(|| Arc::new(ServerLocations::new(metastore.clone())));
        let (turns, deletion_delay, definitions) = Default::default();
        Self {
            metastore,
            writable,
            readers,
            neighbours,
            uncommitted,
            witness,
            deletion_delay,
            upkeep,
            locations,
            turns,
            definitions,
        }
    }

    pub(crate) fn packing_footers_in(mut self, store: Arc<dyn ObjectStore>) -> Self {
        self.readers = self.readers.packing_footers_in(store);
        self
    }

    pub fn kind(&self) -> &'static str {
        self.metastore.kind()
    }

    /// In order.
    /// Whether SQL can declare a table in it over any folder.
    pub fn has_external_tables(&self) -> bool {
        self.metastore.external_tables().is_some()
    }

    pub async fn schemas(&self) -> Result<Vec<String>> {
        Ok(self.metastore.schemas().await?.into_iter().sorted().collect())
    }

    /// In order. A schema that does not exist has none.
    pub async fn table_names(&self, schema: &str) -> Result<Vec<String>> {
        Ok(self.list(schema).await?.1)
    }

    /// In order.
    pub async fn view_names(&self, schema: &str) -> Result<Vec<String>> {
        let mut names = self.metastore.view_names(schema).await?;
        if names.is_empty() && self.writable.is_some() {
            let (spelled, _) = self.list(schema).await?;
            if spelled != schema {
                names = self.metastore.view_names(&spelled).await?;
            }
        }
        Ok(names.into_iter().sorted().collect())
    }

    /// The table as it is now: every file and commit that was there before this call is in it. If no schema, table or
    /// view has exactly this name, but just one differs from it only in case, that one is meant. No other schema is tried.
    pub async fn pin(&self, schema: &str, name: &str, selection: &Selection) -> Result<Option<Arc<dyn TableProvider>>> {
        self.pin_and_locate(schema, name, selection, &mut Found::default()).await
    }

    /// Like [`Self::pin`]. It sets `location` even if it then fails to read the table. A view has none.
    pub async fn pin_and_locate(
        &self,
        schema: &str,
        name: &str,
        selection: &Selection,
        found: &mut Found,
    ) -> Result<Option<Arc<dyn TableProvider>>> {
        let wanted = match selection {
            Selection::Current => Wanted::Current,
            Selection::Metadata(kind) if kind.reads_manifests() => Wanted::Current,
            Selection::AsOf(_) | Selection::Metadata(_) => Wanted::History,
        };
        self.pin_as(schema, name, selection, wanted, found).await
    }

    /// Whether it is REST, Hive or Glue, and so may be down while its tables' files are read under other names.
    pub fn is_server(&self) -> bool {
        self.locations.is_some()
    }

    /// Only for its identity and its columns. Of an Iceberg table it reads no file but the metadata, and has no rows.
    pub async fn describe(
        &self,
        schema: &str,
        name: &str,
        found: &mut Found,
    ) -> Result<Option<Arc<dyn TableProvider>>> {
        self.pin_as(schema, name, &Selection::Current, Wanted::History, found).await
    }

    async fn pin_as(
        &self,
        schema: &str,
        name: &str,
        selection: &Selection,
        wanted: Wanted,
        Found { location, uuid }: &mut Found,
    ) -> Result<Option<Arc<dyn TableProvider>>> {
        let uuid_of = |table: &dyn Snapshot| table.table_uuid().map(str::to_owned);
        let mut pauses = PIN_BACKOFF.pauses().take(PIN_RETRIES);
        let is_damage = |code: &ErrorCode| matches!(code, ErrorCode::SnapshotGone | ErrorCode::CorruptFile);
        let current = loop {
            let mut found = self.snapshot(schema, name, false, wanted, location).await;
            if let Ok(None) = found {
                let mut view = self.metastore.load_view(schema, name).await?;
                if view.is_none() {
                    match self.alike(schema, name).await {
                        Ok(Some((Kind::Table, schema, name))) => {
                            found = self.snapshot(&schema, &name, true, wanted, location).await;
                        }
                        Ok(Some((Kind::View, schema, name))) => view = self.metastore.load_view(&schema, &name).await?,
                        nothing => found = nothing.map(|_| None),
                    }
                }
                if let Some(view) = view {
                    uuid.clone_from(&view.uuid);
                    let refusal = || unsupported(format!("{name} is a view, and so has no snapshots"));
                    return (*selection == Selection::Current).then(|| Some(Arc::new(view) as _)).ok_or_else(refusal);
                }
            }
            match (found, pauses.next()) {
                (Err(error), Some(pause)) if is_damage(&error.code) => {
                    tokio::time::sleep(pause).await;
                }
                (Err(error), _) if location.is_some() && wanted == Wanted::Current && is_damage(&error.code) => {
                    let history = self.snapshot(schema, name, false, Wanted::History, &mut None).await;
                    *uuid = history.ok().flatten().and_then(|table| uuid_of(table.as_ref()));
                    return Err(error);
                }
                (found, _) => break found?,
            }
        };
        let Some(current) = current else { return Ok(None) };
        *uuid = uuid_of(current.as_ref());
        let has_no_history = || unsupported(format!("{name} is no Iceberg table, and so has no snapshots"));
        let snapshot = match selection {
            Selection::Current => current,
            Selection::AsOf(as_of) => self.readers.as_of(&*current, name, as_of).await?.ok_or_else(has_no_history)?,
            Selection::Metadata(kind) => {
                let rows = current.metadata_table(*kind).await?.ok_or_else(has_no_history)?;
                return Ok(Some(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]]).map_err(internal)?)));
            }
        };
        let origin = Box::new(Entry { catalog: self.clone(), schema: schema.to_owned(), name: name.to_owned() });
        Ok(Some(Arc::new(Table::new(origin, name, snapshot))))
    }

    /// Of a table that may be written. It reads none of its files.
    pub(crate) async fn locate(&self, schema: &str, name: &str) -> Result<Option<Location>> {
        let Some(writable) = self.writable.as_deref() else { return Ok(None) };
        let (schema, name) = self.spelled(writable, schema, name).await?;
        Ok(self.metastore.load(&schema, &name).await?.and_then(|definition| definition.location()))
    }

    async fn find(&self, schema: &str, name: &str) -> Result<Option<Arc<dyn Snapshot>>> {
        if let Some(found) = self.snapshot(schema, name, false, Wanted::Current, &mut None).await? {
            return Ok(Some(found));
        }
        let Some((Kind::Table, schema, name)) = self.alike(schema, name).await? else { return Ok(None) };
        self.snapshot(&schema, &name, true, Wanted::Current, &mut None).await
    }

    /// The table or view that is meant, with the metastore's own spelling of its schema and its name.
    async fn alike(&self, schema: &str, name: &str) -> Result<Option<(Kind, String, String)>> {
        let (schema, tables) = self.list(schema).await?;
        Ok(self.meant_in(&schema, name, &tables).await?.map(|(kind, name)| (kind, schema, name)))
    }

    /// Among these tables and the schema's views. If a table and a view fit equally, it is the table.
    pub(crate) async fn meant_in(&self, schema: &str, name: &str, tables: &[String]) -> Result<Option<(Kind, String)>> {
        let views = self.metastore.view_names(schema).await?;
        let names = Vec::from_iter(tables.iter().cloned().chain(views).unique());
        let kind = |name: &str| if tables.iter().any(|table| table == name) { Kind::Table } else { Kind::View };
        Ok(meant(name, &names).or_else(|| meant(name, tables)).map(|name| (kind(name), name.to_owned())))
    }

    /// The schema's own spelling of its name, and its tables in order.
    async fn list(&self, schema: &str) -> Result<(String, Vec<String>)> {
        let names = self.metastore.table_names(schema).await?;
        if !names.is_empty() {
            return Ok((schema.to_owned(), names.into_iter().sorted().collect()));
        }
        Ok(match meant(schema, &self.metastore.schemas().await?).filter(|spelled| *spelled != schema) {
            Some(spelled) => {
                (spelled.to_owned(), self.metastore.table_names(spelled).await?.into_iter().sorted().collect())
            }
            None => (schema.to_owned(), names),
        })
    }

    /// An empty listing is an empty table only if its folder is known to exist.
    async fn snapshot(
        &self,
        schema: &str,
        name: &str,
        exists: bool,
        wanted: Wanted,
        location: &mut Option<Location>,
    ) -> Result<Option<Arc<dyn Snapshot>>> {
        let look = |key: &(String, String)| {
            let (metastore, (schema, name)) = (self.metastore.clone(), key.clone());
            async move { metastore.load(&schema, &name).await }
        };
        let definition = self.definitions.get((schema.to_owned(), name.to_owned()), look).await?;
        *location = definition.as_ref().and_then(Definition::location);
        let Some(definition) = definition else { return Ok(None) };
        let snapshot = self.readers.pin(definition, exists, wanted).await?;
        // An earlier snapshot can be named, and the history shows them.
        if let (Some(snapshot), Some(Location::Folder(folder))) = (&snapshot, location)
            && wanted != Wanted::History
        {
            self.uncommitted.check(folder, snapshot.as_ref()).await?;
        }
        Ok(snapshot)
    }
}

struct Entry {
    catalog: Catalog,
    schema: String,
    name: String,
}

#[async_trait]
impl Origin for Entry {
    async fn is_current(&self, snapshot: &Arc<dyn Snapshot>) -> bool {
        matches!(self.catalog.find(&self.schema, &self.name).await, Ok(Some(current)) if Arc::ptr_eq(&current, snapshot))
    }
}

/// `wanted` itself, or else the only one of `names` that differs from it in nothing but case.
pub(crate) fn meant<'a>(wanted: &str, names: &'a [String]) -> Option<&'a str> {
    let alike = names.iter().filter(|name| name.to_lowercase() == wanted.to_lowercase());
    names.iter().find(|name| *name == wanted).or(alike.exactly_one().ok()).map(String::as_str)
}
