//! Casts to and from `json`. Both go through a nested type one level at a time, for all rows together.

use std::borrow::Cow;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::NullBuffer;
use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::number::Number;
use super::reader::{Malformed, Read, Reader, Token};
use super::scalars;
use super::value::{MemberOrder, Value, compare_names};
use super::writer::{self, Astral};
use crate::cast::cast_array;
use crate::cast::floats::java_float;
use crate::error::{invalid_value, quoted};
use crate::kernel::Output;
use crate::nested::lists::{Lists, Shape};
use crate::nested::{checked_map, fields_of, row_array};
use crate::{Context, Kernel, RowField, Type};

/// Casts a text that has yet to be checked for being JSON.
pub(super) const CAST_TEXT: Kernel = Kernel::of_characters("$cast_json_text", |call| {
    cast(&call.array(0)?, &Type::Json, call.returns(), &call.context())
});

/// The kernel and argument that replace a `CAST` of `value`, if that is `json_parse` of a text and `to` is nested:
///
/// ```text
/// CAST(json_parse(text) AS row(amount decimal(38, 18)))   =>   $cast_json_text(text)
/// ```
///
/// Trino does the same, and it shows in the answer: `json_parse` would respell fractions as doubles, sort members and keep
/// only the last of two with one name. It leaves `TRY_CAST` alone, and parses a constant before it looks at the cast.
pub fn cast_from_text<'a>(value: &'a Expr, to: &Type) -> Option<(Kernel, &'a Expr)> {
    match value {
        Expr::Alias(alias) => cast_from_text(&alias.expr, to),
        Expr::ScalarFunction(call) if call.name() == "json_parse" && to.is_nested() => Some((CAST_TEXT, &call.args[0])),
        _ => None,
    }
}

pub fn can_cast(from: &Type, to: &Type) -> bool {
    match (from, to) {
        (_, Type::Json) => converts(from, &|ty| matches!(ty, Type::Unknown | Type::Date | Type::Timestamp(_))),
        (Type::Json, _) => converts(to, &|_| false),
        _ => false,
    }
}

fn converts(ty: &Type, also: &dyn Fn(&Type) -> bool) -> bool {
    let is_plain = |ty: &Type| ty.is_numeric() || matches!(ty, Type::Boolean | Type::Varchar(_));
    match ty {
        Type::Map(key, value) => (is_plain(key) || (**key == Type::Unknown && also(key))) && converts(value, also),
        Type::Array(_) | Type::Row(_) => ty.children().into_iter().all(|part| converts(part, also)),
        _ => is_plain(ty) || *ty == Type::Json || also(ty),
    }
}

pub fn cast(values: &ArrayRef, from: &Type, to: &Type, context: &Context) -> Result<ArrayRef> {
    if *to == Type::Json {
        write(values, from, context)
    } else {
        read(&values.as_string_view().iter().collect_vec(), to, context)
    }
}

/// A column of text. `write` says whether the row has any.
fn texts(rows: usize, mut write: impl FnMut(&mut String, usize) -> Result<bool>) -> Result<ArrayRef> {
    let (mut builder, mut out) = (<&str>::builder(&Type::Json, rows), String::new());
    for row in 0..rows {
        out.clear();
        let is_valid = write(&mut out, row)?;
        <&str>::push(&mut builder, is_valid.then_some(&out))?;
    }
    <&str>::finish(builder, &Type::Json)
}

