//! `WITH FUNCTION`, for functions whose body is one expression.

use super::Parser;
use crate::syntax::ast::InlineFunction;
use crate::syntax::{Result, SqlError};

impl Parser<'_> {
    /// What follows `WITH FUNCTION`.
    pub(super) fn inline_functions(&mut self) -> Result<Vec<InlineFunction>> {
        let mut functions = vec![self.inline_function()?];
        while self.eat(", function") {
            functions.push(self.inline_function()?);
        }
        Ok(functions)
    }

    fn inline_function(&mut self) -> Result<InlineFunction> {
        let name = self.ident()?;
        self.expect("(")?;
        let parameters = self.list_until(")", |p| Ok((p.ident()?, p.type_name()?)))?;
        self.expect("returns")?;
        let (returns, mut is_null_on_null) = (self.type_name()?, false);
        let without_effect = ["language sql", "deterministic", "not deterministic", "called on null input"];
        loop {
            if self.eat("returns null on null input") {
                is_null_on_null = true;
            } else if self.after("comment", Self::string)?.is_none() && !without_effect.iter().any(|it| self.eat(it)) {
                break;
            }
        }
        if !self.eat("return") {
            return Err(SqlError::not_supported(self.span(), "WITH FUNCTION with a body other than RETURN in SQL"));
        }
        Ok(InlineFunction { name, parameters, returns, is_null_on_null, body: self.root_expr()? })
    }
}
