//! Cuts the graph into stages, a step at a time, from real sizes: adaptive query execution.
//!
//! Each step walks down from the root and stops at nodes whose rows a stage already makes. On the way up it grows
//! *fragments*: operators that can run in the same tasks. Where rows must move, the fragment becomes a stage. Where a
//! choice needs the size of a stage that has not finished, that part of the walk is `Waiting`, and the rest goes on.
//!
//! A step remembers only the stages that it defined. Every other choice is made again next time, and may then come
//! out differently, since nothing was built on it.

mod analysis;
mod assignment;
mod cells;
mod colocated;
mod compaction;
mod exchange;
mod filter_costs;
mod forecast;
mod fragment;
mod group;
mod join;
mod key_ranges;
mod manifests;
mod optimizations;
mod order;
mod progress;
mod range_partitioned;
mod reuse;
mod runtime_filters;
mod sizing;
mod skew;
mod values;
mod waves;
mod weights;
mod widths;
mod write;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use holdfast_protocol::{Forecast, PlanStep, Repeatability, Sink, Stage, StageId, codec};

pub use progress::Progress;
pub use reuse::{Covered, coverage, survey};
pub use sizing::Sizing;

use crate::explain::{self, Figures};
use analysis::Analysis;
use fragment::{Fragment, Partitioning, PortKind};
use group::Narrowed;
use holdfast_plan::body::{Action, JoinDistribution, Operator, Port, Routing, SplitSource};
use holdfast_plan::files::Files;
use holdfast_plan::graph::{Graph, Kind, NodeIndex, Scan, Shrink};
use runtime_filters::Pushed;
use values::Values;

/// The answer depends on a stage that has not finished.
#[derive(Clone, Copy, Debug)]
struct Waiting;

type Decided<T> = Result<T, Waiting>;

pub fn first_step(
    graph: &Graph,
    sizing: Sizing,
    covered: reuse::Covered,
    accepted_at_us: i64,
) -> (PlanStep, Vec<Forecast>) {
    let mut walk =
        Walk::new(graph, Progress { covered, accepted_at_us, ..Progress::default() }, sizing, Figures::Measured);
    let (step, forecasts) = (walk.run(), walk.forecasts());
    (with_progress(step, &walk.progress), forecasts)
}

/// A walk that finds a hot key is followed by another, through the skew plan.
pub fn step(mut graph: Graph, mut progress: Progress, sizing: Sizing) -> PlanStep {
    let (mut stages, mut taken) = (Vec::new(), 0);
    loop {
        progress.skewed[taken..].iter().for_each(|usual| graph.take_skew_plan(*usual));
        taken = progress.skewed.len();
        let mut walk = Walk::new(&graph, progress, sizing, Figures::Measured);
        let mut step = walk.run();
        stages.append(&mut step.stages);
        progress = walk.progress;
        if progress.skewed.len() == taken {
            return with_progress(PlanStep { stages, ..step }, &progress);
        }
    }
}

fn with_progress(step: PlanStep, progress: &Progress) -> PlanStep {
    if step.awaited.is_empty() { step } else { PlanStep { progress: codec::encode(progress), ..step } }
}

/// Takes every step with guessed sizes, and gives one stage that tells of them.
pub fn rehearse(graph: &Graph, sizing: Sizing) -> PlanStep {
    let mut progress = Progress::default();
    loop {
        let mut walk = Walk::new(graph, progress, sizing, Figures::Guessed);
        let mut step = walk.run();
        if let (true, Some(account)) = (step.awaited.is_empty(), step.stages.pop()) {
            step.stages = vec![Arc::new(Stage { id: StageId(0), ..Arc::unwrap_or_clone(account) })];
            return step;
        }
        progress = walk.progress;
        progress.take_guesses_for_sizes(graph);
    }
}

