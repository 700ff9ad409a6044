//! `EXPLAIN (TYPE VALIDATE)`, of a statement that has been bound.

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Expr;
use holdfast_functions::ops::{failure_on_empty_texts, lambda_bodies};
use holdfast_protocol::{ErrorCode, QueryError};

use crate::classify;
use crate::plan::Plans;

pub const VALID: &str = r#"SELECT true "Valid""#;

/// A function first looks at its constant arguments in a task, so each is called once here.
pub fn query(plans: &Plans) -> Result<String, QueryError> {
    // The error could quote a view's or a rule's text.
    if !plans.shared.iter().any(|shared| shared.is_barrier()) {
        for plan in plans.iter() {
            let walk = plan.apply_with_subqueries(|node| node.apply_expressions(check_calls));
            walk.map_err(|error| classify(&error))?;
        }
    }
    Ok(VALID.to_owned())
}

fn check_calls(expr: &Expr) -> Result<TreeNodeRecursion> {
    expr.apply(|part| match failure_on_empty_texts(part) {
        Some(error) if classify(&error).code == ErrorCode::NotSupported => Err(error),
        _ => lambda_bodies(part)?.iter().try_fold(TreeNodeRecursion::Continue, |_, body| check_calls(body)),
    })
}
