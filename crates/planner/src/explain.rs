//! The text of EXPLAIN and EXPLAIN ANALYZE.

use std::num::NonZero;

use datafusion::common::human_readable_size;
use holdfast_plan::body::{Action, Body, JoinDistribution, Operator, Routing, text_schema};
use holdfast_plan::graph::Graph;
use holdfast_plan::template::EncodedSchema;
use holdfast_protocol::{Effort, OperatorProfile, Repeatability, Stage, StageSizes};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

pub fn encoded_schema() -> EncodedSchema {
    EncodedSchema::encode(&text_schema()).expect("one column of strings encodes")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Figures {
    Guessed,
    Measured,
}

/// What is told of one stage.
#[derive(Debug, Serialize, Deserialize)]
pub struct Account {
    heading: String,
    routing: String,
    operators: Vec<String>,
    /// Rows and bytes.
    pub made: Option<(u64, u64)>,
    pub effort: Option<String>,
    /// The lines of [`by_operator`].
    pub by_operator: Vec<String>,
}

impl Account {
    pub fn new(graph: &Graph, stage: &Stage, body: &Body) -> Self {
        let repeatability = match stage.repeatability {
            Repeatability::Exact => "exact",
            Repeatability::Equivalent => "equivalent",
            Repeatability::Volatile => "volatile",
        };
        let tasks = if stage.tasks.len() == 1 { "1 task".to_owned() } else { format!("{} tasks", stage.tasks.len()) };
        let mut outline = Outline { graph, stage, body, lines: Vec::new() };
        outline.add(&body.root, 1, "");
        let routing = match &body.routing {
            Routing::Single => "in one partition".to_owned(),
            Routing::Splits => "as runs of splits".to_owned(),
            Routing::Changes { .. } => "by the files whose rows change".to_owned(),
            Routing::Range { .. } => "in ranges of the sort keys".to_owned(),
            Routing::KeyRanges { key, boundaries } => {
                format!("in {} key ranges of {}", boundaries.len() + 1, column_name(&body.schema, *key))
            }
            Routing::Hash { keys, partitions } => {
                let name = |key: &usize| column_name(&body.schema, *key);
                format!("in {partitions} partitions by hash of {}", keys.iter().map(name).join(", "))
            }
        };
        let heading = format!("Stage {} ({}): {tasks}, {repeatability}", stage.id.0, stage.label);
        Self { heading, routing, operators: outline.lines, made: None, effort: None, by_operator: Vec::new() }
    }
}

/// `None` for a stage that has not really run.
pub fn effort(sizes: &StageSizes) -> Option<String> {
    let Effort { elapsed_ms, metrics, slowest_task_us, tasks_rerun, price_billionths, .. } = sizes.effort;
    let skew = (slowest_task_us * u64::from(sizes.tasks)) as f64 / NonZero::new(metrics.run_us)?.get() as f64;
    let mut line =
        format!("  [{elapsed_ms} ms, {} ms of CPU, skew {skew:.1}x, {tasks_rerun} re-run", metrics.cpu_us / 1000);
    for (what, bytes) in [
        ("scanned", metrics.scanned_bytes),
        ("reused", metrics.reused_bytes),
        ("spilled", metrics.spilled_bytes),
        ("from other zones", metrics.cross_zone_bytes),
    ] {
        if bytes > 0 {
            line += &format!(", {what} {}", human_readable_size(bytes as usize));
        }
    }
    if metrics.store_gets + metrics.store_puts > 0 {
        line += &format!(", {} reads and {} writes of the store", metrics.store_gets, metrics.store_puts);
    }
    Some(format!("{line}, price {:.6}]", price_billionths as f64 / 1e9))
}

/// A table of the operators that a stage's tasks really ran, which may be more or fewer than were planned. Then
/// the optimizations that acted.
pub fn by_operator(sizes: &StageSizes) -> Vec<String> {
    let line = |OperatorProfile { name, rows, time_us, peak_memory_bytes }: &OperatorProfile| {
        let (ms, memory) = (*time_us as f64 / 1e3, human_readable_size(*peak_memory_bytes as usize));
        format!("  | {rows:>12} rows {ms:>10.1} ms {memory:>10}  {name}")
    };
    let counts = sizes.effort.optimizations.iter().map(|(name, times)| format!("{name} {times}")).join(", ");
    let optimizations = (!counts.is_empty()).then(|| format!("  Optimizations: {counts}"));
    sizes.effort.operators.iter().rev().map(line).chain(optimizations).collect()
}

/// The last stage first, as the root of a plan comes first.
pub fn lines(accounts: &[Account], figures: Figures) -> Vec<String> {
    let about = if figures == Figures::Guessed { "about " } else { "" };
    let mut lines = Vec::new();
    if figures == Figures::Guessed {
        lines.push("Sizes are guesses. A run chooses its joins and task counts from the real ones.".to_owned());
    }
    for (index, account) in accounts.iter().enumerate().rev() {
        let made = account.made.map_or_else(
            || "rows".to_owned(),
            |(rows, bytes)| format!("{about}{rows} rows, {}", human_readable_size(bytes as usize)),
        );
        let destination = if index + 1 == accounts.len() { "as the result" } else { &account.routing };
        lines.push(format!("{}; makes {made} {destination}", account.heading));
        lines.extend(account.effort.clone());
        lines.extend(account.operators.iter().chain(&account.by_operator).cloned());
    }
    lines
}

fn column_name(schema: &EncodedSchema, column: usize) -> String {
    schema.decode().map_or_else(|_| column.to_string(), |schema| schema.field(column).name().clone())
}

struct Outline<'a> {
    graph: &'a Graph,
    stage: &'a Stage,
    body: &'a Body,
    lines: Vec<String>,
}

