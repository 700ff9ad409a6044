//! Fields that a fork of Parquet has added to the footer, under numbers that Parquet has since given to others.
//!
//! Thrift's rule is to skip a field whose type is not the expected one. The Parquet library goes by its number alone, and
//! so takes Dremio's list for the length of a Bloom filter.

use crate::thrift::{I16, I32, I64, LIST, STOP, STRUCT, Thrift};

/// The footer without them. `None` if it is malformed.
pub fn without_foreign_fields(footer: &[u8]) -> Option<Vec<u8>> {
    let mut copy = Vec::new();
    copy_struct(&mut Thrift(footer), &mut Vec::new(), &mut copy).map(|()| copy)
}

/// Only a field that no row depends on may be dropped. `path` has the ids that lead to it.
fn is_foreign(path: &[i64], kind: u8) -> bool {
    match path {
        // The orders of columns; those by which a row group is sorted; a chunk's counts of pages.
        [7] | [4, 4] | [4, 1, 3, 13] => kind != LIST,
        // A row group's place, size and number; where a chunk's page indexes and its Bloom filter lie.
        [4, 5..=7] | [4, 1, 4..=7] | [4, 1, 3, 14 | 15] => !matches!(kind, I16 | I32 | I64),
        // A chunk's statistics of values, of sizes and of geometries.
        [4, 1, 3, 12 | 16 | 17] => kind != STRUCT,
        _ => false,
    }
}

fn copy_struct(from: &mut Thrift, path: &mut Vec<i64>, to: &mut Vec<u8>) -> Option<()> {
    let mut field = 0;
    while from.0.first() != Some(&STOP) {
        let (start, kind);
        (start, (field, kind)) = (to.len(), from.field_after(field)?);
        path.push(field);
        // The header's long form, whose id does not depend on the field before it. That is a varint, here of three bytes.
        let zigzag = (field << 1) ^ (field >> 63);
        to.extend([kind, zigzag as u8 | 0x80, (zigzag >> 7) as u8 | 0x80, (zigzag >> 14) as u8]);
        match (&path[..], kind) {
            // Row groups, their chunks, and a chunk's metadata.
            ([4] | [4, 1], LIST) => {
                let items = from.copying(to, Thrift::list_length)?;
                (0..items).try_for_each(|_| copy_struct(from, path, to))?;
            }
            ([4, 1, 3], STRUCT) => copy_struct(from, path, to)?,
            _ => from.copying(to, |from| from.skip(kind, 0))?,
        }
        if is_foreign(path, kind) {
            to.truncate(start);
        }
        path.pop();
    }
    from.copying(to, |from| from.take(1)).map(drop)
}
