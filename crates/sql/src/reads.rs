//! What a statement that changes rows reads. Its commit fails if another writer has changed any of that.

use datafusion::common::Result;
use datafusion::common::TableReference;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::LogicalPlan;
use holdfast_connector::TableRead;

use crate::optimize::{guard_risky_conditions, push_down};
use crate::plan::Plans;

/// The scans of a statement as it was bound, with the filters that can be pushed into them. The plan that runs would not
/// do, as it lacks the scans whose answers were taken from metadata.
///
/// `finder` names the scan that only finds the rows to change, if there is one.
pub fn of_statement(bound: Plans, finder: Option<&TableReference>) -> Result<Vec<TableRead>> {
    let mut reads = Vec::new();
    for plan in bound.optimize(push_down)?.rewrite(|plan, _| guard_risky_conditions(plan))?.iter() {
        plan.apply_with_subqueries(|node| {
            if let LogicalPlan::TableScan(scan) = node {
                let (table, filters) = (source_as_provider(&scan.source)?, scan.filters.clone());
                reads.push(TableRead { table, filters, needs_all_rows: Some(&scan.table_name) != finder });
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(reads)
}