struct Walk<'a> {
    graph: &'a Graph,
    analysis: Analysis,
    /// By node and column.
    columns: Vec<Vec<Values>>,
    sizing: Sizing,
    figures: Figures,
    progress: Progress,
    /// What each port stands for.
    ports: Vec<PortKind>,
    /// By node.
    pushed: Vec<Vec<Pushed>>,
    /// Groupings that are to be partitioned by only some of their keys, to suit the one above.
    narrowed: BTreeMap<NodeIndex, Narrowed>,
    /// The scans of which a runtime filter may skip much: it is on a clustered column, or passes almost nothing.
    thinned: BTreeSet<NodeIndex>,
    /// The ports of the scans beneath an [`Action::Reuse`].
    reusing: BTreeSet<Port>,
    /// The scans that the walk has come to and that are in no stage yet, in that order.
    undefined: Vec<NodeIndex>,
    defined: Vec<Arc<Stage>>,
    awaited: BTreeSet<StageId>,
    /// The shared nodes that have been found to wait, and so need no walk for their other mentions.
    waiting: BTreeSet<NodeIndex>,
}

impl<'a> Walk<'a> {
    fn new(graph: &'a Graph, progress: Progress, sizing: Sizing, figures: Figures) -> Self {
        let (analysis, pushed) = (Analysis::of(graph, sizing, &progress.covered), vec![Vec::new(); graph.nodes.len()]);
        Self {
            graph,
            analysis,
            columns: Values::of_columns(graph, &progress),
            sizing,
            figures,
            progress,
            ports: vec![],
            pushed,
            thinned: BTreeSet::new(),
            narrowed: BTreeMap::new(),
            reusing: BTreeSet::new(),
            undefined: vec![],
            defined: vec![],
            awaited: BTreeSet::new(),
            waiting: BTreeSet::new(),
        }
    }

    fn run(&mut self) -> PlanStep {
        let result = match &self.graph.write {
            Some(spec) => self.spread_for_writing(spec),
            None if self.graph.explain => self.account(),
            None => self.distribute(self.graph.root, &[]),
        };
        let mut step = PlanStep { stages: vec![], open: vec![], awaited: vec![], progress: Default::default() };
        match result {
            Ok(fragment) => self.define_result(fragment),
            Err(Waiting) => {
                step.open = self.progress.close_unreachable(self.graph);
                step.awaited = self.awaited.iter().copied().collect();
            }
        }
        step.stages = std::mem::take(&mut self.defined);
        step
    }

    fn define_result(&mut self, fragment: Fragment) {
        let sink = Sink::Result { ordered: fragment.is_ordered() };
        let schema = if self.graph.explain { explain::encoded_schema() } else { self.graph.result_schema.clone() };
        self.define(fragment, schema, Routing::Single, sink, Repeatability::Exact);
    }

    /// Runs the query to its end, and answers with an account of its stages.
    fn account(&mut self) -> Decided<Fragment> {
        let last = self.keep(self.graph.root, &[])?;
        self.sizes(last)?;
        let text = Action::Text(explain::lines(&self.progress.accounts, self.figures));
        Ok(Fragment::single(Operator::new(self.graph.root, text, Vec::new()), Vec::new(), 0.0))
    }

    /// A fragment that makes the node's rows. If several stages hold them, one partitioned by `preferred_keys` is
    /// preferred.
    fn distribute(&mut self, index: NodeIndex, preferred_keys: &[usize]) -> Decided<Fragment> {
        let fragment = self.distribute_unresolved(index, preferred_keys)?;
        self.resolve(fragment)
    }

    /// The same, but it leaves the manifests of a scan in the fragment unread. See [`manifests`].
    fn distribute_unresolved(&mut self, index: NodeIndex, preferred_keys: &[usize]) -> Decided<Fragment> {
        if self.analysis.is_shared(index) || self.progress.materialized_for(index, preferred_keys).is_some() {
            let stage = self.keep(index, preferred_keys)?;
            return self.read(stage);
        }
        self.compute_unresolved(index)
    }

