//! `"t$partitions"`: the data files of each partition, added up. As in Trino, rows that delete files remove still count.

use std::collections::HashMap;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use holdfast_iceberg::{Metadata, Partition, types};
use holdfast_tables::error::{Result, unsupported};
use iceberg::spec::{PartitionField, PartitionSpec, Transform};
use itertools::Itertools;

use super::Columns;
use crate::iceberg::IcebergSnapshot;
use crate::iceberg::totals::Totals;
use crate::rows::{array, bigints, record};

/// The rows become a part of the query's plan.
const MOST_PARTITIONS: usize = 200_000;

pub async fn columns(snapshot: &IcebergSnapshot) -> Result<Columns> {
    let (table, mut numbers, mut partitions) = (snapshot.metadata(), HashMap::new(), Vec::new());
    let totals = snapshot.totals_by(|spec, entry| {
        let fields = spec.fields().iter().map(|field| field.field_id).collect_vec();
        let number = *numbers.entry((fields, entry.partition.clone())).or_insert_with(|| {
            partitions.push((spec, entry.partition.clone()));
            partitions.len() - 1
        });
        let too_many = || unsupported(format!("$partitions lists at most {MOST_PARTITIONS}, and the table has more"));
        (number < MOST_PARTITIONS).then_some(number).ok_or_else(too_many)
    });
    let totals = totals.await?;
    let values = values(table, partitions.iter().map(|(spec, partition)| (*spec, partition)))?;
    let mut columns = Columns::from_iter(values.map(|values| ("partition", values)));
    columns.extend([
        ("record_count", bigints(totals.iter().map(|it| it.rows.try_into().ok()))),
        ("file_count", bigints(totals.iter().map(|it| it.files.try_into().ok()))),
        ("total_size", bigints(totals.iter().map(|it| it.bytes.try_into().ok()))),
    ]);
    columns.extend(data(table, &totals)?.map(|data| ("data", data)));
    Ok(columns)
}

/// The bounds of each column that is neither nested nor the same throughout a partition.
fn data(table: &Metadata, totals: &[Totals]) -> Result<Option<ArrayRef>> {
    let (spec, mut fields) = (table.iceberg.default_partition_spec(), Vec::new());
    for (position, column) in table.columns.iter().enumerate() {
        let (data_type, all) = (column.field.data_type(), || totals.iter().map(|it| &it.columns[position]));
        let is_key = spec.fields().iter().any(|it| it.source_id == column.key && it.transform == Transform::Identity);
        if is_key || data_type.is_nested() || table.refusals[position].is_some() {
            continue;
        }
        let figures = record(vec![
            ("min", array(data_type, all().map(|it| it.min().cloned()))?),
            ("max", array(data_type, all().map(|it| it.max().cloned()))?),
            ("null_count", bigints(all().map(|it| it.nulls?.try_into().ok()))),
            ("nan_count", bigints(all().map(|_| None))),
        ])?;
        fields.extend(figures.map(|figures| (column.field.name().as_str(), figures)));
    }
    record(fields)
}

/// A row with the fields of every spec that the table has had. `None` if it has never been partitioned.
pub fn values<'a>(
    table: &Metadata,
    partitions: impl Iterator<Item = (&'a PartitionSpec, &'a Partition)> + Clone,
) -> Result<Option<ArrayRef>> {
    let specs = table.iceberg.partition_specs();
    let fields = specs.flat_map(|spec| spec.fields()).filter(|field| field.transform != Transform::Void);
    let typed = |field: &PartitionField| match field.transform {
        Transform::Day => Some(DataType::Date32),
        transform => {
            let stored = transform.result_type(&table.schema.field_by_id(field.source_id)?.field_type).ok()?;
            Some(types::data_type(stored.as_primitive_type()?))
        }
    };
    let mut members = Vec::new();
    for field in fields.unique_by(|field| field.field_id) {
        let Some(data_type) = typed(field) else { continue };
        let value = |(spec, partition): (&PartitionSpec, &Partition)| {
            let position = spec.fields().iter().position(|other| other.field_id == field.field_id)?;
            types::scalar(partition.get(position)?.as_ref()?, &data_type)
        };
        members.push((field.name.as_str(), array(&data_type, partitions.clone().map(value))?));
    }
    record(members)
}
