//! The general method. The *domain* is the set of distinct values of the outer columns. It is pushed down through
//! the subquery until it meets something uncorrelated, and each operator on the way works for each value apart.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::common::{Column, NullEquality, Result, ScalarValue, internal_datafusion_err, internal_err};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, FetchType, Join, JoinType, Limit, LogicalPlan, Operator, Projection, SkipType,
    SortExpr, Unnest, Window, binary_expr, lit, when,
};
use holdfast_functions::error::not_supported;
use holdfast_functions::failure::is_risky;
use holdfast_functions::session;
use itertools::Itertools;

use super::exact::{ExactKey, group_by_keys};
use super::outer::Correlation;
use super::{Decorrelated, MarkJoin, single_row};
use crate::plan::shared::{mention_as, share_summary};
use crate::plan::{ColumnIds, SharedTable, build, mention, share};

pub fn decorrelate(
    left: LogicalPlan,
    right: &LogicalPlan,
    correlation: &Correlation,
    ids: &mut ColumnIds,
) -> Result<Decorrelated> {
    with_domain(left, correlation, ids, |pusher| pusher.push(right))
}

/// For an aggregate without keys. It has no row for the values that have no input.
pub fn decorrelate_groups(
    left: LogicalPlan,
    aggregate: &Aggregate,
    correlation: &Correlation,
    ids: &mut ColumnIds,
) -> Result<Decorrelated> {
    with_domain(left, correlation, ids, |pusher| pusher.groups(aggregate))
}

fn with_domain(
    left: LogicalPlan,
    correlation: &Correlation,
    ids: &mut ColumnIds,
    push: impl FnOnce(&mut Pusher) -> Result<Bound>,
) -> Result<Decorrelated> {
    let (left, source) = share_source(left, &correlation.columns, ids)?;
    let keys = ExactKey::of_each(&correlation.columns, source.schema())?;
    let domain = share_summary(group_by_keys(source, &keys, Vec::new(), ids)?, ids)?;
    let right = push(&mut Pusher { correlation, keys: &keys, domain, shared: HashMap::new(), ids })?;
    let conditions = keys.iter().zip(&right.bindings).map(|(key, binding)| same_value(key.key(), binding)).collect();
    Ok(Decorrelated { left, conditions, right: right.plan })
}

/// Gives the plan, and a second mention of the part of it that has the values of `columns`. That lies beneath the
/// joins of earlier subqueries, which keep every row: each would otherwise double the plan.
fn share_source(plan: LogicalPlan, columns: &[Column], ids: &mut ColumnIds) -> Result<(LogicalPlan, LogicalPlan)> {
    if let LogicalPlan::Projection(projection) = &plan
        && SharedTable::of(&projection.input).is_some()
        && projection.expr.iter().all(|expr| expr.clone().unalias().try_as_col().is_some())
    {
        return Ok((plan.clone(), plan));
    }
    if !has_source_beneath(&plan, columns) {
        let names = plan.schema().columns();
        let source = mention_as(&share(plan, ids)?, names)?;
        return Ok((source.clone(), source));
    }
    let (first, source) = share_source(plan.inputs()[0].clone(), columns, ids)?;
    Ok((build::with_first_input(plan, first)?, source))
}

fn has_source_beneath(plan: &LogicalPlan, columns: &[Column]) -> bool {
    let keeps_rows = match plan {
        LogicalPlan::Projection(projection) => {
            SharedTable::of(&projection.input).is_none()
                && columns.iter().all(|column| projection.expr.iter().any(|expr| expr.try_as_col() == Some(column)))
        }
        LogicalPlan::Join(join) => join.join_type == JoinType::Left,
        other => MarkJoin::of(other).is_some(),
    };
    keeps_rows && columns.iter().all(|column| plan.inputs()[0].schema().has_column(column))
}

/// Whether the domain's source needs no later condition: nothing in it may fail, and it has no join, which may wait for its key.
pub fn has_plain_source(mut plan: &LogicalPlan, columns: &[Column]) -> bool {
    while has_source_beneath(plan, columns) {
        plan = plan.inputs()[0];
    }
    let (mut pending, mut seen) = (vec![plan], HashSet::new());
    while let Some(node) = pending.pop() {
        if node.expressions().iter().any(is_risky) || matches!(node, LogicalPlan::Join(_)) {
            return false;
        }
        pending.extend(node.inputs());
        pending.extend(SharedTable::of(node).filter(|table| seen.insert(table.id)).map(|table| &table.plan));
    }
    true
}

