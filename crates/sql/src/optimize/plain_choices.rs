//! `CASE` between two columns or constants, in an aggregate's arguments: the pivot of every dashboard.
//!
//! It comes last, since no other rule could look into the function that takes its place.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Case, Expr, ExprSchemable, LogicalPlan};
use holdfast_functions::Type;
use holdfast_functions::ops::{is_trivial, select};

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |plan: LogicalPlan| {
        let LogicalPlan::Aggregate(aggregate) = &plan else { return Ok(Transformed::no(plan)) };
        let (input, names) = (aggregate.input.schema().clone(), NamePreserver::new(&plan));
        plan.map_expressions(|expr| {
            let name = names.save(&expr);
            let replace = |part: Expr| Ok(as_select(&part, &input).map_or(Transformed::no(part), Transformed::yes));
            Ok(expr.transform_up(replace)?.update_data(|expr| name.restore(expr)))
        })
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

fn as_select(expr: &Expr, input: &DFSchema) -> Option<Expr> {
    let Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(otherwise) }) = expr else { return None };
    let [(condition, then)] = &when_then_expr[..] else { return None };
    let data_type = then.get_type(input).ok().filter(|it| it.is_primitive())?;
    let ty = Type::from_arrow(&data_type).filter(|ty| ty.to_arrow() == data_type)?;
    // With a NULL on one side, DataFusion only masks the other.
    let has_null = [then, otherwise].iter().any(|side| side.as_literal().is_some_and(ScalarValue::is_null));
    let suits = !has_null && is_trivial(then) && is_trivial(otherwise) && otherwise.get_type(input).ok()? == data_type;
    suits.then(|| select(*condition.clone(), [*then.clone(), *otherwise.clone()], ty))
}
