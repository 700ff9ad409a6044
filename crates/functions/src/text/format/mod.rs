//! `format`, with the specifiers of Java's formatter, and the function that reads a size.

mod number;
mod size;
mod specifier;
mod time;

use arrow::array::ArrayRef;
use datafusion::common::Result;
use itertools::Itertools;
use specifier::{Piece, Specifier};

use super::compose::append;
use crate::cast::floats::java_float;
use crate::cast::{can_cast, cast_array};
use crate::datetime::Moment;
use crate::error::{invalid_value, not_supported, quoted};
use crate::kernel::{Column, Compiled, Input};
use crate::{Invocation, Registry, Type};

pub fn register(registry: &mut Registry) {
    (registry.scalar("format", "Writes values by a format of Java's, such as '%s: %,.2f'."))
        .kernel("varchar, any... -> varchar", format)
        .called_on_null()
        .returns(|args, context| {
            context.locale.check("format", &args[0], specifier::conventions)?;
            match args.iter().find(|arg| arg.ty == Type::Varbinary || !can_cast(&arg.ty, &Type::VARCHAR)) {
                Some(arg) => Err(not_supported(format!("format of {}", arg.ty))),
                None => Ok(Type::VARCHAR),
            }
        });
    size::register(registry);
}

#[derive(Clone, Copy)]
enum Value<'a> {
    Null,
    Boolean(bool),
    Integer(i64),
    Real(f32),
    Double(f64),
    Decimal { digits: i128, scale: u8 },
    Text(&'a str),
    Time(Moment, &'a Type),
}

type Reader<'a> = Box<dyn Fn(usize) -> Value<'a> + 'a>;

/// An argument as one of the types that the formatter tells apart.
fn widened(call: &Invocation, position: usize) -> Result<(ArrayRef, Type)> {
    let from = call.arg_type(position);
    let to = match from {
        _ if from.is_integer() => Type::Bigint,
        Type::Boolean | Type::Real | Type::Double | Type::Decimal { .. } | Type::Char(_) | Type::Json => from.clone(),
        Type::Date | Type::Time(_) | Type::Timestamp(_) | Type::TimestampTz { .. } => from.clone(),
        _ => Type::VARCHAR,
    };
    Ok((cast_array(call.raw(position), from, &to, &call.context())?, to))
}

fn reader<'a>(array: &'a ArrayRef, ty: &'a Type, is_constant: bool) -> Result<Reader<'a>> {
    fn of<'a, T: Input<'a> + 'a>(
        column: Result<Column<'a, T>>,
        wrap: impl Fn(T) -> Value<'a> + 'a,
    ) -> Result<Reader<'a>> {
        let column = column?;
        Ok(Box::new(move |row| column.get(row).map_or(Value::Null, &wrap)))
    }
    match *ty {
        Type::Boolean => of(Column::new(array, ty, is_constant), Value::Boolean),
        Type::Bigint => of(Column::new(array, ty, is_constant), Value::Integer),
        Type::Real => of(Column::new(array, ty, is_constant), Value::Real),
        Type::Double => of(Column::new(array, ty, is_constant), Value::Double),
        Type::Decimal { scale, .. } => {
            of(Column::new(array, ty, is_constant), move |digits| Value::Decimal { digits, scale })
        }
        Type::Varchar(_) | Type::Char(_) | Type::Json => of(Column::new(array, ty, is_constant), Value::Text),
        _ => of(Column::new(array, ty, is_constant), move |moment| Value::Time(moment, ty)),
    }
}

fn format(call: &Invocation) -> Result<ArrayRef> {
    let arrays: Vec<_> = (1..call.arg_count()).map(|position| widened(call, position)).try_collect()?;
    let readers: Vec<_> = arrays
        .iter()
        .zip(1..)
        .map(|((array, ty), position)| reader(array, ty, call.is_constant(position)))
        .try_collect()?;
    let (formats, mut compiled) = (call.column(0)?, Compiled::new(call, 0, specifier::parse));
    call.collect_text(|out, row| {
        let Some(format) = formats.get(row) else { return Ok(false) };
        for piece in compiled.get(format)? {
            match piece {
                Piece::Text(text) => append(out, text)?,
                Piece::Value(specifier, position) => {
                    let fails =
                        |why| invalid_value(format!("{} in the format {} {why}", specifier.text, quoted(format)));
                    let value = readers.get(*position).ok_or_else(|| fails("has no argument"))?(row);
                    let text = convert(specifier, value)?.ok_or_else(|| fails("does not fit its argument's type"))?;
                    specifier.justify(out, &text)?;
                }
            }
        }
        Ok(true)
    })
}

/// `None` if the conversion is not for such a value.
fn convert(specifier: &Specifier, value: Value) -> Result<Option<String>> {
    let cut = |text: &str| {
        let mut room = specifier.precision.unwrap_or(usize::MAX);
        text.chars()
            .take_while(|symbol| room.checked_sub(symbol.len_utf16()).map(|left| room = left).is_some())
            .collect()
    };
    Ok(match (specifier.conversion, value) {
        ('b', value) => Some(cut(&(!matches!(value, Value::Null | Value::Boolean(false))).to_string())),
        (_, Value::Null) => Some(cut("null")),
        ('s', value) => Some(cut(&plain(value))),
        ('d' | 'o' | 'x', Value::Integer(integer)) => Some(number::integer(specifier, integer)),
        ('e' | 'f' | 'g', Value::Real(real)) => Some(number::float(specifier, real.into())),
        ('e' | 'f' | 'g', Value::Double(double)) => Some(number::float(specifier, double)),
        ('e' | 'f' | 'g', Value::Decimal { digits, scale }) => Some(number::decimal(specifier, digits, scale)),
        ('t', Value::Time(moment, ty)) => time::part(specifier.suffix, moment, ty)?,
        _ => None,
    })
}

fn plain(value: Value) -> String {
    match value {
        Value::Null => "null".to_owned(),
        Value::Boolean(boolean) => boolean.to_string(),
        Value::Integer(integer) => integer.to_string(),
        Value::Real(real) => java_float(real),
        Value::Double(double) => java_float(double),
        Value::Decimal { digits, scale } => number::java_decimal(digits, scale),
        Value::Text(text) => text.to_owned(),
        Value::Time(moment, ty) => time::plain(moment, ty),
    }
}
