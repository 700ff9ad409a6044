//! Reads the list of a snapshot's manifests, for a scan and for the commit that carries it on.

use bytes::Bytes;
use holdfast_protocol::ErrorCode::{CorruptFile, NotSupported, PermissionDenied, SnapshotGone, StoreUnavailable};
use holdfast_store::Address;
use holdfast_tables::error::{Parsed, Result, decoding};
use holdfast_tables::storage::Storage;
use iceberg::spec::{FieldSummary, ManifestContentType, ManifestFile};

use super::avro::{Container, Cursor, Shape};
use super::metadata::{Snapshot, TableMetadata};
use holdfast_tables::off_thread::off_thread;

// The ids that Iceberg's specification gives to the fields.
const PATH: i32 = 500;
const LENGTH: i32 = 501;
const SPEC_ID: i32 = 502;
const SNAPSHOT_ID: i32 = 503;
const ADDED_FILES: i32 = 504;
const EXISTING_FILES: i32 = 505;
const DELETED_FILES: i32 = 506;
const PARTITIONS: i32 = 507;
const CONTAINS_NULL: i32 = 509;
const LOWER_BOUND: i32 = 510;
const UPPER_BOUND: i32 = 511;
const ADDED_ROWS: i32 = 512;
const EXISTING_ROWS: i32 = 513;
const DELETED_ROWS: i32 = 514;
const SEQUENCE_NUMBER: i32 = 515;
const MIN_SEQUENCE_NUMBER: i32 = 516;
const CONTENT: i32 = 517;
const CONTAINS_NAN: i32 = 518;
const KEY_METADATA: i32 = 519;
const FIRST_ROW_ID: i32 = 520;
const UNKNOWN: i32 = -1;

const FIELDS: [(i32, &str); 12] = [
    (PATH, "manifest_path"),
    (LENGTH, "manifest_length"),
    (SPEC_ID, "partition_spec_id"),
    (SNAPSHOT_ID, "added_snapshot_id"),
    (ADDED_ROWS, "added_rows_count"),
    (EXISTING_ROWS, "existing_rows_count"),
    (DELETED_ROWS, "deleted_rows_count"),
    (SEQUENCE_NUMBER, "sequence_number"),
    (MIN_SEQUENCE_NUMBER, "min_sequence_number"),
    (CONTENT, "content"),
    (KEY_METADATA, "key_metadata"),
    (FIRST_ROW_ID, "first_row_id"),
];
/// Some writers have `data_files` for `files`.
const FILE_COUNTS: [(i32, &str); 3] = [
    (ADDED_FILES, "added_files_count"),
    (EXISTING_FILES, "existing_files_count"),
    (DELETED_FILES, "deleted_files_count"),
];
const SUMMARY_FIELDS: [(i32, &str); 4] = [
    (CONTAINS_NULL, "contains_null"),
    (CONTAINS_NAN, "contains_nan"),
    (LOWER_BOUND, "lower_bound"),
    (UPPER_BOUND, "upper_bound"),
];

/// In a snapshot's summary: a total of live files, and how many of those it has added and removed.
const CHANGES: [(&str, &str, &str); 2] = [
    ("total-data-files", "added-data-files", "deleted-data-files"),
    ("total-delete-files", "added-delete-files", "removed-delete-files"),
];

/// Of the decoded list. That is about a million manifests.
const MOST_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct ManifestList {
    pub manifests: Vec<ManifestFile>,
    /// Whether it says something of a manifest that `manifests` does not.
    pub has_unknown_values: bool,
    bytes: usize,
}

impl ManifestList {
    /// Totals are optional. But an append has its parent's files, so those that it lacks are worked out, as far as known.
    pub async fn read(
        storage: &Storage,
        table: &TableMetadata,
        snapshot: &Snapshot,
        locate: impl Fn(&str) -> Result<Address>,
    ) -> Result<Self> {
        let read = async |snapshot: Snapshot| {
            let address = locate(&snapshot.manifest_list)?;
            let file = storage.read(&address).await?;
            off_thread(move || Self::parse(&file, &snapshot, &address.to_string())).await
        };
        let mut snapshot = snapshot.clone();
        let lacking = Vec::from_iter(CHANGES.into_iter().filter(|(total, ..)| snapshot.count(total).is_none()));
        if !lacking.is_empty() && snapshot.summary.get("operation").is_some_and(|it| it == "append") {
            let before = match snapshot.parent_snapshot_id.and_then(|id| table.snapshot_by_id(id)) {
                Some(parent) => match read(Snapshot::clone(parent)).await {
                    Ok(list) => Vec::from_iter(Self::totals(&list.manifests)),
                    // The table is valid without it.
                    Err(error)
                        if matches!(
                            error.code,
                            SnapshotGone | CorruptFile | PermissionDenied | NotSupported | StoreUnavailable
                        ) =>
                    {
                        Vec::new()
                    }
                    Err(error) => return Err(error),
                },
                None => Vec::new(),
            };
            for (total, added, removed) in lacking {
                let before = before.iter().find(|(name, _)| *name == total).map_or(0, |(_, count)| *count);
                let [added, removed] = [added, removed].map(|name| snapshot.count(name).unwrap_or(0));
                let least = before.saturating_add(added).saturating_sub(removed);
                snapshot.summary.insert(total.to_owned(), least.to_string());
            }
        }
        read(snapshot).await
    }

