//! Guesses whether an Iceberg table's manifests can stand for its files. `holdfast_iceberg` makes the summary rows.

use datafusion::common::Column;
use datafusion::logical_expr::Expr;
use holdfast_connector::summaries::{is_null_test, keys};
use holdfast_iceberg::Metadata;
use holdfast_tables::prune::has_exact_bounds;
use iceberg::spec::Transform;

/// Whether most files are likely to have summary rows. `columns` are those that are read.
pub fn are_likely<'a>(table: &Metadata, mut columns: impl Iterator<Item = &'a str>, alike: &[Expr]) -> bool {
    let find = |name: &str| table.columns.iter().find(|column| column.field.name() == name);
    let is_partitioned_by = |name: &str, fits: fn(&Transform) -> bool| {
        let mut fields = table.iceberg.default_partition_spec().fields().iter();
        find(name).is_some_and(|column| fields.any(|field| field.source_id == column.key && fits(&field.transform)))
    };
    let has_bounds = |name: &str| {
        find(name).is_some_and(|column| has_exact_bounds(column.field.data_type()))
            || is_partitioned_by(name, |transform| *transform == Transform::Identity)
    };
    let is_narrow = |it: &Column| has_bounds(&it.name) && is_partitioned_by(&it.name, Transform::preserves_order);
    let is_mostly_alike = |key: &Expr| is_null_test(key) || key.column_refs().into_iter().all(is_narrow);
    columns.all(has_bounds) && keys(alike).iter().all(is_mostly_alike)
}
