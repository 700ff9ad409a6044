//! GROUP BY with DataFusion's accumulators, but our own table of groups and our own rule for when to empty it.
//!
//! It takes every final aggregate that has to hold its groups, since DataFusion's can run out of memory while it spills,
//! and the common partial ones.

mod distinct;
mod grouping;
pub mod keys;
mod overflow;
mod sets;

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::cast::as_boolean_array;
use datafusion::execution::TaskContext;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, aggregate_expressions};
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::{ExecutionPlan, collect};
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_columns::{encoded_batch, plain};
use holdfast_functions::aggregate::takes_narrow_decimals;
use holdfast_plan::template::{Exec, Expr};
use holdfast_protocol::Optimization;

use super::batches::{Batches, coalesced, sliced};
use super::encoded::{self, Expressions, Form};
use super::spill;
use super::stand_in::{self, with_inputs};
use distinct::DistinctCounts;
use grouping::{Grouping, Rows, Terms};
use overflow::Overflow;
use sets::Sets;

/// For every aggregate with keys, though some are then left to DataFusion.
pub fn stand_in(operator: &Exec) -> Option<stand_in::RunInForm> {
    let aggregate = operator.downcast_ref::<AggregateExec>().filter(|it| !it.group_expr().expr().is_empty())?;
    if !is_ours(aggregate) {
        return Some(by_datafusion());
    }
    Some(run(usize::MAX))
}

/// For an aggregate without keys. A dynamic filter may pass that, so it is taken over later than the others.
pub fn stand_in_without_keys(operator: &Exec) -> Option<stand_in::RunInForm> {
    let aggregate = operator.downcast_ref::<AggregateExec>()?;
    // Other functions have quicker accumulators for one group than for many, or publish such a filter.
    let has_only_totals = aggregate
        .aggr_expr()
        .iter()
        .all(|function| takes_narrow_decimals(function) && !function.field().data_type().is_floating());
    let takes_rows = matches!(aggregate.mode(), AggregateMode::Partial | AggregateMode::Single);
    let is_ours = has_only_totals
        && takes_rows
        && !aggregate.aggr_expr().is_empty()
        && !aggregate.group_expr().has_grouping_set();
    Some(if is_ours { run(usize::MAX) } else { by_datafusion() })
}

/// The operators beneath it still work on encoded columns.
fn by_datafusion() -> stand_in::RunInForm {
    Arc::new(|operator, context, _| {
        let input = encoded::decoded(Arc::clone(operator.children()[0]));
        Ok(with_inputs(Arc::clone(operator), vec![input])?.execute(0, context)?.boxed())
    })
}

/// Runs a partial aggregate until it holds `groups` groups, and gives those. It is ours whatever its keys, so that it
/// tells groups apart exactly as the final aggregate does.
pub fn any_groups(partial: Exec, groups: usize) -> Exec {
    stand_in::in_any_form(partial, run(groups))
}

fn run(enough_groups: usize) -> stand_in::RunInForm {
    Arc::new(move |operator, context, form| {
        let aggregate = operator.downcast_ref::<AggregateExec>().expect("it stands in only for an aggregate");
        let run = Run::new(Arc::new(aggregate.clone()), enough_groups, context)?;
        let steps = stream::try_unfold(Some(run), async |run| match run {
            Some(run) => run.step().await.map(Some),
            None => Ok(None),
        });
        Ok(form.of(steps.map_ok(|batches| stream::iter(batches).map(Ok)).try_flatten().boxed(), operator.schema()))
    })
}

fn is_ours(aggregate: &AggregateExec) -> bool {
    let (groups, schema) = (aggregate.group_expr(), aggregate.schema());
    let keys = &schema.fields()[..groups.expr().len()];
    match aggregate.mode() {
        AggregateMode::Partial => {
            keys.iter().all(|key| keys::is_supported(key.data_type()))
                && aggregate.aggr_expr().iter().all(|f| {
                    (f.groups_accumulator_supported() || DistinctCounts::of(f).is_some()) && f.order_bys().is_empty()
                })
        }
        AggregateMode::Final | AggregateMode::Single => !groups.has_grouping_set(),
        _ => false,
    }
}

/// One execution.
struct Run {
    aggregate: Arc<AggregateExec>,
    context: Arc<TaskContext>,
    input: Batches,
    /// The keys, each distinct FILTER, and each function's arguments or states.
    expressions: Expressions,
    filters: Range<usize>,
    /// For each function, its place among those filters, and the numbers of its expressions.
    functions: Vec<(Option<usize>, Range<usize>)>,
    grouping: Grouping,
    /// Once the table holds this many groups, the rest of the input is not read.
    enough_groups: usize,
    sets: Option<Sets>,
    overflow: Overflow,
    saw_rows: bool,
}