    pub fn parse(file: &Bytes, snapshot: &Snapshot, url: &str) -> Result<Self> {
        decoding(url, || Self::decode(file, snapshot))
    }

    fn decode(file: &Bytes, snapshot: &Snapshot) -> Parsed<Self> {
        let (mut container, mut list) = (Container::open(file, usize::MAX)?, Self::default());
        want_fields(&mut container.shape);
        container.for_each_record(|cursor, shape| {
            let manifest = list.manifest(cursor, shape)?;
            list.manifests.push(manifest);
            list.take_room(size_of::<ManifestFile>())
        })?;
        // Avro that is cut off between two blocks still parses, as a list of fewer manifests.
        for (total, found) in Self::totals(&list.manifests) {
            if let Some(expected) = snapshot.count(total).filter(|expected| found < *expected)
                && !is_surely_whole(&container, snapshot)?
            {
                let remedy = "restore it, or roll the table back to an earlier snapshot";
                return Err(format!("it lists {found} of its snapshot's {expected} {total}; {remedy}").into());
            }
        }
        Ok(list)
    }

    /// The counts of live files, by their names in a snapshot's summary, as far as the manifests are counted.
    pub fn totals(manifests: &[ManifestFile]) -> impl Iterator<Item = (&'static str, u64)> {
        let live = |it: &ManifestFile| Some(u64::from(it.added_files_count?) + u64::from(it.existing_files_count?));
        let totals =
            [("total-data-files", ManifestContentType::Data), ("total-delete-files", ManifestContentType::Deletes)];
        totals.into_iter().filter_map(move |(total, content)| {
            Some((total, manifests.iter().filter(|it| it.content == content).map(live).sum::<Option<u64>>()?))
        })
    }

    fn take_room(&mut self, bytes: usize) -> Parsed<()> {
        self.bytes += bytes;
        if self.bytes > MOST_BYTES { Err("it lists too many manifests".into()) } else { Ok(()) }
    }

    fn manifest(&mut self, cursor: &mut Cursor, shape: &Shape) -> Parsed<ManifestFile> {
        let (mut path, mut length, mut spec_id, mut snapshot_id) = (None, None, None, None);
        let (mut content, mut sequence, mut min_sequence, mut first_row_id) = (None::<i32>, None, None, None);
        let (mut files, mut rows, mut partitions, mut key) = ([None; 3], [None; 3], None, None);
        cursor.record(shape, |cursor, id, shape| {
            match id {
                PATH => path = cursor.text(shape)?,
                LENGTH => length = cursor.integer(shape)?,
                SPEC_ID => spec_id = cursor.integer(shape)?,
                SNAPSHOT_ID => snapshot_id = cursor.integer(shape)?,
                CONTENT => content = cursor.integer(shape)?,
                SEQUENCE_NUMBER => sequence = cursor.integer(shape)?,
                MIN_SEQUENCE_NUMBER => min_sequence = cursor.integer(shape)?,
                FIRST_ROW_ID => first_row_id = cursor.integer(shape)?,
                KEY_METADATA => key = cursor.bytes(shape)?,
                PARTITIONS => partitions = self.summaries(cursor, shape)?,
                ADDED_FILES..=DELETED_FILES => files[(id - ADDED_FILES) as usize] = cursor.integer(shape)?,
                ADDED_ROWS..=DELETED_ROWS => rows[(id - ADDED_ROWS) as usize] = cursor.integer(shape)?,
                _ => self.skip_unknown(cursor, shape)?,
            }
            Ok(())
        })?;
        Ok(ManifestFile {
            manifest_path: path.ok_or("a manifest has no path")?.to_owned(),
            manifest_length: length.ok_or("a manifest has no length")?,
            partition_spec_id: spec_id.ok_or("a manifest has no partition spec")?,
            content: content.unwrap_or(0).try_into()?,
            sequence_number: sequence.unwrap_or(0),
            min_sequence_number: min_sequence.unwrap_or(0),
            added_snapshot_id: snapshot_id.ok_or("a manifest has no snapshot")?,
            added_files_count: files[0],
            existing_files_count: files[1],
            deleted_files_count: files[2],
            added_rows_count: rows[0],
            existing_rows_count: rows[1],
            deleted_rows_count: rows[2],
            partitions,
            key_metadata: key.map(<[u8]>::to_vec),
            first_row_id,
        })
    }

