//! JSON text as Trino writes it. Values of type `json` are compared and shown as text, so every character matters.

use std::fmt::Write;

use super::number::loses_digits;
use super::reader::{Malformed, Read, Reader, Token};
use super::text::Text;
use crate::cast::floats::{Float, java_float};
use crate::escaped_text::STAND_INS;

/// A deeper document is not copied or built, which is also Trino's limit.
pub const MAX_DEPTH: usize = 1000;

/// Trino has two writers, which differ in the characters beyond U+FFFF.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Astral {
    Escaped,
    Plain,
}

pub fn string(out: &mut String, value: &str, astral: Astral) {
    text(out, &value.into(), astral);
}

pub fn text(out: &mut String, value: &Text, astral: Astral) {
    out.push('"');
    for (run, lone_surrogate) in value.runs() {
        characters(out, run, astral);
        match (lone_surrogate, astral) {
            (Some(unit), Astral::Escaped) => code_unit(out, unit),
            (Some(_), Astral::Plain) => out.push('?'),
            (None, _) => out.push('"'),
        }
    }
}

fn code_unit(out: &mut String, unit: u16) {
    put(out, format_args!("\\u{unit:04X}"));
}

fn characters(out: &mut String, text: &str, astral: Astral) {
    let is_astral = |c: char| c > '\u{ffff}' && !STAND_INS.contains(&c);
    let needs_escape = |c: char| c < ' ' || c == '"' || c == '\\' || (is_astral(c) && astral == Astral::Escaped);
    let mut written = 0;
    for (at, character) in text.char_indices().filter(|&(_, character)| needs_escape(character)) {
        out.push_str(&text[written..at]);
        written = at + character.len_utf8();
        match character {
            '"' => out.push_str("\\\""),
            '\\' => out.push_str("\\\\"),
            '\u{8}' => out.push_str("\\b"),
            '\u{c}' => out.push_str("\\f"),
            '\n' => out.push_str("\\n"),
            '\r' => out.push_str("\\r"),
            '\t' => out.push_str("\\t"),
            _ => character.encode_utf16(&mut [0; 2]).iter().for_each(|unit| code_unit(out, *unit)),
        }
    }
    out.push_str(&text[written..]);
}

pub fn put(out: &mut String, value: impl std::fmt::Display) {
    write!(out, "{value}").expect("a string accepts any text");
}

/// JSON has no word for NaN and the infinities, so they become strings.
pub fn float(out: &mut String, value: impl Float) {
    let quote = if value.into().is_finite() { "" } else { "\"" };
    out.push_str(quote);
    out.push_str(&java_float(value));
    out.push_str(quote);
}

/// With all the digits of its scale, and an exponent if it is below a millionth.
pub fn decimal(out: &mut String, unscaled: i128, scale: u8) {
    let (digits, scale) = (unscaled.unsigned_abs().to_string(), usize::from(scale));
    if unscaled < 0 {
        out.push('-');
    }
    let (digits, fraction, exponent) = match (scale + 1).saturating_sub(digits.len()) {
        exponent @ 7.. => (digits.clone(), digits.len() - 1, Some(exponent)),
        _ => (format!("{digits:0>width$}", width = scale + 1), scale, None),
    };
    let (whole, fraction) = digits.split_at(digits.len() - fraction);
    put(out, format_args!("{whole}{}{fraction}", if fraction.is_empty() { "" } else { "." }));
    if let Some(exponent) = exponent {
        put(out, format_args!("E-{exponent}"));
    }
}

/// Copies the value that `token` began, without white space and with its members in their order.
pub fn copy<'a>(out: &mut String, reader: &mut Reader<'a>, token: Token<'a>, depth: usize) -> Read<()> {
    match token {
        Token::Null => out.push_str("null"),
        Token::Boolean(value) => put(out, value),
        Token::Integer(text) => out.push_str(if text == "-0" { "0" } else { text }),
        Token::Float(text) => match text.parse().map_err(|_| Malformed)? {
            double if loses_digits(text, double) => out.push_str(text),
            double => float(out, double),
        },
        Token::Text(value) => text(out, &value.decode(), Astral::Escaped),
        Token::Array | Token::Object if depth >= MAX_DEPTH => return Err(Malformed),
        Token::Array => {
            out.push('[');
            while let Some(element) = reader.element()? {
                copy(out, reader, element, depth + 1)?;
                out.push(',');
            }
            close(out, ']');
        }
        Token::Object => {
            out.push('{');
            while let Some((name, value)) = reader.member()? {
                text(out, &name.decode(), Astral::Escaped);
                out.push(':');
                copy(out, reader, value, depth + 1)?;
                out.push(',');
            }
            close(out, '}');
        }
    }
    Ok(())
}

/// Ends an array or an object, after each of whose parts a comma was written.
pub fn close(out: &mut String, bracket: char) {
    if out.ends_with(',') {
        out.pop();
    }
    out.push(bracket);
}
