//! Random manifests, of every format version, over a table with a column of every type.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::super::decode::DELETED_PATH;
use super::writer;

/// A column's id is its position, from 1. The library cannot read partitions of the last three.
const TYPES: &str = "boolean int long float double decimal(9,2) date time timestamp timestamptz string fixed[3] binary \
                     uuid timestamp_ns timestamptz_ns";
const PARTITION_TYPES: usize = 13;
const DROPPED_COLUMN: i32 = 77;

pub struct Sample {
    pub schema: Value,
    pub properties: Vec<(&'static str, String)>,
    pub records: Vec<Value>,
    random: ChaCha8Rng,
}

fn columns() -> impl Iterator<Item = (i32, &'static str)> {
    (1..).zip(TYPES.split_whitespace())
}

impl Sample {
    pub fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let version = random.random_range(1..=3);
        let partitions: Vec<_> = columns().take(PARTITION_TYPES).filter(|_| random.random_ratio(1, 4)).collect();
        let column = |(id, kind)| json!({"id": id, "name": format!("c{id}"), "required": false, "type": kind});
        let table = json!({"type": "struct", "schema-id": 0, "fields": columns().map(column).collect::<Value>()});
        let by = |(id, _): &(i32, _)| json!({"source-id": id, "field-id": 1000 + id, "name": format!("c{id}"), "transform": "identity"});
        let mut properties = vec![
            ("schema", table.to_string()),
            ("partition-spec", partitions.iter().map(by).collect::<Value>().to_string()),
        ];
        if version > 1 || random.random() {
            properties.push(("format-version", version.to_string()));
        }
        let mut schema = entry_schema(version, &partitions, &mut random);
        writer::vary(&mut schema, &mut random);
        let records = (0..random.random_range(0..20)).map(|_| entry(version, &mut random)).collect();
        Self { schema, properties, records, random }
    }

    pub fn file(&self) -> Vec<u8> {
        writer::file(&self.schema, &self.properties, &self.records, &mut self.random.clone())
    }
}

fn record(name: &str, fields: impl IntoIterator<Item = (i32, impl AsRef<str>, Value)>) -> Value {
    let fields =
        fields.into_iter().map(|(id, name, kind)| json!({"name": name.as_ref(), "field-id": id, "type": kind}));
    json!({"type": "record", "name": name, "fields": fields.collect::<Value>()})
}

fn entry_schema(version: u8, partitions: &[(i32, &str)], random: &mut impl Rng) -> Value {
    let list = |items: Value| json!({"type": "array", "items": items});
    let map = |key: i32, values: &str| {
        list(record(&format!("k{key}"), [(key, "key", json!("int")), (key + 1, "value", json!(values))]))
    };
    let partition = partitions.iter().map(|(id, kind)| (1000 + id, format!("c{id}"), json!(["null", stored(kind)])));
    let mut file = vec![
        (100, "file_path", json!("string")),
        (101, "file_format", json!("string")),
        (102, "partition", record("r102", partition)),
        (103, "record_count", json!("long")),
        (104, "file_size_in_bytes", json!("long")),
    ];
    let mut optional = vec![
        (109, "value_counts", map(119, "long")),
        (110, "null_value_counts", map(121, "long")),
        (125, "lower_bounds", map(126, "bytes")),
        (128, "upper_bounds", map(129, "bytes")),
        (131, "key_metadata", json!("bytes")),
        (132, "split_offsets", list(json!("long"))),
    ];
    let mut entry = vec![(0, "status", json!("int"))];
    if version == 1 {
        entry.push((1, "snapshot_id", json!("long")));
        file.push((105, "block_size_in_bytes", json!("long")));
    } else {
        let numbers = [(1, "snapshot_id"), (3, "sequence_number"), (4, "file_sequence_number")];
        entry.extend(numbers.map(|(id, name)| (id, name, json!(["null", "long"]))));
        file.push((134, "content", json!("int")));
        optional.push((135, "equality_ids", list(json!(["int", "long"].choose(random)))));
        optional.push((143, "referenced_data_file", json!("string")));
    }
    optional.retain(|_| random.random_ratio(7, 8));
    file.extend(optional.into_iter().map(|(id, name, kind)| (id, name, json!(["null", kind]))));
    entry.push((2, "data_file", record("r2", file)));
    record("manifest_entry", entry)
}

