//! As much of Avro as it takes to read and write manifests without building a tree for each record. This file has the
//! container: a header, and blocks that can be decoded side by side.

mod codec;
mod cursor;
mod shape;
pub mod writer;

use std::collections::HashMap;

use bytes::Bytes;

pub use self::codec::{Block, Codec};
pub use self::cursor::Cursor;
pub use self::shape::Shape;
use holdfast_tables::error::Parsed;

const MAGIC: &[u8] = b"Obj\x01";
const MARKER_BYTES: usize = 16;

pub struct Container {
    pub properties: HashMap<String, Vec<u8>>,
    pub codec: Codec,
    /// Of each record.
    pub shape: Shape,
    /// The blocks in order, still compressed, in runs of about the size that was asked for.
    pub parts: Vec<Vec<Block>>,
}

impl Container {
    pub fn open(file: &Bytes, part_bytes: usize) -> Parsed<Self> {
        let mut cursor = Cursor::new(file.strip_prefix(MAGIC).ok_or("it is not an Avro file")?);
        let mut properties = HashMap::new();
        cursor.repeat(|cursor| {
            properties.insert(str::from_utf8(cursor.sized()?)?.to_owned(), cursor.sized()?.to_vec());
            Ok(())
        })?;
        let codec = properties.get("avro.codec").map_or(Ok(Codec::Null), |name| Codec::named(name))?;
        let shape = Shape::parse(properties.get("avro.schema").ok_or("it has no Avro schema")?)?;

        let marker = cursor.take(MARKER_BYTES)?;
        let (mut parts, mut part, mut filled_bytes) = (Vec::new(), Vec::new(), 0);
        while !cursor.is_at_end() {
            if filled_bytes >= part_bytes {
                parts.push(std::mem::take(&mut part));
                filled_bytes = 0;
            }
            let (records, bytes) = (cursor.size()?, cursor.sized()?);
            if cursor.take(MARKER_BYTES)? != marker {
                return Err("a block does not end with the file's marker".into());
            }
            filled_bytes += bytes.len();
            part.push(Block { records, bytes: file.slice_ref(bytes) });
        }
        parts.push(part);
        Ok(Self { properties, codec, shape, parts })
    }

    /// `read` is given the cursor at the start of each record, and must leave it at the end.
    pub fn for_each_record(&self, mut read: impl FnMut(&mut Cursor, &Shape) -> Parsed<()>) -> Parsed<()> {
        for part in &self.parts {
            for block in self.codec.expand(part)? {
                let mut cursor = Cursor::new(&block.bytes);
                (0..block.records).try_for_each(|_| read(&mut cursor, &self.shape))?;
                if !cursor.is_at_end() {
                    return Err("a block has more bytes than its records take".into());
                }
            }
        }
        Ok(())
    }
}
