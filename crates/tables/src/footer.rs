//! Parquet footers, checked once and cached by the version of their file.

use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use arrow::array::{ArrayRef, BooleanArray, Int64Array, UInt64Array};
use arrow::compute::nullif;
use arrow::datatypes::{DataType, Field, Fields, IntervalUnit, Schema, TimeUnit};
use bytes::Bytes;
use datafusion::scalar::ScalarValue;
use holdfast_protocol::{ErrorCode, QueryError, codec};
use holdfast_store::{Address, Volume};
use itertools::Itertools;
use moka::future::Cache;
use parking_lot::Mutex;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::basic::{Encoding, SortOrder, Type};
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use xxhash_rust::xxh3::xxh3_128;

use crate::calendar;
use crate::categories;
use crate::convert::unsigned_intervals;
use crate::error::{Result, corrupt, decoding, unreadable, unsupported};
use crate::file::{DataFile, Metrics, PinnedFile, Version};
use crate::footer_checks;
use crate::footer_reader::{EncodedFooter, FooterReader};
use crate::leaves::{decoded_fields, has_arrow_schema, leaf_types, map_leaf_values, map_leaves, table_type};
use crate::memory::ReadMemory;
use crate::pandas::has_range_index;
use crate::prune::Bounds;
use crate::resized::{Resized, resized};
use crate::schema::{MetadataColumn, TableColumn, canonical, field_id};
use crate::storage::Storage;
use crate::subfields::StoredField;

/// Bounds take this much for each row group, even where there are none.
const WIDEST_BOUND_BYTES: i32 = 256;
/// A file of at most this size arrives sooner than the answer to a second request would.
const LARGEST_WHOLE_FILE_BYTES: u64 = 256 << 10;

/// Keeps the contents of a small file, if they came with its footer. Until it is dropped, [`Footer::read_kept`] gives them.
#[derive(Default)]
pub struct WholeFile {
    _contents: Option<Arc<Bytes>>,
}

#[derive(Clone, Debug)]
pub struct Footers {
    storage: Storage,
    reader: FooterReader,
    memory: ReadMemory,
    cache: Cache<PinnedFile, Arc<Footer>>,
}

impl Footers {
    pub fn new(storage: Storage, capacity_bytes: u64) -> Self {
        let weigh = |_: &PinnedFile, footer: &Arc<Footer>| footer.memory_bytes().try_into().unwrap_or(u32::MAX);
        let cache = Cache::builder().max_capacity(capacity_bytes).weigher(weigh).build();
        Self { reader: FooterReader::new(storage.clone()), storage, memory: ReadMemory::default(), cache }
    }

    pub fn decoding_within(self, memory: ReadMemory) -> Self {
        Self { memory, ..self }
    }

    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    pub fn has(&self, file: &PinnedFile) -> bool {
        self.cache.contains_key(file)
    }

    pub async fn get(&self, file: &PinnedFile) -> Result<Arc<Footer>> {
        let load = async { Footer::decode_within(&self.reader.read(file).await?, &self.memory).map(Arc::new) };
        self.cache.try_get_with_by_ref(file, load).await.map_err(Arc::unwrap_or_clone)
    }

    /// Like `get`, for a file whose rows are about to be read. If it is small and in a bucket, one request brings all of it.
    pub async fn open(&self, file: &PinnedFile) -> Result<(Arc<Footer>, WholeFile)> {
        if file.size > LARGEST_WHOLE_FILE_BYTES || self.has(file) || file.address()?.volume == Volume::Disk {
            return Ok((self.get(file).await?, WholeFile::default()));
        }
        let mut contents = None;
        let load = async {
            let (encoded, tail) = self.reader.read_with_tail(file, file.size).await?;
            let footer = Footer::decode_within(&encoded, &self.memory)?;
            if tail.len() as u64 == footer.size {
                *footer.contents.lock() = Arc::downgrade(contents.insert(Arc::new(tail)));
            }
            Ok(Arc::new(footer))
        };
        let footer = self.cache.try_get_with_by_ref(file, load).await.map_err(Arc::<QueryError>::unwrap_or_clone)?;
        Ok((footer, WholeFile { _contents: contents }))
    }

