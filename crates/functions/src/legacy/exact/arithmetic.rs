//! Checked `+`, `-`, `*`, `/`, `<<` and `>>`.
//!
//! Each kernel makes one pass without early exits, noting only whether any lane failed. The lane under a NULL holds
//! an arbitrary value, so a failure is confirmed against the valid lanes before it is reported.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, PrimitiveArray, new_null_array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::*;
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_err};
use datafusion::logical_expr::binary::BinaryTypeCoercer;
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::{MAX_DECIMAL, overflow};
use crate::legacy::types::type_name;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    Add,
    Subtract,
    Multiply,
    /// Of doubles that were decimals, for which a zero divisor is still an error.
    Divide,
    ShiftLeft,
    ShiftRight,
}

pub fn checked_functions() -> [Arc<ScalarUDF>; 6] {
    static FUNCTIONS: LazyLock<[Arc<ScalarUDF>; 6]> = LazyLock::new(|| {
        use Operation::*;
        [Add, Subtract, Multiply, Divide, ShiftLeft, ShiftRight].map(|operation| {
            Arc::new(ScalarUDF::from(Checked { operation, signature: Signature::any(2, Volatility::Immutable) }))
        })
    });
    FUNCTIONS.clone()
}

impl Operation {
    /// The checked form of an operator that can overflow.
    pub fn of(operator: Operator) -> Option<Self> {
        [Self::Add, Self::Subtract, Self::Multiply, Self::ShiftLeft, Self::ShiftRight]
            .into_iter()
            .find(|operation| operation.operator() == operator)
    }

    /// Whether there is a kernel for these coerced types. Arrow checks the other decimal widths itself.
    pub fn checks(left: &DataType, right: &DataType) -> bool {
        let is_decimal = |data_type: &DataType| matches!(data_type, DataType::Decimal128(_, 0..));
        (left.is_integer() && left == right) || (is_decimal(left) && is_decimal(right))
    }

    pub fn function(self) -> Arc<ScalarUDF> {
        Arc::clone(&checked_functions()[self as usize])
    }

    fn operator(self) -> Operator {
        match self {
            Self::Add => Operator::Plus,
            Self::Subtract => Operator::Minus,
            Self::Multiply => Operator::Multiply,
            Self::Divide => Operator::Divide,
            Self::ShiftLeft => Operator::BitwiseShiftLeft,
            Self::ShiftRight => Operator::BitwiseShiftRight,
        }
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Checked {
    operation: Operation,
    signature: Signature,
}

impl ScalarUDFImpl for Checked {
    fn name(&self) -> &str {
        match self.operation {
            Operation::Add => "checked_add",
            Operation::Subtract => "checked_subtract",
            Operation::Multiply => "checked_multiply",
            Operation::Divide => "checked_divide",
            Operation::ShiftLeft => "checked_shift_left",
            Operation::ShiftRight => "checked_shift_right",
        }
    }

    /// A column keeps the name that it has with the operator.
    fn schema_name(&self, args: &[Expr]) -> Result<String> {
        let [left, right] = args else { return internal_err!("{} takes two arguments", self.name()) };
        Ok(format!("{} {} {}", left.schema_name(), self.operation.operator(), right.schema_name()))
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        BinaryTypeCoercer::new(&types[0], &self.operation.operator(), &types[1]).get_result_type()
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let types: Vec<_> = args.arg_fields.iter().map(|field| field.data_type().clone()).collect();
        let nullable = args.arg_fields.iter().any(|field| field.is_nullable());
        Ok(Arc::new(Field::new(self.name(), self.return_type(&types)?, nullable)))
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_constant = args.args.iter().all(|arg| matches!(arg, ColumnarValue::Scalar(_)));
        let rows = if is_constant { 1 } else { args.number_rows };
        let operand = |index: usize| match &args.args[index] {
            ColumnarValue::Array(array) => Ok(Arc::clone(array)),
            ColumnarValue::Scalar(scalar) => scalar.to_array(),
        };
        let operands = Operands { left: operand(0)?, right: operand(1)?, rows, result: args.return_type() };
        let result = operands.apply(self.operation)?;
        if is_constant {
            return Ok(ColumnarValue::Scalar(ScalarValue::try_from_array(&result, 0)?));
        }
        Ok(ColumnarValue::Array(result))
    }
}

/// Each side has `rows` values, or one that stands for all.
struct Operands<'a> {
    left: ArrayRef,
    right: ArrayRef,
    rows: usize,
    result: &'a DataType,
}

impl Operands<'_> {
    fn apply(&self, operation: Operation) -> Result<ArrayRef> {
        macro_rules! integers {
            ($type:ty) => {
                match operation {
                    Operation::Add => self.zip::<$type>(|a, b| a.overflowing_add(b)),
                    Operation::Subtract => self.zip::<$type>(|a, b| a.overflowing_sub(b)),
                    Operation::ShiftLeft => self.zip::<$type>(|a, b| {
                        let shifted = a.unbounded_shl(places(b));
                        (shifted, i128::from(b) < 0 || shifted.unbounded_shr(places(b)) != a)
                    }),
                    Operation::ShiftRight => self.zip::<$type>(|a, b| (a.unbounded_shr(places(b)), i128::from(b) < 0)),
                    _ => self.zip::<$type>(|a, b| a.overflowing_mul(b)),
                }
            };
        }
        let (left, right) = (self.left.data_type(), self.right.data_type());
        if operation == Operation::Divide && left == &DataType::Float64 && left == right {
            let quotient = self.zip::<Float64Type>(|a, b| (a / b, b == 0.0));
            return quotient.ok_or_else(|| DataFusionError::from(arrow::error::ArrowError::DivideByZero));
        }
        let result = match (left, right) {
            _ if operation == Operation::Divide || !Operation::checks(left, right) => {
                return internal_err!("no checked {operation:?} of {left} and {right}");
            }
            (DataType::Decimal128(_, left), DataType::Decimal128(_, right)) => self.decimals(operation, *left, *right),
            (DataType::Int8, _) => integers!(Int8Type),
            (DataType::Int16, _) => integers!(Int16Type),
            (DataType::Int32, _) => integers!(Int32Type),
            (DataType::Int64, _) => integers!(Int64Type),
            (DataType::UInt8, _) => integers!(UInt8Type),
            (DataType::UInt16, _) => integers!(UInt16Type),
            (DataType::UInt32, _) => integers!(UInt32Type),
            _ => integers!(UInt64Type),
        };
        result.ok_or_else(|| overflow(&format!("'{}'", operation.operator()), &type_name(self.result)))
    }

