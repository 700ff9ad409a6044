//! The extension `query |> operator |> ...`. Each operator becomes a query over the one before.

use super::Parser;
use crate::syntax::ast::*;
use crate::syntax::{Result, SqlError};

const SET_OPERATORS: [(&str, SetOp); 3] =
    [("union", SetOp::Union), ("intersect", SetOp::Intersect), ("except", SetOp::Except)];

impl Parser<'_> {
    pub(super) fn pipes(&mut self, query: Query) -> Result<Query> {
        if !self.eat("|>") {
            return Ok(query);
        }
        let piped = self.pipe(query)?;
        self.nested(|p| p.pipes(piped))
    }

    fn pipe(&mut self, input: Query) -> Result<Query> {
        let (start, span) = (input.span, self.span());
        if let Some(op) = self.choose(&SET_OPERATORS) {
            let all = self.choose(&[("all", true), ("distinct", false)]).unwrap_or(false);
            let (left, right) = (QueryBody::Nested(Box::new(input)), self.query_primary()?);
            let operation = SetOperation { op, all, matching: Matching::ByPosition, left, right, span };
            return Ok(Query::of(QueryBody::SetOperation(Box::new(operation)), self.since(start)));
        }
        if self.at("order") || self.starts_row_count(0) {
            let mut query =
                Query { order_by: self.order_by()?, ..Query::of(QueryBody::Nested(Box::new(input)), start) };
            self.row_counts(&mut query)?;
            return Ok(query);
        }
        // A subquery has no order, so a LIMIT further on would take any rows.
        let is_only_sorted = !input.order_by.is_empty() && input.limit.is_none() && input.offset.is_none();
        if is_only_sorted && !self.at("aggregate") {
            return Err(SqlError::not_supported(span, "between ORDER BY and its LIMIT or the end, another operator"));
        }
        let mut from = Relation { kind: RelationKind::Subquery(Box::new(input)), span: start };
        // A name is known to the one operator that follows.
        if let Some(name) = self.after("as", Self::ident)? {
            from = Relation { kind: RelationKind::Aliased(Box::new(from), Alias { name, columns: vec![] }), span };
            self.expect("|>")?;
        }
        let all = SelectItem::Wildcard(Wildcard { span, ..Wildcard::default() });
        let mut select = Select { items: vec![all], span, ..Select::default() };
        if self.eat("where") {
            select.filter = Some(self.expr()?);
        } else if self.eat("extend") {
            select.items.extend(self.list(Self::select_item)?);
        } else if self.eat("select") {
            select.items.clear();
            self.select_list(&mut select)?;
        } else if self.eat("aggregate") {
            let aggregates = self.list(Self::select_item)?;
            let keys = self.after("group by", |p| p.list(Self::select_item))?;
            let elements = vec![GroupingElement::Auto];
            select.group_by = keys.is_some().then_some(GroupBy { distinct: false, elements, span });
            select.items = keys.into_iter().flatten().chain(aggregates).collect();
        } else {
            from = self.joins(from)?;
            if !matches!(from.kind, RelationKind::Join(_)) {
                return Err(self.expected("SELECT, EXTEND, WHERE, AGGREGATE, JOIN, ORDER BY, LIMIT or a set operation"));
            }
        }
        Ok(Query::of(QueryBody::Select(Box::new(Select { from: Some(from), ..select })), self.since(start)))
    }
}
