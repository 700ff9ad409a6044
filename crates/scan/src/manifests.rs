//! Reads some manifests of a large Iceberg scan, and gives the splits that the scan's filters cannot rule out.
//!
//! Every attempt gives the same rows, each for the same partition. Runs are cut at places that depend only on their
//! manifest, and nothing depends on the order in which fetches end.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use datafusion::error::Result as DataFusionResult;
use datafusion::execution::TaskContext;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use holdfast_iceberg::{DeleteFiles, DeleteIndex, Manifest, Metadata, Scan};
use holdfast_plan::body::ReadManifests;
use holdfast_plan::files::ManifestRef;
use holdfast_plan::split::{Extent, OPEN_COST_BYTES, Split, Splits, keep_by_path};
use holdfast_tables::error::{Result, external};
use holdfast_tables::prune::Pruner;
use holdfast_tables::schema::{TableColumn, schema_of};
use itertools::Itertools;

use crate::ScanExec;

/// A task has this many manifests on their way, or fewer if those would be over `FETCHING_BYTES`.
const CONCURRENT_FETCHES: usize = 32;
const FETCHING_BYTES: usize = 32 << 20;
/// Deletes are matched to manifests with about this many entries at a time. Each time, their own manifests are read again.
const ENTRIES_IN_BATCH: usize = 1 << 16;

struct ManifestReader {
    exec: ScanExec,
    /// Its list of manifests begins with `manifests`.
    scan: Scan,
    /// Unlike that of `scan`, it knows the metadata columns too.
    pruner: Pruner,
    manifests: Vec<ManifestRef>,
    of_deletes: Vec<usize>,
    run_bytes: u64,
    partitions: u32,
}

/// A manifest of which some files may hold a passing row.
struct Selected {
    position: usize,
    manifest: Manifest,
    /// For each of its entries.
    keep: Vec<bool>,
}

impl ScanExec {
    /// Finds the splits that this scan has to read of the files in `manifests`. The rows have [`Splits::schema`].
    pub fn read_manifests(
        &self,
        action: &ReadManifests,
        manifests: Vec<ManifestRef>,
        context: &TaskContext,
    ) -> DataFusionResult<BoxStream<'static, DataFusionResult<RecordBatch>>> {
        let table = Arc::new(Metadata::decode(&action.table, &manifests).map_err(external)?);
        // The table's own columns come before any subfields and metadata columns.
        let own = self.spec.columns.iter().take_while(|it| it.metadata.is_none() && it.parents.is_empty());
        let position = |column: &TableColumn| table.columns.iter().position(|it| it.key == column.key);
        let read = own.map_while(position).collect_vec();
        let pruner = Pruner::new(&schema_of(self.spec.columns.iter()), self.filters.iter().chain(&self.hints));
        let summary_keys = self.spec.decode_summary_keys(context)?;
        let scan = Scan {
            table,
            pruner: pruner.of_first_columns(read.len()),
            read,
            deletes: DeleteIndex::default(),
            summary_keys,
        };
        let (of_data, of_deletes) = scan.table.manifests_to_read(&scan.read, &scan.pruner);
        let &ReadManifests { run_bytes, partitions, .. } = action;
        let reader = ManifestReader { exec: self.clone(), scan, pruner, manifests, of_deletes, run_bytes, partitions };
        let reader = Arc::new(reader);
        let batches = stream::try_unfold((reader.read(of_data), reader), async |(mut manifests, reader)| {
            Ok(reader.next_batch(&mut manifests).await?.map(|batch| (batch, (manifests, reader))))
        });
        Ok(batches.map_err(external).boxed())
    }
}

/// Manifests with their positions in the list.
type Manifests = BoxStream<'static, Result<(usize, Manifest)>>;

impl ManifestReader {
    async fn next_batch(self: &Arc<Self>, manifests: &mut Manifests) -> Result<Option<RecordBatch>> {
        let (table, mut selected, mut entries) = (&self.scan.table, Vec::new(), 0);
        while entries < ENTRIES_IN_BATCH
            && let Some((position, manifest)) = manifests.try_next().await?
        {
            let keep = self.scan.keep(&table.listed[position], &manifest)?;
            if keep.contains(&true) {
                entries += keep.len();
                selected.push(Selected { position, manifest, keep });
            }
        }
        let Some(first) = selected.first().map(|first| &self.manifests[first.position]) else { return Ok(None) };
        let deletes = self.deletes_for(&selected).await?;
        let (mut runs, mut summary_rows) = (Vec::new(), Vec::new());
        for mut files in selected {
            let spec = table.spec(&table.listed[files.position])?;
            summary_rows.extend(self.scan.summarize(spec, &files.manifest, &deletes, &mut files.keep));
            runs.extend(self.runs(&files, &deletes)?);
            tokio::task::yield_now().await;
        }
        runs.extend((!summary_rows.is_empty()).then(|| (first.partitioner(self.partitions)(0), Splits(summary_rows))));
        Ok(Some(Splits::to_rows(runs)))
    }

