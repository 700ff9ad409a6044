//! Sums, differences and products of decimals, and choices among them, in 64 bits from the operands to the result.
//!
//! None of this can fail. If some step might not fit, there is no result, and the caller computes the expression exactly.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Decimal64Array, Int32Array, Int64Array};
use datafusion::arrow::buffer::{NullBuffer, ScalarBuffer};
use datafusion::arrow::datatypes::{DataType, Decimal64Type, Int32Type, Int64Type, Schema};
use datafusion::common::ScalarValue;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{CastExpr, Column, Literal};
use holdfast_columns::{coded, narrow_type, narrowed};
use holdfast_functions::ops::{Operation, decimal_operation};
use holdfast_interrupt::processor::Vectors;
use holdfast_plan::template::Expr;
use holdfast_protocol::Optimization;

use super::choice::{Choice, Condition, is_cheap};
use super::expressions::Values;

/// Bounds the recursion.
const MOST_DEPTH: usize = 32;

pub enum Narrow {
    Numbers(Node, DataType),
    /// The choice gives codes, which stand for these values.
    Texts(Choice, ArrayRef),
    Condition(Condition),
}

/// Unscaled, with one value if they are a constant.
pub type Numbers = (ScalarBuffer<i64>, Option<NullBuffer>);

pub enum Node {
    Column(usize),
    Constant(i64),
    Apply(Operation, Box<[Node; 2]>),
    Choice(Box<Choice>),
}

impl Narrow {
    /// `None` unless the expression is such arithmetic on columns and constants, a comparison of that, or a [`Choice`].
    pub fn new(expr: &Expr, schema: &Schema) -> Option<Self> {
        match expr.data_type(schema).ok()? {
            DataType::Boolean if is_cheap(expr) => {
                Condition::by_parts(expr.downcast_ref()?, schema, MOST_DEPTH).map(Self::Condition)
            }
            DataType::Utf8View => {
                let mut texts = vec![ScalarValue::Utf8View(None)];
                let choice = Choice::new(expr, schema, MOST_DEPTH, |text| {
                    texts.push(text.downcast_ref::<Literal>()?.value().clone());
                    Some(Node::Constant(texts.len() as i64 - 1))
                })?;
                Some(Self::Texts(choice, ScalarValue::iter_to_array(texts).ok()?))
            }
            integer @ (DataType::Int32 | DataType::Int64) => {
                let root = Node::new(expr, schema, MOST_DEPTH).filter(|root| matches!(root, Node::Choice(_)))?;
                Some(Self::Numbers(root, integer))
            }
            other => Some(Self::Numbers(Node::new(expr, schema, MOST_DEPTH)?, narrow_type(&other)?)),
        }
    }

    pub fn evaluate(&self, columns: &mut Values) -> Option<ArrayRef> {
        let rows = Some(columns.rows()).filter(|rows| *rows > 0 && Optimization::NarrowArithmetic.is_enabled())?;
        let results: ArrayRef = match self {
            Self::Numbers(root, data_type) => {
                let (values, nulls) = root.evaluate(columns).filter(|(values, _)| values.len() == rows)?;
                match data_type {
                    DataType::Int32 => Arc::new(Int32Array::new(values.iter().map(|it| *it as i32).collect(), nulls)),
                    DataType::Int64 => Arc::new(Int64Array::new(values, nulls)),
                    narrow => Arc::new(Decimal64Array::new(values, nulls).with_data_type(narrow.clone())),
                }
            }
            Self::Texts(choice, texts) => {
                let (codes, nulls) = choice.evaluate(columns)?;
                let mut codes = Vec::from_iter(codes.iter().map(|code| *code as u32));
                nulls.iter().for_each(|nulls| (!nulls.inner()).set_indices().for_each(|row| codes[row] = 0));
                coded(codes.into(), Arc::clone(texts))
            }
            Self::Condition(condition) => Arc::new(condition.evaluate(columns)?),
        };
        Optimization::NarrowArithmetic.record(1);
        Some(results)
    }
}

impl Node {
    pub fn new(expr: &Expr, schema: &Schema, depth: usize) -> Option<Self> {
        let operand = |expr: &Expr| Self::new(expr, schema, depth.checked_sub(1)?);
        if let Some(column) = expr.downcast_ref::<Column>() {
            return digits(schema.field(column.index()).data_type()).map(|_| Self::Column(column.index()));
        }
        if let Some(constant) = expr.downcast_ref().map(Literal::value) {
            return match *constant {
                ScalarValue::Decimal128(value, ..) => value?.try_into().ok().map(Self::Constant),
                ScalarValue::Int64(value) => value.map(Self::Constant),
                ScalarValue::Int32(value) => value.map(i64::from).map(Self::Constant),
                _ => None,
            };
        }
        if let Some(choice) = Choice::new(expr, schema, depth.checked_sub(1)?, operand) {
            return Some(Self::Choice(Box::new(choice)));
        }
        if let Some(cast) = expr.downcast_ref::<CastExpr>() {
            let (node, from) = (operand(cast.expr())?, digits(&cast.expr().data_type(schema).ok()?)?);
            let to = digits(cast.cast_type()).filter(|to| to.0 >= from.0)?;
            // A decimal of 19 digits may not fit a `bigint`.
            (cast.cast_type().is_decimal() || cast.expr().data_type(schema).ok()?.is_integer()).then_some(())?;
            return Some(match to.1.checked_sub(from.1)? {
                0 => node,
                places => Self::Apply(Operation::Product, [node, Self::Constant(10_i64.checked_pow(places)?)].into()),
            });
        }
        let call = expr.downcast_ref::<ScalarFunctionExpr>()?;
        let (operation, [left, right]) = (decimal_operation(call.fun())?, call.args()) else { return None };
        Some(Self::Apply(operation, [operand(left)?, operand(right)?].into()))
    }

    pub fn evaluate(&self, columns: &mut Values) -> Option<Numbers> {
        match self {
            Self::Constant(value) => Some((vec![*value].into(), None)),
            Self::Column(number) => {
                let column = columns.flat(*number).ok()?;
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
            Self::Choice(choice) => choice.evaluate(columns),
            Self::Apply(operation, sides) => {
                let (left, right) = (sides[0].evaluate(columns)?, sides[1].evaluate(columns)?);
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
