//! What a statement that changes rows reads. Its commit fails if another writer has changed any of that.

use datafusion::common::Result;
use datafusion::common::TableReference;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use holdfast_catalog::TableRead;

pub fn scans<'a>(plans: impl IntoIterator<Item = &'a LogicalPlan>) -> Result<Vec<TableScan>> {
    let mut scans = Vec::new();
    for plan in plans {
        plan.apply_with_subqueries(|node| {
            if let LogicalPlan::TableScan(scan) = node {
                scans.push(scan.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(scans)
}

/// The scans as they were optimized, with the filters that were pushed into them. A scan that the optimizer has removed
/// may have been answered from metadata, so it counts as it was bound: without a filter.
///
/// `finder` names the scan that only finds the rows to change, if there is one.
pub fn of_statement(
    bound: &[TableScan],
    optimized: &[TableScan],
    finder: Option<&TableReference>,
) -> Result<Vec<TableRead>> {
    let removed = bound.iter().filter(|scan| optimized.iter().all(|kept| kept.table_name != scan.table_name));
    let read = |scan: &TableScan| {
        let needs_all_rows = Some(&scan.table_name) != finder;
        Ok(TableRead { table: source_as_provider(&scan.source)?, filters: scan.filters.clone(), needs_all_rows })
    };
    optimized.iter().chain(removed).map(read).collect()
}
