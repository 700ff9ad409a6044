//! The operands of operators: names, brackets, lambdas, `CASE` and `CAST`.

use super::Parser;
use super::expr::call;
use crate::syntax::ast::*;
use crate::syntax::lexer::Kind;
use crate::syntax::{Result, SqlError};

impl Parser<'_> {
    pub(super) fn primary(&mut self) -> Result<Expr> {
        let start = self.span();
        if let Some(literal) = self.literal()? {
            return Ok(self.node(start, ExprKind::Literal(literal)));
        }
        let kind = match (self.key(0), self.key(1)) {
            ("(", _) if self.key(self.past_bracket(0)) == "->" => {
                self.advance();
                let parameters = self.list_until(")", Self::ident)?;
                self.lambda(parameters)?
            }
            ("(", _) if self.opens_query(0) => ExprKind::Subquery(self.subquery()?),
            ("(", _) => {
                let items = self.bracketed(|p| p.list(Self::expr))?;
                <[Expr; 1]>::try_from(items).map_or_else(ExprKind::Row, |[only]| only.kind)
            }
            ("?", _) => {
                self.advance();
                self.parameters += 1;
                ExprKind::Parameter(self.parameters - 1)
            }
            ("[", _) | ("array", "[") => {
                self.has_extended_syntax |= !self.eat("array");
                self.advance();
                ExprKind::Array(self.list_until("]", Self::expr)?)
            }
            ("{", _) => self.row_in_braces()?,
            ("map", "{") => self.map_in_braces()?,
            ("case", _) => self.case()?,
            (_, "->") if self.is_ident(0) => {
                let parameter = self.ident()?;
                self.lambda(vec![parameter])?
            }
            (_, "(") if self.is_ident(0) || matches!(self.key(0), "left" | "right") => self.bracketed_form()?,
            _ if self.is_ident(0) => match self.niladic()? {
                Some(call) => call,
                None => self.name_or_call()?,
            },
            _ if self.kind(0) == Kind::Word && matches!(self.key(1), "," | "from" | "=" | ")") => {
                return Err(self.expected_instead_of_keyword("an expression"));
            }
            _ => return Err(self.expected("an expression")),
        };
        Ok(self.node(start, kind))
    }

    /// What starts with a word and a bracket.
    fn bracketed_form(&mut self) -> Result<ExprKind> {
        let key = self.key(0);
        Ok(match key {
            _ if self.eat("exists") => ExprKind::Exists(self.subquery()?),
            _ if self.eat("row") => ExprKind::Row(self.bracketed(|p| p.list(Self::expr))?),
            _ if self.eat("grouping (") => ExprKind::Grouping(self.list_until(")", Self::expr)?),
            "cast" | "try_cast" => {
                self.advance();
                self.bracketed(|p| {
                    let value = Box::new(p.expr()?);
                    p.expect("as")?;
                    Ok(ExprKind::Cast { value, to: p.type_name()?, or_null: key == "try_cast" })
                })?
            }
            "json_exists" | "json_value" | "json_query" | "json_object" | "json_array" => {
                self.advance();
                ExprKind::Json(Box::new(self.bracketed(|p| p.json_call(key))?))
            }
            _ => {
                let name = self.label()?;
                self.call(name)?
            }
        })
    }

    fn name_or_call(&mut self) -> Result<ExprKind> {
        let name = self.name()?;
        if self.at("over") && (self.key(1) == "(" || (self.is_ident(1) && !self.starts_row_count(1))) {
            return Err(SqlError::not_supported(name.span(), "a measure of row pattern recognition"));
        }
        if !self.at("(") {
            return Ok(ExprKind::Name(name));
        }
        match name.0.as_slice() {
            [catalog, schema, function] if catalog.name == "system" && schema.name == "builtin" => {
                self.call(function.clone())
            }
            _ => {
                let code = holdfast_protocol::ErrorCode::FunctionNotFound;
                Err(SqlError::new(code, name.span(), format!("function '{name}' does not exist")))
            }
        }
    }

    /// The extension `{name: 1}`.
    fn row_in_braces(&mut self) -> Result<ExprKind> {
        let span = self.advance().span;
        let fields = self.list_until("}", |p| {
            let name = p.field_name()?;
            p.expect(":")?;
            Ok([name, p.expr()?])
        })?;
        Ok(call("named_struct", span, fields.into_flattened()))
    }

    /// The extension `MAP {'k': 1}`.
    fn map_in_braces(&mut self) -> Result<ExprKind> {
        let span = self.span();
        self.expect("map {")?;
        let entries = self.list_until("}", |p| {
            let key = p.expr()?;
            p.expect(":")?;
            Ok((key, p.expr()?))
        })?;
        let (keys, values) = entries.into_iter().unzip();
        Ok(call("map", span, [keys, values].map(|items| Expr { kind: ExprKind::Array(items), span }).into()))
    }

    fn lambda(&mut self, parameters: Vec<Ident>) -> Result<ExprKind> {
        self.expect("->")?;
        Ok(ExprKind::Lambda(parameters, Box::new(self.expr()?)))
    }

    fn case(&mut self) -> Result<ExprKind> {
        self.expect("case")?;
        let operand = if self.at("when") { None } else { Some(Box::new(self.expr()?)) };
        let mut whens = Vec::new();
        while whens.is_empty() || self.at("when") {
            self.expect("when")?;
            let when = self.expr()?;
            self.expect("then")?;
            whens.push((when, self.expr()?));
        }
        let otherwise = self.after("else", Self::expr)?.map(Box::new);
        if !self.eat("end") {
            return Err(self.expected(if otherwise.is_some() { "END" } else { "WHEN, ELSE or END" }));
        }
        Ok(ExprKind::Case { operand, whens, otherwise })
    }
}
