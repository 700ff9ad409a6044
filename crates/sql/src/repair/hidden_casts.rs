//! DataFusion leaves casts out of an expression's name, and tells aggregates apart by name. So it fails on a query
//! with both `sum(x)` and `sum(CAST(x AS bigint))`, unless the argument is given a name that shows the cast.

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawAggregateExpr, RawWindowExpr};

#[derive(Debug)]
pub struct NameCastArguments;

impl ExprPlanner for NameCastArguments {
    fn plan_aggregate(&self, mut call: RawAggregateExpr) -> Result<PlannerResult<RawAggregateExpr>> {
        // Its arguments must stay equal to the keys of `GROUP BY`.
        if call.func.name() != "grouping" {
            name_if_cast(call.args.first_mut())?;
        }
        Ok(PlannerResult::Original(call))
    }

    fn plan_window(&self, mut call: RawWindowExpr) -> Result<PlannerResult<RawWindowExpr>> {
        name_if_cast(call.args.first_mut())?;
        Ok(PlannerResult::Original(call))
    }
}

fn name_if_cast(argument: Option<&mut Expr>) -> Result<()> {
    let is_cast = |expr: &Expr| Ok(matches!(expr, Expr::Cast(_) | Expr::TryCast(_)) && expr.any_column_refs());
    if let Some(argument) = argument
        && argument.exists(is_cast)?
    {
        let name = argument.to_string();
        *argument = std::mem::take(argument).alias(name);
    }
    Ok(())
}
