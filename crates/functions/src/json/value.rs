//! A JSON document as a tree that borrows from its text, for what cannot be done in one pass.

use std::cmp::Ordering;
use std::rc::Rc;

use indexmap::IndexMap;

use super::number::{Number, loses_digits};
use super::reader::{Malformed, Read, Reader, Token};
use super::text::Text;
use super::writer::{self, Astral, MAX_DEPTH};

/// Cheap to clone.
#[derive(Clone, Debug)]
pub enum Value<'a> {
    Null,
    Boolean(bool),
    Number(Number),
    /// An integer beyond 64 bits, or in a `json` value a fraction with more digits than a double has. It can be copied, but not computed with.
    Huge(&'a str),
    Text(Text<'a>),
    Array(Rc<Vec<Value<'a>>>),
    Object(Rc<Members<'a>>),
}

pub type Members<'a> = IndexMap<Text<'a>, Value<'a>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MemberOrder {
    AsWritten,
    /// As in a value of type `json`, which is read only to be written again.
    ByName,
}

impl<'a> Value<'a> {
    /// The first value in `text`, whatever follows it.
    pub fn parse(text: &'a str) -> Read<Self> {
        let (mut reader, token) = Reader::open(text)?;
        Self::read(&mut reader, token, MemberOrder::AsWritten, 0)
    }

    /// The value that `token` began. Of two members with one name, the last counts.
    pub fn read(reader: &mut Reader<'a>, token: Token<'a>, order: MemberOrder, depth: usize) -> Read<Self> {
        Ok(match token {
            Token::Null => Self::Null,
            Token::Boolean(value) => Self::Boolean(value),
            Token::Integer(text) => text.parse().map_or(Self::Huge(text), |value| Self::Number(Number::integer(value))),
            Token::Float(text) => match text.parse().map_err(|_| Malformed)? {
                double if order == MemberOrder::ByName && loses_digits(text, double) => Self::Huge(text),
                double => Self::Number(Number::Double(double)),
            },
            Token::Text(text) => Self::Text(text.decode()),
            Token::Array | Token::Object if depth >= MAX_DEPTH => return Err(Malformed),
            Token::Array => {
                let mut elements = Vec::new();
                while let Some(element) = reader.element()? {
                    elements.push(Self::read(reader, element, order, depth + 1)?);
                }
                Self::Array(elements.into())
            }
            Token::Object => {
                let mut members = Members::default();
                while let Some((name, value)) = reader.member()? {
                    members.insert(name.decode(), Self::read(reader, value, order, depth + 1)?);
                }
                if order == MemberOrder::ByName {
                    members.sort_unstable_by(|left, _, right, _| left.code_units().cmp(right.code_units()));
                }
                Self::Object(members.into())
            }
        })
    }

    pub fn write(&self, out: &mut String, astral: Astral) {
        match self {
            Self::Null => out.push_str("null"),
            Self::Boolean(value) => writer::put(out, value),
            Self::Number(number) => number.write(out),
            Self::Huge(digits) => out.push_str(digits),
            Self::Text(text) => writer::text(out, text, astral),
            Self::Array(elements) => {
                out.push('[');
                for element in elements.iter() {
                    element.write(out, astral);
                    out.push(',');
                }
                writer::close(out, ']');
            }
            Self::Object(members) => {
                out.push('{');
                for (name, value) in members.iter() {
                    writer::text(out, name, astral);
                    out.push(':');
                    value.write(out, astral);
                    out.push(',');
                }
                writer::close(out, '}');
            }
        }
    }

    pub fn is_container(&self) -> bool {
        matches!(self, Self::Array(_) | Self::Object(_))
    }

    pub fn kind(&self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::Boolean(_) => "boolean",
            Self::Number(_) | Self::Huge(_) => "number",
            Self::Text(_) => "string",
            Self::Array(_) => "array",
            Self::Object(_) => "object",
        }
    }
}

/// Trino sorts names by their UTF-16 code units.
pub fn compare_names(left: &str, right: &str) -> Ordering {
    left.encode_utf16().cmp(right.encode_utf16())
}
