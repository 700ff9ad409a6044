//! Tables about tables. Each is a few literal rows, made when a query names it.

mod functions;
mod history;
mod information_schema;
mod jdbc;
mod listing;

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use datafusion::catalog::{MemTable, TableProvider};
use datafusion::common::{DataFusionError, Result};
pub use functions::function_reference;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
pub use history::{expand_history, is_history};
use holdfast_connector::{Kind, SYSTEM_CATALOG, Selection, TableName, View, comment_of, declaration_of};
use holdfast_functions::Type;
use holdfast_protocol::{ErrorCode, QueryError};
use itertools::Itertools;
use listing::Listing;
pub use listing::{Demand, demands};

use crate::suggest::did_you_mean;
use crate::{CatalogEntry, Definer, MemoryTables, Tables, classify};

pub const INFORMATION_SCHEMA: &str = "information_schema";
/// The schemas of the catalog `system`, each with its tables.
const SYSTEM_TABLES: [(&str, &str); 3] = [
    (
        "jdbc",
        "attributes catalogs columns procedure_columns procedures pseudo_columns schemas super_tables super_types table_types tables types udts",
    ),
    ("metadata", "catalogs functions materialized_views table_comments"),
    ("runtime", "history nodes queries"),
];
const CONCURRENT_LISTINGS: usize = 8;
const CONCURRENT_PINS: usize = 16;

/// `definer` is that of the view within which it is named.
pub async fn table(
    name: &TableName,
    tables: &dyn Tables,
    definer: Option<&Definer>,
) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
    if check_catalog(&name.catalog, tables).is_err() {
        return Ok(None);
    }
    if let Some(empty) = listed_rows(name, &MemoryTables::default()).await? {
        return Ok(Some(Arc::new(Listing::new(name, definer, empty.schema()))));
    }
    if is_history(name) {
        return Ok(tables.history_view().map(|view| Arc::new(view) as _));
    }
    let rows = match (&*name.catalog, &*name.schema) {
        (SYSTEM_CATALOG, "metadata") => system_metadata(&name.table, tables),
        (SYSTEM_CATALOG, "runtime") => tables.runtime_table(&name.table).await?,
        _ => None,
    };
    rows.map(|rows| provider(rows).map_err(|error| classify(&error))).transpose()
}

/// `None` if the table is none of those that ask the catalogs.
async fn listed_rows(name: &TableName, tables: &dyn Tables) -> Result<Option<RecordBatch>, QueryError> {
    match (&*name.catalog, &*name.schema, &*name.table) {
        (SYSTEM_CATALOG, INFORMATION_SCHEMA, table) => {
            information_schema::rows(SYSTEM_CATALOG, table, &SystemTables(tables)).await
        }
        (catalog, INFORMATION_SCHEMA, table) => information_schema::rows(catalog, table, tables).await,
        (SYSTEM_CATALOG, "jdbc", table) => jdbc::rows(table, tables).await,
        (SYSTEM_CATALOG, "metadata", "table_comments") => table_comments(tables).await.map(Some),
        _ => Ok(None),
    }
}

async fn table_comments(tables: &dyn Tables) -> Result<RecordBatch, QueryError> {
    let catalogs = tables.catalogs();
    let names = all_tables(&catalogs.iter().map(|it| it.name.as_str()).collect_vec(), tables).await?;
    let pinned = pin_all(names.into_iter().map(|(name, _)| name).collect(), tables).await?;
    Ok(Rows::of(&pinned)
        .text("catalog_name", |(name, _)| &name.catalog)
        .text("schema_name", |(name, _)| &name.schema)
        .text("table_name", |(name, _)| &name.table)
        .optional_text("comment", |(_, provider)| comment_of(provider.as_ref()))
        .finish())
}

fn system_metadata(table: &str, tables: &dyn Tables) -> Option<RecordBatch> {
    let empty = |columns: &'static str| Rows::<()>::of(&[]).blank(&columns.split(' ').collect::<Vec<_>>()).finish();
    Some(match table {
        "catalogs" => Rows::of(&all_catalogs(tables))
            .text("catalog_name", |catalog| &catalog.name)
            .text("connector_id", |catalog| &catalog.name)
            .text("connector_name", |catalog| catalog.kind)
            .finish(),
        "functions" => functions::rows(),
        // dbt cannot look at a table without it.
        "materialized_views" => empty(
            "catalog_name schema_name name storage_catalog storage_schema storage_table freshness last_fresh_time comment definition",
        ),
        _ => return None,
    })
}

