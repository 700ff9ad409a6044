//! `GROUP BY`, with its sets, and `DISTINCT`.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Aggregate, Expr, GroupingSet, JoinType, LogicalPlan, cast, lit};
use holdfast_functions::{Type, Typed, call, ops};
use itertools::Itertools;

use super::equivalence::is_same;
use super::items::{Item, Source};
use super::scope::{Field, Relation, Scope, Target};
use super::subquery::Step;
use super::{Binder, Result, invalid};
use crate::optimize::ExactExpr;
use crate::plan::ColumnIds;
use crate::plan::build::{self, Definition};
use crate::syntax::SqlError;
use crate::syntax::ast::{self, ExprKind, GroupBy, GroupingElement, Ident, Span};

/// DataFusion says which set a row belongs to in 64 bits: one for each key, and up to 12 to number sets that repeat.
const MAX_KEYS_IN_SETS: usize = 52;

/// The keys of a `GROUP BY`.
#[derive(Default)]
pub struct Groups<'q> {
    /// In the order in which the sets first name them.
    keys: Vec<Key<'q>>,
    /// Positions in `keys`. Without `GROUP BY` there are none, which means the same as one empty set.
    sets: Vec<Vec<usize>>,
    /// If there are several sets: a bit for each key that a row's set lacks, the last key's lowest.
    absent_keys: Option<Column>,
}

pub struct Key<'q> {
    written: Written<'q>,
    /// The column that is grouped by, and what it is computed from.
    input: Definition,
    /// A column of the groups.
    pub value: Typed,
    /// What `value` is computed from, if the grouped column cannot be shown.
    shown: Option<Expr>,
}

enum Written<'q> {
    /// With the fields of rows inside it.
    Column(Column, &'q [Ident]),
    Computed(&'q ast::Expr),
}

/// The aggregates of a `SELECT`, each once.
#[derive(Default)]
pub struct Aggregates {
    /// The subqueries of their arguments and of the keys.
    pub steps: Vec<Step>,
    calls: Vec<Expr>,
    columns: HashMap<ExactExpr, Column>,
}

impl Aggregates {
    /// Gives `value` with a column in place of each aggregate in it.
    pub fn add(&mut self, value: Typed, label: &str, ids: &mut ColumnIds) -> Result<Typed> {
        let as_column = |expr: Expr| {
            if !matches!(expr, Expr::AggregateFunction(_)) {
                return Ok(Transformed::no(expr));
            }
            let column = self.columns.entry(ExactExpr::of(expr.clone())).or_insert_with(|| {
                let column = ids.fresh(label);
                self.calls.push(expr.alias(&column.name));
                column
            });
            Ok(Transformed::yes(Expr::Column(column.clone())))
        };
        Ok(Typed { expr: value.expr.transform_down(as_column).data()?, ty: value.ty })
    }
}

impl<'q> Groups<'q> {
    /// The key that is this column, or a row on the way to `path`, and what is left of the path.
    pub fn column_key<'p>(&self, field: &Field, path: &'p [Ident]) -> Option<(&Key<'q>, &'p [Ident])> {
        let found = self.keys.iter().filter_map(|key| match &key.written {
            Written::Column(column, start) if *column == field.column => Some((key, path.strip_prefix(*start)?)),
            _ => None,
        });
        found.min_by_key(|(_, rest)| rest.len())
    }

    /// The key that is the same as `expr`. Keys were written in the scope `rows`.
    pub fn computed_key(&self, expr: &ast::Expr, scope: &Scope, rows: &Scope) -> Option<&Key<'q>> {
        let is_key = |key: &&Key| matches!(key.written, Written::Computed(key) if is_same((key, rows), (expr, scope)));
        self.keys.iter().find(is_key)
    }

    fn position(&self, expr: &ast::Expr, scope: &Scope, rows: &Scope) -> Option<usize> {
        let key = match &expr.kind {
            ExprKind::Name(name)
                if let Ok(Some(found)) = scope.lookup(name)
                    && let (Target::Column(field, _), false) = (found.target, found.is_outer) =>
            {
                self.column_key(field, found.path).filter(|(_, rest)| rest.is_empty())?.0
            }
            _ => self.computed_key(expr, scope, rows)?,
        };
        self.keys.iter().position(|other| std::ptr::eq(other, key))
    }
}