    fn compute(&mut self, index: NodeIndex) -> Decided<Fragment> {
        let fragment = self.compute_unresolved(index)?;
        self.resolve(fragment)
    }

    fn compute_unresolved(&mut self, index: NodeIndex) -> Decided<Fragment> {
        let filters = self.push_filters(index);
        let fragment =
            if self.analysis.is_local(index) { self.local(index)? } else { self.fragment_with_subqueries(index)? };
        self.apply_filters(fragment, &filters)
    }

    fn fragment_with_subqueries(&mut self, index: NodeIndex) -> Decided<Fragment> {
        let node = &self.graph.nodes[index];
        // The subqueries and the inputs each get as far as they can, whether or not the others wait.
        let scalars: Vec<_> = node.scalars.iter().map(|(_, scalar)| self.keep(*scalar, &[])).collect();
        let mut fragment = self.build_fragment(index)?;
        for ((number, _), stage) in node.scalars.iter().zip(scalars) {
            let scalar = self.read_whole(stage?);
            fragment.whole.extend(scalar.whole);
            fragment.root.scalars.push((*number, scalar.root));
        }
        if let (Kind::RowWise(_), Partitioning::Unresolved(unresolved)) = (&node.kind, &mut fragment.partitioning)
            && node.inputs == [unresolved.scan]
            && !(node.scalars.is_empty() || node.volatile)
        {
            unresolved.reader = Some(index);
        }
        fragment.volatile |= node.volatile;
        Ok(self.with_reuse(index, fragment))
    }

    /// Spreads the node's inputs as it needs them, and puts it on top.
    fn build_fragment(&mut self, index: NodeIndex) -> Decided<Fragment> {
        let node = &self.graph.nodes[index];
        match &node.kind {
            Kind::Scan(Scan { files: Files::Manifests(_), .. }) => Ok(self.unresolved_scan(index)),
            Kind::Scan(scan) => {
                self.undefined.push(index);
                let port = self.port(PortKind::Scan(index));
                let root = Operator::new(
                    index,
                    Action::Scan { splits: SplitSource::List(port), spec: scan.spec.clone() },
                    Vec::new(),
                );
                Ok(Fragment {
                    partitioning: Partitioning::Splits(port, 0..scan.splits().len()),
                    ..Fragment::single(root, Vec::new(), scan.rows as f64)
                })
            }
            Kind::RowWise(_) | Kind::Barrier | Kind::PartialTopN(_) => {
                Ok(self.distribute_unresolved(node.inputs[0], &[])?.apply(index, node))
            }
            Kind::Partial(_, shrink) => {
                let mut input = self.distribute_unresolved(node.inputs[0], &[])?;
                if input.is_single() && node.scalars.is_empty() && matches!(shrink, Shrink::Any(_) | Shrink::First(_)) {
                    // The limit above will be in the same task.
                    return Ok(input);
                }
                input.rows = input.rows.min(shrink.rows_per_task() * self.sizing.slots());
                Ok(input.apply(index, node))
            }
            Kind::Grouped { keys, .. } if let Some(enough) = self.enough_groups(index, keys) => {
                self.group_in_waves(index, keys, enough)
            }
            Kind::Grouped { keys, .. } if !keys.is_empty() => {
                let input = self.group(index, keys)?;
                self.check_for_hot_key(index, &input)?;
                Ok(input.apply(index, node))
            }
            Kind::Grouped { .. } => {
                let inputs = self.each_input(index, Self::gather)?;
                Ok(Fragment::combine(index, Action::of(&node.kind), inputs))
            }
            Kind::Join(join) => self.join(index, join),
            Kind::Union => self.union(index),
            Kind::Order { keys, .. } => Ok(self.order(node.inputs[0], keys)?.apply(index, node)),
            Kind::Recursive { .. } | Kind::WorkTable { .. } => self.local(index),
        }
    }

