//! Casts among booleans, numbers, text and bytes.
//!
//! Each gives NULL for a value that it cannot convert. `CAST` then fails if there is a NULL that was not there before.

use arrow::array::{Array, ArrayRef, AsArray};
use datafusion::common::{DataFusionError, Result, internal_err};
use holdfast_protocol::ErrorCode;

use super::floats::Float;
use super::numbers::*;
use super::text::*;
use crate::Type;
use crate::error::{error, quoted};
use crate::kernel::{Input, Output, map_array};

pub fn can_cast(from: &Type, to: &Type) -> bool {
    let is_value = |ty: &Type| ty.is_numeric() || ty.is_text() || *ty == Type::Boolean;
    let is_string = |ty: &Type| ty.is_text() || *ty == Type::Varbinary;
    from != to && ((is_value(from) && is_value(to)) || (is_string(from) && is_string(to)))
}

pub fn cast(values: &ArrayRef, from: &Type, to: &Type) -> Result<ArrayRef> {
    let converted = try_cast(values, from, to)?;
    if converted.null_count() > values.null_count()
        && let Some(row) = (0..values.len()).find(|row| values.is_valid(*row) && converted.is_null(*row))
    {
        return Err(failure(&values.slice(row, 1), from, to)?);
    }
    Ok(converted)
}

fn failure(value: &ArrayRef, from: &Type, to: &Type) -> Result<DataFusionError> {
    if *from == Type::Varbinary {
        return Ok(error(ErrorCode::InvalidValue, format!("bytes that are not UTF-8 cannot be cast to {to}")));
    }
    let text = try_cast(value, from, &Type::VARCHAR)?;
    let text = text.as_string_view().value(0);
    Ok(match from {
        _ if from.is_text() => error(ErrorCode::InvalidValue, format!("{} cannot be cast to {to}", quoted(text))),
        _ if to.is_text() || text == "NaN" => error(ErrorCode::InvalidValue, format!("{text} cannot be cast to {to}")),
        _ => error(ErrorCode::NumericOverflow, format!("{text} is out of range for {to}")),
    })
}

pub fn try_cast(values: &ArrayRef, from: &Type, to: &Type) -> Result<ArrayRef> {
    let rows = Rows { values, from, to };
    match *from {
        Type::Boolean if to.is_text() => rows.as_whole_text(|value: bool| value.to_string()),
        Type::Boolean => rows.of_exact(|value: bool| value.into(), 0),
        Type::Tinyint => rows.of_exact(|value: i8| value.into(), 0),
        Type::Smallint => rows.of_exact(|value: i16| value.into(), 0),
        Type::Integer => rows.of_exact(|value: i32| value.into(), 0),
        Type::Bigint => rows.of_exact(|value: i64| value.into(), 0),
        Type::Decimal { scale, .. } => rows.of_exact(|digits: i128| digits, scale),
        Type::Real => rows.of_float(real_text),
        Type::Double => rows.of_float(double_text),
        Type::Varbinary => {
            let text = Rows { to: &Type::VARCHAR, ..rows }.map(|bytes: &[u8]| str::from_utf8(bytes).ok())?;
            try_cast(&text, &Type::VARCHAR, to)
        }
        Type::Char(_) if !to.is_text() => rows.of_text(|text| text.trim_end_matches(' ')),
        _ => rows.of_text(|text| text),
    }
}

#[derive(Clone, Copy)]
struct Rows<'a> {
    values: &'a ArrayRef,
    from: &'a Type,
    to: &'a Type,
}

impl<'a> Rows<'a> {
    fn map<A: Input<'a>, R: Output>(self, convert: impl Fn(A) -> Option<R>) -> Result<ArrayRef> {
        map_array(self.values, self.from, self.to, |value| Ok(convert(value)))
    }

    /// To an integer or a decimal, from the digits at its scale.
    fn as_exact<A: Input<'a>>(self, digits: impl Fn(A) -> Option<i128>) -> Result<ArrayRef> {
        match *self.to {
            Type::Tinyint => self.map(|value| i8::try_from(digits(value)?).ok()),
            Type::Smallint => self.map(|value| i16::try_from(digits(value)?).ok()),
            Type::Integer => self.map(|value| i32::try_from(digits(value)?).ok()),
            Type::Bigint => self.map(|value| i64::try_from(digits(value)?).ok()),
            Type::Decimal { precision, .. } => self.map(|value| within(digits(value)?, precision)),
            _ => internal_err!("no cast from {} to {}", self.from, self.to),
        }
    }

    /// Text is cut off to fit its type, but a number never is.
    fn as_whole_text<A: Input<'a>>(self, text: impl Fn(A) -> String) -> Result<ArrayRef> {
        let fitting = |value, length: u32| Some(text(value)).filter(|text| text.len() <= length as usize);
        match *self.to {
            Type::Varchar(Some(length)) => self.map(|value| fitting(value, length)),
            Type::Char(length) => self.map(|value| Some(padded(&fitting(value, length)?, length))),
            _ => self.map(|value| Some(text(value))),
        }
    }

    fn of_exact<A: Input<'a>>(self, digits: impl Fn(A) -> i128, scale: u8) -> Result<ArrayRef> {
        match *self.to {
            Type::Boolean => self.map(|value| Some(digits(value) != 0)),
            Type::Real => self.map(|value| Some(decimal_to_real(digits(value), scale))),
            Type::Double => self.map(|value| Some(decimal_to_double(digits(value), scale))),
            Type::Varchar(_) | Type::Char(_) => self.as_whole_text(|value| decimal_text(digits(value), scale)),
            Type::Decimal { scale: to_scale, .. } => self.as_exact(|value| rescale(digits(value), scale, to_scale)),
            _ => self.as_exact(|value| rescale(digits(value), scale, 0)),
        }
    }

    fn of_float<F>(self, text: fn(F) -> String) -> Result<ArrayRef>
    where
        F: Input<'a> + Float,
    {
        match *self.to {
            Type::Boolean => self.map(|value: F| Some(value.into() != 0.)),
            Type::Real => self.map(|value: F| Some(value.into() as f32)),
            Type::Double => self.map(|value: F| Some(value.into())),
            Type::Varchar(_) | Type::Char(_) => self.as_whole_text(text),
            Type::Decimal { scale, .. } => self.as_exact(|value: F| float_to_decimal(value, scale)),
            _ => self.as_exact(|value: F| float_to_integer(value.into())),
        }
    }

    fn of_text(self, content: fn(&str) -> &str) -> Result<ArrayRef> {
        match *self.to {
            Type::Boolean => self.map(|text| parse_boolean(content(text))),
            Type::Real => self.map(parse_float::<f32>),
            Type::Double => self.map(parse_float::<f64>),
            Type::Decimal { scale, .. } => {
                self.as_exact(|text| parse_decimal(&with_ascii_digits(content(text), 10), scale))
            }
            Type::Varchar(None) => Ok(std::sync::Arc::clone(self.values)),
            Type::Varchar(Some(length)) => self.map(|text| Some(truncated(text, length))),
            Type::Char(length) => self.map(|text| Some(padded(text, length))),
            Type::Varbinary => Ok(crate::text::encoding::as_bytes(self.values)),
            _ => self.as_exact(|text| parse_integer(text).map(i128::from)),
        }
    }
}
