//! Checks the CRC that a writer may put in the header of each page, and the count of values that is always there.
//!
//! The decoder can check the CRC too, but only once the bytes are in the caches, from where a bit that was damaged on
//! the way from the store would fail every later query. It does not show its page headers, so they are read here.

use holdfast_tables::thrift::Thrift;

// The fields of a page's header.
const COMPRESSED_SIZE: i64 = 3;
const CRC: i64 = 4;
const DATA_PAGE: i64 = 5;
const DATA_PAGE_V2: i64 = 8;
const VALUES: i64 = 1;

/// How many values some pages have, NULLs included; or where the first starts whose bytes do not match its checksum.
/// A header that cannot be read ends the count, and is left for the decoder to complain about.
pub fn count_values(pages: &[u8]) -> Result<Option<i64>, usize> {
    let (mut rest, mut values) = (Thrift(pages), 0_i64);
    while !rest.0.is_empty() {
        let start = pages.len() - rest.0.len();
        let (mut size, mut crc) = (None, None);
        let header = rest.read_struct(&mut |field, _, value| match field {
            [COMPRESSED_SIZE] => size = usize::try_from(value).ok(),
            [CRC] => crc = Some(value as u32),
            [DATA_PAGE | DATA_PAGE_V2, VALUES] => values = values.saturating_add(value),
            _ => {}
        });
        let Some(page) = header.and(size).and_then(|size| rest.take(size)) else { return Ok(None) };
        if crc.is_some_and(|crc| crc != crc32fast::hash(page)) {
            return Err(start);
        }
    }
    Ok(Some(values))
}
