//! Tables about tables. Each is a few literal rows, made when a query names it.

mod information_schema;
mod jdbc;

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::FieldRef;
use datafusion::catalog::{MemTable, TableProvider};
use datafusion::common::{DataFusionError, ResolvedTableReference, Result};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use futures::{StreamExt, stream};
use holdfast_protocol::{Column, QueryError};

use crate::{CATALOG, Tables, classify};

pub const INFORMATION_SCHEMA: &str = "information_schema";
const SYSTEM_CATALOG: &str = "system";
const CONCURRENT_PINS: usize = 16;

pub async fn table(
    name: &ResolvedTableReference,
    tables: &dyn Tables,
) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
    let rows = match (&*name.catalog, &*name.schema) {
        (CATALOG, INFORMATION_SCHEMA) => information_schema::rows(&name.table, tables).await?,
        (SYSTEM_CATALOG, "jdbc") => jdbc::rows(&name.table, tables).await?,
        // SQLAlchemy cannot reflect a table without it.
        (SYSTEM_CATALOG, "metadata") if &*name.table == "table_comments" => {
            Some(Rows::<()>::of(&[]).blank(&["catalog_name", "schema_name", "table_name", "comment"]).finish())
        }
        (SYSTEM_CATALOG, "runtime") => tables.runtime_table(&name.table).await?,
        _ => None,
    };
    rows.map(|rows| provider(rows).map_err(|error| classify(&error))).transpose()
}

/// The answer to `DESCRIBE`.
pub fn describe(columns: &[Column]) -> Result<LogicalPlan> {
    let rows = Rows::of(columns)
        .text("column_name", |column| &column.name)
        .text("data_type", |column| &column.sql_type)
        .text("is_nullable", |_| yes_or_no(true))
        .finish();
    LogicalPlanBuilder::scan("description", provider_as_source(provider(rows)?), None)?.build()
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
    field: FieldRef,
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
        let fields = stored.fields().iter().cloned().zip(1..);
        columns.extend(fields.map(|(field, position)| TableColumn {
            schema: schema.clone(),
            table: table.clone(),
            position,
            field,
        }));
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
        let values = StringArray::from_iter_values(self.items.iter().map(value));
        self.with(name, Arc::new(values))
    }

    fn number(self, name: &'static str, value: impl Fn(&T) -> Option<i64>) -> Self {
        let values = Int64Array::from_iter(self.items.iter().map(value));
        self.with(name, Arc::new(values))
    }

    /// Text columns that clients expect, and that we have nothing to put in.
    fn blank(self, names: &[&'static str]) -> Self {
        let nulls: ArrayRef = Arc::new(StringArray::new_null(self.items.len()));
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
