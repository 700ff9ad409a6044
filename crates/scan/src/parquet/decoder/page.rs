//! The parts of a decompressed page of a flat column. Each function gives `None` for a page that is odd in any way.

use bytes::{Buf, Bytes};
use parquet::basic::Encoding;
use parquet::column::page::Page;

use super::hybrid::Hybrid;

/// The entries of a dictionary page in the `PLAIN` encoding, and how many they are. There is at least one.
pub fn dictionary_of(page: Page) -> Option<(Bytes, usize)> {
    let Page::DictionaryPage { buf, num_values, encoding, .. } = page else { return None };
    let is_plain = matches!(encoding, Encoding::PLAIN | Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY);
    (is_plain && (1..=buf.len()).contains(&(num_values as usize))).then_some((buf, num_values as usize))
}

/// Splits a data page into its definition levels, which are absent if no row can be NULL, and its values.
pub fn split_levels(page: Page, max_level: u8) -> Option<(Option<Hybrid>, Bytes)> {
    let (mut bytes, length) = match page {
        Page::DataPage { buf, .. } if max_level == 0 => (buf, 0),
        Page::DataPage { mut buf, def_level_encoding: Encoding::RLE, .. } => {
            let length = buf.try_get_u32_le().ok()?;
            (buf, length as usize)
        }
        Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len: 0, .. } => {
            (buf, def_levels_byte_len as usize)
        }
        _ => return None,
    };
    let levels = (length <= bytes.len()).then(|| bytes.split_to(length))?;
    Some((max_level.checked_ilog2().and_then(|log| Hybrid::new(log as usize + 1, levels)), bytes))
}

/// The values of a data page as indices into its dictionary, if that is their encoding.
pub fn indices_of(encoding: Encoding, mut values: Bytes) -> Option<Hybrid> {
    let are_indices = matches!(encoding, Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY);
    let bits = values.try_get_u8().ok().filter(|_| are_indices)?;
    Hybrid::new(bits.into(), values)
}

/// Makes a data page without NULLs from values in the `PLAIN` encoding.
pub fn plain_page(values: &[u8], count: u32, max_level: u8) -> Page {
    let mut levels = Vec::new();
    if max_level > 0 {
        // One run of that level. Its length is a varint, here always of five bytes.
        levels.extend((0..5).map(|n| (u64::from(count) << 1 >> (7 * n)) as u8 & 0x7f | if n < 4 { 0x80 } else { 0 }));
        levels.push(max_level);
    }
    Page::DataPageV2 {
        buf: Bytes::from([&levels, values].concat()),
        num_values: count,
        encoding: Encoding::PLAIN,
        num_nulls: 0,
        num_rows: count,
        def_levels_byte_len: levels.len() as u32,
        rep_levels_byte_len: 0,
        is_compressed: false,
        statistics: None,
    }
}
