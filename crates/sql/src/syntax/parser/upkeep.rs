//! `ALTER TABLE ... EXECUTE`.

use super::Parser;
use super::row_changes::add_item;
use crate::syntax::Result;
use crate::syntax::ast::*;

impl Parser<'_> {
    /// What follows `EXECUTE`. See [`Execution`] for the query of `optimize`.
    pub(super) fn execution(&mut self, table: Name) -> Result<Statement> {
        let procedure = self.label()?;
        let arguments = if self.at("(") { self.procedure_arguments()? } else { Vec::new() };
        let execution = Execution { procedure, arguments, is_call: false };
        if !execution.reads_rows() && self.at("where") {
            return Err(self.error("only optimize takes a WHERE"));
        }
        let query = execution.reads_rows().then(|| self.root_query_by(|p| p.rows_of(&table))).transpose()?;
        Ok(Statement::Write(Box::new(Write { name: table, action: WriteAction::Execute(execution) }), query))
    }

    fn rows_of(&mut self, table: &Name) -> Result<Box<Query>> {
        let kind = RelationKind::Table(TableRef { name: table.clone(), period: None });
        let (from, filter) = (Some(Relation { kind, span: table.span() }), self.after("where", Self::expr)?);
        let span = self.since(table.span());
        let mut select = Select { from, filter, span, ..Select::default() };
        add_item(&mut select, Expr { kind: ExprKind::Literal(Literal::Boolean(true)), span });
        Ok(Box::new(Query::of(QueryBody::Select(Box::new(select)), span)))
    }
}
