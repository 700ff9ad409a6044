//! Parsing and printing JSON, and the functions of JSON arrays.

use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::common::{DataFusionError, Result};

use super::reader::{Read, Reader, Token};
use super::value::{MemberOrder, Value};
use super::writer::Astral;
use crate::error::{invalid_value, quoted};
use crate::kernel::Input;
use crate::{Invocation, Registry};

pub fn register(registry: &mut Registry) {
    registry
        .scalar("json_parse", "The JSON value that a text spells, with its members sorted by name.")
        .kernel("varchar -> json", parse);
    registry
        .scalar("json_format", "The text of a JSON value.")
        .kernel("json -> varchar", |call| Ok(Arc::clone(call.raw(0))));
    for document in ["varchar", "json"] {
        registry
            .scalar("is_json_scalar", "Whether it is neither an array nor an object.")
            .kernel(&format!("{document} -> boolean"), is_scalar);
        registry
            .scalar("json_array_length", "The number of elements of a JSON array, or NULL if it is none.")
            .kernel(&format!("{document} -> bigint"), length);
        registry
            .scalar(
                "json_array_get",
                "The element at an index from 0, or from the end if negative. A string loses its quotes.",
            )
            .kernel(&format!("{document}, bigint -> json"), get);
        registry
            .scalar("json_array_contains", "Whether a JSON array has an element of the same kind and value.")
            .kernel(&format!("{document}, boolean -> boolean"), |call| {
                contains(call, |token, wanted: bool| matches!(token, Token::Boolean(value) if value == wanted))
            })
            .kernel(&format!("{document}, bigint -> boolean"), |call| {
                contains(call, |token, wanted: i64| matches!(token, Token::Integer(text) if text.parse() == Ok(wanted)))
            })
            .kernel(&format!("{document}, double -> boolean"), contains_double)
            .kernel(&format!("{document}, varchar -> boolean"), |call| {
                contains(call, |token, wanted: &str| matches!(token, Token::Text(text) if text.is(wanted)))
            });
    }
}

fn not_json(text: &str) -> DataFusionError {
    invalid_value(format!("{} is not JSON", quoted(text)))
}

fn parse(call: &Invocation) -> Result<ArrayRef> {
    call.write1(|out, text: &str| {
        let value = Reader::open(text).and_then(|(mut reader, token)| {
            let value = Value::read(&mut reader, token, MemberOrder::ByName, 0)?;
            reader.finish().map(|()| value)
        });
        value.map(|value| value.write(out, Astral::Escaped)).map_err(|_| not_json(text))
    })
}

fn is_scalar(call: &Invocation) -> Result<ArrayRef> {
    call.map1(|text: &str| {
        let is_scalar = Reader::open(text).and_then(|(mut reader, token)| {
            reader.skip(token)?;
            reader.finish().map(|()| !matches!(token, Token::Array | Token::Object))
        });
        is_scalar.map_err(|_| not_json(text))
    })
}

/// What `read` makes of an array that it finds just opened. `None` for anything else, and for what is malformed.
fn of_array<'a, T>(text: &'a str, read: impl FnOnce(&mut Reader<'a>) -> Read<T>) -> Option<T> {
    let (mut reader, _) = Reader::open(text).ok().filter(|(_, token)| matches!(token, Token::Array))?;
    read(&mut reader).ok()
}

fn length_of(text: &str) -> Option<i64> {
    of_array(text, |reader| reader.count(Token::Array))
}

fn length(call: &Invocation) -> Result<ArrayRef> {
    call.map1(|text: &str| Ok(length_of(text)))
}

fn get(call: &Invocation) -> Result<ArrayRef> {
    call.map2(|text: &str, index: i64| {
        let index = if index < 0 { length_of(text).map(|length| length + index) } else { Some(index) };
        let Some(mut before) = index.filter(|index| *index >= 0) else { return Ok(None) };
        let element = of_array(text, |reader| {
            while let Some(token) = reader.element()? {
                if before == 0 && matches!(token, Token::Array | Token::Object) {
                    let mut out = String::new();
                    Value::read(reader, token, MemberOrder::AsWritten, 0)?.write(&mut out, Astral::Plain);
                    return Ok(Some(out.into()));
                } else if before == 0 {
                    return Ok(token.scalar_text());
                }
                reader.skip(token)?;
                before -= 1;
            }
            Ok(None)
        });
        Ok(element.flatten())
    })
}

fn contains<'a, T: Input<'a> + Copy>(call: &'a Invocation, is: fn(Token, T) -> bool) -> Result<ArrayRef> {
    call.map2(|text: &str, wanted: T| Ok(any_element(text, |token| is(token, wanted))))
}

fn contains_double(call: &Invocation) -> Result<ArrayRef> {
    call.map2(|text: &str, wanted: f64| {
        let is = |token: Token| matches!(token, Token::Float(text) if text.parse() == Ok(wanted));
        Ok(if wanted.is_finite() { any_element(text, is) } else { Some(false) })
    })
}

fn any_element(text: &str, test: impl Fn(Token) -> bool) -> Option<bool> {
    of_array(text, |reader| {
        while let Some(token) = reader.element()? {
            if test(token) {
                return Ok(true);
            }
            reader.skip(token)?;
        }
        Ok(false)
    })
}
