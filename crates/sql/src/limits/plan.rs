//! The bounds that are checked on the plan.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};
use holdfast_functions::kernel::BoundKernel;

use super::*;

pub fn check_plan(plan: &LogicalPlan) -> Result<()> {
    let mut operators = 0;
    plan.apply_with_subqueries(|operator| {
        operator.schema().fields().iter().try_for_each(|field| check_column_type(field.data_type()))?;
        operators += 1;
        if operators > MAX_OPERATORS {
            return Err(exceeded(format_args!("more than {MAX_OPERATORS} operators")));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    inlined_sizes(plan).map(drop)
}

/// For plans that have been optimized, where constants have been folded and conditions copied.
pub fn check_constants<'a>(plans: impl IntoIterator<Item = &'a LogicalPlan>) -> Result<()> {
    let mut bytes = 0;
    let mut count = |part: &Expr| {
        bytes += match part {
            Expr::Literal(value, _) => value.size() - size_of_val(value),
            Expr::ScalarFunction(call) => BoundKernel::of(&call.func).map_or(0, BoundKernel::closure_bytes),
            _ => 0,
        };
        match bytes > MAX_CONSTANT_BYTES {
            true => {
                Err(exceeded(format_args!("constants of over {} MiB, counting each use", MAX_CONSTANT_BYTES >> 20)))
            }
            false => Ok(TreeNodeRecursion::Continue),
        }
    };
    for plan in plans {
        plan.apply_with_subqueries(|operator| operator.apply_expressions(|expr| expr.apply(&mut count)))?;
    }
    Ok(())
}

pub fn check_column_type(data_type: &DataType) -> Result<()> {
    check_depth(data_type, MAX_TYPE_DEPTH)
}

pub fn check_value_type(data_type: &DataType) -> Result<()> {
    check_depth(data_type, MAX_VALUE_DEPTH)
}

fn check_depth(data_type: &DataType, most: usize) -> Result<()> {
    if type_depth(data_type) > most {
        Err(exceeded(format_args!("a type more than {most} levels deep")))
    } else {
        Ok(())
    }
}

fn type_depth(data_type: &DataType) -> usize {
    match data_type {
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::FixedSizeList(item, _)
        | DataType::Map(item, _) => 1 + type_depth(item.data_type()),
        DataType::Struct(fields) => 1 + fields.iter().map(|field| type_depth(field.data_type())).max().unwrap_or(0),
        _ => 0,
    }
}

/// For each column of `plan`, the size of its expression with the columns that it uses written out. The optimizer
/// does write them out, to push a filter down or fold a constant, so a few lines can double a few dozen times.
fn inlined_sizes(plan: &LogicalPlan) -> Result<HashMap<Column, usize>> {
    let mut sizes = HashMap::new();
    for input in plan.inputs() {
        for (name, size) in inlined_sizes(input)? {
            sizes.entry(name).and_modify(|other: &mut usize| *other = size.max(*other)).or_insert(size);
        }
    }
    plan.apply_subqueries(|subquery| inlined_sizes(subquery.inputs()[0]).map(|_| TreeNodeRecursion::Continue))?;
    let mut own = Vec::new();
    plan.apply_expressions(|expr| {
        own.push(inlined_size(expr, &sizes)?);
        Ok(TreeNodeRecursion::Continue)
    })?;
    if let LogicalPlan::Projection(projection) = plan {
        sizes = projection.schema.columns().into_iter().zip(own).collect();
    }
    Ok(sizes)
}

fn inlined_size(expr: &Expr, columns: &HashMap<Column, usize>) -> Result<usize> {
    const BYTES_PER_NODE: usize = 64;
    let mut size = match expr {
        Expr::Column(column) => return Ok(columns.get(column).copied().unwrap_or(1)),
        Expr::Literal(value, _) => 1 + value.try_as_str().flatten().map_or(0, str::len) / BYTES_PER_NODE,
        _ => 1,
    };
    let mut first_operand = None;
    expr.apply_children(|operand| {
        let operand = inlined_size(operand, columns)?;
        first_operand.get_or_insert(operand);
        size += operand;
        Ok(TreeNodeRecursion::Continue)
    })?;
    // These are simplified into forms that repeat their operands.
    size += match expr {
        Expr::Between(_) => first_operand.unwrap_or(0),
        Expr::InList(list) if list.list.len() <= 3 => first_operand.unwrap_or(0) * 2,
        Expr::ScalarFunction(call) if ["coalesce", "nvl"].contains(&call.name()) => size,
        // These are not, but their conditions are walked twice to find their type.
        Expr::ScalarFunction(call) if call.name() == "nvl2" => first_operand.unwrap_or(0),
        Expr::Case(_) => first_operand.unwrap_or(0),
        _ => 0,
    };
    if size > MAX_INLINED_SIZE {
        return Err(exceeded("an expression that grows too large when the columns it uses are written out"));
    }
    Ok(size)
}
