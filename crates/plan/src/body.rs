//! What a worker is told of a stage and of a task, inside `Stage::body` and `Task::splits`.

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use holdfast_tables::file::PinnedFile;
use serde::{Deserialize, Serialize};

use crate::files::{ManifestRef, ManifestSource};
use crate::graph::{Kind, NodeIndex, Shrink, SortKey, TopRows};
use crate::reuse::Reusable;
use crate::scan::ScanSpec;
use crate::split::Splits;
use crate::template::{EncodedSchema, Template};
use crate::write::WriteSpec;

/// Names a scan, a read or a union within a stage, so that each task can be told its share of it.
pub type Port = usize;

/// A join, and the column of its left side that is a key.
pub type LeftKey = (NodeIndex, usize);

#[derive(Debug, Serialize, Deserialize)]
pub struct Body {
    pub root: Operator,
    pub schema: EncodedSchema,
    /// The port of each of the stage's inputs.
    pub inputs: Vec<Port>,
    pub routing: Routing,
    /// If present, the rows go into a table's files, and the pages describe those.
    pub write: Option<WriteSpec>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Operator {
    /// The node whose rows it makes.
    pub node: NodeIndex,
    pub action: Action,
    pub inputs: Vec<Operator>,
    pub scalars: Vec<(usize, Operator)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Action {
    Scan {
        splits: SplitSource,
        spec: ScanSpec,
    },
    Read {
        port: Port,
        schema: EncodedSchema,
    },
    /// Gives the splits that its input has to read of the task's manifests. The input is a scan without splits beneath its
    /// runtime filters and any filter by a subquery, and does not run.
    ReadManifests(ReadManifests),
    Apply(Template),
    /// Passes its input's rows on, and nothing else in either direction.
    Barrier,
    /// Drops rows of its first input that match none of its second, which is a broadcast.
    Filter(KeyFilter),
    PartialTopN(TopRows),
    /// Drops the rows in which this column is NULL, which a join above would drop.
    NotNull(usize),
    /// Keeps the rows of a scan whose `column` is in the task's key range. It may also drop those that match no key of
    /// one of `joins`, which are co-located joins above it.
    KeyRange {
        port: Port,
        column: usize,
        joins: Vec<LeftKey>,
    },
    /// Holds the input `build` in memory.
    Join {
        template: Template,
        build: usize,
        distribution: JoinDistribution,
    },
    Union {
        port: Port,
        schema: EncodedSchema,
    },
    Recursive {
        name: String,
        distinct: bool,
        schema: EncodedSchema,
    },
    WorkTable {
        name: String,
        schema: EncodedSchema,
        projection: Vec<usize>,
    },
    /// Keeps only this column.
    Keys(usize),
    /// Keeps one row in every `stride`.
    Sample {
        stride: u64,
    },
    /// Picks the rows that cut its input into `ranges` even parts.
    Bounds {
        keys: Vec<SortKey>,
        ranges: u32,
    },
    /// A row for each line.
    Text(Vec<String>),
    /// A partial grouping that stops reading its input once it holds `groups` groups.
    AnyGroups {
        template: Template,
        groups: u64,
    },
    /// Gives the bits that the keys in `column` set in a Bloom filter of so many 64-bit words. See [`bloom_part_schema`].
    BloomPart {
        column: usize,
        words: u32,
    },
    /// Gives kept rows for those extents of its input's scan that have them, and runs its input on the others.
    Reuse {
        reusable: Reusable,
        /// When the query was accepted, if the planner then found no entry. Its tasks do not look again, but those of a
        /// later query that is given the same plan do.
        found_none_at_us: Option<i64>,
        /// Filters of the scan by the left sides of local joins in the input, each with its join.
        filters: Vec<(NodeIndex, KeyFilter)>,
    },
}

/// Where a task finds the splits of a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SplitSource {
    /// The list under this port in the task's [`Assignment`].
    List(Port),
    /// The rows of the scan's one input, which reads another stage's output. See [`Splits::from_rows`].
    Input,
    /// Nowhere, because the scan is beneath [`Action::ReadManifests`].
    Empty,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadManifests {
    pub source: ManifestSource,
    /// Neighbouring splits stay together until they are about this much work, in stored bytes.
    pub run_bytes: u64,
    pub partitions: u32,
}

/// How the rows of a join's sides came to be in one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinDistribution {
    /// The task makes both itself.
    Local,
    Partitioned,
    /// The task scans a key range on the right, and scans or is sent at least that key range on the left.
    Colocated,
    /// The side that is held in memory is all of a stage's rows, and so the same in every task.
    Broadcast,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFilter {
    pub column: usize,
    pub keys: KeySource,
    pub nulls_match: bool,
    /// A guess at the number of values in `column`.
    pub distinct: u64,
    /// Whether it may be left out if it drops too little. Not if it is also applied elsewhere, to rows that these meet.
    pub is_optional: bool,
}

/// What a runtime filter's broadcast holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum KeySource {
    /// The keys themselves, in this column.
    Column(usize),
    /// All parts of a Bloom filter, from [`Action::BloomPart`].
    Bloom { words: u32 },
}

/// How rows find their partition: always by what they hold, never by when they arrive.
#[derive(Debug, Serialize, Deserialize)]
pub enum Routing {
    Single,
    /// The rows hold splits, and each names its partition. See [`Splits::partitions_of`].
    Splits,
    Hash {
        keys: Vec<usize>,
        partitions: u32,
    },
    /// A row's partition is the number of `bounds` that sort before it.
    Range {
        keys: Vec<SortKey>,
        bounds: Box<Operator>,
    },
    /// By [`Routing::key_range_of`] a key of whole numbers. NULLs go to the first partition.
    KeyRanges {
        key: usize,
        boundaries: Vec<i64>,
    },
    /// For a statement that changes rows. Rows that delete one go to the first `half` partitions, by their data `file`.
    /// Those where that is NULL go to as many again, by `keys`.
    Changes {
        file: usize,
        keys: Vec<usize>,
        half: u32,
    },
}

/// What sets one task apart, besides its reads.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Assignment {
    pub splits: Vec<(Port, Splits)>,
    /// The scans that are expected to need all that their own predicates leave, whatever the task's other inputs hold.
    pub head_starts: Vec<Port>,
    pub key_ranges: Vec<(Port, RangeInclusive<i64>)>,
    /// The one input that the task runs of a union. Of a union not listed, it runs them all.
    pub branches: Vec<(Port, usize)>,
    /// What [`Action::ReadManifests`] reads.
    pub manifests: Vec<ManifestRef>,
    /// A file of the table, if the task gets its splits from an input. Probes of a worker's health read it.
    pub probed_file: Option<PinnedFile>,
    /// The scan whose extents are shared out if the task is cut into pieces, by the port that its splits come from.
    pub divided_scan: Option<Port>,
}