/// The catalog `system`, for its own `information_schema`.
struct SystemTables<'a>(&'a dyn Tables);

#[async_trait::async_trait]
impl Tables for SystemTables<'_> {
    fn catalogs(&self) -> Vec<CatalogEntry> {
        vec![CatalogEntry { name: SYSTEM_CATALOG.to_owned(), kind: SYSTEM_CATALOG }]
    }

    async fn schemas(&self, _: &str) -> Result<Vec<String>, QueryError> {
        Ok(SYSTEM_TABLES.map(|(schema, _)| schema.to_owned()).into())
    }

    async fn table_names(&self, _: &str, schema: &str) -> Result<Vec<String>, QueryError> {
        let names = SYSTEM_TABLES.iter().filter(|(other, _)| *other == schema).flat_map(|(_, names)| names.split(' '));
        Ok(names.map(str::to_owned).collect())
    }

    async fn pin(&self, name: &TableName, _: &Selection) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
        table(name, self.0, None).await
    }
}

/// With `system`, in order.
fn all_catalogs(tables: &dyn Tables) -> Vec<CatalogEntry> {
    let all = tables.catalogs().into_iter().chain(SystemTables(tables).catalogs());
    all.sorted_by(|a, b| a.name.cmp(&b.name)).collect()
}

pub fn check_catalog(catalog: &str, tables: &dyn Tables) -> Result<(), QueryError> {
    check_name("catalog", catalog, &all_catalogs(tables).into_iter().map(|known| known.name).collect_vec())
}

/// Fails unless the catalog has the schema.
pub async fn check_schema(catalog: &str, schema: &str, tables: &dyn Tables) -> Result<(), QueryError> {
    check_catalog(catalog, tables)?;
    match catalog {
        _ if schema == INFORMATION_SCHEMA => Ok(()),
        SYSTEM_CATALOG => check_name("schema", schema, &SystemTables(tables).schemas(catalog).await?),
        _ => check_name("schema", schema, &tables.schemas(catalog).await?),
    }
}

fn check_name(kind: &str, name: &str, known: &[String]) -> Result<(), QueryError> {
    if known.iter().any(|known| known.to_lowercase() == name) {
        return Ok(());
    }
    let message =
        format!("{kind} '{name:.100}' does not exist{}", did_you_mean(name, known.iter().map(String::as_str)));
    Err(QueryError::new(ErrorCode::SchemaNotFound, message))
}

fn provider(rows: RecordBatch) -> Result<Arc<dyn TableProvider>, DataFusionError> {
    Ok(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]])?))
}

fn yes_or_no(answer: bool) -> &'static str {
    if answer { "YES" } else { "NO" }
}

/// Each with its catalog first, and with the one that describes the others.
async fn all_schemas(catalogs: &[&str], tables: &dyn Tables) -> Result<Vec<(String, String)>, QueryError> {
    let mut all = Vec::new();
    for catalog in catalogs {
        let schemas = tables.schemas(catalog).await?.into_iter().chain([INFORMATION_SCHEMA.to_owned()]);
        all.extend(schemas.map(|schema| ((*catalog).to_owned(), schema.to_lowercase())).unique());
    }
    Ok(all)
}

/// With the views.
async fn all_tables(catalogs: &[&str], tables: &dyn Tables) -> Result<Vec<(TableName, Kind)>, QueryError> {
    let schemas = all_schemas(catalogs, tables).await?.into_iter().filter(|(_, schema)| schema != INFORMATION_SCHEMA);
    let listings = schemas.map(|(catalog, schema)| tables_of(catalog, schema, tables)).collect_vec();
    stream::iter(listings).buffered(CONCURRENT_LISTINGS).try_concat().await
}

async fn tables_of(catalog: String, schema: String, tables: &dyn Tables) -> Result<Vec<(TableName, Kind)>, QueryError> {
    let (stored, views) = try_join(tables.table_names(&catalog, &schema), tables.view_names(&catalog, &schema)).await?;
    // Some metastores count their views among their tables.
    let names = views.iter().map(|name| (name, Kind::View)).chain(stored.iter().map(|name| (name, Kind::Table)));
    let names = names.map(|(name, kind)| (TableName::new(&catalog, &schema, &name.to_lowercase()), kind));
    Ok(names.unique_by(|(name, _)| name.clone()).sorted_by(|(a, _), (b, _)| a.cmp(b)).collect())
}