impl Binder<'_> {
    pub(super) fn groups<'q>(&mut self, by: &'q GroupBy, items: &[Item<'q>], rows: &Scope) -> Result<Groups<'q>> {
        let mut groups = Groups { sets: vec![Vec::new()], ..Groups::default() };
        for element in &by.elements {
            let choices = self.sets(element, items, rows, &mut groups)?;
            let product = groups.sets.iter().cartesian_product(&choices);
            groups.sets = product.map(|(set, more)| set.iter().chain(more).copied().unique().collect()).collect();
        }
        if by.distinct {
            groups.sets = groups.sets.into_iter().unique_by(|set| set.iter().copied().sorted().collect_vec()).collect();
        }
        if groups.sets.len() > 1 && !groups.keys.is_empty() {
            if groups.keys.len() > MAX_KEYS_IN_SETS {
                return Err(SqlError::too_complex(format_args!("grouping sets of over {MAX_KEYS_IN_SETS} keys")));
            }
            groups.absent_keys = Some(self.ids.fresh("grouping"));
            let order = groups.sets.iter().flatten().copied().unique().collect_vec();
            let place = |key: usize| order.iter().position(|other| *other == key).expect("every key is in a set");
            groups.sets.iter_mut().flatten().for_each(|key| *key = place(*key));
            let keys = groups.keys.into_iter().enumerate().sorted_by_key(|(key, _)| place(*key));
            groups.keys = keys.map(|(_, key)| key).collect();
        }
        Ok(groups)
    }

    /// The sets that one element of the list stands for.
    fn sets<'q>(
        &mut self,
        element: &'q GroupingElement,
        items: &[Item<'q>],
        rows: &Scope,
        groups: &mut Groups<'q>,
    ) -> Result<Vec<Vec<usize>>> {
        let mut set = |exprs: &'q Vec<ast::Expr>| -> Result<Vec<usize>> {
            let key = |expr: &'q ast::Expr| {
                let is_alias = matches!(&expr.kind, ExprKind::Name(name) if rows.lookup(name)?.is_none());
                self.context.check_extension(is_alias)?;
                self.key(&super::items::meant_by(expr, items, rows)?, rows, groups)
            };
            exprs.iter().map(key).collect()
        };
        Ok(match element {
            GroupingElement::Keys(exprs) => vec![set(exprs)?],
            GroupingElement::Sets(sets) => sets.iter().map(set).try_collect()?,
            GroupingElement::Rollup(parts) => {
                let parts: Vec<_> = parts.iter().map(set).try_collect()?;
                (0..=parts.len()).rev().map(|length| parts[..length].concat()).collect()
            }
            GroupingElement::Cube(parts) => {
                let parts: Vec<_> = parts.iter().map(set).try_collect()?;
                // As in Trino, a part that is repeated counts once.
                let parts = parts.into_iter().unique_by(|part| part.iter().copied().sorted().dedup().collect_vec());
                parts.powerset().map(|subset| subset.concat()).collect_vec().into_iter().rev().collect()
            }
            GroupingElement::Auto => {
                let keys = items.iter().filter(|item| item.can_be_key());
                vec![keys.map(|item| self.key(&item.source, rows, groups)).try_collect()?]
            }
        })
    }

    /// The position of a key, which is added unless it is there already.
    fn key<'q>(&mut self, source: &Source<'q>, rows: &Scope, groups: &mut Groups<'q>) -> Result<usize> {
        let (written, value) = match *source {
            Source::Field(field) => {
                let is_it = |key: &Key| matches!(&key.written, Written::Column(it, []) if *it == field.column);
                if let Some(position) = groups.keys.iter().position(is_it) {
                    return Ok(position);
                }
                (Written::Column(field.column.clone(), &[]), rows.refer_to(field).value(Span::default())?)
            }
            Source::Expr(expr) => {
                if let Some(position) = groups.position(expr, rows, rows) {
                    return Ok(position);
                }
                let written = match &expr.kind {
                    ExprKind::Name(name)
                        if let Some(found) = rows.lookup(name)?
                            && let (Target::Column(field, _), false) = (found.target, found.is_outer) =>
                    {
                        Written::Column(field.column.clone(), found.path)
                    }
                    _ => Written::Computed(expr),
                };
                let value = self.expr(expr, rows)?;
                // It is written out for the key, and again for the value that a group shows.
                (written, if ops::has_key(&value.ty) { self.computed_once(value, rows) } else { value })
            }
            Source::Fields(row, _) => return Err(SqlError::not_supported(row.span, "grouping by the position of .*")),
        };
        groups.keys.push(self.new_key(written, value)?);
        Ok(groups.keys.len() - 1)
    }

    fn new_key<'q>(&mut self, written: Written<'q>, value: Typed) -> Result<Key<'q>> {
        let ty = value.ty.clone();
        let key = ops::key(value.clone());
        let input = match (&key, &written) {
            (Expr::Column(column), Written::Column(..)) => column.clone(),
            _ => self.ids.fresh("key"),
        };
        let shown = ops::value_of_group(value, input.clone().into(), self.context);
        let shown = shown.map(|shown| self.block.aggregates.add(shown, "sample", &mut self.ids)).transpose()?;
        let shown = shown.map(|shown| shown.expr);
        let column = if shown.is_some() { self.ids.fresh("key") } else { input.clone() };
        Ok(Key { written, input: (input, key), value: Typed { expr: Expr::Column(column), ty }, shown })
    }

    /// `GROUPING(a, b)`.
    pub(super) fn grouping_bits(&mut self, exprs: &[ast::Expr], span: Span, scope: &Scope) -> Result<Typed> {
        let Some((groups, rows)) = scope.groups() else {
            return Err(invalid(span, format!("GROUPING needs GROUP BY, and cannot be used in {}", self.block.clause)));
        };
        if exprs.len() >= i64::BITS as usize {
            return Err(invalid(span, "GROUPING takes at most 63 keys"));
        }
        let mut bits = Vec::new();
        for (expr, weight) in exprs.iter().rev().zip(0_u64..) {
            let key = groups.position(expr, &rows, &rows).or_else(|| groups.position(expr, scope, &rows));
            let key = key.ok_or_else(|| invalid(expr.span, "GROUPING takes only keys of GROUP BY"))?;
            if let Some(absent) = &groups.absent_keys {
                let place = (groups.keys.len() - 1 - key) as u64;
                bits.push(((Expr::Column(absent.clone()) >> lit(place)) & lit(1_u64)) << lit(weight));
            }
        }
        let ty = if exprs.len() < i32::BITS as usize { Type::Integer } else { Type::Bigint };
        Ok(Typed { expr: cast(bits.into_iter().reduce(|a, b| a | b).unwrap_or(lit(0_u64)), ty.to_arrow()), ty })
    }

    /// Groups the rows, and computes the aggregates that have been noted.
    pub(super) fn group(&mut self, input: LogicalPlan, groups: &Groups) -> Result<LogicalPlan> {
        if groups.keys.is_empty() && self.block.aggregates.calls.is_empty() {
            self.block.aggregates.add(call("count", Vec::new(), self.context)?, "count", &mut self.ids)?;
        }
        let Aggregates { steps, calls, .. } = std::mem::take(&mut self.block.aggregates);
        let mut input = self.take_steps(input, steps)?;
        let (plain, computed): (Vec<_>, Vec<_>) =
            groups.keys.iter().map(|key| key.input.clone()).partition(|(column, _)| input.schema().has_column(column));
        if !computed.is_empty() {
            let arguments = calls.iter().flat_map(Expr::column_refs).cloned().sorted();
            let kept = plain.into_iter().map(|(column, _)| column).chain(arguments).unique().collect();
            input = build::project(input, kept, computed)?;
        }
        let keys = |set: &Vec<usize>| set.iter().map(|key| groups.keys[*key].input.0.clone().into()).collect_vec();
        let keys = match groups.absent_keys {
            Some(_) => vec![Expr::GroupingSet(GroupingSet::GroupingSets(groups.sets.iter().map(keys).collect()))],
            None => groups.sets.first().map(keys).unwrap_or_default(),
        };
        let mut plan = LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(input), keys, calls)?);

        let shown = groups.keys.iter().filter_map(|key| key.value.expr.try_as_col().cloned().zip(key.shown.clone()));
        let internal = Column::from_name(Aggregate::INTERNAL_GROUPING_ID);
        let absent = groups.absent_keys.clone().map(|column| (column, cast(internal.clone().into(), DataType::UInt64)));
        let kept = plan.schema().columns().into_iter().filter(|column| *column != internal).collect();
        plan = build::project(plan, kept, shown.chain(absent).collect())?;
        if groups.keys.is_empty() && groups.sets.len() > 1 {
            let copies = self.series(groups.sets.len())?;
            plan = build::join(plan, copies, JoinType::Inner, None)?;
        }
        Ok(plan)
    }

    /// One of each row. The fields keep their columns, and the plan has no others.
    pub(super) fn distinct(&mut self, Relation { plan, fields }: Relation) -> Result<Relation> {
        let outer = std::mem::take(&mut self.block.aggregates);
        let columns = fields.iter().unique_by(|field| &field.column).collect_vec();
        let keys = columns.iter().map(|field| self.new_key(Written::Column(field.column.clone(), &[]), field.value()));
        let groups = Groups { keys: keys.try_collect()?, sets: vec![(0..columns.len()).collect()], absent_keys: None };
        let mut plan = self.group(plan, &groups)?;
        self.block.aggregates = outer;
        if fields.iter().any(|field| ops::has_key(&field.ty)) {
            let restored = columns.iter().zip(groups.keys).map(|(field, key)| (field.column.clone(), key.value.expr));
            plan = build::project(plan, Vec::new(), restored.collect())?;
        }
        Ok(Relation { plan, fields })
    }
}
