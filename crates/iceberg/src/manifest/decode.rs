//! Decodes a manifest's records straight into entries and bounds, following the writer's own schema.

use std::collections::HashMap;

use bytes::Bytes;
use holdfast_tables::error::Parsed;
use holdfast_tables::file::ColumnSizes;
use holdfast_tables::prune::Bounds;
use iceberg::spec::{
    DataContentType, DataFileFormat, Datum, ManifestFile, ManifestStatus, PartitionField, PartitionSpec,
    PrimitiveLiteral, PrimitiveType, SchemaRef, Transform,
};
use itertools::Itertools;

use super::bounds::BoundsBuilder;
use super::entry::{Entry, Partition};
use crate::avro::{Block, Codec, Container, Cursor, Shape};
use crate::parse;
use crate::partitions::is_orphan;

// The ids that Iceberg's specification gives to the fields that we need.
pub const STATUS: i32 = 0;
pub const SNAPSHOT_ID: i32 = 1;
pub const DATA_FILE: i32 = 2;
pub const SEQUENCE_NUMBER: i32 = 3;
const FILE_PATH: i32 = 100;
const FILE_FORMAT: i32 = 101;
const PARTITION: i32 = 102;
const RECORD_COUNT: i32 = 103;
const FILE_SIZE: i32 = 104;
const COLUMN_SIZES: i32 = 108;
const NULL_COUNTS: i32 = 110;
pub const LOWER_BOUNDS: i32 = 125;
pub const UPPER_BOUNDS: i32 = 128;
const KEY_METADATA: i32 = 131;
const SPLIT_OFFSETS: i32 = 132;
pub const CONTENT: i32 = 134;
const EQUALITY_IDS: i32 = 135;
pub const FIRST_ROW_ID: i32 = 142;
const REFERENCED_FILE: i32 = 143;
const CONTENT_OFFSET: i32 = 144;
const CONTENT_SIZE: i32 = 145;
/// The field of a position delete file that names data files.
pub const DELETED_PATH: i32 = 2_147_483_546;
/// The field that has the positions in them.
pub const DELETED_POSITION: i32 = 2_147_483_545;
/// DuckDB has the bounds of the paths under this id, which is that of the column `_file`.
const DUCKDBS_DELETED_PATH: i32 = 2_147_483_646;

const FILE_FIELDS: [(i32, &str); 12] = [
    (FILE_PATH, "file_path"),
    (FILE_FORMAT, "file_format"),
    (RECORD_COUNT, "record_count"),
    (FILE_SIZE, "file_size_in_bytes"),
    (KEY_METADATA, "key_metadata"),
    (SPLIT_OFFSETS, "split_offsets"),
    (CONTENT, "content"),
    (EQUALITY_IDS, "equality_ids"),
    (FIRST_ROW_ID, "first_row_id"),
    (REFERENCED_FILE, "referenced_data_file"),
    (CONTENT_OFFSET, "content_offset"),
    (CONTENT_SIZE, "content_size_in_bytes"),
];
/// Each is an array of pairs. Here is the id of the key too; that of the value follows it.
const STATISTICS: [(i32, &str, i32); 4] = [
    (COLUMN_SIZES, "column_sizes", 117),
    (NULL_COUNTS, "null_value_counts", 121),
    (LOWER_BOUNDS, "lower_bounds", 126),
    (UPPER_BOUNDS, "upper_bounds", 129),
];

/// The live entries of some blocks, and their bounds by field id.
pub type Decoded = (Vec<Entry>, HashMap<i32, Bounds>);

/// By field id.
type PartitionTypes = Vec<(i32, PrimitiveType)>;

/// The types in a manifest's entries, as the table's metadata gives them.
pub struct TableTypes {
    pub spec: PartitionSpec,
    /// The schema by which the snapshot is read.
    pub read_schema: SchemaRef,
    /// Every schema that the table has had, in order.
    pub schemas: Vec<SchemaRef>,
}

/// For the blocks of one manifest.
pub struct Decoder {
    codec: Codec,
    shape: Shape,
    schema: SchemaRef,
    /// The table's schema under which the manifest was written, if its header tells.
    pub schema_id: Option<i32>,
    partition: PartitionTypes,
    /// The positions of the partition's fields whose columns were dropped before the manifest was written.
    orphans: Vec<usize>,
    /// A field of the spec that the entries do not have.
    lacking: Option<String>,
    /// For entries that leave these out.
    inherited_sequence: i64,
    inherited_snapshot: i64,
}