impl Assignment {
    /// Returns the files that the task is known to read. One may come several times.
    pub fn files(&self) -> impl Iterator<Item = &PinnedFile> {
        let of_splits = self.splits.iter().flat_map(|(_, splits)| splits.iter());
        let of_splits = of_splits.filter(|split| split.handle().is_none()).map(|split| &split.file.pinned);
        of_splits.chain(self.manifests.iter().map(|manifest| &manifest.file)).chain(&self.probed_file)
    }
}

/// Of the rows that [`Action::Text`] makes.
pub fn text_schema() -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("Query Plan", DataType::Utf8, true)]))
}

/// The rows that [`Action::BloomPart`] makes. Each has a run of the filter's words, and the bounds of its task's keys if those
/// are whole numbers.
pub fn bloom_part_schema() -> SchemaRef {
    Arc::new(Schema::new(vec![
        Field::new("first_word", DataType::UInt32, false),
        Field::new("bits", DataType::Binary, false),
        Field::new("least", DataType::Int64, true),
        Field::new("greatest", DataType::Int64, true),
    ]))
}

impl Action {
    /// For the kinds that need to know nothing of their stage.
    pub fn of(kind: &Kind) -> Self {
        match kind {
            Kind::Partial(template, Shrink::AnyGroups(groups)) => {
                Self::AnyGroups { template: template.clone(), groups: *groups }
            }
            Kind::RowWise(template)
            | Kind::Partial(template, _)
            | Kind::Grouped { template, .. }
            | Kind::Order { template, .. } => Self::Apply(template.clone()),
            Kind::Barrier => Self::Barrier,
            Kind::PartialTopN(top) => Self::PartialTopN(top.clone()),
            other => unreachable!("{other:?} is placed by its stage"),
        }
    }
}

impl Routing {
    /// Each boundary is the first key of a key range.
    pub fn key_range_of(boundaries: &[i64], key: i64) -> u32 {
        boundaries.partition_point(|boundary| *boundary <= key) as u32
    }
}

impl Operator {
    pub fn new(node: NodeIndex, action: Action, inputs: Vec<Self>) -> Self {
        Self { node, action, inputs, scalars: Vec::new() }
    }

    pub fn children(&self) -> impl Iterator<Item = &Self> {
        self.scalars.iter().map(|(_, scalar)| scalar).chain(&self.inputs)
    }

    /// Calls `visit` on every operator of the tree, children first.
    pub fn for_each<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        self.children().for_each(|child| child.for_each(visit));
        visit(self);
    }
}

impl Body {
    /// Whether its readers cannot tell how many tasks ran it. An action that is not listed here is never cut into pieces.
    pub fn is_divisible(&self) -> bool {
        use Action::{Apply, Barrier, Filter, Join, Keys, NotNull, PartialTopN, Read, Scan, Union};
        let mut is_divisible = true;
        self.for_each(&mut |Operator { action, .. }| {
            let is_leaf = matches!(action, Scan { .. } | Read { .. });
            let is_row_wise = matches!(action, Barrier | Filter(_) | NotNull(_) | Keys(_) | Union { .. });
            is_divisible &= is_leaf
                || is_row_wise
                || matches!(action, Apply(_) | PartialTopN(_) | Join { .. } | Action::Reuse { .. });
        });
        is_divisible
    }

    pub fn for_each<'a>(&'a self, visit: &mut impl FnMut(&'a Operator)) {
        self.root.for_each(visit);
        if let Routing::Range { bounds, .. } = &self.routing {
            bounds.for_each(visit);
        }
    }
}
