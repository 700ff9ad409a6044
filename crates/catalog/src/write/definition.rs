//! A `CREATE TABLE`'s columns and properties, in Trino's terms, to an Iceberg schema and partitioning.

use std::collections::HashMap;
use std::sync::Arc;

use holdfast_functions::Type;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, internal, unsupported};
use iceberg::spec::{
    FormatVersion, NestedField, Schema, SortOrder, TableMetadataBuilder, Transform, UnboundPartitionSpec,
};
use itertools::Itertools;
use serde_json::json;

use super::evolution::{can_become, namesake, with_ids_of};
use super::layout::{COMPRESSION, compression};
use super::replace;
use super::types::{to_iceberg, to_sql};
use crate::iceberg::TableMetadata;
use crate::iceberg::parse;

#[derive(Clone, Debug, Default)]
pub struct TableDefinition {
    pub columns: Vec<ColumnDefinition>,
    pub comment: Option<String>,
    /// Those of `WITH`.
    pub properties: Vec<(String, Property)>,
}

#[derive(Clone, Debug)]
pub struct ColumnDefinition {
    pub name: String,
    pub ty: Type,
    pub is_required: bool,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Property {
    Text(String),
    List(Vec<String>),
    Map(Vec<(String, String)>),
}

pub(super) struct Shape {
    pub schema: Schema,
    pub spec: UnboundPartitionSpec,
    pub properties: HashMap<String, String>,
    pub format_version: FormatVersion,
}

impl Shape {
    /// A new table that lies nowhere yet. Its columns are numbered afresh.
    pub fn draft(&self) -> Result<TableMetadata> {
        let (schema, spec, properties) = (self.schema.clone(), self.spec.clone(), self.properties.clone());
        let (unsorted, nowhere) = (SortOrder::unsorted_order(), "/".to_owned());
        let draft = TableMetadataBuilder::new(schema, spec, unsorted, nowhere, self.format_version, properties);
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

impl TableDefinition {
    pub(super) fn shape(&self, replaced: Option<&TableMetadata>) -> Result<Shape> {
        let mut shape = Shape {
            schema: schema(&self.columns, replaced)?,
            spec: UnboundPartitionSpec::builder().build(),
            properties: self.comment.iter().map(|comment| ("comment".to_owned(), comment.clone())).collect(),
            format_version: FormatVersion::V2,
        };
        for (name, value) in &self.properties {
            match (name.as_str(), value) {
                ("partitioning", Property::List(fields)) => shape.spec = partitioning(fields, &shape.schema)?,
                ("format", Property::Text(format)) if format.eq_ignore_ascii_case("parquet") => {}
                ("format", _) => return Err(unsupported("a format other than 'PARQUET' is not supported")),
                ("format_version", Property::Text(version)) if version == "1" => {
                    shape.format_version = FormatVersion::V1
                }
                ("format_version", Property::Text(version)) if version == "2" => {}
                ("format_version", Property::Text(version)) if version == "3" => {
                    shape.format_version = FormatVersion::V3
                }
                ("format_version", _) => return Err(unsupported("a new table's format_version is 1, 2 or 3")),
                ("compression_codec", Property::Text(codec)) => {
                    let codec = codec.to_lowercase().replace("none", "uncompressed");
                    compression(&codec).ok_or_else(|| invalid("compression_codec is ZSTD, SNAPPY, GZIP or NONE"))?;
                    shape.properties.insert(COMPRESSION.to_owned(), codec);
                }
                ("extra_properties", Property::Map(pairs)) => {
                    // A path would let SQL write outside the catalog.
                    let is_ours =
                        |key: &str| key.ends_with("path") || key.contains("location") || key.starts_with("holdfast.");
                    if let Some((key, _)) = pairs.iter().find(|(key, _)| is_ours(key)) {
                        return Err(unsupported(format!("setting the property {key} is not supported")));
                    }
                    shape.properties.extend(pairs.iter().cloned());
                }
                ("partitioning", _) => return Err(invalid("partitioning is an array, such as ARRAY['day(sent_at)']")),
                ("location" | "data_location", _) => {
                    return Err(unsupported(format!("{name} is not supported: the catalog says where a table lies")));
                }
                _ => {
                    let known = "partitioning, format, format_version, compression_codec and extra_properties (a map)";
                    return Err(unsupported(format!("the table property {name} is not supported; there are {known}")));
                }
            }
        }
        Ok(shape)
    }
}

fn partitioning(fields: &[String], schema: &Schema) -> Result<UnboundPartitionSpec> {
    let mut spec = UnboundPartitionSpec::builder();
    for text in fields {
        let wrong = |why: &str| invalid(format!("cannot partition by '{text}': {why}"));
        let forms = "write a column, year(c), month(c), day(c), hour(c), bucket(c, n) or truncate(c, n)";
        let (column, transform, suffix) = parse_field(text).ok_or_else(|| wrong(forms))?;
        let source = schema.as_struct().field_by_name(&column).ok_or_else(|| wrong("there is no such column"))?;
        if !source.field_type.is_primitive() || transform.result_type(&source.field_type).is_err() {
            return Err(wrong(&format!("the column is of type {}", to_sql(&source.field_type)?)));
        }
        spec = spec.add_partition_field(source.id, column + suffix, transform).map_err(|it| wrong(it.message()))?;
    }
    Ok(spec.build())
}

/// With what Iceberg adds to the column's name to name the field.
fn parse_field(text: &str) -> Option<(String, Transform, &'static str)> {
    let name = |text: &str| match text.trim().strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(quoted) => quoted.replace("\"\"", "\"").to_lowercase(),
        None => text.trim().to_lowercase(),
    };
    let Some((function, arguments)) = text.trim().strip_suffix(')').and_then(|call| call.split_once('(')) else {
        return Some((name(text), Transform::Identity, ""));
    };
    let sized = || {
        let (column, size) = arguments.rsplit_once(',')?;
        Some((name(column), size.trim().parse::<i32>().ok().filter(|size| *size > 0)? as u32))
    };
    Some(match function.trim().to_lowercase().as_str() {
        "year" => (name(arguments), Transform::Year, "_year"),
        "month" => (name(arguments), Transform::Month, "_month"),
        "day" => (name(arguments), Transform::Day, "_day"),
        "hour" => (name(arguments), Transform::Hour, "_hour"),
        "bucket" => sized().map(|(column, count)| (column, Transform::Bucket(count), "_bucket"))?,
        "truncate" => sized().map(|(column, width)| (column, Transform::Truncate(width), "_trunc"))?,
        _ => return None,
    })
}
