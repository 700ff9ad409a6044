//! The updates that give a table other columns and another partitioning, while its earlier snapshots keep theirs.
//!
//! What the table has had before is chosen by its id, and not added again. Every id is ours to give, because the
//! manifests have them before the catalog is asked.

use std::collections::{BTreeMap, HashMap};

use holdfast_tables::error::{Result, internal, unsupported};
use iceberg::spec::{
    FormatVersion, PartitionField, PartitionSpec, Schema, SortField, SortOrder, Transform, UnboundPartitionField,
};
use itertools::Itertools;

use super::definition::invalid;
use super::intent::Replacement;
use super::metrics;
use crate::iceberg::{FIRST_PARTITION_FIELD_ID, LAST_ADDED, TableMetadata, Update, parse};

/// All the updates of a `CREATE OR REPLACE TABLE`.
pub fn updates(
    table: &TableMetadata,
    schema: &Schema,
    partitioning: &[UnboundPartitionField],
    Replacement { properties, sort_order, has_other_writers, format_version, .. }: &Replacement,
) -> Result<Vec<Update>> {
    let mut updates = Vec::from_iter(format_update(table, *format_version)?);
    let upgraded = (!updates.is_empty()).then(|| table.updated(&updates, None)).transpose()?;
    let table = upgraded.as_ref().unwrap_or(table);
    updates.extend(schema_updates(table, schema)?);
    // Without such a column Trino cannot even read a table of version 1.
    if *has_other_writers || table.format_version() == FormatVersion::V1 {
        check_columns(table, schema)?;
    }
    updates.extend(spec_updates(table, schema, partitioning)?);
    updates.extend(sort_order_updates(table, sort_order));
    updates.extend(property_updates(metrics::stale_properties(table, schema), properties.clone()));
    Ok(updates)
}

pub fn format_update(table: &TableMetadata, wanted: Option<FormatVersion>) -> Result<Option<Update>> {
    let present = table.format_version();
    match wanted.filter(|it| *it != present) {
        Some(lower) if lower < present => {
            Err(unsupported(format!("format_version is {}, and cannot be lowered", present as u8)))
        }
        higher => Ok(higher.map(|format_version| Update::UpgradeFormatVersion { format_version })),
    }
}

pub fn schema_updates(table: &TableMetadata, schema: &Schema) -> Result<Vec<Update>> {
    check_names(table, schema)?;
    let (mut updates, key) = (Vec::new(), |it: &Schema| it.identifier_field_ids().sorted().collect_vec());
    let is_same = |known: &Schema| known.as_struct() == schema.as_struct() && key(known) == key(schema);
    let schema_id = match [table.current_schema()].into_iter().chain(table.schemas()).find(|known| is_same(known)) {
        Some(known) => known.schema_id(),
        None => {
            let id = table.schemas().next_back().map_or(0, |last| last.schema_id() + 1);
            let schema = schema.clone().into_builder().with_schema_id(id).build().map_err(internal)?;
            let last_column_id = table.last_column_id().max(schema.highest_field_id());
            updates.push(Update::AddSchema { schema: schema.into(), last_column_id });
            LAST_ADDED
        }
    };
    updates.extend((schema_id != table.current_schema_id()).then_some(Update::SetCurrentSchema { schema_id }));
    Ok(updates)
}

/// The ids of the fields of `partitioning` do not count.
pub fn spec_updates(
    table: &TableMetadata,
    schema: &Schema,
    partitioning: &[UnboundPartitionField],
) -> Result<Vec<Update>> {
    let spec = spec(table, schema, partitioning)?;
    let mut known = [table.default_partition_spec()].into_iter().chain(table.partition_specs());
    let spec_id = known.find(|known| known.is_compatible_with(&spec)).map_or(LAST_ADDED, PartitionSpec::spec_id);
    let mut updates = Vec::from_iter((spec_id == LAST_ADDED).then_some(Update::AddSpec { spec }));
    updates.extend((spec_id != table.default_partition_spec_id()).then_some(Update::SetDefaultSpec { spec_id }));
    Ok(updates)
}

pub fn sort_order_updates(table: &TableMetadata, fields: &[SortField]) -> Vec<Update> {
    if table.default_sort_order().fields == fields {
        return Vec::new();
    }
    if let Some(known) = table.sort_orders().iter().find(|known| known.fields == fields) {
        return vec![Update::SetDefaultSortOrder { sort_order_id: known.order_id }];
    }
    // The id 0 is reserved for no order.
    let highest = table.sort_orders().iter().map(|order| order.order_id).max().unwrap_or(0);
    let sort_order_id = if fields.is_empty() { 0 } else { highest + 1 };
    let sort_order = SortOrder { order_id: sort_order_id, fields: fields.to_vec() };
    vec![Update::AddSortOrder { sort_order }, Update::SetDefaultSortOrder { sort_order_id }]
}