impl Outline<'_> {
    fn add(&mut self, operator: &Operator, depth: usize, role: &str) {
        let schema = &self.graph.nodes[operator.node].schema;
        let text = match &operator.action {
            Action::Read { port, .. } => {
                let inputs = self.body.inputs.iter().zip(&self.stage.inputs);
                format!("Read: stage {}", inputs.filter(|(own, _)| *own == port).map(|(_, stage)| stage.0).join(""))
            }
            Action::Filter(filter) => format!("RuntimeFilter: {}", column_name(schema, filter.column)),
            Action::Keys(column) => format!("Keys: {}", column_name(schema, *column)),
            Action::BloomPart { words, .. } => format!("BloomFilter: {}", human_readable_size(*words as usize * 8)),
            Action::NotNull(column) => format!("NotNull: {}", column_name(schema, *column)),
            Action::KeyRange { column, .. } => format!("KeyRange: {}", column_name(schema, *column)),
            Action::PartialTopN(top) => format!("PartialTopN: the first {} of each partition", top.rows),
            Action::AnyGroups { groups, .. } => {
                format!("{}, stops at {groups} groups", self.graph.nodes[operator.node].description)
            }
            Action::ReadManifests(_) => "ReadManifests".to_owned(),
            Action::Reuse { .. } => "Reuse: partial results of earlier queries".to_owned(),
            Action::Union { .. } => "Union".to_owned(),
            Action::Sample { stride } => format!("Sample: one row in {stride}"),
            Action::Bounds { ranges, .. } => format!("Bounds: {ranges} ranges"),
            _ => self.graph.nodes[operator.node].description.replace("mode=CollectLeft, ", ""),
        };
        self.lines.push(format!("{}{role}{text}", "  ".repeat(depth)));
        for (_, scalar) in &operator.scalars {
            self.add(scalar, depth + 1, "[scalar] ");
        }
        for (number, input) in operator.inputs.iter().enumerate() {
            let role = match operator.action {
                Action::Join { build, distribution: JoinDistribution::Broadcast, .. } if build == number => {
                    "[broadcast] "
                }
                Action::Join { build, .. } if build == number => "[build] ",
                Action::Filter(_) if number == 1 => "[keys] ",
                _ => "",
            };
            self.add(input, depth + 1, role);
        }
    }
}
