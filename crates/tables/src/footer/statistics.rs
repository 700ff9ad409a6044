//! The bounds that a footer's statistics give, as far as they can be trusted.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, UInt64Array};
use arrow::compute::nullif;
use arrow::datatypes::DataType;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::basic::{SortOrder, Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::statistics::Statistics;

use super::{ColumnOrigin, Footer, RowGroup, uses_dictionary};
use crate::error::decoding;
use crate::file::DataFile;
use crate::prune::Bounds;
use crate::schema::TableColumn;

/// Bounds take this much for each row group, even where there are none.
const WIDEST_BOUND_BYTES: i32 = 256;

impl Footer {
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

    /// What the footer claims of a field of signed integers. `None` in a file of ours, whose pages have checksums.
    pub fn integer_bounds(&self, row_group: &RowGroup, field: usize) -> Option<RangeInclusive<i64>> {
        let [chunk] = self.chunks(row_group, field) else { return None };
        match (self.field(field).data_type(), chunk.statistics()?) {
            _ if self.writer().starts_with("holdfast ") => None,
            (DataType::Int32, Statistics::Int32(it)) => Some((*it.min_opt()?).into()..=(*it.max_opt()?).into()),
            (DataType::Int64, Statistics::Int64(it)) => Some(*it.min_opt()?..=*it.max_opt()?),
            _ => None,
        }
    }

    /// Whether filters go by the bounds of this field in this row group.
    pub fn trusts_bounds(&self, row_group: &RowGroup, field: usize) -> bool {
        let position = self.row_groups.iter().position(|it| it.index == row_group.index);
        self.stored_bounds(field).zip(position).is_some_and(|(bounds, at)| bounds.min.is_valid(at))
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