pub fn property_updates(removals: Vec<String>, updates: HashMap<String, String>) -> Vec<Update> {
    let removal = (!removals.is_empty()).then_some(Update::RemoveProperties { removals });
    removal.into_iter().chain((!updates.is_empty()).then_some(Update::SetProperties { updates })).collect()
}

/// The fields, of old specs too, without whose columns other engines cannot write the table: Trino if a field has its
/// column's type, and Spark if it stays in the spec, as all do in version 1.
pub fn needing_their_columns(table: &TableMetadata) -> impl Iterator<Item = &PartitionField> {
    table.partition_specs().flat_map(PartitionSpec::fields).filter(|field| {
        matches!(field.transform, Transform::Identity | Transform::Truncate(_) | Transform::Void)
            || table.format_version() == FormatVersion::V1
    })
}

/// Java cannot load a table in which a column has the name of a partition field, of any spec, and is not its source.
fn check_names(table: &TableMetadata, schema: &Schema) -> Result<()> {
    let mut fields = table.partition_specs().flat_map(PartitionSpec::fields);
    let may_share_name = |field: &PartitionField, column: i32| {
        let does_already = table.current_schema().field_id_by_name(&field.name) == Some(column);
        column == field.source_id && (does_already || matches!(field.transform, Transform::Identity | Transform::Void))
    };
    match fields.find(|field| schema.field_by_name(&field.name).is_some_and(|column| !may_share_name(field, column.id)))
    {
        Some(PartitionField { name, .. }) => Err(unsupported(format!(
            "the table has had a partition field '{name}', and other engines could not read it with this column of that \
            name; name the column otherwise, or drop the table and create it again"
        ))),
        None => Ok(()),
    }
}

fn check_columns(table: &TableMetadata, schema: &Schema) -> Result<()> {
    let lost = needing_their_columns(table).filter(|field| schema.field_by_id(field.source_id).is_none());
    match lost.filter_map(|field| table.current_schema().name_by_field_id(field.source_id)).next() {
        Some(column) => Err(unsupported(format!(
            "the table has been partitioned by '{column}', and other engines could not use it without that column; \
            keep the column, or drop the table and create it again"
        ))),
        None => Ok(()),
    }
}

/// Other engines see the fields of all specs as one row. So an id has one meaning for good, and a name one id.
fn spec(table: &TableMetadata, schema: &Schema, wanted: &[UnboundPartitionField]) -> Result<PartitionSpec> {
    let earlier = || table.partition_specs().flat_map(PartitionSpec::fields);
    let mut latest: BTreeMap<i32, PartitionField> = earlier().map(|field| (field.field_id, field.clone())).collect();
    let highest = latest.keys().copied().chain([FIRST_PARTITION_FIELD_ID - 1]).max();
    let mut last_id = highest.unwrap_or_default().max(table.last_partition_id());
    let mut fields = Vec::new();
    for UnboundPartitionField { source_id, name, transform, .. } in wanted.iter().cloned() {
        let same = earlier().filter(|it| (it.source_id, it.transform) == (source_id, transform)).map(|it| it.field_id);
        let field_id = same.max().unwrap_or(last_id + 1);
        last_id = last_id.max(field_id);
        let name = latest.get(&field_id).map_or(name, |known| known.name.clone());
        fields.push(PartitionField { source_id, field_id, name, transform });
    }
    // In version 1 a field's position is its id, so none may leave.
    if table.format_version() == FormatVersion::V1 {
        let dropped = latest.values().filter(|known| fields.iter().all(|field| field.field_id != known.field_id));
        fields
            .extend(dropped.map(|known| PartitionField { transform: Transform::Void, ..known.clone() }).collect_vec());
        fields.sort_by_key(|field| field.field_id);
    }
    for field in &mut fields {
        let is_free = |name: &String| {
            schema.field_by_name(name).is_none_or(|column| column.id == field.source_id)
                && latest.values().all(|other| other.field_id == field.field_id || other.name != *name)
        };
        let name = [field.name.clone(), format!("{}_{}", field.name, field.field_id)].into_iter().find(is_free);
        field.name = name.ok_or_else(|| invalid(format!("the name of the partition field {} is taken", field.name)))?;
        latest.insert(field.field_id, field.clone());
    }
    let id = table.partition_specs().next_back().map_or(0, |last| last.spec_id() + 1);
    parse::spec(Some(id), &Vec::from_iter(fields.into_iter().map(PartitionField::into_unbound))).map_err(internal)
}
