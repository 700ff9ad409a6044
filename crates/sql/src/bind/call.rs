//! Calls of scalar functions and aggregates.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::expr::{AggregateFunctionParams, NullTreatment};
use datafusion::logical_expr::{Expr, SortExpr, when};
use holdfast_functions::kernel::drawn_at;
use holdfast_functions::lambda::{self, Argument};
use holdfast_functions::registry::Kind;
use holdfast_functions::{Type, Typed, ops, registry};

use super::scope::{Names, Scope};
use super::{Binder, Result, invalid};
use crate::syntax::SqlError;
use crate::syntax::ast::{self, Call, ExprKind, Ident, SortItem};

/// Their lowering may look at the first argument twice.
const REUSING: [&str; 2] = ["nullif", "coalesce"];
/// They give one of their arguments. As in `CASE`, a text literal among those may stand for a value of the others' type.
const CHOOSING: [&str; 5] = ["coalesce", "ifnull", "nvl", "greatest", "least"];
/// An extension: without `OVER`, these window functions stand for aggregates.
const WITHOUT_OVER: [(&str, &str); 3] = [("first_value", "first"), ("last_value", "last"), ("nth_value", "$nth")];

impl Binder<'_> {
    pub(super) fn call(&mut self, call: &Call, scope: &Scope) -> Result<Typed> {
        let (name, span) = (&call.name, call.name.span);
        match (kind_of(name), &call.over) {
            (Some(Kind::Aggregate | Kind::Window), _) if self.context.is_tried => {
                self.in_context(&self.context.with_extensions(), |binder| binder.call(call, scope))
            }
            (Some(Kind::Aggregate | Kind::Window), Some(window)) => self.window_call(call, window, scope),
            (Some(Kind::Aggregate), None) => self.aggregate_call(call, scope),
            (Some(Kind::Window), None) if let Some(aggregate) = without_over(name) => {
                self.context.check_extension(true)?;
                self.aggregate_call(&Call { name: Ident::new(aggregate, span), ..call.clone() }, scope)
            }
            (Some(Kind::Window), None) => Err(invalid(span, format!("{name} is a window function, so it needs OVER"))),
            (Some(Kind::Scalar), _) if let Some(clause) = aggregate_clause(call) => {
                Err(invalid(span, format!("{name} is no aggregate or window function, so it takes no {clause}")))
            }
            (None, None)
                if let Some(position) = self.function_for(call)
                    && aggregate_clause(call).is_none() =>
            {
                self.inline_call(position, call, scope)
            }
            (None, None) if name.name == "unnest" && aggregate_clause(call).is_none() => self.unnest_call(call, scope),
            _ if name.name == "try" => self.in_context(&self.context.tried(), |binder| binder.plain_call(call, scope)),
            _ => self.plain_call(call, scope),
        }
    }

    /// The function and its arguments, without the call's other clauses.
    pub(super) fn plain_call(&mut self, call: &Call, scope: &Scope) -> Result<Typed> {
        let (name, context) = (call.name.name.as_str(), self.context);
        if call.args.iter().any(|arg| matches!(arg.kind, ExprKind::Lambda(..))) {
            return self.call_with_lambdas(call, scope, |binder, arg| binder.expr(arg, scope));
        }
        let mut args = Vec::new();
        for (position, arg) in call.args.iter().enumerate() {
            let is_reused = REUSING.contains(&name) && position + 1 < call.args.len();
            args.push(if is_reused { self.reusable(arg, scope)? } else { self.expr(arg, scope)? });
        }
        if CHOOSING.contains(&name) {
            args = ops::read_text(args, ops::Purpose::Choose, context)?;
        }
        Ok(drawn_at(holdfast_functions::call(name, args, context)?, call.name.span.start))
    }

    fn call_with_lambdas(
        &mut self,
        call: &Call,
        scope: &Scope,
        mut bind_value: impl FnMut(&mut Self, &ast::Expr) -> Result<Typed>,
    ) -> Result<Typed> {
        let mut args = Vec::new();
        for arg in &call.args {
            args.push(match &arg.kind {
                ExprKind::Lambda(parameters, _) => Argument::Lambda { arity: parameters.len() },
                _ => Argument::Value(bind_value(self, arg)?),
            });
        }
        // An error of the body has its own place in the text, which the functions' errors cannot carry.
        let (context, mut failure) = (self.context, None);
        let called = lambda::call(&call.name.name, args, context, &mut |position, values| {
            let ExprKind::Lambda(parameters, body) = &call.args[position].kind else { unreachable!("it is a lambda") };
            self.lambda_body(body, &scope.with(Names::Parameters(parameters, &values)))
                .map_err(|error| datafusion::common::DataFusionError::Plan(failure.insert(error).message.clone()))
        });
        called.map_err(|error| failure.unwrap_or_else(|| error.into()))
    }

    /// That of a `reduce` is bound again when its state's type widens, so nested ones multiply.
    pub(super) fn lambda_body(&mut self, body: &ast::Expr, scope: &Scope) -> Result<Typed> {
        const MAX_LAMBDA_BYTES: usize = 4 << 20;
        self.lambda_bytes += (body.span.end - body.span.start) as usize;
        if self.lambda_bytes > MAX_LAMBDA_BYTES {
            return Err(SqlError::too_complex("lambdas or functions that are too long, or nested too deeply"));
        }
        self.expr(body, scope)
    }

    fn aggregate_call(&mut self, call: &Call, scope: &Scope) -> Result<Typed> {
        let Some((_, rows)) = scope.groups() else {
            let (name, clause) = (&call.name, self.block.clause);
            let advice = if clause == "WHERE" { "; use HAVING" } else { "" };
            return Err(invalid(name.span, format!("the aggregate {name} cannot be used in {clause}{advice}")));
        };
        self.context.check_extension(call.ignore_nulls.is_some())?;
        let windows = self.block.windows.take();
        let bound = self.in_clause("an aggregate", |binder| binder.aggregate(call, &rows));
        self.block.windows = windows;
        let (value, steps) = bound?;
        self.block.aggregates.steps.extend(steps);
        self.block.aggregates.add(value, &call.name.name, &mut self.ids)
    }

    /// The call with all its clauses but `OVER`.
    pub(super) fn aggregate(&mut self, call: &Call, scope: &Scope) -> Result<Typed> {
        let filter = call.filter.as_ref().map(|filter| self.predicate(filter, scope)).transpose()?;
        let mut filter = filter.map(|filter| self.computed_once(Typed::new(filter, Type::Boolean), scope));
        let guard = filter.clone();
        // An extension: an aggregate's `IGNORE NULLS` is a `FILTER` on its first argument.
        let mut ignores_nulls = call.over.is_none() && call.ignore_nulls == Some(true);
        let value = self.call_with_lambdas(call, scope, |binder, arg| {
            let mut arg = binder.expr(arg, scope)?;
            // A function may write its argument out twice. One that is drawn beforehand must not fail for a dropped row.
            if let Some(guard) = guard.as_ref().filter(|_| arg.expr.is_volatile()) {
                arg.expr = when(guard.expr.clone(), arg.expr).end()?;
            }
            let arg = binder.computed_once(arg, scope);
            if std::mem::take(&mut ignores_nulls) {
                let is_given = ops::not(ops::is_null(arg.clone()), binder.context)?;
                filter = Some(match filter.take() {
                    Some(filter) => ops::and(filter, is_given, binder.context)?,
                    None => is_given,
                });
            }
            Ok(if call.distinct { distinct_form(arg, call) } else { arg })
        })?;
        let filter = filter.map(|filter| filter.expr);
        let order_by = self.sort_keys(&call.order_by, scope)?;
        if call.distinct {
            let is_argument = |key: &SortItem| {
                call.args.iter().any(|it| super::equivalence::is_same((it, scope), (&key.expr, scope)))
            };
            if let Some(key) = call.order_by.iter().find(|key| !is_argument(key)) {
                return Err(invalid(key.expr.span, "an aggregate with DISTINCT can be ordered only by its arguments"));
            }
        }
        let with_clauses = |mut expr: Expr| {
            let Expr::AggregateFunction(function) = &mut expr else { return Ok(Transformed::no(expr)) };
            let is_ordered = !function.func.order_sensitivity().is_insensitive();
            let is_extreme = matches!(function.func.name(), "min" | "max");
            let AggregateFunctionParams { distinct, filter: own_filter, order_by: own_order, .. } =
                &mut function.params;
            *distinct |= call.distinct && !is_extreme;
            *own_filter =
                filter.clone().into_iter().chain(own_filter.take().map(|it| *it)).reduce(Expr::and).map(Box::new);
            own_order.extend(order_by.iter().filter(|_| is_ordered).cloned());
            Ok(Transformed::yes(expr))
        };
        Ok(Typed { expr: value.expr.transform_up(with_clauses).data()?, ty: value.ty })
    }

    pub(super) fn sort_keys(&mut self, items: &[SortItem], scope: &Scope) -> Result<Vec<SortExpr>> {
        items.iter().map(|item| sort_key(self.expr(&item.expr, scope)?, item)).collect()
    }
}

