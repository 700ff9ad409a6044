//! Cuts an Avro file between its blocks into smaller files, which can be parsed side by side.

use bytes::Bytes;

const MAGIC_BYTES: usize = 4;
const MARKER_BYTES: usize = 16;

/// The file's header and some of its blocks.
pub struct Part {
    header: Bytes,
    blocks: Bytes,
}

impl Part {
    pub fn to_file(&self) -> Vec<u8> {
        [&self.header[..], &self.blocks].concat()
    }
}

/// There is always at least one part. What cannot be cut stays in the last, for the parser to find fault with.
pub fn cut(file: &Bytes, part_bytes: usize) -> Vec<Part> {
    let mut cursor = Cursor { file, at: 0 };
    let header_end = cursor.skip_header().map_or(file.len(), |()| cursor.at);
    let mut starts = vec![header_end];
    while header_end < file.len() && cursor.skip_block().is_some() && cursor.at < file.len() {
        if cursor.at - starts[starts.len() - 1] >= part_bytes {
            starts.push(cursor.at);
        }
    }
    let ends = starts.iter().skip(1).copied().chain([file.len()]);
    let part = |(&start, end)| Part { header: file.slice(..header_end), blocks: file.slice(start..end) };
    starts.iter().zip(ends).map(part).collect()
}

struct Cursor<'a> {
    file: &'a [u8],
    at: usize,
}

impl Cursor<'_> {
    fn skip_header(&mut self) -> Option<()> {
        self.skip(MAGIC_BYTES)?;
        loop {
            match self.long()? {
                0 => return self.skip(MARKER_BYTES),
                // A negative count of properties is followed by their size.
                ..0 => self.skip_sized()?,
                properties => (0..properties).try_for_each(|_| self.skip_sized().and_then(|()| self.skip_sized()))?,
            }
        }
    }

    fn skip_block(&mut self) -> Option<()> {
        let _records = self.long()?;
        self.skip_sized()?;
        self.skip(MARKER_BYTES)
    }

    fn skip_sized(&mut self) -> Option<()> {
        let bytes = usize::try_from(self.long()?).ok()?;
        self.skip(bytes)
    }

    fn skip(&mut self, bytes: usize) -> Option<()> {
        self.at = self.at.checked_add(bytes).filter(|end| *end <= self.file.len())?;
        Some(())
    }

    fn long(&mut self) -> Option<i64> {
        let mut zigzag = 0;
        for shift in (0..64).step_by(7) {
            let byte = *self.file.get(self.at)?;
            self.at += 1;
            zigzag |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_have_every_byte_once_wherever_the_file_ends() {
        let marker = [b'm'; MARKER_BYTES];
        let header = [&b"Obj\x01\x02\x02k\x02v\x00"[..], &marker].concat();
        let block = [&b"\x02\x80\x01"[..], &[7; 64], &marker].concat();
        let file = Bytes::from([header.clone(), block.repeat(5)].concat());
        let files: Vec<_> = cut(&file, 100).iter().map(Part::to_file).collect();
        assert_eq!(files, [2, 2, 1].map(|blocks| [header.clone(), block.repeat(blocks)].concat()));
        for end in 0..file.len() {
            let parts = cut(&file.slice(..end), 1);
            let blocks = parts.iter().flat_map(|part| &part.blocks);
            assert!(parts[0].header.iter().chain(blocks).eq(&file[..end]), "{end}");
        }
    }
}
