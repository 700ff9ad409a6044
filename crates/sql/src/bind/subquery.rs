//! Subqueries in expressions, and other values that are computed in a step of their own beneath the expression.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, ExprSchema};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan};
use holdfast_functions::types::common_supertype;
use holdfast_functions::{Type, Typed, call, ops};
use itertools::Itertools;

use super::expr::comparison;
use super::scope::{Field, Relation, Scope};
use super::{Binder, Result, at, invalid};
use crate::optimize::{early_check, may_be_key};
use crate::plan::build;
use crate::plan::{Apply, apply, outer_references};
use crate::syntax::SqlError;
use crate::syntax::ast::{self, CompareOp, ExprKind, Query, Span};

/// Adds one column to each row.
pub struct Step {
    pub output: Column,
    kind: Kind,
    span: Span,
}

enum Kind {
    Scalar(LogicalPlan),
    Exists(LogicalPlan),
    /// Whether the condition holds for any row of the plan.
    Any(LogicalPlan, Expr),
    Value(Expr),
}

/// A part of a condition, and the steps that it needs.
pub type Conjunct = (Expr, Vec<Step>);

impl Step {
    /// The columns that it uses, but for those of its own subquery.
    pub fn inputs(&self) -> Result<Vec<Column>> {
        let (plan, expr) = match &self.kind {
            Kind::Scalar(plan) | Kind::Exists(plan) => (Some(plan), None),
            Kind::Any(plan, expr) => (Some(plan), Some(expr)),
            Kind::Value(expr) => (None, Some(expr)),
        };
        let is_own = |column: &&Column| plan.is_some_and(|plan| plan.schema().has_column(column));
        let direct = expr.into_iter().flat_map(Expr::column_refs).filter(|column| !is_own(column)).cloned();
        Ok(direct.chain(plan.map(outer_references).transpose()?.into_iter().flatten()).collect())
    }

    /// Adds the outputs of the steps that depend on any of these columns to them.
    pub fn add_dependents(steps: &[Self], columns: &mut Vec<Column>) -> Result<()> {
        for step in steps {
            if step.inputs()?.iter().any(|input| columns.contains(input)) {
                columns.push(step.output.clone());
            }
        }
        Ok(())
    }

    /// Gives the steps that these columns need, and adds their inputs to the columns.
    pub fn take_needed(steps: &mut Vec<Self>, needed: &mut Vec<Column>) -> Result<Vec<Self>> {
        for step in steps.iter().rev() {
            if needed.contains(&step.output) {
                needed.extend(step.inputs()?);
            }
        }
        Ok(steps.extract_if(.., |step| needed.contains(&step.output)).collect())
    }

    fn is_correlated(&self) -> bool {
        let (Kind::Scalar(plan) | Kind::Exists(plan) | Kind::Any(plan, _)) = &self.kind else { return false };
        outer_references(plan).is_ok_and(|columns| !columns.is_empty())
    }

    pub fn is_volatile(&self) -> bool {
        matches!(self.kind, Kind::Value(_))
    }

    /// The same step inside a subquery, to which the columns of `outer` are those of an enclosing query.
    pub fn inside(mut self, outer: &DFSchema) -> Result<Self> {
        if let Kind::Any(_, expr) | Kind::Value(expr) = &mut self.kind {
            *expr = as_outer(std::mem::take(expr), outer)?;
        }
        Ok(self)
    }
}

pub fn as_outer(expr: Expr, outer: &DFSchema) -> Result<Expr> {
    let convert = |expr: Expr| match expr {
        Expr::Column(column) if let Ok(field) = outer.field_from_column(&column) => {
            let field = field.as_ref().clone().with_nullable(true);
            Ok(Transformed::yes(Expr::OuterReferenceColumn(Arc::new(field), column)))
        }
        other => Ok(Transformed::no(other)),
    };
    Ok(expr.transform_up(convert).data()?)
}

