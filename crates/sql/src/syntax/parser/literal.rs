//! Literals.

use super::{Parser, unquote};
use crate::syntax::ast::*;
use crate::syntax::lexer::Kind;
use crate::syntax::{Result, SqlError};

pub(super) const INTERVAL_FIELDS: [(&str, IntervalField); 6] = [
    ("year", IntervalField::Year),
    ("month", IntervalField::Month),
    ("day", IntervalField::Day),
    ("hour", IntervalField::Hour),
    ("minute", IntervalField::Minute),
    ("second", IntervalField::Second),
];

impl Parser<'_> {
    pub(super) fn is_string(&self, ahead: usize) -> bool {
        matches!(self.kind(ahead), Kind::String | Kind::UnicodeString)
    }

    pub(super) fn is_number(&self, ahead: usize) -> bool {
        matches!(self.kind(ahead), Kind::Integer | Kind::Decimal | Kind::Double)
    }

    pub(super) fn literal(&mut self) -> Result<Option<Literal>> {
        let signed = usize::from(matches!(self.key(1), "+" | "-"));
        Ok(Some(match self.key(0) {
            "" if self.is_string(0) => Literal::String(self.string()?),
            "" if self.is_number(0) => self.number("")?,
            "" if self.kind(0) == Kind::Binary => self.binary_literal()?,
            "-" if self.is_number(1) => {
                self.advance();
                self.number("-")?
            }
            key @ ("null" | "true" | "false") => {
                self.advance();
                if key == "null" { Literal::Null } else { Literal::Boolean(key == "true") }
            }
            "interval" if self.is_string(1 + signed) => self.interval()?,
            "interval" if self.is_number(1 + signed) && self.is_unit(2 + signed) => self.interval()?,
            _ if self.starts_typed_literal() => {
                self.has_extended_syntax |= !self.is_string(1) && !self.at("double precision");
                Literal::Typed(self.type_name()?, self.string()?)
            }
            _ => return Ok(None),
        }))
    }

    fn starts_typed_literal(&self) -> bool {
        let mut next = 1;
        match self.key(0) {
            "double" if self.key(1) == "precision" => next += 1,
            "time" | "timestamp" => {
                if self.key(next) == "(" {
                    next = self.past_bracket(next);
                }
                if matches!(self.key(next), "with" | "without") && self.key(next + 1) == "time" {
                    next += 3;
                }
            }
            _ => {}
        }
        self.is_string(next) && self.is_ident(0)
    }

    pub(super) fn string(&mut self) -> Result<String> {
        let (span, text) = (self.span(), self.span().text(self.sql));
        if !self.is_string(0) {
            return Err(self.expected("a string in single quotes"));
        }
        if self.advance().kind == Kind::String {
            return Ok(unquote(text));
        }
        let escape = self.after("uescape", |p| p.nested(Self::string))?.unwrap_or_else(|| "\\".to_owned());
        let is_valid = |c: &char| c.is_ascii_graphic() && !c.is_ascii_hexdigit() && !matches!(c, '+' | '"' | '\'');
        let escape = escape.parse().ok().filter(is_valid);
        let escape = escape
            .ok_or_else(|| SqlError::syntax(span, "UESCAPE takes one character that is no hex digit, quote or plus"))?;
        unescape(&unquote(&text["U&".len()..]), escape).ok_or_else(|| {
            SqlError::syntax(
                span,
                format!("an escape is {escape} and 4 hex digits, or {escape}+ and 6, that name a character"),
            )
        })
    }

    fn number(&mut self, sign: &str) -> Result<Literal> {
        let token = self.advance();
        let digits = token.span.text(self.lowercase).replace('_', "");
        let radix = [("0x", 16), ("0o", 8), ("0b", 2)].into_iter().find(|(prefix, _)| digits.starts_with(prefix));
        Ok(match (token.kind, radix) {
            (Kind::Double, _) => Literal::Double(format!("{sign}{digits}")),
            (Kind::Decimal, _) => Literal::Decimal(format!("{sign}{digits}")),
            (_, Some((prefix, radix))) => {
                match i64::from_str_radix(&format!("{sign}{}", &digits[prefix.len()..]), radix) {
                    Ok(value) => Literal::Integer(value),
                    Err(_) => {
                        return Err(SqlError::syntax(token.span, format!("this is not a bigint in base {radix}")));
                    }
                }
            }
            // Trino refuses an integer that no bigint holds.
            (_, None) => format!("{sign}{digits}").parse().map(Literal::Integer).unwrap_or_else(|_| {
                self.has_extended_syntax = true;
                Literal::Decimal(format!("{sign}{digits}."))
            }),
        })
    }

    fn binary_literal(&mut self) -> Result<Literal> {
        let span = self.advance().span;
        let text = unquote(&span.text(self.sql)[1..]);
        let digits: Option<Vec<u32>> = text.chars().filter(|c| !c.is_whitespace()).map(|c| c.to_digit(16)).collect();
        match digits.as_deref().map(<[u32]>::as_chunks) {
            Some((pairs, [])) => Ok(Literal::Binary(pairs.iter().map(|[high, low]| (high * 16 + low) as u8).collect())),
            _ => Err(SqlError::syntax(span, "a binary literal has two hex digits for each byte")),
        }
    }

    /// With the extensions' units, and plurals.
    fn is_unit(&self, ahead: usize) -> bool {
        let unit = self.key(ahead).strip_suffix('s').unwrap_or(self.key(ahead));
        INTERVAL_FIELDS.iter().any(|(name, _)| *name == unit)
            || matches!(unit, "quarter" | "week" | "millisecond" | "microsecond" | "nanosecond")
    }

    fn interval(&mut self) -> Result<Literal> {
        self.expect("interval")?;
        let negative = self.choose(&[("-", true), ("+", false)]).unwrap_or(false);
        let is_quoted = self.is_string(0);
        let mut text = if is_quoted { self.string()? } else { self.advance().span.text(self.sql).to_owned() };
        let from = self.choose(&INTERVAL_FIELDS);
        self.has_extended_syntax |= from.is_none() || !is_quoted;
        if from.is_none() && self.is_unit(0) {
            text = format!("{text} {}", self.advance().span.text(self.lowercase));
        }
        let to = if from.is_some() { self.after("to", Self::interval_field)? } else { None };
        Ok(Literal::Interval { negative, text, from, to })
    }

    fn interval_field(&mut self) -> Result<IntervalField> {
        self.choose(&INTERVAL_FIELDS).ok_or_else(|| self.expected("YEAR, MONTH, DAY, HOUR, MINUTE or SECOND"))
    }
}

fn unescape(mut text: &str, escape: char) -> Option<String> {
    let mut plain = String::with_capacity(text.len());
    while let Some((before, after)) = text.split_once(escape) {
        plain.push_str(before);
        let (character, rest) = match (after.strip_prefix(escape), after.strip_prefix('+')) {
            (Some(rest), _) => (escape, rest),
            (_, long) => {
                let (digits, rest) = long.map_or(after.split_at_checked(4), |long| long.split_at_checked(6))?;
                let code = digits.chars().try_fold(0, |code, digit| Some(code * 16 + digit.to_digit(16)?))?;
                (char::from_u32(code)?, rest)
            }
        };
        plain.push(character);
        text = rest;
    }
    Some(plain + text)
}