/// An argument under which equal values are identical, for the functions that show no value of theirs.
/// The others make their own keys.
fn distinct_form(arg: Typed, call: &Call) -> Typed {
    let takes_keys = match registry().get(&call.name.name).map(|function| function.name) {
        Some("count") => true,
        Some("sum" | "avg" | "approx_distinct" | "checksum" | "geometric_mean" | "kurtosis" | "skewness") => {
            arg.ty.is_float()
        }
        Some(name) if name.starts_with("stddev") || name.starts_with("var") => arg.ty.is_float(),
        _ => false,
    };
    if takes_keys { Typed { ty: ops::key_type(&arg.ty), expr: ops::key(arg) } } else { arg }
}

pub fn sort_key(value: Typed, item: &SortItem) -> Result<SortExpr> {
    if !value.ty.is_orderable() {
        return Err(invalid(item.expr.span, format!("values of {} have no order", value.ty)));
    }
    Ok(ops::sort_key(value, item.nulls_first).sort(!item.descending, item.nulls_first))
}

pub fn null_treatment_of(call: &Call) -> Option<NullTreatment> {
    (call.ignore_nulls == Some(true)).then_some(NullTreatment::IgnoreNulls)
}

/// The first clause of the call that a scalar function cannot have.
fn aggregate_clause(call: &Call) -> Option<&'static str> {
    let clauses = [
        (call.over.is_some(), "OVER"),
        (call.filter.is_some(), "FILTER"),
        (call.distinct, "DISTINCT"),
        (!call.order_by.is_empty(), "ORDER BY"),
        (call.ignore_nulls.is_some(), "IGNORE NULLS or RESPECT NULLS"),
    ];
    clauses.into_iter().find_map(|(is_present, clause)| is_present.then_some(clause))
}

fn without_over(name: &Ident) -> Option<&'static str> {
    WITHOUT_OVER.into_iter().find_map(|(window, aggregate)| (window == name.name).then_some(aggregate))
}

/// `None` if there is no such function.
pub fn kind_of(name: &Ident) -> Option<Kind> {
    registry().get(&name.name).map(|function| function.kind)
}

/// Whether the expression has an aggregate of its own query.
pub fn has_aggregate(expr: &ast::Expr) -> bool {
    let is_aggregate = |call: &Call| kind_of(&call.name) == Some(Kind::Aggregate) || without_over(&call.name).is_some();
    matches!(&expr.kind, ExprKind::Call(call) if call.over.is_none() && is_aggregate(call))
        || expr.children().into_iter().any(has_aggregate)
}
