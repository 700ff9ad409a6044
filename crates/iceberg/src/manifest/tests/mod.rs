//! A misread manifest is a wrong answer, so our decoder is held against the `iceberg` crate's.

mod sample;
mod writer;

use arrow::compute::{is_null, nullif};
use arrow::datatypes::DataType;
use holdfast_tables::error::Parsed;
use holdfast_tables::file::ColumnSizes;
use iceberg::spec::{Datum, FormatVersion, Literal, ManifestContentType, ManifestEntry, NestedField};
use serde_json::{Value, json};

use self::decode::DELETED_PATH;
use self::sample::Sample;
use super::*;
use crate::avro::{Container, Cursor, Shape};
use crate::{parse, types};

const SEQUENCE: i64 = 41;
const SNAPSHOT: i64 = 42;

fn by_us(file: &[u8]) -> Parsed<Manifest> {
    let listed = ManifestFile {
        manifest_path: String::new(),
        manifest_length: 0,
        partition_spec_id: 0,
        content: ManifestContentType::Data,
        sequence_number: SEQUENCE,
        min_sequence_number: 0,
        added_snapshot_id: SNAPSHOT,
        added_files_count: None,
        existing_files_count: None,
        deleted_files_count: None,
        added_rows_count: None,
        existing_rows_count: None,
        deleted_rows_count: None,
        partitions: None,
        key_metadata: None,
        first_row_id: None,
    };
    // A sample has no table, so its header stands for one.
    let file = file.to_vec().into();
    let header = Container::open(&file, usize::MAX)?.properties;
    let text = |key: &str| str::from_utf8(header.get(key).map_or(&[], |value| value));
    let spec = parse::spec(Some(0), &serde_json::from_str::<Vec<_>>(text("partition-spec")?)?)?;
    let table = TableTypes { spec, read_schema: parse::schema(text("schema")?)?, schemas: Vec::new() };
    let (decoder, parts) = Decoder::open(&file, &listed, &table, 2_000)?;
    Ok(Manifest::concat(parts.iter().map(|part| decoder.decode(part)).collect::<Parsed<_>>()?, None))
}

fn by_library(file: &[u8]) -> Result<Manifest> {
    let manifest = decoding("it", || iceberg::spec::Manifest::parse_avro(file))?;
    let live: Vec<_> = manifest.entries().iter().filter(|entry| entry.is_alive()).collect();
    let is_v1 = manifest.metadata().format_version == FormatVersion::V1;
    let of_field = |field: &Arc<NestedField>| {
        let data_type = types::data_type(field.field_type.as_primitive_type()?);
        let bound = |bounds: &HashMap<i32, Datum>| types::scalar(bounds.get(&field.id)?.literal(), &data_type);
        let ranges = live.iter().map(|entry| entry.data_file()).map(|file| {
            (bound(file.lower_bounds()), bound(file.upper_bounds()), file.null_value_counts().get(&field.id).copied())
        });
        Some((field.id, Bounds::from_scalars(&data_type, ranges.collect())))
    };
    let bounds = manifest.metadata().schema.as_struct().fields().iter().filter_map(of_field).collect();
    Ok(Manifest::concat(vec![(live.iter().map(|entry| convert(entry, is_v1)).collect(), bounds)], None))
}

/// The library makes up a sequence number of 0 for version 1, where Java inherits the list's.
fn convert(entry: &ManifestEntry, is_v1: bool) -> Entry {
    let file = entry.data_file();
    let [least, greatest] = [file.lower_bounds(), file.upper_bounds()].map(|bounds| bounds.get(&DELETED_PATH));
    let mut column_sizes = ColumnSizes::default();
    file.column_sizes().values().for_each(|bytes| column_sizes.add(*bytes as i64));
    Entry {
        column_sizes,
        path: file.file_path().to_owned(),
        content: file.content_type(),
        partition: Partition(file.partition().iter().map(|it| it.and_then(Literal::as_primitive_literal)).collect()),
        is_partition_lost: false,
        id: Default::default(),
        first_row_id: file.first_row_id().map(|id| id as u64),
        sequence: entry.sequence_number().filter(|_| !is_v1).unwrap_or(SEQUENCE),
        rows: file.record_count(),
        size: file.file_size_in_bytes(),
        split_offsets: file.split_offsets().unwrap_or_default().to_vec(),
        equality_ids: file.equality_ids().unwrap_or_default(),
        target: file.referenced_data_file().or(least.filter(|_| least == greatest).map(Datum::to_human_string)),
        blob: None,
        format: file.file_format(),
        encrypted: file.key_metadata().is_some_and(|key| !key.is_empty()),
        added_by: entry.snapshot_id().unwrap_or(SNAPSHOT),
    }
}

fn assert_same(ours: &Manifest, expected: &Manifest, case: &str) {
    assert_eq!(ours.entries, expected.entries, "{case}");
    assert_eq!(ours.bounds.len(), expected.bounds.len(), "{case}");
    for (id, expected) in &expected.bounds {
        let Bounds { min, max, nulls } = &ours.bounds[id];
        assert_eq!((min, max, nulls), (&expected.min, &expected.max, &expected.nulls), "{case}, column {id}");
    }
}

