//! An item of a select list must not fail for a row that a sorted `LIMIT`, a `QUALIFY` or an aggregate's `FILTER` drops.
//!
//! The item is still computed where it is written, but gives an *outcome*: its value, or its failure as a value. The first
//! operator that needs the value raises the failure. To compute the item later instead would carry its inputs, which may
//! be far wider, through the sort.
//!
//! ```text
//!                                      Project: r = value_of(r)
//! Sort: orders DESC, LIMIT 10            Sort: orders DESC, LIMIT 10
//!   Project: r = revenue / orders  =>      Project: r = outcome_of(revenue / orders)
//! ```
//!
//! A failure takes 16 bytes in every row. So where a sort or a window holds the rows, and the item's inputs are a few numbers
//! that take no more than its outcome, the column carries those instead, and whoever needs the value computes it.
//!
//! With `ORDER BY r` the sort needs every row's value, and the plan stays as it is.

use std::collections::{HashMap, HashSet};

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, ExprSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, Projection, Sort};
use holdfast_functions::failure::is_risky;
use holdfast_functions::lambda::{outcome_of, value_of};
use holdfast_functions::nested::{field, row};
use holdfast_functions::{Type, Typed};
use itertools::Itertools;

use crate::plan::build;

/// Of a text's view, which is what a failure takes.
const VIEW_BYTES: usize = 16;

/// The columns that hold something else in place of their values.
type Outcomes = HashMap<Column, Carried>;

/// What such a column holds, with its type.
#[derive(Clone)]
enum Carried {
    Outcome(Type),
    /// A row of the `columns` that the `item` reads.
    Inputs {
        ty: Type,
        item: Expr,
        columns: Vec<Column>,
    },
}

impl Carried {
    /// The item's inputs as one row, unless its outcome would be smaller.
    fn inputs_of(item: &Expr, input: &DFSchema) -> Result<Option<(Expr, Self)>> {
        let columns = item.column_refs().into_iter().cloned().sorted().collect_vec();
        let types: Vec<&DataType> = columns.iter().map(|column| input.data_type(column)).try_collect()?;
        let bytes: Option<usize> = types.iter().map(|it| it.primitive_width()).sum();
        let outcome_bytes = item.get_type(input)?.primitive_width().unwrap_or(VIEW_BYTES) + VIEW_BYTES;
        let has_subquery = item.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_))))?;
        if has_subquery || !bytes.is_some_and(|bytes| (1..=outcome_bytes).contains(&bytes)) {
            return Ok(None);
        }
        let typed = |(column, layout): (&Column, &DataType)| {
            Some(Typed::new(column.clone().into(), Type::from_arrow(layout).filter(|ty| ty.to_arrow() == *layout)?))
        };
        let inputs = columns.iter().zip(types).map(typed).collect::<Option<_>>().map(row);
        Ok(inputs.map(|inputs| (inputs.expr, Self::Inputs { ty: inputs.ty, item: item.clone(), columns })))
    }

    /// The item's value, from the column that carries it.
    fn value(&self, carrier: Expr) -> Result<Expr> {
        match self {
            Self::Outcome(ty) => Ok(value_of(Typed::new(carrier, ty.clone()))),
            Self::Inputs { ty, item, columns } => {
                let read = |part: Expr| match columns.iter().position(|column| Some(column) == part.try_as_col()) {
                    Some(index) => Ok(Transformed::yes(field(Typed::new(carrier.clone(), ty.clone()), index)?.expr)),
                    None => Ok(Transformed::no(part)),
                };
                item.clone().transform_up(read).data()
            }
        }
    }
}

pub fn defer_failures(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(defer(plan, &HashSet::new(), false)?.data.0)
}

/// The same columns, of which those in `may_wait` can have become outcomes. `is_held` if they wait in a sort or a window.
fn defer(plan: LogicalPlan, may_wait: &HashSet<Column>, is_held: bool) -> Result<Transformed<(LogicalPlan, Outcomes)>> {
    let holds_input = match plan {
        LogicalPlan::Sort(_) | LogicalPlan::Window(_) => true,
        LogicalPlan::Aggregate(_) => false,
        _ => is_held && !may_wait.is_empty(),
    };
    let (waiting_inputs, mut outcomes) = (inputs_that_may_wait(&plan, may_wait), Outcomes::new());
    let mut of_input = |input, may_wait: &_| {
        Ok(defer(input, may_wait, holds_input)?.update_data(|(input, found)| {
            outcomes.extend(found);
            input
        }))
    };
    let plan = plan.map_subqueries(|subquery| subquery.map_children(|it| of_input(it, &HashSet::new())))?;
    let plan = plan.transform_sibling(|plan| plan.map_children(|input| of_input(input, &waiting_inputs)))?;
    let (plan, outcomes) = match plan.data {
        LogicalPlan::Projection(projection) if plan.transformed || has_risky_item(&projection, may_wait) => {
            of_projection(projection, may_wait, is_held, &outcomes)?
        }
        unchanged if !plan.transformed => return Ok(Transformed::no((unchanged, outcomes))),
        LogicalPlan::Aggregate(aggregate) => (of_aggregate(aggregate, &outcomes)?, Outcomes::new()),
        other => {
            let (passed, due) = outcomes.into_iter().partition(|(column, _)| may_wait.contains(column));
            (with_values(other.recompute_schema()?, &due)?, passed)
        }
    };
    Ok(Transformed::yes((plan, outcomes)))
}

