//! SQL's types, their spelling, their Arrow forms, and which of them convert by themselves.

mod coercion;
mod layout;
mod offsets;
pub(crate) mod pattern;
mod zone;

use std::fmt;

pub(crate) use coercion::promote;
pub use coercion::{can_coerce, common_supertype, supertype_of};
use itertools::Itertools;
pub use layout::{map_entries, time_unit};
use serde::{Deserialize, Serialize};
pub use zone::{Zone, offset_text};

pub const MAX_DECIMAL_PRECISION: u8 = 38;
/// Trino has picoseconds. Arrow ends at nanoseconds.
pub const MAX_TIME_PRECISION: u8 = 9;
pub const MAX_CHAR_LENGTH: u32 = 65_536;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    /// Of a bare `NULL`.
    Unknown,
    Boolean,
    Tinyint,
    Smallint,
    Integer,
    Bigint,
    Real,
    Double,
    Decimal {
        precision: u8,
        scale: u8,
    },
    Varchar(Option<u32>),
    /// Stored with its padding, so that equal values of one type have equal bytes.
    Char(u32),
    Varbinary,
    Json,
    Date,
    Time(u8),
    TimeTz(u8),
    Timestamp(u8),
    /// In Trino each value has a zone. Nearly always it is one for the whole column and known when the query is
    /// bound, and then the values are plain instants. `None` is the general case.
    TimestampTz {
        precision: u8,
        zone: Option<Zone>,
    },
    IntervalYearMonth,
    IntervalDayTime,
    Array(Box<Type>),
    Map(Box<Type>, Box<Type>),
    Row(Vec<RowField>),
    Uuid,
    IpAddress,
    Color,
    Sketch(Sketch),
    /// Of a lambda: its parameters and its result. No value has this type.
    Function(Vec<Type>, Box<Type>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowField {
    pub name: Option<String>,
    pub ty: Type,
}

/// A summary of many values, held as bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Sketch {
    HyperLogLog,
    /// One that is never sparse.
    P4HyperLogLog,
    SetDigest,
    TDigest,
    BigintDigest,
    RealDigest,
    DoubleDigest,
}

impl Sketch {
    const NAMES: [(Self, &str); 7] = [
        (Self::HyperLogLog, "HyperLogLog"),
        (Self::P4HyperLogLog, "P4HyperLogLog"),
        (Self::SetDigest, "SetDigest"),
        (Self::TDigest, "tdigest"),
        (Self::BigintDigest, "qdigest(bigint)"),
        (Self::RealDigest, "qdigest(real)"),
        (Self::DoubleDigest, "qdigest(double)"),
    ];
}

impl Type {
    pub const VARCHAR: Self = Self::Varchar(None);

    pub fn decimal(precision: u8, scale: u8) -> Self {
        Self::Decimal { precision, scale }
    }

    pub fn array(element: Self) -> Self {
        Self::Array(Box::new(element))
    }

    pub fn map(key: Self, value: Self) -> Self {
        Self::Map(Box::new(key), Box::new(value))
    }

    pub fn anonymous_row(fields: impl IntoIterator<Item = Self>) -> Self {
        Self::Row(fields.into_iter().map(|ty| RowField { name: None, ty }).collect())
    }

    /// Reads what `Display` writes, which leaves out the zone of a `timestamp with time zone`.
    pub fn parse(text: &str) -> Option<Self> {
        pattern::Pattern::parse_type(text)?.instantiate(&pattern::Variables::default())
    }

    /// Whether values can have this type, with these numbers in its parentheses.
    pub fn is_within_limits(&self) -> bool {
        !self.contains(&|ty| match *ty {
            Self::Decimal { precision, scale } => !(scale.max(1)..=MAX_DECIMAL_PRECISION).contains(&precision),
            Self::Char(length) => length > MAX_CHAR_LENGTH,
            Self::Time(precision)
            | Self::TimeTz(precision)
            | Self::Timestamp(precision)
            | Self::TimestampTz { precision, .. } => precision > MAX_TIME_PRECISION,
            Self::Function(..) => true,
            _ => false,
        })
    }

