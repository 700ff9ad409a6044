use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{cast, filter_record_batch};
use arrow::datatypes::*;
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::block::{Block, Draft, HEADER_BYTES};
use super::{Layout, Name, Staging};
use crate::testing::{attempt, query};
use crate::{Corrupt, Route};

fn name() -> Name {
    Name::new(&query(), attempt(0, 0))
}

fn every_type(rows: usize) -> RecordBatch {
    let number = |row: usize| (row % 7 != 3).then_some(row as i32 % 100);
    let numbers = Int32Array::from_iter((0..rows).map(number));
    let texts = StringArray::from_iter((0..rows).map(|row| number(row).map(|n| "é".repeat(n as usize % 20))));
    let lists = (0..rows).map(|row| number(row).map(|n| (0..n % 4).map(Some)));
    let lists = ListArray::from_iter_primitive::<Int32Type, _, _>(lists);
    let dictionary = DataType::Dictionary(Box::new(DataType::Int16), Box::new(DataType::Utf8));
    let from_numbers = [
        DataType::Boolean,
        DataType::Int8,
        DataType::UInt16,
        DataType::Date32,
        DataType::Float64,
        DataType::Decimal128(15, 2),
        DataType::Decimal256(50, 2),
    ];
    let from_texts = [DataType::Utf8, DataType::LargeUtf8, DataType::Utf8View, DataType::BinaryView, dictionary];
    let mut columns: Vec<ArrayRef> = from_numbers.iter().map(|to| cast(&numbers, to).unwrap()).collect();
    columns.extend(from_texts.iter().map(|to| cast(&texts, to).unwrap()));
    let inner = [("view", columns[9].clone()), ("flag", columns[0].clone())];
    columns.push(Arc::new(StructArray::try_from(inner.to_vec()).unwrap()));
    columns.push(cast(&lists, &DataType::new_list(DataType::Utf8View, true)).unwrap());
    columns.push(Arc::new(NullArray::new(rows)));
    RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|column| ("c", column, true))).unwrap()
}

fn staged(batch: &RecordBatch) -> Staging {
    let mut staging = Staging::new(batch.schema(), 1);
    staging.append(batch, &Route::Partition(0)).unwrap();
    staging
}

fn encoded(batch: &RecordBatch, compress: bool) -> Bytes {
    staged(batch).draft(0).unwrap().unwrap().encode(name(), 0, 0, compress)
}

fn decode(mut encoded: Bytes, schema: SchemaRef) -> Option<RecordBatch> {
    Layout::new(schema).decode(&Block::take(&mut encoded, name(), 0, 0).ok()?).ok()
}

#[test]
fn every_type_comes_back_in_order_from_slices_and_reused_buffers() {
    let whole = every_type(3003);
    let mut staging = Staging::new(whole.schema(), 3);
    for (start, compress) in [(3, false), (1503, true)] {
        for part in 0..3 {
            let route = Route::PerRow((0..500).map(|row| (part * 500 + row) % 3).collect());
            staging.append(&whole.slice(start + part as usize * 500, 500), &route).unwrap();
        }
        for partition in 0..3 {
            let mine = BooleanArray::from_iter((0..1500).map(|row| Some(row % 3 == partition)));
            let encoded = staging.draft(partition).unwrap().unwrap().encode(name(), 0, 0, compress);
            assert_eq!(decode(encoded, whole.schema()), filter_record_batch(&whole.slice(start, 1500), &mine).ok());
        }
        assert_eq!(staging.bytes(), 0);
    }
}

#[test]
fn rows_without_columns_keep_their_count() {
    let batch = every_type(5).project(&[]).unwrap();
    assert_eq!(decode(encoded(&batch, true), batch.schema()).unwrap().num_rows(), 5);
}

#[test]
fn a_slice_does_not_drag_the_rest_along() {
    assert!(encoded(&every_type(100_000).slice(50_000, 2), false).len() < 8 << 10);
}

#[test]
fn a_block_is_compressed_only_if_that_pays() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let encoded_bytes = |values: Vec<i64>| {
        let batch = RecordBatch::try_from_iter([("c", Arc::new(Int64Array::from(values)) as ArrayRef)]).unwrap();
        encoded(&batch, true).len()
    };
    assert!(encoded_bytes(vec![7; 1000]) < 200);
    assert_eq!(encoded_bytes((0..1000).map(|_| random.random()).collect()), HEADER_BYTES + 32 + 8000);
}

#[test]
fn a_block_is_refused_if_damaged_or_at_any_other_position() {
    let batch = every_type(10);
    let encoded = encoded(&batch, false);
    let take = |bytes: &[u8], name, partition, offset| -> Result<(), Corrupt> {
        Block::take(&mut Bytes::copy_from_slice(bytes), name, partition, offset).map(drop)
    };
    assert!(take(&encoded, name(), 0, 0).is_ok());
    for at in 0..encoded.len() {
        let mut damaged = encoded.to_vec();
        damaged[at] ^= 0x10;
        assert!(take(&damaged, name(), 0, 0).is_err() && take(&encoded[..at], name(), 0, 0).is_err());
    }
    assert!(take(&encoded, Name::new(&query(), attempt(0, 1)), 0, 0).is_err());
    assert!(take(&encoded, Name::new(&"other".parse().unwrap(), attempt(0, 0)), 0, 0).is_err());
    assert!(take(&encoded, name(), 1, 0).is_err() && take(&encoded, name(), 0, 16).is_err());
    assert!(decode(encoded, batch.project(&[1, 0]).unwrap().schema()).is_none());
}

/// A checksum is no signature, so the decoder must survive anything.
#[test]
fn garbage_under_a_good_checksum_is_an_error_and_not_a_panic() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let batch = every_type(40).project(&[0, 1, 2, 3, 4, 5, 7, 9, 10]).unwrap();
    let mut staging = staged(&batch);
    let intact = staging.draft(0).unwrap().unwrap();
    for _ in 0..20_000 {
        let mut body = intact.body.to_vec();
        for _ in 0..random.random_range(1..4) {
            body[random.random_range(0..intact.body.len())] = random.random();
        }
        let mut draft = Draft { body: &body, ..intact };
        if random.random_bool(0.1) {
            draft.rows = random.random::<u64>() >> random.random_range(0..64);
        }
        if let Some(batch) = decode(draft.encode(name(), 0, 0, random.random()), batch.schema()) {
            batch.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
        }
    }
}