    fn summaries(&mut self, cursor: &mut Cursor, shape: &Shape) -> Parsed<Option<Vec<FieldSummary>>> {
        let (Some(shape), mut all) = (cursor.present(shape)?, Vec::new()) else { return Ok(None) };
        cursor.array(shape, |cursor, shape| {
            let (mut summary, mut contains_null) = (FieldSummary::default(), None);
            cursor.record(shape, |cursor, id, shape| {
                match id {
                    CONTAINS_NULL => contains_null = cursor.boolean(shape)?,
                    CONTAINS_NAN => summary.contains_nan = cursor.boolean(shape)?,
                    LOWER_BOUND => summary.lower_bound = cursor.bytes(shape)?.map(|it| it.to_vec().into()),
                    UPPER_BOUND => summary.upper_bound = cursor.bytes(shape)?.map(|it| it.to_vec().into()),
                    _ => self.skip_unknown(cursor, shape)?,
                }
                Ok(())
            })?;
            all.push(FieldSummary { contains_null: contains_null.unwrap_or(true), ..summary });
            self.take_room(size_of::<FieldSummary>())
        })?;
        Ok(Some(all))
    }

    fn skip_unknown(&mut self, cursor: &mut Cursor, shape: &Shape) -> Parsed<()> {
        let Some(shape) = cursor.present(shape)? else { return Ok(()) };
        self.has_unknown_values = true;
        cursor.skip(shape)
    }
}

/// Java's totals stay too high for good once it has deleted a file that was listed twice, and DuckDB's once it has
/// replaced a deletion vector. But they end a block early only at the end of the file. Java marks its files, and DuckDB
/// alone leaves out all of Iceberg's properties.
fn is_surely_whole(list: &Container, snapshot: &Snapshot) -> Parsed<bool> {
    const JAVAS_BLOCK_BYTES: usize = 64_000;
    /// Half of the smallest block of Avro's library for C.
    const BELOW_DUCKDBS_BLOCK_BYTES: usize = 8_000;
    /// DuckDB 1.5 writes a list as one block, and other Avro files as a block for each chunk of so many rows.
    const DUCKDBS_CHUNK_RECORDS: usize = 2048;
    let Some(part) = list.parts.last() else { return Ok(false) };
    let Some(last) = list.codec.expand(part)?.pop() else { return Ok(false) };
    if list.properties.contains_key("iceberg.schema") {
        return Ok(last.bytes.len() < JAVAS_BLOCK_BYTES);
    }
    let is_bare = snapshot.first_row_id.is_some() && list.properties.keys().all(|key| key.starts_with("avro."));
    let is_spelt_as_by_duckdb = (list.properties.get("avro.schema"))
        .is_some_and(|schema| String::from_utf8_lossy(schema).contains(r#""type":{"type":"string"}"#));
    let ends_in_no_chunk = is_spelt_as_by_duckdb && last.records != DUCKDBS_CHUNK_RECORDS;
    Ok(is_bare && (last.bytes.len() < BELOW_DUCKDBS_BLOCK_BYTES || ends_in_no_chunk))
}

fn want_fields(manifest: &mut Shape) {
    for (id, name) in FIELDS {
        manifest.want(id, name);
    }
    for (id, name) in FILE_COUNTS {
        if manifest.want(id, name).is_none() {
            manifest.want(id, &name.replace("files", "data_files"));
        }
    }
    if let Some(summary) = manifest.want(PARTITIONS, "partitions").and_then(Shape::items) {
        for (id, name) in SUMMARY_FIELDS {
            summary.want(id, name);
        }
        summary.want_others(UNKNOWN);
    }
    manifest.want_others(UNKNOWN);
}
