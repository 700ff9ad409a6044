//! Operators that will run in the same tasks, before they have become a stage.

use std::ops::Range;

use holdfast_plan::body::{Action, Operator, Port};
use holdfast_plan::graph::{Node, NodeIndex, Origin};
use holdfast_protocol::StageId;

use super::key_ranges::RangeTask;
use super::manifests::{Resolved, Unresolved};

#[derive(Clone, Copy, Debug)]
pub enum PortKind {
    Scan(NodeIndex),
    Read(StageId),
    Union,
}

#[derive(Debug)]
pub struct Fragment {
    pub root: Operator,
    pub partitioning: Partitioning,
    /// The scans and reads of which every task gets all.
    pub whole: Vec<Port>,
    pub volatile: bool,
    /// A guess, for all tasks together.
    pub rows: f64,
}

/// How a fragment's work is divided among tasks.
#[derive(Debug)]
pub enum Partitioning {
    Single,
    /// Each task gets some of these splits of a scan.
    Splits(Port, Range<usize>),
    /// The fragment has a scan whose manifests are yet to be read, and cannot become a stage until then.
    Unresolved(Unresolved),
    /// Each task gets some of these manifests of a scan.
    Manifests(NodeIndex, Range<usize>),
    /// Each task scans the splits in some partitions of the stage that has read the manifests.
    Resolved(Resolved),
    /// Each task gets one key range from each of the scans, and what is in that key range from each of `range_inputs`.
    KeyRanges {
        scans: Vec<Port>,
        range_inputs: Vec<Port>,
        range_tasks: Vec<RangeTask>,
    },
    /// Each task gets all that some of a stage's tasks made.
    Producers(Port),
    /// Each task gets one range of hashes from all of `reads`.
    Hashed {
        reads: Vec<Port>,
        keys: HashKeys,
    },
    /// As `Hashed`, but a range in which `divided` has too many rows is assigned to several tasks by producer, and each
    /// of them gets all of that range from `repeated`.
    Skewed {
        divided: Port,
        repeated: Port,
    },
    /// Each task gets enough of a stage for files of a good size, in whole partitions where those are small enough.
    Files(Port),
    /// Each task gets splits of a compaction's scan that make files of a good size.
    Compacted(Port),
    /// Each task gets one range of the sort keys, and the tasks are in their order.
    Ranges(Port),
    /// Each task runs one input of a union, which has a partitioning and whole ports of its own.
    Branches(Port, Vec<(Partitioning, Vec<Port>)>),
}

/// For each value that went into the hash, the columns that still hold it.
#[derive(Clone, Debug)]
pub struct HashKeys(Vec<Vec<usize>>);

impl HashKeys {
    pub fn new(columns: &[usize]) -> Self {
        Self(columns.iter().map(|column| vec![*column]).collect())
    }

    /// Whether rows that are equal in `columns` are in one task.
    pub fn within(&self, columns: &[usize]) -> bool {
        self.0.iter().all(|holders| holders.iter().any(|holder| columns.contains(holder)))
    }

    /// Whether hashing `columns`, in this order, would put every row where it is.
    pub fn are(&self, columns: &[usize]) -> bool {
        self.0.len() == columns.len() && self.0.iter().zip(columns).all(|(holders, column)| holders.contains(column))
    }

    pub fn columns(&self) -> Option<Vec<usize>> {
        self.0.iter().map(|holders| holders.first().copied()).collect()
    }

    /// The same keys in the output of `node`, given that these are in its input number `input`.
    pub fn through(&self, node: &Node, input: usize) -> Self {
        let copies = |holders: &Vec<usize>| {
            let is_holder = |origin: &Origin| origin.input == input && holders.contains(&origin.column);
            (0..node.origins.len()).filter(|column| node.origins[*column].iter().any(is_holder)).collect()
        };
        Self(self.0.iter().map(copies).collect())
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.0.iter_mut().zip(other.0).for_each(|(holders, more)| holders.extend(more));
        self
    }
}

impl Partitioning {
    pub fn through(self, node: &Node, input: usize) -> Self {
        match self {
            Self::Hashed { reads, keys } => Self::Hashed { reads, keys: keys.through(node, input) },
            other => other,
        }
    }
}

impl Fragment {
    pub fn single(root: Operator, whole: Vec<Port>, rows: f64) -> Self {
        Self { root, partitioning: Partitioning::Single, whole, volatile: false, rows }
    }

    /// An operator over several fragments, as one task. A caller that knows better sets the partitioning.
    pub fn combine(node: NodeIndex, action: Action, inputs: Vec<Self>) -> Self {
        let mut combined = Self::single(Operator::new(node, action, Vec::new()), Vec::new(), 1.0);
        for input in inputs {
            combined.root.inputs.push(input.root);
            combined.whole.extend(input.whole);
            combined.volatile |= input.volatile;
            combined.rows = combined.rows.max(input.rows);
        }
        combined
    }

    /// Puts a node with one input on top.
    pub fn apply(self, index: NodeIndex, node: &Node) -> Self {
        let root = Operator::new(index, Action::of(&node.kind), vec![self.root]);
        Self { root, partitioning: self.partitioning.through(node, 0), ..self }
    }

    pub fn is_single(&self) -> bool {
        matches!(self.partitioning, Partitioning::Single)
    }

    pub fn is_ordered(&self) -> bool {
        matches!(self.partitioning, Partitioning::Ranges(_))
    }

    pub fn hash_keys(&self) -> Option<&HashKeys> {
        match &self.partitioning {
            Partitioning::Hashed { keys, .. } => Some(keys),
            _ => None,
        }
    }
}
