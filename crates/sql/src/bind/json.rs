//! The functions of SQL/JSON, whose clauses are more than arguments.

use holdfast_functions::json::search::{Search, Wrapping};
use holdfast_functions::json::{Format, Input, Output, constructors};
use holdfast_functions::ops::literal;
use holdfast_functions::{Context, Type, Typed};
use itertools::Itertools;

use super::expr::type_of;
use super::scope::Scope;
use super::{Binder, Result, invalid};
use crate::syntax::SqlError;
use crate::syntax::ast::{
    ExprKind, Ident, JsonBehavior, JsonCall, JsonFormat, JsonInput, JsonPath, JsonReturning, JsonWrapper, Span,
};

impl Binder<'_> {
    pub(super) fn json(&mut self, call: &JsonCall, span: Span, scope: &Scope) -> Result<Typed> {
        let context = self.context;
        let (text, returning) = match call {
            JsonCall::Exists { path, on_error } => {
                return Ok(self.search(path, &JsonBehavior::Null, on_error, scope)?.exists(context)?);
            }
            JsonCall::Value { path, returning, on_empty, on_error } => {
                let returns = returning.as_ref().map_or(Ok(Type::VARCHAR), type_of)?;
                return Ok(self.search(path, on_empty, on_error, scope)?.value(returns, context)?);
            }
            JsonCall::Query { path, returning, wrapper, omit_quotes, on_empty, on_error } => {
                let wrapping = wrapping(*wrapper, *omit_quotes, span)?;
                (self.search(path, on_empty, on_error, scope)?.query(wrapping, context)?, returning)
            }
            JsonCall::Object { members, absent_on_null, unique_keys, returning } => {
                let mut bound = Vec::new();
                for (key, value) in members {
                    let member = (self.expr(key, scope)?, self.json_input(value, scope)?);
                    if *unique_keys && member.1.format.is_some() {
                        return Err(SqlError::not_supported(span, "WITH UNIQUE KEYS over a value that is JSON"));
                    }
                    bound.push(member);
                }
                (constructors::object(bound, *absent_on_null, context)?, returning)
            }
            JsonCall::Array { elements, absent_on_null, returning } => {
                let elements = elements.iter().map(|element| self.json_input(element, scope)).try_collect()?;
                (constructors::array(elements, *absent_on_null, context)?, returning)
            }
        };
        match returning {
            Some(returning) => returned_as(text, returning, context),
            None => Ok(text),
        }
    }

    pub(super) fn search(
        &mut self,
        path: &JsonPath,
        on_empty: &JsonBehavior,
        on_error: &JsonBehavior,
        scope: &Scope,
    ) -> Result<Search> {
        let mut passing = Vec::new();
        for (name, value) in &path.passing {
            passing.push((canonical(name), self.json_input(value, scope)?));
        }
        Ok(Search {
            document: self.json_input(&path.input, scope)?,
            path: path.path.clone(),
            passing,
            on_empty: self.json_default(on_empty, scope)?,
            on_error: self.json_default(on_error, scope)?,
        })
    }

    /// What another JSON function has made is JSON without saying so.
    fn json_input(&mut self, input: &JsonInput, scope: &Scope) -> Result<Input> {
        let is_made = matches!(&input.value.kind, ExprKind::Json(call)
            if !matches!(**call, JsonCall::Exists { .. } | JsonCall::Value { .. }));
        let format = input.format.map(format_of).or(is_made.then_some(Format::Json));
        Ok(Input { value: self.expr(&input.value, scope)?, format })
    }

    pub(super) fn json_default(&mut self, behavior: &JsonBehavior, scope: &Scope) -> Result<Option<Typed>> {
        Ok(Some(match behavior {
            JsonBehavior::Error => return Ok(None),
            JsonBehavior::Null => literal::null(),
            JsonBehavior::Boolean(value) => literal::boolean(*value),
            JsonBehavior::Default(value) => self.expr(value, scope)?,
            JsonBehavior::EmptyArray => literal::string("[]"),
            JsonBehavior::EmptyObject => literal::string("{}"),
        }))
    }
}

/// A path minds capitals, and the standard folds a name without quotes to upper case.
pub fn canonical(name: &Ident) -> String {
    if name.quoted { name.text.clone() } else { name.text.to_uppercase() }
}

pub fn wrapping(wrapper: JsonWrapper, omit_quotes: Option<bool>, span: Span) -> Result<Wrapping> {
    Ok(match (wrapper, omit_quotes) {
        (JsonWrapper::Without, Some(true)) => Wrapping::Unquoted,
        (JsonWrapper::Without, _) => Wrapping::None,
        (_, Some(_)) => return Err(invalid(span, "QUOTES cannot be combined with WITH WRAPPER")),
        (JsonWrapper::Conditional, None) => Wrapping::Conditional,
        (JsonWrapper::Unconditional, None) => Wrapping::Unconditional,
    })
}

pub fn returned_as(text: Typed, JsonReturning { ty, format }: &JsonReturning, context: &Context) -> Result<Typed> {
    Ok(Output { ty: type_of(ty)?, format: format.map_or(Format::Json, format_of) }.convert(text, context)?)
}

fn format_of(format: JsonFormat) -> Format {
    match format {
        JsonFormat::Json => Format::Json,
        JsonFormat::Utf8 => Format::Encoded { unit_bytes: 1 },
        JsonFormat::Utf16 => Format::Encoded { unit_bytes: 2 },
        JsonFormat::Utf32 => Format::Encoded { unit_bytes: 4 },
    }
}