    /// Indexes all delete files that may apply to one of `files`.
    async fn deletes_for(self: &Arc<Self>, files: &[Selected]) -> Result<DeleteIndex> {
        let (table, of_data) = (&self.scan.table, files.iter().map(|it| it.position).collect_vec());
        let mut of_deletes = self.of_deletes.clone();
        of_deletes.retain(|deletes| of_data.iter().any(|data| table.may_delete_from(*deletes, *data)));
        if of_deletes.is_empty() {
            return Ok(DeleteIndex::default());
        }
        let entries = files.iter().flat_map(|it| it.manifest.entries.iter().zip(&it.keep));
        let paths: HashSet<&str> = entries.filter_map(|(entry, keep)| keep.then_some(entry.path.as_str())).collect();
        let (mut deletes, mut manifests) = (DeleteFiles::default(), self.read(of_deletes));
        while let Some((position, manifest)) = manifests.try_next().await? {
            let spec = table.spec(&table.listed[position])?;
            for entry in &manifest.entries {
                if entry.only_data_file().is_none_or(|path| paths.contains(path)) {
                    deletes.add(table, spec, entry)?;
                }
            }
        }
        Ok(deletes.into_index())
    }

    /// Groups the files of one manifest into runs, each with its partition.
    fn runs(&self, files: &Selected, deletes: &DeleteIndex) -> Result<Vec<(u32, Splits)>> {
        let (table, position) = (&self.scan.table, files.position);
        let spec = table.spec(&table.listed[position])?;
        let wanted = files.keep.iter().rposition(|keep| *keep).map_or(0, |last| last + 1);
        let mut cutter = RunCutter { run_bytes: self.run_bytes, run: 0, filled_bytes: 0 };
        let (mut splits, mut runs) = (Vec::new(), Vec::new());
        for (entry, keep) in files.manifest.entries.iter().zip(&files.keep).take(wanted) {
            let of_extents = cutter.add_file(&entry.extents());
            if *keep {
                splits.push(self.scan.split(spec, entry, deletes)?);
                runs.push(of_extents);
            }
        }
        let keep = keep_by_path(&splits, &self.exec.spec.columns, &self.pruner);
        let kept = splits.iter().zip(&runs).zip(keep).filter_map(|(file, keep)| keep.then_some(file));
        let extents = kept.flat_map(|(split, runs)| split.extents().zip(runs)).collect_vec();
        let partition_of = self.manifests[position].partitioner(self.partitions);
        let run = |run: &[(Split, &u64)]| (partition_of(*run[0].1), Splits(Split::joined(run.iter().map(|it| &it.0))));
        Ok(extents.chunk_by(|a, b| a.1 == b.1).map(run).collect())
    }

    /// The manifests at these positions, in order. They are fetched ahead, and decoded on the task's own thread.
    fn read(self: &Arc<Self>, positions: Vec<usize>) -> Manifests {
        let longest = positions.iter().map(|position| self.scan.table.listed[*position].manifest_length).max();
        let at_once = (FETCHING_BYTES / longest.unwrap_or(0).max(1) as usize).clamp(2, CONCURRENT_FETCHES);
        let (reader, table) = (self.clone(), self.scan.table.clone());
        let fetch = move |position| reader.fetch(position).map(move |file| Ok((position, file?)));
        let decode = move |(position, file): (usize, Bytes)| {
            let table = table.clone();
            async move { Ok((position, Manifest::decode(&file, &table.listed[position], &table).await?)) }
        };
        stream::iter(positions).map(fetch).buffered(at_once).and_then(decode).boxed()
    }

    fn fetch(&self, position: usize) -> impl Future<Output = Result<Bytes>> + use<> {
        let (reader, table) = (&self.exec.reader, &self.scan.table);
        let (storage, ticket) = (reader.footers.storage().clone(), reader.columns.ticket().clone());
        let (address, waiting) = (table.locator.address(&table.listed[position].manifest_path), ticket.awaits_store());
        reader.start(false, async move {
            let file = storage.read(&address?).await?;
            ticket.add_store_get();
            ticket.add_store_bytes(file.len() as u64);
            drop(waiting);
            Ok(file)
        })
    }
}

/// Numbers the runs of one manifest. Files that are ruled out count too, so that every query cuts at the same places.
struct RunCutter {
    run_bytes: u64,
    run: u64,
    filled_bytes: u64,
}

impl RunCutter {
    /// Returns the run of each of the file's extents.
    fn add_file(&mut self, extents: &[Extent]) -> Vec<u64> {
        let add = |extent: &Extent| {
            if self.filled_bytes >= self.run_bytes {
                (self.run, self.filled_bytes) = (self.run + 1, 0);
            }
            self.filled_bytes = self.filled_bytes.saturating_add(extent.bytes.end - extent.bytes.start);
            self.run
        };
        let runs = extents.iter().map(add).collect();
        self.filled_bytes = self.filled_bytes.saturating_add(OPEN_COST_BYTES);
        runs
    }
}
