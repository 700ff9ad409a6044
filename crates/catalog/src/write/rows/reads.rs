//! A statement's scans of the table that it changes, as its intent records them.

use std::collections::HashMap;
use std::sync::Arc;

use data_encoding::BASE64;
use datafusion::common::DFSchema;
use datafusion::execution::TaskContext;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use holdfast_commit::validation::Read;
use holdfast_connector::TableRead;
use holdfast_iceberg::{DeleteFiles, Manifest, Metadata, Scan};
use holdfast_plan::scan::ScanSpec;
use holdfast_protocol::{ENGINE_VERSION, codec};
use holdfast_tables::error::Result;
use holdfast_tables::prune::Pruner;
use holdfast_tables::schema::schema_of;
use iceberg::spec::ManifestFile;
use serde::{Deserialize, Serialize};

use super::partition_filter::PartitionFilter;
use crate::iceberg::iceberg_snapshot_of;
use crate::write::{Base, Intent, Operation};

/// A larger filter is not worth its room in the ledger.
const MOST_FILTER_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RecordedRead {
    pub read: Read,
    /// Without one the scan counts as reading every row, which can only add conflicts.
    filter: Option<Filter>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Filter {
    /// Any other version may give the encoding another meaning, and so does without the filter.
    engine_version: u32,
    /// An encoded [`ScanSpec`], in base 64.
    scan: String,
}

impl Intent {
    /// Takes all the scans of a statement that changes rows. Tables are compared by identity, so any name or view may
    /// lead to its own. An old version cannot change, and is left out.
    pub fn record_scans(&mut self, scans: &[TableRead]) {
        let Operation::Write(write) = &mut self.operation else { return };
        let Base::ChangeRows(change) = &mut write.base else { return };
        for TableRead { table, filters, needs_all_rows } in scans {
            let table = iceberg_snapshot_of(table.as_ref()).filter(|it| it.was_current()).map(|it| it.metadata());
            let Some(table) = table.filter(|table| table.iceberg.uuid() == write.uuid) else { continue };
            let read = Read { snapshot: table.iceberg.current_snapshot_id(), needs_all_rows: *needs_all_rows };
            let recorded = RecordedRead { read, filter: Filter::new(table, filters) };
            if !change.reads.contains(&recorded) {
                change.reads.push(recorded);
            }
        }
    }
}

impl RecordedRead {
    /// The same scan of another snapshot, without its deletes.
    pub fn scan(&self, table: &Arc<Metadata>) -> RepeatedScan {
        let decoded = self.filter.as_ref().and_then(|filter| filter.decode(table));
        let (read, pruner, partitions) =
            decoded.unwrap_or_else(|| (Vec::new(), Pruner::new(&schema_of([]), []), PartitionFilter::default()));
        let scan = Scan {
            table: table.clone(),
            read,
            pruner,
            deletes: DeleteFiles::default().into_index(),
            summary_keys: None,
        };
        RepeatedScan { scan, partitions }
    }
}

pub(super) struct RepeatedScan {
    pub scan: Scan,
    partitions: PartitionFilter,
}

impl RepeatedScan {
    /// For each of the manifest's files, whether it may hold a passing row.
    pub fn keep(&self, listed: &ManifestFile, manifest: &Manifest) -> Result<Vec<bool>> {
        let (spec, mut keep, mut verdicts) =
            (self.scan.table.spec(listed)?, self.scan.keep(listed, manifest)?, HashMap::new());
        for (entry, keep) in manifest.entries.iter().zip(&mut keep).filter(|(_, keep)| **keep) {
            *keep =
                *verdicts.entry(&entry.partition).or_insert_with(|| self.partitions.may_pass(spec, &entry.partition));
        }
        Ok(keep)
    }
}

impl Filter {
    /// Keeps the conditions that are on the table's own columns, since manifests say nothing of any other.
    fn new(table: &Metadata, filters: &[Expr]) -> Option<Self> {
        let is_own = |name: &str| table.columns.iter().any(|column| column.field.name() == name);
        let filters = Vec::from_iter(filters.iter().filter(|it| it.column_refs().iter().all(|it| is_own(&it.name))));
        let named = Vec::from_iter(filters.iter().flat_map(|filter| filter.column_refs()).map(|column| &column.name));
        let columns = Vec::from_iter(table.columns.iter().filter(|it| named.contains(&it.field.name())).cloned());
        let schema = DFSchema::try_from(schema_of(&columns)).ok().filter(|_| !columns.is_empty())?;
        let physical = |filter: &&Expr| {
            holdfast_functions::session().create_physical_expr(unnormalize_col(Expr::clone(filter)), &schema).ok()
        };
        let filters = Vec::from_iter(filters.iter().filter_map(physical));
        let scan = codec::encode(&ScanSpec::new("", columns, Vec::new(), Vec::new(), &filters).ok()?);
        (scan.len() <= MOST_FILTER_BYTES).then(|| Self { engine_version: ENGINE_VERSION, scan: BASE64.encode(&scan) })
    }

    /// The positions of its columns in the table, and a pruner over those.
    fn decode(&self, table: &Metadata) -> Option<(Vec<usize>, Pruner, PartitionFilter)> {
        let bytes = BASE64.decode(self.scan.as_bytes()).ok().filter(|_| self.engine_version == ENGINE_VERSION)?;
        let scan: ScanSpec = codec::decode(&bytes).ok()?;
        let read = scan.columns.iter().map(|column| table.columns.iter().position(|it| it.key == column.key));
        let filters = scan.decode_filters(&TaskContext::from(holdfast_functions::session())).ok()?;
        let partitions = PartitionFilter::new(scan.columns.to_vec(), &filters);
        Some((read.collect::<Option<_>>()?, Pruner::new(&schema_of(scan.columns.iter()), &filters), partitions))
    }
}
