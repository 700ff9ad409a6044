//! Decides which shared subplans are copied to their mentions, and optimizes the others one by one.

use std::collections::HashMap;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, internal_datafusion_err};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, TableScan};
use holdfast_functions::error::not_supported;
use holdfast_protocol::Optimization;

use super::barrier::{fails_on_hidden_rows, may_cross};
use super::demand::Demand;
use super::late_filter::picking_columns;
use super::{SharedTable, mention_as, scan};
use crate::optimize::{Estimate, prune_columns};
use crate::plan::subquery::expand_marks;
use crate::plan::{ColumnIds, build};

/// A larger subplan is materialized rather than copied. CTEs that each name the last twice would otherwise grow
/// exponentially.
const MAX_COPIED_OPERATORS: usize = 200;

/// A query: its plan, and the subplans that it materializes.
#[derive(Clone)]
pub struct Plans {
    pub root: LogicalPlan,
    /// Each reads only those before it.
    pub shared: Vec<SharedPlan>,
    pub(super) ids: ColumnIds,
}

/// Lets a rewrite of an optimized plan read some of its rows more than once.
pub struct Materializer<'a> {
    pub ids: &'a mut ColumnIds,
    shared: &'a mut Vec<SharedPlan>,
}

impl Materializer<'_> {
    /// The same rows and columns, computed once however often the result is used.
    pub fn materialize(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        Ok(self.add(plan, None)?.1)
    }

    /// The same as `operator`, which has one input. `spread` gets it, and gives a plan that makes its rows at any skew with
    /// `cost` times the work. The planner takes that one if it measures a hot key.
    pub fn with_skew_plan(
        &mut self,
        operator: LogicalPlan,
        cost: u8,
        spread: impl FnOnce(LogicalPlan, &mut Self) -> Result<LogicalPlan>,
    ) -> Result<LogicalPlan> {
        let (input, rows) = self.add(operator.inputs()[0].clone(), None)?;
        let operator = operator.map_children(|_| Ok(Transformed::yes(rows.clone())))?.data.recompute_schema()?;
        let (usual, mention) = self.add(operator.clone(), None)?;
        let spread = spread(operator, self)?;
        self.add(spread, Some(Substitute { usual, input, cost }))?;
        Ok(mention)
    }

    /// Gives the new subplan's id, and a mention of it.
    fn add(&mut self, plan: LogicalPlan, substitute: Option<Substitute>) -> Result<(u32, LogicalPlan)> {
        let (names, plan) = (plan.schema().columns(), prune_columns(plan)?);
        let table = SharedTable::new(plan.clone(), self.ids)?;
        table.estimate.get_or_init(|| Estimate::of(&plan));
        let (id, scan) = (table.id, scan(table, self.ids)?);
        self.shared.push(SharedPlan { substitute, ..SharedPlan::new(id, plan, scan.clone()) });
        Ok((id, mention_as(&scan, names)?))
    }

    /// The same rows for every reader.
    pub fn for_rereading(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let has_join = plan.exists(|node| Ok(matches!(node, LogicalPlan::Join(_))))?;
        match is_cheap_to_repeat(&plan) && (!has_join || Optimization::RepeatedJoin.fires()) {
            true => Ok(plan),
            false => self.materialize(plan),
        }
    }
}

/// Whether it only scans and looks rows up in small tables. It then gives the same rows each time, with just the columns that
/// each reader wants.
fn is_cheap_to_repeat(plan: &LogicalPlan) -> bool {
    let is_fixed = |expr: &Expr| {
        !expr.is_volatile() && expr.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_)))).is_ok_and(|has| !has)
    };
    plan.expressions().iter().all(is_fixed)
        && match plan {
            LogicalPlan::TableScan(scan) => scan.fetch.is_none(),
            LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => is_cheap_to_repeat(plan.inputs()[0]),
            LogicalPlan::Join(join) => is_lookup(join) && plan.inputs().into_iter().all(is_cheap_to_repeat),
            _ => false,
        }
}

/// Whether the join's table is small, and it keeps so many rows that to store them would cost more than to find them again.
fn is_lookup(join: &Join) -> bool {
    const MOST_TABLE_BYTES: f64 = (16 << 20) as f64;
    const LEAST_KEPT_SHARE: f64 = 0.15;
    let (table, probing) = (Estimate::of(&join.left), Estimate::of(&join.right));
    !join.on.is_empty()
        && table.unfiltered_rows * table.row_bytes() <= MOST_TABLE_BYTES
        && table.unfiltered_rows <= LEAST_KEPT_SHARE * probing.unfiltered_rows
        && Estimate::join(join, &table, &probing).rows >= LEAST_KEPT_SHARE * probing.unfiltered_rows
}

