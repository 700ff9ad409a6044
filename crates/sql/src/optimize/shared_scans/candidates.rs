//! Finds the aggregates that can share a scan without a change of their results or their errors.

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::expr_rewriter::unnormalize_cols;
use datafusion::logical_expr::{
    BinaryExpr, Expr, FetchType, JoinType, LogicalPlan, Operator, Projection, SkipType, TableScan,
};
use holdfast_functions::failure::is_infallible;
use holdfast_functions::ops::is_trivial;

use crate::optimize::ExactExpr;
use crate::plan::Plans;

/// One task scans a smaller table several times in less time than the stage of a shared scan takes.
const LEAST_ROWS: usize = 100_000;

/// An aggregate without keys over the scan of a table.
pub struct Candidate {
    pub node: LogicalPlan,
    pub scan: TableScan,
    pub table: Arc<dyn TableProvider>,
    /// The scan's conditions. These and `calls` are over the table's columns, without a qualifier.
    pub conditions: Vec<Expr>,
    pub calls: Vec<Expr>,
}

pub fn find(plans: &Plans) -> Result<Vec<Candidate>> {
    let mut found = Vec::new();
    for shared in &plans.shared {
        visit(&shared.plan, shared.is_scalar_subquery(), &mut found)?;
    }
    visit(&plans.root, true, &mut found)?;
    Ok(found)
}

/// `is_always_read` says that the query computes `node` to its end, whatever the data.
fn visit(node: &LogicalPlan, is_always_read: bool, found: &mut Vec<Candidate>) -> Result<()> {
    if let Some(candidate) = Candidate::of(node, is_always_read) {
        if found.iter().all(|other| other.node != *node) {
            found.push(candidate);
        }
        return Ok(());
    }
    // A scalar subquery is computed before the operator that has it starts, whether or not a row asks for it.
    node.apply_subqueries(|subquery| visit(subquery, true, found).map(|()| TreeNodeRecursion::Continue))?;
    let is_always_read = is_always_read && reads_all_input(node);
    node.inputs().into_iter().try_for_each(|input| visit(input, is_always_read, found))
}

/// A limit may stop before the later inputs of a union, and a join with an empty side may never start the other.
fn reads_all_input(node: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    match node {
        Subquery(_) | Projection(_) | Filter(_) | Aggregate(_) | Sort(_) | Window(_) | Union(_) => true,
        Limit(_) | Join(_) => node.inputs().into_iter().all(has_one_row),
        _ => false,
    }
}

fn has_one_row(node: &LogicalPlan) -> bool {
    match node {
        LogicalPlan::Projection(projection) => has_one_row(&projection.input),
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        LogicalPlan::Limit(limit) => {
            let keeps_first = matches!(
                (limit.get_skip_type(), limit.get_fetch_type()),
                (Ok(SkipType::Literal(0)), Ok(FetchType::Literal(None | Some(1..))))
            );
            keeps_first && has_one_row(&limit.input)
        }
        LogicalPlan::Join(join) => {
            let is_product = join.join_type == JoinType::Inner && join.on.is_empty() && join.filter.is_none();
            is_product && has_one_row(&join.left) && has_one_row(&join.right)
        }
        _ => false,
    }
}

impl Candidate {
    fn of(node: &LogicalPlan, is_always_read: bool) -> Option<Self> {
        let LogicalPlan::Aggregate(aggregate) = node else { return None };
        if !aggregate.group_expr.is_empty() {
            return None;
        }
        let mut calls = Vec::from_iter(aggregate.aggr_expr.iter().map(|call| call.clone().unalias_nested().data));
        let mut input = aggregate.input.as_ref();
        while let LogicalPlan::Projection(projection) = input {
            (calls, input) = (inline(calls, projection)?, &projection.input);
        }
        let LogicalPlan::TableScan(scan @ TableScan { fetch: None, skip: None, .. }) = input else { return None };
        // Only tables of files have statistics, and they apply their conditions exactly.
        let table = source_as_provider(&scan.source).ok()?;
        let is_safe = *table.statistics()?.num_rows.get_value()? >= LEAST_ROWS
            && scan.filters.iter().all(is_infallible)
            && calls.iter().all(|call| can_move(call, is_always_read));
        let (conditions, calls) = (unnormalize_cols(scan.filters.clone()), unnormalize_cols(calls));
        is_safe.then(|| Self { node: node.clone(), scan: scan.clone(), table, conditions, calls })
    }

    pub fn has_condition(&self, condition: &Expr) -> bool {
        let is_same = |own: &Expr| own == condition && ExactExpr::of(own.clone()) == ExactExpr::of(condition.clone());
        self.conditions.iter().any(is_same)
    }

    pub fn has_conditions_of(&self, other: &Self) -> bool {
        other.conditions.iter().all(|it| self.has_condition(it))
            && self.conditions.iter().all(|it| other.has_condition(it))
    }
}

/// A `FILTER` keeps the call's arguments from other rows than its own. So it can raise a new error only if the query
/// might not have computed it at all. `DISTINCT` and ordered calls have plans of their own.
fn can_move(expr: &Expr, is_always_read: bool) -> bool {
    let Expr::AggregateFunction(call) = expr else { return false };
    let never_fails = matches!(call.func.name(), "count" | "min" | "max") && call.params.args.iter().all(is_infallible);
    (is_always_read || never_fails)
        && call.params.filter.as_deref().is_none_or(is_infallible)
        && !call.params.distinct
        && call.params.order_by.is_empty()
        && !expr.is_volatile()
        && !expr.contains_scalar_subquery()
}

/// The calls over the projection's input. `None` if they would then compute one of its columns twice.
fn inline(calls: Vec<Expr>, projection: &Projection) -> Option<Vec<Expr>> {
    let definitions = Vec::from_iter(projection.expr.iter().map(|expr| expr.clone().unalias()));
    let mut uses = vec![0; definitions.len()];
    let mut define = |part: Expr| {
        let position = part.try_as_col().and_then(|column| projection.schema.maybe_index_of_column(column));
        let Some(position) = position else { return Ok(Transformed::no(part)) };
        uses[position] += 1;
        Ok(Transformed::yes(definitions[position].clone()))
    };
    let calls = calls.into_iter().map(|call| call.transform_up(&mut define).data().ok()).collect::<Option<_>>()?;
    definitions.iter().zip(uses).all(|(definition, uses)| uses <= 1 || is_trivial(definition)).then_some(calls)
}

/// Whether the condition asks for certain values.
pub fn is_lookup(condition: &Expr) -> bool {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => is_lookup(left) && is_lookup(right),
        Expr::BinaryExpr(comparison) => comparison.op == Operator::Eq,
        Expr::InList(list) => !list.negated,
        _ => false,
    }
}
