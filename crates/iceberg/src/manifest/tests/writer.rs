//! An Avro writer that uses, at random, every liberty that the format gives to writers. Values are JSON, with a list of
//! numbers for anything that is stored as bytes.

use std::io::Write;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::{Value, json};

const MARKER: [u8; 16] = *b"sixteen bytes..!";

/// Reorders fields and unions, leaves out some field ids, and adds fields that no reader knows.
pub fn vary(schema: &mut Value, random: &mut impl Rng) {
    if let Some(branches) = schema.as_array_mut() {
        branches.shuffle(random);
        return branches.iter_mut().for_each(|branch| vary(branch, random));
    }
    if let Some(items) = schema.get_mut("items") {
        vary(items, random);
    }
    let Some(fields) = schema.get_mut("fields").and_then(Value::as_array_mut) else { return };
    for field in fields.iter_mut() {
        vary(&mut field["type"], random);
        if random.random_ratio(1, 4) {
            field.as_object_mut().unwrap().remove("field-id");
        }
    }
    if random.random() {
        let [inner, symbols] = [(); 2].map(|()| format!("t{}", random.random::<u32>()));
        let members = [
            ("a", json!({"type": "map", "values": {"type": "array", "items": "string"}})),
            ("b", json!({"type": "enum", "name": symbols, "symbols": ["x", "y"]})),
            ("c", json!(["null", "long"])),
            ("d", json!({"type": "double"})),
        ];
        let members = members.map(|(name, kind)| json!({"name": name, "type": kind}));
        let kind = json!({"type": "record", "name": inner, "namespace": "of.tomorrow", "fields": members});
        fields.push(json!({"name": "unknown", "field-id": 9000, "type": kind}));
    }
    fields.shuffle(random);
}

pub fn file(schema: &Value, properties: &[(&str, String)], records: &[Value], random: &mut impl Rng) -> Vec<u8> {
    let codec = *["null", "deflate", "snappy", "zstandard"].choose(random).unwrap();
    let own = [("avro.schema", schema.to_string()), ("avro.codec", codec.to_owned())];
    let header: Value = properties.iter().chain(&own).map(|(key, value)| (*key, value.as_str())).collect();
    let mut out = b"Obj\x01".to_vec();
    encode(&json!({"type": "map", "values": "string"}), &header, &mut out, random);
    out.extend(MARKER);
    for block in records.chunks(random.random_range(1..8)) {
        let mut bytes = Vec::new();
        block.iter().for_each(|record| encode(schema, record, &mut bytes, random));
        long(block.len() as i64, &mut out);
        sized(&compress(codec, bytes), &mut out);
        out.extend(MARKER);
    }
    out
}

fn compress(codec: &str, bytes: Vec<u8>) -> Vec<u8> {
    match codec {
        "deflate" => {
            let mut encoder = flate2::write::DeflateEncoder::new(Vec::new(), Default::default());
            encoder.write_all(&bytes).unwrap();
            // Python's writers leave part of zlib's checksum behind the stream.
            [encoder.finish().unwrap(), vec![1, 2, 3]].concat()
        }
        "snappy" => {
            let mut checksum = flate2::Crc::new();
            checksum.update(&bytes);
            [&snap::raw::Encoder::new().compress_vec(&bytes).unwrap()[..], &checksum.sum().to_be_bytes()].concat()
        }
        "zstandard" => zstd::encode_all(&bytes[..], 1).unwrap(),
        _ => bytes,
    }
}

fn encode(schema: &Value, value: &Value, out: &mut Vec<u8>, random: &mut impl Rng) {
    if let Some(branches) = schema.as_array() {
        let branch = branches.iter().position(|branch| (branch == "null") == value.is_null()).unwrap();
        long(branch as i64, out);
        return encode(&branches[branch], value, out, random);
    }
    let bytes = || match value.as_str() {
        Some(text) => text.as_bytes().to_vec(),
        None => serde_json::from_value(value.clone()).unwrap(),
    };
    match schema.as_str().or(schema["type"].as_str()).unwrap() {
        "null" => {}
        "boolean" | "float" | "double" | "fixed" => out.extend(bytes()),
        "bytes" | "string" => sized(&bytes(), out),
        "array" => {
            let items = value.as_array().unwrap().iter().map(|item| (None, item));
            blocks(&schema["items"], &items.collect::<Vec<_>>(), out, random);
        }
        "map" => {
            let items = value.as_object().unwrap().iter().map(|(key, item)| (Some(key), item));
            blocks(&schema["values"], &items.collect::<Vec<_>>(), out, random);
        }
        "record" => {
            let unknown = json!({"a": {"k": ["v", "w"], "l": []}, "b": 1, "c": 0, "d": vec![7; 8]});
            for field in schema["fields"].as_array().unwrap() {
                let name = field["name"].as_str().unwrap();
                encode(&field["type"], if name == "unknown" { &unknown } else { &value[name] }, out, random);
            }
        }
        _ => long(value.as_i64().unwrap(), out),
    }
}

fn blocks(schema: &Value, items: &[(Option<&String>, &Value)], out: &mut Vec<u8>, random: &mut impl Rng) {
    for block in items.chunks(random.random_range(1..20)) {
        let mut bytes = Vec::new();
        for (key, item) in block {
            key.iter().for_each(|key| sized(key.as_bytes(), &mut bytes));
            encode(schema, item, &mut bytes, random);
        }
        if random.random() {
            long(-(block.len() as i64), out);
            sized(&bytes, out);
        } else {
            long(block.len() as i64, out);
            out.extend(bytes);
        }
    }
    long(0, out);
}

fn sized(bytes: &[u8], out: &mut Vec<u8>) {
    long(bytes.len() as i64, out);
    out.extend(bytes);
}

fn long(number: i64, out: &mut Vec<u8>) {
    prost::encoding::encode_varint(((number << 1) ^ (number >> 63)) as u64, out);
}
