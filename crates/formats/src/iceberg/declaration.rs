//! What a `CREATE TABLE` would say of an Iceberg table, beyond the names and types of its columns.

use holdfast_connector::{Declaration, DeclaredColumn};
use iceberg::spec::{
    NestedField, NestedFieldRef, NullOrder, PartitionField, Schema, SortDirection, SortField, Transform, Type,
};

use super::TableMetadata;

pub fn of(table: &TableMetadata, schema: &Schema) -> Declaration {
    let order = table.default_sort_order();
    let column = |column: &NestedFieldRef| {
        let fields = table.default_partition_spec().fields().iter().enumerate();
        let own = fields.filter(|(_, field)| holds(column, field.source_id));
        let partition_fields = own.filter_map(|(position, field)| Some((position, spell(field, schema)?))).collect();
        let sort_key =
            order.fields.iter().position(|it| it.source_id == column.id && it.transform == Transform::Identity);
        let sort_key = sort_key.map(|position| (position, spell_sort_key(&order.fields[position], &column.name)));
        let (is_required, comment) = (column.required, column.doc.clone());
        (column.name.to_lowercase(), DeclaredColumn { is_required, comment, partition_fields, sort_key })
    };
    Declaration {
        columns: schema.as_struct().fields().iter().map(column).collect(),
        format: table.property("write.format.default").unwrap_or("parquet").to_uppercase(),
        format_version: table.format_version() as u8,
    }
}

fn holds(field: &NestedField, id: i32) -> bool {
    field.id == id
        || matches!(&*field.field_type, Type::Struct(record) if record.fields().iter().any(|it| holds(it, id)))
}

/// `None` for a void field, which divides no rows.
fn spell(field: &PartitionField, schema: &Schema) -> Option<String> {
    let name = spell_name(schema.name_by_field_id(field.source_id)?);
    Some(match field.transform {
        Transform::Void => return None,
        Transform::Identity => name,
        Transform::Bucket(count) => format!("bucket({name}, {count})"),
        Transform::Truncate(width) => format!("truncate({name}, {width})"),
        other => format!("{other}({name})"),
    })
}

fn spell_sort_key(field: &SortField, column: &str) -> String {
    let direction = if field.direction == SortDirection::Ascending { "ASC" } else { "DESC" };
    let nulls = if field.null_order == NullOrder::First { "FIRST" } else { "LAST" };
    format!("{} {direction} NULLS {nulls}", spell_name(column))
}

fn spell_name(name: &str) -> String {
    let name = name.to_lowercase();
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '_');
    if is_plain { name } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}
