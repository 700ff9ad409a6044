//! A query: its `WITH`, its body, and its `ORDER BY`, `OFFSET` and `LIMIT`.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Sort, SortExpr, lit};
use holdfast_functions::{Type, cast};
use itertools::Itertools;

use super::scope::{Names, Relation, Scope};
use super::select::Outputs;
use super::window::Windows;
use super::{Binder, Result, at, invalid};
use crate::plan::build;
use crate::syntax::SqlError;
use crate::syntax::ast::{self, Query, QueryBody};

impl Binder<'_> {
    /// A query inside another. Its `ORDER BY` only chooses the rows for its `OFFSET` and `LIMIT`.
    pub(super) fn query(&mut self, query: &Query, outer: &Scope) -> Result<Relation> {
        if self.context.is_tried {
            return self.in_context(&self.context.with_extensions(), |binder| binder.query(query, outer));
        }
        self.ordered_query(query, outer, false)
    }

    pub(super) fn ordered_query(&mut self, query: &Query, outer: &Scope, keeps_order: bool) -> Result<Relation> {
        let (ctes, functions) = (self.ctes.len(), self.functions.len());
        let relation = self.in_new_block(|binder| binder.clauses(query, outer, keeps_order));
        self.ctes.truncate(ctes);
        self.functions.truncate(functions);
        relation.map_err(at(query.span))
    }

    pub(super) fn in_new_block<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::take(&mut self.block);
        let bound = bind(self);
        self.block = outer;
        bound
    }

    fn clauses(&mut self, query: &Query, outer: &Scope, keeps_order: bool) -> Result<Relation> {
        query.functions.iter().try_for_each(|function| self.define_function(function))?;
        self.define_ctes(query, outer)?;
        let offset = query.offset.as_ref().map(|rows| self.row_count(rows, "OFFSET")).transpose()?.flatten();
        let mut limit = query.limit.as_ref().map(|rows| self.row_count(rows, "LIMIT")).transpose()?.flatten();
        if let (Some(rows), Some(written)) = (offset, &query.offset)
            && u32::try_from(rows).is_err()
        {
            return Err(SqlError::not_supported(written.span, format_args!("an OFFSET of over {} rows", u32::MAX)));
        }
        // Tools write the greatest bigint for no limit, and a plan cannot hold its sum with an offset.
        limit = limit.filter(|rows| i64::try_from(rows + u32::MAX as usize).is_ok());
        let is_cut = offset.is_some() || limit.is_some();
        let (Relation { mut plan, fields }, mut keys) = match &query.body {
            QueryBody::Select(select) => self.select(select, &query.order_by, outer)?,
            QueryBody::Nested(inner) if query.order_by.is_empty() => {
                (self.ordered_query(inner, outer, keeps_order || is_cut)?, Vec::new())
            }
            body => {
                let relation = self.body(body, outer)?;
                self.sort_keys_of(relation, query, outer)?
            }
        };
        if query.with_ties
            && let Some(rows) = limit.take()
        {
            let last = i64::try_from(rows + offset.unwrap_or(0)).unwrap_or(i64::MAX);
            let (ranked, rank) = self.ranked(plan, "rank", Vec::new(), keys.clone())?;
            plan = build::filter(ranked, Some(rank.lt_eq(lit(last))))?;
        }
        keys.retain(|key| key.expr.any_column_refs() || key.expr.is_volatile());
        if !keys.is_empty() && (keeps_order || is_cut) {
            plan = LogicalPlan::Sort(Sort { expr: keys, input: Arc::new(plan), fetch: None });
        }
        if offset.is_some() || limit.is_some() {
            plan = LogicalPlanBuilder::from(plan).limit(offset.unwrap_or(0), limit)?.build()?;
        }
        let columns = fields.iter().map(|field| field.column.clone()).unique().collect();
        Ok(Relation { plan: build::project(plan, columns, Vec::new())?, fields })
    }

    pub(super) fn body(&mut self, body: &QueryBody, outer: &Scope) -> Result<Relation> {
        self.in_new_block(|binder| match body {
            QueryBody::Select(select) => Ok(binder.select(select, &[], outer)?.0),
            QueryBody::Values(rows) => binder.values(rows, outer),
            QueryBody::SetOperation(operation) => binder.set_operation(operation, outer).map_err(at(operation.span)),
            QueryBody::Nested(query) => binder.query(query, outer),
        })
    }

    fn sort_keys_of(&mut self, relation: Relation, query: &Query, outer: &Scope) -> Result<(Relation, Vec<SortExpr>)> {
        let Relation { plan, fields } = relation;
        let (outputs, scope) = (Outputs::of(&fields), outer.nested(Names::Columns(&[])));
        self.block.windows = Some(Windows::default());
        let (keys, steps) =
            self.in_clause("ORDER BY", |binder| binder.order_by(&query.order_by, &outputs, &scope, false))?;
        let windows = self.block.windows.take().unwrap_or_default();
        let plan = self.compute_windows(plan, windows)?;
        Ok((Relation { plan: self.take_steps(plan, steps)?, fields }, keys))
    }

    /// `None` for NULL, which is also what an unbound parameter is.
    pub(super) fn row_count(&mut self, rows: &ast::Expr, what: &'static str) -> Result<Option<usize>> {
        let count = self.constant(rows, what)?;
        let wrong = || invalid(rows.span, format!("{what} takes a whole number that is not negative"));
        match cast::coerce(count, &Type::Bigint, self.context).map_err(|_| wrong())?.expr {
            Expr::Literal(ScalarValue::Int64(Some(count)), _) => usize::try_from(count).map(Some).map_err(|_| wrong()),
            Expr::Literal(ScalarValue::Int64(None), _) => Ok(None),
            _ => Err(wrong()),
        }
    }
}
