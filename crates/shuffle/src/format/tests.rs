use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::OffsetBuffer;
use arrow::compute::{cast, filter_record_batch, nullif};
use arrow::datatypes::*;
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::block::{Block, Body, Draft, HEADER_BYTES};
use super::{Layout, Name, Staging};
use crate::testing::{attempt, query};
use crate::{Corrupt, Route, ShuffleError};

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
    let from_texts = [
        DataType::Utf8,
        DataType::LargeUtf8,
        DataType::Utf8View,
        DataType::BinaryView,
        dictionary,
        DataType::LargeBinary,
    ];
    let mut columns: Vec<ArrayRef> = from_numbers.iter().map(|to| cast(&numbers, to).unwrap()).collect();
    columns.extend(from_texts.iter().map(|to| cast(&texts, to).unwrap()));
    let inner = [("view", columns[9].clone()), ("flag", columns[0].clone())];
    columns.push(Arc::new(StructArray::try_from(inner.to_vec()).unwrap()));
    columns.push(cast(&lists, &DataType::new_list(DataType::Utf8View, true)).unwrap());
    columns.push(Arc::new(NullArray::new(rows)));
    // Rows and lists whose NULLs hide values, lists of those, lists without any element, and maps.
    let hidden = BooleanArray::from_iter((0..rows).map(|row| Some(row % 5 == 1)));
    let inner = [("row", 13), ("list", 14)].map(|(name, at)| (name, nullif(&columns[at], &hidden).unwrap()));
    let inner: ArrayRef = Arc::new(StructArray::try_from(inner.to_vec()).unwrap());
    let lengths = |most| OffsetBuffer::from_lengths((0..rows).map(|row| (row % 3).min(most)));
    for (elements, most) in [(inner.clone(), 2), (inner, 0), (columns[6].clone(), 2), (columns[6].clone(), 0)] {
        let field = Field::new_list_field(elements.data_type().clone(), true);
        columns.push(Arc::new(ListArray::new(field.into(), lengths(most), elements, None)));
    }
    let offsets = Vec::from_iter(lengths(1).iter().map(|offset| *offset as u32));
    columns.push(Arc::new(MapArray::new_from_strings(std::iter::repeat_n("key", rows), &numbers, &offsets).unwrap()));
    RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|column| ("c", column, true))).unwrap()
}

/// Each with its partition.
fn drained(staging: &mut Staging, compress: bool) -> Vec<(u32, Bytes)> {
    let mut blocks = Vec::new();
    let keep = |draft: Draft| {
        blocks.push((draft.partition, sealed(&Draft { partition: 0, ..draft }, compress)));
        Ok::<_, ShuffleError>(())
    };
    staging.drain(keep).unwrap();
    blocks
}

fn sealed(draft: &Draft, compress: bool) -> Bytes {
    let mut block = Vec::new();
    draft.encode(name(), 0, compress, &mut block);
    block.into()
}

fn encoded(batch: &RecordBatch, compress: bool) -> Bytes {
    let mut staging = Staging::new(batch.schema(), 1);
    staging.append(batch, &Route::Partition(0)).unwrap();
    let [(_, block)] = drained(&mut staging, compress).try_into().unwrap();
    block
}

fn decode_all(encoded: impl IntoIterator<Item = Bytes>, schema: SchemaRef) -> Option<RecordBatch> {
    let blocks = encoded.into_iter().map(|mut block| Block::take(&mut block, name(), 0, 0).ok());
    Layout::new(schema).decode_blocks(&blocks.collect::<Option<Vec<_>>>()?, &mut Vec::new()).ok()
}

fn decode(encoded: Bytes, schema: SchemaRef) -> Option<RecordBatch> {
    decode_all([encoded], schema)
}

