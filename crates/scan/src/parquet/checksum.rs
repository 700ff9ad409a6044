//! Checks the header of each page: the CRC that a writer may put there, the count of values, and the encoding of levels.
//!
//! The decoder can check the CRC too, but only once the bytes are in the caches, from where a bit that was damaged on
//! the way from the store would fail every later query. It does not show its page headers, so they are read here.

use holdfast_tables::thrift::Thrift;
use parquet::schema::types::ColumnDescriptor;

// The fields of a page's header.
const COMPRESSED_SIZE: i64 = 3;
const CRC: i64 = 4;
const DATA_PAGE: i64 = 5;
const DATA_PAGE_V2: i64 = 8;
const VALUES: i64 = 1;
const DEFINITION_ENCODING: i64 = 3;
const REPETITION_ENCODING: i64 = 4;
const BIT_PACKED: i64 = 4;

/// What the headers of some pages of one column say.
#[derive(Debug, Default)]
pub struct Headers {
    /// NULLs included. `None` if a header cannot be read, which is left for the decoder to complain about.
    pub values: Option<i64>,
    has_bit_packed_definitions: bool,
    has_bit_packed_repetitions: bool,
}

impl Headers {
    /// Fails with the offset of the first page whose bytes do not match its checksum.
    pub fn read(pages: &[u8]) -> Result<Self, usize> {
        let (mut rest, mut values, mut headers) = (Thrift(pages), 0_i64, Self::default());
        while !rest.0.is_empty() {
            let start = pages.len() - rest.0.len();
            let (mut size, mut crc) = (None, None);
            let header = rest.read_struct(&mut |field, _, value| match field {
                [COMPRESSED_SIZE] => size = usize::try_from(value).ok(),
                [CRC] => crc = Some(value as u32),
                [DATA_PAGE | DATA_PAGE_V2, VALUES] => values = values.saturating_add(value),
                [DATA_PAGE, DEFINITION_ENCODING] => headers.has_bit_packed_definitions |= value == BIT_PACKED,
                [DATA_PAGE, REPETITION_ENCODING] => headers.has_bit_packed_repetitions |= value == BIT_PACKED,
                _ => {}
            });
            let Some(page) = header.and(size).and_then(|size| rest.take(size)) else { return Ok(headers) };
            if crc.is_some_and(|crc| crc != crc32fast::hash(page)) {
                return Err(start);
            }
        }
        Ok(Self { values: Some(values), ..headers })
    }

    /// Writers also name that encoding for levels that a column does not have.
    pub fn has_bit_packed_levels(&self, column: &ColumnDescriptor) -> bool {
        self.has_bit_packed_definitions && column.max_def_level() > 0
            || self.has_bit_packed_repetitions && column.max_rep_level() > 0
    }
}
