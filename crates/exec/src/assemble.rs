//! Puts a stage's operators together over one task's splits and reads.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, StringArray};
use datafusion::arrow::compute::concat_batches;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::physical_planning_context::{ScalarSubqueryResults, SubqueryIndex};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::filter_pushdown::FilterPushdown;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::work_table::WorkTableExec;
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use holdfast_plan::body::{Action, Assignment, Operator, Port, SplitSource, text_schema};
use holdfast_plan::graph::NodeIndex;
use holdfast_plan::scan::ScanSpec;
use holdfast_plan::split::{Split, Splits};
use holdfast_plan::template::{Exec, Expr, Template};
use holdfast_protocol::{Division, ErrorCode, Generation, Optimization, Piece, QueryError, StageId};
use holdfast_scan::ScanExec;

use super::barrier::BarrierExec;
use super::broadcast::{Broadcast, Charged};
use super::reuse::Reusing;
use super::stand_in::{take_over, take_over_in_any_form, with_inputs, yielding};
use super::subquery_filter::push_into_scan;
use super::union::ConcatExec;
use super::{
    DECODING, Input, TaskCounters, TaskEnv, aggregate, asof_join, band_join, join, leaf, range_partition, recursion,
    runtime_filter, sort, top_n, unnest, window,
};

pub struct Assembler {
    pub context: Arc<TaskContext>,
    pub env: TaskEnv,
    /// The stage and the history of it that each port reads.
    pub producers: HashMap<Port, (StageId, Generation)>,
    pub inputs: HashMap<Port, Arc<dyn Input>>,
    pub assignment: Assignment,
    /// How the task can be cut, and which piece of it this is.
    pub piece: (Division, Piece),
    /// The subqueries that have been evaluated. Each is evaluated once, however many operators use it.
    pub scalars: HashMap<NodeIndex, ScalarValue>,
    /// The left side of each co-located join whose right side is being put together.
    pub held: HashMap<NodeIndex, Arc<Charged<RecordBatch>>>,
    /// The scans that have a head start, until the plan reaches them.
    pub started: HashMap<Port, ScanExec>,
    /// Present while a reusable subplan is being put together.
    pub reusing: Option<Reusing>,
    /// When the query was accepted.
    pub accepted_at_us: i64,
    pub counters: TaskCounters,
}

impl Assembler {
    /// Lets scans fetch while the task waits for its other inputs, and builds filters and tables from them.
    pub fn give_head_starts(&mut self, root: &Operator) {
        let (mut scans, mut awaiting_scalars) = (Vec::new(), Vec::new());
        root.for_each(&mut |operator| {
            if let Action::Scan { splits: SplitSource::List(port), spec } = &operator.action
                && self.assignment.head_starts.contains(port)
                && !self.inputs.is_empty()
            {
                scans.push((*port, spec, operator.node));
            }
            // Such a scan gets its head start once it is known which extents it has to read.
            if let Action::Reuse { reusable, .. } = &operator.action {
                scans.retain(|(.., node)| *node != reusable.scan);
            }
            // A scalar subquery's value may rule out nearly all of the scan beneath it.
            if let (false, [Operator { action: Action::Scan { splits: SplitSource::List(port), .. }, .. }]) =
                (operator.scalars.is_empty(), &operator.inputs[..])
            {
                awaiting_scalars.push(*port);
            }
        });
        scans.retain(|(port, ..)| !awaiting_scalars.contains(port));
        let start = |(port, spec, _)| Some((port, self.scan(port, spec).ok()?.with_head_start()));
        self.started = scans.into_iter().filter_map(start).collect();
    }

    fn scan(&self, port: Port, spec: &ScanSpec) -> Result<ScanExec> {
        self.env.scans.scan(spec, self.listed_splits(port)?, &DECODING)
    }

    async fn scan_of_input(&mut self, scan: &Operator, spec: &ScanSpec) -> Result<Exec> {
        let splits = self.own_splits(scan).await?;
        Ok(Arc::new(self.env.scans.scan(spec, splits, &DECODING)?))
    }

    fn listed_splits(&self, port: Port) -> Result<Vec<Split>> {
        let splits = self.assignment.splits.iter().find(|(own, _)| *own == port);
        let (_, splits) = splits.ok_or_else(|| internal_datafusion_err!("a scan was given no splits"))?;
        Ok(self.share_of(port, splits.clone()))
    }