impl Run {
    fn new(aggregate: Arc<AggregateExec>, enough_groups: usize, context: Arc<TaskContext>) -> Result<Self> {
        let (groups, mode, schema) = (aggregate.group_expr(), *aggregate.mode(), aggregate.schema());
        let keys = schema.fields()[..groups.expr().len()].to_vec();
        let partial = mode == AggregateMode::Partial;
        let reservation = spill::reservation("groups", &context);
        let sets = groups.has_grouping_set().then(|| Sets::new(&aggregate, &reservation)).transpose()?;
        let mut exprs = Vec::from_iter(groups.expr().iter().map(|(key, _)| Arc::clone(key)));
        let place_of = |filter: &Option<Expr>| {
            let filter = filter.as_ref().filter(|_| mode != AggregateMode::Final)?;
            let known = exprs[keys.len()..].iter().position(|known| known == filter && !is_volatile(filter));
            exprs.extend(known.is_none().then(|| Arc::clone(filter)));
            known.or(Some(exprs.len() - keys.len() - 1))
        };
        let places = Vec::from_iter(aggregate.filter_expr().iter().map(place_of));
        let (filters, mut functions) = (keys.len()..exprs.len(), Vec::new());
        for (arguments, filter) in
            aggregate_expressions(aggregate.aggr_expr(), &mode, keys.len())?.into_iter().zip(places)
        {
            functions.push((filter, exprs.len()..exprs.len() + arguments.len()));
            exprs.extend(arguments);
        }
        let input = aggregate.input();
        let batches = encoded::execute(input, Arc::clone(&context), Form::Encoded)?;
        Ok(Self {
            // Without keys a batch costs little, and its rows may be huge texts of which only the lengths are wanted.
            input: if keys.is_empty() { batches } else { coalesced(batches, input.schema()) },
            expressions: Expressions::new(exprs, input.schema(), &context),
            filters,
            functions,
            grouping: Grouping::new(keys, aggregate.aggr_expr().to_vec(), partial, reservation)?,
            enough_groups,
            sets,
            overflow: Overflow::default(),
            saw_rows: false,
            aggregate,
            context,
        })
    }

    /// Takes in one batch, or the end of the input, and gives what then comes out. Grouping sets come in the next steps.
    async fn step(mut self) -> Result<(Vec<RecordBatch>, Option<Self>)> {
        if let Some(sets) = &mut self.sets {
            match sets.take()? {
                Some(rows) => return Ok((self.batches(rows)?, Some(self))),
                None if sets.has_ended() => return Ok((Vec::new(), None)),
                None => {}
            }
        }
        if self.grouping.groups() >= self.enough_groups
            && let Some(rows) = self.grouping.drain()?
        {
            Optimization::DistinctLimit.record(1);
            return Ok((self.batches(rows.slice(0, self.enough_groups))?, None));
        }
        let batch = self.input.try_next().await?;
        let mut ended = batch.is_none();
        let grouped = match batch {
            Some(batch) if batch.num_rows() == 0 => None,
            Some(batch) => self.add(&batch)?,
            None if !self.saw_rows && (self.sets.is_some() || self.aggregate.group_expr().expr().is_empty()) => {
                // The set of no columns has a group even now, and DataFusion knows what is in it.
                let nothing = Arc::new(EmptyExec::new(self.aggregate.input().schema()));
                return Ok((collect(with_inputs(self.aggregate, vec![nothing])?, self.context).await?, None));
            }
            None if self.overflow.has_begun() => self.spill().map(|()| None)?,
            None => self.grouping.drain()?,
        };
        if ended && let Some(bucket) = self.overflow.next_input()? {
            (self.input, ended) = (bucket, false);
        }
        if let Some(sets) = &mut self.sets {
            sets.add(grouped, ended);
            return Ok((Vec::new(), Some(self)));
        }
        let batches = grouped.map(|rows| self.batches(rows)).transpose()?;
        Ok((batches.unwrap_or_default(), (!ended).then_some(self)))
    }

    fn batches(&self, rows: Rows) -> Result<Vec<RecordBatch>> {
        let count = rows.count;
        let all = encoded_batch(rows.into_columns(), count)?;
        Ok(Vec::from_iter(sliced(all, self.context.session_config().batch_size())))
    }

    fn spill(&mut self) -> Result<()> {
        self.grouping.drain_states()?.map_or(Ok(()), |states| self.overflow.write(states, &self.context))
    }

    fn add(&mut self, batch: &RecordBatch) -> Result<Option<Rows>> {
        self.saw_rows = true;
        // Not before more rows come, since a table that is complete need not go anywhere.
        if self.grouping.is_full() {
            match self.grouping.groups() > 1 && self.overflow.can_divide() {
                true => self.spill()?,
                false => self.grouping.insist(&self.context)?,
            }
        }
        if self.overflow.is_merging() {
            return self.grouping.add(self.overflow.states(batch), Terms::States);
        }
        let mut evaluated = self.expressions.over(batch)?;
        let keys = (0..self.filters.start).map(|key| evaluated.of(key)).collect::<Result<_>>()?;
        let verdicts =
            self.filters.clone().map(|filter| Ok(plain(&evaluated.of(filter)?)?)).collect::<Result<Vec<_>>>()?;
        let (mut values, mut filters) = (Vec::new(), Vec::new());
        for ((filter, arguments), function) in self.functions.iter().zip(self.aggregate.aggr_expr()) {
            let filter = filter.map(|place| Arc::clone(&verdicts[place]));
            // An argument may fail on the very rows that its FILTER leaves out.
            let wanted = filter.as_deref().map(as_boolean_array).transpose()?;
            let argument = |expr: usize| {
                let argument = evaluated.of_rows(expr, wanted)?;
                let argument = evaluated.flatten(argument)?;
                Ok(if takes_narrow_decimals(function) { argument } else { plain(&argument)? })
            };
            values.push(arguments.clone().map(argument).collect::<Result<_>>()?);
            filters.push(filter);
        }
        let is_final = *self.aggregate.mode() == AggregateMode::Final;
        let terms = if is_final { Terms::States } else { Terms::Arguments(&filters) };
        self.grouping.add(Rows { count: batch.num_rows(), keys, values }, terms)
    }
}
