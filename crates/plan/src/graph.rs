//! A query's operators as plain data: all that is needed to distribute them, and nothing of how they work.

use std::ops::RangeInclusive;

use datafusion::arrow::compute::SortOptions;
use datafusion::common::JoinType;
use holdfast_protocol::Optimizations;
use holdfast_tables::clustering::Clustering;
use serde::{Deserialize, Serialize};

use crate::files::Files;
use crate::reuse::Reusable;
use crate::scan::ScanSpec;
use crate::split::Split;
use crate::template::{EncodedSchema, Template};
use crate::write::WriteSpec;

/// An index into [`Graph::nodes`]. A node's inputs come before it.
pub type NodeIndex = usize;

#[derive(Debug, Serialize, Deserialize)]
pub struct Graph {
    pub nodes: Vec<Node>,
    pub root: NodeIndex,
    /// The subplans whose partial results may be kept between queries.
    pub reusable: Vec<Reusable>,
    /// The root reads their nodes only once they have been taken.
    pub skew_plans: Vec<SkewPlan>,
    pub result_schema: EncodedSchema,
    /// Whether the result is an account of the stages instead of their rows.
    pub explain: bool,
    /// Where the root's rows go, if not to the client.
    pub write: Option<WriteSpec>,
    /// Whether its tasks may use the work of other queries, and keep their own for later ones.
    pub may_reuse: bool,
    /// Those that the query runs without.
    pub disabled_optimizations: Optimizations,
}

