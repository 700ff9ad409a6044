//! Window functions, and the `WINDOW` clause.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr, WindowFrame, WindowFunctionDefinition, when};
use holdfast_functions::registry::Kind;
use holdfast_functions::{Typed, ops};
use itertools::Itertools;

use super::call::{kind_of, null_treatment_of};
use super::frame::Framing;
use super::scope::Scope;
use super::subquery::Step;
use super::{Binder, Result, invalid};
use crate::optimize::ExactExpr;
use crate::plan::ColumnIds;
use crate::plan::build::{self, Definition};
use crate::suggest::did_you_mean;
use crate::syntax::SqlError;
use crate::syntax::ast::{Call, Ident, Window};

const TAKING_IGNORE_NULLS: [&str; 5] = ["lag", "lead", "first_value", "last_value", "nth_value"];

/// The window functions of a `SELECT`, each once.
#[derive(Default)]
pub struct Windows {
    steps: Vec<Step>,
    /// Rows are routed and sorted by columns, so keys are computed first.
    keys: Vec<Definition>,
    calls: Vec<(Column, WindowFunction)>,
    /// Those of keys and calls.
    columns: HashMap<ExactExpr, Column>,
}

/// What follows `OVER`, bound.
pub struct Over {
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<SortExpr>,
    pub frame: Framing,
}

impl Windows {
    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// The columns that its steps, keys and calls use.
    pub fn inputs(&self) -> Result<Vec<Column>> {
        let calls = self.calls.iter().map(|(_, call)| Expr::from(call.clone())).collect_vec();
        let direct = self.keys.iter().map(|(_, key)| key).chain(&calls).flat_map(Expr::column_refs).cloned();
        self.steps.iter().map(Step::inputs).flatten_ok().chain(direct.map(Ok)).collect()
    }

    /// Gives the calls that need none of these columns, with the steps and keys that they need.
    pub fn take_independent_of(&mut self, mut columns: Vec<Column>) -> Result<Self> {
        Step::add_dependents(&self.steps, &mut columns)?;
        add_dependents(&self.keys, &mut columns);
        let is_free = |(_, call): &mut (Column, WindowFunction)| !uses_any(&call.clone().into(), &columns);
        let mut taken = Self { calls: self.calls.extract_if(.., is_free).collect(), ..Self::default() };
        let needed = taken.inputs()?;
        taken.keys = self.keys.extract_if(.., |(key, _)| needed.contains(key)).collect();
        taken.steps = Step::take_needed(&mut self.steps, &mut taken.inputs()?)?;
        Ok(taken)
    }

    /// Gives what has been noted so far. Later calls that are the same will use its columns.
    pub fn take_calls(&mut self) -> Self {
        let columns = self.columns.clone();
        std::mem::replace(self, Self { columns, ..Self::default() })
    }

