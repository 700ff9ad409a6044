//! `DELETE`, `UPDATE` and `MERGE`. See [`RowChanges`] for the query that each is parsed into.

use super::Parser;
use crate::syntax::Result;
use crate::syntax::ast::*;

impl Parser<'_> {
    pub(super) fn row_changes(&mut self) -> Result<Statement> {
        let mut write = None;
        let query = self.root_query_by(|p| {
            let (start, mut select) = (p.span(), Select::default());
            write = Some(match p.key(0) {
                "delete" => p.delete(&mut select)?,
                "update" => p.update(&mut select)?,
                _ => p.merge(&mut select)?,
            });
            p.refuse(&[("returning", "RETURNING")])?;
            select.span = p.since(start);
            Ok(Box::new(Query::of(QueryBody::Select(Box::new(select)), p.since(start))))
        })?;
        Ok(Statement::Write(Box::new(write.expect("it has been parsed")), Some(query)))
    }

    fn delete(&mut self, select: &mut Select) -> Result<Write> {
        self.expect("delete from")?;
        let (name, target) = self.target()?;
        self.refuse(&[("using", "DELETE ... USING")])?;
        (select.from, select.filter) = (Some(target), self.after("where", Self::expr)?);
        Ok(write(name, "DELETE", vec![clause(RowAction::Delete, Vec::new(), Vec::new(), select)]))
    }

    fn update(&mut self, select: &mut Select) -> Result<Write> {
        self.expect("update")?;
        let ((name, target), clause) = (self.target()?, self.assignments(select)?);
        self.refuse(&[("from", "UPDATE ... FROM")])?;
        (select.from, select.filter) = (Some(target), self.after("where", Self::expr)?);
        Ok(write(name, "UPDATE", vec![clause]))
    }

    fn merge(&mut self, select: &mut Select) -> Result<Write> {
        self.expect("merge into")?;
        let (name, left) = self.target()?;
        self.expect("using")?;
        let (right, _, on) = (self.relation()?, self.expect("on")?, self.expr()?);
        let (span, condition) = (left.span.to(right.span), JoinCondition::On(on));
        let kind = RelationKind::Join(Box::new(Join { kind: JoinKind::Inner, left, right, condition }));
        select.from = Some(Relation { kind, span });
        let mut clauses = vec![self.merge_clause(select)?];
        while self.at("when") {
            clauses.push(self.merge_clause(select)?);
        }
        Ok(write(name, "MERGE", clauses))
    }

    fn merge_clause(&mut self, select: &mut Select) -> Result<Clause> {
        let is_matched = self.choose(&[("when matched", true), ("when not matched", false)]);
        let is_matched = is_matched.ok_or_else(|| self.expected("WHEN MATCHED or WHEN NOT MATCHED"))?;
        self.refuse(&[("by", "WHEN NOT MATCHED BY")])?;
        let condition = self.after("and", Self::expr)?.map(|condition| add_item(select, condition));
        self.expect("then")?;
        let clause = if !is_matched {
            self.expect("insert")?;
            let columns = if self.at("(") { self.idents()? } else { Vec::new() };
            self.expect("values")?;
            clause(RowAction::Insert, columns, self.bracketed(|p| p.list(Self::expr))?, select)
        } else if self.eat("delete") {
            clause(RowAction::Delete, Vec::new(), Vec::new(), select)
        } else if self.eat("update") {
            self.assignments(select)?
        } else {
            return Err(self.expected("UPDATE or DELETE"));
        };
        Ok(Clause { condition, ..clause })
    }

    fn assignments(&mut self, select: &mut Select) -> Result<Clause> {
        self.expect("set")?;
        let pairs = self.list(|p| Ok((p.ident()?, p.expect("=").and_then(|()| p.expr())?)))?;
        let (columns, values) = pairs.into_iter().unzip();
        Ok(clause(RowAction::Update, columns, values, select))
    }

    fn target(&mut self) -> Result<(Name, Relation)> {
        let name = self.name()?;
        self.refuse(&[("for", "changing an earlier version of a table")])?;
        let kind = RelationKind::Table(TableRef { name: name.clone(), period: None });
        let mut target = Relation { kind, span: name.span() };
        if !self.at("set")
            && let Some(alias) = self.alias_name()?
        {
            let kind = RelationKind::Aliased(Box::new(target), Alias { name: alias, columns: Vec::new() });
            target = Relation { kind, span: self.since(name.span()) };
            // `DELETE FROM t expired`, where `WHERE` was forgotten, must not delete every row.
            if !matches!(self.key(0), "where" | "set" | "using") {
                return Err(self.expected("WHERE, SET or USING after the table's alias"));
            }
        }
        Ok((name, target))
    }
}

fn write(name: Name, verb: &'static str, clauses: Vec<Clause>) -> Write {
    Write { name, action: WriteAction::ChangeRows(RowChanges { verb, clauses }) }
}

fn clause(action: RowAction, columns: Vec<Ident>, values: Vec<Expr>, select: &mut Select) -> Clause {
    Clause { action, condition: None, columns, values: values.into_iter().map(|it| add_item(select, it)).collect() }
}

pub(super) fn add_item(select: &mut Select, expr: Expr) -> usize {
    select.items.push(SelectItem::Expr { expr, alias: None });
    select.items.len() - 1
}
