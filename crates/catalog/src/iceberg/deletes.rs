//! Which delete files apply to which data files, by partition and by sequence number.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use holdfast_tables::error::{Result, corrupt, unsupported};
use holdfast_tables::file::{Delete, PinnedFile};
use holdfast_tables::schema::TableColumn;
use iceberg::spec::{DataContentType, DataFileFormat, PartitionSpec, PrimitiveLiteral};

use super::manifest::{Entry, Partition};
use super::snapshot::Metadata;
use super::types::{self, Names};

#[derive(PartialEq, Eq, Hash)]
enum Scope {
    Table,
    Partition(i32, Partition),
    File(String),
}

impl Scope {
    /// The same partition must compare equal before and after its column's type was promoted.
    fn partition(spec: &PartitionSpec, entry: &Entry) -> Self {
        let promote = |value: &Option<PrimitiveLiteral>| match value {
            Some(PrimitiveLiteral::Int(number)) => Some(PrimitiveLiteral::Long((*number).into())),
            Some(PrimitiveLiteral::Float(number)) => Some(PrimitiveLiteral::Double(f64::from(number.0).into())),
            other => other.clone(),
        };
        Self::Partition(spec.spec_id(), entry.partition.iter().map(promote).collect())
    }
}

struct DeleteFile {
    sequence: i64,
    /// An error is raised only for a query that needs the file.
    file: Result<Arc<PinnedFile>>,
    kind: Kind,
}

enum Kind {
    Positions,
    Vector { bytes: Range<u64>, rows: u64 },
    Equality(Arc<[TableColumn]>),
}

#[derive(Default)]
pub struct DeleteIndex {
    by_scope: HashMap<Scope, Vec<DeleteFile>>,
    columns_by_ids: HashMap<Vec<i32>, Arc<[TableColumn]>>,
}

impl DeleteIndex {
    pub fn add(&mut self, table: &Metadata, spec: &PartitionSpec, entry: &Entry) -> Result<()> {
        let (scope, kind) = match (entry.content, &entry.target) {
            (DataContentType::Data, _) => {
                return Err(corrupt(&entry.path, "it is a data file in a manifest of deletes"));
            }
            (DataContentType::PositionDeletes, Some(path)) => match (entry.format, entry.blob.clone()) {
                (DataFileFormat::Puffin, Some(bytes)) => {
                    (Scope::File(path.clone()), Kind::Vector { bytes, rows: entry.rows })
                }
                _ => (Scope::File(path.clone()), Kind::Positions),
            },
            (DataContentType::PositionDeletes, None) => (Scope::partition(spec, entry), Kind::Positions),
            (DataContentType::EqualityDeletes, _) => {
                let scope = if spec.is_unpartitioned() { Scope::Table } else { Scope::partition(spec, entry) };
                (scope, Kind::Equality(self.equality_columns(table, entry)?))
            }
        };
        let file = DeleteFile { sequence: entry.sequence, file: entry.pin(&table.locator).map(Arc::new), kind };
        self.by_scope.entry(scope).or_default().push(file);
        Ok(())
    }

    /// Each data file's deletes then end with the same files, which lets a worker keep one table of their keys.
    pub fn sort_by_commit(&mut self) {
        let path = |delete: &DeleteFile| delete.file.as_ref().ok().map(|file| file.url.clone());
        self.by_scope.values_mut().for_each(|files| files.sort_by_cached_key(|delete| (delete.sequence, path(delete))));
    }

    pub fn applying_to(&self, spec: &PartitionSpec, data: &Entry) -> Result<Vec<Delete>> {
        if self.by_scope.is_empty() {
            return Ok(Vec::new());
        }
        let scopes = [Scope::File(data.path.clone()), Scope::partition(spec, data), Scope::Table];
        let candidates = || scopes.iter().filter_map(|scope| self.by_scope.get(scope)).flatten();
        // A vector has taken in all the position deletes that came before it, and none may follow it.
        let has_vector = candidates().any(|it| matches!(it.kind, Kind::Vector { .. }) && data.sequence <= it.sequence);
        let mut deletes = Vec::new();
        for DeleteFile { sequence, file, kind } in candidates().filter(|it| data.sequence <= it.sequence) {
            deletes.push(match kind {
                // An upsert adds a row and deletes its key in one commit, so equality spares the commit's own rows.
                Kind::Equality(_) if data.sequence == *sequence => continue,
                Kind::Equality(columns) => Delete::Equality { file: file.clone()?, columns: columns.clone() },
                Kind::Positions if has_vector => continue,
                Kind::Positions => Delete::Positions { file: file.clone()?, path: data.path.as_str().into() },
                Kind::Vector { bytes, rows } => {
                    Delete::Vector { file: file.clone()?, bytes: bytes.clone(), rows: *rows }
                }
            });
        }
        Ok(deletes)
    }

    /// A column that has been dropped since still decides which old rows are deleted.
    fn equality_columns(&mut self, table: &Metadata, entry: &Entry) -> Result<Arc<[TableColumn]>> {
        if let Some(columns) = self.columns_by_ids.get(&entry.equality_ids) {
            return Ok(columns.clone());
        }
        if entry.equality_ids.is_empty() {
            return Err(corrupt(&entry.path, "it is an equality delete file that names no columns"));
        }
        let schemas = Vec::from_iter(table.iceberg.schemas().chain([&table.schema]));
        let names = Names::of(&table.iceberg)?;
        let column = |id: &i32| match schemas.iter().rev().find_map(|schema| schema.as_struct().field_by_id(*id)) {
            Some(field) => match types::column(field, &names) {
                (column, None) => Ok(column),
                (_, Some(reason)) => Err(unsupported(format!("{} deletes by a column that has {reason}", entry.path))),
            },
            None => Err(unsupported(format!(
                "{} is an equality delete on a nested field, which is not supported",
                entry.path
            ))),
        };
        let columns: Arc<[TableColumn]> = entry.equality_ids.iter().map(column).collect::<Result<_>>()?;
        self.columns_by_ids.insert(entry.equality_ids.clone(), columns.clone());
        Ok(columns)
    }
}
