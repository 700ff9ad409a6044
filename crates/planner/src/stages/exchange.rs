//! Moving rows between tasks: ending a fragment as a stage, and starting one from a stage's outputs.

use std::sync::Arc;

use holdfast_plan::body::{Action, Body, Operator, Port, Routing, bloom_part_schema};
use holdfast_plan::graph::{Kind, NodeIndex, Shrink};
use holdfast_plan::template::EncodedSchema;
use holdfast_protocol::{Division, Repeatability, Sink, Stage, StageId, StageSizes, codec};
use itertools::Itertools;

use super::fragment::{Fragment, HashKeys, Partitioning, PortKind};
use super::progress::{Layout, Materialized};
use super::{Decided, Sizing, Waiting, Walk, optimizations};
use crate::explain::Account;

impl Walk<'_> {
    /// All of the node's rows in one task.
    pub(super) fn gather(&mut self, index: NodeIndex) -> Decided<Fragment> {
        if self.analysis.is_shared(index) || self.progress.materialized_for(index, &[]).is_some() {
            let stage = self.keep(index, &[])?;
            return Ok(self.read_whole(stage));
        }
        let fragment = self.compute_unresolved(index)?;
        if fragment.is_single() {
            return Ok(fragment);
        }
        if let (Some(enough), Partitioning::Splits(..) | Partitioning::Unresolved(_)) =
            (self.enough_rows(index), &fragment.partitioning)
        {
            return self.gather_in_waves(index, fragment, enough);
        }
        let fragment = self.resolve(fragment)?;
        let stage = self.cut(index, fragment, &[], 1);
        Ok(self.read_whole(stage))
    }

    /// A stage that makes the node's rows. If it has to be defined, it is partitioned by `preferred_keys`.
    pub(super) fn keep(&mut self, index: NodeIndex, preferred_keys: &[usize]) -> Decided<StageId> {
        if let Some(materialized) = self.progress.materialized_for(index, preferred_keys) {
            return Ok(materialized.stage);
        }
        if self.waiting.contains(&index) {
            return Err(Waiting);
        }
        let is_shared = self.analysis.is_shared(index);
        let fragment = self.compute(index).inspect_err(|Waiting| self.waiting.extend(is_shared.then_some(index)))?;
        let keys = match &fragment.partitioning {
            // It may be in an order that a second reader counts on.
            Partitioning::Single if is_shared => Vec::new(),
            Partitioning::Hashed { keys, .. } if preferred_keys.is_empty() && is_shared => {
                keys.columns().unwrap_or_default()
            }
            _ => preferred_keys.to_vec(),
        };
        let partitions = if keys.is_empty() { 1 } else { self.sizing.partitions(self.guess_bytes(index, &fragment)) };
        Ok(self.cut(index, fragment, &keys, partitions))
    }

    /// The sizes of a stage that has finished.
    pub(super) fn sizes(&mut self, stage: StageId) -> Decided<Size> {
        self.sizes_or_estimate(stage, |_, _| false)
    }

    /// The sizes of a stage that has finished, or an estimate that says that it is not small. Such an estimate is good
    /// enough to share the stage out among tasks, which can then start before it has finished.
    pub(super) fn rough_sizes(&mut self, stage: StageId) -> Decided<Size> {
        self.sizes_or_estimate(stage, |sizing, size| !sizing.is_small(size.bytes))
    }

    /// The last tasks of a stage are often its largest. So `will_do` should accept an estimate only if any larger size would
    /// lead to the same kind of plan.
    pub(super) fn sizes_or_estimate(
        &mut self,
        stage: StageId,
        will_do: impl Fn(Sizing, Size) -> bool,
    ) -> Decided<Size> {
        match self.progress.get(stage).sizes {
            Some(StageSizes { rows, bytes, is_estimate, .. })
                if !is_estimate || will_do(self.sizing, Size { rows, bytes }) =>
            {
                Ok(Size { rows, bytes })
            }
            _ => {
                self.awaited.insert(stage);
                Err(Waiting)
            }
        }
    }

    /// Real if the fragment only reads a stage.
    pub(super) fn guess_bytes(&self, index: NodeIndex, fragment: &Fragment) -> u64 {
        let read = match fragment.root.action {
            Action::Read { port, .. } => self.stage_at(port).sizes.as_ref(),
            _ => None,
        };
        read.map_or_else(|| self.bytes(index, fragment.rows), |sizes| sizes.bytes)
    }

    pub(super) fn stage_at(&self, port: Port) -> &Materialized {
        match self.ports[port] {
            PortKind::Read(stage) => self.progress.get(stage),
            other => unreachable!("port {port} is {other:?}"),
        }
    }

    /// A stage's rows, spread as its size deserves.
    pub(super) fn read(&mut self, stage: StageId) -> Decided<Fragment> {
        let bytes = self.rough_sizes(stage)?.bytes;
        let materialized = self.progress.get(stage);
        Ok(match &materialized.layout {
            _ if self.sizing.is_small(bytes) => self.read_whole(stage),
            Layout::Hashed(keys)
                if !materialized.is_lopsided && self.sizing.enough_partitions(materialized.partitions, bytes) =>
            {
                let keys = HashKeys::new(keys);
                self.read_partitioned(stage, |port| Partitioning::Hashed { reads: vec![port], keys })
            }
            _ => self.read_partitioned(stage, Partitioning::Producers),
        })
    }

    pub(super) fn read_partitioned(
        &mut self,
        stage: StageId,
        partitioning: impl FnOnce(Port) -> Partitioning,
    ) -> Fragment {
        let mut fragment = self.read_whole(stage);
        let port = fragment.whole.remove(0);
        Fragment { partitioning: partitioning(port), ..fragment }
    }

    pub(super) fn read_whole(&mut self, stage: StageId) -> Fragment {
        let Materialized { node, guessed_rows, ref sizes, ref layout, .. } = *self.progress.get(stage);
        let rows = sizes.as_ref().map_or(guessed_rows, |sizes| sizes.rows as f64);
        let schema = self.schema_of(node, layout);
        let port = self.port(PortKind::Read(stage));
        let read = Action::Read { port, schema };
        Fragment::single(Operator::new(node, read, Vec::new()), vec![port], rows)
    }

    /// Ends the fragment as a stage that makes the rows of node `index`.
    pub(super) fn cut(&mut self, index: NodeIndex, fragment: Fragment, keys: &[usize], partitions: u32) -> StageId {
        let partitions = self.partitions_for_width(index, &fragment, partitions);
        let routing = if partitions == 1 { Routing::Single } else { Routing::Hash { keys: keys.to_vec(), partitions } };
        let layout = if keys.is_empty() { Layout::Plain } else { Layout::Hashed(keys.to_vec()) };
        self.cut_as(index, fragment, (routing, layout, partitions))
    }

    pub(super) fn cut_as(&mut self, index: NodeIndex, fragment: Fragment, how: (Routing, Layout, u32)) -> StageId {
        let at_best = match self.graph.nodes[index].kind {
            // Each attempt has enough groups in all. Some partitions of one and the others of another may not.
            Kind::Partial(_, Shrink::AnyGroups(_)) if how.2 > 1 => Repeatability::Volatile,
            Kind::Partial(..) | Kind::PartialTopN(_) => Repeatability::Equivalent,
            _ => Repeatability::Exact,
        };
        self.materialize(index, fragment, how, at_best)
    }

    pub(super) fn materialize(
        &mut self,
        node: NodeIndex,
        fragment: Fragment,
        (routing, layout, partitions): (Routing, Layout, u32),
        at_best: Repeatability,
    ) -> StageId {
        let (schema, guessed_rows) = (self.schema_of(node, &layout), fragment.rows);
        let stage = self.define(fragment, schema, routing, Sink::Shuffle { partitions }, at_best);
        let tasks = stage.tasks.len() as u32;
        self.progress.materialized.push(Materialized {
            stage: stage.id,
            node,
            layout,
            tasks,
            partitions,
            guessed_rows,
            sizes: None,
            is_lopsided: false,
        });
        stage.id
    }

    fn schema_of(&self, node: NodeIndex, layout: &Layout) -> EncodedSchema {
        let schema = &self.graph.nodes[node].schema;
        match layout {
            Layout::Bloom { .. } => EncodedSchema::encode(&bloom_part_schema()).expect("bytes and numbers encode"),
            Layout::Keys(column) | Layout::HashedKeys(column) => {
                schema.project(*column).expect("a part of a schema that was encoded can be")
            }
            Layout::Splits { .. } => Layout::schema_of_splits(),
            _ => schema.clone(),
        }
    }

    pub(super) fn define(
        &mut self,
        fragment: Fragment,
        schema: EncodedSchema,
        routing: Routing,
        sink: Sink,
        at_best: Repeatability,
    ) -> Arc<Stage> {
        let is_shuffle = matches!(sink, Sink::Shuffle { .. });
        let write = self.graph.write.clone().filter(|_| !is_shuffle);
        let mut body = Body { root: fragment.root, schema, inputs: Vec::new(), routing, write };
        let mut ports = Vec::new();
        let mut labels = Vec::new();
        body.for_each(&mut |operator| self.undefined.retain(|scan| *scan != operator.node));
        body.for_each(&mut |operator| match &operator.action {
            Action::Read { port, .. } => ports.push(*port),
            Action::Filter(_) | Action::NotNull(_) | Action::KeyRange { .. } => {}
            Action::Keys(_) => labels.push("keys of a filter"),
            Action::BloomPart { .. } => labels.push("build a filter"),
            Action::ReadManifests(_) => labels = vec!["read manifests"],
            Action::Sample { .. } => labels.push("sample"),
            Action::Bounds { .. } => labels.push("choose ranges"),
            Action::Text(_) => labels.push("explain"),
            _ => labels.push(self.graph.nodes[operator.node].label.as_str()),
        });
        labels.extend(matches!(fragment.partitioning, Partitioning::Skewed { .. }).then_some("hot keys divided"));
        labels.extend(body.write.is_some().then_some("write"));
        let label = labels.into_iter().filter(|label| !label.is_empty()).unique().join(", ");
        body.inputs = ports;
        let (mut tasks, scan_bytes) = self.tasks(&fragment.partitioning, &fragment.whole, &body.inputs);
        // The log names one attempt for each task of a volatile stage, and of the result.
        if fragment.volatile || at_best == Repeatability::Volatile || !is_shuffle || !body.is_divisible() {
            tasks.iter_mut().for_each(|task| task.division = Division::default());
        }
        let stage = Arc::new(Stage {
            id: StageId(self.progress.stages),
            label: if label.is_empty() { "exchange".to_owned() } else { label },
            body: codec::encode(&body),
            inputs: body.inputs.iter().map(|port| self.stage_at(*port).stage).collect(),
            tasks,
            scan_bytes,
            repeatability: if fragment.volatile { Repeatability::Volatile } else { at_best },
            sink,
            // Every task of the scan rests on these splits, and their manifests may expire while it runs.
            always_saved: matches!(body.routing, Routing::Splits),
            optimizations: optimizations::of_stage(self.graph, &body, &fragment.partitioning),
        });
        self.progress.stages += 1;
        if self.graph.explain {
            self.progress.accounts.push(Account::new(self.graph, &stage, &body));
        }
        self.defined.push(Arc::clone(&stage));
        stage
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Size {
    pub rows: u64,
    pub bytes: u64,
}