    /// Reads from the very version of the file that the footer came from.
    pub async fn read(&self, footer: &Footer, range: Range<u64>) -> Result<Bytes> {
        self.checked(footer, self.storage.read_range(&footer.address, footer.e_tag.as_deref(), range).await).await
    }

    /// The same for a file in a bucket, handing over its bytes in order as they come.
    pub async fn stream(
        &self,
        footer: &Footer,
        range: Range<u64>,
        is_busy: impl Fn() -> bool,
        take: impl FnMut(&[u8]),
    ) -> Result<()> {
        let e_tag = footer.e_tag.as_deref();
        self.checked(footer, self.storage.stream_range(&footer.address, e_tag, range, is_busy, take).await).await
    }

    async fn checked<T>(&self, footer: &Footer, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::SnapshotGone) {
            // An Iceberg file that was restored from a copy has a new ETag. The next query must be free to learn it.
            self.cache.invalidate(&footer.file).await;
        }
        result
    }
}

#[derive(Debug)]
pub struct Footer {
    pub file: PinnedFile,
    /// The file's size in the store. An Iceberg manifest, and so `file`, may have it wrong.
    pub size: u64,
    /// When the store says that the file was written, in milliseconds since 1970.
    modified_ms: i64,
    /// Present if `file` has another size.
    pub resized: Option<Arc<Resized>>,
    /// Stands for these contents of the file in the keys of a cache.
    pub fingerprint: u128,
    pub(crate) reader: ArrowReaderMetadata,
    /// The same, but leaving decimals in 64 bits.
    narrow_reader: OnceLock<ArrowReaderMetadata>,
    /// Those with rows, in the order in which they lie.
    pub row_groups: Vec<RowGroup>,
    address: Address,
    e_tag: Option<String>,
    /// The top-level fields, and then the subfields. A field's number is its position here.
    stored_fields: Vec<StoredField>,
    /// The Parquet columns whose statistics their writer is known to get wrong.
    misdescribed: Vec<usize>,
    /// See [`WholeFile`].
    contents: Mutex<Weak<Bytes>>,
}

#[derive(Clone, Copy, Debug)]
pub struct RowGroup {
    pub index: usize,
    pub offset: u64,
    /// Its number in the file.
    pub first_row: u64,
    pub rows: u64,
    /// Of its pages, by the footer's word.
    pub uncompressed_bytes: u64,
}

/// Where a file's values for a column of its table come from.
pub enum ColumnOrigin {
    /// The field with this number.
    Stored(usize),
    Constant(ScalarValue),
    /// Each row's number in the file.
    Position,
}

impl Footer {
    pub fn decode(encoded: &EncodedFooter) -> Result<Self> {
        Self::decode_within(encoded, &ReadMemory::default())
    }

    fn decode_within(encoded: &EncodedFooter, memory: &ReadMemory) -> Result<Self> {
        let EncodedFooter { file, size, modified, e_tag, bytes } = encoded.clone();
        let address = file.address()?;
        let modified_ms =
            if let Version::ETag(_, listed_ms) = file.version { listed_ms } else { modified.timestamp_millis() };
        let data_bytes = size.saturating_sub((bytes.len() + FOOTER_SIZE) as u64);
        let decode = || {
            let metadata = footer_checks::decode(&bytes)?;
            let row_groups = footer_checks::row_groups(&metadata, data_bytes)?;
            let misdescribed = categories::with_wrong_statistics(metadata.file_metadata());
            let (reader, narrow_reader) = (reader_metadata(metadata)?, OnceLock::new());
            let stored_fields = StoredField::all(reader.schema().fields());
            let fingerprint = xxh3_128(&codec::encode(&(&file, &e_tag)));
            Ok::<_, ParquetError>(Self {
                resized: (size != file.size).then(|| Arc::new(Resized::new(file.clone(), size, modified))),
                file,
                size,
                modified_ms,
                fingerprint,
                reader,
                narrow_reader,
                row_groups,
                address,
                e_tag,
                stored_fields,
                misdescribed,
                contents: Mutex::default(),
            })
        };
        let footer =
            memory.decode(&encoded.file, most_decoding_bytes(bytes.len()), || decoding(&encoded.file, decode))?;
        if size != footer.file.size && !footer.matches_manifest() {
            return Err(resized(&footer.file, size));
        }
        Ok(footer)
    }

