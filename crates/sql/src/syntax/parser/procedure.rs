//! Calls of procedures.

use super::Parser;
use crate::syntax::ast::{ProcedureArgument, ProcedureCall};
use crate::syntax::{Result, SqlError};

impl Parser<'_> {
    /// What follows `CALL`.
    pub(super) fn procedure_call(&mut self) -> Result<ProcedureCall> {
        Ok(ProcedureCall { name: self.name()?, arguments: self.procedure_arguments()? })
    }

    /// Any number of arguments, in brackets.
    pub(super) fn procedure_arguments(&mut self) -> Result<Vec<ProcedureArgument>> {
        self.expect("(")?;
        let arguments = self.list_until(")", |p| {
            let name = (p.key(1) == "=>").then(|| p.label()).transpose()?;
            if name.is_some() {
                p.advance();
            }
            Ok(ProcedureArgument { name, value: p.root_expr()? })
        })?;
        match arguments.iter().find(|it| it.name.is_some() != arguments[0].name.is_some()) {
            Some(odd) => Err(SqlError::syntax(odd.value.span, "give all arguments by name, or all by position")),
            None => Ok(arguments),
        }
    }
}
