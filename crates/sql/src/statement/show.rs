//! The query that each `SHOW` stands for, with Trino's names for its columns.

use holdfast_functions::Context;
use holdfast_protocol::QueryError;
use itertools::Itertools;

use super::{Request, needs_session, resolve};
use crate::metadata::INFORMATION_SCHEMA;
use crate::syntax::ast::{LikePattern, Name, Show};
use crate::syntax::is_plain_name;

pub fn request(what: &Show, like: Option<&LikePattern>, context: &Context) -> Result<Request, QueryError> {
    let mut schema = None;
    let (columns, source, key) = match what {
        Show::Catalogs => {
            (r#"catalog_name "Catalog""#, "system.metadata.catalogs WHERE true".to_owned(), "catalog_name")
        }
        Show::Schemas(catalog) => {
            let catalog = catalog.as_ref().map_or(&context.catalog, |name| &name.name);
            schema = Some([catalog.clone(), INFORMATION_SCHEMA.to_owned()]);
            let source = format!("{}.information_schema.schemata WHERE true", quote_name(catalog));
            (r#"schema_name "Schema""#, source, "schema_name")
        }
        Show::Tables(given) => {
            let mut parts = given.iter().flat_map(|name| &name.0).rev().map(|part| &part.name);
            let (name, catalog) = (parts.next().unwrap_or(&context.schema), parts.next().unwrap_or(&context.catalog));
            schema = Some([catalog.clone(), name.clone()]);
            let tables = format!("{}.information_schema.tables", quote_name(catalog));
            (r#"table_name "Table""#, format!("{tables} WHERE lower(table_schema) = {}", quote(name)), "table_name")
        }
        Show::Functions | Show::StoredFunctions => {
            let columns = r#"name "Function", return_type "Return Type", argument_types "Argument Types",
                kind "Function Type", deterministic "Deterministic", description "Description""#;
            // All functions are built in, so no schema has any.
            (columns, format!("system.metadata.functions WHERE {}", *what == Show::Functions), "name")
        }
        _ => return Err(needs_session()),
    };
    let order = if *what == Show::Functions { "1, 2, 3" } else { "1" };
    let sql = format!("SELECT {columns} FROM {source} AND {} ORDER BY {order}", matches(key, like));
    Ok(Request { schema, ..resolve(&sql, context)? })
}

pub fn matches(column: &str, like: Option<&LikePattern>) -> String {
    match like {
        None => "true".to_owned(),
        Some(LikePattern { pattern, escape: None }) => format!("{column} LIKE {}", quote(pattern)),
        Some(LikePattern { pattern, escape: Some(escape) }) => {
            format!("{column} LIKE {} ESCAPE {}", quote(pattern), quote(escape))
        }
    }
}

pub fn quote(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// In quotes only if it needs them.
pub fn quote_name(name: &str) -> String {
    if is_plain_name(name) { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

pub fn full_name(table: &Name, context: &Context) -> String {
    let implied = [&context.catalog, &context.schema].into_iter().take(3_usize.saturating_sub(table.0.len()));
    implied.chain(table.0.iter().map(|part| &part.name)).map(|part| quote_name(part)).join(".")
}
