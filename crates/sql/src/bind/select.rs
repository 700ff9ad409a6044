//! One `SELECT`, with the keys of its `ORDER BY`.
//!
//! All clauses after `GROUP BY` are bound before any of them is planned, since each may add aggregates and windows.

use datafusion::common::Column;
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr, lit};
use holdfast_functions::error::not_supported;
use holdfast_functions::{Typed, ops};
use itertools::Itertools;

use super::call::{has_aggregate, sort_key};
use super::equivalence::is_same;
use super::grouping::Groups;
use super::items::{self, Item, Source};
use super::scope::{Field, Names, Relation, Scope};
use super::subquery::Step;
use super::window::{Windows, add_dependents};
use super::{Binder, Result, invalid};
use crate::plan::build::{self, Definition};
use crate::syntax::ast::{self, ExprKind, Select, SortItem};

/// The items of the list, bound.
#[derive(Default)]
pub struct Outputs<'q> {
    pub fields: Vec<Field>,
    /// For each field, the expression that it was written as.
    written: Vec<Option<&'q ast::Expr>>,
    computed: Vec<Definition>,
}

/// The clauses that can see the outputs.
struct Tail {
    qualify: Option<Expr>,
    distinct_on: Vec<Expr>,
    sort: Vec<SortExpr>,
    steps: Vec<Step>,
    windows: Windows,
}

