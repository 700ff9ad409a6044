//! Gives a join on rows or arrays a key to hash.
//!
//! Their `=` is a function of ours, since a NULL within makes it NULL, and a join on a function is a nested loop. But
//! values that it calls equal are also equal to DataFusion. So that comparison is added, and ours has the last word.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan};
use holdfast_functions::ops::implied_equality;

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let with_keys = |condition: Expr| {
        let keys: Vec<Expr> = split_conjunction(&condition).into_iter().filter_map(implied_equality).collect();
        Ok(Transformed::new_transformed(keys.iter().cloned().fold(condition, Expr::and), !keys.is_empty()))
    };
    let rewrite = |node: LogicalPlan| match &node {
        LogicalPlan::Filter(_) => node.map_expressions(with_keys),
        LogicalPlan::Join(join) if join.on.is_empty() => node.map_expressions(with_keys),
        _ => Ok(Transformed::no(node)),
    };
    plan.transform_up_with_subqueries(rewrite).data()
}