    /// Gives `value` with a column in place of each aggregate or window function in it.
    fn add(&mut self, value: Expr, call: &Call, mut over: Over, ids: &mut ColumnIds) -> Result<Expr> {
        for key in over.partition_by.iter_mut().chain(over.order_by.iter_mut().map(|key| &mut key.expr)) {
            if !matches!(key, Expr::Column(_)) {
                let column = self.columns.entry(ExactExpr::of(key.clone())).or_insert_with(|| {
                    let column = ids.fresh("key");
                    self.keys.push((column.clone(), key.clone()));
                    column
                });
                *key = Expr::Column(column.clone());
            }
        }
        let partition_by = over.partition_by.into_iter().unique().collect_vec();
        let as_column = |expr: Expr| {
            let (mut function, mut call_order) = match expr {
                Expr::WindowFunction(function) => (*function, Vec::new()),
                Expr::AggregateFunction(AggregateFunction { func, params }) => {
                    let mut function = WindowFunction::new(WindowFunctionDefinition::AggregateUDF(func), params.args);
                    (function.params.distinct, function.params.filter) = (params.distinct, params.filter);
                    function.params.null_treatment = params.null_treatment;
                    (function, params.order_by)
                }
                other => return Ok(Transformed::no(other)),
            };
            let WindowFunctionParams { args, filter, .. } = &mut function.params;
            // A row is in many frames, and must bring the same value to each.
            let order = call_order.iter_mut().map(|key| &mut key.expr);
            for value in args.iter_mut().chain(filter.as_deref_mut()).chain(order).filter(|value| value.is_volatile()) {
                let column = ids.fresh("drawn");
                self.keys.push((column.clone(), std::mem::replace(value, Expr::Column(column))));
            }
            // An argument must not fail for a row that the `FILTER` drops.
            for value in args.iter_mut().filter(|value| !ops::is_trivial(value)) {
                if let Some(filter) = filter {
                    *value = when((**filter).clone(), std::mem::take(value)).end()?;
                }
            }
            function.params = WindowFunctionParams {
                partition_by: partition_by.clone(),
                order_by: over.order_by.clone(),
                null_treatment: null_treatment_of(call).or(function.params.null_treatment),
                ..function.params
            };
            match &over.frame {
                Framing::Constant(frame) => function.params.window_frame = frame.clone(),
                Framing::Computed(frame) => function = frame.clone().apply(function, call_order),
            }
            let column = self.columns.entry(ExactExpr::of(function.clone())).or_insert_with(|| {
                let column = ids.fresh(&call.name.name);
                self.calls.push((column.clone(), function));
                column
            });
            Ok(Transformed::yes(Expr::Column(column.clone())))
        };
        Ok(value.transform_down(as_column).data()?)
    }
}

/// Adds the values that are computed from any of these columns to them.
pub fn add_dependents(values: &[Definition], columns: &mut Vec<Column>) {
    let dependent = values.iter().filter(|(_, value)| uses_any(value, columns)).collect_vec();
    columns.extend(dependent.into_iter().map(|(column, _)| column.clone()));
}

fn uses_any(expr: &Expr, columns: &[Column]) -> bool {
    expr.column_refs().into_iter().any(|column| columns.contains(column))
}