impl Binder<'_> {
    /// The plan has the columns that the keys need, too.
    pub(super) fn select(
        &mut self,
        select: &Select,
        order_by: &[SortItem],
        outer: &Scope,
    ) -> Result<(Relation, Vec<SortExpr>)> {
        let Relation { mut plan, fields: from } = match &select.from {
            Some(from) => self.relation(from, outer, outer)?,
            None => Relation { plan: build::one_row(), fields: Vec::new() },
        };
        let rows = outer.nested(Names::Columns(&from));
        if let Some(filter) = &select.filter {
            let conjuncts = self.conjuncts(filter, "WHERE", &rows)?;
            plan = self.keep_where(plan, conjuncts)?;
        }
        self.name_windows(&select.windows)?;
        let items = items::expand(&select.items, &from, &rows)?;
        let groups = self.groups_of(select, &items, order_by, &rows)?;
        let scope = groups.as_ref().map_or(rows, |groups| outer.nested(Names::Grouped(&from, groups)));

        self.block.aliases = aliases(&select.items);
        if let Some(signature) = &mut self.signature {
            signature.note_aliases(self.block.aliases.iter().map(|(alias, _)| alias));
        }
        let having = select.having.as_ref().map(|having| self.conjuncts(having, "HAVING", &scope)).transpose()?;
        self.block.aliases.clear();
        self.block.windows = Some(Windows::default());
        let (mut outputs, steps) = self.in_clause("SELECT", |binder| binder.outputs(&items, &scope))?;
        let windows = self.block.windows.as_mut().map(Windows::take_calls).unwrap_or_default();
        let mut tail = self.tail(select, order_by, &outputs, &scope)?;

        if let Some(groups) = &groups {
            plan = self.group(plan, groups)?;
        }
        plan = self.keep_where(plan, having.unwrap_or_default())?;
        plan = self.compute_windows(plan, windows)?;
        plan = match self.block.unnested.is_empty() {
            true => self.take_steps(plan, steps)?,
            false => self.with_elements(plan, steps, &mut outputs, &mut tail.windows)?,
        };
        self.finish(plan, outputs, tail, select.distinct)
    }

    /// Takes the steps of a list that calls `unnest`. A window sees the rows as they are before that, unless it uses an
    /// element. So whatever the other windows and the arrays need comes first, and the rest last.
    fn with_elements(
        &mut self,
        plan: LogicalPlan,
        mut steps: Vec<Step>,
        outputs: &mut Outputs,
        later_windows: &mut Windows,
    ) -> Result<LogicalPlan> {
        let unnested = &self.block.unnested;
        let mut of_elements = unnested.iter().map(|(element, _)| element.clone()).collect_vec();
        Step::add_dependents(&steps, &mut of_elements)?;
        add_dependents(&outputs.computed, &mut of_elements);
        let windows = later_windows.take_independent_of(of_elements.clone())?;

        let mut needed = windows.inputs()?;
        let computed = outputs.computed.extract_if(.., |(column, _)| needed.contains(column)).collect_vec();
        needed.extend(computed.iter().chain(unnested).flat_map(|(_, value)| value.column_refs()).cloned());
        let early = Step::take_needed(&mut steps, &mut needed)?;
        if early.iter().any(|step| of_elements.contains(&step.output)) {
            return Err(not_supported("an unnest of a subquery that uses the elements of another").into());
        }
        let plan = build::extend(self.take_steps(plan, early)?, computed)?;
        let plan = self.compute_windows(plan, windows)?;
        let plan = self.unnest_items(plan)?;
        self.take_steps(plan, steps)
    }

    /// `None` if the rows are not grouped.
    fn groups_of<'q>(
        &mut self,
        select: &'q Select,
        items: &[Item<'q>],
        order_by: &[SortItem],
        rows: &Scope,
    ) -> Result<Option<Groups<'q>>> {
        let Some(group_by) = &select.group_by else {
            let windows = select.windows.iter().flat_map(|(_, window)| window.exprs());
            let keys = order_by.iter().map(|key| &key.expr);
            let mut exprs = items.iter().filter_map(Item::expr).chain(keys).chain(windows).chain(&select.qualify);
            return Ok((select.having.is_some() || exprs.any(has_aggregate)).then(Groups::default));
        };
        self.block.aliases = aliases(&select.items);
        let (groups, steps) = self.in_clause("GROUP BY", |binder| binder.groups(group_by, items, rows))?;
        self.block.aggregates.steps.extend(steps);
        Ok(Some(groups))
    }

    fn outputs<'q>(&mut self, items: &[Item<'q>], scope: &Scope<'q>) -> Result<Outputs<'q>> {
        let mut outputs = Outputs::default();
        for item in items {
            for (name, Typed { expr, ty }) in self.item(item, scope)? {
                let column = match expr {
                    Expr::Column(column) => column,
                    expr => {
                        let column = self.ids.fresh(name.as_ref().map_or("expr", |name| &name.name));
                        outputs.computed.push((column.clone(), expr));
                        column
                    }
                };
                let implicit_name =
                    if let Source::Field(field) = item.source { field.implicit_name.clone() } else { None };
                outputs.fields.push(Field { implicit_name, ..Field::new(name, column, ty) });
                outputs.written.push(if let Source::Expr(expr) = item.source { Some(expr) } else { None });
            }
        }
        Ok(outputs)
    }

    fn tail(&mut self, select: &Select, order_by: &[SortItem], outputs: &Outputs, scope: &Scope) -> Result<Tail> {
        // In `QUALIFY` a column of `FROM` goes before an alias, and in `ORDER BY` after it.
        let is_free = |field: &&Field| {
            let name = field.name.clone().map(|name| ast::Name(vec![name]));
            name.is_some_and(|name| !scope.lookup(&name).is_ok_and(|found| found.is_some_and(|it| it.is_available())))
        };
        let free = select.qualify.iter().flat_map(|_| outputs.fields.iter().filter(is_free)).cloned().collect_vec();
        let (qualify, mut steps) = self.in_clause("QUALIFY", |binder| {
            select.qualify.as_ref().map(|it| binder.predicate(it, &scope.with(Names::Outputs(&free)))).transpose()
        })?;
        let ((distinct_on, sort), more_steps) = self.in_clause("ORDER BY", |binder| {
            let on = select.distinct_on.iter().map(|key| binder.output_key(key, outputs, scope, false).map(ops::key));
            let on: Vec<_> = on.try_collect()?;
            Ok((on, binder.order_by(order_by, outputs, scope, select.distinct)?))
        })?;
        steps.extend(more_steps);
        Ok(Tail { qualify, distinct_on, sort, steps, windows: self.block.windows.take().unwrap_or_default() })
    }

    pub(super) fn order_by(
        &mut self,
        items: &[SortItem],
        outputs: &Outputs,
        scope: &Scope,
        is_distinct: bool,
    ) -> Result<Vec<SortExpr>> {
        items.iter().map(|item| sort_key(self.output_key(&item.expr, outputs, scope, is_distinct)?, item)).collect()
    }

    /// A key that may be the position, the name or the expression of an output.
    fn output_key(&mut self, key: &ast::Expr, outputs: &Outputs, scope: &Scope, is_distinct: bool) -> Result<Typed> {
        let with_outputs = scope.with(Names::Outputs(&outputs.fields));
        let repeated = |key_scope: &Scope| {
            outputs.written.iter().position(|item| item.is_some_and(|item| is_same((item, scope), (key, key_scope))))
        };
        let is_name = matches!(key.kind, ExprKind::Name(_));
        if let Some(index) =
            items::position(key, outputs.fields.len())?.or_else(|| repeated(&with_outputs).filter(|_| !is_name))
        {
            return Ok(outputs.fields[index].value());
        }
        let value = self.expr(key, &with_outputs)?;
        let is_output = |column: &Column| outputs.fields.iter().any(|field| field.column == *column);
        if !is_distinct || value.expr.column_refs().into_iter().all(is_output) {
            return Ok(value);
        }
        match repeated(scope) {
            Some(index) => Ok(outputs.fields[index].value()),
            None => Err(invalid(key.span, "after SELECT DISTINCT, a key of ORDER BY must be in the SELECT list")),
        }
    }

    /// Computes the outputs, and applies the clauses that see them.
    fn finish(
        &mut self,
        mut plan: LogicalPlan,
        Outputs { fields, computed, .. }: Outputs,
        Tail { qualify, distinct_on, sort, steps, windows }: Tail,
        is_distinct: bool,
    ) -> Result<(Relation, Vec<SortExpr>)> {
        let kept = if steps.is_empty() && windows.is_empty() {
            let later = sort.iter().map(|key| &key.expr).chain(&qualify).chain(&distinct_on);
            let used = fields.iter().map(|field| &field.column).chain(later.flat_map(Expr::column_refs).sorted());
            used.unique().filter(|column| plan.schema().has_column(column)).cloned().collect()
        } else {
            plan.schema().columns()
        };
        plan = build::project(plan, kept, computed)?;
        plan = self.compute_windows(plan, windows)?;
        plan = build::filter(self.take_steps(plan, steps)?, qualify)?;
        if !distinct_on.is_empty() {
            let (numbered, number) = self.ranked(plan, "row_number", distinct_on, sort.clone())?;
            plan = build::filter(numbered, Some(number.eq(lit(1_i64))))?;
        }
        let relation = Relation { plan, fields };
        Ok((if is_distinct { self.distinct(relation)? } else { relation }, sort))
    }
}

impl Outputs<'_> {
    /// Those of a query that is not a `SELECT`.
    pub fn of(fields: &[Field]) -> Self {
        Self { fields: fields.to_vec(), ..Self::default() }
    }
}

fn aliases(items: &[ast::SelectItem]) -> Vec<(ast::Ident, ast::Expr)> {
    let aliased = items.iter().filter_map(|item| match item {
        ast::SelectItem::Expr { expr, alias } => Some((alias.clone()?, expr.clone())),
        ast::SelectItem::Wildcard(_) => None,
    });
    aliased.collect()
}
