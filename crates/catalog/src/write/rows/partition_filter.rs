//! Rules out partitions by evaluating a filter on their values, where bounds cannot: for floats, times, and buckets of any type.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::utils::{Guarantee, LiteralGuarantee, collect_columns};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::scalar::ScalarValue;
use holdfast_functions::partition::buckets;
use holdfast_iceberg::{Partition, types};
use holdfast_tables::schema::{TableColumn, null};
use iceberg::spec::{PartitionSpec, PrimitiveLiteral, Transform};

#[derive(Default)]
pub struct PartitionFilter {
    columns: Vec<TableColumn>,
    /// Over those columns. A row must pass all.
    conditions: Vec<Arc<dyn PhysicalExpr>>,
    required: Vec<LiteralGuarantee>,
}

impl PartitionFilter {
    pub fn new(columns: Vec<TableColumn>, filters: &[Arc<dyn PhysicalExpr>]) -> Self {
        let conditions = Vec::from_iter(filters.iter().filter(|it| !is_volatile(it)).cloned());
        let required = conditions.iter().flat_map(LiteralGuarantee::analyze).filter(|it| it.guarantee == Guarantee::In);
        Self { columns, required: required.collect(), conditions }
    }

    /// Whatever cannot be worked out may pass.
    pub fn may_pass(&self, spec: &PartitionSpec, partition: &Partition) -> bool {
        let mut known = vec![None; self.columns.len()];
        for (field, value) in spec.fields().iter().zip(partition) {
            let Some(position) = self.columns.iter().position(|it| it.key == field.source_id) else { continue };
            let column = &self.columns[position];
            match (field.transform, value) {
                // Some writers put both zeros in one partition.
                (_, Some(PrimitiveLiteral::Float(number))) if number.0 == 0.0 => {}
                (_, Some(PrimitiveLiteral::Double(number))) if number.0 == 0.0 => {}
                (Transform::Identity, Some(value)) => known[position] = types::scalar(value, column.field.data_type()),
                (Transform::Bucket(count @ 1..), Some(PrimitiveLiteral::Int(bucket)))
                    if self.misses(column, count, *bucket) =>
                {
                    return false;
                }
                _ => {}
            }
        }
        self.is_refuted_by(&known) != Some(true)
    }

    /// Whether a passing row must have one of some values in the column, none of which is in the bucket.
    fn misses(&self, column: &TableColumn, count: u32, bucket: i32) -> bool {
        let bucket_of = |value: &ScalarValue| {
            // Text is left to the pruner, which knows that stored bytes need not be UTF-8.
            let is_exact = value.data_type() == *column.field.data_type() && value.try_as_str().is_none();
            buckets(&value.to_array().ok().filter(|_| is_exact)?, count.into()).ok()?.iter().next()?
        };
        let mut required = self.required.iter().filter(|it| it.column.name == *column.field.name());
        required.any(|it| it.literals.iter().all(|value| bucket_of(value).is_some_and(|its| its != bucket)))
    }

    /// Whether a condition on the known columns alone is false.
    fn is_refuted_by(&self, known: &[Option<ScalarValue>]) -> Option<bool> {
        let array = |(column, value): (&TableColumn, &Option<ScalarValue>)| {
            let value = value.clone().unwrap_or_else(|| null(column.field.data_type()));
            Some((column.field.name().clone(), value.to_array().ok()?))
        };
        let row =
            RecordBatch::try_from_iter(self.columns.iter().zip(known).map(array).collect::<Option<Vec<_>>>()?).ok()?;
        let value_of = |it: &Arc<dyn PhysicalExpr>| {
            ScalarValue::try_from_array(&it.evaluate(&row).ok()?.into_array(1).ok()?, 0).ok()
        };
        let mut decided =
            self.conditions.iter().filter(|it| collect_columns(it).iter().all(|it| known[it.index()].is_some()));
        Some(decided.any(|it| value_of(it) == Some(false.into())))
    }
}
