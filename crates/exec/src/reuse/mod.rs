//! Runs a reusable subplan: it gives the rows of the entries that it finds, and makes and keeps those of the other extents.
//!
//! The other extents are read by one scan, so that nothing is lost of its prefetching. That scan's rows are cut into
//! [`groups`] of whole extents, and the operators above it are executed once for each group.

mod groups;
mod recorder;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::unnest::UnnestExec;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_partials::{ExtentId, Partials};
use holdfast_plan::body::{Action, JoinDistribution, KeyFilter, Operator, SplitSource};
use holdfast_plan::graph::NodeIndex;
use holdfast_plan::reuse::{LEAST_WORK, Reusable};
use holdfast_plan::split::Split;
use holdfast_plan::template::Exec;
use holdfast_protocol::{Optimization, ReuseKey};
use holdfast_scan::ScanExec;
use holdfast_shuffle::without_slack;
use parking_lot::Mutex;

use self::groups::Groups;
use self::recorder::Recorder;
use crate::assemble::Assembler;
use crate::barrier::BarrierExec;
use crate::batches::{Batches, conform};
use crate::encoded::Form;
use crate::hash_join::ProbeExec;
use crate::union::ConcatExec;
use crate::{DECODING, TaskCounters, leaf, stand_in};

/// What the assembler must know while it puts a reusable subplan together.
pub struct Reusing {
    /// The nodes from the subplan's top down to its scan.
    path: Vec<NodeIndex>,
    /// The scan of the extents that have no entry.
    scan: ScanExec,
    filters: Vec<(NodeIndex, KeyFilter)>,
}

impl Assembler {
    pub(crate) async fn reuse(&mut self, operator: &Operator) -> Result<Exec> {
        let Action::Reuse { reusable, found_none_at_us, filters } = &operator.action else {
            unreachable!("it is a reuse")
        };
        let (subplan, schema) = (&operator.inputs[0], reusable.schema.decode()?);
        let path = Vec::from_iter(std::iter::successors(Some(subplan), |operator| match operator.action {
            Action::Scan { .. } => None,
            Action::Join { .. } => operator.inputs.last(),
            _ => operator.inputs.first(),
        }));
        let Some(scan @ Operator { action: Action::Scan { splits: source, spec }, .. }) = path.last() else {
            return internal_err!("a reusable subplan has no scan");
        };

        let splits = self.own_splits(scan).await?;
        let lookup = reusable.lookup(&splits);
        let looks_up = *found_none_at_us != Some(self.accepted_at_us) && lookup.work >= LEAST_WORK / 2;
        let found = if looks_up { self.env.partials.find(&lookup).await } else { vec![] };
        let hits = lookup.verify(found);
        Optimization::PartialResultReuse.record(hits.len());
        let mut missing = Vec::from_iter(splits.iter().flat_map(Split::extents).zip(lookup.extents).map(Some));
        for hit in &hits {
            hit.positions.iter().for_each(|position| missing[*position as usize] = None);
            self.counters.0.reused_bytes.fetch_add(hit.entry.contents.scanned_bytes, Relaxed);
        }
        let mut missing = Vec::from_iter(missing.into_iter().flatten());
        let (has_hits, kept) = (!hits.is_empty(), recorder::replay(hits, &schema));
        if has_hits && missing.is_empty() {
            return leaf::from_stream(schema, kept);
        }

        // Summary rows change with each commit, so they are kept out of the groups of real files.
        missing.sort_by_key(|(extent, _)| extent.opened_files() == 0);
        let (extents, ids): (Vec<Split>, Vec<ExtentId>) = missing.into_iter().unzip();
        let splits = Split::joined(&extents);
        let groups = Groups::new(&splits, ids, reusable);
        let all_viewers = reusable.has_viewers_filter.then(|| spec.clone().without_last_filter());
        let mut scan = self.env.scans.scan(all_viewers.as_ref().unwrap_or(spec), splits.clone(), &DECODING)?;
        let may_start_early = matches!(source, SplitSource::List(port) if self.assignment.head_starts.contains(port));
        if may_start_early && !self.inputs.is_empty() && path.iter().all(|operator| operator.scalars.is_empty()) {
            scan = scan.with_head_start();
        }
        let path = path.iter().map(|operator| operator.node).collect();
        let outer = self.reusing.replace(Reusing { path, scan, filters: filters.clone() });
        let plan = self.operator(subplan).await?;
        self.reusing = outer;
        let made = if reusable.has_viewers_filter && plan.exists(|operator| Ok(may_multiply_rows(operator)))? {
            self.run_without_keeping(plan, subplan, self.env.scans.scan(spec, splits, &DECODING)?, &schema)?
        } else {
            self.run_in_groups(plan, subplan, reusable, groups)?
        };
        leaf::from_stream(schema, made.chain(kept).boxed())
    }

    /// The scan that stands for this node, if it is that of the reusable subplan that is being put together.
    pub(crate) fn scan_of_missing(&self, node: NodeIndex) -> Option<Result<Exec>> {
        let Reusing { scan, filters, .. } = self.reusing.as_ref().filter(|it| it.path.last() == Some(&node))?;
        let scan: Exec = Arc::new(scan.clone());
        Some(filters.iter().try_fold(scan, |rows, (join, filter)| self.matching_held(rows, *join, filter)))
    }

