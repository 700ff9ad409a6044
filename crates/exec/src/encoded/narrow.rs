//! Sums, differences and products of decimals, in 64 bits from the operands to the result.
//!
//! None of this can fail. If some step might not fit, there is no result, and the caller computes the expression exactly.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Decimal64Array};
use datafusion::arrow::buffer::{NullBuffer, ScalarBuffer};
use datafusion::arrow::datatypes::{DataType, Decimal64Type, Int32Type, Int64Type, Schema};
use datafusion::common::ScalarValue;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{CastExpr, Column, Literal};
use holdfast_columns::{narrow_type, narrowed};
use holdfast_functions::ops::{Operation, decimal_operation};
use holdfast_interrupt::processor::Vectors;
use holdfast_plan::template::Expr;
use holdfast_protocol::Optimization;

/// Bounds the recursion.
const MOST_DEPTH: usize = 32;

pub struct Narrow {
    root: Node,
    data_type: DataType,
}

/// Its values are unscaled.
enum Node {
    Column(usize),
    Constant(i64),
    Apply(Operation, Box<[Node; 2]>),
}

impl Narrow {
    /// `None` unless the expression is such arithmetic on columns and constants.
    pub fn new(expr: &Expr, schema: &Schema) -> Option<Self> {
        let root = Node::new(expr, schema, MOST_DEPTH)?;
        Some(Self { root, data_type: narrow_type(&expr.data_type(schema).ok()?)? })
    }

    /// `column` gives a column by its number, with a value for each row.
    pub fn evaluate(&self, column: &mut impl FnMut(usize) -> Option<ArrayRef>, rows: usize) -> Option<ArrayRef> {
        Optimization::NarrowArithmetic.is_enabled().then_some(())?;
        let (values, nulls) = self.root.evaluate(column).filter(|(values, _)| values.len() == rows)?;
        Optimization::NarrowArithmetic.record(1);
        Some(Arc::new(Decimal64Array::new(values, nulls).with_data_type(self.data_type.clone())))
    }
}

impl Node {
    fn new(expr: &Expr, schema: &Schema, depth: usize) -> Option<Self> {
        let operand = |expr: &Expr| Self::new(expr, schema, depth.checked_sub(1)?);
        if let Some(column) = expr.downcast_ref::<Column>() {
            return digits(schema.field(column.index()).data_type()).map(|_| Self::Column(column.index()));
        }
        if let Some(ScalarValue::Decimal128(value, ..)) = expr.downcast_ref().map(Literal::value) {
            return Some(Self::Constant((*value)?.try_into().ok()?));
        }
        if let Some(cast) = expr.downcast_ref::<CastExpr>() {
            let (node, from) = (operand(cast.expr())?, digits(&cast.expr().data_type(schema).ok()?)?);
            let to = narrow_type(cast.cast_type()).and(digits(cast.cast_type())).filter(|to| to.0 >= from.0)?;
            return Some(match to.1.checked_sub(from.1)? {
                0 => node,
                places => Self::Apply(Operation::Product, [node, Self::Constant(10_i64.checked_pow(places)?)].into()),
            });
        }
        let call = expr.downcast_ref::<ScalarFunctionExpr>()?;
        let (operation, [left, right]) = (decimal_operation(call.fun())?, call.args()) else { return None };
        Some(Self::Apply(operation, [operand(left)?, operand(right)?].into()))
    }

    /// A constant has one value.
    fn evaluate(
        &self,
        column: &mut impl FnMut(usize) -> Option<ArrayRef>,
    ) -> Option<(ScalarBuffer<i64>, Option<NullBuffer>)> {
        match self {
            Self::Constant(value) => Some((vec![*value].into(), None)),
            Self::Column(number) => {
                let column = column(*number)?;
                let values = match column.data_type() {
                    DataType::Int32 => {
                        column.as_primitive::<Int32Type>().unary::<_, Int64Type>(i64::from).into_parts().1
                    }
                    DataType::Int64 => column.as_primitive::<Int64Type>().values().clone(),
                    DataType::Decimal64(..) => column.as_primitive::<Decimal64Type>().values().clone(),
                    _ => narrowed(&column)?.as_primitive::<Decimal64Type>().values().clone(),
                };
                Some((values, column.nulls().cloned()))
            }
            Self::Apply(operation, sides) => {
                let (left, right) = (sides[0].evaluate(column)?, sides[1].evaluate(column)?);
                let values = operation.apply([&left.0, &right.0], Vectors::widest())?;
                Some((values, NullBuffer::union(left.1.as_ref(), right.1.as_ref())))
            }
        }
    }
}

/// How many digits a type has before and after the point.
fn digits(data_type: &DataType) -> Option<(u32, u32)> {
    match *data_type {
        DataType::Int32 => Some((10, 0)),
        DataType::Int64 => Some((19, 0)),
        DataType::Decimal128(precision, scale) => {
            let scale = u32::try_from(scale).ok()?;
            Some((u32::from(precision).checked_sub(scale)?, scale))
        }
        _ => None,
    }
}
