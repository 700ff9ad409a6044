//! The rows that a task deletes, as a bitmap for each data file.
//!
//! One task gets all of a statement's deletes from a file. It adds those that the file had, so that its delete file or
//! deletion vector replaces the earlier ones, and a reader never needs more than one.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int64Type;
use datafusion::common::{Result, internal_err};
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_iceberg::{Manifests, Metadata};
use holdfast_plan::write::{CHANGE_COLUMNS, DeleteForm, TargetSnapshot, WrittenColumns, WrittenDeletes, WrittenFile};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{external, internal};
use holdfast_tables::file::{Deletes, EntryId};
use holdfast_tables::storage::Storage;
use roaring::RoaringTreemap;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::file::Files;
use crate::{position_deletes, puffin};

/// Of how many data files the earlier deletes are read at once.
const READS_AT_ONCE: usize = 16;
/// What a position takes in a sparse bitmap. In a dense one it takes less.
const BYTES_PER_POSITION: usize = 2;

/// Reads the positions that a data file's delete files or deletion vector list. That is a scan's work.
pub type ReadDeletes =
    Arc<dyn Fn(Vec<Deletes>) -> BoxFuture<'static, Result<RoaringTreemap, QueryError>> + Send + Sync>;

pub struct Deletions {
    snapshot: Arc<TargetSnapshot>,
    files: BTreeMap<EntryId, Deleted>,
    positions: usize,
}

#[derive(Default)]
struct Deleted {
    positions: RoaringTreemap,
    /// How many of them get no new values.
    rows: u64,
}

/// All the deletes of one data file, the earlier ones too.
pub struct FileDeletes {
    id: EntryId,
    pub path: String,
    pub positions: RoaringTreemap,
    deleted_rows: u64,
}

/// What the manifests say of a data file.
struct Listed {
    path: String,
    rows: u64,
    deletes: Vec<Deletes>,
}

impl Deletions {
    pub fn new(snapshot: Arc<TargetSnapshot>) -> Self {
        Self { snapshot, files: BTreeMap::new(), positions: 0 }
    }

    pub fn memory_bytes(&self) -> usize {
        self.positions * BYTES_PER_POSITION
    }

    /// Notes the rows that a batch deletes. Returns those that it adds, without the [`CHANGE_COLUMNS`].
    pub fn take_from(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let Some((values, [is_added, files, positions])) = batch.columns().split_last_chunk::<CHANGE_COLUMNS>() else {
            return internal_err!("changed rows lack a column");
        };
        let (is_added, files) = (is_added.as_boolean(), files.as_binary_view());
        let positions = positions.as_primitive::<Int64Type>();
        let rows = Vec::from_iter(files.iter().enumerate().filter_map(|(row, file)| Some((row, file?))));
        for run in rows.chunk_by(|a, b| a.1 == b.1) {
            let Some(id) = EntryId::from_bytes(run[0].1) else { return internal_err!("a changed row names no file") };
            let deleted = self.files.entry(id).or_default();
            for (row, _) in run {
                if !deleted.positions.insert(positions.value(*row) as u64) {
                    let message = "One MERGE target table row matched more than one source row";
                    return Err(external(QueryError::new(ErrorCode::ConstraintViolation, message)));
                }
                deleted.rows += u64::from(!is_added.value(*row));
            }
        }
        self.positions += rows.len();
        Ok(filter_record_batch(&batch.project(&Vec::from_iter(0..values.len()))?, is_added)?)
    }

    pub async fn write(self, files: &mut Files) -> Result<()> {
        if self.files.is_empty() {
            return Ok(());
        }
        let (io, read) = (files.destination.access.io.clone(), files.destination.read_deletes.clone());
        let (storage, ids) = (files.destination.storage.clone(), self.files.keys().copied().collect());
        let (listed, uses_vectors) = spawn(&io, look_up(self.snapshot, storage, ids)).await?;
        let with_earlier = |((id, deleted), Listed { path, rows, deletes }): ((EntryId, Deleted), Listed)| {
            let earlier = spawn(&io, read(deletes));
            async move {
                let positions = deleted.positions | earlier.await?;
                Result::<_>::Ok((FileDeletes { id, path, positions, deleted_rows: deleted.rows }, rows))
            }
        };
        let mut all = stream::iter(self.files.into_iter().zip(listed)).map(with_earlier).buffered(READS_AT_ONCE);
        while let Some((deletes, rows)) = all.try_next().await? {
            if deletes.positions.len() == rows && deletes.positions.max() < Some(rows) {
                files.record([deletes.describe(String::new(), 0, DeleteForm::WholeFile)]);
            } else if uses_vectors {
                puffin::write(deletes, files).await?;
            } else {
                position_deletes::write(&deletes, files).await?;
            }
        }
        Ok(())
    }
}

impl FileDeletes {
    /// `name` and `bytes` are those of the file that holds them.
    pub fn describe(&self, name: String, bytes: u64, form: DeleteForm) -> WrittenFile {
        let deletes = Some(Box::new(WrittenDeletes { data_file: self.id, form, deleted_rows: self.deleted_rows }));
        WrittenFile {
            name,
            bytes,
            rows: self.positions.len(),
            columns: WrittenColumns::encode(&[]),
            deletes,
            ..WrittenFile::default()
        }
    }
}

/// Also returns whether the table takes deletion vectors, which came with row lineage in format version 3.
async fn look_up(
    snapshot: Arc<TargetSnapshot>,
    storage: Storage,
    ids: Vec<EntryId>,
) -> Result<(Vec<Listed>, bool), QueryError> {
    let table = Metadata::of_target(snapshot, &storage).await?;
    let reader = Manifests::with_capacity(storage, 0);
    let targets = table.targets(&reader, &ids).await?;
    let deletes = table.position_deletes(&reader, &Vec::from_iter(targets.values())).await?;
    let listed = targets.into_values().zip(deletes);
    let listed = listed.map(|(target, deletes)| Listed { path: target.entry.path, rows: target.entry.rows, deletes });
    Ok((listed.collect(), table.iceberg.next_row_id().is_some()))
}

/// Starts a read on the runtime that does the I/O. It is abandoned if the attempt is.
fn spawn<T: Send + 'static, F: Future<Output = Result<T, QueryError>> + Send + 'static>(
    io: &Handle,
    read: F,
) -> impl Future<Output = Result<T>> + use<T, F> {
    let task = AbortOnDropHandle::new(io.spawn(read));
    async { task.await.map_err(internal).flatten().map_err(external) }
}
