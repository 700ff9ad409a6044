//! Finds the tables that a query names, and pins their snapshots.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::catalog::TableProvider;
use futures::future::try_join_all;
use holdfast_catalog::{MetadataTable, SYSTEM_CATALOG, Selection, TableName};
use holdfast_functions::Context;
use holdfast_protocol::{ErrorCode, QueryError};
use itertools::Itertools;

use crate::bind::{Mention, PinnedTable, PinnedTables};
use crate::metadata::{self, INFORMATION_SCHEMA};
use crate::suggest::did_you_mean;
use crate::syntax::SqlError;
use crate::syntax::ast::Name;
use crate::{CATALOG, Tables};

const SCHEMAS_SUGGESTED: usize = 5;

/// Each table is pinned once, however often and in whichever way it is named.
pub async fn pin(
    mentions: Vec<Mention>,
    tables: &dyn Tables,
    context: &Context,
    sql: &str,
) -> Result<PinnedTables, QueryError> {
    let wanted: Vec<_> = mentions.iter().map(|it| wanted(it, context).map_err(|it| it.render(sql))).try_collect()?;
    let distinct = wanted.iter().unique().collect_vec();
    let found = try_join_all(distinct.iter().map(|(name, selection)| find(name, selection, tables)).collect_vec());
    let found: HashMap<_, _> = distinct.iter().copied().zip(found.await?).collect();
    let mut pinned = PinnedTables::new();
    for (mention, wanted @ (name, _)) in mentions.into_iter().zip(&wanted) {
        let Some(provider) = found[wanted].clone() else {
            let message = not_found(name, tables).await?;
            return Err(SqlError::new(ErrorCode::TableNotFound, mention.name.span(), message).render(sql));
        };
        let path = [&name.catalog, &name.schema, &mention.name.last().name].map(String::clone).into();
        let columns = provider.schema().fields().iter().map(|field| field.name().to_lowercase()).collect_vec();
        let denied = columns.into_iter().filter(|it| !is_own(name) && !tables.shows_column(name, it)).collect();
        pinned.insert(mention, PinnedTable { path, provider, denied });
    }
    Ok(pinned)
}

fn wanted(mention: &Mention, context: &Context) -> Result<(TableName, Selection), SqlError> {
    let name = resolve(&mention.name, context)?;
    let span = mention.name.span();
    Ok(match (MetadataTable::split(&name.table), &mention.as_of) {
        (None, None) => (name, Selection::Current),
        (Some((table, kind)), None) => (TableName::new(&name.catalog, &name.schema, table), Selection::Metadata(kind)),
        (None, Some(as_of)) if !is_own(&name) => (name, Selection::AsOf(as_of.clone())),
        (_, Some(_)) => return Err(SqlError::not_supported(span, "time travel in a table about tables")),
    })
}

pub fn resolve(name: &Name, context: &Context) -> Result<TableName, SqlError> {
    let (catalog, schema, table) = match &name.0[..] {
        [table] => (&context.catalog, &context.schema, table),
        [schema, table] => (&context.catalog, &schema.name, table),
        [catalog, schema, table] => (&catalog.name, &schema.name, table),
        _ => return Err(SqlError::syntax(name.span(), "a table's name has at most a catalog and a schema before it")),
    };
    Ok(TableName::new(catalog, schema, &table.name))
}

/// Whether it is the engine that makes up the table's rows.
fn is_own(name: &TableName) -> bool {
    name.catalog == SYSTEM_CATALOG || name.schema == INFORMATION_SCHEMA
}

async fn find(
    name: &TableName,
    selection: &Selection,
    tables: &dyn Tables,
) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
    match selection {
        _ if !is_own(name) => tables.pin(name, selection).await,
        Selection::Current => metadata::table(name, tables).await,
        _ => Ok(None),
    }
}

async fn not_found(name: &TableName, tables: &dyn Tables) -> Result<String, QueryError> {
    let TableName { catalog, schema, table } = name;
    if let Err(missing) = metadata::check_catalog(catalog, tables) {
        return Ok(format!("table '{name}' does not exist: {}", missing.message));
    }
    if is_own(name) {
        return Ok(format!("table '{name}' does not exist"));
    }
    let schemas = tables.schemas(catalog).await?;
    if !schemas.iter().any(|known| known.to_lowercase() == *schema) {
        let places = schemas.iter().take(SCHEMAS_SUGGESTED).map(|schema| format!("{catalog}.{schema}")).join(", ");
        let hint =
            if places.is_empty() { format!("{catalog} has no schemas") } else { format!("tables are in {places}") };
        return Ok(format!("table '{name}' does not exist; {hint}"));
    }
    let known = tables.table_names(catalog, schema).await?;
    let hint = did_you_mean(table, known.iter().map(String::as_str));
    Ok(match catalog.as_str() {
        CATALOG if known.is_empty() => {
            format!("table '{table}' does not exist, nor any other; a table is a folder below --tables")
        }
        CATALOG => format!("table '{table}' does not exist{hint}"),
        _ => format!("table '{name}' does not exist{hint}"),
    })
}
