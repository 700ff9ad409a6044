//! Applies a barrier's row filter to the groups of an aggregate, so that the work beneath is the same for all viewers.
//!
//! ```text
//! Aggregate by status                  Aggregate by status, which merges
//!   barrier                              barrier
//!     Scan, customer = 7       =>          Filter, customer = 7
//!                                            Aggregate by status and customer      equal for all viewers
//!                                              Scan
//! ```
//!
//! The reader's expressions then meet hidden rows. So this is done only if none of them can fail, no stored value
//! can fail the scan, and the partial totals are of types that cannot overflow. It would be wrong for
//! `sum(cents / parcels)`, which would tell a viewer that another customer has a shipment without parcels.
//!
//! In a query without a barrier, its own `customer = 7` is moved in the same way.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ExprSchema, Result};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, Join, JoinType, LogicalPlan, Operator, Projection, TableScan,
};
use holdfast_connector::reads_every_value;
use holdfast_functions::failure::is_infallible;
use itertools::Itertools;

use super::barrier::may_fail;
use super::materialize::for_each_mention;
use super::{Plans, SharedPlan, SharedTable, mention_as, scan};
use crate::optimize::{Estimate, Partials, prune_columns};
use crate::plan::{ColumnIds, build};

/// Each viewer fetches and merges the groups of all. With more than this, a partial result of its own is cheaper.
const MOST_GROUPS: f64 = 32_000.;

/// A lookup by a unique key has one. But Iceberg's count of keys is guessed from sizes, and can be six times too low.
const MOST_PARTNERS: f64 = 16.;

/// A query whose row filter comes after an aggregate.
pub struct LateFilter {
    pub plans: Plans,
    /// The stored columns that the filter reads.
    pub columns: Vec<String>,
    /// The filter, over those columns.
    pub filter: Expr,
    /// Whether the query groups by all of those anyway.
    pub adds_no_key: bool,
}

/// The columns by which a barrier's own plan picks its rows. A range of time, say, would make too many groups.
pub(super) fn picking_columns(view: &LogicalPlan) -> Vec<Column> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    match view {
        LogicalPlan::TableScan(scan) => {
            let is_range = |it: &Expr| matches!(it, Expr::BinaryExpr(BinaryExpr { op: Lt | LtEq | Gt | GtEq, .. }));
            let conditions = scan.filters.iter().flat_map(split_conjunction).filter(|it| !is_range(it));
            conditions.flat_map(Expr::column_refs).sorted().dedup().cloned().collect()
        }
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => picking_columns(view.inputs()[0]),
        _ => Vec::new(),
    }
}

impl Plans {
    /// Rewrites the first aggregate of the root that allows it. The plans have been optimized, and must not be again.
    pub fn with_late_filter(self) -> Result<Option<LateFilter>> {
        let mut mentions = Vec::new();
        for plan in self.iter() {
            for_each_mention(plan, |table, _| {
                mentions.push(table.id);
                Ok(())
            })?;
        }
        let Self { root, mut shared, mut ids } = self;
        let is_read_once = |it: &&SharedPlan| mentions.iter().filter(|id| **id == it.id).count() == 1;
        let barriers = shared.iter().filter(|it| !it.picking_columns.is_empty()).filter(is_read_once).collect_vec();
        let barriers = shared.iter().any(SharedPlan::is_barrier).then_some(&barriers[..]);
        let mut found = None;
        let root = root.transform_up(|node| {
            let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
            let Some((plan, rewritten)) = rewrite(aggregate, barriers, &mut ids) else {
                return Ok(Transformed::no(node));
            };
            found = Some(rewritten);
            Ok(Transformed::new(plan, true, TreeNodeRecursion::Stop))
        })?;
        let Some(Rewritten { replaced, barrier, columns, filter, adds_no_key }) = found else { return Ok(None) };
        shared.retain(|it| Some(it.id) != replaced);
        shared.push(barrier);
        Ok(Some(LateFilter {
            plans: Self { root: prune_columns(root.data)?, shared, ids },
            columns,
            filter,
            adds_no_key,
        }))
    }
}

