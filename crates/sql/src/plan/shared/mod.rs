//! Subplans that are read more than once: a CTE, or the outer side of a subquery that is joined to its own values.
//!
//! Each mention is a scan of a [`SharedTable`]. One that is repeatable is later copied to its mentions, so that each
//! gets its own filters. Any other is materialized: optimized alone and computed once, since two executions might
//! differ in a sum of doubles, a tie or a `LIMIT`, and a query must see only one.

mod barrier;
mod demand;
mod exec;
mod late_filter;
mod materialize;
mod repeatable;

use std::sync::{Arc, OnceLock};

use arrow::datatypes::{Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, Result, TableReference};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::{DefaultTableSource, TableType, provider_as_source};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableProviderFilterPushDown, TableScan};
use datafusion::physical_plan::ExecutionPlan;
pub use exec::SharedScanExec;
pub use materialize::{Materializer, Plans, SharedPlan, Substitute, finish};

use super::subquery::outer_references;
use super::{ColumnIds, build};
use crate::optimize::Estimate;

#[derive(Debug)]
pub struct SharedTable {
    pub id: u32,
    pub(super) plan: LogicalPlan,
    /// The columns of queries around it on which it depends.
    pub(super) outer_references: Vec<Column>,
    schema: SchemaRef,
    is_repeatable: bool,
    /// Whether it reads the rows of a recursion around it, and so must be computed in each round.
    reads_work_table: bool,
    /// Whether the optimizer may yet copy its one mention.
    is_in_expression: bool,
    /// Whether it has few rows for the work that it takes, so that copies would only repeat that work.
    is_summary: bool,
    /// Whether it is a view that leaves out what its reader may not see. See [`barrier`].
    is_barrier: bool,
    /// Whether a rule lets nothing cross that barrier.
    is_sealed: bool,
    may_fail: bool,
    /// With every shared subplan in it copied in.
    operators: usize,
    /// Known once it is optimized, which is before the plans that read it are.
    pub estimate: OnceLock<Estimate>,
}

/// Gives a handle for [`mention`].
pub fn share(plan: LogicalPlan, ids: &mut ColumnIds) -> Result<LogicalPlan> {
    scan(SharedTable::new(plan, ids)?, ids)
}

/// For a plan that is not worth copying, though it might be.
pub(super) fn share_summary(plan: LogicalPlan, ids: &mut ColumnIds) -> Result<LogicalPlan> {
    scan(SharedTable { is_summary: true, ..SharedTable::new(plan, ids)? }, ids)
}

/// The same rows and columns, but no rule can see how they are made.
pub fn behind_barrier(plan: LogicalPlan, is_sealed: bool, ids: &mut ColumnIds) -> Result<LogicalPlan> {
    let names = plan.schema().columns();
    mention_as(&scan(SharedTable { is_barrier: true, is_sealed, ..SharedTable::new(plan, ids)? }, ids)?, names)
}

/// The rows of a shared plan, with its columns in their order under fresh names.
pub fn mention(shared: &LogicalPlan, ids: &mut ColumnIds) -> Result<LogicalPlan> {
    let names = shared.schema().fields().iter().map(|field| ids.fresh(field.name())).collect();
    mention_as(shared, names)
}

pub(super) fn mention_as(shared: &LogicalPlan, names: Vec<Column>) -> Result<LogicalPlan> {
    let columns = shared.schema().columns().into_iter().map(Expr::Column);
    build::project(shared.clone(), Vec::new(), names.into_iter().zip(columns).collect())
}

/// For the plan of a scalar subquery. The optimizer copies expressions freely, as into each branch of a union.
pub(super) fn evaluate_once(plan: LogicalPlan, ids: &mut ColumnIds) -> Result<LogicalPlan> {
    let table = SharedTable { is_in_expression: true, ..SharedTable::new(plan, ids)? };
    if table.is_repeatable { Ok(table.plan) } else { scan(table, ids) }
}

pub fn reads_work_table(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::RecursiveQuery(_) => false,
        LogicalPlan::TableScan(scan) => {
            provider(scan).is_some_and(|table| table.is::<CteWorkTable>())
                || SharedTable::of(plan).is_some_and(|table| table.reads_work_table)
        }
        other => other.inputs().into_iter().any(reads_work_table),
    }
}

fn scan(table: SharedTable, ids: &mut ColumnIds) -> Result<LogicalPlan> {
    let name = TableReference::bare(ids.fresh_name("shared"));
    LogicalPlanBuilder::scan(name, provider_as_source(Arc::new(table)), None)?.build()
}

fn provider(scan: &TableScan) -> Option<&dyn TableProvider> {
    Some(scan.source.downcast_ref::<DefaultTableSource>()?.table_provider.as_ref())
}

impl SharedTable {
    fn new(plan: LogicalPlan, ids: &mut ColumnIds) -> Result<Self> {
        let field = |field: &Arc<Field>| Field::new(ids.fresh_name(field.name()), field.data_type().clone(), true);
        let schema = Arc::new(Schema::new(plan.schema().fields().iter().map(field).collect::<Vec<_>>()));
        let (mut operators, mut is_repeatable) = (0_usize, true);
        plan.apply_with_subqueries(|node| {
            let inner = Self::of(node);
            operators = operators.saturating_add(inner.map_or(1, |table| table.operators));
            is_repeatable &= inner.map_or_else(|| repeatable::is_repeatable(node), |table| table.is_repeatable);
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(Self {
            id: ids.number(),
            outer_references: outer_references(&plan)?,
            reads_work_table: reads_work_table(&plan),
            may_fail: barrier::may_fail(&plan),
            plan,
            schema,
            is_repeatable,
            is_in_expression: false,
            is_summary: false,
            is_barrier: false,
            is_sealed: false,
            operators,
            estimate: OnceLock::new(),
        })
    }

    pub fn of(plan: &LogicalPlan) -> Option<&Self> {
        let LogicalPlan::TableScan(scan) = plan else { return None };
        Self::of_scan(scan)
    }

    pub fn of_scan(scan: &TableScan) -> Option<&Self> {
        provider(scan)?.downcast_ref()
    }
}

#[async_trait]
impl TableProvider for SharedTable {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    /// A mention's conditions stay above it. They are noted only to learn which rows nobody wants.
    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    async fn scan(
        &self,
        _: &dyn Session,
        projection: Option<&[usize]>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let columns = projection.map_or_else(|| (0..self.schema.fields().len()).collect(), <[_]>::to_vec);
        Ok(Arc::new(SharedScanExec::new(self.id, Arc::new(self.schema.project(&columns)?), columns)))
    }
}