/// An entry's fields, which may come in any order.
#[derive(Default)]
struct Fields<'a> {
    status: Option<i32>,
    snapshot: Option<i64>,
    sequence: Option<i64>,
    content: Option<i32>,
    path: Option<&'a str>,
    format: Option<&'a str>,
    partition: Partition,
    rows: Option<u64>,
    size: Option<u64>,
    column_sizes: ColumnSizes,
    key_metadata: Option<&'a [u8]>,
    split_offsets: Vec<i64>,
    equality_ids: Vec<i32>,
    first_row_id: Option<u64>,
    referenced_file: Option<&'a str>,
    content_offset: Option<u64>,
    content_size: Option<u64>,
    least_deleted_path: Option<&'a [u8]>,
    greatest_deleted_path: Option<&'a [u8]>,
}

impl Decoder {
    /// Also returns the file's blocks, in at least one part.
    pub fn open(
        file: &Bytes,
        listed: &ManifestFile,
        table: &TableTypes,
        part_bytes: usize,
    ) -> Parsed<(Self, Vec<Vec<Block>>)> {
        check_length(file, listed)?;
        let Container { properties, codec, mut shape, parts } = Container::open(file, part_bytes)?;
        let in_header = properties.get("schema").and_then(|json| parse::schema(str::from_utf8(json).ok()?).ok());
        // The header only selects among the table's schemas, because it may hold anything. DuckDB 1.4 puts the schema of
        // the manifest's own entries there.
        let is_in_header =
            |schema: &&SchemaRef| in_header.as_ref().is_some_and(|it| it.as_struct() == schema.as_struct());
        let known = table.schemas.iter().find(is_in_header);
        let (schema, schema_id) = (known.unwrap_or(&table.read_schema).clone(), known.map(|it| it.schema_id()));
        let schemas = Vec::from_iter([&schema].into_iter().chain(table.schemas.iter().rev()));
        let (partition, lacking) = want_partition(want_fields(&mut shape)?, table.spec.fields(), &schemas)?;
        let was_dropped = |field: &PartitionField| {
            in_header.as_ref().is_some_and(|it| is_orphan(field, it))
                && table.schemas.iter().any(|it| is_orphan(field, it))
        };
        let orphans = table.spec.fields().iter().positions(was_dropped).collect();
        // A manifest of version 1 inherits too. The list has 0 for one that was committed to a table of that version.
        let (inherited_sequence, inherited_snapshot) = (listed.sequence_number, listed.added_snapshot_id);
        Ok((
            Self {
                codec,
                shape,
                schema,
                schema_id,
                partition,
                orphans,
                lacking,
                inherited_sequence,
                inherited_snapshot,
            },
            parts,
        ))
    }

    pub fn decode(&self, part: &[Block]) -> Parsed<Decoded> {
        self.decode_bounds_of(part, |_| true)
    }

    /// Like `decode`, but it keeps only the bounds of the field ids that are wanted.
    pub fn decode_bounds_of(&self, part: &[Block], is_wanted: impl Fn(i32) -> bool) -> Parsed<Decoded> {
        let blocks = self.codec.expand(part)?;
        let (mut entries, mut bounds) = (Vec::new(), BoundsBuilder::new(&self.schema, is_wanted));
        for block in &blocks {
            let mut cursor = Cursor::new(&block.bytes);
            for _ in 0..block.records {
                let mut fields = Fields::default();
                cursor
                    .record(&self.shape, |cursor, id, shape| self.read(cursor, id, shape, &mut fields, &mut bounds))?;
                let status = ManifestStatus::try_from(fields.status.ok_or("an entry has no status")?)?;
                let entry = self.entry(fields)?;
                // A value that is not there must not pass for a null. DuckDB's deletes may have another spec's.
                let names_its_file = entry.content == DataContentType::PositionDeletes && entry.target.is_some();
                if let Some(field) = self.lacking.as_ref().filter(|_| !names_its_file) {
                    return Err(format!("its entries lack the partition {field}").into());
                }
                if status == ManifestStatus::Deleted {
                    bounds.discard_entry();
                } else {
                    entries.push(entry);
                    bounds.keep_entry();
                }
            }
            if !cursor.is_at_end() {
                return Err("a block has more bytes than its records take".into());
            }
        }
        Ok((entries, bounds.finish()?))
    }

