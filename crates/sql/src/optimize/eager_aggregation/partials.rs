//! An aggregate as partial results, which can be merged any number of times and then finished.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::expr::{AggregateFunction, AggregateFunctionParams};
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, Projection, cast, lit, when};
use holdfast_functions::aggregate::{self, MEAN};
use holdfast_functions::failure::is_infallible;
use holdfast_functions::{Context, Type, Typed};
use itertools::Itertools;

use crate::optimize::ExactExpr;

pub struct Partials {
    pub calls: Vec<AggregateFunction>,
    /// One for each of the original functions, over the partials' columns.
    pub finals: Vec<Expr>,
}

impl Partials {
    /// `None` unless every function can be split.
    pub fn of(functions: &[Expr], input: &DFSchema) -> Option<Self> {
        let mut partials = Self { calls: Vec::new(), finals: Vec::new() };
        for function in functions {
            let Expr::AggregateFunction(call) = function.clone().unalias_nested().data else { return None };
            let finished = partials.split(&call, input)?;
            partials.finals.push(finished);
        }
        Some(partials)
    }

    fn split(&mut self, call: &AggregateFunction, input: &DFSchema) -> Option<Expr> {
        let AggregateFunctionParams { args, distinct: false, filter, .. } = &call.params else { return None };
        let [argument] = &args[..] else { return None };
        if !args.iter().chain(filter.as_deref()).all(|expr| is_infallible(expr) && !expr.contains_scalar_subquery()) {
            return None;
        }
        let argument_type = argument.get_type(input).ok()?;
        let mut partial =
            |name: &str, argument: &Expr| self.column_of(aggregate(name, argument.clone(), filter.clone()));
        match call.func.name() {
            name @ ("min" | "max") => Some(partial(name, argument)),
            "count" => {
                let count = partial("count", argument);
                when(count.clone().is_null(), lit(0_i64)).otherwise(count).ok()
            }
            name @ ("sum" | "avg") => {
                let term = term(argument, &argument_type)?;
                let result_of = |function: &str, argument: DataType| {
                    Type::from_arrow(&aggregate::function(function).return_type(&[argument]).ok()?)
                };
                let total = Typed::new(partial("sum", &term), result_of("sum", term.get_type(input).ok()?)?);
                let (result, context) = (result_of(name, argument_type)?, Context::default());
                Some(match name {
                    "sum" => holdfast_functions::cast::cast(total, &result, &context).ok()?.expr,
                    _ => {
                        MEAN.call(vec![total, Typed::new(partial("count", argument), Type::Bigint)], result, &context)
                            .expr
                    }
                })
            }
            _ => None,
        }
    }

    fn column_of(&mut self, call: AggregateFunction) -> Expr {
        let exactly = |call: &AggregateFunction| ExactExpr::of(Expr::AggregateFunction(call.clone()));
        let index =
            self.calls.iter().position(|other| *other == call && exactly(other) == exactly(&call)).unwrap_or_else(
                || {
                    self.calls.push(call);
                    self.calls.len() - 1
                },
            );
        Expr::Column(Column::from_name(partial_name(index)))
    }

    /// The partial results of the original rows.
    pub fn begin(&self, input: Arc<LogicalPlan>, keys: Vec<Expr>) -> Result<LogicalPlan> {
        Aggregate::try_new(input, keys, named(self.calls.iter().cloned())).map(LogicalPlan::Aggregate)
    }

    /// The partial results of coarser groups, from those of finer ones.
    pub fn merge(&self, input: Arc<LogicalPlan>, keys: Vec<Expr>) -> Result<LogicalPlan> {
        Aggregate::try_new(input, keys, self.merges()).map(LogicalPlan::Aggregate)
    }

    /// The calls that merge partial results, each under the name of the column that it merges.
    pub fn merges(&self) -> Vec<Expr> {
        let merge =
            |(index, call)| aggregate(Self::merged_by(call), Column::from_name(partial_name(index)).into(), None);
        named(self.calls.iter().enumerate().map(merge))
    }

    pub fn merged_by(call: &AggregateFunction) -> &str {
        if call.func.name() == "count" { "sum" } else { call.func.name() }
    }

    /// The original functions' values, given the merged result of each call.
    pub fn finals_over(&self, merged: &[Expr]) -> Result<Vec<Expr>> {
        let substitute = |part: Expr| {
            let is_it = |index: &usize| part.try_as_col().is_some_and(|column| column.name == partial_name(*index));
            Ok((0..merged.len())
                .find(is_it)
                .map_or(Transformed::no(part.clone()), |at| Transformed::yes(merged[at].clone())))
        };
        self.finals.iter().map(|value| value.clone().transform_up(substitute).data()).collect()
    }

    /// Gives the columns of the original aggregate, or `None` if `merged` does not have as many keys.
    pub fn finish(&self, merged: LogicalPlan, original: &DFSchema) -> Option<Result<LogicalPlan>> {
        let keys = merged.schema().columns().into_iter().dropping_back(self.calls.len()).map(Expr::Column);
        let values = keys.chain(self.finals.iter().cloned()).collect_vec();
        (values.len() == original.fields().len()).then(|| {
            let named = values.into_iter().zip(original.columns());
            let named = named.map(|(value, name)| value.alias_qualified(name.relation, name.name)).collect();
            Projection::try_new(named, Arc::new(merged)).map(LogicalPlan::Projection)
        })
    }
}

/// The argument in a type whose partial sums cannot overflow, as those of bigints can although the whole sum does not.
fn term(argument: &Expr, data_type: &DataType) -> Option<Expr> {
    match data_type {
        DataType::Int64 => Some(cast(argument.clone(), DataType::Decimal128(20, 0))),
        DataType::Decimal128(..=28, _) | DataType::Float64 => Some(argument.clone()),
        _ => None,
    }
}

fn named(calls: impl Iterator<Item = AggregateFunction>) -> Vec<Expr> {
    calls.enumerate().map(|(index, call)| Expr::AggregateFunction(call).alias(partial_name(index))).collect()
}

fn partial_name(index: usize) -> String {
    format!("__partial_{index}")
}

fn aggregate(name: &str, argument: Expr, filter: Option<Box<Expr>>) -> AggregateFunction {
    AggregateFunction::new_udf(aggregate::function(name), vec![argument], false, filter, Vec::new(), None)
}