    /// Whether the file has the number of rows that its manifest records, and the sizes of columns if it records all.
    /// This tells a size that is merely wrong from a file that was overwritten.
    fn matches_manifest(&self) -> bool {
        let Version::Commit(_, Metrics { rows, column_sizes }) = self.file.version else { return false };
        let chunks = self.reader.metadata().row_groups().iter().flat_map(|group| group.columns());
        let bytes = chunks.map(ColumnChunkMetaData::compressed_size).fold(0, i64::wrapping_add);
        let has_all_sizes = column_sizes.columns as usize == self.reader.parquet_schema().num_columns();
        self.row_groups.iter().map(|group| group.rows).sum::<u64>() == rows
            && (!has_all_sizes || bytes == column_sizes.bytes)
    }

    /// A top-level field or a subfield, by its number.
    pub fn field(&self, field: usize) -> &StoredField {
        &self.stored_fields[field]
    }

    /// How many top-level fields and subfields there are.
    pub fn field_count(&self) -> usize {
        self.stored_fields.len()
    }

    /// The top-level fields, as they are decoded.
    pub fn fields(&self) -> &Fields {
        self.reader.schema().fields()
    }

    /// The top-level fields as a table has them.
    pub fn table_fields(&self) -> Fields {
        let mut columns = self.reader.parquet_schema().columns().iter();
        let mut in_table = |leaf: &DataType| columns.next().map_or_else(|| leaf.clone(), |it| table_type(it, leaf));
        let convert = |field: &Arc<Field>| {
            Field::new(field.name(), canonical(map_leaves(field, &mut in_table).data_type()), field.is_nullable())
        };
        self.fields().iter().map(convert).collect()
    }

    /// Whether `table_fields` are sure to be the same. It is quicker than making them.
    pub fn has_schema_of(&self, other: &Self) -> bool {
        self.fields() == other.fields() && self.reader.parquet_schema() == other.reader.parquet_schema()
    }

    /// What the Parquet columns of a field are decoded as.
    pub fn leaf_types(&self, field: usize) -> Vec<&DataType> {
        leaf_types(std::slice::from_ref(&self.field(field).decoded))
    }

    /// The name and version of the program that wrote the file, as it gives them.
    pub fn writer(&self) -> &str {
        self.reader.metadata().file_metadata().created_by().unwrap_or_default()
    }

    /// One of the values that its writer has added.
    pub fn property(&self, key: &str) -> Option<&str> {
        calendar::property(self.reader.metadata().file_metadata(), key)
    }

    pub fn memory_bytes(&self) -> usize {
        self.reader.metadata().memory_size() + 4 * self.fields().size()
    }

    /// The column chunks that store one field of a row group.
    pub fn chunks(&self, row_group: &RowGroup, field: usize) -> &[ColumnChunkMetaData] {
        &self.reader.metadata().row_group(row_group.index).columns()[self.field(field).leaves.clone()]
    }

    /// These parts of the file, if it is in memory. They are copies, which do not keep the rest of it there.
    pub fn read_kept(&self, ranges: &[Range<u64>]) -> Option<Vec<Bytes>> {
        let file = self.contents.lock().upgrade()?;
        let copy = |range: &Range<u64>| file.get(range.start as usize..range.end as usize).map(Bytes::copy_from_slice);
        ranges.iter().map(copy).collect()
    }

    /// Makes further reads go to the store, because the file may have been damaged on its way here.
    pub fn forget_contents(&self) {
        *self.contents.lock() = Weak::new();
    }

    pub fn is_on_disk(&self) -> bool {
        self.address.volume == Volume::Disk
    }

    /// The number of the first Parquet column that stores a field.
    pub fn first_leaf(&self, field: usize) -> usize {
        self.field(field).leaves.start
    }

