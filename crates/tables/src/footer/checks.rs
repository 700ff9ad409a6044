//! What a footer must pass before it is believed.

use itertools::Itertools;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{
    ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader, RowGroupMetaData,
};

use super::foreign_fields::without_foreign_fields;
use super::{RowGroup, byte_range};
use crate::stored_schema::with_three_level_lists;
use crate::thrift::{BINARY, BYTE, FALSE, I16, I32, I64, LIST, STRUCT, TRUE, Thrift};

/// The decoder recurses once for each. A list or a map takes two.
const MOST_LEVELS: usize = 64;
/// Rows are numbered in 32 bits within their row group.
const MOST_ROWS: u64 = i32::MAX as u64;

fn malformed(reason: impl Into<String>) -> ParquetError {
    ParquetError::General(reason.into())
}

pub fn decode(footer: &[u8]) -> Result<ParquetMetaData> {
    if schema_levels(footer).ok_or_else(|| malformed("its schema is malformed"))? > MOST_LEVELS {
        return Err(malformed(format!("its schema has more than {MOST_LEVELS} levels")));
    }
    let schema = with_three_level_lists(ParquetMetaDataReader::decode_schema(footer)?)?;
    // The decoder then passes over any second schema, which has not been measured.
    let options = ParquetMetaDataOptions::new().with_schema(schema);
    let decode = |footer: &[u8]| ParquetMetaDataReader::decode_metadata_with_options(footer, Some(&options));
    without_absent_dictionaries(decode(footer).or_else(|error| decode(&without_foreign_fields(footer).ok_or(error)?))?)
}

/// A footer starts with its version and its schema, which is a tree in preorder. Counting stops beyond the limit.
fn schema_levels(footer: &[u8]) -> Option<usize> {
    const CHILDREN: i64 = 5;
    let mut rest = Thrift(footer);
    let mut field = rest.field_after(0)?;
    if matches!(field, (1, I16 | I32 | I64)) {
        field = rest.signed().and_then(|_| rest.field_after(1))?;
    }
    let elements = rest.list_length().filter(|_| field == (2, LIST))?;
    // For each group that has been entered, how many of its children are still to come.
    let (mut open, mut levels) = (Vec::<i32>::new(), 0);
    for _ in 0..elements {
        let (mut children, mut is_sound) = (0, true);
        rest.read_struct(&mut |path, kind, value| {
            is_sound &= has_its_type(path, kind);
            children = if path == [CHILDREN] { value } else { children };
        })?;
        while open.pop_if(|left| *left == 0).is_some() {}
        open.last_mut().into_iter().for_each(|left| *left -= 1);
        open.push(i32::try_from(children).ok().filter(|children| is_sound && *children >= 0)?);
        levels = levels.max(open.len() - 1);
        if levels > MOST_LEVELS {
            break;
        }
    }
    Some(levels)
}

/// The decoder reads a schema's fields as the types that they should have. If one said otherwise, the decoder would see
/// another tree than was measured.
fn has_its_type(path: &[i64], kind: u8) -> bool {
    match path {
        [1..=3 | 5..=9] | [10, 5, 1 | 2] | [10, 18, 2] => matches!(kind, I16 | I32 | I64),
        [4] | [10, 17 | 18, 1] => kind == BINARY,
        [10] | [10, _] | [10, 7 | 8, 2] | [10, 7 | 8, 2, _] => kind == STRUCT,
        [10, 7 | 8, 1] | [10, 10, 2] => matches!(kind, TRUE | FALSE),
        [10, 10 | 16, 1] => kind == BYTE,
        _ => true,
    }
}

/// Some writers give a dictionary that is not there the offset 0, where no page can be.
fn without_absent_dictionaries(metadata: ParquetMetaData) -> Result<ParquetMetaData> {
    let is_absent = |chunk: &ColumnChunkMetaData| chunk.dictionary_page_offset() == Some(0);
    if !metadata.row_groups().iter().flat_map(RowGroupMetaData::columns).any(is_absent) {
        return Ok(metadata);
    }
    let mut builder = metadata.into_builder();
    let mut groups = builder.take_row_groups();
    for chunk in groups.iter_mut().flat_map(RowGroupMetaData::columns_mut).filter(|chunk| is_absent(chunk)) {
        *chunk = chunk.clone().into_builder().set_dictionary_page_offset(None).build()?;
    }
    Ok(builder.set_row_groups(groups).build())
}

/// Those with rows, in the order in which they lie. Splits name them by where they start, so two that started at one
/// place could not be told apart.
pub fn row_groups(metadata: &ParquetMetaData, data_bytes: u64) -> Result<Vec<RowGroup>> {
    let (mut row_groups, mut first_row) = (Vec::new(), 0);
    for (index, group) in metadata.row_groups().iter().enumerate() {
        let rows = rows_of(group).ok_or_else(|| malformed(format!("the footer miscounts row group {index}")))?;
        if rows == 0 {
            continue;
        }
        if group.columns().iter().any(|chunk| byte_range(chunk).end > data_bytes) {
            return Err(malformed(format!("the footer misplaces row group {index}")));
        }
        let offset = group.columns().iter().map(|chunk| byte_range(chunk).start).min().unwrap_or(0);
        let sizes = group.columns().iter().map(|chunk| chunk.uncompressed_size().try_into().unwrap_or(0));
        let uncompressed_bytes = sizes.fold(0, u64::saturating_add);
        row_groups.push(RowGroup { index, offset, first_row, rows, uncompressed_bytes });
        first_row += rows;
    }
    // Early writers in Rust left the total at 0.
    let total = metadata.file_metadata().num_rows();
    if total != 0 && total as u64 != first_row {
        return Err(malformed(format!("the footer says that it has {total} rows, and its row groups {first_row}")));
    }
    row_groups.sort_by_key(|group| group.offset);
    match row_groups.iter().tuple_windows().find(|(group, next)| group.offset == next.offset) {
        Some((_, twin)) => Err(malformed(format!("the footer misplaces row group {}", twin.index))),
        None => Ok(row_groups),
    }
}

/// A column has a value or a NULL for each row, and more only within a list.
fn rows_of(group: &RowGroupMetaData) -> Option<u64> {
    let rows = group.num_rows();
    let agrees = |chunk: &ColumnChunkMetaData| {
        chunk.num_values() == rows || (chunk.num_values() > rows && chunk.column_descr().max_rep_level() > 0)
    };
    u64::try_from(rows).ok().filter(|rows| *rows <= MOST_ROWS && group.columns().iter().all(agrees))
}
