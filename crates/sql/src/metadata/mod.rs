//! Tables about tables. Each is a few literal rows, made when a query names it.

mod functions;
mod information_schema;
mod jdbc;

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use datafusion::catalog::{MemTable, TableProvider};
use datafusion::common::{DataFusionError, ResolvedTableReference, Result};
pub use functions::function_reference;
use futures::{StreamExt, stream};
use holdfast_functions::Type;
use holdfast_protocol::{ErrorCode, QueryError};

use crate::suggest::did_you_mean;
use crate::{CATALOG, Tables, classify};

pub const INFORMATION_SCHEMA: &str = "information_schema";
const SYSTEM_CATALOG: &str = "system";
const CATALOGS: [&str; 2] = [CATALOG, SYSTEM_CATALOG];
/// The schemas of the catalog `system`, each with its tables.
const SYSTEM_TABLES: [(&str, &str); 3] = [
    (
        "jdbc",
        "attributes catalogs columns procedure_columns procedures pseudo_columns schemas super_tables super_types table_types tables types udts",
    ),
    ("metadata", "catalogs functions materialized_views table_comments"),
    ("runtime", "nodes queries"),
];
const CONCURRENT_PINS: usize = 16;

pub async fn table(
    name: &ResolvedTableReference,
    tables: &dyn Tables,
) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
    let rows = match (&*name.catalog, &*name.schema) {
        (CATALOG, INFORMATION_SCHEMA) => information_schema::rows(CATALOG, &name.table, tables).await?,
        (SYSTEM_CATALOG, INFORMATION_SCHEMA) => {
            information_schema::rows(SYSTEM_CATALOG, &name.table, &SystemTables(tables)).await?
        }
        (SYSTEM_CATALOG, "jdbc") => jdbc::rows(&name.table, tables).await?,
        (SYSTEM_CATALOG, "metadata") => system_metadata(&name.table),
        (SYSTEM_CATALOG, "runtime") => tables.runtime_table(&name.table).await?,
        _ => None,
    };
    rows.map(|rows| provider(rows).map_err(|error| classify(&error))).transpose()
}

fn system_metadata(table: &str) -> Option<RecordBatch> {
    let empty = |columns: &'static str| Rows::<()>::of(&[]).blank(&columns.split(' ').collect::<Vec<_>>()).finish();
    Some(match table {
        "catalogs" => Rows::of(&CATALOGS)
            .text("catalog_name", |name| name)
            .text("connector_id", |name| name)
            .text("connector_name", |name| name)
            .finish(),
        "functions" => functions::rows(),
        // SQLAlchemy and dbt cannot look at a table without these.
        "table_comments" => empty("catalog_name schema_name table_name comment"),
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
    async fn schemas(&self) -> Result<Vec<String>, QueryError> {
        Ok(SYSTEM_TABLES.map(|(schema, _)| schema.to_owned()).into())
    }

    async fn table_names(&self, schema: &str) -> Result<Vec<String>, QueryError> {
        let names = SYSTEM_TABLES.iter().filter(|(other, _)| *other == schema).flat_map(|(_, names)| names.split(' '));
        Ok(names.map(str::to_owned).collect())
    }

    async fn pin(&self, schema: &str, name: &str) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
        let name = ResolvedTableReference { catalog: SYSTEM_CATALOG.into(), schema: schema.into(), table: name.into() };
        table(&name, self.0).await
    }
}

/// Fails unless the catalog has the schema.
pub async fn check_schema(catalog: &str, schema: &str, tables: &dyn Tables) -> Result<(), QueryError> {
    let missing = |kind: &str, name: &str, known: Vec<&str>| {
        let message = format!("{kind} '{name:.100}' does not exist{}", did_you_mean(name, known.into_iter()));
        Err(QueryError::new(ErrorCode::SchemaNotFound, message))
    };
    let schemas = match catalog {
        CATALOG | SYSTEM_CATALOG if schema == INFORMATION_SCHEMA => return Ok(()),
        CATALOG => tables.schemas().await?,
        SYSTEM_CATALOG => SystemTables(tables).schemas().await?,
        _ => return missing("catalog", catalog, CATALOGS.into()),
    };
    if schemas.iter().any(|known| known.to_lowercase() == schema) {
        return Ok(());
    }
    missing("schema", schema, schemas.iter().map(String::as_str).collect())
}

fn provider(rows: RecordBatch) -> Result<Arc<dyn TableProvider>, DataFusionError> {
    Ok(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]])?))
}

fn yes_or_no(answer: bool) -> &'static str {
    if answer { "YES" } else { "NO" }
}

/// With the one that describes the others.
async fn all_schemas(tables: &dyn Tables) -> Result<Vec<String>, QueryError> {
    Ok(tables.schemas().await?.into_iter().chain([INFORMATION_SCHEMA.to_owned()]).collect())
}

/// Each with its schema first.
async fn all_tables(tables: &dyn Tables) -> Result<Vec<(String, String)>, QueryError> {
    let mut all = Vec::new();
    for schema in tables.schemas().await? {
        all.extend(tables.table_names(&schema).await?.into_iter().map(|name| (schema.clone(), name)));
    }
    Ok(all)
}

struct TableColumn {
    schema: String,
    table: String,
    /// Counts from 1.
    position: i64,
    name: String,
    ty: Type,
    is_nullable: bool,
}

/// Leaves out tables that can never be read, so that one corrupt table does not hide the others.
async fn all_columns(tables: &dyn Tables) -> Result<Vec<TableColumn>, QueryError> {
    let pins = all_tables(tables)
        .await?
        .into_iter()
        .map(|(schema, name)| async move { (tables.pin(&schema, &name).await, schema, name) });
    let mut columns = Vec::new();
    for (pinned, schema, table) in stream::iter(pins).buffered(CONCURRENT_PINS).collect::<Vec<_>>().await {
        let stored = match pinned {
            Ok(Some(provider)) => provider.schema(),
            Err(error) if error.code.retryable() => return Err(error),
            Ok(None) | Err(_) => continue,
        };
        for (field, position) in stored.fields().iter().zip(1..) {
            let (schema, table, name) = (schema.clone(), table.clone(), field.name().to_lowercase());
            let ty = Type::from_arrow(field.data_type()).unwrap_or(Type::Unknown);
            columns.push(TableColumn { schema, table, position, name, ty, is_nullable: field.is_nullable() });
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
