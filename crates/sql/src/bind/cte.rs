//! `WITH` and `WITH RECURSIVE`.

use std::sync::Arc;

use arrow::datatypes::{Field as ArrowField, Schema};
use datafusion::common::{Column, TableReference};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, RecursiveQuery};
use holdfast_functions::types::common_supertype;
use holdfast_functions::{Type, Typed, Zone, cast, ops};
use itertools::Itertools;

use super::relation::with_alias;
use super::scope::{Field, Relation, Scope};
use super::set_operation::check_width;
use super::{Binder, Result, at, invalid};
use crate::plan::build;
use crate::plan::{mention, share};
use crate::syntax::SqlError;
use crate::syntax::ast::{self, Ident, Matching, Query, QueryBody, SetOp, SetOperation, Span};

/// A type that grows passes that on to the columns that are computed from it, one in each round.
const SPARE_WIDENINGS: usize = 4;

pub struct Cte {
    name: Ident,
    fields: Vec<Field>,
    rows: Rows,
}

enum Rows {
    Shared(LogicalPlan),
    /// Inside its own recursive term: the rows of the last round, known by this name.
    WorkTable {
        name: String,
        mentions: usize,
    },
}

impl Binder<'_> {
    pub(super) fn define_ctes(&mut self, query: &Query, outer: &Scope) -> Result<()> {
        if let Some(name) = query.ctes.iter().map(|cte| &cte.alias.name).duplicates().next() {
            return Err(invalid(name.span, format!("WITH defines '{name}' twice")));
        }
        for cte in &query.ctes {
            let is_own_name = |table: &&ast::TableRef| table.name.0 == [cte.alias.name.clone()];
            let relation = match query.recursive && crate::syntax::tables(&cte.query).iter().any(is_own_name) {
                true => self.recursive(cte, outer)?,
                false => with_alias(self.query(&cte.query, outer)?, &cte.alias)?,
            };
            let Relation { plan, fields } = self.with_own_columns(relation)?;
            let rows = Rows::Shared(share(plan, &mut self.ids)?);
            self.ctes.push(Cte { name: cte.alias.name.clone(), fields, rows });
        }
        Ok(())
    }

    pub(super) fn is_in_recursion(&self) -> bool {
        self.ctes.iter().any(|cte| matches!(cte.rows, Rows::WorkTable { .. }))
    }

    /// `None` if no CTE in scope has this name.
    pub(super) fn mention_cte(&mut self, name: &Ident) -> Result<Option<Relation>> {
        let Some(cte) = self.ctes.iter_mut().rfind(|cte| cte.name == *name) else { return Ok(None) };
        let plan = match &mut cte.rows {
            Rows::Shared(shared) => mention(shared, &mut self.ids)?,
            Rows::WorkTable { mentions: 1.., .. } => {
                return Err(invalid(name.span, format!("'{name}' can name itself only once")));
            }
            Rows::WorkTable { name, mentions } => {
                *mentions += 1;
                let fields =
                    cte.fields.iter().map(|field| ArrowField::new(&field.column.name, field.ty.to_arrow(), true));
                let table = CteWorkTable::new(name, Arc::new(Schema::new(fields.collect_vec())));
                let qualifier = TableReference::bare(name.as_str());
                let scan = LogicalPlanBuilder::scan(qualifier, provider_as_source(Arc::new(table)), None)?.build()?;
                let renamed = cte.fields.iter().zip(scan.schema().columns());
                let renamed = renamed.map(|(field, column)| (self.ids.fresh(field.label()), column.into()));
                build::project(scan, Vec::new(), renamed.collect())?
            }
        };
        let fields =
            cte.fields.iter().zip(plan.schema().columns()).map(|(field, column)| Field { column, ..field.clone() });
        Ok(Some(Relation { fields: fields.collect(), plan }))
    }

    fn recursive(&mut self, cte: &ast::Cte, outer: &Scope) -> Result<Relation> {
        let (union, name) =
            (recursive_union(&cte.query, cte.alias.name.span)?, self.ids.fresh_name(&cte.alias.name.name));
        let ctes = self.ctes.len();
        self.define_ctes(&cte.query, outer)?;
        let first = with_alias(self.body(&union.left, outer)?, &cte.alias)?;
        let mut fields = first.fields.clone();
        fields.iter_mut().for_each(|field| field.column = self.ids.fresh(field.label()));

        // Trino wants the next rows to fit the types of the first. Where they do not, the types are widened until they do.
        let mut widenings = 0;
        let next = loop {
            let next = self.next_rows(cte, union, &name, &fields, outer)?;
            check_width(&first, &next, union)?;
            let mut grown = None;
            for (field, next) in fields.iter_mut().zip(&next.fields) {
                let ty = widened(&field.ty, &next.ty, self.context.zone);
                // A zone is no part of Trino's type, nor of its name.
                self.context.check_extension(ty.to_string() != field.ty.to_string())?;
                if std::mem::replace(&mut field.ty, ty) != field.ty {
                    grown.get_or_insert_with(|| field.label().to_owned());
                }
            }
            let Some(column) = grown else { break next };
            widenings += 1;
            if widenings > fields.len() + SPARE_WIDENINGS {
                let message = format!("column '{column}' needs a wider type in every round; cast its next value");
                return Err(invalid(union.span, message));
            }
        };
        self.ctes.truncate(ctes);
        let [first, next] = [first, next].map(|term| self.term(term, &fields, union).map_err(at(union.span)));
        let query = RecursiveQuery::try_new(name, Arc::new(first?), Arc::new(next?), !union.all)?;
        Ok(Relation { plan: LogicalPlan::RecursiveQuery(query), fields })
    }

    fn next_rows(
        &mut self,
        cte: &ast::Cte,
        union: &SetOperation,
        name: &str,
        fields: &[Field],
        outer: &Scope,
    ) -> Result<Relation> {
        let rows = Rows::WorkTable { name: name.to_owned(), mentions: 0 };
        self.ctes.push(Cte { name: cte.alias.name.clone(), fields: fields.to_vec(), rows });
        let next = self.body(&union.right, outer);
        self.ctes.pop();
        next
    }

    /// One side of the union, with the columns of the whole.
    fn term(&self, term: Relation, fields: &[Field], union: &SetOperation) -> Result<LogicalPlan> {
        let column = |(own, field): (&Field, &Field)| -> Result<(Column, Expr)> {
            if common_supertype(&own.ty, &field.ty, self.context.zone).is_none() {
                let message =
                    format!("column '{}' starts as {}, so it cannot go on as {}", field.label(), field.ty, own.ty);
                return Err(invalid(union.span, message));
            }
            let value: Typed = cast::cast(own.value(), &field.ty, self.context)?;
            if !union.all && ops::key_type(&field.ty) != field.ty {
                return Err(SqlError::not_supported(union.span, format_args!("a recursive UNION of {}", field.ty)));
            }
            Ok((field.column.clone(), if union.all { value.expr } else { ops::key(value) }))
        };
        let columns = term.fields.iter().zip(fields).map(column).try_collect()?;
        Ok(build::project(term.plan, Vec::new(), columns)?)
    }
}

fn recursive_union(query: &Query, span: Span) -> Result<&SetOperation> {
    if !query.order_by.is_empty() || query.limit.is_some() || query.offset.is_some() {
        return Err(SqlError::not_supported(span, "ORDER BY, OFFSET or LIMIT of a recursive query"));
    }
    match &query.body {
        QueryBody::SetOperation(union) if union.op == SetOp::Union && union.matching == Matching::ByPosition => {
            Ok(union)
        }
        QueryBody::Nested(inner) if inner.ctes.is_empty() => recursive_union(inner, span),
        _ => Err(invalid(span, "a recursive query must be a UNION of its first rows and a query for the next ones")),
    }
}

/// A type that the next round will not outgrow again, but for a decimal's places.
fn widened(first: &Type, next: &Type, zone: Zone) -> Type {
    match common_supertype(first, next, zone) {
        Some(common) if common == *first => common,
        Some(Type::Varchar(_)) => Type::Varchar(None),
        Some(Type::Decimal { scale, .. }) => Type::Decimal { precision: 38, scale },
        Some(Type::Array(item)) if matches!(*item, Type::Varchar(_)) => Type::Array(Type::Varchar(None).into()),
        common => common.unwrap_or_else(|| first.clone()),
    }
}
