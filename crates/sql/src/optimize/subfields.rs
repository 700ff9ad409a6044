//! Reads the fields of a row where the row comes from, so that a table's scan fetches only the fields that are used.
//! This is also known as dereference pushdown.
//!
//! ```text
//! Projection: v.client.os             Projection: "client.os"
//!   Join                        =>      Join
//!     Scan v: id, client                  Scan v: id, client, "client.os"
//!     Scan s: id                          Scan s: id
//! ```
//!
//! The rule only adds columns. It comes before all others, which then drop a row that nothing uses any more, and treat its
//! fields as they do any column: in a scan's filters, as the key of a join, or as the target of a runtime filter.
//!
//! Reading a field never fails, and gives NULL for a NULL row, so it may move below a filter and below an outer join.
//! It must not move below a grouping by the row, whose output has no other columns than its keys and aggregates.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, LogicalPlanBuilder, Projection, TableScan, Union};
use holdfast_connector::with_subfields;
use holdfast_functions::cast::{as_import, import};
use holdfast_functions::nested::as_field;
use itertools::Itertools;

use super::{contains, unshare};
use crate::plan::build;

pub fn rewrite(plan: LogicalPlan) -> Result<LogicalPlan> {
    let reads_field = |expr: &Expr| {
        expr.apply(|part| Ok(as_field(part).map_or(TreeNodeRecursion::Continue, |_| TreeNodeRecursion::Stop)))
    };
    let has_any = contains(&plan, |node| matches!(node.apply_expressions(reads_field), Ok(TreeNodeRecursion::Stop)))?;
    if has_any { with_columns_for(plan, &[]) } else { Ok(plan) }
}

/// An expression that reads a field of a column, at any depth.
#[derive(Clone)]
struct Subfield {
    expr: Expr,
    column: Column,
    /// The field's position in each row, from the outermost on.
    path: Vec<usize>,
}

impl Subfield {
    fn of(expr: &Expr) -> Option<Self> {
        let (mut inner, mut path) = (expr, Vec::new());
        while let Some((row, position)) = as_field(inner) {
            path.insert(0, position);
            inner = row;
        }
        let column = as_import(inner).unwrap_or(inner).try_as_col()?;
        (!path.is_empty()).then(|| Self { expr: expr.clone(), column: column.clone(), path })
    }

    /// The name of the column that holds it.
    fn name(&self) -> Column {
        Column::new_unqualified(format!("{}#field{}", self.column.flat_name(), self.path.iter().join(".")))
    }

    /// The same field of `row`, if that is a column or a field of one.
    fn within(&self, row: &Expr) -> Option<Self> {
        let replace = |part| match part {
            Expr::Column(_) => Ok(Transformed::yes(row.clone().unalias())),
            other => Ok(Transformed::no(other)),
        };
        Self::of(&self.expr.clone().transform_up(replace).ok()?.data)
    }
}

/// Rewrites a plan. The result has the plan's columns, and then one for each of `wanted`.
fn with_columns_for(plan: LogicalPlan, wanted: &[Subfield]) -> Result<LogicalPlan> {
    use LogicalPlan::{Aggregate, Filter, Join, Limit, Sort, Unnest, Window};
    let rewrite_inputs = |plan: LogicalPlan| plan.map_children(|input| rewrite(input).map(Transformed::yes));
    let schema = Arc::clone(plan.schema());
    let plan = match plan.map_subqueries(rewrite_inputs)?.data {
        LogicalPlan::TableScan(scan) if !wanted.is_empty() => read_in_scan(scan, wanted)?,
        LogicalPlan::Union(union) if !wanted.is_empty() => read_in_branches(union, wanted)?,
        LogicalPlan::Projection(projection) => read_in_inputs(extend_projection(projection, wanted)?, &[])?,
        Unnest(unnest) => {
            let passing = wanted.iter().filter(|it| !unnest.exec_columns.contains(&it.column)).cloned().collect_vec();
            read_in_inputs(Unnest(unnest), &passing)?
        }
        plan @ (Filter(_) | Join(_) | Sort(_) | Limit(_) | Window(_)) => read_in_inputs(plan, wanted)?,
        plan @ Aggregate(_) => read_in_inputs(plan, &[])?,
        plan => rewrite_inputs(plan)?.data,
    };
    if wanted.is_empty() && plan.schema().fields().len() == schema.fields().len() {
        return Ok(plan);
    }
    let define = |subfield: &Subfield| match subfield.name() {
        name if plan.schema().has_column(&name) => (name.clone(), Expr::Column(name)),
        name => (name, subfield.expr.clone()),
    };
    let definitions = wanted.iter().map(define).collect();
    build::project(plan, schema.columns(), definitions)
}