    /// What decodes the fields into the fewest bytes.
    pub fn narrow_reader(&self) -> &ArrowReaderMetadata {
        self.narrow_reader.get_or_init(|| {
            let narrow = |StoredField { decoded: field, leaves, .. }: &StoredField| {
                let stored = self.reader.parquet_schema().column(leaves.start);
                let is_short = stored.physical_type() != Type::BYTE_ARRAY && stored.type_length() <= 8;
                field.as_ref().clone().with_data_type(match field.data_type() {
                    DataType::Decimal128(precision @ ..=18, scale) if is_short => {
                        DataType::Decimal64(*precision, *scale)
                    }
                    other => other.clone(),
                })
            };
            let schema = Schema::new(self.stored_fields[..self.fields().len()].iter().map(narrow).collect::<Fields>());
            let options = ArrowReaderOptions::new().with_schema(schema.into());
            ArrowReaderMetadata::try_new(self.reader.metadata().clone(), options)
                .unwrap_or_else(|_| self.reader.clone())
        })
    }

    /// A reader that decodes these INT96 columns in nanoseconds. They are given by their numbers in the file.
    pub fn nanosecond_reader(&self, columns: &[usize]) -> Result<ArrowReaderMetadata> {
        let (narrow, mut numbers) = (self.narrow_reader(), 0..);
        let mut retype = |leaf: &DataType| match (numbers.next(), leaf) {
            (Some(number), DataType::Timestamp(_, zone)) if columns.contains(&number) => {
                DataType::Timestamp(TimeUnit::Nanosecond, zone.clone())
            }
            _ => leaf.clone(),
        };
        let fields: Fields = narrow.schema().fields().iter().map(|field| map_leaves(field, &mut retype)).collect();
        let options = ArrowReaderOptions::new().with_schema(Schema::new(fields).into());
        decoding(&self.file, || ArrowReaderMetadata::try_new(narrow.metadata().clone(), options))
    }

    pub fn row_counts(&self) -> UInt64Array {
        self.row_groups.iter().map(|row_group| row_group.rows).collect()
    }

    /// What the statistics of each row group say about a column of the table.
    pub fn bounds(&self, file: &DataFile, column: &TableColumn) -> Bounds {
        let data_type = column.field.data_type();
        let bounds = match self.origin(file, column) {
            Ok(ColumnOrigin::Stored(field)) => self.stored_bounds(field),
            Ok(ColumnOrigin::Constant(value)) => Some(Bounds::constant(&value, self.row_counts())),
            Ok(ColumnOrigin::Position) => Some(self.position_bounds()),
            Err(_) => None,
        };
        bounds
            .and_then(|bounds| bounds.convert(data_type, column.conversion))
            .unwrap_or_else(|| Bounds::unknown(data_type, self.row_groups.len()))
    }

    /// Fails if `origin` would have to guess.
    pub fn check_identities(&self, columns: &[TableColumn]) -> Result<()> {
        let has_ids = self.fields().iter().any(|field| field_id(field).is_some());
        if !has_ids && columns.iter().any(|column| column.parents.first().unwrap_or(&column.identity).names.is_none()) {
            let remedy = "set the table property schema.name-mapping.default";
            return Err(unsupported(format!(
                "{} has no Iceberg field ids to find its columns by; {remedy}",
                self.file
            )));
        }
        columns.iter().try_for_each(|column| self.find(column).map(drop))
    }

    /// The number of the field that stores a column, if the file has one. Fails if it would have to guess.
    fn find(&self, column: &TableColumn) -> Result<Option<usize>> {
        let mut found = None;
        for identity in column.parents.iter().chain([&column.identity]) {
            let (fields, first) = match found.map(|parent| self.field(parent)) {
                None => (self.fields(), 0),
                Some(parent) => match parent.data_type() {
                    DataType::Struct(fields) => (fields, parent.first_child),
                    DataType::Null => return Ok(None),
                    other => {
                        let reason = format!("{} is {other} there, and not a struct", parent.decoded.name());
                        return Err(unreadable(column.field.name(), &self.file, reason));
                    }
                },
            };
            if let Some(reason) = identity.ambiguity(fields) {
                return Err(corrupt(&self.file, reason));
            }
            let Some(position) = identity.find(fields) else { return Ok(None) };
            found = Some(first + position);
        }
        Ok(found)
    }

