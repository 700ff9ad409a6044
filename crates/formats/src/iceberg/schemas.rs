//! An Iceberg table's earlier schemas, from which the lineage of its columns follows.

use holdfast_connector::lineage::{NumberedField, NumberedSchema, OldestRows, SchemaHistory};
use iceberg::spec::{NestedFieldRef, Type};

use super::sql_types::to_sql;
use super::{IcebergSnapshot, Snapshot};

impl SchemaHistory for IcebergSnapshot {
    fn schemas_after(&self, id: Option<i32>) -> Box<dyn Iterator<Item = NumberedSchema<'_>> + '_> {
        let table = &self.table.iceberg;
        let is_between = move |other| id < Some(other) && other < table.current_schema_id();
        let schemas = table.schemas().filter(move |it| is_between(it.schema_id())).chain([table.current_schema()]);
        Box::new(schemas.map(|schema| NumberedSchema {
            id: schema.schema_id(),
            fields: schema.as_struct().fields().iter().map(numbered).collect(),
        }))
    }

    fn oldest_rows(&self) -> Option<OldestRows<'_>> {
        let table = &self.table.iceberg;
        let oldest = table.ancestors(table.current_snapshot_id()?).last()?;
        let schema = table.schema_by_id(oldest.schema_id?)?;
        let name_of = Box::new(move |id| Some(schema.field_by_id(id)?.name.as_str()));
        Some(OldestRows { name_of, is_replacement: is_replacement(oldest) })
    }
}

fn numbered(field: &NestedFieldRef) -> NumberedField<'_> {
    let fields = match &*field.field_type {
        Type::Struct(row) => row.fields().iter().map(numbered).collect(),
        Type::List(list) => vec![numbered(&list.element_field)],
        Type::Map(map) => vec![numbered(&map.key_field), numbered(&map.value_field)],
        _ => Vec::new(),
    };
    NumberedField { id: field.id, name: &field.name, ty: to_sql(&field.field_type).ok(), fields }
}

/// Whether it has written all rows anew, as `CREATE OR REPLACE` does.
fn is_replacement(snapshot: &Snapshot) -> bool {
    snapshot.parent_snapshot_id.is_none()
        && snapshot.summary.get("operation").is_some_and(|operation| operation != "replace")
        && snapshot.count("total-data-files") == Some(snapshot.count("added-data-files").unwrap_or(0))
}
