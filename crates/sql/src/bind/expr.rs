//! Expressions. Names are resolved here; what an operator means, and its type, is for `holdfast_functions` to say.

use std::sync::Arc;

use arrow::datatypes::Field as ArrowField;
use datafusion::logical_expr::Expr;
use holdfast_functions::ops::{self, Comparison, literal};
use holdfast_functions::{Type, Typed, call, cast, datetime, nested};
use holdfast_protocol::ErrorCode;
use itertools::Itertools;

use super::scope::{Reference, Scope, Target};
use super::{Binder, Result, at, invalid};
use crate::plan::build;
use crate::suggest::did_you_mean;
use crate::syntax::SqlError;
use crate::syntax::ast::{self, BinaryOp, CompareOp, ExprKind, Ident, LikeKind, Literal, Name, Span, TypeName};

/// A longer chain of `AND` or `OR` becomes a balanced tree, since plans are walked by recursion.
const LONGEST_CHAIN: usize = 32;

impl Binder<'_> {
    pub(super) fn expr(&mut self, expr: &ast::Expr, scope: &Scope) -> Result<Typed> {
        if let Some((groups, rows)) = scope.groups()
            && let Some(key) = groups.computed_key(expr, scope, &rows)
        {
            return Ok(key.value.clone());
        }
        let value = self.operation(expr, scope).map_err(at(expr.span))?;
        if let Some(signature) = &mut self.signature {
            signature.note_expr(expr, &value.ty, self.block.clause);
        }
        if value.ty.is_nested() {
            crate::limits::check_value_type(&value.ty.to_arrow()).map_err(at(expr.span))?;
        }
        Ok(value)
    }

    pub(super) fn exprs(&mut self, exprs: &[ast::Expr], scope: &Scope) -> Result<Vec<Typed>> {
        exprs.iter().map(|expr| self.expr(expr, scope)).collect()
    }

    /// A condition of the clause that is being bound.
    pub(super) fn predicate(&mut self, expr: &ast::Expr, scope: &Scope) -> Result<Expr> {
        let value = self.expr(expr, scope)?;
        if !matches!(value.ty, Type::Boolean | Type::Unknown) {
            return Err(invalid(expr.span, format!("{} takes a condition, not {}", self.block.clause, value.ty)));
        }
        Ok(cast::coerce(value, &Type::Boolean, self.context)?.expr)
    }

    /// A value that is known before any row is read.
    pub(super) fn constant(&mut self, expr: &ast::Expr, what: &'static str) -> Result<Typed> {
        let refusal = || SqlError::not_supported(expr.span, format_args!("{what} that is not a constant"));
        let bound = self.in_clause(what, |binder| binder.expr(expr, &Scope::EMPTY));
        let (value, steps) = bound.map_err(|it| if it.code == ErrorCode::ColumnNotFound { refusal() } else { it })?;
        match build::constant(&value.expr)?.filter(|_| steps.is_empty()) {
            Some(constant) => Ok(Typed { expr: Expr::Literal(constant, None), ty: value.ty }),
            None => Err(refusal()),
        }
    }

    fn operation(&mut self, expr: &ast::Expr, scope: &Scope) -> Result<Typed> {
        let context = self.context;
        Ok(match &expr.kind {
            ExprKind::Literal(value) => self.literal(value)?,
            ExprKind::Parameter(_) => literal::null(),
            ExprKind::Name(name) => self.name(name, scope)?,
            ExprKind::Field(row, name) => field(self.expr(row, scope)?, name)?,
            ExprKind::Subscript(base, index) => match (self.expr(base, scope)?, &index.kind) {
                (row @ Typed { ty: Type::Row(_), .. }, ExprKind::Literal(Literal::String(name))) => {
                    context.check_extension(true)?;
                    field(row, &Ident::new(name.to_lowercase(), index.span))?
                }
                (base, _) => call("$subscript", vec![base, self.expr(index, scope)?], context)?,
            },
            ExprKind::And(operands) => chain(self.exprs(operands, scope)?, |a, b| Ok(ops::and(a, b, context)?))?,
            ExprKind::Or(operands) => chain(self.exprs(operands, scope)?, |a, b| Ok(ops::or(a, b, context)?))?,
            ExprKind::Not(value) => ops::not(self.expr(value, scope)?, context)?,
            ExprKind::Negate(value) => self.operator("$negate", [value], scope)?,
            ExprKind::Positive(value) => {
                let value = self.expr(value, scope)?;
                call("$negate", vec![value.clone()], context)?;
                value
            }
            ExprKind::Binary(op @ (BinaryOp::Add | BinaryOp::Subtract), time, span)
            | ExprKind::Binary(op @ BinaryOp::Add, span, time)
                if let ExprKind::Literal(Literal::Interval { negative, text, from: None, .. }) = &span.kind
                    && let Some(parts) = datetime::mixed_interval(text, *negative) =>
            {
                let moved = |time, part| call(operator_name(*op), vec![time, part], context);
                parts.into_iter().try_fold(self.expr(time, scope)?, moved)?
            }
            ExprKind::Binary(op, left, right) => self.operator(operator_name(*op), [left, right], scope)?,
            ExprKind::Compare(op, left, right) => {
                ops::compare(comparison(*op), self.expr(left, scope)?, self.expr(right, scope)?, context)?
            }
            ExprKind::IsNull(value) => ops::is_null(self.expr(value, scope)?),
            ExprKind::IsDistinctFrom(left, right) => {
                ops::is_distinct_from(self.expr(left, scope)?, self.expr(right, scope)?, context)?
            }
            ExprKind::Between { value, low, high } => {
                ops::between(self.reusable(value, scope)?, self.expr(low, scope)?, self.expr(high, scope)?, context)?
            }
            ExprKind::InList(value, list) => {
                ops::in_list(self.reusable(value, scope)?, self.exprs(list, scope)?, context)?
            }
            ExprKind::Like { kind, value, pattern, escape } => {
                let (value, pattern) = (self.expr(value, scope)?, self.expr(pattern, scope)?);
                let escape = escape.as_ref().map(|escape| self.expr(escape, scope)).transpose()?;
                ops::like(value, pattern, escape, *kind == LikeKind::ILike, context)?
            }
            ExprKind::Quantified { value, op, all, query } => self.quantified(value, *op, *all, query, scope)?,
            ExprKind::Exists(query) => self.exists(query, scope)?,
            ExprKind::Subquery(query) => self.scalar_subquery(query, scope)?,
            ExprKind::Case { operand, whens, otherwise } => {
                self.case(operand.as_deref(), whens, otherwise.as_deref(), scope)?
            }
            ExprKind::Cast { value, to, or_null } => {
                let value = self.expr(value, scope)?;
                let to = datetime::cast_type(&value, type_of(to)?, context);
                context.check_extension(cast::is_extension(&value.ty, &to))?;
                if *or_null { cast::try_cast(value, &to, context)? } else { cast::cast(value, &to, context)? }
            }
            ExprKind::Array(elements) => call("$array", self.exprs(elements, scope)?, context)?,
            ExprKind::Row(fields) => call("$row", self.exprs(fields, scope)?, context)?,
            ExprKind::Lambda(..) => return Err(invalid(expr.span, "a lambda can only be the argument of a function")),
            ExprKind::Grouping(keys) => self.grouping_bits(keys, expr.span, scope)?,
            ExprKind::Call(call) => self.call(call, scope)?,
            ExprKind::Json(call) => self.json(call, expr.span, scope)?,
        })
    }

    fn operator<const N: usize>(&mut self, name: &str, operands: [&ast::Expr; N], scope: &Scope) -> Result<Typed> {
        let operands = operands.into_iter().map(|operand| self.expr(operand, scope)).try_collect()?;
        Ok(call(name, operands, self.context)?)
    }

    fn literal(&self, value: &Literal) -> Result<Typed> {
        Ok(match value {
            Literal::Null => literal::null(),
            Literal::Boolean(value) => literal::boolean(*value),
            Literal::Integer(value) => literal::integer(*value),
            Literal::Decimal(digits) => literal::decimal(digits)?,
            Literal::Double(digits) => literal::number(digits)?,
            Literal::String(text) => literal::string(text),
            Literal::Binary(bytes) => literal::binary(bytes.clone()),
            Literal::Typed(name, text) => match name.text.as_str() {
                kind @ ("date" | "time" | "timestamp") => {
                    let value = datetime::literal(kind, text)?;
                    self.context.check_extension(!datetime::is_standard_literal(text, &value, self.context))?;
                    value
                }
                // The text decides the length.
                "char" => literal::typed(&Type::Char(1), text, self.context)?,
                _ => literal::typed(&type_of(name)?, text, self.context)?,
            },
            Literal::Interval { negative, text, from, to } => {
                let unit = |field: ast::IntervalField| datetime::Unit::parse(&format!("{field:?}").to_lowercase());
                datetime::interval(text, *negative, from.and_then(unit), to.and_then(unit))?
            }
        })
    }

    fn name(&mut self, name: &Name, scope: &Scope) -> Result<Typed> {
        if let [alias] = &name.0[..]
            && let Some(expr) = self.block.aliases.iter().find(|(it, _)| it == alias).map(|(_, expr)| expr.clone())
            && !scope.lookup(name)?.is_some_and(|found| found.is_available())
        {
            self.context.check_extension(true)?;
            return self.alias(&expr, alias.span, scope);
        }
        let found = scope.resolve(name)?;
        self.context
            .check_extension(matches!(found.target, Target::Column(it, _) if it.hidden || it.name.is_none()))?;
        found.value(name.span())
    }

    /// The item of `SELECT` that an alias stands for, in a clause that comes before the items are computed.
    fn alias(&mut self, item: &ast::Expr, span: Span, scope: &Scope) -> Result<Typed> {
        let aliases = std::mem::take(&mut self.block.aliases);
        let value = self.expr(item, &scope.of_clauses());
        self.block.aliases = aliases;
        match value? {
            value if value.expr.is_volatile() => {
                Err(SqlError::not_supported(span, format_args!("the alias of a random value in {}", self.block.clause)))
            }
            value => Ok(value),
        }
    }

    fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        whens: &[(ast::Expr, ast::Expr)],
        otherwise: Option<&ast::Expr>,
        scope: &Scope,
    ) -> Result<Typed> {
        let operand = operand.map(|operand| self.reusable(operand, scope)).transpose()?;
        let mut branches = Vec::new();
        for (when, then) in whens {
            branches.push((self.expr(when, scope)?, self.expr(then, scope)?));
        }
        let otherwise = otherwise.map(|otherwise| self.expr(otherwise, scope)).transpose()?;
        Ok(ops::case(operand, branches, otherwise, self.context)?)
    }
}

