//! The standard's `information_schema`.

use arrow::array::RecordBatch;
use holdfast_connector::Kind;
use holdfast_protocol::QueryError;

use super::{INFORMATION_SCHEMA, Rows, all_columns, all_schemas, all_tables, all_views, yes_or_no};
use crate::Tables;

const OWN_TABLES: [&str; 5] = ["columns", "schemata", "table_privileges", "tables", "views"];

pub async fn rows(catalog: &str, table: &str, tables: &dyn Tables) -> Result<Option<RecordBatch>, QueryError> {
    Ok(Some(match table {
        "schemata" => Rows::of(&all_schemas(&[catalog], tables).await?)
            .text("catalog_name", |_| catalog)
            .text("schema_name", |(_, name)| name)
            .finish(),
        "tables" => {
            let names = all_tables(&[catalog], tables).await?;
            let stored = names.iter().map(|(name, kind)| {
                (name.schema.as_str(), name.table.as_str(), if *kind == Kind::View { "VIEW" } else { "BASE TABLE" })
            });
            let all: Vec<_> = stored.chain(OWN_TABLES.map(|name| (INFORMATION_SCHEMA, name, "BASE TABLE"))).collect();
            Rows::of(&all)
                .text("table_catalog", |_| catalog)
                .text("table_schema", |(schema, _, _)| schema)
                .text("table_name", |(_, name, _)| name)
                .text("table_type", |(_, _, kind)| kind)
                .finish()
        }
        "columns" => Rows::of(&all_columns(&[catalog], tables).await?)
            .text("table_catalog", |_| catalog)
            .text("table_schema", |column| &column.table.schema)
            .text("table_name", |column| &column.table.table)
            .text("column_name", |column| &column.name)
            .number("ordinal_position", |column| Some(column.position))
            .blank(&["column_default"])
            .text("is_nullable", |column| yes_or_no(column.is_nullable))
            .text("data_type", |column| column.ty.to_string())
            .optional_text("comment", |column| column.comment.as_deref())
            .finish(),
        "table_privileges" => {
            let names = all_tables(&[catalog], tables).await?;
            let all = names.iter().flat_map(|(name, _)| tables.privileges(name).into_iter().map(move |it| (name, it)));
            Rows::of(&Vec::from_iter(all))
                .blank(&["grantor", "grantor_type"])
                .text("grantee", |(_, (user, _))| user)
                .text("grantee_type", |_| "USER")
                .text("table_catalog", |_| catalog)
                .text("table_schema", |(name, _)| &name.schema)
                .text("table_name", |(name, _)| &name.table)
                .text("privilege_type", |(_, (_, privilege))| privilege)
                .text("is_grantable", |_| "NO")
                .blank(&["with_hierarchy"])
                .finish()
        }
        "views" => Rows::of(&all_views(catalog, tables).await?)
            .text("table_catalog", |_| catalog)
            .text("table_schema", |(name, _)| &name.schema)
            .text("table_name", |(name, _)| &name.table)
            .text("view_definition", |(_, view)| &view.sql)
            .finish(),
        _ => return Ok(None),
    }))
}