    /// The splits that this piece of the task has of a scan.
    pub(crate) async fn own_splits(&mut self, scan: &Operator) -> Result<Vec<Split>> {
        if let Action::Scan { splits: SplitSource::List(port), .. } = scan.action {
            return self.listed_splits(port);
        }
        let [read @ Operator { action: Action::Read { port, .. }, .. }] = &scan.inputs[..] else {
            return Err(internal_datafusion_err!("a scan has no input to read its splits from"));
        };
        let splits = Splits::from_rows(&self.collect(read).await?)?;
        Ok(self.share_of(*port, splits))
    }

    /// Those of the port's splits that belong to this piece of the task.
    fn share_of(&self, port: Port, splits: Splits) -> Vec<Split> {
        let (division, piece) = self.piece;
        let is_divided = piece.is_some() && self.assignment.divided_scan == Some(port);
        if is_divided { splits.share(division.units_of(piece), division.units).0 } else { splits.0 }
    }

    /// A plan that is ready to execute.
    pub async fn plan(&mut self, operator: &Operator) -> Result<Exec> {
        let plan = self.operator(operator).await?;
        self.tune(plan, operator)
    }

    pub(crate) fn tune(&self, plan: Exec, operator: &Operator) -> Result<Exec> {
        let mut recursive = false;
        operator.for_each(&mut |part| recursive |= matches!(part.action, Action::Recursive { .. }));
        if recursive {
            // A dynamic filter that one round left behind would be wrong for the next.
            return take_over(
                plan,
                &[asof_join::stand_in, join::stand_in, sort::stand_in, unnest::stand_in, window::stand_in],
            )?
            .transform_up(|operator| Ok(self.finish(operator)))
            .data();
        }
        let plan = plan.transform_up(|operator| Ok(sort::without_large_heap(operator, &self.context))).data()?;
        // Dynamic filters skip some of the rows that a join or a top-k in this same task would drop. That would leave
        // parts of groups, so groupings are taken over first: no filter passes a stand-in.
        let plan = take_over_in_any_form(plan.transform_down(fuse_aggregates).data()?, aggregate::stand_in)?;
        let is_disabled = !Optimization::DynamicFilter.is_enabled();
        let plan = match is_disabled || plan.exists(|operator| Ok(has_unsound_dynamic_filter(operator)))? {
            true => plan,
            false => FilterPushdown::new_post_optimization().optimize(plan, self.context.session_config().options())?,
        };
        let plan = take_over_in_any_form(plan, aggregate::stand_in_without_keys)?;
        let offers = [
            asof_join::stand_in,
            band_join::stand_in,
            join::stand_in,
            sort::stand_in,
            unnest::stand_in,
            window::stand_in,
        ];
        take_over(plan, &offers)?.transform_up(|operator| Ok(self.finish(operator))).data()
    }

    /// Nothing can look through what this puts round an operator, so it comes last.
    fn finish(&self, operator: Exec) -> Transformed<Exec> {
        // Leaves yield, but a join, a sort or a recursion can give batch after batch without asking a leaf for any.
        let yields = operator.children().is_empty() || operator.is::<ProjectionExec>() || operator.is::<FilterExec>();
        let watched = self.counters.profiler().watch(operator);
        Transformed::yes(if yields { watched } else { yielding(watched) })
    }

    /// For inputs that are known to be small.
    pub async fn collect(&mut self, operator: &Operator) -> Result<RecordBatch> {
        let plan = self.plan(operator).await?;
        let batches: Vec<_> = plan.execute(0, Arc::clone(&self.context))?.try_collect().await?;
        Ok(concat_batches(&plan.schema(), &batches)?)
    }