    pub fn origin(&self, file: &DataFile, column: &TableColumn) -> Result<ColumnOrigin> {
        Ok(match (column.metadata, file.constant(column)) {
            (Some(MetadataColumn::Path), _) => ColumnOrigin::Constant(ScalarValue::Utf8View(Some(file.path().into()))),
            (Some(MetadataColumn::Position), _) => ColumnOrigin::Position,
            (Some(MetadataColumn::FileModifiedTime), _) => {
                ColumnOrigin::Constant(ScalarValue::TimestampMillisecond(Some(self.modified_ms), Some("UTC".into())))
            }
            (Some(MetadataColumn::FileSize), _) => ColumnOrigin::Constant((self.size as i64).into()),
            (Some(MetadataColumn::Entry), _) => {
                ColumnOrigin::Constant(ScalarValue::BinaryView(file.entry.map(|entry| entry.id.to_bytes())))
            }
            (Some(MetadataColumn::FirstRowId), _) => {
                ColumnOrigin::Constant(ScalarValue::Int64(file.entry.and_then(|entry| entry.first_row_id)))
            }
            // A manifest holds only UTF-8, so its writer may have replaced bytes that the file still has.
            (None, Some(value))
                if file.entry.is_some()
                    && crate::invalid_text::may_be_replaced(value)
                    && let Some(field) = self.find(column)? =>
            {
                ColumnOrigin::Stored(field)
            }
            (None, Some(value)) if column.parents.is_empty() => ColumnOrigin::Constant(value.clone()),
            // The only struct that a partition can spell is NULL.
            (None, Some(_)) => ColumnOrigin::Constant(column.default.clone()),
            (None, None) => match self.find(column)? {
                Some(field) => ColumnOrigin::Stored(field),
                None if column.parents.is_empty()
                    && has_range_index(self, column.identity.names.as_deref().unwrap_or_default()) =>
                {
                    let reason = "pandas has stored it only as a range; write the file with index=True";
                    return Err(unreadable(column.field.name(), &self.file, reason));
                }
                None => ColumnOrigin::Constant(column.default.clone()),
            },
        })
    }

    /// A field's decoded values as the file's writer means them. Iceberg has only one calendar, whoever wrote its files.
    pub fn as_meant(&self, field: usize, values: &ArrayRef) -> Result<ArrayRef> {
        if !self.leaf_types(field).iter().any(|leaf| leaf.is_temporal()) {
            return Ok(values.clone());
        }
        let file = self.reader.metadata().file_metadata();
        let mut columns = file.schema_descr().columns()[self.field(field).leaves.clone()].iter();
        let mut convert = |values: &ArrayRef| {
            let is_int96 = columns.next().is_some_and(|column| column.physical_type() == Type::INT96);
            match values.data_type() {
                // Arrow's own writer stores its signed ones as they are.
                DataType::Interval(IntervalUnit::DayTime) if !has_arrow_schema(file) => unsigned_intervals(values),
                _ if matches!(self.file.version, Version::ETag(..)) => calendar::as_written(file, is_int96, values),
                _ => Ok(values.clone()),
            }
        };
        map_leaf_values(values, &mut convert)
            .map_err(|error| unreadable(self.field(field).decoded.name(), &self.file, error))
    }

    fn position_bounds(&self) -> Bounds {
        let of_each = |row: fn(&RowGroup) -> u64| {
            Arc::new(Int64Array::from_iter_values(self.row_groups.iter().map(|group| row(group) as i64)))
        };
        Bounds {
            min: of_each(|group| group.first_row),
            max: of_each(|group| group.first_row + group.rows - 1),
            nulls: UInt64Array::from_value(0, self.row_groups.len()),
        }
    }

    fn stored_bounds(&self, field: usize) -> Option<Bounds> {
        let leaf = self.field(field).leaves.start;
        let groups = || self.row_groups.iter().map(|row_group| self.reader.metadata().row_group(row_group.index));
        let misordered: BooleanArray = groups().map(|it| Some(self.has_misordered_bounds(it.column(leaf)))).collect();
        self.convert_bounds(field, &self.row_counts(), |converter| {
            let min = nullif(&converter.row_group_mins(groups())?, &misordered)?;
            let max = nullif(&converter.row_group_maxes(groups())?, &misordered)?;
            Ok(Bounds { min, max, nulls: converter.row_group_null_counts(groups())? })
        })
    }

