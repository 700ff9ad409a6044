//! Enough of Thrift's compact encoding to look at Parquet's structs before the decoder does, which neither shows its page
//! headers nor limits its schemas.

// Thrift's types. A field that is a boolean has its value in its type.
pub const STOP: u8 = 0;
pub const TRUE: u8 = 1;
pub const FALSE: u8 = 2;
pub const BYTE: u8 = 3;
pub const I16: u8 = 4;
pub const I32: u8 = 5;
pub const I64: u8 = 6;
const DOUBLE: u8 = 7;
pub const BINARY: u8 = 8;
pub const LIST: u8 = 9;
pub const STRUCT: u8 = 12;
/// Real ones nest four deep.
const MAX_DEPTH: usize = 8;

/// The bytes that are still to be read.
pub struct Thrift<'a>(pub &'a [u8]);

impl<'a> Thrift<'a> {
    /// Tells `found` of each field at any depth: the ids that lead to it, its type, and its value if it is an integer.
    /// `None` if the struct is malformed, or has a collection.
    pub fn read_struct(&mut self, found: &mut dyn FnMut(&[i64], u8, i64)) -> Option<()> {
        self.read_fields(&mut Vec::new(), found)
    }

    fn read_fields(&mut self, path: &mut Vec<i64>, found: &mut dyn FnMut(&[i64], u8, i64)) -> Option<()> {
        let mut field = 0;
        while self.0.first() != Some(&STOP) {
            let kind;
            (field, kind) = self.field_after(field)?;
            path.push(field);
            let value = match kind {
                BYTE => self.take(1)?[0].into(),
                TRUE | FALSE | DOUBLE | BINARY => self.skip(kind, 0).and(Some(0))?,
                I16 | I32 | I64 => self.signed()?,
                STRUCT if path.len() <= MAX_DEPTH => self.read_fields(path, found).and(Some(0))?,
                _ => return None,
            };
            found(path, kind, value);
            path.pop();
        }
        self.take(1).map(drop)
    }

    /// Steps over a field's value. `None` if it is malformed, or has a set or a map, which Parquet does not use.
    pub fn skip(&mut self, kind: u8, depth: usize) -> Option<()> {
        match kind {
            TRUE | FALSE => Some(()),
            BYTE => self.take(1).map(drop),
            DOUBLE => self.take(8).map(drop),
            BINARY => self.unsigned().and_then(|length| self.take(length.try_into().ok()?)).map(drop),
            I16 | I32 | I64 => self.unsigned().map(drop),
            LIST if depth <= MAX_DEPTH => {
                // In a list, a boolean takes a byte.
                let item = Some(self.0.first()? & 0xf).filter(|item| !matches!(*item, TRUE | FALSE)).unwrap_or(BYTE);
                (0..self.list_length()?).try_for_each(|_| self.skip(item, depth + 1))
            }
            STRUCT if depth <= MAX_DEPTH => {
                while self.0.first() != Some(&STOP) {
                    self.field_after(0).and_then(|(_, kind)| self.skip(kind, depth + 1))?;
                }
                self.take(1).map(drop)
            }
            _ => None,
        }
    }

    /// Runs `read`, and appends the bytes that it has taken to `copy`.
    pub fn copying<T>(&mut self, copy: &mut Vec<u8>, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let before = self.0;
        read(self).inspect(|_| copy.extend(&before[..before.len() - self.0.len()]))
    }

    /// The id and the type of the next field.
    pub fn field_after(&mut self, previous: i64) -> Option<(i64, u8)> {
        let header = self.take(1)?[0];
        let field = if header >> 4 == 0 { self.signed()? } else { previous + i64::from(header >> 4) };
        i16::try_from(field).ok().map(|_| (field, header & 0xf))
    }

    /// How many items the list that starts here has.
    pub fn list_length(&mut self) -> Option<u64> {
        match self.take(1)?[0] >> 4 {
            15 => self.unsigned(),
            short => Some(short.into()),
        }
    }

    pub fn take(&mut self, bytes: usize) -> Option<&'a [u8]> {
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

    pub fn signed(&mut self) -> Option<i64> {
        self.unsigned().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }
}