fn write(values: &ArrayRef, ty: &Type, context: &Context) -> Result<ArrayRef> {
    let part = |out: &mut String, name: Option<&str>, parts: &ArrayRef, index: usize| {
        if let Some(name) = name {
            writer::string(out, name, Astral::Escaped);
            out.push(':');
        }
        out.push_str(if parts.is_valid(index) { parts.as_string_view().value(index) } else { "null" });
        out.push(',');
    };
    match ty {
        Type::Json => Ok(values.clone()),
        Type::Date | Type::Timestamp(_) => {
            write(&cast_array(values, ty, &Type::VARCHAR, context)?, &Type::VARCHAR, context)
        }
        Type::Array(element) => {
            let (shape, elements) = Lists::new(values)?.flatten(values.len())?;
            let elements = write(&elements, element, context)?;
            containers(values, ['[', ']'], |out, row| {
                shape.get(row).into_iter().flatten().for_each(|at| part(out, None, &elements, at))
            })
        }
        Type::Map(key, value) => {
            let (shape, entries) = Lists::new(values)?.flatten(values.len())?;
            let names = names_of(entries.as_struct().column(0), key, context)?;
            let (names, members) = (names.as_string_view(), write(entries.as_struct().column(1), value, context)?);
            containers(values, ['{', '}'], |out, row| {
                let by_name = shape
                    .get(row)
                    .into_iter()
                    .flatten()
                    .sorted_by(|&a, &b| compare_names(names.value(a), names.value(b)));
                by_name.for_each(|at| part(out, Some(names.value(at)), &members, at));
            })
        }
        Type::Row(fields) => {
            let columns =
                fields_of(values)?.into_iter().zip(fields).map(|(column, field)| write(&column, &field.ty, context));
            let columns: Vec<_> = columns.try_collect()?;
            containers(values, ['{', '}'], |out, row| {
                for (column, field) in columns.iter().zip(fields) {
                    part(out, Some(field.name.as_deref().unwrap_or_default()), column, row);
                }
            })
        }
        _ => {
            let scalars = scalars::from_column(values, ty)?;
            texts(scalars.len(), |out, row| {
                scalars[row].write(out, Astral::Escaped);
                Ok(!matches!(scalars[row], Value::Null))
            })
        }
    }
}

fn containers(values: &ArrayRef, [open, close]: [char; 2], parts: impl Fn(&mut String, usize)) -> Result<ArrayRef> {
    texts(values.len(), |out, row| {
        out.push(open);
        parts(out, row);
        writer::close(out, close);
        Ok(values.is_valid(row))
    })
}

/// The keys of maps as the names of members.
fn names_of(keys: &ArrayRef, ty: &Type, context: &Context) -> Result<ArrayRef> {
    if !ty.is_float() {
        return cast_array(keys, ty, &Type::VARCHAR, context);
    }
    let keys = scalars::from_column(keys, ty)?;
    texts(keys.len(), |out, row| {
        match keys[row] {
            Value::Number(Number::Real(key)) => out.push_str(&java_float(key)),
            Value::Number(key) => out.push_str(&java_float(key.to_f64())),
            _ => {}
        }
        Ok(true)
    })
}

fn read(documents: &[Option<&str>], to: &Type, context: &Context) -> Result<ArrayRef> {
    match to {
        Type::Json => texts(documents.len(), |out, row| {
            let Some(text) = documents[row] else { return Ok(false) };
            Value::parse(text).map_err(|_| refusal(text, to))?.write(out, Astral::Plain);
            Ok(true)
        }),
        Type::Array(element) => {
            let mut elements = Vec::new();
            let lengths = each(documents, to, |reader, token| {
                let (Token::Array, before) = (token, elements.len()) else { return Err(Malformed) };
                while let Some(element) = reader.element()? {
                    elements.push(Some(reader.raw(element)?));
                }
                Ok(elements.len() - before)
            })?;
            Shape::new(lengths)?.list(read(&elements, element, context)?)
        }
        Type::Map(key, value) => {
            let (mut names, mut members) = (Vec::new(), Vec::new());
            let lengths = each(documents, to, |reader, token| {
                let (Token::Object, before) = (token, names.len()) else { return Err(Malformed) };
                while let Some((name, member)) = reader.member()? {
                    names.push(Value::Text(name.decode()));
                    members.push(Some(reader.raw(member)?));
                }
                Ok(names.len() - before)
            })?;
            checked_map(Shape::new(lengths)?, convert(&names, key, context)?, read(&members, value, context)?, key)
        }
        Type::Row(fields) => {
            let rows = each(documents, to, |reader, token| read_fields(reader, token, fields))?;
            let column = |(at, field): (usize, &RowField)| {
                read(&rows.iter().map(|row| row.as_ref()?[at]).collect_vec(), &field.ty, context)
            };
            let nulls = NullBuffer::from_iter(rows.iter().map(Option::is_some));
            row_array(to, fields.iter().enumerate().map(column).try_collect()?, Some(nulls))
        }
        _ => {
            let scalars = each(documents, to, |reader, token| read_scalar(reader, token, to))?;
            convert(&scalars.into_iter().map(|scalar| scalar.unwrap_or(Value::Null)).collect_vec(), to, context)
        }
    }
}

