//! Reads Avro's binary encoding in place. A value of another shape than was asked for is an error, never a guess.

use holdfast_tables::error::Parsed;

use super::shape::{Field, MOST_TYPES, Shape};

const SKIPS_PER_BYTE: usize = 4;
const CUT_OFF: &str = "it ends in the middle of a value";
const MISMATCH: &str = "a field is not of the type that Iceberg gives it";

pub struct Cursor<'a> {
    rest: &'a [u8],
    /// Nulls and records take no bytes of their own, so a byte could stand for thousands of them.
    skips_left: usize,
}

impl<'a> Cursor<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes, skips_left: SKIPS_PER_BYTE * bytes.len() + MOST_TYPES }
    }

    pub fn is_at_end(&self) -> bool {
        self.rest.is_empty()
    }

    /// `None` for a null, here and below.
    #[inline(always)]
    pub fn integer<T: TryFrom<i64>>(&mut self, shape: &Shape) -> Parsed<Option<T>> {
        match self.branch(shape)? {
            Shape::Null => Ok(None),
            Shape::Integer => Ok(Some(self.long()?.try_into().map_err(|_| "a number is out of range")?)),
            _ => Err(MISMATCH.into()),
        }
    }

    pub fn boolean(&mut self, shape: &Shape) -> Parsed<Option<bool>> {
        match self.branch(shape)? {
            Shape::Null => Ok(None),
            Shape::Boolean => Ok(Some(self.take(1)?[0].try_into()?)),
            _ => Err(MISMATCH.into()),
        }
    }

    pub fn float(&mut self, shape: &Shape) -> Parsed<Option<f64>> {
        match self.branch(shape)? {
            Shape::Null => Ok(None),
            Shape::Float => Ok(Some(f32::from_le_bytes(self.take(4)?.try_into()?).into())),
            Shape::Double => Ok(Some(f64::from_le_bytes(self.take(8)?.try_into()?))),
            _ => Err(MISMATCH.into()),
        }
    }

    #[inline(always)]
    pub fn bytes(&mut self, shape: &Shape) -> Parsed<Option<&'a [u8]>> {
        match self.branch(shape)? {
            Shape::Null => Ok(None),
            Shape::Bytes => self.sized().map(Some),
            Shape::Fixed(bytes) => self.take(*bytes).map(Some),
            _ => Err(MISMATCH.into()),
        }
    }

    pub fn text(&mut self, shape: &Shape) -> Parsed<Option<&'a str>> {
        Ok(self.bytes(shape)?.map(str::from_utf8).transpose()?)
    }

    /// What is left to read of an optional value.
    pub fn present<'s>(&mut self, shape: &'s Shape) -> Parsed<Option<&'s Shape>> {
        Ok(Some(self.branch(shape)?).filter(|shape| !matches!(shape, Shape::Null)))
    }

    /// A null is an empty array.
    pub fn array(&mut self, shape: &Shape, mut read: impl FnMut(&mut Self, &Shape) -> Parsed<()>) -> Parsed<()> {
        match self.branch(shape)? {
            Shape::Null => Ok(()),
            Shape::Array(item) => self.repeat(|cursor| read(cursor, item)),
            _ => Err(MISMATCH.into()),
        }
    }

    /// `read` is given the id of each field that is wanted.
    pub fn record(&mut self, shape: &Shape, mut read: impl FnMut(&mut Self, i32, &Shape) -> Parsed<()>) -> Parsed<()> {
        let Shape::Record(fields) = self.branch(shape)? else { return Err(MISMATCH.into()) };
        fields.iter().try_for_each(|field| match field.wanted_as {
            Some(id) => read(self, id, &field.shape),
            None => self.skip(&field.shape),
        })
    }

    /// The encoded bytes of a value of any shape.
    pub fn raw(&mut self, shape: &Shape) -> Parsed<&'a [u8]> {
        let start = self.rest;
        self.skip(shape).map(|()| &start[..start.len() - self.rest.len()])
    }

    pub fn skip(&mut self, shape: &Shape) -> Parsed<()> {
        self.skips_left = self.skips_left.checked_sub(1).ok_or("it has far more values than bytes")?;
        match shape {
            Shape::Null => Ok(()),
            Shape::Boolean => self.take(1).map(drop),
            Shape::Integer | Shape::Foreign => self.long().map(drop),
            Shape::Float => self.take(4).map(drop),
            Shape::Double => self.take(8).map(drop),
            Shape::Bytes => self.sized().map(drop),
            Shape::Fixed(bytes) => self.take(*bytes).map(drop),
            Shape::Array(item)
                if let Some([Field { shape: Shape::Integer, .. }, Field { shape: Shape::Integer, .. }]) =
                    item.as_pair() =>
            {
                self.repeat(|cursor| cursor.long().and_then(|_| cursor.long()).map(drop))
            }
            Shape::Array(item) => self.repeat(|cursor| cursor.skip(item)),
            Shape::Map(value) => self.repeat(|cursor| cursor.sized().and_then(|_key| cursor.skip(value))),
            Shape::Record(fields) => fields.iter().try_for_each(|field| self.skip(&field.shape)),
            Shape::Union(_) => self.branch(shape).and_then(|branch| self.skip(branch)),
        }
    }

    /// Calls `read` for each item of an array or a map.
    pub(super) fn repeat(&mut self, mut read: impl FnMut(&mut Self) -> Parsed<()>) -> Parsed<()> {
        loop {
            let count = self.long()?;
            match count {
                0 => return Ok(()),
                // A negative count is followed by the size of its items.
                ..0 => drop(self.size()?),
                _ => {}
            }
            for _ in 0..count.unsigned_abs() {
                let before = self.rest.len();
                read(self)?;
                // Or a damaged count could keep us here for ever.
                if self.rest.len() == before {
                    return Err("an array has items of no size".into());
                }
            }
        }
    }

    #[inline]
    fn branch<'s>(&mut self, shape: &'s Shape) -> Parsed<&'s Shape> {
        let Shape::Union(branches) = shape else { return Ok(shape) };
        Ok(branches.get(self.size()?).ok_or("a union has no such branch")?)
    }

    #[inline]
    pub(super) fn sized(&mut self) -> Parsed<&'a [u8]> {
        self.size().and_then(|bytes| self.take(bytes))
    }

    #[inline]
    pub(super) fn take(&mut self, bytes: usize) -> Parsed<&'a [u8]> {
        Ok(self.rest.split_off(..bytes).ok_or(CUT_OFF)?)
    }

    #[inline]
    pub(super) fn size(&mut self) -> Parsed<usize> {
        Ok(self.long()?.try_into().map_err(|_| "a size is negative")?)
    }

    #[inline(always)]
    fn long(&mut self) -> Parsed<i64> {
        let [byte @ ..0x80, rest @ ..] = self.rest else { return self.long_of_several_bytes() };
        self.rest = rest;
        Ok(i64::from(byte >> 1) ^ -i64::from(byte & 1))
    }

    fn long_of_several_bytes(&mut self) -> Parsed<i64> {
        const MOST_BYTES: usize = 10;
        let mut zigzag = 0;
        for (position, byte) in self.rest.iter().take(MOST_BYTES).enumerate() {
            zigzag |= u64::from(byte & 0x7f) << (7 * position);
            if *byte < 0x80 {
                self.rest = &self.rest[position + 1..];
                return Ok((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
            }
        }
        Err("a number has no end".into())
    }
}

#[test]
fn a_byte_cannot_stand_for_very_many_values() {
    let skip = |nulls: usize| {
        let fields =
            (0..=nulls).map(|n| serde_json::json!({"name": "f", "type": if n == 0 { "boolean" } else { "null" }}));
        let record = serde_json::json!({"type": "record", "name": "r", "fields": Vec::from_iter(fields)});
        let shape = Shape::Array(Shape::parse(record.to_string().as_bytes()).unwrap().into());
        // A block of 8,128 items, and the end.
        Cursor::new(&[&[0x80, 0x7f][..], &[0; 8_129]].concat()).skip(&shape).is_ok()
    };
    assert!(skip(1) && !skip(1_000));
}