    fn union(&mut self, index: NodeIndex) -> Decided<Fragment> {
        let branches = self.each_input(index, |walk, input| walk.distribute(input, &[]))?;
        Ok(self.union_of(index, branches))
    }

    /// The rows of all `branches`, which have the node's columns.
    fn union_of(&mut self, index: NodeIndex, mut branches: Vec<Fragment>) -> Fragment {
        let port = self.port(PortKind::Union);
        let action = Action::Union { port, schema: self.graph.nodes[index].schema.clone() };
        let rows: f64 = branches.iter().map(|branch| branch.rows).sum();
        if branches.iter().all(Fragment::is_single) && self.sizing.is_small(self.bytes(index, rows)) {
            return Fragment { rows, ..Fragment::combine(index, action, branches) };
        }
        let spreads = branches.iter_mut().map(|branch| {
            (std::mem::replace(&mut branch.partitioning, Partitioning::Single), std::mem::take(&mut branch.whole))
        });
        let partitioning = Partitioning::Branches(port, spreads.collect());
        Fragment { rows, partitioning, ..Fragment::combine(index, action, branches) }
    }

    /// The node and all beneath it, in one task.
    fn local(&mut self, index: NodeIndex) -> Decided<Fragment> {
        let node = &self.graph.nodes[index];
        if let Kind::Scan(Scan { files: Files::Manifests(_), .. }) = node.kind {
            return self.scan_manifests_locally(index);
        }
        let inputs = self.each_input(index, Self::local_input)?;
        let mut port = None;
        let action = match &node.kind {
            Kind::Scan(scan) => {
                let splits = SplitSource::List(*port.insert(self.port(PortKind::Scan(index))));
                Action::Scan { splits, spec: scan.spec.clone() }
            }
            Kind::Join(join) => {
                Action::Join { template: join.template.clone(), build: 0, distribution: JoinDistribution::Local }
            }
            Kind::Union => Action::Union { port: self.port(PortKind::Union), schema: node.schema.clone() },
            Kind::Recursive { name, distinct } => {
                Action::Recursive { name: name.clone(), distinct: *distinct, schema: node.schema.clone() }
            }
            Kind::WorkTable { name, schema, projection } => {
                Action::WorkTable { name: name.clone(), schema: schema.clone(), projection: projection.clone() }
            }
            other => Action::of(other),
        };
        let mut fragment = Fragment::combine(index, action, inputs);
        fragment.whole.extend(port);
        fragment.volatile |= node.volatile;
        if let Kind::Scan(scan) = &node.kind {
            fragment.rows = scan.rows as f64;
        }
        for (number, scalar) in &node.scalars {
            let scalar = self.local_input(*scalar)?;
            fragment.whole.extend(scalar.whole);
            fragment.volatile |= scalar.volatile;
            fragment.root.scalars.push((*number, scalar.root));
        }
        Ok(self.with_reuse(index, fragment))
    }

    fn local_input(&mut self, index: NodeIndex) -> Decided<Fragment> {
        if self.analysis.is_computed_once(index) { self.gather(index) } else { self.local(index) }
    }

    /// Takes every input as far as it goes, and only then waits.
    fn each_input(
        &mut self,
        index: NodeIndex,
        visit: impl Fn(&mut Self, NodeIndex) -> Decided<Fragment>,
    ) -> Decided<Vec<Fragment>> {
        let visited: Vec<_> = self.graph.nodes[index].inputs.iter().map(|input| visit(self, *input)).collect();
        visited.into_iter().collect()
    }

    fn port(&mut self, kind: PortKind) -> Port {
        self.ports.push(kind);
        self.ports.len() - 1
    }

    fn bytes(&self, index: NodeIndex, rows: f64) -> u64 {
        sizing::guessed_bytes(&self.graph.nodes[index], rows)
    }
}