impl Binder<'_> {
    fn add_step(&mut self, label: &str, kind: Kind, ty: Type, span: Span) -> Typed {
        let output = self.ids.fresh(label);
        self.block.steps.push(Step { output: output.clone(), kind, span });
        Typed { expr: Expr::Column(output), ty }
    }

    pub(super) fn take_steps(&mut self, input: LogicalPlan, steps: Vec<Step>) -> Result<LogicalPlan> {
        steps.into_iter().try_fold(input, |input, Step { output, kind, span }| {
            let (subquery, kind) = match kind {
                Kind::Scalar(plan) => (plan, Apply::Scalar { output }),
                Kind::Exists(plan) => (plan, Apply::Exists { mark: output }),
                Kind::Any(plan, condition) => (plan, Apply::Quantified { condition, mark: output }),
                Kind::Value(expr) => return Ok(build::extend(input, vec![(output, expr)])?),
            };
            apply(input, subquery, kind, self.is_in_recursion(), &mut self.ids).map_err(at(span))
        })
    }

    /// An operand that may be written out several times.
    pub(super) fn reusable(&mut self, expr: &ast::Expr, scope: &Scope) -> Result<Typed> {
        let value = self.expr(expr, scope)?;
        Ok(self.computed_once(value, scope))
    }

    /// A random value gets a column, so that all who use it see the same. A lambda has no rows to hold one.
    pub(super) fn computed_once(&mut self, value: Typed, scope: &Scope) -> Typed {
        if !value.expr.is_volatile() || scope.is_in_lambda() {
            return value;
        }
        // An alias stands for an aggregate that is bound once more, and must then be the same.
        let is_it = |step: &&Step| matches!(&step.kind, Kind::Value(drawn) if *drawn == value.expr);
        if self.block.clause == "an aggregate"
            && let Some(step) = self.block.aggregates.steps.iter().find(is_it)
        {
            return Typed { expr: step.output.clone().into(), ty: value.ty };
        }
        self.add_step("drawn", Kind::Value(value.expr), value.ty, Span::default())
    }

    pub(super) fn exists(&mut self, query: &Query, scope: &Scope) -> Result<Typed> {
        let plan = self.query(query, scope)?.plan;
        Ok(self.add_step("exists", Kind::Exists(plan), Type::Boolean, query.span))
    }

    pub(super) fn scalar_subquery(&mut self, query: &Query, scope: &Scope) -> Result<Typed> {
        let Relation { plan, fields } = self.query(query, scope)?;
        let value = self.one_value(&fields)?;
        let plan = match value.expr {
            Expr::Column(column) => build::project(plan, vec![column], Vec::new())?,
            row => build::project(plan, Vec::new(), vec![(self.ids.fresh("row"), row)])?,
        };
        let is_uncorrelated_row = fields.len() > 1 && outer_references(&plan)?.is_empty();
        let value = self.add_step("subquery", Kind::Scalar(plan), value.ty, query.span);
        if !is_uncorrelated_row {
            return Ok(value);
        }
        // If it has no row, Trino gives a row of NULLs, although a correlated one gives NULL.
        let nulls = call("$row", vec![ops::literal::null(); fields.len()], self.context)?;
        let nulls = holdfast_functions::cast::cast(nulls, &value.ty, self.context)?;
        Ok(ops::coalesce(vec![value, nulls], self.context)?)
    }

    /// Several columns make a row, whose fields have their names.
    fn one_value(&self, fields: &[Field]) -> Result<Typed> {
        if let [field] = fields {
            return Ok(field.value());
        }
        let row = call("$row", fields.iter().map(Field::value).collect(), self.context)?;
        let named = fields.iter().map(|field| holdfast_functions::RowField {
            name: field.name.as_ref().map(|name| name.text.clone()),
            ty: field.ty.clone(),
        });
        Ok(holdfast_functions::cast::cast(row, &Type::Row(named.collect()), self.context)?)
    }

    /// `x op ALL (query)` is `NOT (x inverse-of-op ANY (query))`.
    pub(super) fn quantified(
        &mut self,
        value: &ast::Expr,
        op: CompareOp,
        all: bool,
        query: &Query,
        scope: &Scope,
    ) -> Result<Typed> {
        let context = self.context;
        let Relation { plan, fields } = self.query(query, scope)?;
        let is_membership = op == if all { CompareOp::NotEq } else { CompareOp::Eq };
        let condition = match &value.kind {
            // Field by field, so that each is a key of the join.
            ExprKind::Row(parts) if is_membership && fields.len() > 1 => {
                if parts.len() != fields.len() {
                    let message = format!("{} values are compared with {} columns", parts.len(), fields.len());
                    return Err(invalid(value.span, message));
                }
                let mut pairs = Vec::new();
                for (part, field) in parts.iter().zip(&fields) {
                    pairs.push(
                        ops::compare(ops::Comparison::Eq, self.reusable(part, scope)?, field.value(), context)?.expr,
                    );
                }
                conjunction(pairs).expect("there are several")
            }
            _ => {
                let op = if is_membership { CompareOp::Eq } else { op };
                let (value, mut candidate) = (self.reusable(value, scope)?, self.one_value(&fields)?);
                // The subquery's rows are rows even if they have one column.
                if matches!(value.ty, Type::Row(_))
                    && common_supertype(&value.ty, &candidate.ty, context.zone).is_none()
                {
                    candidate = call("$row", fields.iter().map(Field::value).collect(), context)?;
                }
                let holds = ops::compare(comparison(op), value, candidate, context)?;
                if all && !is_membership { !holds.expr } else { holds.expr }
            }
        };
        if condition.exists(|part| Ok(matches!(part, Expr::LambdaVariable(_))))? {
            return Err(SqlError::not_supported(value.span, "comparing a lambda's parameter with a subquery"));
        }
        let any = self.add_step("any", Kind::Any(plan, condition), Type::Boolean, query.span);
        Ok(if all { ops::not(any, context)? } else { any })
    }

    pub(super) fn conjuncts(
        &mut self,
        condition: &ast::Expr,
        clause: &'static str,
        scope: &Scope,
    ) -> Result<Vec<Conjunct>> {
        // As a whole, it may be a key of `GROUP BY`.
        let is_key =
            scope.groups().is_some_and(|(groups, rows)| groups.computed_key(condition, scope, &rows).is_some());
        match &condition.kind {
            ExprKind::And(parts) if !is_key => {
                parts.iter().map(|part| self.conjuncts(part, clause, scope)).flatten_ok().collect()
            }
            _ => Ok(vec![self.in_clause(clause, |binder| binder.predicate(condition, scope))?]),
        }
    }

    /// The conditions without subqueries come first, so that a subquery is asked only about the rows that pass them.
    pub(super) fn keep_where(&mut self, input: LogicalPlan, conjuncts: Vec<Conjunct>) -> Result<LogicalPlan> {
        // But one that may fail keeps its place behind a subquery, and waits for `EXISTS` and `IN` as for any join.
        let joins = |steps: &[Step]| steps.iter().any(|step| matches!(step.kind, Kind::Exists(_) | Kind::Any(..)));
        let has_join = conjuncts.iter().any(|(_, steps)| joins(steps));
        // It is applied early too. The optimizer cannot do that for the rows that a correlated subquery is asked about.
        let is_correlated = conjuncts.iter().flat_map(|(_, steps)| steps).any(Step::is_correlated);
        let (mut plain, mut others, mut last) = (Vec::new(), Vec::new(), Vec::new());
        for (condition, mut steps) in conjuncts {
            let is_risky = holdfast_functions::failure::is_risky(&condition);
            let waits = is_risky && has_join && !joins(&steps);
            let is_behind = waits || (is_risky && !others.is_empty());
            if steps.is_empty() && (!is_behind || (is_correlated && may_be_key(&condition, &input))) {
                plain.push(condition);
                continue;
            }
            match is_correlated.then(|| early_check(&condition)).flatten() {
                Some(early) if steps.is_empty() => plain.push(early),
                Some(early) if waits => others.push((early, std::mem::take(&mut steps))),
                _ => {}
            }
            if waits { &mut last } else { &mut others }.push((condition, steps));
        }
        let mut plan = build::filter(input, conjunction(plain))?;
        for (condition, steps) in others.into_iter().chain(last) {
            plan = build::filter(self.take_steps(plan, steps)?, Some(condition))?;
        }
        Ok(plan)
    }
}