#[test]
fn every_type_comes_back_in_order_from_slices_and_from_many_blocks_at_once() {
    let (whole, mut random) = (every_type(3003), ChaCha8Rng::seed_from_u64(4));
    for partitions in [1, 3, 700] {
        let targets: Vec<u32> = (0..3003).map(|_| random.random_range(0..partitions)).collect();
        let (mut staging, mut blocks, mut start) = (Staging::new(whole.schema(), partitions), Vec::new(), 0);
        for (rows, drain) in [(3, true), (0, true), (500, false), (1, false), (999, true), (2, true), (1498, true)] {
            staging.append(&whole.slice(start, rows), &Route::PerRow(targets[start..start + rows].to_vec())).unwrap();
            start += rows;
            if drain {
                blocks.extend(drained(&mut staging, random.random()));
                assert_eq!(staging.bytes(), 0);
            }
        }
        for partition in blocks.iter().map(|(partition, _)| *partition).take(40) {
            let mine = BooleanArray::from_iter(targets.iter().map(|target| Some(*target == partition)));
            let own = blocks.iter().filter(|block| block.0 == partition).map(|block| block.1.clone());
            assert_eq!(decode_all(own, whole.schema()), filter_record_batch(&whole, &mine).ok());
        }
    }
}

#[test]
fn wide_decimals_and_long_strings_come_back() {
    for greatest in [(1 << 55) - 1, 1 << 55, i128::from(i64::MAX) + 1, 10_i128.pow(37)] {
        let decimals: ArrayRef = Arc::new(Decimal128Array::from(vec![greatest, -greatest - 1, 0]));
        let texts = Arc::new(StringViewArray::from_iter_values([64, 65, 63].map(|length| "x".repeat(length))));
        let batch = RecordBatch::try_from_iter([("d", decimals), ("t", texts)]).unwrap();
        assert_eq!(decode(encoded(&batch, false), batch.schema()), Some(batch));
    }
}

#[test]
fn few_strings_take_only_their_codes_however_alike_they_are() {
    for (values, most_bytes) in [(1, 100), (4, 2300), (64, 8100), (65, 250_000)] {
        // They differ only where the hash table's key does not look.
        let texts = (0..8000).map(|row| format!("the same {:02} at either end", row % values));
        let texts: ArrayRef = Arc::new(StringViewArray::from_iter_values(texts));
        let batch = RecordBatch::try_from_iter([("t", texts)]).unwrap();
        let block = encoded(&batch, false);
        assert!(block.len() <= most_bytes, "{} bytes for {values} values", block.len());
        assert_eq!(decode(block, batch.schema()), Some(batch));
    }
}

/// What made wide shuffles dear: an array, and a buffer of strings, for each block of a few rows.
#[test]
fn small_blocks_add_few_bytes_and_no_buffers() {
    let batch = every_type(8000).project(&[1, 3, 5, 9]).unwrap();
    let mut staging = Staging::new(batch.schema(), 1000);
    staging.append(&batch, &Route::PerRow((0..8000).map(|row| row / 8).collect())).unwrap();
    let blocks: Vec<Bytes> = drained(&mut staging, false).into_iter().map(|(_, block)| block).collect();
    // One large block would gain by a dictionary, but not if the same strings are not views.
    let plain = every_type(8000).project(&[1, 3, 5, 7]).unwrap();
    assert!(blocks.iter().map(Bytes::len).sum::<usize>() < encoded(&plain, false).len() + 64 * blocks.len());
    let decoded = decode_all(blocks, batch.schema()).unwrap();
    assert_eq!((&decoded, decoded.column(3).as_string_view().data_buffers().len()), (&batch, 1));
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
    assert_eq!(encoded_bytes((0..1000).map(|_| random.random()).collect()), HEADER_BYTES + 10 + 8000);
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
    let batch = every_type(40).project(&[0, 1, 2, 3, 4, 5, 7, 9, 10, 16, 20]).unwrap();
    let (intact, fingerprint) = (encoded(&batch, false).slice(HEADER_BYTES..), Layout::new(batch.schema()).fingerprint);
    for _ in 0..20_000 {
        let mut body = intact.to_vec();
        for _ in 0..random.random_range(1..4) {
            body[random.random_range(0..intact.len())] = random.random();
        }
        let mut draft = Draft { partition: 0, body: Body { rows: 40, bytes: &body }, arrow_bytes: 0, fingerprint };
        if random.random_bool(0.1) {
            draft.body.rows = random.random::<u32>() >> random.random_range(0..32);
        }
        if let Some(batch) = decode(sealed(&draft, random.random()), batch.schema()) {
            batch.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
        }
    }
}
