//! Types, in all their spellings, to the one spelling of [`TypeName`].

use holdfast_protocol::ErrorCode;
use itertools::Itertools;

use super::Parser;
use super::literal::INTERVAL_FIELDS;
use crate::syntax::ast::{IntervalField, TypeName};
use crate::syntax::lexer::Kind;
use crate::syntax::limits::MAX_TYPE_DEPTH;
use crate::syntax::{Result, SqlError};

/// Trino's name for each of the names that other engines use.
fn usual_name(name: &str) -> &str {
    match name {
        "int" | "int4" => "integer",
        "int2" => "smallint",
        "int8" => "bigint",
        "bool" => "boolean",
        "float" | "float4" => "real",
        "float8" => "double",
        "numeric" | "dec" => "decimal",
        "text" | "string" => "varchar",
        "character" => "char",
        "bytea" | "blob" => "varbinary",
        "datetime" | "timestamptz" => "timestamp",
        "timetz" => "time",
        "struct" => "row",
        _ => name,
    }
}

/// An unsigned type stands for the one that a column of it has.
const UNSIGNED: [(&str, &str); 4] =
    [("tinyint", "smallint"), ("smallint", "integer"), ("integer", "bigint"), ("bigint", "decimal(20, 0)")];

fn too_deep() -> SqlError {
    SqlError::too_complex(format!("a type more than {MAX_TYPE_DEPTH} levels deep"))
}

impl Parser<'_> {
    pub(super) fn type_name(&mut self) -> Result<TypeName> {
        let start = self.span();
        Ok(TypeName { text: self.type_text(0)?, span: self.since(start) })
    }

    fn type_text(&mut self, depth: usize) -> Result<String> {
        if depth > MAX_TYPE_DEPTH {
            return Err(too_deep());
        }
        let mut text = self.base_type(depth)?;
        for _ in depth..=MAX_TYPE_DEPTH {
            if self.eat("array") {
                if self.at("[") && self.kind(1) == Kind::Integer {
                    return Err(SqlError::not_supported(self.span(), "an array type with a size"));
                }
            } else if !self.eat("[ ]") {
                return Ok(text);
            }
            text = format!("array({text})");
        }
        Err(too_deep())
    }

    fn base_type(&mut self, depth: usize) -> Result<String> {
        if self.eat("interval") {
            return self.interval_type();
        }
        if !self.is_ident(0) {
            return Err(self.expected("a type"));
        }
        let start = self.span();
        let written = match self.choose(&[("double precision", "double"), ("character varying", "varchar")]) {
            Some(name) => name.to_owned(),
            None => self.ident()?.name,
        };
        let name = usual_name(&written);
        self.has_extended_syntax |= name != written && written != "int";
        if let Some((_, signed)) = UNSIGNED.iter().find(|(integer, _)| *integer == name && self.eat("unsigned")) {
            return Ok((*signed).to_owned());
        }
        let parameter = |p: &mut Self| match p.kind(0) {
            Kind::Integer => Ok(p.advance().span.text(p.sql).replace('_', "")),
            _ if name == "row" => p.row_field(depth + 1),
            _ => p.type_text(depth + 1),
        };
        let parameters = if self.at("(") {
            self.bracketed(|p| p.list(parameter))?
        } else if matches!(name, "array" | "map" | "row") && self.eat("<") {
            self.list_until(">", parameter)?
        } else {
            Vec::new()
        };
        // In PostgreSQL it keeps any fraction, which no decimal of ours does. A bare `decimal` has none, as in Trino.
        if written == "numeric" && parameters.is_empty() && !self.is_stored {
            let message = "numeric without a precision is not supported; write numeric(38, 10), or double";
            return Err(SqlError::new(ErrorCode::NotSupported, start, message));
        }
        if let ("float", [bits]) = (written.as_str(), &parameters[..]) {
            // The bits of the mantissa, as the standard has it.
            match bits.parse::<u8>() {
                Ok(1..=24) => return Ok("real".to_owned()),
                Ok(25..=53) => return Ok("double".to_owned()),
                _ => {}
            }
        }
        let has_zone = matches!(name, "time" | "timestamp")
            && self
                .choose(&[("with time zone", true), ("without time zone", false)])
                .unwrap_or(written.ends_with("tz"));
        let zone = if has_zone { " with time zone" } else { "" };
        Ok(if parameters.is_empty() {
            format!("{name}{zone}")
        } else {
            format!("{name}({}){zone}", parameters.iter().format(", "))
        })
    }

    fn interval_type(&mut self) -> Result<String> {
        let start = self.span();
        let (from, _, to) = (self.choose(&INTERVAL_FIELDS), self.eat("to"), self.choose(&INTERVAL_FIELDS));
        match (from, to) {
            (Some(IntervalField::Year), Some(IntervalField::Month)) => Ok("interval year to month".to_owned()),
            (Some(IntervalField::Day), Some(IntervalField::Second)) => Ok("interval day to second".to_owned()),
            _ => Err(SqlError::not_supported(start, "an interval type other than YEAR TO MONTH or DAY TO SECOND")),
        }
    }

    fn row_field(&mut self, depth: usize) -> Result<String> {
        let is_one_type = match (self.key(0), self.key(1)) {
            ("double", "precision") | ("character", "varying") | ("time" | "timestamp", "with" | "without") => true,
            ("interval", _) => self.key(2) == "to",
            (_, "array") => !matches!(self.key(2), "(" | "<"),
            _ => false,
        };
        if is_one_type || !self.is_ident(1) {
            return self.type_text(depth);
        }
        let name = self.label()?;
        let name = if name.quoted { name.text.replace('"', "\"\"") } else { name.name };
        Ok(format!("\"{name}\" {}", self.type_text(depth)?))
    }
}
