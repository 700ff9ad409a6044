//! Writes an Avro file, uncompressed. It is for the caller to give the values in the order of its schema.

use bytes::Bytes;
use serde_json::{Value, json};

use super::{MAGIC, MARKER_BYTES};

/// Blocks can be decoded side by side.
const BLOCK_BYTES: usize = 64 << 10;

pub struct Writer {
    file: Encoder,
    marker: [u8; MARKER_BYTES],
    block: Encoder,
    records_in_block: usize,
}

impl Writer {
    pub fn new(schema: &Value, mut properties: Vec<(&str, String)>) -> Self {
        let (mut file, marker) = (Encoder(MAGIC.to_vec()), rand::random::<[u8; MARKER_BYTES]>());
        properties.extend([("avro.schema", schema.to_string()), ("avro.codec", "null".to_owned())]);
        file.array(properties, |file, (name, value)| {
            file.bytes(name);
            file.bytes(value);
        });
        file.fixed(&marker);
        Self { file, marker, block: Encoder(Vec::new()), records_in_block: 0 }
    }

    /// Begins the next record.
    pub fn record(&mut self) -> &mut Encoder {
        if self.block.0.len() >= BLOCK_BYTES {
            self.end_block();
        }
        self.records_in_block += 1;
        &mut self.block
    }

    pub fn finish(mut self) -> Bytes {
        if self.records_in_block > 0 {
            self.end_block();
        }
        self.file.0.into()
    }

    fn end_block(&mut self) {
        self.file.long(std::mem::take(&mut self.records_in_block) as i64);
        self.file.bytes(std::mem::take(&mut self.block.0));
        self.file.fixed(&self.marker);
    }
}

pub struct Encoder(Vec<u8>);

impl Encoder {
    /// Or an int.
    pub fn long(&mut self, number: i64) {
        let mut zigzag = ((number << 1) ^ (number >> 63)) as u64;
        while zigzag >= 0x80 {
            self.0.push(zigzag as u8 | 0x80);
            zigzag >>= 7;
        }
        self.0.push(zigzag as u8);
    }

    pub fn boolean(&mut self, truth: bool) {
        self.0.push(truth.into());
    }

    /// Or a string.
    pub fn bytes(&mut self, bytes: impl AsRef<[u8]>) {
        self.long(bytes.as_ref().len() as i64);
        self.fixed(bytes.as_ref());
    }

    pub fn fixed(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    /// For a field that is [`optional`].
    pub fn option<T>(&mut self, value: Option<T>, write: impl FnOnce(&mut Self, T)) {
        self.long(value.is_some().into());
        if let Some(value) = value {
            write(self, value);
        }
    }

    pub fn null(&mut self) {
        self.long(0);
    }

    /// Or a map.
    pub fn array<T>(&mut self, items: impl IntoIterator<Item = T>, mut write: impl FnMut(&mut Self, T)) {
        let items = Vec::from_iter(items);
        if !items.is_empty() {
            self.long(items.len() as i64);
        }
        items.into_iter().for_each(|item| write(self, item));
        self.long(0);
    }
}

pub fn record(name: &str, fields: impl IntoIterator<Item = Value>) -> Value {
    json!({"type": "record", "name": name, "fields": Vec::from_iter(fields)})
}

pub fn required(id: i32, name: &str, kind: impl Into<Value>) -> Value {
    json!({"name": name, "field-id": id, "type": kind.into()})
}

pub fn optional(id: i32, name: &str, kind: impl Into<Value>) -> Value {
    json!({"name": name, "field-id": id, "type": ["null", kind.into()], "default": null})
}

pub fn list(element_id: i32, element: impl Into<Value>) -> Value {
    json!({"type": "array", "element-id": element_id, "items": element.into()})
}
