//! Which delete files apply to which data files, by partition and by sequence number.

use std::collections::HashMap;
use std::sync::Arc;

use holdfast_protocol::QueryError;
use holdfast_tables::error::{Result, corrupt, unsupported};
use holdfast_tables::file::{DeleteKind, DeleteList, Deletes, PinnedFile};
use holdfast_tables::schema::TableColumn;
use iceberg::spec::{DataContentType, DataFileFormat, NestedField, PartitionSpec, StructType, Type};

use super::manifest::{Entry, Partition};
use super::partitions::is_orphan;
use super::snapshot::Metadata;
use super::types::{self, Names};

#[derive(PartialEq, Eq, Hash)]
enum Scope {
    Table,
    /// Every file of a partition spec.
    Spec(i32),
    /// Those of them whose partition is lost.
    Lost(i32),
    Partition(i32, Partition),
    File(String),
}

impl Scope {
    fn partition(spec: &PartitionSpec, entry: &Entry) -> Self {
        Self::Partition(spec.spec_id(), entry.partition.clone())
    }
}

struct DeleteFile {
    sequence: i64,
    file: Result<Arc<PinnedFile>>,
}

/// The delete files of a scan, as its manifests are read.
#[derive(Default)]
pub struct DeleteFiles {
    by_scope: HashMap<Scope, Vec<(DeleteKind, Vec<DeleteFile>)>>,
    columns_by_ids: HashMap<Vec<i32>, Arc<[TableColumn]>>,
}

#[derive(Default)]
pub struct DeleteIndex(HashMap<Scope, Vec<Committed>>);

/// The delete files of one kind in one scope. Those that apply to a data file are the last few, so that data files can
/// share the list, and a worker can keep one table of its keys.
struct Committed {
    list: Arc<DeleteList>,
    /// For each of its files.
    sequences: Vec<i64>,
    /// The latest file that cannot be read, which fails only a query that needs it.
    unreadable: Option<(i64, QueryError)>,
}

impl Committed {
    fn new(kind: DeleteKind, mut files: Vec<DeleteFile>) -> Self {
        files.sort_by_cached_key(|it| (it.sequence, it.file.as_ref().ok().map(|file| file.url.clone())));
        let unreadable = files.iter().rev().find_map(|it| Some((it.sequence, it.file.clone().err()?)));
        let (sequences, files) = files.into_iter().filter_map(|it| Some((it.sequence, it.file.ok()?))).unzip();
        Self { list: Arc::new(DeleteList { kind, files }), sequences, unreadable }
    }

    fn applying_to(&self, data: &Entry) -> Option<Result<Deletes>> {
        // An upsert adds a row and deletes its key in one commit, so equality spares the commit's own rows.
        let spares_own = matches!(self.list.kind, DeleteKind::Equality(_));
        let applies = |sequence: i64| sequence > data.sequence || (sequence == data.sequence && !spares_own);
        if let Some((_, error)) = self.unreadable.as_ref().filter(|(sequence, _)| applies(*sequence)) {
            return Some(Err(error.clone()));
        }
        let first = self.sequences.partition_point(|sequence| !applies(*sequence));
        (first < self.sequences.len())
            .then(|| Ok(Deletes { list: self.list.clone(), first, path: data.path.as_str().into() }))
    }
}

impl DeleteIndex {
    pub fn applying_to(&self, spec: &PartitionSpec, data: &Entry) -> Result<Vec<Deletes>> {
        if self.0.is_empty() {
            return Ok(Vec::new());
        }
        let lost = data.is_partition_lost.then(|| Scope::Lost(spec.spec_id()));
        let scopes =
            [Scope::File(data.path.clone()), Scope::partition(spec, data), Scope::Spec(spec.spec_id()), Scope::Table];
        let lists = scopes.iter().chain(&lost).filter_map(|scope| self.0.get(scope)).flatten();
        let mut found = Vec::from_iter(lists.filter_map(|it| Some((&it.list.kind, it.applying_to(data)?))));
        // A vector has taken in all the position deletes that came before it, and none may follow it.
        if found.iter().any(|(kind, _)| matches!(kind, DeleteKind::Vector { .. })) {
            found.retain(|(kind, _)| **kind != DeleteKind::Positions);
        }
        found.into_iter().map(|(_, deletes)| deletes).collect()
    }
}

