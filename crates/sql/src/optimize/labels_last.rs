//! Late materialization for a grouping by the labels of a small table, where the groups are very many.
//!
//! Each group would carry its texts through a shuffle and two hash tables. So the small table first numbers its distinct
//! labels, the rows are grouped by that number, and the groups get their labels by a join:
//!
//! ```text
//! Aggregate by title, brand, day        Join on number
//!   Join on product_id                    Aggregate by number, title, brand; numbered
//!     products                     =>     Aggregate by number, day
//!     sales                                 Join on product_id
//!                                             numbered: products, with dense_rank() by title and brand
//!                                             sales
//! ```
//!
//! The join's key would not do for the number, since two products may share their labels, or one key have two rows. Nor can the
//! table be one that an outer join pads with NULLs: such a row would not meet a product whose labels are all NULL.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, NullEquality, Result};
use datafusion::functions_window::rank::dense_rank_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Join, JoinConstraint, JoinType, LogicalPlan, Projection, WindowFrame, cast,
};
use holdfast_functions::failure::is_infallible;
use holdfast_protocol::Optimization;
use itertools::Itertools;

use super::{Capacity, Estimate, large_windows};
use crate::plan::{Materializer, build, reads_work_table};

/// The rewrite takes three more stages, which fewer groups or narrower labels do not pay for.
const LEAST_GROUPS: f64 = 1e6;
const LEAST_LABEL_BYTES: f64 = 64.;
/// One task sorts the table, so it must be small beside the groups that each task has.
const LEAST_GROUPS_PER_ROW: f64 = 16.;
const MOST_TABLE_ROWS: f64 = 1e6;

/// One of the grouping's keys by its position, as an expression over some operator's rows.
type Label = (usize, Expr);

/// Gives `None` if the grouping has no such labels, or that would not pay.
pub fn rewrite(aggregate: &Aggregate, with: &mut Materializer, capacity: Capacity) -> Result<Option<LogicalPlan>> {
    let is_text = |(_, key): &Label| key.get_type(aggregate.input.schema()).is_ok_and(|it| it == DataType::Utf8View);
    let labels = aggregate.group_expr.iter().map(|key| key.clone().unalias()).enumerate().filter(is_text).collect_vec();
    let has_sets = aggregate.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_)));
    if labels.is_empty() || has_sets || reads_work_table(&aggregate.input) || !Optimization::LabelsLast.is_enabled() {
        return Ok(None);
    }
    let (groups, group_bytes) = sure_groups(aggregate);
    if groups < LEAST_GROUPS {
        return Ok(None);
    }
    let groups_per_row = LEAST_GROUPS_PER_ROW.max(capacity.tasks(groups * group_bytes));
    let (most_rows, number) = (MOST_TABLE_ROWS.min(groups / groups_per_row), with.ids.fresh("label"));
    let mut search = Search { with, most_rows, number: number.clone(), table: None };
    let (Some(rows), Some(Table { rows: table, labels })) = (search.numbered(&aggregate.input, labels)?, search.table)
    else {
        return Ok(None);
    };
    Optimization::LabelsLast.record(1);

    let (names, is_label) = (aggregate.schema.columns(), |at: usize| labels.iter().any(|(own, _)| *own == at));
    let others = aggregate.group_expr.iter().enumerate().filter(|(at, _)| !is_label(*at)).map(|(_, key)| key.clone());
    let keys = std::iter::once(number.clone().into()).chain(others).collect();
    let grouped = LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(rows), keys, aggregate.aggr_expr.clone())?);

    let own_number = with.ids.fresh("label");
    let once_each = labels.iter().map(|(_, label)| label.clone()).chain([number.clone()]).collect();
    let renamed = labels.iter().map(|(at, label)| (names[*at].clone(), label.clone().into()));
    let renamed = renamed.chain([(own_number.clone(), number.clone().into())]).collect();
    let table = build::project(build::aggregate(table, once_each, Vec::new())?, Vec::new(), renamed)?;

    let (on, nulls) = (vec![(own_number.into(), number.into())], NullEquality::NullEqualsNothing);
    let join =
        Join::try_new(table.into(), grouped.into(), on, None, JoinType::Inner, JoinConstraint::On, nulls, false)?;
    build::project(LogicalPlan::Join(join), names, Vec::new()).map(Some)
}

/// A low estimate of the groups, and the bytes of each. It takes one table's keys to follow from the finest of them, as a
/// product's category does from its brand.
fn sure_groups(aggregate: &Aggregate) -> (f64, f64) {
    let groups = Estimate::of(&LogicalPlan::Aggregate(aggregate.clone()));
    let by_table = groups.columns[..aggregate.group_expr.len()].iter().into_group_map_by(|key| key.source_rows);
    let finest = by_table.values().map(|keys| keys.iter().map(|key| key.distinct).fold(1., f64::max));
    (finest.sorted_by(f64::total_cmp).product::<f64>().min(groups.rows), groups.row_bytes())
}