fn convert(scalars: &[Value], to: &Type, context: &Context) -> Result<ArrayRef> {
    scalars::to_column(scalars, to, |column, from| cast_array(column, from, to, context))
}

/// What `read` makes of each document. JSON's null is SQL's.
fn each<'a, T>(
    documents: &[Option<&'a str>],
    to: &Type,
    mut read: impl FnMut(&mut Reader<'a>, Token<'a>) -> Read<T>,
) -> Result<Vec<Option<T>>> {
    let mut one = |text: &'a str| {
        let (mut reader, token) = Reader::open(text)?;
        let value = if matches!(token, Token::Null) { None } else { Some(read(&mut reader, token)?) };
        // Trino does not look at what follows a null in the place of an array, a map or a row.
        if value.is_none() && to.is_nested() { Ok(None) } else { reader.finish().map(|()| value) }
    };
    documents.iter().map(|text| text.map_or(Ok(None), |text| one(text).map_err(|_| refusal(text, to)))).collect()
}

fn refusal(text: &str, to: &Type) -> DataFusionError {
    invalid_value(format!("the JSON value {} cannot be cast to {to}", quoted(text)))
}

/// A number goes as its text wherever a detour through a bigint or a double would lose digits.
fn read_scalar<'a>(reader: &mut Reader<'a>, token: Token<'a>, to: &Type) -> Read<Value<'a>> {
    match token {
        Token::Array | Token::Object => Err(Malformed),
        Token::Integer(text @ "-0") => Ok(Value::Text(if to.is_text() { text } else { "0" }.into())),
        Token::Integer(text) | Token::Float(text) if matches!(to, Type::Decimal { .. } | Type::Real) => {
            Ok(Value::Text(text.into()))
        }
        _ => match Value::read(reader, token, MemberOrder::AsWritten, 0)? {
            Value::Huge(digits) => Ok(Value::Text(digits.into())),
            value => Ok(value),
        },
    }
}

/// From an array by position, or from an object by name in lower case. A missing member is NULL.
fn read_fields<'a>(reader: &mut Reader<'a>, token: Token<'a>, fields: &[RowField]) -> Read<Vec<Option<&'a str>>> {
    let mut found = Vec::with_capacity(fields.len());
    match token {
        Token::Array => {
            while let Some(element) = reader.element()? {
                found.push(Some(reader.raw(element)?));
            }
        }
        Token::Object if fields.iter().all(|field| field.name.is_some()) => {
            found.resize(fields.len(), None);
            while let Some((name, member)) = reader.member()? {
                let (mut name, text) = (name.decode().shown, reader.raw(member)?);
                if name.chars().any(char::is_uppercase) {
                    name = Cow::Owned(name.to_lowercase());
                }
                holdfast_interrupt::check();
                let at = fields.iter().position(|field| field.name.as_deref() == Some(&name));
                if at.and_then(|at| found[at].replace(text)).is_some() {
                    return Err(Malformed);
                }
            }
        }
        _ => {}
    }
    if found.len() == fields.len() { Ok(found) } else { Err(Malformed) }
}
