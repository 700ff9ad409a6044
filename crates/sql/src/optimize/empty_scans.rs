//! A scan whose filter is false has no rows, and neither have the joins and groups above it.
//!
//! DataFusion knows this of a filter operator, but not of a filter that the table has taken over. That is where
//! `WHERE channel = 'web'` ends up in the other branches of a union that label their rows.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan, lit};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug)]
pub struct EliminateEmptyScans;

impl OptimizerRule for EliminateEmptyScans {
    fn name(&self) -> &str {
        "eliminate_empty_scans"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, _config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let never_holds = |filter: &Expr| matches!(filter, Expr::Literal(ScalarValue::Boolean(None | Some(false)), _));
        Ok(match plan {
            LogicalPlan::TableScan(scan) if scan.filters.iter().any(never_holds) => {
                let empty = EmptyRelation { produce_one_row: false, schema: scan.projected_schema };
                Transformed::yes(LogicalPlan::EmptyRelation(empty))
            }
            LogicalPlan::TableScan(mut scan) if scan.filters.contains(&lit(true)) => {
                scan.filters.retain(|filter| *filter != lit(true));
                Transformed::yes(LogicalPlan::TableScan(scan))
            }
            other => Transformed::no(other),
        })
    }
}