    fn read<'a>(
        &self,
        cursor: &mut Cursor<'a>,
        id: i32,
        shape: &Shape,
        fields: &mut Fields<'a>,
        bounds: &mut BoundsBuilder<'a>,
    ) -> Parsed<()> {
        match id {
            STATUS => fields.status = cursor.integer(shape)?,
            SNAPSHOT_ID => fields.snapshot = cursor.integer(shape)?,
            SEQUENCE_NUMBER => fields.sequence = cursor.integer(shape)?,
            DATA_FILE => cursor.record(shape, |cursor, id, shape| self.read(cursor, id, shape, fields, bounds))?,
            CONTENT => fields.content = cursor.integer(shape)?,
            FILE_PATH => fields.path = cursor.text(shape)?,
            FILE_FORMAT => fields.format = cursor.text(shape)?,
            PARTITION => fields.partition = self.partition(cursor, shape)?,
            RECORD_COUNT => fields.rows = cursor.integer(shape)?,
            FILE_SIZE => fields.size = cursor.integer(shape)?,
            KEY_METADATA => fields.key_metadata = cursor.bytes(shape)?,
            SPLIT_OFFSETS => fields.split_offsets = integers(cursor, shape)?,
            EQUALITY_IDS => fields.equality_ids = integers(cursor, shape)?,
            FIRST_ROW_ID => fields.first_row_id = cursor.integer(shape)?,
            REFERENCED_FILE => fields.referenced_file = cursor.text(shape)?,
            CONTENT_OFFSET => fields.content_offset = cursor.integer(shape)?,
            CONTENT_SIZE => fields.content_size = cursor.integer(shape)?,
            COLUMN_SIZES => pairs(cursor, shape, Cursor::integer::<i64>, |_, bytes| fields.column_sizes.add(bytes))?,
            NULL_COUNTS => pairs(cursor, shape, Cursor::integer::<i64>, |column, count| {
                // Some writers give a negative count for one that they do not know.
                if let (Some(recorded), Ok(count)) = (bounds.column(column), count.try_into()) {
                    recorded.nulls = Some(count);
                }
            })?,
            LOWER_BOUNDS => pairs(cursor, shape, Cursor::bytes, |column, bound| match column {
                DELETED_PATH | DUCKDBS_DELETED_PATH => fields.least_deleted_path = Some(bound),
                _ => bounds.column(column).into_iter().for_each(|recorded| recorded.lower = Some(bound)),
            })?,
            UPPER_BOUNDS => pairs(cursor, shape, Cursor::bytes, |column, bound| match column {
                DELETED_PATH | DUCKDBS_DELETED_PATH => fields.greatest_deleted_path = Some(bound),
                _ => bounds.column(column).into_iter().for_each(|recorded| recorded.upper = Some(bound)),
            })?,
            _ => cursor.skip(shape)?,
        }
        Ok(())
    }

    fn partition(&self, cursor: &mut Cursor, shape: &Shape) -> Parsed<Partition> {
        let mut values = vec![None; self.partition.len()];
        cursor.record(shape, |cursor, id, shape| {
            let position = self.partition.iter().position(|field| field.0 == id).expect("only these are wanted");
            values[position] = partition_value(cursor, shape, &self.partition[position].1)?;
            Ok(())
        })?;
        Ok(Partition(values))
    }

    fn entry(&self, fields: Fields) -> Parsed<Entry> {
        // Bounds may be cut short, but a shortened upper bound is raised, so equal bounds are a whole path.
        let only_path = fields.least_deleted_path.filter(|path| fields.greatest_deleted_path == Some(path));
        let blob = fields.content_offset.zip(fields.content_size).filter(|_| fields.referenced_file.is_some());
        Ok(Entry {
            path: fields.path.ok_or("an entry has no path")?.to_owned(),
            content: fields.content.map_or(Ok(DataContentType::Data), DataContentType::try_from)?,
            is_partition_lost: self.orphans.iter().any(|position| fields.partition.get(*position) == Some(&None)),
            partition: fields.partition,
            sequence: fields.sequence.unwrap_or(self.inherited_sequence),
            rows: fields.rows.ok_or("an entry has no count of rows")?,
            size: fields.size.ok_or("an entry has no size")?,
            column_sizes: fields.column_sizes,
            split_offsets: fields.split_offsets,
            equality_ids: fields.equality_ids,
            target: fields.referenced_file.or(only_path.and_then(|path| str::from_utf8(path).ok())).map(str::to_owned),
            blob: blob.map(|(offset, size)| offset..offset.saturating_add(size)),
            format: match fields.format.ok_or("an entry has no format")? {
                "PARQUET" => DataFileFormat::Parquet,
                other => other.parse()?,
            },
            id: Default::default(),
            first_row_id: fields.first_row_id,
            encrypted: fields.key_metadata.is_some_and(|key| !key.is_empty()),
            added_by: fields.snapshot.unwrap_or(self.inherited_snapshot),
        })
    }
}