    /// A join of a reusable subplan is probed by one group after another, so its table must be built beforehand.
    pub(crate) fn distribution_of(&self, join: NodeIndex, planned: JoinDistribution) -> JoinDistribution {
        let is_reused = self.reusing.as_ref().is_some_and(|reusing| reusing.path.contains(&join));
        if is_reused && planned == JoinDistribution::Local { JoinDistribution::Colocated } else { planned }
    }

    /// Runs the subplan over another scan, whose rows must not be kept under its key.
    fn run_without_keeping(
        &self,
        plan: Exec,
        subplan: &Operator,
        scan: ScanExec,
        schema: &SchemaRef,
    ) -> Result<Batches> {
        let replace = |operator: Exec| match operator.is::<ScanExec>() {
            true => Ok(Transformed::yes(Arc::new(scan.clone()) as Exec)),
            false => Ok(Transformed::no(operator)),
        };
        let plan = self.tune(plan.transform_up(replace).data()?, subplan)?;
        let (batches, schema) = (plan.execute(0, self.context.clone())?, schema.clone());
        let counted = Counted { plan, counters: self.counters.clone() };
        Ok(batches
            .map(move |batch| {
                let _until_the_end = &counted;
                conform(batch?, &schema)
            })
            .boxed())
    }

    fn run_in_groups(&self, plan: Exec, subplan: &Operator, reusable: &Reusable, groups: Groups) -> Result<Batches> {
        let groups = if plan.exists(|operator| Ok(!can_run_again(operator)))? { groups.in_one() } else { groups };
        let groups = Arc::new(Mutex::new(groups));
        let mut scans = 0;
        // No dynamic filter passes a stand-in, so a group's rows never depend on what came before it.
        let cut = |operator: Exec| {
            let Some(scan) = operator.downcast_ref::<ScanExec>() else { return Ok(Transformed::no(operator)) };
            scans += 1;
            let scan = if Optimization::EncodedColumns.is_enabled() { scan.encoded() } else { scan.clone() };
            groups.lock().read_from(scan.by_extent(&reusable.comparisons, self.context.session_config().batch_size()));
            let groups = groups.clone();
            let next_group: stand_in::RunInForm = Arc::new(move |scan, _, form| {
                let groups = groups.clone();
                let rows = stream::poll_fn(move |context| groups.lock().poll_rows(context));
                let rows = form.of(rows.then(stand_in::counted).boxed(), scan.schema());
                // The reader of a plain scan may keep its batches, and must not keep the pages with them.
                Ok(if form == Form::Plain { rows.map(|batch| Ok(without_slack(&batch?)?.0)).boxed() } else { rows })
            });
            Ok(Transformed::yes(stand_in::in_any_form(operator, next_group)))
        };
        let plan = self.tune(plan.transform_up(cut).data()?, subplan)?;
        if scans > 1 {
            return Err(internal_datafusion_err!("the other tables of a reusable subplan were not read beforehand"));
        }
        let run = Run {
            counted: Counted { plan, counters: self.counters.clone() },
            schema: reusable.schema.decode()?,
            key: reusable.key,
            groups,
            context: self.context.clone(),
            partials: self.env.partials.clone(),
            current: None,
        };
        Ok(stream::try_unfold(run, async |mut run| Ok(run.next().await?.map(|batch| (batch, run)))).boxed())
    }
}

/// Whether an execution of the operator leaves nothing behind for the next. DataFusion's joins do.
fn can_run_again(operator: &Exec) -> bool {
    operator.is::<ScanExec>()
        || operator.is::<BarrierExec>()
        || operator.is::<FilterExec>()
        || operator.is::<ProjectionExec>()
        || operator.is::<UnnestExec>()
        || operator.is::<ProbeExec>()
        || operator.is::<ConcatExec>()
        || operator.is::<AggregateExec>()
}

/// Whether it is a join that may give one row many partners. Only our own table can rule that out.
fn may_multiply_rows(operator: &Exec) -> bool {
    operator.downcast_ref().map_or(operator.children().len() > 1, ProbeExec::has_long_chain)
}

/// The executions of a subplan for one group after another.
struct Run {
    counted: Counted,
    schema: SchemaRef,
    key: ReuseKey,
    groups: Arc<Mutex<Groups>>,
    context: Arc<TaskContext>,
    partials: Arc<dyn Partials>,
    current: Option<(Batches, Recorder)>,
}

impl Run {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            let (batches, recorder) = match &mut self.current {
                Some(current) => current,
                idle => idle
                    .insert((self.counted.plan.execute(0, self.context.clone())?.boxed(), Recorder::new(&self.schema))),
            };
            if let Some(batch) = batches.try_next().await? {
                let batch = conform(batch, &self.schema)?;
                recorder.add(&batch)?;
                return Ok(Some(batch));
            }
            let (_, recorder) = self.current.take().expect("it has just ended");
            // A plan that did not read all its input, as a join with an empty side does not, has no use for more.
            let Some((group, has_more)) = self.groups.lock().finish(recorder.size_in_rows()) else { return Ok(None) };
            if let Some(entry) = recorder.into_entry(self.key, group)? {
                self.partials.keep(entry);
            }
            if !has_more {
                return Ok(None);
            }
        }
    }
}

/// A plan whose figures are added to its task's when it is dropped.
struct Counted {
    plan: Exec,
    counters: TaskCounters,
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.counters.add_finished(&self.plan);
    }
}
