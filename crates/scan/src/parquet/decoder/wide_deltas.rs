//! DuckDB's 32-bit integers in the encoding `DELTA_BINARY_PACKED`.
//!
//! Differences are meant to wrap around. DuckDB computes them in 64 bits, so one may take 33, and Arrow's decoder refuses
//! that. The encoding is the same for both widths, so such a page is decoded as 64-bit integers, whose low halves are right.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use parquet::basic::{Encoding, Type};
use parquet::column::page::Page;
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::Int64Type;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ColumnChunkMetaData, FileMetaData};
use parquet::schema::types::{self, ColumnDescriptor};

use super::source::Listed;
use super::varint;

pub fn may_have(file: &FileMetaData, chunk: &ColumnChunkMetaData) -> bool {
    chunk.column_type() == Type::INT32
        && file.created_by().is_some_and(|writer| writer.starts_with("DuckDB"))
        && chunk.encodings().any(|encoding| encoding == Encoding::DELTA_BINARY_PACKED)
}

/// The same decompressed page, with `PLAIN` values in place of differences.
pub fn as_plain(mut page: Page, chunk: &ColumnChunkMetaData) -> Result<Page> {
    if page.encoding() != Encoding::DELTA_BINARY_PACKED {
        return Ok(page);
    }
    let damaged = || ParquetError::General("a page of differences is malformed".into());
    let deltas = after_levels(&page, chunk.column_descr()).ok_or_else(damaged)?;
    // The header has the size of a block, its number of miniblocks, and then the number of values.
    let mut header = &deltas[..];
    let count = std::iter::from_fn(|| varint(&mut header)).nth(2);
    let most = chunk.num_values().min(page.num_values().into());
    let count = count.filter(|count| *count as i64 <= most).ok_or_else(damaged)?;
    let mut plain = page.buffer()[..page.buffer().len() - deltas.len()].to_vec();
    plain.extend(decode(deltas, count)?.into_iter().flat_map(|value| (value as i32).to_le_bytes()));
    if let Page::DataPage { buf, encoding, .. } | Page::DataPageV2 { buf, encoding, .. } = &mut page {
        (*buf, *encoding) = (plain.into(), Encoding::PLAIN);
    }
    Ok(page)
}

fn after_levels(page: &Page, column: &ColumnDescriptor) -> Option<Bytes> {
    let skip = |bytes: Bytes, length: u32| (length as usize <= bytes.len()).then(|| bytes.slice(length as usize..));
    match page {
        Page::DataPageV2 { buf, rep_levels_byte_len, def_levels_byte_len, .. } => {
            [*rep_levels_byte_len, *def_levels_byte_len].into_iter().try_fold(buf.clone(), skip)
        }
        Page::DataPage { buf, .. } => {
            let mut levels = [column.max_rep_level(), column.max_def_level()].into_iter().filter(|most| *most > 0);
            levels.try_fold(buf.clone(), |mut bytes, _| bytes.try_get_u32_le().ok().and_then(|it| skip(bytes, it)))
        }
        Page::DictionaryPage { .. } => None,
    }
}

fn decode(deltas: Bytes, count: usize) -> Result<Vec<i64>> {
    let page = Page::DataPage {
        buf: deltas,
        num_values: count.try_into()?,
        encoding: Encoding::DELTA_BINARY_PACKED,
        def_level_encoding: Encoding::RLE,
        rep_level_encoding: Encoding::RLE,
        statistics: None,
    };
    let stored = types::Type::primitive_type_builder("wide", Type::INT64).build()?;
    let column = Arc::new(ColumnDescriptor::new(stored.into(), 0, 0, "wide".into()));
    let mut reader = ColumnReaderImpl::<Int64Type>::new(column, Box::new(Listed(vec![page].into_iter())));
    let mut values = Vec::new();
    reader.read_records(count, None, None, &mut values)?;
    Ok(values)
}