/// Has an operator's inputs give the subfields that it uses itself, and those that are `passing` through it.
fn read_in_inputs(plan: LogicalPlan, passing: &[Subfield]) -> Result<LogicalPlan> {
    // A mark is qualified as the right side's columns are, so it would lose its name if only subfields were left of those.
    let fixed = match &plan {
        LogicalPlan::Join(join) if join.join_type == JoinType::LeftMark => Some(Arc::clone(join.right.schema())),
        _ => None,
    };
    let movable = |part: &Expr| Subfield::of(part).filter(|it| !fixed.iter().any(|side| side.has_column(&it.column)));
    let mut needed = passing.to_vec();
    plan.apply_expressions(|expr| {
        expr.apply(|part| {
            let Some(subfield) = movable(part) else { return Ok(TreeNodeRecursion::Continue) };
            needed.push(subfield);
            Ok(TreeNodeRecursion::Jump)
        })
    })?;
    let plan = plan.map_children(|input| {
        let its_own = needed.iter().filter(|it| input.schema().has_column(&it.column));
        let its_own = its_own.unique_by(|it| it.name()).cloned().collect_vec();
        with_columns_for(input, &its_own).map(Transformed::yes)
    })?;
    if needed.is_empty() {
        return Ok(plan.data);
    }
    let names = NamePreserver::new(&plan.data);
    let as_column = |part: Expr| match movable(&part) {
        Some(subfield) => Ok(Transformed::yes(Expr::Column(subfield.name()))),
        None => Ok(Transformed::no(part)),
    };
    let plan = plan.data.map_expressions(|expr| {
        let name = names.save(&expr);
        Ok(expr.transform_down(as_column)?.update_data(|expr| name.restore(expr)))
    })?;
    plan.data.recompute_schema()
}

/// Adds the subfields of the rows that a projection only copies.
fn extend_projection(projection: Projection, wanted: &[Subfield]) -> Result<LogicalPlan> {
    let define = |subfield: &Subfield| {
        let row = &projection.expr[projection.schema.maybe_index_of_column(&subfield.column)?];
        Some(build::named(subfield.within(row)?.expr, subfield.name()))
    };
    let added = wanted.iter().filter_map(define).collect_vec();
    if added.is_empty() {
        return Ok(LogicalPlan::Projection(projection));
    }
    Projection::try_new([projection.expr, added].concat(), projection.input).map(LogicalPlan::Projection)
}

fn read_in_branches(Union { inputs, schema }: Union, wanted: &[Subfield]) -> Result<LogicalPlan> {
    // Each branch takes the union's names, and so do the subfields.
    let extend = |branch: Arc<LogicalPlan>| {
        let renamed = schema.columns().into_iter().zip(branch.schema().columns().into_iter().map(Expr::Column));
        with_columns_for(build::project(unshare(branch), Vec::new(), renamed.collect())?, wanted)
    };
    build::union(inputs.into_iter().map(extend).try_collect()?)
}

/// Leaves the scan as it is unless it reads a table of files.
fn read_in_scan(scan: TableScan, wanted: &[Subfield]) -> Result<LogicalPlan> {
    let paths = wanted.iter().map(|it| (it.column.name.as_str(), it.path.as_slice())).collect_vec();
    let is_whole = scan.projection.is_none() && scan.filters.is_empty() && scan.fetch.or(scan.skip).is_none();
    let table = source_as_provider(&scan.source).ok().filter(|_| is_whole);
    let Some(table) = table.and_then(|table| with_subfields(&*table, &paths)) else {
        return Ok(LogicalPlan::TableScan(scan));
    };
    let columns = scan.projected_schema.columns();
    let plan = LogicalPlanBuilder::scan(scan.table_name, provider_as_source(table), None)?.build()?;
    let mut definitions = Vec::new();
    for (subfield, stored @ (_, field)) in wanted.iter().zip(plan.schema().iter().skip(columns.len())) {
        definitions.push((subfield.name(), import(Expr::Column(stored.into()), field.data_type())?.expr));
    }
    build::project(plan, columns, definitions)
}
