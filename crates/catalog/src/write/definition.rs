//! A `CREATE TABLE`'s columns and properties, in Trino's terms, to an Iceberg schema and partitioning.

use std::collections::HashMap;
use std::sync::Arc;

use holdfast_connector::{ColumnDefinition, TableDefinition};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, internal};
use iceberg::spec::{
    FormatVersion, NestedField, Schema, SortField, SortOrder, TableMetadataBuilder, Transform, UnboundPartitionSpec,
};
use itertools::Itertools;
use serde_json::json;

use super::evolution::{can_become, namesake, with_ids_of};
use super::properties::TableProperties;
use super::replace;
use crate::iceberg::TableMetadata;
use crate::iceberg::parse;
use crate::iceberg::sql_types::to_iceberg;
use crate::view::COMMENT;

pub(super) struct Shape {
    pub schema: Schema,
    pub spec: UnboundPartitionSpec,
    pub sort_order: Vec<SortField>,
    pub properties: HashMap<String, String>,
    pub format_version: Option<FormatVersion>,
}

impl Shape {
    pub fn of(definition: &TableDefinition, replaced: Option<&TableMetadata>) -> Result<Self> {
        let schema = schema(&definition.columns, replaced)?;
        let given = definition.properties.iter().map(|(name, value)| (name.as_str(), Some(value)));
        let TableProperties { spec, sort_order, format_version, stored, .. } = TableProperties::parse(given, &schema)?;
        let comment = definition.comment.iter().map(|comment| (COMMENT.to_owned(), comment.clone()));
        Ok(Self {
            schema,
            spec: spec.unwrap_or_default(),
            sort_order: sort_order.unwrap_or_default(),
            properties: comment.chain(stored).collect(),
            format_version,
        })
    }

    /// A new table that lies nowhere yet. Its columns are numbered afresh.
    pub fn draft(&self) -> Result<TableMetadata> {
        let (schema, spec, properties) = (self.schema.clone(), self.spec.clone(), self.properties.clone());
        let order = SortOrder { order_id: i64::from(!self.sort_order.is_empty()), fields: self.sort_order.clone() };
        let version = self.format_version.unwrap_or(FormatVersion::V2);
        let draft = TableMetadataBuilder::new(schema, spec, order, "/".to_owned(), version, properties);
        let draft = draft.and_then(TableMetadataBuilder::build).map_err(|error| invalid(error.message()))?;
        serde_json::value::to_raw_value(&draft.metadata).map_err(internal)?.try_into().map_err(internal)
    }
}

pub(super) fn invalid(reason: impl std::fmt::Display) -> QueryError {
    QueryError::new(ErrorCode::InvalidQuery, reason.to_string())
}

/// A column of the table that is replaced keeps its id if its name stays and its values can still be read, or if a
/// partition field needs it. Others take new ids.
pub(crate) fn schema(columns: &[ColumnDefinition], replaced: Option<&TableMetadata>) -> Result<Schema> {
    let (earlier, mut last_id) = (replaced.map(|it| it.current_schema()), replaced.map_or(0, |it| it.last_column_id()));
    let partition_fields = || replaced.into_iter().flat_map(|it| it.partition_specs().rev()).flat_map(|it| it.fields());
    let needed = Vec::from_iter(replaced.into_iter().flat_map(replace::needing_their_columns).map(|it| it.source_id));
    // Iceberg demands that a column with the name of a partition field is its source, in old specs too.
    let namesakes: HashMap<_, _> = partition_fields()
        .filter(|field| field.transform == Transform::Identity && columns.iter().any(|it| it.name == field.name))
        .unique_by(|field| field.source_id)
        .unique_by(|field| &field.name)
        .map(|field| (&field.name, field.source_id))
        .collect();
    let mut fields = Vec::new();
    for column in columns {
        let blame =
            |error: QueryError| QueryError::new(error.code, format!("column '{}': {}", column.name, error.message));
        let stored = to_iceberg(&column.ty, &mut 0).map_err(blame)?;
        let old = earlier.and_then(|schema| namesake(schema.as_struct(), &column.name));
        let kept = old.filter(|old| can_become(&old.field_type, &stored) || needed.contains(&old.id)).map(|old| old.id);
        let kept = namesakes.get(&column.name).copied().or(kept.filter(|id| !namesakes.values().contains(id)));
        let can_be_source = |id: &i32| {
            partition_fields()
                .filter(|field| field.source_id == *id)
                .all(|it| it.transform.result_type(&stored).is_ok())
        };
        let id = kept.filter(can_be_source).unwrap_or_else(|| {
            last_id += 1;
            last_id
        });
        let mut ty = to_iceberg(&column.ty, &mut last_id)?;
        if let Some(old) = old.filter(|old| old.id == id) {
            ty = with_ids_of(&old.field_type, &ty);
        }
        let field = NestedField::new(id, &column.name, ty, column.is_required);
        fields.push(Arc::new(NestedField { doc: column.comment.clone(), ..field }));
    }
    parse::check_full_names(&json!({ "fields": fields })).map_err(|error| invalid(error.to_string()))?;
    Schema::builder().with_fields(fields).build().map_err(|error| invalid(error.message()))
}