/// Where the list has no counts, nothing else gives away a manifest that is cut off between two blocks.
fn check_length(file: &Bytes, listed: &ManifestFile) -> Parsed<()> {
    let has_counts = listed.added_files_count.is_some() && listed.existing_files_count.is_some();
    match has_counts || file.len() as i64 >= listed.manifest_length {
        true => Ok(()),
        false => Err(format!("it has {} of {} bytes", file.len(), listed.manifest_length).into()),
    }
}

/// Gives `listed` the counts of its files and rows, which a list of version 1 may lack.
pub fn count_entries(file: &Bytes, listed: &mut ManifestFile) -> Parsed<()> {
    check_length(file, listed)?;
    let (mut container, mut files, mut rows) = (Container::open(file, super::PART_BYTES)?, [0; 3], [0_u64; 3]);
    container.shape.want(STATUS, "status");
    container.shape.want(DATA_FILE, "data_file").and_then(|file| file.want(RECORD_COUNT, "record_count"));
    container.for_each_record(|cursor, shape| {
        let (mut status, mut count) = (None::<i32>, None);
        cursor.record(shape, |cursor, id, shape| match id {
            STATUS => cursor.integer(shape).map(|found| status = found),
            _ => cursor.record(shape, |cursor, _, shape| cursor.integer(shape).map(|found| count = found)),
        })?;
        let status = ManifestStatus::try_from(status.ok_or("an entry has no status")?)? as usize;
        files[status] += 1;
        rows[status] = rows[status].saturating_add(count.ok_or("an entry has no count of rows")?);
        Ok(())
    })?;
    [listed.existing_files_count, listed.added_files_count, listed.deleted_files_count] = files.map(Some);
    [listed.existing_rows_count, listed.added_rows_count, listed.deleted_rows_count] = rows.map(Some);
    Ok(())
}

/// Gives the path of each entry's file, and whether that is live. It needs nothing of the table, and fails if the manifest is cut short.
pub fn for_each_path(file: &Bytes, listed: &ManifestFile, mut visit: impl FnMut(&str, bool)) -> Parsed<()> {
    check_length(file, listed)?;
    let (mut container, mut found) = (Container::open(file, super::PART_BYTES)?, 0);
    container.shape.want(STATUS, "status");
    let file = container.shape.want(DATA_FILE, "data_file");
    file.and_then(|file| file.want(FILE_PATH, "file_path")).ok_or("its entries have no path")?;
    container.for_each_record(|cursor, shape| {
        let (mut status, mut path) = (None::<i32>, None);
        cursor.record(shape, |cursor, id, shape| match id {
            STATUS => cursor.integer(shape).map(|found| status = found),
            _ => cursor.record(shape, |cursor, _, shape| cursor.text(shape).map(|found| path = found)),
        })?;
        let is_live = status != Some(ManifestStatus::Deleted as i32);
        found += u64::from(is_live);
        visit(path.ok_or("an entry has no path")?, is_live);
        Ok(())
    })?;
    let expected: u64 =
        [listed.added_files_count, listed.existing_files_count].into_iter().flatten().map(u64::from).sum();
    if found < expected { Err(format!("it has {found} of {expected} files").into()) } else { Ok(()) }
}

/// Marks the fields that `read` knows, and returns the shape of the partition.
fn want_fields(entry: &mut Shape) -> Parsed<&mut Shape> {
    entry.want(STATUS, "status");
    entry.want(SNAPSHOT_ID, "snapshot_id");
    entry.want(SEQUENCE_NUMBER, "sequence_number");
    let file = entry.want(DATA_FILE, "data_file").ok_or("its entries have no file")?;
    for (id, name) in FILE_FIELDS {
        file.want(id, name);
    }
    for (id, name, key_id) in STATISTICS {
        if let Some(pair) = file.want(id, name).and_then(Shape::items) {
            pair.want(key_id, "key");
            pair.want(key_id + 1, "value");
        }
    }
    Ok(file.want(PARTITION, "partition").ok_or("its entries have no partition")?)
}