    pub fn is_integer(&self) -> bool {
        matches!(self, Self::Tinyint | Self::Smallint | Self::Integer | Self::Bigint)
    }

    pub fn is_float(&self) -> bool {
        matches!(self, Self::Real | Self::Double)
    }

    pub fn is_numeric(&self) -> bool {
        self.is_integer() || self.is_float() || matches!(self, Self::Decimal { .. })
    }

    pub fn is_text(&self) -> bool {
        matches!(self, Self::Varchar(_) | Self::Char(_))
    }

    pub fn is_nested(&self) -> bool {
        matches!(self, Self::Array(_) | Self::Map(..) | Self::Row(_))
    }

    /// Whether `<` and `ORDER BY` take it.
    pub fn is_orderable(&self) -> bool {
        !self.contains(&|ty| matches!(ty, Self::Map(..) | Self::Json | Self::Sketch(_) | Self::Function(..)))
    }

    /// Whether this type, or one inside it, passes the test.
    pub fn contains(&self, test: &dyn Fn(&Self) -> bool) -> bool {
        test(self) || self.children().into_iter().any(|child| child.contains(test))
    }

    pub fn children(&self) -> Vec<&Self> {
        match self {
            Self::Array(element) => vec![element],
            Self::Map(key, value) => vec![key, value],
            Self::Row(fields) => fields.iter().map(|field| &field.ty).collect(),
            _ => Vec::new(),
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Unknown => f.write_str("unknown"),
            Self::Boolean => f.write_str("boolean"),
            Self::Tinyint => f.write_str("tinyint"),
            Self::Smallint => f.write_str("smallint"),
            Self::Integer => f.write_str("integer"),
            Self::Bigint => f.write_str("bigint"),
            Self::Real => f.write_str("real"),
            Self::Double => f.write_str("double"),
            Self::Decimal { precision, scale } => write!(f, "decimal({precision},{scale})"),
            Self::Varchar(None) => f.write_str("varchar"),
            Self::Varchar(Some(length)) => write!(f, "varchar({length})"),
            Self::Char(length) => write!(f, "char({length})"),
            Self::Varbinary => f.write_str("varbinary"),
            Self::Json => f.write_str("json"),
            Self::Date => f.write_str("date"),
            Self::Time(precision) => write!(f, "time({precision})"),
            Self::TimeTz(precision) => write!(f, "time({precision}) with time zone"),
            Self::Timestamp(precision) => write!(f, "timestamp({precision})"),
            Self::TimestampTz { precision, .. } => write!(f, "timestamp({precision}) with time zone"),
            Self::IntervalYearMonth => f.write_str("interval year to month"),
            Self::IntervalDayTime => f.write_str("interval day to second"),
            Self::Array(element) => write!(f, "array({element})"),
            Self::Map(key, value) => write!(f, "map({key}, {value})"),
            Self::Row(fields) => write!(f, "row({})", fields.iter().format(", ")),
            Self::Uuid => f.write_str("uuid"),
            Self::Color => f.write_str("color"),
            Self::Sketch(sketch) => f.write_str(Sketch::NAMES[*sketch as usize].1),
            Self::IpAddress => f.write_str("ipaddress"),
            Self::Function(parameters, result) => {
                write!(f, "function({})", parameters.iter().chain([&**result]).format(", "))
            }
        }
    }
}

impl fmt::Display for RowField {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let is_bare = |name: &str| {
            name.starts_with(|c: char| c.is_ascii_alphabetic() || c == '_')
                && name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_')
        };
        match &self.name {
            None => self.ty.fmt(f),
            Some(name) if is_bare(name) => write!(f, "{name} {}", self.ty),
            Some(name) => write!(f, "\"{}\" {}", name.replace('"', "\"\""), self.ty),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_type_is_read_back_from_its_spelling() {
        for text in [
            "decimal(15,2)",
            "map(varchar(3), array(timestamp(6) with time zone))",
            "row(date date, \"a \"\"b\" time(0), interval day to second, T bigint, time(3) with time zone)",
            "row(interval interval year to month, varchar)",
        ] {
            assert_eq!(Type::parse(text).expect(text).to_string(), text);
        }
        assert_eq!(Type::parse("array(T)"), None);
    }
}