/// The input's columns whose values are not needed before some rows have been dropped, by this operator or one above it.
fn inputs_that_may_wait(plan: &LogicalPlan, may_wait: &HashSet<Column>) -> HashSet<Column> {
    let (candidates, needed) = match plan {
        LogicalPlan::Sort(Sort { fetch: Some(_), .. }) | LogicalPlan::Limit(_) | LogicalPlan::Filter(_) => {
            (plan.schema().columns(), plan.expressions())
        }
        _ if may_wait.is_empty() && !matches!(plan, LogicalPlan::Aggregate(_)) => return HashSet::new(),
        LogicalPlan::Sort(_) | LogicalPlan::Window(_) => (may_wait.iter().cloned().collect(), plan.expressions()),
        LogicalPlan::Projection(projection) => {
            let due = items(projection).filter(|(name, _)| !may_wait.contains(name)).map(|(_, item)| item.clone());
            (projection.input.schema().columns(), due.collect())
        }
        LogicalPlan::Aggregate(aggregate) if aggregate.aggr_expr.iter().any(|call| filter_of(call).is_some()) => {
            let due = aggregate.aggr_expr.iter().map(|call| filter_of(call).unwrap_or(call));
            (aggregate.input.schema().columns(), due.chain(&aggregate.group_expr).cloned().collect())
        }
        _ => return HashSet::new(),
    };
    let needed: HashSet<_> = needed.iter().flat_map(Expr::column_refs).collect();
    candidates.into_iter().filter(|column| !needed.contains(column)).collect()
}

fn items(projection: &Projection) -> impl Iterator<Item = (Column, &Expr)> {
    projection.schema.columns().into_iter().zip(&projection.expr)
}

fn has_risky_item(projection: &Projection, may_wait: &HashSet<Column>) -> bool {
    !may_wait.is_empty() && items(projection).any(|(name, item)| may_wait.contains(&name) && can_defer(item))
}

/// A batch that fails is computed again in parts, which would favour the draws of a random item that succeed.
fn can_defer(item: &Expr) -> bool {
    is_risky(item) && !item.is_volatile()
}

fn filter_of(call: &Expr) -> Option<&Expr> {
    match call {
        Expr::Alias(alias) => filter_of(&alias.expr),
        Expr::AggregateFunction(call) => call.params.filter.as_deref(),
        _ => None,
    }
}

fn of_projection(
    list: Projection,
    may_wait: &HashSet<Column>,
    is_held: bool,
    inputs: &Outcomes,
) -> Result<(LogicalPlan, Outcomes)> {
    let (mut exprs, mut outcomes) = (Vec::new(), Outcomes::new());
    for (name, item) in items(&list) {
        let item = item.clone().unalias();
        let value = reading(item.clone(), inputs)?;
        let outcome = match item.try_as_col().and_then(|column| inputs.get(column)) {
            _ if !may_wait.contains(&name) || !can_defer(&value) => None,
            Some(carried) => Some((item, carried.clone())),
            None if is_held && let Some(inputs) = Carried::inputs_of(&value, list.input.schema())? => Some(inputs),
            None => outcome_of(value.clone(), &value.get_type(list.input.schema())?)?
                .map(|outcome| (outcome.expr, Carried::Outcome(outcome.ty))),
        };
        let (carrier, carried) = outcome.unzip();
        outcomes.extend(carried.map(|carried| (name.clone(), carried)));
        exprs.push(build::named(carrier.unwrap_or(value), name));
    }
    Ok((LogicalPlan::Projection(Projection::try_new(exprs, list.input)?), outcomes))
}

/// A call's arguments are computed only for the rows that pass its `FILTER`.
fn of_aggregate(aggregate: Aggregate, inputs: &Outcomes) -> Result<LogicalPlan> {
    let over_outcomes = |call: Expr| {
        let name = NamePreserver::new_for_projection().save(&call);
        reading(call, inputs).map(|call| name.restore(call))
    };
    let calls = aggregate.aggr_expr.into_iter().map(over_outcomes).try_collect()?;
    Aggregate::try_new(aggregate.input, aggregate.group_expr, calls).map(LogicalPlan::Aggregate)
}

/// Turns these outcomes back into values.
fn with_values(plan: LogicalPlan, due: &Outcomes) -> Result<LogicalPlan> {
    if due.is_empty() {
        return Ok(plan);
    }
    let value = |column: Column| reading(column.clone().into(), due).map(|value| (column, value));
    let values = plan.schema().columns().into_iter().map(value).try_collect()?;
    build::project(plan, Vec::new(), values)
}

/// The expression, with the value taken out of each outcome that it reads.
fn reading(expr: Expr, outcomes: &Outcomes) -> Result<Expr> {
    let read = |part: Expr| match part.try_as_col().and_then(|column| outcomes.get(column)) {
        Some(carried) => carried.value(part).map(Transformed::yes),
        None => Ok(Transformed::no(part)),
    };
    expr.transform_up(read).data()
}
