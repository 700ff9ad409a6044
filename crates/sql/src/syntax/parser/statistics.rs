//! `ANALYZE` and `SHOW STATS`.

use super::Parser;
use crate::syntax::ast::{Query, Statement};
use crate::syntax::{Result, SqlError};

impl Parser<'_> {
    pub(super) fn analyze(&mut self) -> Result<Statement> {
        self.expect("analyze")?;
        let table = self.name()?;
        let properties = self.after("with", |p| p.bracketed(|p| p.list(Self::analyze_property)))?;
        Ok(Statement::Analyze(table, properties.unwrap_or_default().concat()))
    }

    /// Gives the columns that it names.
    fn analyze_property(&mut self) -> Result<Vec<String>> {
        let name = self.ident()?;
        self.expect("=")?;
        match name.name.as_str() {
            "columns" => self.expect("array [").and_then(|()| self.list_until("]", Self::string)),
            "partitions" => self.root_expr().map(|_| Vec::new()),
            _ => Err(SqlError::not_supported(name.span, format!("the property {name} of ANALYZE"))),
        }
    }

    /// What follows `SHOW STATS`.
    pub(super) fn show_stats(&mut self) -> Result<Statement> {
        self.expect("for")?;
        Ok(Statement::ShowStats(match self.key(0) {
            "(" => self.bracketed(Self::root_query)?,
            _ => Query::of_table(self.name()?).into(),
        }))
    }
}
