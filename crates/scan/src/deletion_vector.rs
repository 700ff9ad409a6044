//! Iceberg's deletion vectors: a Roaring bitmap of row numbers, as one blob of a Puffin file.

use holdfast_tables::error::Parsed;
use roaring::RoaringTreemap;

const MAGIC: [u8; 4] = [0xd1, 0xd3, 0x39, 0x64];

/// `rows` is how many the manifest says that it deletes.
pub fn decode(blob: &[u8], rows: u64) -> Parsed<RoaringTreemap> {
    let (length, rest) = blob.split_first_chunk().ok_or("its deletion vector is cut short")?;
    let (checked, checksum) = rest.split_last_chunk().ok_or("its deletion vector is cut short")?;
    if u32::from_be_bytes(*length) as usize != checked.len() || crc32fast::hash(checked).to_be_bytes() != *checksum {
        return Err("its deletion vector fails its checksum".into());
    }
    let bitmap = RoaringTreemap::deserialize_from(checked.strip_prefix(&MAGIC).ok_or("it holds no deletion vector")?)?;
    match bitmap.len() {
        found if found == rows => Ok(bitmap),
        found => Err(format!("its deletion vector has {found} rows, and its manifest says {rows}").into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_damage_is_noticed() {
        let (bitmap, mut checked) = (RoaringTreemap::from([1, 70_000, 1 << 33]), MAGIC.to_vec());
        bitmap.serialize_into(&mut checked).unwrap();
        let blob =
            [&(checked.len() as u32).to_be_bytes(), &checked[..], &crc32fast::hash(&checked).to_be_bytes()].concat();
        assert_eq!(decode(&blob, 3).unwrap(), bitmap);
        assert!(decode(&blob, 2).is_err());
        for position in 0..blob.len() {
            let mut damaged = blob.clone();
            damaged[position] ^= 1;
            assert!(decode(&damaged, 3).is_err() && decode(&blob[..position], 3).is_err(), "{position}");
        }
    }
}
