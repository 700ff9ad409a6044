//! How values enter and leave the functions of SQL/JSON: the clauses `FORMAT JSON` and `RETURNING`.

use arrow::array::ArrayRef;
use datafusion::common::Result;

use super::reader::Read;
use super::scalars;
use super::value::Value;
use crate::cast::{can_cast, cast};
use crate::error::{invalid_query, not_supported};
use crate::escaped_text::{replaced, stored};
use crate::kernel::Column;
use crate::{Context, Invocation, Kernel, Registry, Type, Typed};

const DECODE: Kernel = Kernel::new("$json_decode", decode);
const ENCODE: Kernel = Kernel::new("$json_encode", encode);

pub fn register(registry: &mut Registry) {
    registry.kernels(&[DECODE, ENCODE]);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// Text, or else UTF-8.
    Json,
    /// Bytes, in little-endian code units of 1, 2 or 4 bytes.
    Encoded { unit_bytes: u8 },
}

pub struct Input {
    pub value: Typed,
    /// Given if the value is JSON text, rather than a SQL value that stands for a scalar.
    pub format: Option<Format>,
}

impl Input {
    /// Either text that is typed as `json`, although nobody has checked it yet, or a scalar.
    pub(super) fn lower(self, context: &Context) -> Result<Typed> {
        let Self { value, format } = self;
        match (format, &value.ty) {
            (Some(Format::Json), ty) if ty.is_text() || *ty == Type::Unknown => {
                Ok(Typed::new(cast(value, &Type::VARCHAR, context)?.expr, Type::Json))
            }
            (Some(format), Type::Varbinary) => Ok(DECODE.call(vec![value, format.unit_bytes()], Type::Json, context)),
            (Some(_), ty) => Err(invalid_query(format!("a value of type {ty} cannot be read as JSON in this format"))),
            (None, ty) if scalars::is_scalar(ty) => Ok(value),
            (None, ty) if can_cast(ty, &Type::VARCHAR) => cast(value, &Type::VARCHAR, context),
            (None, ty) => Err(not_supported(format!("a value of type {ty} in a JSON function"))),
        }
    }
}

impl Format {
    fn unit_bytes(self) -> Typed {
        Typed::bigint(if let Self::Encoded { unit_bytes } = self { unit_bytes.into() } else { 1 })
    }
}

pub struct Output {
    pub ty: Type,
    pub format: Format,
}

impl Output {
    pub fn convert(self, text: Typed, context: &Context) -> Result<Typed> {
        match (self.format, self.ty) {
            (Format::Json, ty) if ty.is_text() => cast(text, &ty, context),
            (format, Type::Varbinary) => Ok(ENCODE.call(vec![text, format.unit_bytes()], Type::Varbinary, context)),
            (_, ty) => Err(invalid_query(format!("JSON cannot be returned as {ty} in this format"))),
        }
    }
}

/// An argument that came from [`Input::lower`].
pub(super) enum Argument<'a> {
    Documents(Column<'a, &'a str>),
    Scalars(Vec<Value<'a>>),
}

impl<'a> Argument<'a> {
    pub fn new(call: &'a Invocation, position: usize) -> Result<Self> {
        Ok(match call.arg_type(position) {
            Type::Json => Self::Documents(call.column(position)?),
            ty => Self::Scalars(scalars::from_column(call.raw(position), ty)?),
        })
    }

    /// `None` for SQL's NULL, which an empty document counts as.
    pub fn get(&self, row: usize) -> Read<Option<Value<'a>>> {
        match self {
            Self::Documents(texts) => {
                texts.get(row).filter(|text| !text.trim_ascii().is_empty()).map(Value::parse).transpose()
            }
            Self::Scalars(values) => {
                Ok(Some(values[row.min(values.len() - 1)].clone()).filter(|value| !matches!(value, Value::Null)))
            }
        }
    }
}

fn decode(call: &Invocation) -> Result<ArrayRef> {
    call.map2(|bytes: &[u8], unit_bytes: i64| {
        let character =
            |unit: &[u8; 4]| char::from_u32(u32::from_le_bytes(*unit)).unwrap_or(char::REPLACEMENT_CHARACTER);
        Ok(match unit_bytes {
            1 => String::from_utf8_lossy(bytes).into_owned(),
            2 => String::from_utf16_lossy(&Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u16::from_le_bytes))),
            _ => bytes.as_chunks().0.iter().map(character).collect(),
        })
    })
}

fn encode(call: &Invocation) -> Result<ArrayRef> {
    call.map2(|text: &str, unit_bytes: i64| {
        Ok(match unit_bytes {
            1 => stored(text).into_owned(),
            2 => replaced(text).encode_utf16().flat_map(u16::to_le_bytes).collect(),
            _ => replaced(text).chars().map(u32::from).flat_map(u32::to_le_bytes).collect(),
        })
    })
}