impl Binder<'_> {
    pub(super) fn name_windows(&mut self, windows: &[(Ident, Window)]) -> Result<()> {
        for (name, window) in windows {
            if let Some((other, _)) = self.block.named_windows.iter().find(|(other, _)| other == name) {
                return Err(match other.quoted || name.quoted {
                    true => SqlError::not_supported(name.span, "telling windows apart by the capitals of their names"),
                    false => invalid(name.span, format!("WINDOW defines '{name}' twice")),
                });
            }
            let window = self.written_out(window)?;
            self.block.named_windows.push((name.clone(), window));
        }
        Ok(())
    }

    /// The window with the clauses of the one that it adds to.
    fn written_out(&self, window: &Window) -> Result<Window> {
        let Some(name) = &window.base else { return Ok(window.clone()) };
        let named = &self.block.named_windows;
        let Some((_, base)) = named.iter().find(|(other, _)| other == name) else {
            let advice = did_you_mean(&name.name, named.iter().map(|(other, _)| other.name.as_str()));
            return Err(invalid(name.span, format!("window '{name}' does not exist{advice}")));
        };
        let has_order = !window.order_by.is_empty();
        let conflicts = [
            (!window.partition_by.is_empty(), "PARTITION BY"),
            (has_order && (!base.order_by.is_empty() || base.frame.is_some()), "ORDER BY"),
            (window.frame.is_some() && base.frame.is_some(), "another frame"),
        ];
        if let Some((_, clause)) = conflicts.iter().find(|(conflicts, _)| *conflicts) {
            return Err(invalid(name.span, format!("{clause} cannot be added to the window '{name}'")));
        }
        let order_by = if has_order { &window.order_by } else { &base.order_by }.clone();
        Ok(Window { order_by, frame: window.frame.clone().or(base.frame.clone()), ..base.clone() })
    }

    pub(super) fn window_call(&mut self, call: &Call, window: &Window, scope: &Scope) -> Result<Typed> {
        let (name, clause) = (&call.name, self.block.clause);
        let Some(mut windows) = self.block.windows.take() else {
            let advice = if matches!(clause, "WHERE" | "HAVING") { "; use QUALIFY or a subquery" } else { "" };
            return Err(invalid(name.span, format!("a window function cannot be used in {clause}{advice}")));
        };
        let is_aggregate = kind_of(name) == Some(Kind::Aggregate);
        if !is_aggregate && (call.distinct || call.filter.is_some() || !call.order_by.is_empty()) {
            return Err(invalid(
                name.span,
                format!("{name} is no aggregate, so it takes no DISTINCT, ORDER BY or FILTER"),
            ));
        } else if call.ignore_nulls.is_some() && !TAKING_IGNORE_NULLS.contains(&name.name.as_str()) {
            return Err(invalid(name.span, format!("{name} takes neither IGNORE NULLS nor RESPECT NULLS")));
        }
        self.context.check_extension(call.filter.is_some())?;
        // What comes from a named window means what it does in the `WINDOW` clause.
        let scope_of = |is_own: bool| if is_own { *scope } else { scope.of_clauses() };
        let [partitions, keys, offsets] =
            [window.base.is_none(), !window.order_by.is_empty(), window.frame.is_some()].map(scope_of);
        let window = self.written_out(window)?;
        let ((value, over), steps) = self.in_clause("a window function", |binder| {
            let value = binder.aggregate(call, scope)?;
            let partition_by = binder.exprs(&window.partition_by, &partitions)?.into_iter().map(ops::key).collect();
            let (order_by, frame) = binder.frame(&window, !call.order_by.is_empty(), &keys, &offsets)?;
            Ok((value, Over { partition_by, order_by, frame }))
        })?;
        windows.steps.extend(steps);
        let expr = windows.add(value.expr, call, over, &mut self.ids)?;
        self.block.windows = Some(windows);
        Ok(Typed { expr, ty: value.ty })
    }

    /// Adds `row_number` or `rank` to the rows, and gives its value.
    pub(super) fn ranked(
        &mut self,
        input: LogicalPlan,
        function: &str,
        partition_by: Vec<Expr>,
        order_by: Vec<SortExpr>,
    ) -> Result<(LogicalPlan, Expr)> {
        let (mut windows, call) = (Windows::default(), Call::new(Ident::new(function, Default::default()), Vec::new()));
        let frame = Framing::Constant(WindowFrame::new((!order_by.is_empty()).then_some(false)));
        let over = Over { frame, partition_by, order_by };
        let value = holdfast_functions::call(function, Vec::new(), self.context)?.expr;
        let value = windows.add(value, &call, over, &mut self.ids)?;
        Ok((self.compute_windows(input, windows)?, value))
    }

    /// One operator for each order of the rows. A longer order comes first, since it may serve a shorter one.
    pub(super) fn compute_windows(&mut self, input: LogicalPlan, windows: Windows) -> Result<LogicalPlan> {
        let mut plan = build::extend(self.take_steps(input, windows.steps)?, windows.keys)?;
        let order_of =
            |WindowFunction { params, .. }: &WindowFunction| (params.partition_by.clone(), params.order_by.clone());
        let orders = windows.calls.iter().map(|(_, call)| order_of(call)).unique().collect_vec();
        let mut calls = windows.calls.into_iter().into_group_map_by(|(_, call)| order_of(call));
        for order in orders.into_iter().sorted_by_key(|(keys, order)| {
            (
                keys.is_empty(),
                keys.iter().map(Expr::try_as_col).map(|it| it.cloned()).collect_vec(),
                std::cmp::Reverse(order.len()),
            )
        }) {
            let calls = calls.remove(&order).into_iter().flatten().map(|(name, call)| build::named(call.into(), name));
            plan = LogicalPlan::Window(datafusion::logical_expr::Window::try_new(calls.collect(), Arc::new(plan))?);
        }
        Ok(plan)
    }
}
