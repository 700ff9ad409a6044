//! What a window function needs to see of the rows around its own.

use std::sync::Arc;

use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment, WindowFunction};
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, SortExpr, Window, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition,
};

use crate::optimize::eager_aggregation::Partials;
use crate::plan::build;

/// Further than this, too many rows would be in two blocks.
const MAX_REACH: u64 = 10_000;

pub struct Call {
    pub name: Column,
    pub function: WindowFunction,
    pub needs: Needs,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Needs {
    /// An aggregate of all the partition's rows, in any order.
    Partition,
    /// Only a summary of the earlier rows: their count, or their partial aggregates.
    Summary,
    /// So many rows before it, and after it.
    Neighbours(u64, u64),
}

pub fn function_of(expr: &Expr) -> Option<&WindowFunction> {
    match expr {
        Expr::Alias(alias) => function_of(&alias.expr),
        Expr::WindowFunction(function) => Some(function),
        _ => None,
    }
}

impl Call {
    /// `None` if it needs more than any of [`Needs`].
    pub fn of(name: Column, function: &WindowFunction, input: &DFSchema) -> Option<Self> {
        let call = Self { name, function: function.clone(), needs: Needs::Partition };
        // The arguments are computed more than once.
        let needs = call.find_needs(input).filter(|_| !Expr::from(function.clone()).is_volatile())?;
        Some(Self { needs, ..call })
    }

    fn find_needs(&self, input: &DFSchema) -> Option<Needs> {
        let WindowFunction { fun, params } = &self.function;
        let (frame, has_order) = (&params.window_frame, !params.order_by.is_empty());
        let starts_at_first = frame.start_bound.is_unbounded();
        let by_frame = || {
            let [(behind, _), (_, ahead)] = [reach(&frame.start_bound)?, reach(&frame.end_bound)?];
            (frame.units == WindowFrameUnits::Rows).then_some(Needs::Neighbours(behind, ahead))
        };
        let needs = match (fun, fun.name()) {
            (WindowFunctionDefinition::AggregateUDF(aggregate), _)
                if starts_at_first && frame.end_bound.is_unbounded() =>
            {
                return (!has_order || aggregate.order_sensitivity().is_insensitive()).then_some(Needs::Partition);
            }
            (WindowFunctionDefinition::WindowUDF(_), "row_number") => return Some(Needs::Summary),
            (WindowFunctionDefinition::AggregateUDF(_), _) if starts_at_first => {
                let is_flat = params.args.iter().all(|arg| arg.get_type(input).is_ok_and(|ty| !ty.is_nested()));
                Partials::of(&[self.as_aggregate()?], input)?;
                (is_flat && frame.end_bound == WindowFrameBound::CurrentRow).then_some(Needs::Summary)?
            }
            (WindowFunctionDefinition::AggregateUDF(_), _) | (_, "first_value" | "last_value" | "nth_value") => {
                by_frame()?
            }
            (_, "rank" | "dense_rank" | "percent_rank" | "cume_dist" | "ntile") => Needs::Summary,
            (_, name @ ("lag" | "lead")) if params.null_treatment != Some(NullTreatment::IgnoreNulls) => {
                let rows = params.args.get(1).map_or(Some(1), |rows| count(rows.as_literal()?))?;
                if name == "lag" { Needs::Neighbours(rows, 0) } else { Needs::Neighbours(0, rows) }
            }
            _ => return None,
        };
        has_order.then_some(needs)
    }

    pub fn as_aggregate(&self) -> Option<Expr> {
        let WindowFunction { fun: WindowFunctionDefinition::AggregateUDF(function), params } = self.function.clone()
        else {
            return None;
        };
        let (args, nulls) = (params.args, params.null_treatment);
        let call = AggregateFunction::new_udf(function, args, params.distinct, params.filter, Vec::new(), nulls);
        Some(Expr::AggregateFunction(call))
    }
}

/// How many rows behind, and how many ahead.
fn reach(bound: &WindowFrameBound) -> Option<(u64, u64)> {
    Some(match bound {
        WindowFrameBound::Preceding(rows) => (count(rows)?, 0),
        WindowFrameBound::CurrentRow => (0, 0),
        WindowFrameBound::Following(rows) => (0, count(rows)?),
    })
}

fn count(rows: &ScalarValue) -> Option<u64> {
    let rows = match *rows {
        ScalarValue::UInt64(rows) => rows?,
        ScalarValue::Int64(rows) => rows?.try_into().ok()?,
        _ => return None,
    };
    (rows <= MAX_REACH).then_some(rows)
}

/// Computes the functions over these partitions and in this order, whatever they had before.
pub fn window(
    input: LogicalPlan,
    keys: &[Column],
    order: &[SortExpr],
    functions: Vec<(Column, WindowFunction)>,
) -> Result<LogicalPlan> {
    let call = |(name, mut function): (Column, WindowFunction)| {
        function.params.partition_by = keys.iter().cloned().map(Expr::Column).collect();
        function.params.order_by = order.to_vec();
        build::named(function.into(), name)
    };
    Window::try_new(functions.into_iter().map(call).collect(), Arc::new(input)).map(LogicalPlan::Window)
}