impl Reference<'_, '_> {
    /// False for a column that `GROUP BY` has left behind.
    pub(super) fn is_available(&self) -> bool {
        !matches!(self.target, Target::Column(field, Some(groups)) if groups.column_key(field, self.path).is_none())
    }

    pub(super) fn value(&self, span: Span) -> Result<Typed> {
        let (mut value, path) = match self.target {
            Target::Parameter(_) if self.is_outer => {
                return Err(SqlError::not_supported(span, "a lambda's parameter in a subquery"));
            }
            Target::Parameter(value) => (value.clone(), self.path),
            Target::Column(field, None) => (field.value(), self.path),
            Target::Column(field, Some(groups)) => {
                let (key, path) = groups.column_key(field, self.path).ok_or_else(|| {
                    let name = field.label();
                    invalid(
                        span,
                        format!("column '{name}' must be in GROUP BY, or inside an aggregate such as any_value"),
                    )
                })?;
                (key.value.clone(), path)
            }
        };
        if let (true, Expr::Column(column)) = (self.is_outer, &value.expr) {
            let field = ArrowField::new(&column.name, value.ty.to_arrow(), true);
            value.expr = Expr::OuterReferenceColumn(Arc::new(field), column.clone());
        }
        path.iter().try_fold(value, field)
    }
}

