//! Finds the tables that a query names, and pins their snapshots.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::common::ResolvedTableReference;
use futures::future::try_join_all;
use holdfast_functions::Context;
use holdfast_protocol::{ErrorCode, QueryError};
use itertools::Itertools;

use crate::bind::{PinnedTable, PinnedTables};
use crate::suggest::did_you_mean;
use crate::syntax::SqlError;
use crate::syntax::ast::Name;
use crate::{CATALOG, Tables, metadata};

/// Each table is pinned once, however often and in whichever way it is named.
pub async fn pin(
    names: Vec<Name>,
    tables: &dyn Tables,
    context: &Context,
    sql: &str,
) -> Result<PinnedTables, QueryError> {
    let paths: Vec<_> = names.iter().map(|name| resolve(name, context).map_err(|it| it.render(sql))).try_collect()?;
    let distinct = paths.iter().unique().collect_vec();
    let found = try_join_all(distinct.iter().map(|path| find(path, tables)).collect_vec()).await?;
    let found: HashMap<_, _> = distinct.into_iter().zip(found).collect();
    let mut pinned = PinnedTables::new();
    for (name, path) in names.into_iter().zip(&paths) {
        let Some(provider) = found[path].clone() else {
            let message = not_found(path, tables).await?;
            return Err(SqlError::new(ErrorCode::TableNotFound, name.span(), message).render(sql));
        };
        let path = [&path.catalog, &path.schema, &path.table].map(ToString::to_string).into();
        pinned.insert(name, PinnedTable { path, provider });
    }
    Ok(pinned)
}

fn resolve(name: &Name, context: &Context) -> Result<ResolvedTableReference, SqlError> {
    let (catalog, schema, table) = match &name.0[..] {
        [table] => (&context.catalog, &context.schema, table),
        [schema, table] => (&context.catalog, &schema.name, table),
        [catalog, schema, table] => (&catalog.name, &schema.name, table),
        _ => return Err(SqlError::syntax(name.span(), "a table's name has at most a catalog and a schema before it")),
    };
    let [catalog, schema, table] = [catalog, schema, &table.name].map(|part| Arc::from(part.as_str()));
    Ok(ResolvedTableReference { catalog, schema, table })
}

async fn find(
    name: &ResolvedTableReference,
    tables: &dyn Tables,
) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
    match (&*name.catalog, &*name.schema) {
        (CATALOG, schema) if schema != metadata::INFORMATION_SCHEMA => tables.pin(schema, &name.table).await,
        _ => metadata::table(name, tables).await,
    }
}

async fn not_found(name: &ResolvedTableReference, tables: &dyn Tables) -> Result<String, QueryError> {
    let schemas = tables.schemas().await?;
    if *name.catalog != *CATALOG || !schemas.iter().any(|schema| schema.eq_ignore_ascii_case(&name.schema)) {
        let places = schemas.iter().take(5).map(|schema| format!("{CATALOG}.{schema}")).join(", ");
        return Ok(format!("table '{name}' does not exist; tables are in {places}"));
    }
    let (table, known) = (&name.table, tables.table_names(&name.schema).await?);
    Ok(match known.is_empty() {
        true => format!("table '{table}' does not exist, nor any other; a table is a folder below --tables"),
        false => format!("table '{table}' does not exist{}", did_you_mean(table, known.iter().map(String::as_str))),
    })
}
