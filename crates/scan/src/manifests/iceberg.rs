//! Fetches and decodes Iceberg manifests, rules files out, and matches the others with their deletes.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use holdfast_iceberg::{DeleteFiles, DeleteIndex, Manifest, Metadata, Scan};
use holdfast_plan::split::Splits;
use holdfast_plan::template::Expr;
use holdfast_tables::error::Result;
use holdfast_tables::schema::TableColumn;
use itertools::Itertools;

use super::Search;
use super::runs::RunCutter;

/// A task has this many manifests on their way, or fewer if those would be over `FETCHING_BYTES`.
const CONCURRENT_FETCHES: usize = 32;
const FETCHING_BYTES: usize = 32 << 20;
/// Deletes are matched to manifests with about this many entries at a time. Each time, their own manifests are read again.
const ENTRIES_IN_BATCH: usize = 1 << 16;

struct ManifestReader {
    search: Search,
    /// Its list of manifests begins with those of the search.
    scan: Scan,
    of_deletes: Vec<usize>,
}

/// A manifest of which some files may hold a passing row.
struct Selected {
    position: usize,
    manifest: Manifest,
    /// For each of its entries.
    keep: Vec<bool>,
}

/// `table` is as [`Metadata::encode`] gives it.
pub(super) fn read(
    search: Search,
    table: &[u8],
    summary_keys: Option<Vec<Expr>>,
) -> Result<BoxStream<'static, Result<RecordBatch>>> {
    let table = Arc::new(Metadata::decode(table, &search.manifests)?);
    // The table's own columns come before any subfields, metadata columns and other readings of them.
    let position = |column: &TableColumn| {
        table.columns.iter().position(|it| (it.key, it.field.name()) == (column.key, column.field.name()))
    };
    let read = search.exec.spec.columns.iter().map_while(position).collect_vec();
    let pruner = search.pruner.of_first_columns(read.len());
    let (of_data, of_deletes) = table.manifests_to_read(&read, &pruner);
    let scan = Scan { table, pruner, read, deletes: DeleteIndex::default(), summary_keys };
    let reader = Arc::new(ManifestReader { search, scan, of_deletes });
    let batches = stream::try_unfold((reader.read(of_data), reader), async |(mut manifests, reader)| {
        Ok(reader.next_batch(&mut manifests).await?.map(|batch| (batch, (manifests, reader))))
    });
    Ok(batches.boxed())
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
        let Some(first) = selected.first().map(|first| &self.search.manifests[first.position]) else { return Ok(None) };
        let deletes = self.deletes_for(&selected).await?;
        let (mut runs, mut summary_rows) = (Vec::new(), Vec::new());
        for mut files in selected {
            let spec = table.spec(&table.listed[files.position])?;
            summary_rows.extend(self.scan.summarize(spec, &files.manifest, &deletes, &mut files.keep));
            runs.extend(self.runs(&files, &deletes)?);
            tokio::task::yield_now().await;
        }
        runs.extend(
            (!summary_rows.is_empty())
                .then(|| (first.partitioner(self.search.action.partitions)(0), Splits(summary_rows))),
        );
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
        let mut cutter = RunCutter::new(&self.search.action);
        for (entry, keep) in files.manifest.entries.iter().zip(&files.keep).take(wanted) {
            if *keep { cutter.add(self.scan.split(spec, entry, deletes)?) } else { cutter.skip(&entry.extents()) }
        }
        Ok(self.search.finish(cutter, position))
    }

    /// The manifests at these positions, in order. They are fetched ahead, and decoded on the task's own thread.
    fn read(self: &Arc<Self>, positions: Vec<usize>) -> Manifests {
        let longest = positions.iter().map(|position| self.scan.table.listed[*position].manifest_length).max();
        let at_once = (FETCHING_BYTES / longest.unwrap_or(0).max(1) as usize).clamp(2, CONCURRENT_FETCHES);
        let (reader, decoder) = (self.clone(), self.clone());
        let fetch = move |position| reader.fetch(position).map(move |file| Ok((position, file?)));
        let decode = move |(position, file): (usize, Bytes)| {
            let (table, read) = (decoder.scan.table.clone(), decoder.scan.read.clone());
            async move { Ok((position, Manifest::decode(&file, &table.listed[position], &table, &read).await?)) }
        };
        stream::iter(positions).map(fetch).buffered(at_once).and_then(decode).boxed()
    }

    fn fetch(&self, position: usize) -> impl Future<Output = Result<Bytes>> + use<> {
        let (reader, table) = (&self.search.exec.reader, &self.scan.table);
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
