//! The query that each `SHOW` stands for, with Trino's names for its columns.

use holdfast_functions::Context;
use holdfast_protocol::QueryError;
use itertools::Itertools;

use super::needs_session;
use crate::syntax::ast::{LikePattern, Name, Show};

pub fn query(what: &Show, like: Option<&LikePattern>, context: &Context) -> Result<String, QueryError> {
    let (columns, source, key) = match what {
        Show::Catalogs => (r#"table_cat AS "Catalog""#, "system.jdbc.catalogs WHERE true".to_owned(), "table_cat"),
        Show::Schemas(catalog) => {
            let catalog = quote_name(catalog.as_ref().map_or(&context.catalog, |name| &name.name));
            (r#"schema_name AS "Schema""#, format!("{catalog}.information_schema.schemata WHERE true"), "schema_name")
        }
        Show::Tables(schema) => {
            let mut parts = schema.iter().flat_map(|name| &name.0).rev().map(|part| &part.name);
            let (schema, catalog) = (parts.next().unwrap_or(&context.schema), parts.next().unwrap_or(&context.catalog));
            let source =
                format!("{}.information_schema.tables WHERE table_schema = {}", quote_name(catalog), quote(schema));
            (r#"table_name AS "Table""#, source, "table_name")
        }
        Show::Functions => ("*", "system.metadata.functions WHERE true".to_owned(), r#""Function""#),
        Show::Columns(table) | Show::CreateTable(table) => return Ok(format!("SELECT * FROM {}", quote_table(table))),
        Show::Session => return Err(needs_session()),
    };
    Ok(format!("SELECT {columns} FROM {source} AND {} ORDER BY {key}", matches(key, like)))
}

fn matches(column: &str, like: Option<&LikePattern>) -> String {
    match like {
        None => "true".to_owned(),
        Some(LikePattern { pattern, escape: None }) => format!("{column} LIKE {}", quote(pattern)),
        Some(LikePattern { pattern, escape: Some(escape) }) => {
            format!("{column} LIKE {} ESCAPE {}", quote(pattern), quote(escape))
        }
    }
}

fn quote(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn quote_table(table: &Name) -> String {
    table.0.iter().map(|part| quote_name(&part.text)).join(".")
}