/// The first sample with live entries that is partitioned by this column.
fn partitioned_by(column: &str) -> Sample {
    let fits = |sample: &Sample| {
        sample.schema.to_string().contains(&format!("\"{column}\"")) && by_us(&sample.file()).unwrap().entries.len() > 3
    };
    (0..).map(Sample::new).find(fits).unwrap()
}

/// Edits the field with this name, wherever in the schema it is.
fn edit(schema: &mut Value, name: &str, change: &impl Fn(&mut Value)) {
    match schema {
        Value::Object(field) if field.get("name").is_some_and(|found| found == name) => change(schema),
        Value::Object(members) => members.values_mut().for_each(|member| edit(member, name, change)),
        Value::Array(members) => members.iter_mut().for_each(|member| edit(member, name, change)),
        _ => {}
    }
}

#[test]
fn random_manifests_are_read_as_the_library_reads_them() {
    for seed in 0..500 {
        let (file, case) = (Sample::new(seed).file(), format!("seed {seed}"));
        assert_same(&by_us(&file).expect(&case), &by_library(&file).expect(&case), &case);
    }
}

#[test]
fn a_partition_under_another_name_is_found_by_its_id_and_never_taken_for_null() {
    let mut sample = partitioned_by("c2");
    let expected = by_library(&sample.file()).unwrap();
    for record in &mut sample.records {
        record["data_file"]["partition"]["c_x2D2"] = record["data_file"]["partition"]["c2"].take();
    }
    edit(&mut sample.schema, "c2", &|field| (field["name"], field["field-id"]) = (json!("c_x2D2"), json!(1002)));
    assert_same(&by_us(&sample.file()).unwrap(), &expected, "renamed");

    edit(&mut sample.schema, "c_x2D2", &|field| field["field-id"] = Value::Null);
    assert_eq!(by_us(&sample.file()).unwrap_err().to_string(), "its entries lack the partition c2");
}

#[test]
fn a_partition_in_another_unit_is_refused() {
    let mut sample = partitioned_by("c9");
    let millis = json!(["null", {"type": "long", "logicalType": "timestamp-millis"}]);
    edit(&mut sample.schema, "c9", &|field| field["type"] = millis.clone());
    assert!(by_us(&sample.file()).is_err());
}

/// The library cannot read these.
#[test]
fn a_type_is_found_by_its_name() {
    let fixed = json!({"type": "fixed", "name": "f", "size": 2});
    let fields = [fixed, json!("f"), json!("space.f")].map(|kind| json!({"name": "any", "type": kind}));
    let schema = json!({"type": "record", "name": "r", "namespace": "space", "fields": fields});
    let mut cursor = Cursor::new(b"aabbcc");
    cursor.skip(&Shape::parse(schema.to_string().as_bytes()).unwrap()).unwrap();
    assert!(cursor.is_at_end());
}

#[test]
fn a_schema_that_holds_itself_or_multiplies_is_refused() {
    let record = |name: usize, member: Value| {
        let fields = [json!({"name": "a", "type": member}), json!({"name": "b", "type": format!("t{}", name - 1)})];
        json!({"type": "record", "name": format!("t{name}"), "fields": fields})
    };
    let doubling = (1..30).fold(json!({"type": "fixed", "name": "t0", "size": 0}), |inner, name| record(name, inner));
    for (schema, reason) in [(doubling, "is too large"), (record(1, json!(["null", "t1"])), "does not define t1")] {
        let error = by_us(&writer::file(&schema, &[], &[], &mut rand::rng())).unwrap_err();
        assert!(error.to_string().ends_with(reason), "{error}");
    }
}

/// The library makes a boolean or a decimal of bytes of a wrong length, where our bound is unknown.
fn forget_invented_bounds(by_library: &mut Manifest, ours: &Manifest) {
    for (id, bounds) in &mut by_library.bounds {
        for (bound, own) in [(&mut bounds.min, &ours.bounds[id].min), (&mut bounds.max, &ours.bounds[id].max)] {
            if matches!(own.data_type(), DataType::Boolean | DataType::Decimal128(..)) {
                *bound = nullif(bound, &is_null(own).unwrap()).unwrap();
            }
        }
    }
}

/// Only Snappy's blocks have a checksum, so some damage is beyond any reader's notice.
#[test]
fn damage_is_refused_or_read_as_the_library_reads_it() {
    for seed in 0..12 {
        let sample = Sample::new(seed);
        let file = sample.file();
        let whole = by_us(&file).unwrap();
        let header_bytes = file.windows(16).position(|bytes| file.ends_with(bytes)).unwrap();
        for at in (0..file.len()).step_by(13) {
            if let Ok(start) = by_us(&file[..at]) {
                assert!(file[..at].ends_with(&file[header_bytes..][..16]) && whole.entries.starts_with(&start.entries));
            }
            let mut damaged = file.clone();
            damaged[at] ^= 1 << (at % 8);
            if let Ok(ours) = by_us(&damaged)
                && at >= header_bytes
                && let Ok(mut expected) = by_library(&damaged)
            {
                forget_invented_bounds(&mut expected, &ours);
                assert_same(&ours, &expected, &format!("seed {seed}, byte {at}"));
            }
        }
    }
}
