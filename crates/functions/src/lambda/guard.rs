//! Conditions that must not fail on a row which does not need them.
//!
//! DataFusion computes both sides of `AND` and `OR` for a whole batch, so `n <> 0 AND 10 / n > 1` would fail.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::compute::{and_kleene, or_kleene};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use datafusion::physical_expr_common::utils::scatter;
use itertools::Itertools;

use super::attempt::on_failure;
use super::{Lambda, call_kernel};
use crate::ops::is_risky;
use crate::{Context, Invocation, Kernel, Type, Typed};

const AND: Kernel = Kernel::new("$and", |call| until_decided(call, false)).called_on_null();
const OR: Kernel = Kernel::new("$or", |call| until_decided(call, true)).called_on_null();
const OR_FAILS: Kernel = Kernel::new("$true_or_fails", true_or_fails).called_on_null();
pub(super) const KERNELS: [Kernel; 3] = [AND, OR, OR_FAILS];

/// The same value, with each risky operand of `AND` or `OR` left out where those before it have decided.
///
/// It comes after all other rewrites, which could not look into the result.
pub fn short_circuit(expr: Expr) -> Result<Transformed<Expr>> {
    expr.transform_down(|part| {
        let Expr::BinaryExpr(BinaryExpr { op: op @ (Operator::And | Operator::Or), .. }) = part else {
            return Ok(Transformed::no(part));
        };
        let operands = split_binary(&part, op);
        if !operands[1..].iter().any(|operand| is_risky(operand)) {
            return Ok(Transformed::no(part));
        }
        let kernel = if op == Operator::And { AND } else { OR };
        over_closures(kernel, operands.into_iter().cloned().collect()).map(Transformed::yes)
    })
}

/// The condition, but true where it fails.
pub fn true_on_failure(condition: Expr) -> Result<Expr> {
    over_closures(OR_FAILS, vec![condition])
}

fn over_closures(kernel: Kernel, conditions: Vec<Expr>) -> Result<Expr> {
    let closure = |body| Lambda::bind(&[], |_| Ok(Typed::new(body, Type::Boolean))).map(Typed::from);
    let closures = conditions.into_iter().map(closure).try_collect()?;
    Ok(call_kernel(kernel, closures, Type::Boolean, &Context::default())?.expr)
}

fn until_decided(call: &Invocation, decisive: bool) -> Result<ArrayRef> {
    let rows = call.rows();
    let mut result = BooleanArray::from(vec![!decisive; rows]);
    for position in 0..call.arg_count() {
        let open = if decisive { !result.values() } else { result.values().clone() };
        let open = result.nulls().map_or(open.clone(), |valid| &open | &!valid.inner());
        let (operand, open_rows) = (call.lambda(position)?, open.count_set_bits());
        // While most rows are open it is cheaper to compute them all than to pick them, unless that fails.
        let values = match (open_rows > rows / 2).then(|| operand.apply_to_rows(0..rows)) {
            Some(values) if values.is_ok() || open_rows == rows => values?,
            _ => {
                let picked = operand.apply(&[], &open.set_indices_u32().collect_vec())?;
                scatter(&BooleanArray::new(open, None), &picked)?
            }
        };
        result = (if decisive { or_kleene } else { and_kleene })(&result, values.as_boolean())?;
    }
    Ok(Arc::new(result))
}

fn true_or_fails(call: &Invocation) -> Result<ArrayRef> {
    let condition = call.lambda(0)?;
    on_failure(call.rows(), Arc::new(BooleanArray::from(vec![true])), |rows| condition.apply_to_rows(rows))
}
