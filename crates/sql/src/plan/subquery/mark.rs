//! `EXISTS`, `IN` and `ANY`: a join that adds one boolean column, the *mark*, to each left row.
//!
//! It stays an operator of our own until the query is bound, when it is known how each mark is used. One that only a
//! filter tests becomes a semi or an anti join, which can be moved among other joins and gives runtime filters.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Metadata};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{
    Column, DFSchema, DFSchemaRef, ExprSchema, Result, ScalarValue, TableReference, internal_err,
};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Expr, Extension, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, SubqueryAlias, UserDefinedLogicalNodeCore,
    lit, when,
};

use super::exact::group_exactly;
use super::pull_up::columns_in;
use super::single_row::aggregate_call;
use super::three_valued::{Probe, Probes, Unknowns, probes};
use super::uncorrelated_scalar;
use crate::plan::shared::reads_work_table;
use crate::plan::{ColumnIds, build};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MarkJoin {
    pub left: LogicalPlan,
    pub right: LogicalPlan,
    /// Says which right rows a left row is tested against.
    pub condition: Option<Expr>,
    /// The mark is the `OR` of this over those rows. Without it, whether there are any.
    pub test: Option<Expr>,
    pub mark: Column,
    schema: DFSchemaRef,
}

impl MarkJoin {
    pub fn plan(
        left: LogicalPlan,
        right: LogicalPlan,
        condition: Option<Expr>,
        test: Option<Expr>,
        mark: Column,
    ) -> Result<LogicalPlan> {
        let field = Field::new(&mark.name, DataType::Boolean, true);
        let schema =
            left.schema().join(&DFSchema::from_unqualified_fields(vec![field].into(), Metadata::default())?)?;
        let join = Self { left, right, condition, test, mark, schema: Arc::new(schema) };
        Ok(LogicalPlan::Extension(Extension { node: Arc::new(join) }))
    }

    pub fn of(plan: &LogicalPlan) -> Option<&Self> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }

    /// Keeps only the rows whose mark is `wanted`.
    fn as_filter(&self, wanted: bool, ids: &mut ColumnIds) -> Result<LogicalPlan> {
        let unknowns = if wanted { Unknowns::Ignored } else { Unknowns::ForAntiJoin };
        let Probes { matches, unknowns, .. } = probes(self, unknowns, ids)?;
        let mut plan = self.left.clone();
        for probe in [matches].into_iter().chain(unknowns) {
            plan = match without_join(&probe, ids)? {
                Some(found) => build::filter(plan, Some(if wanted { found } else { !found }))?,
                None => {
                    let kind = if wanted { JoinType::LeftSemi } else { JoinType::LeftAnti };
                    build::join(plan, probe.rows, kind, probe.condition)?
                }
            };
        }
        build::extend(plan, vec![(self.mark.clone(), lit(wanted))])
    }

    fn as_column(&self, ids: &mut ColumnIds) -> Result<LogicalPlan> {
        let Probes { matches, unknowns, unknown_if } = probes(self, Unknowns::ForColumn, ids)?;
        let (mut plan, mut mark) = marked(self.left.clone(), matches, ids)?;
        let mut is_unknown = Vec::from_iter(unknown_if);
        for probe in unknowns {
            let found;
            (plan, found) = marked(plan, probe, ids)?;
            is_unknown.push(found);
        }
        if let Some(is_unknown) = is_unknown.into_iter().reduce(Expr::or) {
            mark = when(mark, lit(true)).when(is_unknown, lit(ScalarValue::Boolean(None))).otherwise(lit(false))?;
        }
        build::project(plan, self.left.schema().columns(), vec![(self.mark.clone(), mark)])
    }
}

/// Where the condition looks at no right row, it only matters whether there is one.
fn without_join(probe: &Probe, ids: &mut ColumnIds) -> Result<Option<Expr>> {
    let of_right = probe.rows.schema().columns();
    if columns_in(&probe.condition).iter().any(|column| of_right.contains(column)) || reads_work_table(&probe.rows) {
        return Ok(None);
    }
    let first = LogicalPlanBuilder::new(probe.rows.clone()).limit(0, Some(1))?.build()?;
    let count = build::named(aggregate_call("count", lit(1_i64))?, ids.fresh("rows"));
    let has_rows = uncorrelated_scalar(build::aggregate(first, Vec::new(), vec![count])?, ids)?.gt(lit(0_i64));
    Ok(conjunction(probe.condition.clone().map(Expr::is_true).into_iter().chain([has_rows])))
}

