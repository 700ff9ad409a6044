//! Between columns of SQL values and JSON's scalars.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, BooleanArray, Decimal128Array, Float32Array, Float64Array, Int64Array, StringViewArray,
    new_null_array,
};
use arrow::compute::interleave;
use datafusion::common::{Result, internal_err};
use itertools::Itertools;

use super::number::Number;
use super::value::Value;
use crate::Type;
use crate::kernel::{Column, Input};
use crate::types::MAX_DECIMAL_PRECISION;

/// Whether JSON has a scalar for each value of the type.
pub fn is_scalar(ty: &Type) -> bool {
    ty.is_numeric() || ty.is_text() || matches!(ty, Type::Boolean | Type::Unknown)
}

/// SQL's NULL becomes JSON's.
pub fn from_column<'a>(column: &'a ArrayRef, ty: &Type) -> Result<Vec<Value<'a>>> {
    fn read<'a, T: Input<'a>>(
        array: &'a ArrayRef,
        ty: &Type,
        value: impl Fn(T) -> Value<'a>,
    ) -> Result<Vec<Value<'a>>> {
        let column = Column::<T>::new(array, ty, false)?;
        Ok((0..array.len()).map(|row| column.get(row).map_or(Value::Null, &value)).collect())
    }
    let integer = |value: i32| Value::Number(Number::Integer(value));
    match *ty {
        Type::Unknown | Type::Boolean => read(column, ty, Value::Boolean),
        Type::Tinyint => read(column, ty, |value: i8| integer(value.into())),
        Type::Smallint => read(column, ty, |value: i16| integer(value.into())),
        Type::Integer => read(column, ty, integer),
        Type::Bigint => read(column, ty, |value| Value::Number(Number::Bigint(value))),
        Type::Real => read(column, ty, |value| Value::Number(Number::Real(value))),
        Type::Double => read(column, ty, |value| Value::Number(Number::Double(value))),
        Type::Decimal { scale, .. } => read(column, ty, |unscaled| Value::Number(Number::Decimal { unscaled, scale })),
        Type::Varchar(_) | Type::Char(_) => read(column, ty, |text: &str| Value::Text(text.into())),
        _ => internal_err!("JSON has no scalar for {ty}"),
    }
}

/// The scalars of each SQL type are converted together, by `convert`. Anything else becomes NULL.
pub fn to_column(
    values: &[Value],
    to: &Type,
    convert: impl Fn(&ArrayRef, &Type) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    let mut groups: Vec<(Type, Vec<&Value>)> = Vec::new();
    let mut place = |value| {
        let Some(ty) = sql_type(value) else { return (0, 0) };
        let group = groups.iter().position(|(known, _)| *known == ty).unwrap_or_else(|| {
            groups.push((ty, Vec::new()));
            groups.len() - 1
        });
        groups[group].1.push(value);
        (1 + group, groups[group].1.len() - 1)
    };
    let places = values.iter().map(&mut place).collect_vec();
    let mut columns = vec![new_null_array(&to.to_arrow(), 1)];
    for (ty, values) in groups {
        columns.push(convert(&column_of(&values, &ty), &ty)?);
    }
    Ok(interleave(&columns.iter().map(AsRef::as_ref).collect_vec(), &places)?)
}

fn sql_type(value: &Value) -> Option<Type> {
    Some(match value {
        Value::Boolean(_) => Type::Boolean,
        Value::Text(_) => Type::VARCHAR,
        Value::Number(Number::Integer(_) | Number::Bigint(_)) => Type::Bigint,
        Value::Number(Number::Decimal { scale, .. }) => Type::decimal(MAX_DECIMAL_PRECISION, *scale),
        Value::Number(Number::Real(_)) => Type::Real,
        Value::Number(Number::Double(_)) => Type::Double,
        Value::Null | Value::Huge(_) | Value::Array(_) | Value::Object(_) => return None,
    })
}

fn column_of(values: &[&Value], ty: &Type) -> ArrayRef {
    let numbers = values.iter().map(|value| if let Value::Number(number) = value { Some(*number) } else { None });
    let digits = numbers.clone().map(|number| Some(number?.exact()?.0));
    match ty {
        Type::Boolean => {
            Arc::new(BooleanArray::from_iter(values.iter().map(|value| matches!(value, Value::Boolean(true)))))
        }
        Type::Bigint => Arc::new(Int64Array::from_iter(digits.map(|digits| Some(digits? as i64)))),
        Type::Decimal { .. } => Arc::new(Decimal128Array::from_iter(digits).with_data_type(ty.to_arrow())),
        Type::Real => Arc::new(Float32Array::from_iter(numbers.map(|number| Some(number?.to_f64() as f32)))),
        Type::Double => Arc::new(Float64Array::from_iter(numbers.map(|number| Some(number?.to_f64())))),
        _ => {
            let texts = values.iter().map(|value| if let Value::Text(text) = value { Some(&**text) } else { None });
            Arc::new(StringViewArray::from_iter(texts))
        }
    }
}