#[derive(Clone)]
pub struct SharedPlan {
    pub id: u32,
    pub plan: LogicalPlan,
    /// For each of the plan's columns, its position among those that mentions know.
    pub columns: Vec<usize>,
    /// Of a barrier that not even comparisons and keys may cross.
    pub is_sealed: bool,
    /// Present if it is a skew plan, which nothing mentions.
    pub substitute: Option<Substitute>,
    /// Of a barrier: the stored columns by which it picks its rows.
    pub(super) picking_columns: Vec<Column>,
    /// One of its mentions.
    pub(super) scan: LogicalPlan,
}

/// What a skew plan may replace. See `Materializer::with_skew_plan`.
#[derive(Clone, Copy)]
pub struct Substitute {
    /// The id of the subplan that has the same rows.
    pub usual: u32,
    /// The id of the subplan that both read.
    pub input: u32,
    pub cost: u8,
}

impl SharedPlan {
    pub(super) fn new(id: u32, plan: LogicalPlan, scan: LogicalPlan) -> Self {
        let columns = (0..plan.schema().fields().len()).collect();
        Self { id, plan, columns, is_sealed: false, substitute: None, picking_columns: Vec::new(), scan }
    }

    pub fn is_barrier(&self) -> bool {
        SharedTable::of(&self.scan).is_some_and(|table| table.is_barrier)
    }

    pub fn is_scalar_subquery(&self) -> bool {
        SharedTable::of(&self.scan).is_some_and(|table| table.is_in_expression)
    }
}

/// Turns a bound query into plans of DataFusion's own operators.
pub fn finish(plan: LogicalPlan, mut ids: ColumnIds) -> Result<Plans> {
    let mut finisher = Finisher::default();
    let root = finisher.expand(plan, &mut ids)?;
    let root = finisher.resolve(root)?;
    Ok(Plans { root, shared: finisher.materialized, ids })
}

#[derive(Default)]
struct Finisher {
    mentions: HashMap<u32, usize>,
    /// Subplans that are yet to be resolved.
    expanded: HashMap<u32, LogicalPlan>,
    copied: HashMap<u32, LogicalPlan>,
    materialized: Vec<SharedPlan>,
}

impl Finisher {
    /// Comes first, because `NOT IN` makes new mentions.
    fn expand(&mut self, plan: LogicalPlan, ids: &mut ColumnIds) -> Result<LogicalPlan> {
        let plan = expand_marks(plan, ids)?;
        for_each_mention(&plan, |table, _| {
            let mentions = self.mentions.entry(table.id).or_default();
            *mentions += 1;
            if *mentions == 1 {
                let body = self.expand(table.plan.clone(), ids)?;
                self.expanded.insert(table.id, body);
            }
            Ok(())
        })?;
        Ok(plan)
    }

    fn resolve(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if self.mentions.is_empty() {
            return Ok(plan);
        }
        let resolve_mention = |node: LogicalPlan| {
            let Some(table) = SharedTable::of(&node) else { return Ok(Transformed::no(node)) };
            if let Some(body) = self.expanded.remove(&table.id) {
                let (id, plan) = (table.id, self.resolve(body)?);
                if self.is_copied(table)? {
                    self.copied.insert(id, plan);
                } else {
                    self.materialized.push(SharedPlan::new(id, plan, node.clone()));
                }
            }
            let Some(body) = self.copied.get(&table.id) else { return Ok(Transformed::no(node)) };
            let renamed =
                node.schema().columns().into_iter().zip(body.schema().columns().into_iter().map(Expr::Column));
            build::project(body.clone(), Vec::new(), renamed.collect()).map(Transformed::yes)
        };
        plan.transform_up_with_subqueries(resolve_mention).data()
    }

    fn is_copied(&self, table: &SharedTable) -> Result<bool> {
        if table.is_barrier {
            return Ok(false);
        }
        let is_read_once = self.mentions[&table.id] == 1 && !table.is_in_expression;
        let may_be_copied = is_read_once || (table.is_repeatable && table.operators <= MAX_COPIED_OPERATORS);
        if table.reads_work_table && !may_be_copied {
            return Err(not_supported(
                "reading a recursion's own rows twice, through a subquery that is not repeatable,",
            ));
        }
        Ok(may_be_copied && (is_read_once || table.reads_work_table || !table.is_summary))
    }
}

