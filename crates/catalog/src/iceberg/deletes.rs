//! Which delete files apply to which data files, by partition and by sequence number.

use std::collections::HashMap;
use std::sync::Arc;

use holdfast_tables::error::{Result, corrupt, unsupported};
use holdfast_tables::file::{Delete, PinnedFile};
use holdfast_tables::schema::TableColumn;
use iceberg::spec::{DataContentType, PartitionSpec, PrimitiveLiteral};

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
    /// `None` if it deletes by position.
    columns: Option<Arc<[TableColumn]>>,
}

#[derive(Default)]
pub struct DeleteIndex {
    by_scope: HashMap<Scope, Vec<DeleteFile>>,
    columns_by_ids: HashMap<Vec<i32>, Arc<[TableColumn]>>,
}

impl DeleteIndex {
    pub fn add(&mut self, table: &Metadata, spec: &PartitionSpec, entry: &Entry) -> Result<()> {
        let (scope, columns) = match (entry.content, &entry.target) {
            (DataContentType::Data, _) => {
                return Err(corrupt(&entry.path, "it is a data file in a manifest of deletes"));
            }
            (DataContentType::PositionDeletes, Some(path)) => (Scope::File(path.clone()), None),
            (DataContentType::PositionDeletes, None) => (Scope::partition(spec, entry), None),
            (DataContentType::EqualityDeletes, _) => {
                let scope = if spec.is_unpartitioned() { Scope::Table } else { Scope::partition(spec, entry) };
                (scope, Some(self.equality_columns(table, entry)?))
            }
        };
        let file = DeleteFile { sequence: entry.sequence, file: entry.pin(&table.locator).map(Arc::new), columns };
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
        let mut deletes = Vec::new();
        for candidate in scopes.iter().filter_map(|scope| self.by_scope.get(scope)).flatten() {
            // An upsert adds a row and deletes its key in one commit, so equality spares the commit's own rows.
            match &candidate.columns {
                Some(columns) if data.sequence < candidate.sequence => {
                    deletes.push(Delete::Equality { file: candidate.file.clone()?, columns: columns.clone() });
                }
                None if data.sequence <= candidate.sequence => {
                    deletes.push(Delete::Positions { file: candidate.file.clone()?, path: data.path.as_str().into() });
                }
                _ => {}
            }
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
        let mut schemas: Vec<_> = table.iceberg.schemas_iter().collect();
        schemas.sort_by_key(|schema| (schema.schema_id() == table.iceberg.current_schema_id(), schema.schema_id()));
        let names = Names::of(&table.iceberg)?;
        let column = |id: &i32| match schemas.iter().rev().find_map(|schema| schema.as_struct().field_by_id(*id)) {
            Some(field) => types::column(field, &names),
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
