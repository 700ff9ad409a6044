//! A predicate on a scalar subquery, such as `day = (SELECT max(day) ...)`, is planned above its scan. Once the
//! subquery has its value, the scan can prune and filter by it like any other.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_expr::scalar_subquery::ScalarSubqueryExpr;
use datafusion::physical_expr::{PhysicalExprSimplifier, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use holdfast_plan::template::{Exec, Expr};
use holdfast_protocol::Optimization;
use holdfast_scan::ScanExec;

use crate::stand_in::with_inputs;

/// The filter stays, for its projection.
pub fn push_into_scan(operator: Exec) -> Result<Exec> {
    let Some(filter) = operator.downcast_ref::<FilterExec>() else { return Ok(operator) };
    let Some(scan) = filter.input().downcast_ref::<ScanExec>().filter(|_| Optimization::SubqueryFilter.fires()) else {
        return Ok(operator);
    };
    let (mut scan, schema) = (scan.clone(), scan.schema());
    // A conjunct may rely on those before it not to fail.
    for conjunct in split_conjunction(filter.predicate()).into_iter().take_while(|it| !is_volatile(it)) {
        let known = Arc::clone(conjunct).transform_up(with_value)?.data;
        let simplified = PhysicalExprSimplifier::new(&schema).simplify(Arc::clone(&known));
        scan = scan.with_filter(simplified.unwrap_or(known))?;
    }
    with_inputs(operator, vec![Arc::new(scan)])
}

fn with_value(part: Expr) -> Result<Transformed<Expr>> {
    let value = part.downcast_ref::<ScalarSubqueryExpr>().and_then(|it| it.results().get(it.index()));
    Ok(value.map_or(Transformed::no(part), |value| Transformed::yes(lit(value))))
}