/// Also returns the name of a field that is not there.
fn want_partition(
    shape: &mut Shape,
    spec: &[PartitionField],
    schemas: &[&SchemaRef],
) -> Parsed<(PartitionTypes, Option<String>)> {
    let (mut wanted, mut lacking) = (Vec::new(), None);
    for field in spec {
        // A manifest that was merged after the column was dropped has a schema without it, and so may the table.
        let column = schemas.iter().find_map(|schema| schema.field_by_id(field.source_id));
        // A void field keeps the position of one that was dropped, and is always null.
        let Some(column) = column.filter(|_| field.transform != Transform::Void) else {
            wanted.push((field.field_id, PrimitiveType::Int));
            continue;
        };
        let written = shape.want(field.field_id, &field.name);
        if written.is_none() {
            lacking = Some(field.name.clone());
        }
        let stored = match written.filter(|_| field.transform == Transform::Unknown) {
            Some(written) => type_of_unknown_transform(written.unless_null()).into(),
            None => field.transform.result_type(&column.field_type)?,
        };
        wanted.push((field.field_id, stored.as_primitive_type().ok_or("a partition is nested")?.clone()));
    }
    Ok((wanted, lacking))
}

/// Such values rule nothing out, but they still say which deletes apply to a file.
fn type_of_unknown_transform(written: &Shape) -> PrimitiveType {
    match written {
        Shape::Boolean => PrimitiveType::Boolean,
        Shape::Integer => PrimitiveType::Long,
        Shape::Float | Shape::Double => PrimitiveType::Double,
        _ => PrimitiveType::Binary,
    }
}

fn partition_value(cursor: &mut Cursor, shape: &Shape, kind: &PrimitiveType) -> Parsed<Option<PrimitiveLiteral>> {
    use PrimitiveType::*;
    Ok(match kind {
        Boolean => cursor.boolean(shape)?.map(PrimitiveLiteral::Boolean),
        Int | Date => cursor.integer(shape)?.map(PrimitiveLiteral::Int),
        Long | Time | Timestamp | Timestamptz | TimestampNs | TimestamptzNs => {
            cursor.integer(shape)?.map(PrimitiveLiteral::Long)
        }
        Float => cursor.float(shape)?.map(|number| PrimitiveLiteral::Float((number as f32).into())),
        Double => cursor.float(shape)?.map(|number| PrimitiveLiteral::Double(number.into())),
        String | Uuid | Fixed(_) | Binary | Decimal { .. } => match cursor.bytes(shape)? {
            Some(bytes) => Some(Datum::try_from_bytes(bytes, kind.clone())?.into()),
            None => None,
        },
    })
}

fn integers<T: TryFrom<i64>>(cursor: &mut Cursor, shape: &Shape) -> Parsed<Vec<T>> {
    let mut all = Vec::new();
    cursor.array(shape, |cursor, item| {
        all.push(cursor.integer(item)?.ok_or("a list has a null")?);
        Ok(())
    })?;
    Ok(all)
}

/// A map from field ids, which Avro can hold only as an array.
fn pairs<'a, T>(
    cursor: &mut Cursor<'a>,
    shape: &Shape,
    read_value: impl Fn(&mut Cursor<'a>, &Shape) -> Parsed<Option<T>>,
    mut found: impl FnMut(i32, T),
) -> Parsed<()> {
    cursor.array(shape, |cursor, pair| {
        let (mut key, mut value) = (None, None);
        let is_key = |id: i32| STATISTICS.iter().any(|(_, _, key_id)| id == *key_id);
        match pair.as_pair() {
            // Most of a manifest is such pairs, and every writer has them in this order.
            Some([first, second]) if first.wanted_as.is_some_and(is_key) && second.wanted_as.is_some() => {
                (key, value) = (cursor.integer(&first.shape)?, read_value(cursor, &second.shape)?);
            }
            _ => cursor.record(pair, |cursor, id, shape| {
                if is_key(id) {
                    key = cursor.integer(shape)?;
                } else {
                    value = read_value(cursor, shape)?;
                }
                Ok(())
            })?,
        }
        if let Some((key, value)) = key.zip(value) {
            found(key, value);
        }
        Ok(())
    })
}
