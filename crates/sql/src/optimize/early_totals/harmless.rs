//! Expressions that no row can make fail. Only those may be computed for rows that a join is about to drop.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};

use crate::exact::{Operation, checked_functions};
use crate::repair::plain_float;

pub fn is_harmless(expr: &Expr, schema: &DFSchema) -> bool {
    expr.exists(|part| Ok(!is_harmless_step(part, schema)?)).is_ok_and(|has_risk| !has_risk)
}

fn is_harmless_step(expr: &Expr, schema: &DFSchema) -> Result<bool> {
    use Operator::*;
    Ok(match expr {
        Expr::Column(_) | Expr::Literal(..) | Expr::Alias(_) | Expr::Case(_) | Expr::InList(_) => true,
        Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::Not(_) => true,
        Expr::BinaryExpr(binary) => {
            matches!(binary.op, Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or) || expr.get_type(schema)?.is_floating()
        }
        Expr::Cast(cast) => widens(&cast.expr.get_type(schema)?, cast.field.data_type()),
        Expr::ScalarFunction(call) if call.func == Operation::Divide.function() => {
            matches!(call.args[1].as_literal(), Some(ScalarValue::Float64(Some(divisor))) if *divisor != 0.)
        }
        Expr::ScalarFunction(call) if call.func == *plain_float() => true,
        // Short of 38 digits, the type of a decimal result has room for any operands.
        Expr::ScalarFunction(call) if checked_functions().contains(&call.func) => {
            matches!(expr.get_type(schema)?, DataType::Decimal128(..38, _))
        }
        _ => false,
    })
}

fn widens(from: &DataType, to: &DataType) -> bool {
    match (whole_digits(from), whole_digits(to)) {
        _ if *to == DataType::Float64 => from.is_numeric(),
        (Some(from_digits), Some(to_digits)) if from.is_integer() && to.is_decimal() => from_digits <= to_digits,
        (Some(from_digits), Some(to_digits)) => from_digits < to_digits && !to.is_unsigned_integer(),
        _ => false,
    }
}

/// The most digits that a value of an exact type has before its point.
fn whole_digits(data_type: &DataType) -> Option<i16> {
    match data_type {
        DataType::Int8 | DataType::UInt8 => Some(3),
        DataType::Int16 | DataType::UInt16 => Some(5),
        DataType::Int32 | DataType::UInt32 => Some(10),
        DataType::Int64 => Some(19),
        DataType::UInt64 => Some(20),
        DataType::Decimal128(precision, scale) => Some(i16::from(*precision) - i16::from(*scale)),
        _ => None,
    }
}
