//! Decides when a scan of an Iceberg table may give summary rows in place of a file's own, and by which keys.
//! `holdfast_iceberg` makes those rows.

use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use holdfast_functions::ascending_argument;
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

/// The largest parts of these expressions that only rise, or only fall, with one column. Rows that are equal in all the
/// parts are equal in the expressions.
pub fn keys<'a>(alike: impl IntoIterator<Item = &'a Expr>) -> Vec<Expr> {
    let mut keys = Vec::new();
    let mut visit = |part: &Expr| {
        let is_key = is_ascending(part) || is_null_test(part) || is_one_sided_comparison(part);
        keys.extend((is_key && !keys.contains(part)).then(|| part.clone()));
        Ok(if is_key { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    };
    for expr in alike {
        expr.apply(&mut visit).expect("the visitor never fails");
    }
    keys
}

fn is_ascending(expr: &Expr) -> bool {
    matches!(expr, Expr::Column(_)) || ascending_argument(expr).is_some_and(is_ascending)
}

/// A file is summarized only if each column of a key is NULL in all its rows or in none.
fn is_null_test(expr: &Expr) -> bool {
    matches!(expr, Expr::IsNull(tested) | Expr::IsNotNull(tested) if matches!(**tested, Expr::Column(_)))
}

fn is_one_sided_comparison(expr: &Expr) -> bool {
    use Operator::{Gt, GtEq, Lt, LtEq};
    matches!(expr, Expr::BinaryExpr(BinaryExpr { left, op: Lt | LtEq | Gt | GtEq, right })
        if is_ascending(left) && right.as_literal().is_some())
}
