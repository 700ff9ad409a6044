//! The clauses of the standard's JSON functions.

use super::Parser;
use crate::syntax::Result;
use crate::syntax::ast::*;

impl Parser<'_> {
    /// What is between the brackets of the function with this name.
    pub(super) fn json_call(&mut self, name: &str) -> Result<JsonCall> {
        Ok(match name {
            "json_exists" => {
                let path = self.json_path()?;
                let choices = [
                    ("true on error", JsonBehavior::Boolean(true)),
                    ("false on error", JsonBehavior::Boolean(false)),
                    ("unknown on error", JsonBehavior::Null),
                    ("error on error", JsonBehavior::Error),
                ];
                JsonCall::Exists { path, on_error: self.choose(&choices).unwrap_or(JsonBehavior::Boolean(false)) }
            }
            "json_value" => {
                let (path, returning) = (self.json_path()?, self.after("returning", Self::type_name)?);
                let (on_empty, on_error) = self.json_behaviors(Self::value_behavior)?;
                JsonCall::Value { path, returning, on_empty, on_error: on_error.unwrap_or(JsonBehavior::Null) }
            }
            "json_query" => {
                let (path, returning) = (self.json_path()?, self.json_returning()?);
                let (wrapper, omit_quotes) = self.json_wrapping()?;
                let (on_empty, on_error) = self.json_behaviors(Self::query_behavior)?;
                JsonCall::Query {
                    path,
                    returning,
                    wrapper,
                    omit_quotes,
                    on_empty,
                    on_error: on_error.unwrap_or(JsonBehavior::Null),
                }
            }
            "json_object" => {
                let members = self.json_items(Self::json_member)?;
                let absent_on_null = self.absent_on_null().unwrap_or(false);
                let unique_keys = self.choose(&[("with unique", true), ("without unique", false)]).unwrap_or(false);
                self.eat("keys");
                JsonCall::Object { members, absent_on_null, unique_keys, returning: self.json_returning()? }
            }
            _ => {
                let elements = self.json_items(Self::json_input)?;
                let absent_on_null = self.absent_on_null().unwrap_or(true);
                JsonCall::Array { elements, absent_on_null, returning: self.json_returning()? }
            }
        })
    }

    fn json_items<T>(&mut self, item: fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if self.at(")") || (self.at("returning") && self.is_ident(1)) { Ok(Vec::new()) } else { self.list(item) }
    }

    fn absent_on_null(&mut self) -> Option<bool> {
        self.choose(&[("null on null", false), ("absent on null", true)])
    }

    fn json_member(&mut self) -> Result<(Expr, JsonInput)> {
        // In `key VALUE x` the word is a column, and in `KEY value VALUE x` it is not.
        if self.at("key") && self.starts_expr(1) && (self.key(1) != "value" || self.key(2) == "value") {
            self.advance();
        }
        let key = self.expr()?;
        if !self.eat(":") && !self.eat("value") {
            return Err(self.expected("':' or VALUE"));
        }
        Ok((key, self.json_input()?))
    }

    pub(super) fn json_path(&mut self) -> Result<JsonPath> {
        let input = self.json_input()?;
        self.expect(",")?;
        let (path_span, path) = (self.span(), self.string()?);
        let name = self.after("as", Self::ident)?;
        let argument = |p: &mut Self| {
            let input = p.json_input()?;
            p.expect("as")?;
            Ok((p.label()?, input))
        };
        let passing = self.after("passing", |p| p.list(argument))?.unwrap_or_default();
        Ok(JsonPath { input, path, path_span, name, passing })
    }

    fn json_input(&mut self) -> Result<JsonInput> {
        Ok(JsonInput { value: self.expr()?, format: self.json_format() })
    }

    pub(super) fn json_format(&mut self) -> Option<JsonFormat> {
        self.choose(&[
            ("format json encoding utf8", JsonFormat::Utf8),
            ("format json encoding utf16", JsonFormat::Utf16),
            ("format json encoding utf32", JsonFormat::Utf32),
            ("format json", JsonFormat::Json),
        ])
    }

    fn json_returning(&mut self) -> Result<Option<JsonReturning>> {
        self.after("returning", |p| Ok(JsonReturning { ty: p.type_name()?, format: p.json_format() }))
    }

    /// The wrapper, and whether quotes are omitted.
    pub(super) fn json_wrapping(&mut self) -> Result<(JsonWrapper, Option<bool>)> {
        let wrapping = (self.json_wrapper()?, self.choose(&[("keep quotes", false), ("omit quotes", true)]));
        self.eat("on scalar string");
        Ok(wrapping)
    }

    fn json_wrapper(&mut self) -> Result<JsonWrapper> {
        let choices = [
            ("without", JsonWrapper::Without),
            ("with conditional", JsonWrapper::Conditional),
            ("with unconditional", JsonWrapper::Unconditional),
            ("with", JsonWrapper::Unconditional),
        ];
        let Some(wrapper) = self.choose(&choices) else { return Ok(JsonWrapper::Without) };
        self.eat("array");
        self.expect("wrapper")?;
        Ok(wrapper)
    }

    /// Those on empty and on error.
    pub(super) fn json_behaviors(
        &mut self,
        behavior: fn(&mut Self) -> Result<Option<JsonBehavior>>,
    ) -> Result<(JsonBehavior, Option<JsonBehavior>)> {
        let (mut on_empty, mut next) = (JsonBehavior::Null, behavior(self)?);
        if let Some(first) = next.take_if(|_| self.eat("on empty")) {
            (on_empty, next) = (first, behavior(self)?);
        }
        if next.is_some() {
            self.expect("on error")?;
        }
        Ok((on_empty, next))
    }

    pub(super) fn value_behavior(&mut self) -> Result<Option<JsonBehavior>> {
        let default = self.after("default", Self::expr)?.map(|value| JsonBehavior::Default(Box::new(value)));
        Ok(default.or_else(|| self.choose(&[("error", JsonBehavior::Error), ("null", JsonBehavior::Null)])))
    }

    pub(super) fn query_behavior(&mut self) -> Result<Option<JsonBehavior>> {
        Ok(self.choose(&[
            ("error", JsonBehavior::Error),
            ("null", JsonBehavior::Null),
            ("empty array", JsonBehavior::EmptyArray),
            ("empty object", JsonBehavior::EmptyObject),
        ]))
    }
}
