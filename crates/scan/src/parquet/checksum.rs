//! Checks the CRC that a writer may put in the header of each page.
//!
//! The decoder can do that too, but only once the bytes are in the caches, from where a bit that was damaged on the
//! way from the store would fail every later query. It does not show its page headers, so they are read here: they are
//! structs in Thrift's compact encoding, of which two fields matter.

const COMPRESSED_SIZE: i64 = 3;
const CRC: i64 = 4;

// Thrift's types. A field that is a boolean has its value in its type.
const STOP: u8 = 0;
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
const I32: u8 = 5;
const I64: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const STRUCT: u8 = 12;
/// Real headers nest three deep.
const MAX_DEPTH: usize = 8;

/// Where in a column chunk the first page starts whose bytes do not match its checksum. A header that cannot be read
/// ends the search, and is left for the decoder to complain about.
pub fn damaged_page(chunk: &[u8]) -> Option<usize> {
    let mut rest = Thrift(chunk);
    loop {
        let start = chunk.len() - rest.0.len();
        let (mut size, mut crc) = (None, None);
        rest.read_struct(0, &mut |field, value| match field {
            COMPRESSED_SIZE => size = usize::try_from(value).ok(),
            CRC => crc = Some(value as u32),
            _ => {}
        })?;
        let page = rest.take(size?)?;
        if crc.is_some_and(|crc| crc != crc32fast::hash(page)) {
            return Some(start);
        }
    }
}

struct Thrift<'a>(&'a [u8]);

impl<'a> Thrift<'a> {
    /// Tells `found` the id and the value of each integer directly in the struct. Page headers have no collections.
    fn read_struct(&mut self, depth: usize, found: &mut dyn FnMut(i64, i64)) -> Option<()> {
        let mut field: i64 = 0;
        loop {
            let header = self.take(1)?[0];
            if header == STOP {
                return Some(());
            }
            field = match header >> 4 {
                0 => self.signed()?,
                step => field.checked_add(step.into())?,
            };
            let skipped = match header & 0xf {
                TRUE | FALSE => 0,
                BYTE => 1,
                DOUBLE => 8,
                BINARY => self.unsigned()?.try_into().ok()?,
                I16 | I32 | I64 => {
                    found(field, self.signed()?);
                    0
                }
                STRUCT if depth < MAX_DEPTH => {
                    self.read_struct(depth + 1, &mut |_, _| ())?;
                    0
                }
                _ => return None,
            };
            self.take(skipped)?;
        }
    }

    fn take(&mut self, bytes: usize) -> Option<&'a [u8]> {
        self.0.split_off(..bytes)
    }

    fn unsigned(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.take(1)?[0];
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    fn signed(&mut self) -> Option<i64> {
        self.unsigned().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }
}