impl Plans {
    pub fn iter(&self) -> impl Iterator<Item = &LogicalPlan> {
        self.shared.iter().map(|shared| &shared.plan).chain([&self.root])
    }

    /// Optimizes each plan after those that it reads, whose sizes it needs. Then each loses the columns and rows
    /// that none of its readers wants.
    pub fn optimize(self, optimize: impl Fn(LogicalPlan) -> Result<LogicalPlan>) -> Result<Self> {
        let mut optimized = Vec::new();
        for shared in self.shared {
            let plan = optimize(shared.plan.clone())?;
            let table = SharedTable::of(&shared.scan).ok_or_else(|| internal_datafusion_err!("a mention is lost"))?;
            table
                .estimate
                .get_or_init(|| if table.is_sealed { Estimate::by_size_alone(&plan) } else { Estimate::of(&plan) });
            optimized.push((shared, plan));
        }
        let root = optimize(self.root)?;
        let mut wanted = HashMap::new();
        note_wanted(&root, &mut wanted)?;
        let (mut kept, mut crossed) = (Vec::new(), HashMap::new());
        for (shared, plan) in optimized.into_iter().rev() {
            let Some(mut demand) = wanted.remove(&shared.id) else { continue };
            let is_sealed = SharedTable::of(&shared.scan)
                .is_some_and(|table| table.is_barrier && (table.is_sealed || fails_on_hidden_rows(&plan)));
            if shared.is_barrier() {
                demand.retain(|position, condition| !is_sealed && may_cross(condition, &plan, position));
                crossed.insert(shared.id, demand.of_sole_reader());
            }
            let picking_columns = if shared.is_barrier() { picking_columns(&plan) } else { Vec::new() };
            let plan = match demand.condition(&shared.plan.schema().columns())? {
                None => plan,
                condition => optimize(build::filter(shared.plan, condition)?)?,
            };
            let (all, columns) = (plan.schema().columns(), demand.columns);
            let plan = build::project(plan, columns.iter().map(|at| all[*at].clone()).collect(), Vec::new())?;
            let plan = if columns.len() < all.len() { prune_columns(plan)? } else { plan };
            note_wanted(&plan, &mut wanted)?;
            kept.push(SharedPlan {
                plan,
                columns: columns.into_iter().collect(),
                is_sealed,
                picking_columns,
                ..shared
            });
        }
        kept.reverse();
        let plans = Self { root, shared: kept, ids: self.ids };
        if crossed.values().all(Vec::is_empty) {
            return Ok(plans);
        }
        plans.rewrite(|plan, _| without_crossed(plan, &crossed))
    }

    /// For a rewrite that may materialize parts of the plan that it is given.
    pub fn rewrite(self, rewrite: impl Fn(LogicalPlan, &mut Materializer) -> Result<LogicalPlan>) -> Result<Self> {
        let (mut ids, mut shared) = (self.ids, Vec::new());
        for old in self.shared {
            let plan = rewrite(old.plan, &mut Materializer { ids: &mut ids, shared: &mut shared })?;
            shared.push(SharedPlan { plan, ..old });
        }
        let root = rewrite(self.root, &mut Materializer { ids: &mut ids, shared: &mut shared })?;
        Ok(Self { root, shared, ids })
    }
}

/// Leaves out the conditions that the barriers with these ids have applied. The constant of a sliding window would
/// otherwise be in the key of each partial result above.
fn without_crossed(plan: LogicalPlan, crossed: &HashMap<u32, Vec<Expr>>) -> Result<LogicalPlan> {
    let rewrite = |node: LogicalPlan| {
        let LogicalPlan::Filter(filter) = &node else { return Ok(Transformed::no(node)) };
        let Some(applied) = SharedTable::of(&filter.input).and_then(|table| crossed.get(&table.id)) else {
            return Ok(Transformed::no(node));
        };
        build::filter_but(filter.input.as_ref().clone(), &filter.predicate, applied).map(Transformed::yes)
    };
    plan.transform_up_with_subqueries(rewrite).data()
}

fn note_wanted(plan: &LogicalPlan, wanted: &mut HashMap<u32, Demand>) -> Result<()> {
    for_each_mention(plan, |table, scan| wanted.entry(table.id).or_default().add(scan))
}

pub(super) fn for_each_mention(
    plan: &LogicalPlan,
    mut visit: impl FnMut(&SharedTable, &TableScan) -> Result<()>,
) -> Result<()> {
    let visit = |node: &LogicalPlan| {
        if let (LogicalPlan::TableScan(scan), Some(table)) = (node, SharedTable::of(node)) {
            visit(table, scan)?;
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(visit).map(drop)
}