    pub(crate) fn operator<'a>(&'a mut self, operator: &'a Operator) -> BoxFuture<'a, Result<Exec>> {
        async move {
            match &operator.action {
                Action::Reuse { .. } => self.reuse(operator).await,
                Action::Scan { .. } if let Some(scan) = self.scan_of_missing(operator.node) => scan,
                Action::Scan { splits: SplitSource::List(port), spec } => {
                    Ok(Arc::new(self.started.remove(port).map_or_else(|| self.scan(*port, spec), Ok)?) as Exec)
                }
                Action::Scan { splits: SplitSource::Input, spec } => self.scan_of_input(operator, spec).await,
                Action::Scan { splits: SplitSource::Empty, spec } => {
                    Ok(Arc::new(self.env.scans.scan(spec, Vec::new(), &DECODING)?) as Exec)
                }
                Action::ReadManifests(action) => self.read_manifests(operator, action).await,
                Action::Read { port, schema } => {
                    let input = self.inputs.get(port).ok_or_else(|| internal_datafusion_err!("a read has no input"))?;
                    let (input, schema) = (Arc::clone(input), schema.decode()?);
                    leaf::from_fn(Arc::clone(&schema), move |_| Ok(input.open(Arc::clone(&schema))))
                }
                Action::Apply(template) => {
                    let inputs = self.operators(&operator.inputs).await?;
                    let decoded = without_constant_keys(self.decode(template, operator, inputs).await?)?;
                    let decoded = if operator.scalars.is_empty() { decoded } else { push_into_scan(decoded)? };
                    with_required_sorts(decoded).map(without_order)
                }
                Action::AnyGroups { template, groups } => {
                    let inputs = self.operators(&operator.inputs).await?;
                    let partial = without_constant_keys(self.decode(template, operator, inputs).await?)?;
                    Ok(without_order(aggregate::any_groups(partial, *groups as usize)))
                }
                Action::Barrier => Ok(Arc::new(BarrierExec::new(self.operator(&operator.inputs[0]).await?)) as Exec),
                Action::Filter(filter) => self.filter(operator, filter).await,
                Action::PartialTopN(top) => Ok(top_n::of(self.operator(&operator.inputs[0]).await?, top)),
                Action::NotNull(column) => runtime_filter::not_null(self.operator(&operator.inputs[0]).await?, *column),
                Action::Keys(column) => runtime_filter::keys(self.operator(&operator.inputs[0]).await?, *column),
                Action::BloomPart { column, words } => {
                    runtime_filter::bloom::part(self.operator(&operator.inputs[0]).await?, *column, *words)
                }
                Action::KeyRange { port, column, joins } => {
                    let scan = self.operator(&operator.inputs[0]).await?;
                    self.key_range(scan, *port, *column, joins)
                }
                Action::Join { template, build, distribution } => {
                    self.join(operator, template, *build, self.distribution_of(operator.node, *distribution)).await
                }
                Action::Union { port, schema } => {
                    let branch = self.assignment.branches.iter().find(|(own, _)| own == port);
                    let branches = branch.map_or(&operator.inputs[..], |(_, one)| &operator.inputs[*one..=*one]);
                    Ok(Arc::new(ConcatExec::new(schema.decode()?, self.operators(branches).await?)) as Exec)
                }
                Action::Recursive { name, distinct, schema } => {
                    let (seed, step) =
                        (self.operator(&operator.inputs[0]).await?, self.operator(&operator.inputs[1]).await?);
                    recursion::of(name, schema.decode()?, seed, step, *distinct)
                }
                Action::WorkTable { name, schema, projection } => {
                    Ok(Arc::new(WorkTableExec::new(name.clone(), schema.decode()?, Some(projection.clone()))?) as Exec)
                }
                Action::Sample { stride } => {
                    range_partition::sample(self.operator(&operator.inputs[0]).await?, *stride)
                }
                Action::Bounds { keys, ranges } => {
                    leaf::from_batch(range_partition::bounds(&self.collect(&operator.inputs[0]).await?, keys, *ranges)?)
                }
                Action::Text(lines) => {
                    let lines = Arc::new(StringArray::from_iter_values(lines));
                    leaf::from_batch(RecordBatch::try_new(text_schema(), vec![lines])?)
                }
            }
        }
        .boxed()
    }

    pub(crate) async fn operators(&mut self, operators: &[Operator]) -> Result<Vec<Exec>> {
        let mut plans = Vec::new();
        for operator in operators {
            plans.push(self.operator(operator).await?);
        }
        Ok(plans)
    }

    pub(crate) async fn broadcast(&mut self, read: &Operator) -> Result<Broadcast> {
        let producer = if let Action::Read { port, .. } = &read.action { self.producers.get(port) } else { None };
        let producer = *producer.ok_or_else(|| internal_datafusion_err!("a broadcast is not a read"))?;
        Ok(Broadcast { producer, plan: self.operator(read).await?, context: Arc::clone(&self.context) })
    }

    pub(crate) async fn decode(&mut self, template: &Template, operator: &Operator, inputs: Vec<Exec>) -> Result<Exec> {
        let values = ScalarSubqueryResults::new(operator.scalars.iter().map(|(n, _)| n + 1).max().unwrap_or(0));
        for (number, subquery) in &operator.scalars {
            values.set(SubqueryIndex::new(*number), self.scalar(subquery).await?)?;
        }
        template.decode(inputs, values, &DECODING)
    }