impl DeleteFiles {
    pub fn add(&mut self, table: &Metadata, spec: &PartitionSpec, entry: &Entry) -> Result<()> {
        let may_be_lost = entry.is_partition_lost || spec.fields().iter().any(|field| is_orphan(field, &table.schema));
        let (scope, kind) = match (entry.content, &entry.target) {
            (DataContentType::Data, _) => {
                return Err(corrupt(&entry.path, "it is a data file in a manifest of deletes"));
            }
            (DataContentType::PositionDeletes, Some(path)) => match (entry.format, entry.blob.clone()) {
                (DataFileFormat::Puffin, Some(bytes)) => {
                    (Scope::File(path.clone()), DeleteKind::Vector { bytes, rows: entry.rows })
                }
                _ => (Scope::File(path.clone()), DeleteKind::Positions),
            },
            // It names its data files, so a wider scope deletes no more.
            (DataContentType::PositionDeletes, None) if may_be_lost => {
                (Scope::Spec(spec.spec_id()), DeleteKind::Positions)
            }
            (DataContentType::PositionDeletes, None) => (Scope::partition(spec, entry), DeleteKind::Positions),
            (DataContentType::EqualityDeletes, _) => {
                let scope = if spec.is_unpartitioned() { Scope::Table } else { Scope::partition(spec, entry) };
                (scope, DeleteKind::Equality(self.equality_columns(table, entry)?))
            }
        };
        if may_be_lost && matches!(scope, Scope::Partition(..)) {
            let doubtful =
                if entry.is_partition_lost { Scope::Spec(spec.spec_id()) } else { Scope::Lost(spec.spec_id()) };
            let reason =
                "deletes from a partition whose column is dropped, and the manifests no longer say which that is";
            let file = Err(unsupported(format!("{} {reason}", entry.path)));
            self.insert(doubtful, kind.clone(), DeleteFile { sequence: entry.sequence, file });
        }
        self.insert(
            scope,
            kind,
            DeleteFile { sequence: entry.sequence, file: entry.pin(&table.locator).map(Arc::new) },
        );
        Ok(())
    }

    fn insert(&mut self, scope: Scope, kind: DeleteKind, file: DeleteFile) {
        let lists = self.by_scope.entry(scope).or_default();
        match lists.iter_mut().find(|(known, _)| *known == kind) {
            Some((_, files)) => files.push(file),
            None => lists.push((kind, vec![file])),
        }
    }

    pub fn into_index(self) -> DeleteIndex {
        let sort = |lists: Vec<_>| lists.into_iter().map(|(kind, files)| Committed::new(kind, files)).collect();
        DeleteIndex(self.by_scope.into_iter().map(|(scope, lists)| (scope, sort(lists))).collect())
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
        let column = |id: &i32| match schemas.iter().rev().find_map(|schema| path_to(schema.as_struct(), *id)) {
            Some(field) => match types::column(&field, &names) {
                (column, None) => Ok(TableColumn { key: *id, ..column }),
                (_, Some(reason)) => Err(unsupported(format!("{} deletes by a column that has {reason}", entry.path))),
            },
            None => {
                Err(corrupt(&entry.path, format!("it deletes by the field id {id}, which is in no column or struct")))
            }
        };
        let columns: Arc<[TableColumn]> = entry.equality_ids.iter().map(column).collect::<Result<_>>()?;
        self.columns_by_ids.insert(entry.equality_ids.clone(), columns.clone());
        Ok(columns)
    }
}

/// Finds the field of `parent` that is or holds the field with this id, and removes all else from it. Iceberg allows no
/// key within a list or a map.
fn path_to(parent: &StructType, id: i32) -> Option<NestedField> {
    parent.fields().iter().find_map(|field| match &*field.field_type {
        _ if field.id == id => Some(NestedField::clone(field)),
        Type::Struct(members) => {
            let pruned = StructType::new(vec![Arc::new(path_to(members, id)?)]);
            Some(NestedField { field_type: Box::new(Type::Struct(pruned)), ..NestedField::clone(field) })
        }
        _ => None,
    })
}