/// A NULL is a value of the domain like any other.
fn same_value(left: Expr, right: &Column) -> Expr {
    binary_expr(left, Operator::IsNotDistinctFrom, Expr::Column(right.clone()))
}

fn same_values(left: &[Column], right: &[Column]) -> Vec<Expr> {
    left.iter().zip(right).map(|(left, right)| same_value(Expr::Column(left.clone()), right)).collect()
}

/// A subplan's rows for every value of the domain.
struct Bound {
    plan: LogicalPlan,
    /// The columns that say for which value a row is.
    bindings: Vec<Column>,
}

struct Pusher<'a> {
    correlation: &'a Correlation,
    /// For each of its columns. The domain and all bindings hold these keys.
    keys: &'a [ExactKey],
    domain: LogicalPlan,
    /// What became of each correlated shared subplan, so that its mentions still share one.
    shared: HashMap<u32, LogicalPlan>,
    ids: &'a mut ColumnIds,
}

impl Pusher<'_> {
    fn push(&mut self, plan: &LogicalPlan) -> Result<Bound> {
        if !self.correlation.is_in_plan(plan)? {
            let domain = self.domain()?;
            return Ok(Bound { plan: build::join(domain.plan, plan.clone(), JoinType::Inner, None)?, ..domain });
        }
        match plan {
            LogicalPlan::Filter(filter) => {
                let input = self.push(&filter.input)?;
                let predicate = self.substitute(filter.predicate.clone(), &input.bindings)?;
                Ok(Bound { plan: build::filter(input.plan, Some(predicate))?, ..input })
            }
            LogicalPlan::Projection(projection) => {
                let input = self.push(&projection.input)?;
                self.project(projection, input)
            }
            LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => {
                let (domain, groups) = (self.domain()?, self.groups(aggregate)?);
                let conditions = same_values(&domain.bindings, &groups.bindings);
                let sides = Decorrelated { left: domain.plan, right: groups.plan, conditions };
                Ok(Bound { plan: single_row::join_groups(sides, aggregate, self.ids)?, ..domain })
            }
            LogicalPlan::Aggregate(aggregate) => self.groups(aggregate),
            LogicalPlan::Window(window) => self.window(window),
            LogicalPlan::Sort(sort) => self.first_rows(&sort.input, &sort.expr, 0, sort.fetch),
            LogicalPlan::Limit(limit) => self.limit(limit, &limit.input),
            LogicalPlan::Join(join) => self.join(join),
            LogicalPlan::Union(union) => self.union(&union.inputs, plan.schema().columns()),
            LogicalPlan::Values(values) => {
                let row = |row: &Vec<Expr>| {
                    let computed = plan.schema().columns().into_iter().zip(row.iter().cloned()).collect();
                    build::project(build::one_row(), Vec::new(), computed).map(Arc::new)
                };
                self.union(&values.values.iter().map(row).collect::<Result<Vec<_>>>()?, plan.schema().columns())
            }
            LogicalPlan::Unnest(unnest) => {
                let input = self.push(&unnest.input)?;
                let unnest =
                    Unnest::try_new(Arc::new(input.plan), unnest.exec_columns.clone(), unnest.options.clone())?;
                Ok(Bound { plan: LogicalPlan::Unnest(unnest), ..input })
            }
            LogicalPlan::RecursiveQuery(_) => Err(not_supported("a recursive CTE that refers to an outer query")),
            LogicalPlan::AsOfJoin(_) => Err(not_supported("an ASOF join that refers to an outer query")),
            _ => match (SharedTable::of(plan), MarkJoin::of(plan)) {
                (Some(table), _) => self.shared(table, plan.schema().columns()),
                (_, Some(join)) => self.mark_join(join),
                _ => internal_err!("{} refers to an outer query", plan.display()),
            },
        }
    }

    fn domain(&mut self) -> Result<Bound> {
        let plan = mention(&self.domain, self.ids)?;
        Ok(Bound { bindings: plan.schema().columns(), plan })
    }

    fn fresh_bindings(&mut self) -> Vec<Column> {
        self.correlation.columns.iter().map(|column| self.ids.fresh(&column.name)).collect()
    }

    fn substitute(&self, expr: Expr, bindings: &[Column]) -> Result<Expr> {
        self.correlation.substitute(expr, |position| self.keys[position].value(&bindings[position]))
    }

    fn substitute_all(&self, exprs: &[Expr], bindings: &[Column]) -> Result<Vec<Expr>> {
        exprs.iter().map(|expr| self.substitute(expr.clone(), bindings)).collect()
    }

    fn project(&self, projection: &Projection, input: Bound) -> Result<Bound> {
        let exprs = self.substitute_all(&projection.expr, &input.bindings)?.into_iter().map(Expr::unalias);
        let computed = projection.schema.columns().into_iter().zip(exprs).collect();
        Ok(Bound { plan: build::project(input.plan, input.bindings.clone(), computed)?, ..input })
    }

    fn groups(&mut self, aggregate: &Aggregate) -> Result<Bound> {
        if matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]) {
            return Err(not_supported("ROLLUP, CUBE or GROUPING SETS over rows that depend on an outer query"));
        }
        let input = self.push(&aggregate.input)?;
        let keys = input.bindings.iter().cloned().map(Expr::Column).chain(aggregate.group_expr.clone()).collect();
        let functions = self.substitute_all(&aggregate.aggr_expr, &input.bindings)?;
        Ok(Bound { plan: LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(input.plan), keys, functions)?), ..input })
    }

    fn window(&mut self, window: &Window) -> Result<Bound> {
        let input = self.push(&window.input)?;
        let names = window.schema.columns().split_off(window.input.schema().fields().len());
        let partitioned = |(function, name): (Expr, Column)| {
            let Expr::WindowFunction(mut call) = function.unalias() else {
                return internal_err!("{name} is no window");
            };
            call.params.partition_by.splice(0..0, input.bindings.iter().cloned().map(Expr::Column));
            Ok(build::named(Expr::WindowFunction(call), name))
        };
        let functions = self.substitute_all(&window.window_expr, &input.bindings)?;
        let functions = functions.into_iter().zip(names).map(partitioned).try_collect()?;
        Ok(Bound { plan: LogicalPlan::Window(Window::try_new(functions, Arc::new(input.plan))?), ..input })
    }

    /// The sort that says which rows come first may lie beneath projections.
    fn limit(&mut self, limit: &Limit, input: &LogicalPlan) -> Result<Bound> {
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) = (limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            return internal_err!("a limit is not a constant");
        };
        match input {
            LogicalPlan::Projection(projection) => {
                let input = self.limit(limit, &projection.input)?;
                self.project(projection, input)
            }
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => self.first_rows(&sort.input, &sort.expr, skip, fetch),
            other => self.first_rows(other, &[], skip, fetch),
        }
    }

    fn first_rows(
        &mut self,
        plan: &LogicalPlan,
        order: &[SortExpr],
        skip: usize,
        fetch: Option<usize>,
    ) -> Result<Bound> {
        let input = self.push(plan)?;
        if skip == 0 && fetch.is_none() {
            return Ok(input);
        }
        let row_number = session().window_functions().get("row_number");
        let row_number = row_number.ok_or_else(|| internal_datafusion_err!("row_number is not registered"))?;
        let mut call = WindowFunction::new(Arc::clone(row_number), Vec::new());
        call.params.partition_by = input.bindings.iter().cloned().map(Expr::Column).collect();
        for key in order {
            call.params.order_by.push(key.with_expr(self.substitute(key.expr.clone(), &input.bindings)?));
        }
        let (kept, number) = (input.plan.schema().columns(), self.ids.fresh("row_number"));
        let function = build::named(Expr::from(call), number.clone());
        let numbered = LogicalPlan::Window(Window::try_new(vec![function], Arc::new(input.plan))?);
        let number = Expr::Column(number);
        let data_type = number.get_type(numbered.schema())?;
        let count =
            |rows: usize| ScalarValue::from(i64::try_from(rows).unwrap_or(i64::MAX)).cast_to(&data_type).map(lit);
        let mut bounds = Vec::new();
        if skip > 0 {
            bounds.push(number.clone().gt(count(skip)?));
        }
        if let Some(fetch) = fetch {
            bounds.push(number.lt_eq(count(skip.saturating_add(fetch))?));
        }
        Ok(Bound { plan: build::project(build::filter(numbered, conjunction(bounds))?, kept, Vec::new())?, ..input })
    }

    fn join(&mut self, join: &Join) -> Result<Bound> {
        use JoinType::*;
        let kind = join.join_type;
        // A side whose rows are kept without a match needs them for each value. Any other needs the domain only if
        // it is correlated.
        let binds_right =
            matches!(kind, Right | Full | RightSemi | RightAnti) || self.correlation.is_in_plan(&join.right)?;
        let binds_left = matches!(kind, Left | Full | LeftSemi | LeftAnti)
            || !binds_right
            || self.correlation.is_in_plan(&join.left)?;
        let (left, right) = (self.push_if(binds_left, &join.left)?, self.push_if(binds_right, &join.right)?);
        let op = match join.null_equality {
            NullEquality::NullEqualsNothing => Operator::Eq,
            NullEquality::NullEqualsNull => Operator::IsNotDistinctFrom,
        };
        let keys = join.on.iter().map(|(left, right)| binary_expr(left.clone(), op, right.clone()));
        let takes_right = matches!(kind, Right | RightSemi | RightAnti) || !binds_left;
        let bindings = if takes_right { &right.bindings } else { &left.bindings }.clone();
        let mut conditions = self.substitute_all(&keys.chain(join.filter.clone()).collect_vec(), &bindings)?;
        conditions.extend(same_values(&left.bindings, &right.bindings));
        let plan = build::join(left.plan, right.plan, kind, conjunction(conditions))?;
        if kind != Full {
            return Ok(Bound { plan, bindings });
        }
        let either = |(left, right): (Column, Column)| {
            when(Expr::Column(left.clone()).is_null(), Expr::Column(right)).otherwise(Expr::Column(left))
        };
        let merged: Vec<Expr> = left.bindings.into_iter().zip(right.bindings).map(either).try_collect()?;
        let bindings = self.fresh_bindings();
        Ok(Bound { plan: build::extend(plan, bindings.iter().cloned().zip(merged).collect())?, bindings })
    }

    fn push_if(&mut self, is_needed: bool, plan: &LogicalPlan) -> Result<Bound> {
        if is_needed { self.push(plan) } else { Ok(Bound { plan: plan.clone(), bindings: Vec::new() }) }
    }

    fn mark_join(&mut self, join: &MarkJoin) -> Result<Bound> {
        let left = self.push(&join.left)?;
        let right = self.push_if(self.correlation.is_in_plan(&join.right)?, &join.right)?;
        let mut conditions = self.substitute_all(join.condition.as_slice(), &left.bindings)?;
        conditions.extend(same_values(&left.bindings, &right.bindings));
        let test = self.substitute_all(join.test.as_slice(), &left.bindings)?.pop();
        Ok(Bound {
            plan: MarkJoin::plan(left.plan, right.plan, conjunction(conditions), test, join.mark.clone())?,
            ..left
        })
    }

    fn union(&mut self, branches: &[Arc<LogicalPlan>], names: Vec<Column>) -> Result<Bound> {
        let bindings = self.fresh_bindings();
        let mut branch = |plan: &Arc<LogicalPlan>| {
            let pushed = self.push(plan)?;
            let columns = plan.schema().columns().into_iter().chain(pushed.bindings).map(Expr::Column);
            build::project(pushed.plan, Vec::new(), names.iter().chain(&bindings).cloned().zip(columns).collect())
        };
        Ok(Bound { plan: build::union(branches.iter().map(&mut branch).try_collect()?)?, bindings })
    }

    fn shared(&mut self, table: &SharedTable, names: Vec<Column>) -> Result<Bound> {
        if !self.shared.contains_key(&table.id) {
            let pushed = self.push(&table.plan)?;
            let columns = [table.plan.schema().columns(), pushed.bindings].concat();
            let shared = share(build::project(pushed.plan, columns, Vec::new())?, self.ids)?;
            self.shared.insert(table.id, shared);
        }
        let bindings = self.fresh_bindings();
        Ok(Bound { plan: mention_as(&self.shared[&table.id], [names, bindings.clone()].concat())?, bindings })
    }
}