    async fn scalar(&mut self, subquery: &Operator) -> Result<ScalarValue> {
        if let Some(value) = self.scalars.get(&subquery.node) {
            return Ok(value.clone());
        }
        let plan = self.plan(subquery).await?;
        let mut batches = plan.execute(0, Arc::clone(&self.context))?;
        let (mut rows, mut value) = (0, ScalarValue::try_new_null(plan.schema().field(0).data_type())?);
        while let Some(batch) = batches.try_next().await? {
            rows += batch.num_rows();
            if rows > 1 {
                let error = QueryError::new(ErrorCode::InvalidValue, "a scalar subquery returned more than one row");
                return Err(DataFusionError::External(Box::new(error)));
            }
            if batch.num_rows() == 1 {
                value = ScalarValue::try_from_array(batch.column(0), 0)?;
            }
        }
        self.scalars.insert(subquery.node, value.clone());
        Ok(value)
    }
}

/// No operator is told of its input's order, but by a sort of its own. DataFusion infers orders that are false, as of a
/// window's results, and others that a join or a grouping cannot keep once it spills.
fn without_order(operator: Exec) -> Exec {
    let is_window = operator.is::<WindowAggExec>() || operator.is::<BoundedWindowAggExec>();
    if is_window || operator.properties().output_ordering().is_some() { opaque(operator) } else { operator }
}

/// DataFusion takes a key that it believes to be constant for an order. A sort would then do nothing, and an aggregate be
/// left to an operator that cannot spill.
fn without_constant_keys(operator: Exec) -> Result<Exec> {
    let keys: Vec<&Expr> = match (operator.downcast_ref::<AggregateExec>(), operator.downcast_ref::<SortExec>()) {
        (Some(aggregate), _) => aggregate.group_expr().expr().iter().map(|(key, _)| key).collect(),
        (_, Some(sort)) => sort.expr().iter().map(|key| &key.expr).collect(),
        _ => return Ok(operator),
    };
    let input = Arc::clone(operator.children()[0]);
    if keys.iter().all(|key| input.properties().equivalence_properties().is_expr_constant(key).is_none()) {
        return Ok(operator);
    }
    with_inputs(operator, vec![opaque(input)])
}

/// Sorts each input of which the operator needs an order, as a window does.
pub(crate) fn with_required_sorts(operator: Exec) -> Result<Exec> {
    let required = operator.required_input_ordering();
    if required.iter().all(Option::is_none) {
        return Ok(operator);
    }
    let inputs = operator.children().into_iter().cloned().zip(required).map(|(input, required)| match required {
        Some(order) => Arc::new(SortExec::new(order.into_single().into(), opaque(input))),
        None => input,
    });
    let inputs = inputs.collect();
    with_inputs(operator, inputs)
}

/// The same rows, of which nothing is known.
fn opaque(input: Exec) -> Exec {
    Arc::new(ConcatExec::new(input.schema(), vec![input]))
}

/// The bounds of a dynamic filter on rows or lists are found in one order and tested in another, if those hold NULLs. And
/// one on computed keys may be pushed down to the wrong columns, which is why the planner gives joins and top-ks none.
fn has_unsound_dynamic_filter(operator: &Exec) -> bool {
    let is_nested = |key: &Expr| key.data_type(&operator.children()[0].schema()).is_ok_and(|is| is.is_nested());
    let join = operator.downcast_ref::<HashJoinExec>();
    let top = operator.downcast_ref::<SortExec>().filter(|sort| sort.fetch().is_some());
    join.is_some_and(|join| join.on().iter().any(|(left, right)| is_nested(left) || !right.is::<Column>()))
        || top.is_some_and(|top| top.expr().iter().any(|key| is_nested(&key.expr) || !key.expr.is::<Column>()))
}

/// A final aggregate straight above its partial one needs only one table. Grouping sets are better left in two.
fn fuse_aggregates(operator: Exec) -> Result<Transformed<Exec>> {
    let beneath =
        operator.downcast_ref::<AggregateExec>().and_then(|last| last.input().downcast_ref::<AggregateExec>());
    if beneath.is_some_and(|partial| !partial.group_expr().has_grouping_set()) {
        return AggregateExec::try_combine_partial_final(operator);
    }
    Ok(Transformed::no(operator))
}