fn stored(kind: &str) -> Value {
    match kind {
        "decimal(9,2)" => {
            json!({"type": "fixed", "name": "d", "size": 4, "logicalType": "decimal", "precision": 9, "scale": 2})
        }
        "date" => json!({"type": "int", "logicalType": "date"}),
        "time" => json!({"type": "long", "logicalType": "time-micros"}),
        "timestamp" | "timestamptz" => json!({"type": "long", "logicalType": "timestamp-micros"}),
        "fixed[3]" => json!({"type": "fixed", "name": "f", "size": 3}),
        "binary" => json!("bytes"),
        plain => json!(plain),
    }
}

fn entry(version: u8, random: &mut impl Rng) -> Value {
    let partition = columns().map(|(id, kind)| (format!("c{id}"), sometimes(partition_value(kind, random), random)));
    let mut file = json!({
        "partition": partition.collect::<Value>(),
        "content": random.random_range(0..3),
        "file_path": format!("s3://lake/å/{}", number(random)),
        "file_format": (["PARQUET", "parquet", "ORC", "PUFFIN"].choose(random)),
        "record_count": number(random) & i64::MAX,
        "file_size_in_bytes": number(random) & i64::MAX,
        "block_size_in_bytes": 0,
    });
    for (name, value) in [
        ("value_counts", statistics(random, |_, random| number(random).into())),
        ("null_value_counts", statistics(random, |_, random| number(random).into())),
        ("lower_bounds", statistics(random, bound)),
        ("upper_bounds", statistics(random, bound)),
        ("key_metadata", json!(["", "key"].choose(random))),
        ("split_offsets", (0..random.random_range(0..30)).map(|_| number(random)).collect()),
        ("equality_ids", (1..random.random_range(0..4)).collect()),
        ("referenced_data_file", json!(["s3://lake/c"; 1].get(random.random_range(0..3)))),
    ] {
        file[name] = sometimes(value, random);
    }
    json!({
        "status": random.random_range(0..3),
        "snapshot_id": if version == 1 { number(random).into() } else { sometimes(number(random).into(), random) },
        "sequence_number": sometimes(number(random).into(), random),
        "file_sequence_number": sometimes(number(random).into(), random),
        "data_file": file,
    })
}

fn statistics<R: Rng>(random: &mut R, value: impl Fn(&str, &mut R) -> Value) -> Value {
    let all = columns().chain([(DROPPED_COLUMN, "int"), (DELETED_PATH, "path")]);
    let pair = |(id, kind)| random.random_ratio(3, 4).then(|| json!({"key": id, "value": value(kind, random)}));
    all.filter_map(pair).collect()
}

fn partition_value(kind: &str, random: &mut impl Rng) -> Value {
    match kind {
        "int" | "date" => (number(random) as i32).into(),
        "long" | "time" | "timestamp" | "timestamptz" => number(random).into(),
        "double" => bytes(8, random),
        "decimal(9,2)" => bytes(4, random),
        "fixed[3]" => bytes(3, random),
        _ => bound(kind, random),
    }
}

fn bound(kind: &str, random: &mut impl Rng) -> Value {
    let length = match kind {
        "boolean" => return json!([random.random_range(0..2)]),
        "string" => return "zø".repeat(random.random_range(0..9)).into(),
        "path" => return json!(["s3://lake/a", "s3://lake/b"].choose(random)),
        "int" | "float" | "date" => 4,
        // Four if the column has been promoted.
        "long" | "double" => 4 * random.random_range(1..=2),
        "decimal(9,2)" => random.random_range(1..=4),
        "fixed[3]" => random.random_range(2..=3),
        "binary" => random.random_range(0..20),
        "uuid" => 16,
        _ => 8,
    };
    bytes(length, random)
}

fn bytes(length: usize, random: &mut impl Rng) -> Value {
    (0..length).map(|_| random.random::<u8>()).collect()
}

/// Of any width.
fn number(random: &mut impl Rng) -> i64 {
    random.random::<i64>() >> random.random_range(0..64)
}

fn sometimes(value: Value, random: &mut impl Rng) -> Value {
    if random.random_ratio(5, 6) { value } else { Value::Null }
}
