//! What a statement that writes asks of its catalog.

use std::time::Duration;

pub use holdfast_commit::Kind;
use holdfast_functions::Type;
use holdfast_plan::write::{Compression, UnloadFormat};
use serde::{Deserialize, Serialize};

use crate::View;

#[derive(Clone, Debug)]
pub enum Request {
    CreateSchema {
        if_not_exists: bool,
    },
    DropSchema {
        if_exists: bool,
        cascades: bool,
    },
    CreateTable {
        definition: TableDefinition,
        if_exists: IfExists,
    },
    Insert,
    Execute(Procedure),
    /// A `DELETE`, an `UPDATE` or a `MERGE`. Its plan is complete after [`crate::WritePlan::record_scans`].
    ChangeRows {
        /// False if it only deletes.
        adds_rows: bool,
    },
    Truncate,
    /// `sync_partition_metadata`.
    SyncPartitions(PartitionSync),
    Alter {
        /// `None` for a comment on a column, which may be a table's or a view's.
        kind: Option<Kind>,
        if_exists: bool,
        alteration: Alteration<Type>,
    },
    CreateView {
        view: View,
        if_exists: IfExists,
    },
    Drop {
        kind: Kind,
        if_exists: bool,
    },
    /// Within the catalog.
    Rename {
        kind: Kind,
        if_exists: bool,
        to_schema: String,
        to_name: String,
    },
    /// It names no catalog and no table.
    Unload(Unload),
}

/// Where an `UNLOAD` puts the rows of its query, and how.
#[derive(Clone, Debug)]
pub struct Unload {
    /// As the statement has it.
    pub place: String,
    pub columns: Vec<(String, Type)>,
    pub format: UnloadFormat,
    pub compression: Compression,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum IfExists {
    Fail,
    Keep,
    Replace,
}

/// How a table's partitions in a metastore are made to agree with its folders.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PartitionSync {
    pub adds: bool,
    pub drops: bool,
    /// Whether a folder may spell a column's name in any capitals.
    pub any_case: bool,
}

impl Request {
    /// Whether it has `IF EXISTS` or `IF NOT EXISTS`.
    pub fn is_lenient(&self) -> bool {
        match *self {
            Self::CreateSchema { if_not_exists: lenient }
            | Self::DropSchema { if_exists: lenient, .. }
            | Self::Alter { if_exists: lenient, .. }
            | Self::Drop { if_exists: lenient, .. }
            | Self::Rename { if_exists: lenient, .. } => lenient,
            Self::CreateTable { if_exists, .. } | Self::CreateView { if_exists, .. } => if_exists == IfExists::Keep,
            Self::Insert
            | Self::Execute(_)
            | Self::ChangeRows { .. }
            | Self::Truncate
            | Self::SyncPartitions(_)
            | Self::Unload(_) => false,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct TableDefinition {
    pub columns: Vec<ColumnDefinition>,
    pub comment: Option<String>,
    /// Those of `WITH`.
    pub properties: Vec<(String, Property)>,
}

#[derive(Clone, Debug)]
pub struct ColumnDefinition {
    pub name: String,
    pub ty: Type,
    pub is_required: bool,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Property {
    Text(String),
    List(Vec<String>),
    Map(Vec<(String, String)>),
}

/// One change of a definition. `T` is a column's type: as it was written, as SQL has it, or as Iceberg stores it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Alteration<T> {
    Column {
        /// The column's name, and then those of the fields that lead to one within it.
        path: Vec<String>,
        change: ColumnChange<T>,
        /// Whether it has `IF EXISTS`, or for a new column `IF NOT EXISTS`.
        is_lenient: bool,
    },
    /// A value of `None` stands for `DEFAULT`.
    SetProperties(Vec<(String, Option<Property>)>),
    Comment(Option<String>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnChange<T> {
    Add { ty: T, comment: Option<String>, position: ColumnPosition },
    Rename(String),
    Drop,
    SetType(T),
    DropNotNull,
    Comment(Option<String>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnPosition {
    First,
    After(String),
    Last,
}

impl<T> Alteration<T> {
    /// Converts the type that it has, if any.
    pub fn map_type<U, E>(self, convert: impl FnOnce(&T) -> Result<U, E>) -> Result<Alteration<U>, E> {
        use ColumnChange::*;
        Ok(match self {
            Self::SetProperties(properties) => Alteration::SetProperties(properties),
            Self::Comment(comment) => Alteration::Comment(comment),
            Self::Column { path, change, is_lenient } => {
                let change = match change {
                    Add { ty, comment, position } => Add { ty: convert(&ty)?, comment, position },
                    SetType(ty) => SetType(convert(&ty)?),
                    Rename(name) => Rename(name),
                    Drop => Drop,
                    DropNotNull => DropNotNull,
                    Comment(comment) => Comment(comment),
                };
                Alteration::Column { path, change, is_lenient }
            }
        })
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Procedure {
    /// Its plan is complete after [`crate::WritePlan::choose_files`].
    Optimize {
        file_size_threshold: u64,
    },
    OptimizeManifests,
    ExpireSnapshots {
        retention: Duration,
        /// Whether the statement names no retention, so that a longer one of the table counts.
        is_default: bool,
        retain_last: Option<usize>,
    },
    RemoveOrphanFiles {
        retention: Duration,
    },
    RollbackToSnapshot {
        snapshot_id: i64,
    },
    Automatic(Automatic),
}

/// A procedure as the cluster's jobs run it. It does only what its table's `auto_upkeep` allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Automatic {
    MergeManifests,
    /// Its plan is complete after [`crate::WritePlan::choose_files`].
    Compaction,
    Expiry,
}