fn field(row: Typed, name: &Ident) -> Result<Typed> {
    let missing = |message| SqlError::new(ErrorCode::ColumnNotFound, name.span, message);
    let Type::Row(fields) = &row.ty else {
        return Err(missing(format!("{} is not a row, so it has no field '{name}'", row.ty)));
    };
    let is_named =
        |field: &holdfast_functions::RowField| field.name.as_ref().is_some_and(|it| it.to_lowercase() == name.name);
    match fields.iter().positions(is_named).collect_vec()[..] {
        [index] => Ok(nested::field(row, index)?),
        [] => {
            let advice = did_you_mean(&name.name, fields.iter().filter_map(|field| field.name.as_deref()));
            Err(missing(format!("field '{name}' does not exist{advice}")))
        }
        _ => Err(invalid(name.span, format!("field '{name}' is ambiguous"))),
    }
}

fn chain(operands: Vec<Typed>, combine: impl Fn(Typed, Typed) -> Result<Typed>) -> Result<Typed> {
    let (is_long, operands) = (operands.len() > LONGEST_CHAIN, operands.into_iter().map(Ok));
    let combine = |a: Result<Typed>, b: Result<Typed>| combine(a?, b?);
    let combined = if is_long { operands.tree_reduce(combine) } else { operands.reduce(combine) };
    combined.expect("a chain has operands")
}

pub fn type_of(name: &TypeName) -> Result<Type> {
    let ty = Type::parse(&name.text).filter(Type::is_within_limits);
    ty.ok_or_else(|| SqlError::not_supported(name.span, format_args!("the type {}", name.text)))
}

pub fn comparison(op: CompareOp) -> Comparison {
    match op {
        CompareOp::Eq => Comparison::Eq,
        CompareOp::NotEq => Comparison::NotEq,
        CompareOp::Lt => Comparison::Lt,
        CompareOp::LtEq => Comparison::LtEq,
        CompareOp::Gt => Comparison::Gt,
        CompareOp::GtEq => Comparison::GtEq,
    }
}

fn operator_name(op: BinaryOp) -> &'static str {
    match op {
        BinaryOp::Add => "$add",
        BinaryOp::Subtract => "$subtract",
        BinaryOp::Multiply => "$multiply",
        BinaryOp::Divide => "$divide",
        BinaryOp::Modulus => "$modulus",
        BinaryOp::Concat => "concat",
    }
}
