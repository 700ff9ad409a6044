//! The other names of a table. Access rules go by names, so they must hear of each.

use std::collections::HashMap;

use datafusion::catalog::TableProvider;
use holdfast_connector::table::snapshot_of;
pub use holdfast_formats::Location;
pub use holdfast_metastore::places::{Alias, Matters, Place};
use holdfast_metastore::places::{all_places, on_disk};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::Result;
use itertools::Itertools;

use crate::{Catalogs, DEFAULT_SCHEMA, TableName};

/// The tables that have files in some of a table's places, as far as their catalogs can tell.
#[derive(Default)]
pub struct Sharing {
    pub aliases: Vec<Alias>,
    places: Vec<Place>,
}

impl Sharing {
    /// Whether a table in this real folder is among them too, whatever it is called by now.
    pub fn reaches(&self, folder: &Address) -> bool {
        self.places.iter().any(|place| place.may_be_part && place.overlaps(folder))
    }

    pub fn reaches_any(&self) -> bool {
        self.places.iter().any(|place| place.may_be_part)
    }
}

/// Catalogs that agree in `id` have the same tables.
#[derive(Clone, Debug)]
pub(crate) struct Source {
    pub id: String,
    /// If set, it is the catalog's default schema, and its only one.
    pub namespace: Option<String>,
}

impl Catalogs {
    /// The same name in each other catalog of the same metastore, whether or not anything has that name.
    pub fn twins(&self, name: &TableName) -> Vec<Alias> {
        let Some(own) = self.sources.get(&name.catalog) else { return Vec::new() };
        let schema = own.namespace.as_ref().unwrap_or(&name.schema);
        let others = self.sources.iter().filter(|(catalog, other)| **catalog != name.catalog && other.id == own.id);
        let twins = others.filter_map(|(catalog, other)| match &other.namespace {
            Some(only) => (only == schema).then(|| TableName::new(catalog, DEFAULT_SCHEMA, &name.table)),
            None => Some(TableName::new(catalog, schema, &name.table)),
        });
        twins.map(|name| Alias { name, is_target: false }).collect()
    }

    /// The tables that share files with the one at `location`.
    pub async fn aliases(&self, table: &TableName, location: Location, matters: Matters<'_>) -> Result<Sharing> {
        if !self.any_matters(matters) {
            return Ok(Sharing::default());
        }
        let name = table.clone();
        let find = move || all_places(&name, &location);
        let places: Vec<_> = on_disk(find).await.map_err(|error| untold(&table.catalog, error))?;
        self.sharing(places, matters).await
    }

    /// The tables from which a pinned one has imported files.
    pub async fn sources(
        &self,
        table: &TableName,
        pinned: &dyn TableProvider,
        matters: Matters<'_>,
    ) -> Result<Sharing> {
        let Some(catalog) = self.get(&table.catalog) else { return Ok(Sharing::default()) };
        let Some(snapshot) = snapshot_of(pinned) else { return Ok(Sharing::default()) };
        let imported = snapshot.outside_places(&catalog.readers.storage).await;
        let (imported, table) = (imported.map_err(QueryError::concealed)?, table.clone());
        if imported.is_empty() {
            return Ok(Sharing::default());
        }
        let place = move |address: &Address| {
            let (table, address) = (table.clone(), address.real());
            Place { table, address, is_linked: false, is_imported: true, may_be_part: true }
        };
        self.sharing(on_disk(move || Ok(imported.iter().map(place).collect())).await?, matters).await
    }

    async fn sharing(&self, places: Vec<Place>, matters: Matters<'_>) -> Result<Sharing> {
        Ok(Sharing { aliases: self.tables_at(&places, matters).await?.into_values().flatten().collect(), places })
    }

    /// The [aliases](Self::aliases) of a table that is not pinned.
    pub async fn aliases_by_name(&self, table: &TableName, matters: Matters<'_>) -> Result<Vec<Alias>> {
        let Some(catalog) = self.get(&table.catalog).filter(|_| self.any_matters(matters)) else {
            return Ok(Vec::new());
        };
        match catalog.locate(&table.schema, &table.table).await? {
            Some(location) => Ok(self.aliases(table, location, matters).await?.aliases),
            None => Ok(Vec::new()),
        }
    }

    /// For a listing, which loads no table from a server.
    pub async fn aliases_in(
        &self,
        catalog: &str,
        schema: &str,
        matters: Matters<'_>,
    ) -> Result<HashMap<TableName, Vec<Alias>>> {
        let Some(own) = self.get(catalog).filter(|_| self.any_matters(matters)) else {
            return Ok(HashMap::new());
        };
        let located = own.metastore.locations(schema).await?.into_iter();
        let located =
            located.map(|(table, location)| (TableName::new(catalog, schema, &table), location)).collect_vec();
        let find = move || located.iter().map(|(table, location)| all_places(table, location)).flatten_ok().collect();
        let places: Vec<_> = on_disk(find).await.map_err(|error| untold(catalog, error))?;
        self.tables_at(&places, matters).await
    }

    fn any_matters(&self, matters: Matters<'_>) -> bool {
        self.iter().any(|(catalog, _)| matters(&Alias::any_in(catalog, true)))
    }

    pub(crate) async fn tables_at(
        &self,
        places: &[Place],
        matters: Matters<'_>,
    ) -> Result<HashMap<TableName, Vec<Alias>>> {
        let mut found = Vec::new();
        for (name, catalog) in self.iter() {
            // Within a catalog of Iceberg tables, each has a folder to itself.
            let shared = places.iter().filter(|place| place.may_be_part || place.table.catalog != name);
            let places = shared.filter(|it| matters(&Alias::any_in(name, it.is_linked))).collect_vec();
            if !places.is_empty() {
                let tables = match &catalog.locations {
                    Some(locations) => locations.tables_at(name, &places, matters).await,
                    None => catalog.metastore.tables_at(name, &places, matters).await,
                };
                found.extend(tables.map_err(|error| untold(name, error))?);
            }
        }
        Ok(found.into_iter().map(|(place, alias)| (place.table.clone(), alias)).unique().into_group_map())
    }
}

/// The cause may name a file, and is kept for the log.
fn untold(catalog: &str, cause: QueryError) -> QueryError {
    tracing::warn!(catalog, %cause, "cannot look for the other names of a table");
    let message = format!("the rules need a table's names in the catalog {catalog}, which cannot be read");
    // It is not this user who lacks a right, and the catalog may be mended.
    QueryError::new(if cause.code.retryable() { cause.code } else { ErrorCode::CatalogUnavailable }, message)
}
