//! Reads all the percentiles that an aggregate wants of one value from one sketch.
//!
//! ```text
//! Aggregate: approx_percentile(x, 1, 0.5),        Projection: element_at(p, 1), element_at(p, 2)
//!            approx_percentile(x, 1, 0.9)    =>     Aggregate: approx_percentiles(x, 1, 0.5, 0.9) AS p
//! ```
//!
//! The fractions must be constants that are not NULL, since a row with a NULL fraction would be left out of all percentiles.

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};
use holdfast_functions::aggregate::function;
use holdfast_functions::{Context, Type, Typed, call};
use holdfast_protocol::Optimization;
use itertools::Itertools;

use super::ExactExpr;
use crate::plan::build;

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |plan| match &plan {
        LogicalPlan::Aggregate(aggregate)
            if aggregate.aggr_expr.iter().filter_map(sketch_of).duplicates().count() > 0
                && Optimization::SharedPercentiles.fires() =>
        {
            with_shared_sketches(aggregate).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(plan)),
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

/// A call of `approx_percentile` without its constant fraction, and that fraction.
fn parts(expr: &Expr) -> Option<(AggregateFunction, Expr)> {
    let mut call = match expr {
        Expr::Alias(alias) => return parts(&alias.expr),
        Expr::AggregateFunction(call)
            if call.func.name() == "approx_percentile" && !call.params.distinct && !expr.is_volatile() =>
        {
            call.clone()
        }
        _ => return None,
    };
    let fraction = call.params.args.pop_if(|last| matches!(last, Expr::Literal(ScalarValue::Float64(Some(_)), _)))?;
    Some((call, fraction))
}

/// It is equal for the calls that can share a sketch.
fn sketch_of(expr: &Expr) -> Option<ExactExpr> {
    parts(expr).map(|(call, _)| ExactExpr::of(Expr::AggregateFunction(call)))
}

fn with_shared_sketches(aggregate: &Aggregate) -> Result<LogicalPlan> {
    let columns = aggregate.schema.columns();
    let names = &columns[columns.len() - aggregate.aggr_expr.len()..];
    let sketches = aggregate.aggr_expr.iter().map(sketch_of).collect_vec();
    let mut calls = itertools::izip!(&aggregate.aggr_expr, names, &sketches).collect_vec();
    let (mut functions, mut elements) = (Vec::new(), Vec::new());
    for sketch in sketches.iter().flatten().duplicates() {
        let column = Column::from_name(format!("__percentiles_{}", functions.len()));
        let (all, mut shared) = (Typed::new(column.clone().into(), Type::array(Type::Double)), None);
        let own = calls.extract_if(.., |(.., its)| its.as_ref() == Some(sketch));
        for (position, ((one, fraction), name)) in
            (1..).zip(own.filter_map(|(expr, name, _)| Some((parts(expr)?, name))))
        {
            shared
                .get_or_insert(AggregateFunction { func: function("approx_percentiles"), ..one })
                .params
                .args
                .push(fraction);
            let element = call("element_at", vec![all.clone(), Typed::bigint(position)], &Context::default())?;
            elements.push((name.clone(), element.expr));
        }
        functions.extend(shared.map(|shared| build::named(Expr::AggregateFunction(shared), column)));
    }
    functions.extend(calls.into_iter().map(|(expr, ..)| expr.clone()));
    let grouped = Aggregate::try_new(aggregate.input.clone(), aggregate.group_expr.clone(), functions)?;
    build::project(build::extend(LogicalPlan::Aggregate(grouped), elements)?, columns, Vec::new())
}

#[cfg(test)]
#[test]
fn only_percentiles_of_the_same_rows_and_values_share_a_sketch() {
    use datafusion::logical_expr::{ExprFunctionExt, LogicalPlanBuilder, col, lit};
    let of = |value, fraction| function("approx_percentile").call(vec![col(value), lit(1.), fraction]);
    let calls = [
        of("column1", lit(0.5)),
        of("column2", lit(0.5)),
        of("column1", lit(0.9)),
        of("column1", col("column2")),
        of("column1", lit(ScalarValue::Float64(None))),
        of("column1", lit(0.1)).filter(col("column2").gt(lit(0.))).build().unwrap(),
    ];
    let rows = LogicalPlanBuilder::values(vec![vec![lit(1.), lit(1.)]]).unwrap().build().unwrap();
    let plan = build::aggregate(rows, Vec::new(), calls.into()).unwrap();
    let shared = rewrite(plan.clone()).unwrap();
    assert_eq!(shared.schema().fields(), plan.schema().fields());
    let LogicalPlan::Aggregate(aggregate) = shared.inputs()[0].inputs()[0] else { panic!("{shared}") };
    assert_eq!(aggregate.aggr_expr.len(), 5);
    assert!(
        aggregate.aggr_expr[0]
            .to_string()
            .starts_with("approx_percentiles(column1, Float64(1), Float64(0.5), Float64(0.9))")
    );
}
