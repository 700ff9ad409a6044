//! A Parquet file as a coordinator plans with it. Its extents are its row groups.

use std::any::Any;

use arrow::datatypes::Fields;
use parquet::basic::Type;
use parquet::file::metadata::ColumnChunkMetaData;

use super::{Footer, is_dictionary_encoded};
use crate::calendar::has_legacy_dates;
use crate::convert::always_converts;
use crate::description::{ColumnSample, FileDescription};
use crate::file::{DataFile, Extent, Format, PinnedFile};
use crate::prune::Bounds;
use crate::schema::{TableColumn, canonical};

/// Parquet allows a bound that is no value of its column. These writers store real values, unless those are bytes.
const EXACT_WRITERS: [&str; 5] = ["parquet-mr", "parquet-cpp-arrow", "parquet-rs", "DuckDB", "holdfast"];

impl FileDescription for Footer {
    fn file(&self) -> &PinnedFile {
        &self.file
    }

    fn format(&self) -> Format {
        Format::Parquet
    }

    fn fields(&self) -> &Fields {
        Footer::fields(self)
    }

    fn table_fields(&self) -> Fields {
        Footer::table_fields(self)
    }

    fn extents(&self) -> Vec<Extent> {
        let ends = self.row_groups.iter().skip(1).map(|next| next.offset).chain([self.file.size]);
        self.row_groups
            .iter()
            .zip(ends)
            .map(|(group, end)| Extent { bytes: group.offset..end, rows: group.rows })
            .collect()
    }

    fn bounds(&self, file: &DataFile, column: &TableColumn) -> Bounds {
        Footer::bounds(self, file, column)
    }

    fn memory_bytes(&self) -> usize {
        Footer::memory_bytes(self)
    }

    fn has_exact_rows(&self) -> bool {
        true
    }

    fn has_exact_bounds(&self) -> bool {
        EXACT_WRITERS.iter().any(|writer| self.writer().starts_with(writer))
    }

    fn reads_every_value(&self, column: &TableColumn) -> bool {
        let is_read = |field: usize| {
            let stored = canonical(self.field(field).decoded.data_type());
            let is_legacy = stored.is_temporal() && has_legacy_dates(self.reader.metadata().file_metadata());
            always_converts(&stored, column.field.data_type()) && !is_legacy
        };
        self.find(column).is_ok_and(|field| field.is_none_or(is_read))
    }

    fn sample(&self, column: &TableColumn) -> Option<ColumnSample> {
        let row_group = self.row_groups.first()?;
        let (chunks, rows) = (self.chunks(row_group, column.identity.find(self.fields())?), row_group.rows as f64);
        let plain_bytes = |chunk: &ColumnChunkMetaData| {
            chunk.unencoded_byte_array_data_bytes().unwrap_or(chunk.uncompressed_size()) as f64
        };
        let only = if let [chunk] = chunks { Some(chunk) } else { None };
        let values = rows - only.and_then(|chunk| chunk.statistics()?.null_count_opt()).unwrap_or(0) as f64;
        let distinct = only.and_then(|chunk| distinct_in_chunk(chunk, values));
        Some(ColumnSample { rows, values, distinct, plain_bytes: chunks.iter().map(plain_bytes).sum() })
    }

    fn has_schema_of(&self, other: &dyn FileDescription) -> bool {
        (other as &dyn Any).downcast_ref::<Self>().is_some_and(|other| {
            self.fields() == other.fields() && self.reader.parquet_schema() == other.reader.parquet_schema()
        })
    }

    fn writer(&self) -> &str {
        Footer::writer(self)
    }

    fn property(&self, key: &str) -> Option<&str> {
        Footer::property(self, key)
    }
}

fn distinct_in_chunk(chunk: &ColumnChunkMetaData, values: f64) -> Option<f64> {
    if let Some(distinct) = chunk.statistics().and_then(|statistics| statistics.distinct_count_opt()) {
        return Some(distinct as f64);
    }
    let Some(dictionary_offset) = chunk.dictionary_page_offset().filter(|_| is_dictionary_encoded(chunk)) else {
        return (chunk.column_type() == Type::BYTE_ARRAY).then_some(values);
    };
    let entry_bytes = match chunk.column_type() {
        Type::INT32 | Type::FLOAT => 4.,
        Type::INT64 | Type::DOUBLE => 8.,
        Type::FIXED_LEN_BYTE_ARRAY => f64::from(chunk.column_descr().type_length()),
        _ => 4. + chunk.unencoded_byte_array_data_bytes().map_or(12., |bytes| bytes as f64 / values.max(1.)),
    };
    // The pages of indices hardly compress, so what compression saved was saved on the dictionary. Indices that go
    // round in a cycle are the exception, so the saving is capped at what a dictionary of this size could yield.
    const PAGE_HEADER_BYTES: i64 = 14;
    let stored = (chunk.data_page_offset() - dictionary_offset - PAGE_HEADER_BYTES).max(1) as f64;
    let saved =
        ((chunk.uncompressed_size() - chunk.compressed_size()) as f64).clamp(0., stored * (stored / 256.).min(8.));
    Some(((stored + saved) / entry_bytes).max(1.))
}
