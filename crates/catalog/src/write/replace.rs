//! The updates that give a table other columns and another partitioning, while its earlier snapshots keep theirs.
//!
//! What the table has had before is chosen by its id, and not added again. Every id is ours to give, because the
//! manifests have them before the catalog is asked.

use std::collections::{BTreeMap, HashMap};

use holdfast_tables::error::{Result, internal, unsupported};
use iceberg::spec::{
    FormatVersion, PartitionField, PartitionSpec, Schema, SortOrder, Transform, UnboundPartitionField,
};
use itertools::Itertools;

use super::definition::invalid;
use super::metrics;
use crate::iceberg::{FIRST_PARTITION_FIELD_ID, LAST_ADDED, TableMetadata, Update, parse};

/// The ids of the fields of `partitioning` do not count.
pub fn updates(
    table: &TableMetadata,
    schema: &Schema,
    partitioning: &[UnboundPartitionField],
    properties: &HashMap<String, String>,
    has_other_writers: bool,
) -> Result<Vec<Update>> {
    check_names(table, schema)?;
    // Without such a column Trino cannot even read a table of version 1.
    if has_other_writers || table.format_version() == FormatVersion::V1 {
        check_columns(table, schema)?;
    }
    let mut updates = Vec::new();
    let is_same = |known: &Schema| known.as_struct() == schema.as_struct() && known.identifier_field_ids().len() == 0;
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

    let spec = spec(table, schema, partitioning)?;
    let mut known = [table.default_partition_spec()].into_iter().chain(table.partition_specs());
    let spec_id = known.find(|known| known.is_compatible_with(&spec)).map_or(LAST_ADDED, PartitionSpec::spec_id);
    updates.extend((spec_id == LAST_ADDED).then_some(Update::AddSpec { spec }));
    updates.extend((spec_id != table.default_partition_spec_id()).then_some(Update::SetDefaultSpec { spec_id }));

    if !table.default_sort_order().is_unsorted() {
        let (sort_order, sort_order_id) = (SortOrder::unsorted_order(), SortOrder::unsorted_order().order_id);
        updates.extend(table.sort_order_by_id(sort_order_id).is_none().then_some(Update::AddSortOrder { sort_order }));
        updates.push(Update::SetDefaultSortOrder { sort_order_id });
    }
    let removals = metrics::stale_properties(table, schema);
    updates.extend((!removals.is_empty()).then_some(Update::RemoveProperties { removals }));
    updates.extend((!properties.is_empty()).then(|| Update::SetProperties { updates: properties.clone() }));
    Ok(updates)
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
    match fields.find(|field| schema.field_by_name(&field.name).is_some_and(|column| column.id != field.source_id)) {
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