    fn decimals(&self, operation: Operation, left_scale: i8, right_scale: i8) -> Option<ArrayRef> {
        let sign = if operation == Operation::Subtract { -1 } else { 1 };
        let factor = |scale: i8| 10_i128.pow((left_scale.max(right_scale) - scale) as u32);
        let (left_factor, right_factor) = (factor(left_scale), sign * factor(right_scale));
        let in_range = |(value, failed): (i128, bool)| (value, failed | (value.unsigned_abs() > MAX_DECIMAL));
        match (operation, left_scale == right_scale) {
            (Operation::Multiply, _) => self.zip::<Decimal128Type>(multiply),
            (Operation::Add, true) => self.zip::<Decimal128Type>(|a, b| in_range(a.overflowing_add(b))),
            (_, true) => self.zip::<Decimal128Type>(|a, b| in_range(a.overflowing_sub(b))),
            (_, false) => self.zip::<Decimal128Type>(|a, b| {
                let ((a, a_failed), (b, b_failed)) = (multiply(a, left_factor), multiply(b, right_factor));
                let (sum, failed) = in_range(a.overflowing_add(b));
                (sum, failed | a_failed | b_failed)
            }),
        }
    }

    /// Applies `lane`, which gives a value and whether it failed, to each pair. `None` if it failed for a valid pair.
    fn zip<T: ArrowPrimitiveType>(&self, lane: impl Fn(T::Native, T::Native) -> (T::Native, bool)) -> Option<ArrayRef> {
        if [&self.left, &self.right].iter().any(|side| side.len() == 1 && side.is_null(0)) {
            return Some(new_null_array(self.result, self.rows));
        }
        let (left, right) = (self.left.as_primitive::<T>().values(), self.right.as_primitive::<T>().values());
        let mut any_failed = false;
        let mut noting = |a, b| {
            let (value, failed) = lane(a, b);
            any_failed |= failed;
            value
        };
        let values: Vec<T::Native> = match (&left[..], &right[..]) {
            (&[a], right) => right.iter().map(|&b| noting(a, b)).collect(),
            (left, &[b]) => left.iter().map(|&a| noting(a, b)).collect(),
            (left, right) => left.iter().zip(right).map(|(&a, &b)| noting(a, b)).collect(),
        };
        let [left_nulls, right_nulls] =
            [&self.left, &self.right].map(|side| side.nulls().filter(|n| n.null_count() > 0));
        let result = PrimitiveArray::<T>::new(values.into(), NullBuffer::union(left_nulls, right_nulls));
        let fails = |row: usize| result.is_valid(row) && lane(left[row % left.len()], right[row % right.len()]).1;
        if any_failed && (0..result.len()).any(fails) {
            return None;
        }
        Some(Arc::new(result.with_data_type(self.result.clone())))
    }
}

fn places(count: impl TryInto<u32>) -> u32 {
    count.try_into().unwrap_or(u32::MAX)
}

/// Nearly all decimals fit 64 bits. Their product takes one instruction, and always has at most 38 digits.
#[inline]
fn multiply(a: i128, b: i128) -> (i128, bool) {
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => (i128::from(a) * i128::from(b), false),
        _ => a.checked_mul(b).map_or((0, true), |product| (product, product.unsigned_abs() > MAX_DECIMAL)),
    }
}