/// The bytes of the columns that the labels are computed from.
fn most_bytes(plan: &LogicalPlan, labels: Vec<Expr>) -> Result<f64> {
    if let LogicalPlan::Projection(projection) = plan {
        let labels = labels.into_iter().map(|label| defined_by(projection, label)).try_collect()?;
        return most_bytes(&projection.input, labels);
    }
    let (estimate, columns) = (Estimate::of(plan), labels.iter().flat_map(Expr::column_refs).sorted().dedup());
    Ok(columns.map(|column| estimate.values(&column.clone().into(), plan.schema()).bytes).sum())
}

/// The same expression over the projection's input.
fn defined_by(projection: &Projection, expr: Expr) -> Result<Expr> {
    let define = |part: Expr| {
        let at = part.try_as_col().and_then(|column| projection.schema.maybe_index_of_column(column));
        Ok(at.map_or(Transformed::no(part), |at| Transformed::yes(projection.expr[at].clone().unalias())))
    };
    expr.transform_up(define).data()
}

/// The small table with its numbers, and the column that it has for each label.
struct Table {
    rows: LogicalPlan,
    labels: Vec<(usize, Column)>,
}

/// Looks beneath the grouping for the side of a join that has wide labels and few rows.
struct Search<'a, 'b> {
    with: &'a mut Materializer<'b>,
    most_rows: f64,
    number: Column,
    table: Option<Table>,
}

impl Search<'_, '_> {
    /// The plan with one more column, which numbers some of the `labels`.
    fn numbered(&mut self, plan: &LogicalPlan, labels: Vec<Label>) -> Result<Option<LogicalPlan>> {
        match plan {
            _ if labels.is_empty() => Ok(None),
            LogicalPlan::Projection(projection) => {
                let defined = |(at, label): Label| defined_by(projection, label).map(|label| (at, label));
                let labels = labels.into_iter().map(defined).try_collect()?;
                let Some(input) = self.numbered(&projection.input, labels)? else { return Ok(None) };
                let exprs = projection.expr.iter().cloned().chain([self.number.clone().into()]).collect();
                Ok(Some(LogicalPlan::Projection(Projection::try_new(exprs, Arc::new(input))?)))
            }
            LogicalPlan::Filter(filter) => {
                let input = self.numbered(&filter.input, labels)?;
                input.map(|input| build::filter(input, Some(filter.predicate.clone()))).transpose()
            }
            LogicalPlan::Join(join) => self.numbered_join(join, &labels),
            _ => Ok(None),
        }
    }

    fn numbered_join(&mut self, join: &Join, labels: &[Label]) -> Result<Option<LogicalPlan>> {
        let unpadded: &[usize] = match join.join_type {
            JoinType::Inner => &[0, 1],
            JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti => &[0],
            JoinType::Right | JoinType::RightSemi | JoinType::RightAnti => &[1],
            _ => &[],
        };
        for &side in unpadded {
            let mut join = join.clone();
            let input = if side == 0 { &mut join.left } else { &mut join.right };
            // A label is computed for the rows that the join drops too.
            let is_own = |(_, label): &&Label| {
                label.any_column_refs()
                    && label.column_refs().iter().all(|column| input.schema().has_column(column))
                    && is_infallible(label)
                    && !label.is_volatile()
                    && !label.contains_scalar_subquery()
            };
            let own = labels.iter().filter(is_own).cloned().collect_vec();
            if most_bytes(input, own.iter().map(|(_, label)| label.clone()).collect())? < LEAST_LABEL_BYTES {
                continue;
            }
            let estimate = Estimate::of(input);
            let numbered = match estimate.rows <= self.most_rows && estimate.unfiltered_rows <= MOST_TABLE_ROWS {
                true => Some(self.number_table(input, own)?),
                false => self.numbered(input, own)?,
            };
            if let Some(numbered) = numbered {
                *input = Arc::new(numbered);
                return LogicalPlan::Join(join).recompute_schema().map(Some);
            }
        }
        Ok(None)
    }

    fn number_table(&mut self, table: &LogicalPlan, labels: Vec<Label>) -> Result<LogicalPlan> {
        let names = labels.iter().map(|(at, _)| (*at, self.with.ids.fresh("label"))).collect_vec();
        let defined = names.iter().zip(labels).map(|((_, name), (_, label))| (name.clone(), label)).collect();
        let order = names.iter().map(|(_, name)| Expr::from(name.clone()).sort(true, false)).collect_vec();
        let (rank, mut ranking) = (self.with.ids.fresh("rank"), WindowFunction::new(dense_rank_udwf(), Vec::new()));
        ranking.params.window_frame = WindowFrame::new(Some(false));
        let ranked = build::extend(table.clone(), defined)?;
        let kept = ranked.schema().columns();
        let ranked = large_windows::window(ranked, &[], &order, vec![(rank.clone(), ranking)])?;
        let number = vec![(self.number.clone(), cast(rank.into(), DataType::Int64))];
        let rows = self.with.materialize(build::project(ranked, kept, number)?)?;
        self.table = Some(Table { rows: rows.clone(), labels: names });
        build::project(rows, [table.schema().columns(), vec![self.number.clone()]].concat(), Vec::new())
    }
}
