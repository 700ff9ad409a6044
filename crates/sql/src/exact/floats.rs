//! Where exact numbers meet floats.
//!
//! DataFusion compares a double with a decimal by casting the double to `decimal(30,15)`, so `1e-20 > 0.0` is false
//! and `1e20 > 0.0` fails. These rules run before its coercion and leave it no such pairs.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::functions::math::round;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, ExprSchemable, LogicalPlan, Operator, Projection, Subquery, TryCast, Union, cast,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::Operation;

/// Functions whose arguments are all cast to one type.
const UNIFYING: [&str; 8] = ["coalesce", "nvl", "nvl2", "nullif", "greatest", "least", "make_array", "array"];

/// Aggregates whose result lies between two values, and would be cut off at a decimal's scale.
const INTERPOLATING: [&str; 2] = ["median", "percentile_cont"];

/// A decimal beside a float becomes a float, and a cast to an integer rounds, as in Trino and PostgreSQL.
#[derive(Debug)]
pub struct PreferFloats;

impl AnalyzerRule for PreferFloats {
    fn name(&self) -> &str {
        "prefer_floats"
    }

    fn analyze(&self, plan: LogicalPlan, _config: &ConfigOptions) -> Result<LogicalPlan> {
        // Once a type has changed, the schemas of the operators visited after it may be stale.
        let mut is_stale = false;
        let rewrite = |plan| {
            let plan = rewrite_operator(plan)?;
            is_stale |= plan.transformed;
            if is_stale { plan.data.recompute_schema().map(Transformed::yes) } else { Ok(plan) }
        };
        plan.transform_up_with_subqueries(rewrite).data()
    }
}

fn rewrite_operator(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let schema = merge_schema(&plan.inputs());
    let names = NamePreserver::new(&plan);
    let rewrite = |expr: Expr| {
        let name = names.save(&expr);
        let expr = expr.transform_up(|expr| rewrite_expr(expr, &schema))?;
        Ok(if expr.transformed { expr.update_data(|expr| name.restore(expr)) } else { expr })
    };
    match plan {
        LogicalPlan::Union(union) => unify_branches(union).map(Transformed::yes),
        LogicalPlan::Join(mut join) => {
            for (left, right) in &mut join.on {
                let types = [left.get_type(join.left.schema()), right.get_type(join.right.schema())];
                if let Some(float) = common_float(types.into_iter().flatten()) {
                    (*left, *right) = (cast(left.clone(), float.clone()), cast(right.clone(), float));
                }
            }
            LogicalPlan::Join(join).map_expressions(rewrite)
        }
        other => other.map_expressions(|expr| match expr {
            Expr::GroupingSet(_) => expr.map_children(rewrite),
            _ => rewrite(expr),
        }),
    }
}

fn rewrite_expr(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let changed = match &mut expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) => {
            return Ok(quotient(left, right, schema).map_or(Transformed::no(expr), Transformed::yes));
        }
        Expr::BinaryExpr(BinaryExpr { left, right, .. }) => unify(vec![left, right], schema),
        Expr::Between(between) => unify(vec![&mut between.expr, &mut between.low, &mut between.high], schema),
        Expr::InList(list) => unify(list.list.iter_mut().chain([&mut *list.expr]).collect(), schema),
        Expr::Case(case) => {
            let (mut tested, mut results): (Vec<&mut Expr>, Vec<&mut Expr>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            tested.extend(case.expr.as_deref_mut());
            results.extend(case.else_expr.as_deref_mut());
            unify(tested, schema) | unify(results, schema)
        }
        Expr::ScalarFunction(call) if UNIFYING.contains(&call.name()) => unify(call.args.iter_mut().collect(), schema),
        Expr::AggregateFunction(call) if INTERPOLATING.contains(&call.func.name()) => {
            let values =
                call.params.args.iter_mut().take(1).chain(call.params.order_by.iter_mut().map(|key| &mut key.expr));
            values.fold(false, |changed, value| decimal_to_double(value, schema) | changed)
        }
        Expr::WindowFunction(call) if INTERPOLATING.contains(&call.fun.name()) => {
            call.params.args.first_mut().is_some_and(|value| decimal_to_double(value, schema))
        }
        Expr::InSubquery(test) => unify_with_subquery(&mut test.expr, &mut test.subquery, schema)?,
        Expr::SetComparison(test) => unify_with_subquery(&mut test.expr, &mut test.subquery, schema)?,
        Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) => {
            let has_fraction = value.get_type(schema).is_ok_and(|from| from.is_floating() || from.is_decimal());
            let rounds = has_fraction && field.data_type().is_integer();
            if rounds {
                **value = round().call(vec![std::mem::take(value)]);
            }
            rounds
        }
        _ => false,
    };
    Ok(Transformed::new_transformed(expr, changed))
}

