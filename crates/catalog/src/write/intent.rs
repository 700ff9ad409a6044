//! What a statement is going to do, as it is kept in the query's log.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
pub use holdfast_commit::Kind;
use holdfast_commit::Version;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, internal};
use iceberg::spec::{FormatVersion, PartitionSpec, Schema, SortField, Type};
use serde::{Deserialize, Serialize};

use super::external::ExternalChange;
use super::rows::RowChange;
use super::ticket::Ticket;
use super::unload::Export;
use super::upkeep::{OrphanRemoval, Upkeep};
use super::{Alteration, Fingerprint};
use crate::iceberg::TableMetadata;
use crate::view::{ViewComment, ViewMetadata};
use crate::{Request, TableName};

pub(crate) const SHORT_TOKEN_DIGITS: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    /// 128 random bits in hexadecimal. The catalog keeps them with the change, which is how a commit is known again.
    pub token: String,
    pub catalog: String,
    pub(crate) schema: String,
    /// Empty for an operation on the schema itself.
    pub(crate) name: String,
    /// See `Writable::position`.
    pub(crate) position: u64,
    /// The token at that position. Earlier releases do not write it.
    #[serde(default)]
    pub(crate) previous: Option<String>,
    /// See `Writable::root`. Earlier releases do not write it.
    #[serde(default)]
    pub(crate) root: Option<String>,
    pub(crate) operation: Operation,
    /// With `IF EXISTS` or `IF NOT EXISTS`: it is no error that another writer got there first.
    pub(crate) is_lenient: bool,
    /// False in the intents of earlier versions, which asked a REST catalog to create and to drop by the real name.
    #[serde(default)]
    pub(crate) uses_private_names: bool,
    /// Whether every try logs a request without a condition before sending it. A stored intent may lack this.
    #[serde(default)]
    pub(crate) logs_requests: bool,
    /// That of its request, for the summary of its snapshot. A stored intent may lack this.
    #[serde(default)]
    pub(crate) fingerprint: Option<String>,
    /// If the same request has been made before, its count. Nothing is then left to do.
    #[serde(default)]
    pub earlier_count: Option<u64>,
    /// Whether `auto_upkeep` may be on for its table afterwards. A stored intent may lack this.
    #[serde(default)]
    pub(crate) has_upkeep: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Operation {
    /// `IF EXISTS`, `IF NOT EXISTS` or an earlier run of the same request left nothing to do.
    Nothing,
    CreateSchema,
    DropSchema,
    /// Drops a schema with these tables and views, which are all that it had when the statement was planned.
    DropSchemaCascade(BTreeMap<String, Identity>),
    Write(Box<TableWrite>),
    PutView {
        view: Box<ViewMetadata>,
        replaces: bool,
    },
    CommentOnView {
        uuid: String,
        comment: ViewComment,
    },
    Drop(Identity),
    Rename {
        relation: Identity,
        to_schema: String,
        to_name: String,
    },
    RemoveOrphans(OrphanRemoval),
    /// In a Hive Metastore or Glue.
    External(ExternalChange),
    /// In no catalog.
    Unload(Export),
}

/// A name may be given to another table while a statement runs. The statement still means the one that it found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub kind: Kind,
    pub uuid: String,
    pub location: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TableWrite {
    pub uuid: String,
    pub base: Base,
    /// What the files are written with.
    #[serde(serialize_with = "holdfast_iceberg::serialize_schema")]
    pub schema: Schema,
    pub spec: PartitionSpec,
    pub folder: String,
    pub grant: Option<Arc<str>>,
    /// The least that its snapshot can get, if the table has such numbers. Earlier releases do not write it.
    #[serde(default)]
    pub sequence_number: Option<i64>,
    /// The snapshot that `main` was at when the write was planned.
    #[serde(default)]
    pub main: Option<i64>,
    /// The token of the table's latest write at that time.
    #[serde(default)]
    pub latest_write: Option<String>,
    /// A stored intent may lack this.
    #[serde(default)]
    pub ticket: Option<Ticket>,
}