/// Leaves out tables that can never be read, so that one corrupt or denied table does not hide the others.
async fn pin_all(
    names: Vec<TableName>,
    tables: &dyn Tables,
) -> Result<Vec<(TableName, Arc<dyn TableProvider>)>, QueryError> {
    let pins = names.into_iter().map(|name| async move {
        match tables.pin(&name, &Selection::Current).await {
            Err(error) if error.code.retryable() || error.is_of_credentials() => Err(error),
            pinned => Ok(Vec::from_iter(pinned.ok().flatten().map(|provider| (name, provider)))),
        }
    });
    stream::iter(pins.collect_vec()).buffered(CONCURRENT_PINS).try_concat().await
}

/// Leaves out those that the user cannot read whole.
async fn all_views(catalog: &str, tables: &dyn Tables) -> Result<Vec<(TableName, View)>, QueryError> {
    let names = all_tables(&[catalog], tables).await?.into_iter().filter(|(_, kind)| *kind == Kind::View);
    let pinned = pin_all(names.map(|(name, _)| name).collect(), tables).await?;
    let views =
        pinned.into_iter().filter_map(|(name, provider)| Some((name, provider.downcast_ref::<View>()?.clone())));
    let views = views.filter(|(name, _)| tables.policy(name, &[]).is_none());
    Ok(views
        .filter(|(name, view)| view.columns.iter().all(|(column, _)| tables.shows_column(name, &column.to_lowercase())))
        .collect())
}

struct TableColumn {
    table: TableName,
    /// Counts from 1.
    position: i64,
    name: String,
    ty: Type,
    is_nullable: bool,
    comment: Option<String>,
}

async fn all_columns(catalogs: &[&str], tables: &dyn Tables) -> Result<Vec<TableColumn>, QueryError> {
    let names = all_tables(catalogs, tables).await?.into_iter().map(|(name, _)| name).collect();
    let mut columns = Vec::new();
    for (table, provider) in pin_all(names, tables).await? {
        let (stored, declaration) = (provider.schema(), declaration_of(provider.as_ref()));
        let is_shown = |name: &str| table.catalog == SYSTEM_CATALOG || tables.shows_column(&table, name);
        for (field, position) in stored.fields().iter().filter(|field| is_shown(field.name())).zip(1..) {
            let (table, name) = (table.clone(), field.name().to_lowercase());
            let ty = Type::from_arrow(field.data_type()).unwrap_or(Type::Unknown);
            let comment = declaration.as_ref().and_then(|it| it.columns.get(&name)?.comment.clone());
            columns.push(TableColumn { table, position, name, ty, is_nullable: field.is_nullable(), comment });
        }
    }
    Ok(columns)
}

/// Builds a batch with one row for each item, a column at a time.
struct Rows<'a, T> {
    items: &'a [T],
    columns: Vec<(&'static str, ArrayRef, bool)>,
}

impl<'a, T> Rows<'a, T> {
    fn of(items: &'a [T]) -> Self {
        Self { items, columns: Vec::new() }
    }

    fn text<S: AsRef<str>>(self, name: &'static str, value: impl Fn(&'a T) -> S) -> Self {
        let values = StringViewArray::from_iter_values(self.items.iter().map(value));
        self.with(name, Arc::new(values))
    }

    fn optional_text(self, name: &'static str, value: impl Fn(&'a T) -> Option<&'a str>) -> Self {
        let values = StringViewArray::from_iter(self.items.iter().map(value));
        self.with(name, Arc::new(values))
    }

    fn number(self, name: &'static str, value: impl Fn(&T) -> Option<i64>) -> Self {
        let values = Int64Array::from_iter(self.items.iter().map(value));
        self.with(name, Arc::new(values))
    }

    /// Text columns that clients expect, and that we have nothing to put in.
    fn blank(self, names: &[&'static str]) -> Self {
        let nulls: ArrayRef = Arc::new(StringViewArray::new_null(self.items.len()));
        names.iter().fold(self, |rows, name| rows.with(name, Arc::clone(&nulls)))
    }

    fn with(mut self, name: &'static str, values: ArrayRef) -> Self {
        self.columns.push((name, values, true));
        self
    }

    fn finish(self) -> RecordBatch {
        RecordBatch::try_from_iter_with_nullable(self.columns).expect("every column has one value for each item")
    }
}
