//! Reads the list of a snapshot's manifests, for a scan and for the commit that carries it on.

mod completeness;
mod inline;

use bytes::Bytes;
use holdfast_tables::error::Parsed;
use holdfast_tables::overwrites::ClockReading;
use iceberg::spec::{FieldSummary, ManifestContentType, ManifestFile};

pub use self::completeness::Unverified;
pub use self::inline::ListSource;
use crate::Snapshot;
use crate::avro::{Container, Cursor, Shape};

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

/// Of the decoded list. That is about a million manifests.
const MOST_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct ManifestList {
    pub manifests: Vec<ManifestFile>,
    /// Whether it says something of a manifest that `manifests` does not.
    pub has_unknown_values: bool,
    /// Present if it was read from a store whose clock can be told.
    pub store_clock: Option<ClockReading>,
    /// Whether the last Avro block is one that its writer puts only at the end of a file.
    ends_in_final_block: bool,
    /// Whether the last Avro block is so large that its writer may have ended it to begin another.
    ends_in_full_block: bool,
    bytes: usize,
}

impl ManifestList {
    pub(crate) fn decode(file: &Bytes, snapshot: &Snapshot) -> Parsed<Self> {
        let (mut container, mut list) = (Container::open(file, usize::MAX)?, Self::default());
        want_fields(&mut container.shape);
        container.for_each_record(|cursor, shape| {
            let manifest = list.manifest(cursor, shape)?;
            list.manifests.push(manifest);
            list.take_room(size_of::<ManifestFile>())
        })?;
        list.ends_in_final_block = completeness::ends_in_final_block(&container, snapshot)?;
        list.ends_in_full_block = completeness::ends_in_full_block(&container)?;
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

    /// The number of the snapshot's rows, if it has no delete files and its summary agrees with this list.
    pub fn exact_rows(&self, snapshot: &Snapshot) -> Option<i64> {
        let rows = self.manifests.iter().try_fold(0_u64, |sum, it| match it.content {
            ManifestContentType::Data => sum.checked_add(it.added_rows_count?)?.checked_add(it.existing_rows_count?),
            ManifestContentType::Deletes => {
                (it.added_files_count? == 0 && it.existing_files_count? == 0).then_some(sum)
            }
        })?;
        rows.try_into().ok().filter(|_| snapshot.count("total-records") == Some(rows))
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
