//! Parquet footers, checked once and cached by the version of their file.

mod cache;
mod checks;
mod description;
mod foreign_fields;
mod origin;
mod statistics;

use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use arrow::array::{ArrayRef, UInt64Array};
use arrow::datatypes::{DataType, Field, Fields, IntervalUnit, Schema, TimeUnit};
use bytes::Bytes;
use holdfast_protocol::codec;
use holdfast_store::{Address, Volume, disk};
use itertools::Itertools;
use parking_lot::Mutex;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::basic::{Encoding, Type};
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use xxhash_rust::xxh3::xxh3_128;

use crate::calendar;
use crate::categories;
use crate::convert::unsigned_intervals;
use crate::error::{Result, decoding, unreadable};
use crate::file::{Metrics, PinnedFile, Version};
use crate::footer_reader::EncodedFooter;
use crate::leaves::{decoded_fields, has_arrow_schema, leaf_types, map_leaf_values, map_leaves, table_type};
use crate::memory::ReadMemory;
use crate::overwrites::{FILE_NAME_PROPERTY, Written, resized};
use crate::schema::canonical;
use crate::subfields::StoredField;
pub use cache::{Footers, WholeFile};
pub use origin::ColumnOrigin;

#[derive(Debug)]
pub struct Footer {
    pub file: PinnedFile,
    /// The file's size in the store. An Iceberg manifest, and so `file`, may have it wrong.
    pub size: u64,
    /// When the store says that the file was written, in milliseconds since 1970.
    pub modified_ms: i64,
    /// Present if only its time of writing can show an overwrite.
    pub written: Option<Arc<Written>>,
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
            let metadata = checks::decode(&bytes)?;
            let row_groups = checks::row_groups(&metadata, data_bytes)?;
            let misdescribed = categories::with_wrong_statistics(metadata.file_metadata());
            let own_name = calendar::property(metadata.file_metadata(), FILE_NAME_PROPERTY);
            let is_iceberg = matches!(file.version, Version::Commit(..));
            let is_on_disk = address.volume == Volume::Disk;
            // Anybody can set the time of writing on a disk, as `cp -p` does.
            let changed =
                e_tag.as_deref().filter(|_| is_on_disk).and_then(disk::changed_at).map_or(modified, Into::into);
            let written = is_iceberg.then(|| Written::new(&file, size, changed, own_name)).flatten().map(Arc::new);
            let is_ours = is_iceberg && written.is_none();
            let e_tag = e_tag.map(|e_tag| if is_ours && is_on_disk { disk::lasting(&e_tag) } else { e_tag });
            let (reader, narrow_reader) = (reader_metadata(metadata)?, OnceLock::new());
            let stored_fields = StoredField::all(reader.schema().fields());
            let fingerprint = xxh3_128(&codec::encode(&(&file, &e_tag)));
            Ok::<_, ParquetError>(Self {
                written,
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

    /// The same footer, but none of its statistics is believed.
    pub fn without_statistics(&self) -> Self {
        Self {
            file: self.file.clone(),
            written: self.written.clone(),
            reader: self.reader.clone(),
            narrow_reader: self.narrow_reader.clone(),
            row_groups: self.row_groups.clone(),
            address: self.address.clone(),
            e_tag: self.e_tag.clone(),
            stored_fields: StoredField::all(self.fields()),
            misdescribed: (0..self.reader.parquet_schema().num_columns()).collect(),
            contents: Mutex::new(self.contents.lock().clone()),
            ..*self
        }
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