    /// Old writers compared everything as signed bytes or numbers, which misorders text, decimals and unsigned integers.
    /// Arrow's in C++ did so with decimals until 4.0. For a category, fastparquet gives the first and the last.
    pub(crate) fn has_misordered_bounds(&self, chunk: &ColumnChunkMetaData) -> bool {
        let order = chunk.column_descr().sort_order();
        let bytes = matches!(chunk.column_type(), Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY);
        let old = chunk.statistics().is_some_and(|statistics| statistics.is_min_max_deprecated());
        order == SortOrder::UNDEFINED
            || (old && (bytes || order != SortOrder::SIGNED))
            || (bytes && order == SortOrder::SIGNED && self.writer().starts_with("parquet-cpp version"))
            || (self.writer().starts_with("fastparquet") && chunk.encodings().any(uses_dictionary))
    }

    /// `None` for a field whose statistics cannot be trusted. One pair that is impossible discredits them all.
    pub(crate) fn convert_bounds<'a>(
        &'a self,
        field: usize,
        rows: &UInt64Array,
        convert: impl FnOnce(&StatisticsConverter<'a>) -> Result<Bounds, ParquetError>,
    ) -> Option<Bounds> {
        let (schema, leaf) = (self.reader.parquet_schema(), self.field(field).leaves.start);
        let column = schema.column(leaf);
        let is_wide = column.physical_type() == Type::FIXED_LEN_BYTE_ARRAY && column.type_length() > WIDEST_BOUND_BYTES;
        if self.field(field).data_type().is_nested()
            || column.physical_type() == Type::INT96
            || is_wide
            || self.misdescribed.contains(&leaf)
        {
            return None;
        }
        let converter = StatisticsConverter::from_column_index(leaf, &self.field(field).decoded, schema).ok()?;
        let convert = || convert(&converter.with_missing_null_counts_as_zero(false));
        let is_as_meant = |bound: &ArrayRef| {
            self.as_meant(field, bound).is_ok_and(|same| Arc::ptr_eq(&same, bound) || *same == **bound)
        };
        let mut bounds = decoding(&self.file, convert).ok().filter(|bounds| bounds.are_possible(rows))?;
        if field >= self.fields().len() {
            // A writer may leave the rows whose struct is NULL out of a subfield's count of NULLs.
            bounds.nulls = UInt64Array::new_null(rows.len());
        }
        (is_as_meant(&bounds.min) && is_as_meant(&bounds.max)).then_some(bounds)
    }
}

/// More than any real footer takes. A small one may be all schema, which grows far more than row groups do.
fn most_decoding_bytes(footer_bytes: usize) -> usize {
    const MIB: usize = 1 << 20;
    (2 * MIB + 256 * footer_bytes).min(64 * MIB + 24 * footer_bytes).min(1024 * MIB)
}

pub fn byte_range(chunk: &ColumnChunkMetaData) -> Range<u64> {
    let (start, length) = chunk.byte_range();
    start..start + length
}

/// Writers give up on a dictionary in mid-chunk when few values repeat.
pub fn is_dictionary_encoded(chunk: &ColumnChunkMetaData) -> bool {
    match chunk.page_encoding_stats_mask() {
        Some(data_pages) => data_pages.encodings().all(uses_dictionary),
        None => chunk.encodings().any(uses_dictionary),
    }
}

fn uses_dictionary(encoding: Encoding) -> bool {
    matches!(encoding, Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY)
}

fn reader_metadata(metadata: ParquetMetaData) -> Result<ArrowReaderMetadata, ParquetError> {
    let (schema, fields) = (metadata.file_metadata().schema_descr(), decoded_fields(metadata.file_metadata())?);
    let with_leaves = (0..schema.num_columns()).map(|leaf| schema.get_column_root_idx(leaf)).dedup().count();
    if with_leaves != schema.root_schema().get_fields().len() || with_leaves != fields.len() {
        return Err(ParquetError::General("its schema has a group without columns".into()));
    }
    ArrowReaderMetadata::try_new(metadata.into(), ArrowReaderOptions::new().with_schema(Schema::new(fields).into()))
}