impl TableWrite {
    /// The version of the table that the write was planned on, and which therefore lacks it.
    pub fn planned_on(&self) -> Version {
        Version { main: self.main, next_sequence_number: self.sequence_number, latest_write: self.latest_write.clone() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Base {
    /// The table as it is before its first snapshot.
    New(Box<TableMetadata>),
    Append,
    /// Discards whatever rows the table has by then.
    Replace(Replacement),
    /// Replaces a table that the query has read, unless its rows have changed since. This is a variant and not a field,
    /// because a release that did not know the field would ignore it and commit.
    Rewrite {
        replacement: Replacement,
        /// One for each name by which the query reads the table. `None` if it had no snapshot yet.
        snapshots_read: Vec<Option<i64>>,
    },
    /// A procedure of `ALTER TABLE ... EXECUTE`.
    Upkeep(Upkeep),
    /// A `DELETE`, an `UPDATE` or a `MERGE`.
    ChangeRows(RowChange),
    /// Removes whatever files the table has by then.
    Truncate,
    /// Changes the table's definition, and keeps its files.
    Alter(Alteration<Type>),
}

/// What `CREATE OR REPLACE TABLE` needs to give a table a new definition. The table keeps its history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Replacement {
    pub properties: HashMap<String, String>,
    /// The schema's ids above this one are new.
    pub last_column_id: i32,
    /// Earlier releases do not write it.
    #[serde(default)]
    pub has_other_writers: bool,
    #[serde(default)]
    pub sort_order: Vec<SortField>,
    /// `None` if the statement names none, so that the table keeps its own.
    pub format_version: Option<FormatVersion>,
}

impl Base {
    pub fn replacement(&self) -> Option<&Replacement> {
        match self {
            Self::Replace(replacement) | Self::Rewrite { replacement, .. } => Some(replacement),
            Self::New(_) | Self::Append | Self::Upkeep(_) | Self::ChangeRows(_) | Self::Truncate | Self::Alter(_) => {
                None
            }
        }
    }

    /// Whether its snapshot is a child of the table's current one.
    pub fn has_parent(&self) -> bool {
        matches!(self, Self::Append | Self::Upkeep(_) | Self::ChangeRows(_) | Self::Truncate | Self::Alter(_))
    }
}

/// The id of the snapshot that the write with this short token adds.
pub(super) fn snapshot_id_of(short_token: &str) -> i64 {
    (u64::from_str_radix(short_token, 16).unwrap_or_default() >> 1) as i64
}

impl Intent {
    pub(crate) fn new_token() -> String {
        format!("{:032x}", rand::random::<u128>())
    }

    /// One that does nothing so far, in a catalog that keeps no log.
    pub(crate) fn new(name: &TableName, request: &Request, fingerprint: Option<&Fingerprint>) -> Self {
        Self {
            token: Self::new_token(),
            catalog: name.catalog.clone(),
            schema: name.schema.clone(),
            name: name.table.clone(),
            position: 0,
            previous: None,
            root: None,
            operation: Operation::Nothing,
            is_lenient: request.is_lenient(),
            uses_private_names: true,
            logs_requests: true,
            has_upkeep: false,
            fingerprint: fingerprint.map(Fingerprint::for_summary),
            earlier_count: None,
        }
    }

    pub(crate) fn short_token(&self) -> &str {
        &self.token[..SHORT_TOKEN_DIGITS]
    }

    /// The same in every try, so that a catalog would refuse a second snapshot even if we offered it.
    pub(crate) fn snapshot_id(&self) -> i64 {
        snapshot_id_of(self.short_token())
    }

    pub fn encode(&self) -> Result<Bytes> {
        serde_json::to_vec(self).map(Bytes::from).map_err(internal)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        serde_json::from_slice(bytes).map_err(internal)
    }

    pub fn changes_anything(&self) -> bool {
        !matches!(self.operation, Operation::Nothing)
    }

    pub fn writes_table(&self) -> bool {
        matches!(self.operation, Operation::Write(_))
    }

    pub fn writes_existing_table(&self) -> bool {
        matches!(&self.operation, Operation::Write(write) if !matches!(write.base, Base::New(_)))
    }

    pub fn unloads(&self) -> bool {
        matches!(self.operation, Operation::Unload(_))
    }

    pub fn drops(&self) -> bool {
        matches!(self.operation, Operation::Drop(_) | Operation::DropSchemaCascade(_))
    }

    /// Through REST, `DROP SCHEMA ... CASCADE` drops each member in a step with a token of its own. They count from 0.
    pub(crate) fn token_of_step(&self, number: u64) -> String {
        format!("{:032x}", xxhash_rust::xxh3::xxh3_128_with_seed(self.token.as_bytes(), number))
    }

    /// The name that it gives to a table or a view, by creating or renaming that.
    pub fn new_name(&self) -> Option<TableName> {
        let (schema, name) = match &self.operation {
            Operation::Rename { to_schema, to_name, .. } => (to_schema, to_name),
            Operation::Write(write) if matches!(write.base, Base::New(_)) => (&self.schema, &self.name),
            Operation::PutView { .. } | Operation::External(ExternalChange::Create(_)) => (&self.schema, &self.name),
            _ => return None,
        };
        Some(TableName::new(&self.catalog, &schema.to_lowercase(), &name.to_lowercase()))
    }

    /// The exact name of the table that it leaves, if upkeep may be on for that.
    pub fn tended_table(&self) -> Option<TableName> {
        let (schema, name) = match &self.operation {
            Operation::Rename { to_schema, to_name, .. } => (to_schema, to_name),
            _ => (&self.schema, &self.name),
        };
        self.has_upkeep.then(|| TableName::new(&self.catalog, schema, name))
    }

    /// The tables and views that a `DROP SCHEMA ... CASCADE` drops with its schema.
    pub fn cascades_to(&self) -> Vec<TableName> {
        let Operation::DropSchemaCascade(members) = &self.operation else { return Vec::new() };
        let schema = self.schema.to_lowercase();
        members.keys().map(|name| TableName::new(&self.catalog, &schema, &name.to_lowercase())).collect()
    }

    pub(crate) fn exists(&self, kind: Kind) -> QueryError {
        self.taken(kind, &self.schema, &self.name)
    }

    pub(crate) fn taken(&self, kind: Kind, schema: &str, name: &str) -> QueryError {
        QueryError::new(ErrorCode::AlreadyExists, format!("{kind} '{}.{schema}.{name}' already exists", self.catalog))
    }

    pub(crate) fn missing(&self, kind: Kind) -> QueryError {
        QueryError::new(ErrorCode::TableNotFound, format!("{kind} '{self}' does not exist"))
    }

    pub(crate) fn schema_exists(&self) -> QueryError {
        QueryError::new(ErrorCode::AlreadyExists, format!("schema '{self}' already exists"))
    }

    pub(crate) fn missing_schema(&self, schema: &str) -> QueryError {
        QueryError::new(ErrorCode::SchemaNotFound, format!("schema '{}.{schema}' does not exist", self.catalog))
    }

    pub(crate) fn schema_not_empty(&self) -> QueryError {
        QueryError::new(ErrorCode::SchemaNotEmpty, format!("schema '{self}' still has tables or views"))
    }

    pub(crate) fn conflict(&self, what: &str) -> QueryError {
        QueryError::new(
            ErrorCode::CommitConflict,
            format!("'{self}' {what} while the statement ran; nothing was written"),
        )
    }
}

/// The name of what it changes.
impl fmt::Display for Intent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Operation::Unload(export) = &self.operation {
            return f.write_str(&export.place);
        }
        let dot = if self.name.is_empty() { "" } else { "." };
        write!(f, "{}.{}{dot}{}", self.catalog, self.schema, self.name)
    }
}