/// Those whose filters may be moved. `None` if the query has no barrier.
type Barriers<'a> = Option<&'a [&'a SharedPlan]>;

struct Rewritten {
    /// The id of the old barrier.
    replaced: Option<u32>,
    barrier: SharedPlan,
    columns: Vec<String>,
    filter: Expr,
    adds_no_key: bool,
}

/// The aggregate's rows, from a new barrier.
fn rewrite(aggregate: &Aggregate, barriers: Barriers, ids: &mut ColumnIds) -> Option<(LogicalPlan, Rewritten)> {
    let partials = Partials::of(&aggregate.aggr_expr, aggregate.input.schema())?;
    let Unfiltered { plan, filter, columns, barrier } = unfiltered(&aggregate.input, None, barriers, ids)?;
    let has_subquery = plan.exists(|node| Ok(node.expressions().iter().any(Expr::contains_scalar_subquery))).ok()?;
    let is_safe = |key: &Expr| is_infallible(key) && !key.contains_scalar_subquery();
    if may_fail(&plan) || has_subquery || !aggregate.group_expr.iter().all(is_safe) {
        return None;
    }

    let mut keys = aggregate.group_expr.iter().map(|key| (ids.fresh("key"), key.clone().unalias())).collect_vec();
    let own_keys = keys.len();
    let mut grouped_as = Vec::new();
    for (_, column) in &columns {
        // Grouping would make one value of 0.0 and -0.0, which the filter may tell apart.
        plan.schema().data_type(column).ok().filter(|it| !it.is_floating() && !it.is_nested())?;
        if !keys.iter().any(|(_, key)| key.try_as_col() == Some(column)) {
            keys.push((ids.fresh(&column.name), Expr::Column(column.clone())));
        }
        grouped_as.push(keys.iter().find(|(_, key)| key.try_as_col() == Some(column))?.0.clone());
    }
    let adds_no_key = keys.len() == own_keys;
    let keys = keys.into_iter().map(|(name, key)| build::named(key, name)).collect();
    let groups = partials.begin(Arc::new(plan), keys).ok()?;
    if Estimate::of(&groups).rows > MOST_GROUPS {
        return None;
    }

    let rename = |part: Expr| {
        let position = columns.iter().position(|(stored, _)| part.try_as_col() == Some(stored));
        Ok(position.map_or(Transformed::no(part), |at| Transformed::yes(Expr::Column(grouped_as[at].clone()))))
    };
    let picked = build::filter(groups, Some(filter.clone().transform_up(rename).data().ok()?));
    let picked = picked.and_then(prune_columns).ok()?;
    let names = picked.schema().columns();
    let table = SharedTable { is_barrier: true, is_sealed: true, ..SharedTable::new(picked.clone(), ids).ok()? };
    let (id, scan) = (table.id, scan(table, ids).ok()?);
    let keys = names[..own_keys].iter().cloned().map(Expr::Column).collect();
    let merged = partials.merge(Arc::new(mention_as(&scan, names).ok()?), keys).ok()?;
    let rewritten = Rewritten {
        replaced: barrier,
        barrier: SharedPlan { is_sealed: true, ..SharedPlan::new(id, picked, scan) },
        columns: columns.into_iter().map(|(stored, _)| stored.name).collect(),
        filter,
        adds_no_key,
    };
    Some((partials.finish(merged, &aggregate.schema)?.ok()?, rewritten))
}

/// A plan with a barrier's body in the place of its mention, and without the conditions that pick rows there.
struct Unfiltered {
    plan: LogicalPlan,
    /// Those conditions, over the scan's columns.
    filter: Expr,
    /// Each column that they read, with the column of `plan` that has its values.
    columns: Vec<(Column, Column)>,
    barrier: Option<u32>,
}

/// `None` unless each operator down to the barrier's scan treats each of its rows by itself. `within` is the barrier
/// that the walk has entered.
fn unfiltered(
    plan: &LogicalPlan,
    within: Option<&SharedPlan>,
    barriers: Barriers,
    ids: &mut ColumnIds,
) -> Option<Unfiltered> {
    match (plan, within) {
        (LogicalPlan::Projection(it), _) => unfiltered(&it.input, within, barriers, ids)?.project(it.expr.clone(), ids),
        (LogicalPlan::Filter(it), _) => {
            let input = unfiltered(&it.input, within, barriers, ids)?;
            // A filter directly above a scan repeats those of the scan's conditions that it does not apply exactly.
            let is_on_scan = matches!(*it.input, LogicalPlan::TableScan(_)) && SharedTable::of(&it.input).is_none();
            let moved = split_conjunction(&input.filter).into_iter().filter(|_| is_on_scan).cloned().collect_vec();
            Some(Unfiltered { plan: build::filter_but(input.plan, &it.predicate, &moved).ok()?, ..input })
        }
        // The left side is held in memory, where all viewers' rows might not fit.
        (LogicalPlan::Join(join @ Join { join_type: JoinType::Inner, .. }), None) => {
            let right = unfiltered(&join.right, None, barriers, ids)?;
            let Join { left, on, filter, join_type, join_constraint, null_equality, .. } = join.clone();
            let join =
                Join::try_new(left, right.plan.into(), on, filter, join_type, join_constraint, null_equality, false);
            let join = join.ok().filter(|join| !multiplies_rows(join))?;
            Some(Unfiltered { plan: LogicalPlan::Join(join), ..right })
        }
        (LogicalPlan::TableScan(mention), None) if let Some(table) = SharedTable::of_scan(mention) => {
            let barrier = *barriers?.iter().find(|it| it.id == table.id && !it.is_sealed)?;
            let (body, names) =
                (unfiltered(&barrier.plan, Some(barrier), barriers, ids)?, barrier.plan.schema().columns());
            let rename = |name: Column| {
                let wanted = table.schema.index_of(&name.name).ok()?;
                let position = barrier.columns.iter().position(|column| *column == wanted)?;
                Some(build::named(Expr::Column(names[position].clone()), name))
            };
            body.project(plan.schema().columns().into_iter().map(rename).collect::<Option<_>>()?, ids)
        }
        (LogicalPlan::TableScan(scan), Some(barrier)) if SharedTable::of_scan(scan).is_none() => {
            Some(Unfiltered { barrier: Some(barrier.id), ..unfiltered_scan(scan, &barrier.picking_columns)? })
        }
        (LogicalPlan::TableScan(scan), None) if barriers.is_none() => {
            unfiltered_scan(scan, &[most_selective_key(scan)?])
        }
        _ => None,
    }
}

/// Whether rows of its right side seem to have many partners. A task that finds a key with many keeps to its viewer's rows,
/// and then nothing is shared.
fn multiplies_rows(join: &Join) -> bool {
    let left = Estimate::of(&join.left);
    let keys = join.on.iter().map(|(key, _)| left.values(key, join.left.schema()).distinct);
    left.rows > MOST_PARTNERS * keys.product::<f64>()
}

/// Of the columns that the scan requires to equal a constant, the one with most values.
fn most_selective_key(scan: &TableScan) -> Option<Column> {
    let (stored, statistics) = (scan.source.schema(), source_as_provider(&scan.source).ok()?.statistics()?);
    let with_values = |condition: &Expr| {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else { return None };
        let column = right.as_literal().and(left.try_as_col())?;
        let values = statistics.column_statistics.get(stored.index_of(&column.name).ok()?)?.distinct_count;
        Some((*values.get_value()?, column.clone()))
    };
    scan.filters.iter().flat_map(split_conjunction).filter_map(with_values).max().map(|(_, column)| column)
}

fn unfiltered_scan(scan: &TableScan, picking_columns: &[Column]) -> Option<Unfiltered> {
    if scan.fetch.is_some() {
        return None;
    }
    let picks = |condition: &Expr| {
        let columns = condition.column_refs();
        !columns.is_empty() && columns.iter().all(|column| picking_columns.contains(column))
    };
    let (moved, filters): (Vec<_>, Vec<_>) = scan.filters.iter().flat_map(split_conjunction).cloned().partition(picks);
    let filter = conjunction(moved).filter(|it| is_infallible(it) && !it.contains_scalar_subquery())?;
    let columns = filter.column_refs().into_iter().sorted().cloned().collect_vec();
    let stored = scan.source.schema();
    let position = |column: &Column| stored.index_of(&column.name);
    let more: Vec<_> = columns.iter().map(position).try_collect().ok()?;
    let read = scan.projection.clone().unwrap_or_else(|| (0..stored.fields().len()).collect());
    let read = read.into_iter().chain(more).sorted().dedup().collect_vec();
    let tested: Vec<_> = filters.iter().flat_map(Expr::column_refs).map(position).try_collect().ok()?;
    if !reads_every_value(source_as_provider(&scan.source).ok()?.as_ref(), &[&read[..], &tested].concat()) {
        return None;
    }
    let schema = DFSchema::try_from_qualified_schema(scan.table_name.clone(), &stored.project(&read).ok()?).ok()?;
    let scan = TableScan { projection: Some(read), projected_schema: schema.into(), filters, ..scan.clone() };
    let columns = columns.into_iter().map(|column| (column.clone(), column)).collect();
    Some(Unfiltered { plan: LogicalPlan::TableScan(scan), filter, columns, barrier: None })
}

impl Unfiltered {
    /// Puts a projection on top, which also passes the filter's columns on.
    fn project(mut self, mut exprs: Vec<Expr>, ids: &mut ColumnIds) -> Option<Self> {
        let mut positions = Vec::new();
        for (stored, column) in &self.columns {
            let copy = exprs.iter().position(|expr| expr.clone().unalias().try_as_col() == Some(column));
            positions.push(copy.unwrap_or_else(|| {
                exprs.push(build::named(Expr::Column(column.clone()), ids.fresh(&stored.name)));
                exprs.len() - 1
            }));
        }
        let projection = Projection::try_new(exprs, Arc::new(self.plan)).ok()?;
        for ((_, column), position) in self.columns.iter_mut().zip(positions) {
            *column = Column::from(projection.schema.qualified_field(position));
        }
        Some(Self { plan: LogicalPlan::Projection(projection), ..self })
    }
}