/// Another way to make the rows of a window or an aggregate, which spreads a hot key over many tasks.
#[derive(Debug, Serialize, Deserialize)]
pub struct SkewPlan {
    /// The [`Kind::Grouped`] that it replaces.
    pub usual: NodeIndex,
    /// The node beneath that one whose rows it reads.
    pub input: NodeIndex,
    /// Its own nodes, of which the last gives its rows. They come before all that read `usual`.
    pub nodes: RangeInclusive<NodeIndex>,
    /// How many times the work of `usual` it takes. With 0, it is taken however few the slots are.
    pub cost: u8,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Node {
    pub kind: Kind,
    pub inputs: Vec<NodeIndex>,
    /// The scalar subqueries in its expressions, each under the number that the expressions know it by.
    pub scalars: Vec<(usize, NodeIndex)>,
    pub schema: EncodedSchema,
    /// For each column, the input columns that it is a copy of. Rows with one value there make only rows with that
    /// value here, whatever other rows there are. So a partitioning carries upward, and a filter downward.
    pub origins: Vec<Vec<Origin>>,
    /// Whether the same input rows, in another order or at another time, might give other rows.
    pub volatile: bool,
    /// Whether it makes exactly one row of each.
    pub is_projection: bool,
    /// A guess at the size of a row in memory.
    pub row_bytes: u32,
    /// A word or two for a stage's label. Empty if the operator is not worth naming.
    pub label: String,
    /// The operator in full. Empty unless the query is being explained.
    pub description: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub input: usize,
    pub column: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Kind {
    Scan(Scan),
    /// Works on each row by itself, so the rows may be spread in any way.
    RowWise(Template),
    /// The top of a view that leaves out what its reader may not see. Only filters of plain keys pass it.
    Barrier,
    /// Shrinks each task's rows for the [`Kind::Grouped`] above, which makes the same of any attempt's.
    Partial(Template, Shrink),
    /// Drops some of the rows that the window above would rank too low. Which ones depends on their order.
    PartialTopN(TopRows),
    /// Rows that are equal in `keys` must meet in one task. Without keys all rows must, which suits any operator.
    Grouped {
        template: Template,
        keys: Vec<usize>,
    },
    Join(Join),
    Union,
    /// The order of the result.
    Order {
        template: Template,
        keys: Vec<SortKey>,
    },
    /// A recursive CTE. It runs in one task with all that is beneath it, because it runs its inputs again and again.
    Recursive {
        name: String,
        distinct: bool,
    },
    WorkTable {
        name: String,
        schema: EncodedSchema,
        projection: Vec<usize>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Scan {
    pub spec: ScanSpec,
    pub files: Files,
    /// A guess at the rows that pass its filters.
    pub rows: u64,
    pub columns: Vec<ScanColumn>,
    /// How many of the table's columns it reads, from 0 to 1.
    pub share_of_columns: f32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ScanColumn {
    /// A guess at the number of values.
    pub distinct: u64,
    /// A guess at the share of rows that are NULL.
    pub nulls: f32,
    /// Only a scan whose files are listed has one.
    pub clustering: Option<Clustering>,
    /// Whether the files, or a sample of them, lie roughly in the column's order.
    pub seems_clustered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shrink {
    /// To a row for each group.
    Groups,
    /// To one row.
    Totals,
    /// To any so many rows.
    Any(u64),
    /// To the first so many rows in some order.
    First(u64),
    /// To a row for each of any so many groups, or of all if there are fewer. A group may have several rows.
    AnyGroups(u64),
}

/// The left input is the one that is held in memory, unless the join is swapped.
#[derive(Debug, Serialize, Deserialize)]
pub struct Join {
    pub template: Template,
    /// Pairs of left and right columns, of one type, in which matching rows are equal.
    pub keys: Vec<[usize; 2]>,
    pub nulls_match: bool,
    pub sides: [Side; 2],
    /// Whether it makes each left row at most once and no others, as a semi join does.
    pub only_tests_left: bool,
}

/// What a join does with the rows of one input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    /// Whether every task may be given all of them. Not if a row's fate depends on whether it matches at all,
    /// which no one task would know.
    pub replicable: bool,
    /// Whether those without a match leave no trace.
    pub needs_match: bool,
}

impl Side {
    pub fn both(join_type: JoinType) -> [Self; 2] {
        [Self::left(join_type), Self::left(join_type.swap())]
    }

    fn left(join_type: JoinType) -> Self {
        use JoinType::*;
        let replicable = matches!(join_type, Inner | Right | RightSemi | RightAnti | RightMark);
        Self { replicable, needs_match: replicable || join_type == LeftSemi }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortKey {
    pub column: usize,
    pub descending: bool,
    pub nulls_first: bool,
}

/// The first `rows` in `order` of each group of equal `keys`, and any that tie with them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TopRows {
    pub keys: Vec<usize>,
    pub order: SortKey,
    pub rows: u64,
    /// The operators between the window and the end of its filter. The ranks of other rows vary from attempt to
    /// attempt, so no stage may end there. With these in it, a subplan is shared only if they are shared too.
    pub readers: Vec<Template>,
}

impl SortKey {
    pub fn options(self) -> SortOptions {
        SortOptions { descending: self.descending, nulls_first: self.nulls_first }
    }
}

impl Node {
    /// Its inputs and its scalar subqueries.
    pub fn children(&self) -> impl Iterator<Item = NodeIndex> + '_ {
        self.inputs.iter().copied().chain(self.scalars.iter().map(|(_, node)| *node))
    }
}

impl Scan {
    /// The splits of a scan whose files are listed. It panics for any other.
    pub fn splits(&self) -> &[Split] {
        match &self.files {
            Files::Listed(splits) => splits,
            Files::Manifests(_) => unreachable!("the files of {} are not listed", self.spec.table()),
        }
    }

    /// Whether its files come over a link.
    pub fn is_remote(&self) -> bool {
        self.files.are_remote()
    }

    pub fn stored_bytes(&self) -> u64 {
        self.files.stored_bytes()
    }

    /// A guess at the stored bytes that it reads. However few columns those are, the rows must be worked on.
    pub fn read_bytes(&self) -> u64 {
        (self.stored_bytes() as f64 * f64::from(self.share_of_columns.max(0.25))).ceil() as u64
    }
}

impl Graph {
    /// Lets the readers of `usual` read its skew plan.
    pub fn take_skew_plan(&mut self, usual: NodeIndex) {
        let Some(instead) = self.skew_plan(usual).map(|plan| *plan.nodes.end()) else { return };
        let children = self.nodes[instead + 1..]
            .iter_mut()
            .flat_map(|node| node.inputs.iter_mut().chain(node.scalars.iter_mut().map(|(_, scalar)| scalar)));
        let inputs = self.skew_plans.iter_mut().map(|plan| &mut plan.input);
        children.chain(inputs).chain([&mut self.root]).filter(|it| **it == usual).for_each(|it| *it = instead);
    }

    pub fn skew_plan(&self, usual: NodeIndex) -> Option<&SkewPlan> {
        self.skew_plans.iter().find(|plan| plan.usual == usual)
    }

    /// A guess at the table data that all its scans read.
    pub fn read_bytes(&self) -> u64 {
        let bytes = |node: &Node| if let Kind::Scan(scan) = &node.kind { scan.read_bytes() } else { 0 };
        self.nodes.iter().map(bytes).fold(0, u64::saturating_add)
    }
}

impl Join {
    pub fn keys_of(&self, side: usize) -> Vec<usize> {
        self.keys.iter().map(|pair| pair[side]).collect()
    }
}

impl Shrink {
    pub fn rows_per_task(self) -> f64 {
        match self {
            Self::Groups => f64::INFINITY,
            Self::Totals => 1.0,
            Self::Any(rows) | Self::First(rows) | Self::AnyGroups(rows) => rows as f64,
        }
    }
}
