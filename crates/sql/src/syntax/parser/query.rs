//! Queries: `WITH`, set operations, `ORDER BY` and the clauses that count rows.

use super::Parser;
use crate::syntax::ast::*;
use crate::syntax::limits::{MAX_RELATIONS, too_many_relations};
use crate::syntax::{Result, SqlError};

impl Parser<'_> {
    pub(super) fn query(&mut self) -> Result<Box<Query>> {
        let start = self.span();
        let mut functions = Vec::new();
        if !matches!(self.key(2), "as" | "(") {
            self.refuse(&[("with session", "WITH SESSION")])?;
            functions = self.after("with function", Self::inline_functions)?.unwrap_or_default();
        }
        let recursive = self.at("with recursive");
        let ctes = if self.eat("with recursive") || self.eat("with") { self.list(Self::cte)? } else { Vec::new() };
        let body = self.set_operations(&[("union", SetOp::Union), ("except", SetOp::Except)], |p| {
            p.set_operations(&[("intersect", SetOp::Intersect)], Self::query_primary)
        })?;
        let order_by = self.order_by()?;
        let mut query = Query { order_by, ..Query::of(body, start) };
        self.row_counts(&mut query)?;
        self.refuse(&[("for update", "FOR UPDATE"), ("for share", "FOR SHARE"), ("settings", "SETTINGS")])?;
        query.span = self.since(start);
        Ok(Box::new(Query { functions, recursive, ctes, ..self.pipes(query)? }))
    }

    pub(super) fn subquery(&mut self) -> Result<Box<Query>> {
        self.bracketed(Self::query)
    }

    /// Whether the token is a `(` that holds a query and nothing else.
    pub(super) fn opens_query(&self, ahead: usize) -> bool {
        self.key(ahead) == "("
            && match self.key(ahead + 1) {
                "select" | "with" | "values" | "from" => true,
                "table" => self.key(ahead + 2) != "(",
                "(" => {
                    let next = self.past_bracket(ahead + 1);
                    let goes_on = matches!(self.key(next), "union" | "intersect" | "except" | "order" | "|>" | ")");
                    (goes_on || self.starts_row_count(next)) && self.opens_query(ahead + 1)
                }
                _ => false,
            }
    }

    pub(super) fn starts_row_count(&self, ahead: usize) -> bool {
        match self.key(ahead) {
            "limit" | "offset" => self.starts_expr(ahead + 1) && !self.starts_row_count_after_alias(ahead + 1),
            "fetch" => matches!(self.key(ahead + 1), "first" | "next"),
            _ => false,
        }
    }

    /// In `SELECT 1 offset LIMIT 1`, the first is an alias.
    fn starts_row_count_after_alias(&self, ahead: usize) -> bool {
        matches!(self.key(ahead), "limit" | "offset" | "fetch")
    }

    fn cte(&mut self) -> Result<Cte> {
        let name = self.ident()?;
        let columns = if self.at("(") { self.idents()? } else { Vec::new() };
        self.expect("as")?;
        // Only a hint: a CTE has one value either way.
        self.choose(&[("materialized", ()), ("not materialized", ())]);
        Ok(Cte { alias: Alias { name, columns }, query: *self.subquery()? })
    }

    fn set_operations(
        &mut self,
        ops: &[(&str, SetOp)],
        operand: fn(&mut Self) -> Result<QueryBody>,
    ) -> Result<QueryBody> {
        let mut left = operand(self)?;
        for _ in 0..MAX_RELATIONS {
            let span = self.span();
            let Some(op) = self.choose(ops) else { return Ok(left) };
            let all = self.choose(&[("all", true), ("distinct", false)]).unwrap_or(false);
            self.refuse(&[("corresponding by", "CORRESPONDING BY")])?;
            if op != SetOp::Union {
                self.refuse(&[("by name", "BY NAME with INTERSECT or EXCEPT")])?;
            }
            let matching = self
                .choose(&[("corresponding", Matching::Corresponding), ("by name", Matching::ByName)])
                .unwrap_or(Matching::ByPosition);
            let right = operand(self)?;
            left = QueryBody::SetOperation(Box::new(SetOperation { op, all, matching, left, right, span }));
        }
        Err(too_many_relations())
    }

    pub(super) fn query_primary(&mut self) -> Result<QueryBody> {
        self.refuse_writing()?;
        Ok(match self.key(0) {
            "select" | "from" => QueryBody::Select(self.select()?),
            "(" => QueryBody::Nested(self.subquery()?),
            _ if self.eat("values") => QueryBody::Values(self.list(Self::expr)?),
            _ if self.eat("table") => Query::of_table(self.name()?).body,
            _ => return Err(self.expected("SELECT, VALUES or TABLE")),
        })
    }

    pub(super) fn order_by(&mut self) -> Result<Vec<SortItem>> {
        if !self.eat("order") {
            return Ok(Vec::new());
        }
        self.expect("by")?;
        self.list(|p| {
            let expr = p.expr()?;
            let descending = p.choose(&[("asc", false), ("desc", true)]).unwrap_or(false);
            let nulls =
                |p: &mut Self| p.choose(&[("first", true), ("last", false)]).ok_or_else(|| p.expected("FIRST or LAST"));
            Ok(SortItem { expr, descending, nulls_first: p.after("nulls", nulls)?.unwrap_or(false) })
        })
    }

    /// Trino wants `OFFSET` before `LIMIT`, and most others after it.
    pub(super) fn row_counts(&mut self, query: &mut Query) -> Result<()> {
        query.offset = self.offset()?;
        if self.eat("limit") {
            self.has_extended_syntax |= self.at("null") || self.at("-");
            query.limit = if self.eat("all") || self.eat("null") { None } else { Some(self.expr()?) };
            self.refuse(&[
                (",", "LIMIT with two numbers"),
                ("by", "LIMIT BY"),
                ("fetch", "FETCH together with LIMIT"),
            ])?;
        } else if self.eat("fetch first") || self.eat("fetch next") {
            let one = Expr { kind: ExprKind::Literal(Literal::Integer(1)), span: self.span() };
            query.limit = Some(if matches!(self.key(0), "row" | "rows") { one } else { self.expr()? });
            self.has_extended_syntax |=
                query.limit.as_ref().is_some_and(|rows| rows.kind == ExprKind::Literal(Literal::Integer(0)));
            self.refuse(&[("percent", "FETCH PERCENT")])?;
            self.choose(&[("row", ()), ("rows", ())]).ok_or_else(|| self.expected("ROW or ROWS"))?;
            let ties = self.span();
            let choice = self.choose(&[("only", false), ("with ties", true)]);
            query.with_ties = choice.ok_or_else(|| self.expected("ONLY or WITH TIES"))?;
            if query.with_ties && query.order_by.is_empty() {
                return Err(SqlError::syntax(ties, "WITH TIES needs an ORDER BY"));
            }
        }
        if query.offset.is_none() {
            query.offset = self.offset()?;
            self.has_extended_syntax |= query.offset.is_some();
        }
        let is_plain =
            |rows: &Expr| matches!(rows.kind, ExprKind::Literal(Literal::Integer(_)) | ExprKind::Parameter(_));
        self.has_extended_syntax |= !query.limit.iter().chain(&query.offset).all(is_plain);
        Ok(())
    }

    fn offset(&mut self) -> Result<Option<Expr>> {
        self.after("offset", |p| {
            let rows = p.expr()?;
            p.choose(&[("row", ()), ("rows", ())]);
            Ok(rows)
        })
    }
}