/// The plan with more columns, and an expression over them for whether the probe finds a row.
fn marked(left: LogicalPlan, probe: Probe, ids: &mut ColumnIds) -> Result<(LogicalPlan, Expr)> {
    if let Some(found) = without_join(&probe, ids)? {
        return Ok((left, found));
    }
    let probe = without_copies(probe, ids)?;
    // DataFusion calls every mark `mark`, and qualifies it as the right side's columns are.
    let alias = TableReference::bare(ids.fresh_name("subquery"));
    let old = probe.rows.schema().columns();
    let new: Vec<Column> = old.iter().map(|column| ids.fresh(&column.name)).collect();
    let renamed = new.iter().cloned().zip(old.iter().cloned().map(Expr::Column)).collect();
    let rows = SubqueryAlias::try_new(Arc::new(build::project(probe.rows, Vec::new(), renamed)?), alias.clone())?;
    let rename = |part: Expr| {
        Ok(match old.iter().position(|column| part.try_as_col() == Some(column)) {
            Some(at) => Transformed::yes(Expr::Column(Column::new(Some(alias.clone()), &new[at].name))),
            None => Transformed::no(part),
        })
    };
    let condition = probe.condition.map(|condition| condition.transform_up(rename).data()).transpose()?;
    let (kept, found) = (left.schema().columns(), ids.fresh("found"));
    let joined = build::join(left, LogicalPlan::SubqueryAlias(rows), JoinType::LeftMark, condition)?;
    let mark = Expr::Column(Column::new(Some(alias), "mark"));
    Ok((build::project(joined, kept, vec![(found.clone(), mark)])?, Expr::Column(found)))
}

/// A mark join visits every pair of rows that match, so a key that is hot on both sides would cost its square.
fn without_copies(Probe { rows, condition }: Probe, ids: &mut ColumnIds) -> Result<Probe> {
    let is_equality = |conjunct: &Expr| matches!(conjunct, Expr::BinaryExpr(test) if test.op == Operator::Eq);
    let is_flat = |key: &Column| rows.schema().data_type(key).is_ok_and(|it| !it.is_nested());
    let keys: Vec<_> = columns_in(&condition).into_iter().filter(|key| rows.schema().has_column(key)).collect();
    let suits =
        !keys.is_empty() && keys.iter().all(is_flat) && condition.iter().flat_map(split_conjunction).all(is_equality);
    Ok(Probe { rows: if suits { group_exactly(rows, keys, Vec::new(), ids)? } else { rows }, condition })
}

/// Replaces every [`MarkJoin`] by DataFusion's joins.
pub fn expand_marks(plan: LogicalPlan, ids: &mut ColumnIds) -> Result<LogicalPlan> {
    let expand = |node: LogicalPlan| match (&node, MarkJoin::of(&node)) {
        (_, Some(join)) => join.as_column(ids).map(Transformed::yes),
        (LogicalPlan::Filter(filter), _) => {
            let (mut input, mut staying) = (filter.input.as_ref().clone(), Vec::new());
            let conjuncts = split_conjunction(&filter.predicate);
            for &conjunct in &conjuncts {
                match as_test_of_mark(conjunct).map(|(mark, wanted)| filter_by(&input, mark, wanted, ids)) {
                    Some(Ok(Some(filtered))) => input = filtered,
                    Some(Err(error)) => return Err(error),
                    _ => staying.push(conjunct.clone()),
                }
            }
            if staying.len() == conjuncts.len() {
                return Ok(Transformed::no(node));
            }
            // Under a node of its own, since what this step returns is not itself looked at again.
            build::filter(input, Some(conjunction(staying).unwrap_or(lit(true)))).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(node)),
    };
    plan.transform_down_with_subqueries(expand).data()
}

fn as_test_of_mark(conjunct: &Expr) -> Option<(&Column, bool)> {
    match conjunct {
        Expr::Column(mark) => Some((mark, true)),
        Expr::Not(inner) => as_test_of_mark(inner).map(|(mark, wanted)| (mark, !wanted)),
        _ => None,
    }
}

/// `None` unless the mark comes from a join beneath operators that treat each row alone.
fn filter_by(plan: &LogicalPlan, mark: &Column, wanted: bool, ids: &mut ColumnIds) -> Result<Option<LogicalPlan>> {
    let passes_through = match (plan, MarkJoin::of(plan)) {
        (_, Some(join)) if join.mark == *mark => return join.as_filter(wanted, ids).map(Some),
        (_, Some(_)) | (LogicalPlan::Filter(_), _) => true,
        (LogicalPlan::Projection(projection), _) => projection.expr.iter().any(|expr| expr.try_as_col() == Some(mark)),
        (LogicalPlan::Join(join), _) => {
            matches!(join.join_type, JoinType::Inner | JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti)
        }
        _ => false,
    };
    if !passes_through {
        return Ok(None);
    }
    let first = filter_by(plan.inputs()[0], mark, wanted, ids)?;
    first.map(|first| build::with_first_input(plan.clone(), first)).transpose()
}

impl PartialOrd for MarkJoin {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        (self == other).then_some(Ordering::Equal)
    }
}

impl UserDefinedLogicalNodeCore for MarkJoin {
    fn name(&self) -> &str {
        "MarkJoin"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.left, &self.right]
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        self.condition.iter().chain(&self.test).cloned().collect()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "MarkJoin: {}", self.mark)
    }

    fn with_exprs_and_inputs(&self, exprs: Vec<Expr>, inputs: Vec<LogicalPlan>) -> Result<Self> {
        let Ok([left, right]) = <[LogicalPlan; 2]>::try_from(inputs) else {
            return internal_err!("a join has two inputs");
        };
        let mut exprs = exprs.into_iter();
        let [condition, test] = [&self.condition, &self.test].map(|old| old.as_ref().and_then(|_| exprs.next()));
        Ok(Self { left, right, condition, test, mark: self.mark.clone(), schema: Arc::clone(&self.schema) })
    }
}
