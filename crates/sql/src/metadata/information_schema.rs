//! The standard's `information_schema`.

use arrow::array::RecordBatch;
use holdfast_protocol::QueryError;

use super::{INFORMATION_SCHEMA, Rows, all_columns, all_schemas, all_tables, yes_or_no};
use crate::{CATALOG, Tables, type_name};

const OWN_TABLES: [&str; 4] = ["columns", "schemata", "tables", "views"];

pub async fn rows(table: &str, tables: &dyn Tables) -> Result<Option<RecordBatch>, QueryError> {
    Ok(Some(match table {
        "schemata" => Rows::of(&all_schemas(tables).await?)
            .text("catalog_name", |_| CATALOG)
            .text("schema_name", |name| name)
            .finish(),
        "tables" => {
            let names = all_tables(tables).await?;
            let stored = names.iter().map(|(schema, name)| (schema.as_str(), name.as_str(), "BASE TABLE"));
            let all: Vec<_> = stored.chain(OWN_TABLES.map(|name| (INFORMATION_SCHEMA, name, "SYSTEM TABLE"))).collect();
            Rows::of(&all)
                .text("table_catalog", |_| CATALOG)
                .text("table_schema", |(schema, _, _)| schema)
                .text("table_name", |(_, name, _)| name)
                .text("table_type", |(_, _, kind)| kind)
                .finish()
        }
        "columns" => Rows::of(&all_columns(tables).await?)
            .text("table_catalog", |_| CATALOG)
            .text("table_schema", |column| &column.schema)
            .text("table_name", |column| &column.table)
            .text("column_name", |column| column.field.name())
            .number("ordinal_position", |column| Some(column.position))
            .blank(&["column_default"])
            .text("is_nullable", |column| yes_or_no(column.field.is_nullable()))
            .text("data_type", |column| type_name(column.field.data_type()))
            .blank(&["comment"])
            .finish(),
        "views" => {
            Rows::<()>::of(&[]).blank(&["table_catalog", "table_schema", "table_name", "view_definition"]).finish()
        }
        _ => return Ok(None),
    }))
}