/// The widest of the floats, if there are decimals too.
fn common_float(types: impl Iterator<Item = DataType>) -> Option<DataType> {
    let types: Vec<_> = types.filter(DataType::is_numeric).collect();
    let widest = types.iter().filter(|data_type| data_type.is_floating()).max()?;
    types.iter().any(DataType::is_decimal).then(|| widest.clone())
}

fn unify(exprs: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    let Some(float) = common_float(exprs.iter().filter_map(|expr| expr.get_type(schema).ok())) else { return false };
    for expr in
        exprs.into_iter().filter(|expr| expr.get_type(schema).is_ok_and(|from| from.is_numeric() && from != float))
    {
        *expr = cast(std::mem::take(expr), float.clone());
    }
    true
}

fn decimal_to_double(value: &mut Expr, schema: &DFSchema) -> bool {
    let is_decimal = value.get_type(schema).is_ok_and(|from| from.is_decimal());
    if is_decimal {
        *value = cast(std::mem::take(value), DataType::Float64);
    }
    is_decimal
}

fn unify_with_subquery(value: &mut Expr, subquery: &mut Subquery, schema: &DFSchema) -> Result<bool> {
    let [column] = &subquery.subquery.schema().fields()[..] else { return Ok(false) };
    let types = value.get_type(schema).into_iter().chain([column.data_type().clone()]);
    let Some(float) = common_float(types) else { return Ok(false) };
    *value = std::mem::take(value).cast_to(&float, schema)?;
    subquery.subquery = cast_columns(&subquery.subquery, &[Some(float)])?;
    Ok(true)
}

/// Also settles the union's types, which until now were those of its first branch.
fn unify_branches(mut union: Union) -> Result<LogicalPlan> {
    let types = |index| union.inputs.iter().map(move |input| input.schema().field(index).data_type().clone());
    let floats: Vec<_> = (0..union.schema.fields().len()).map(|index| common_float(types(index))).collect();
    if floats.iter().any(Option::is_some) {
        union.inputs = union.inputs.iter().map(|input| cast_columns(input, &floats)).collect::<Result<_>>()?;
    }
    let schema = Union::try_new_with_loose_types(union.inputs.clone())?.schema;
    TypeCoercionRewriter::coerce_union(Union { schema, ..union })
}

fn cast_columns(plan: &Arc<LogicalPlan>, types: &[Option<DataType>]) -> Result<Arc<LogicalPlan>> {
    let columns = plan.schema().columns().into_iter().zip(types).map(|(column, to)| match to {
        Some(to) => cast(Expr::Column(column.clone()), to.clone()).alias_qualified(column.relation, column.name),
        None => Expr::Column(column),
    });
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns.collect(), Arc::clone(plan))?)))
}

/// A quotient has no exact decimal form. DataFusion cuts it off four digits after the dividend's scale, so that
/// `1.0 / 300000` is zero; a double keeps fifteen significant digits at any magnitude.
fn quotient(left: &Expr, right: &Expr, schema: &DFSchema) -> Option<Expr> {
    let types = [left.get_type(schema).ok()?, right.get_type(schema).ok()?];
    let is_exact = |data_type: &DataType| data_type.is_decimal() || data_type.is_integer() || data_type.is_null();
    let operands = || vec![cast(left.clone(), DataType::Float64), cast(right.clone(), DataType::Float64)];
    // No integer holds both, so DataFusion would divide them as decimals.
    let is_mixed = types.contains(&DataType::UInt64) && types.iter().any(DataType::is_signed_integer);
    ((is_mixed || types.iter().any(DataType::is_decimal)) && types.iter().all(is_exact))
        .then(|| Operation::Divide.function().call(operands()))
}

/// Divides while the text is bound already, so that `VALUES` and outer references, whose types are fixed then, see
/// doubles. [`PreferFloats`] catches the operands that only turn out to be decimals later.
#[derive(Debug)]
pub struct DivideDecimalsAsDoubles;

impl ExprPlanner for DivideDecimalsAsDoubles {
    fn plan_binary_op(&self, expr: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let planned = (expr.op == BinaryOperator::Divide).then(|| quotient(&expr.left, &expr.right, schema));
        Ok(planned.flatten().map_or(PlannerResult::Original(expr), PlannerResult::Planned))
    }
}
