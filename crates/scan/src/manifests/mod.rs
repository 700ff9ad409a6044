//! Reads some manifests of a large scan, and gives the splits that the scan's filters cannot rule out.
//!
//! Every attempt gives the same rows, each for the same partition. Runs are cut at places that depend only on their
//! manifest, and nothing depends on the order in which fetches end.

mod iceberg;
mod runs;

use arrow::array::RecordBatch;
use datafusion::error::Result as DataFusionResult;
use datafusion::execution::TaskContext;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use holdfast_plan::body::ReadManifests;
use holdfast_plan::files::{ManifestRef, ManifestSource};
use holdfast_plan::listing;
use holdfast_plan::split::{Splits, keep_by_constants};
use holdfast_tables::error::{Result, external};
use holdfast_tables::prune::Pruner;
use holdfast_tables::schema::schema_of;

use self::runs::RunCutter;
use crate::ScanExec;

/// What one task is asked to find.
struct Search {
    exec: ScanExec,
    /// Over all the columns that the scan reads, and with its runtime filters.
    pruner: Pruner,
    action: ReadManifests,
    manifests: Vec<ManifestRef>,
}

impl ScanExec {
    /// Finds the splits that this scan has to read of the files in `manifests`. The rows have [`Splits::schema`].
    pub fn read_manifests(
        &self,
        action: &ReadManifests,
        manifests: Vec<ManifestRef>,
        context: &TaskContext,
    ) -> DataFusionResult<BoxStream<'static, DataFusionResult<RecordBatch>>> {
        let has_bounds = matches!(action.source, ManifestSource::Iceberg(_));
        let filters = self.filters.iter().chain(&self.hints).filter(|_| !(has_bounds && self.spec.ignores_statistics));
        let pruner = Pruner::new(&schema_of(self.spec.columns.iter()), filters);
        let search = Search { exec: self.clone(), pruner, action: action.clone(), manifests };
        let batches = match &action.source {
            ManifestSource::Iceberg(table) => {
                iceberg::read(search, table, self.spec.decode_summary_keys(context)?).map_err(external)?
            }
            ManifestSource::Listing => stream::iter(0..search.manifests.len()).map(move |it| search.unpack(it)).boxed(),
        };
        Ok(batches.map_err(external).boxed())
    }
}

impl Search {
    /// The runs of one part of a listing. Only their partitions can rule its files out.
    fn unpack(&self, position: usize) -> Result<RecordBatch> {
        let Splits(splits) = listing::unpack(&self.manifests[position])?;
        let files = Vec::from_iter(splits.iter().map(|split| split.file.clone()));
        let mut cutter = RunCutter::new(&self.action);
        for (split, keep) in splits.into_iter().zip(keep_by_constants(&files, &self.exec.spec.columns, &self.pruner)) {
            if keep { cutter.add(split) } else { cutter.skip(&split.extents) }
        }
        Ok(Splits::to_rows(self.finish(cutter, position)))
    }

    fn finish(&self, cutter: RunCutter, position: usize) -> Vec<(u32, Splits)> {
        cutter.finish(&self.manifests[position], &self.exec.spec.columns, &self.pruner)
    }
}
