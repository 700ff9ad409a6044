//! What a `CREATE TABLE` would say of an Iceberg table, beyond the names and types of its columns.

use std::collections::HashMap;

use iceberg::spec::{NestedField, NestedFieldRef, PartitionField, Schema, Transform, Type};

use super::TableMetadata;

pub struct Declaration {
    /// By their names, in lower case.
    pub columns: HashMap<String, DeclaredColumn>,
    pub format: String,
    pub format_version: u8,
}

pub struct DeclaredColumn {
    pub is_required: bool,
    pub comment: Option<String>,
    /// The partition fields that are made from it or from a field within it, as `partitioning` spells them. Each has its
    /// position there.
    pub partition_fields: Vec<(usize, String)>,
}

impl Declaration {
    pub(crate) fn of(table: &TableMetadata, schema: &Schema) -> Self {
        let column = |column: &NestedFieldRef| {
            let fields = table.default_partition_spec().fields().iter().enumerate();
            let own = fields.filter(|(_, field)| holds(column, field.source_id));
            let partition_fields =
                own.filter_map(|(position, field)| Some((position, spell(field, schema)?))).collect();
            let (is_required, comment) = (column.required, column.doc.clone());
            (column.name.to_lowercase(), DeclaredColumn { is_required, comment, partition_fields })
        };
        Self {
            columns: schema.as_struct().fields().iter().map(column).collect(),
            format: table.property("write.format.default").unwrap_or("parquet").to_uppercase(),
            format_version: table.format_version() as u8,
        }
    }
}

fn holds(field: &NestedField, id: i32) -> bool {
    field.id == id
        || matches!(&*field.field_type, Type::Struct(record) if record.fields().iter().any(|it| holds(it, id)))
}

/// `None` for a void field, which divides no rows.
fn spell(field: &PartitionField, schema: &Schema) -> Option<String> {
    let name = schema.name_by_field_id(field.source_id)?.to_lowercase();
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '_');
    let name = if is_plain { name } else { format!("\"{}\"", name.replace('"', "\"\"")) };
    Some(match field.transform {
        Transform::Void => return None,
        Transform::Identity => name,
        Transform::Bucket(count) => format!("bucket({name}, {count})"),
        Transform::Truncate(width) => format!("truncate({name}, {width})"),
        other => format!("{other}({name})"),
    })
}
