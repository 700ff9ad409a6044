//! Random columns, written in random ways, must come back as they were.

use std::time::Duration;

use arrow::array::{Array, AsArray, Int64Array, ListArray, RecordBatch, StringViewArray, StructArray, UInt32Array};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{cast, is_null, nullif, take};
use arrow::datatypes::{DataType, Field, Int64Type, TimeUnit};
use bytes::Bytes;
use holdfast_store::gate::Gate;
use holdfast_tables::file::{PinnedFile, Version};
use holdfast_tables::footer::Footers;
use holdfast_tables::schema::canonical;
use holdfast_tables::storage::Storage;
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, Encoding};
use parquet::data_type::{DataType as StoredType, FixedLenByteArrayType, Int96Type};
use parquet::file::properties::{WriterProperties, WriterVersion};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::parquet::block::Rows;

fn column(random: &mut ChaCha8Rng) -> ArrayRef {
    let rows = *[1, 9, 300, 5000, 90_000].choose(random).unwrap();
    let values = *[1, 2, 7, 255, 256, 257, 3000, 65_536, 200_000].choose(random).unwrap();
    let spacing = *[1, 1, 3, 1 << 40].choose(random).unwrap();
    let (nulls, repeats) =
        (*[0., 0., 0.01, 0.5, 1.].choose(random).unwrap(), *[0., 0.9, 0.999].choose(random).unwrap());
    let mut last = None;
    let next = |row| {
        if row == 0 || !random.random_bool(repeats) {
            last = (!random.random_bool(nulls)).then(|| (random.random_range(0..values) - 5) * spacing);
        }
        last
    };
    let numbers: ArrayRef = Arc::new((0..rows).map(next).collect::<Int64Array>());
    let item = Arc::new(Field::new_list_field(DataType::Int64, true));
    let types = [
        DataType::Int8,
        DataType::UInt16,
        DataType::Int32,
        DataType::UInt32,
        DataType::Int64,
        DataType::UInt64,
        DataType::Date32,
        DataType::Float32,
        DataType::Float64,
        DataType::Decimal128(9, 2),
        DataType::Decimal128(18, 0),
        DataType::Decimal128(38, 4),
        DataType::Timestamp(TimeUnit::Microsecond, Some("+01:00".into())),
        DataType::Timestamp(TimeUnit::Nanosecond, None),
        DataType::Time64(TimeUnit::Microsecond),
        DataType::Utf8,
        DataType::Utf8View,
        DataType::Utf8View,
        DataType::BinaryView,
        DataType::Dictionary(DataType::Int32.into(), DataType::Utf8.into()),
        DataType::Boolean,
        DataType::List(Arc::clone(&item)),
    ];
    match types.choose(random).unwrap() {
        DataType::List(_) => Arc::new(ListArray::new(item, OffsetBuffer::from_repeated_length(1, rows), numbers, None)),
        DataType::Date32 => cast(&cast(&numbers, &DataType::Int32).unwrap(), &DataType::Date32).unwrap(),
        views @ (DataType::Utf8View | DataType::BinaryView) => {
            let text = |n: i64| format!("{n}é").repeat([0, 1, 1, 2, 3, 40][n.rem_euclid(6) as usize]);
            let texts: StringViewArray = numbers.as_primitive::<Int64Type>().iter().map(|n| n.map(text)).collect();
            cast(&texts, views).unwrap()
        }
        other => cast(&numbers, other).unwrap(),
    }
}

/// Puts up to two structs around a column. Also gives the column with a NULL wherever one of those is NULL.
fn within_structs(column: ArrayRef, random: &mut ChaCha8Rng) -> (ArrayRef, ArrayRef) {
    let (mut stored, mut seen) = (Arc::clone(&column), column);
    for _ in 0..*[0, 0, 1, 2].choose(random).unwrap() {
        let field = Field::new("x", stored.data_type().clone(), stored.logical_null_count() > 0 || random.random());
        let share = *[1., 0.9].choose(random).unwrap();
        let nulls: NullBuffer = (0..stored.len()).map(|_| random.random_bool(share)).collect();
        stored = Arc::new(StructArray::new(vec![field].into(), vec![stored], Some(nulls)));
        seen = nullif(&seen, &is_null(&stored).unwrap()).unwrap();
    }
    (stored, seen)
}

/// At least one of so many rows.
fn some_rows(rows: usize, random: &mut ChaCha8Rng) -> Vec<u32> {
    let (share, certain) = (*[0., 0.001, 0.05, 0.5, 1.].choose(random).unwrap(), random.random_range(0..rows as u32));
    (0..rows as u32).filter(|row| *row == certain || random.random_bool(share)).collect()
}

fn file(column: &ArrayRef, random: &mut ChaCha8Rng) -> Bytes {
    let page_rows = *[13, 1000, 1 << 20].choose(random).unwrap();
    let properties = WriterProperties::builder()
        .set_writer_version(*[WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0].choose(random).unwrap())
        .set_compression(*[Compression::SNAPPY, Compression::UNCOMPRESSED].choose(random).unwrap())
        .set_dictionary_page_size_limit(*[2000, 1 << 30, 1 << 30].choose(random).unwrap())
        .set_dictionary_enabled(random.random_bool(0.8))
        .set_data_page_row_count_limit(page_rows)
        .set_write_batch_size(page_rows.min(1024));
    let is_optional = column.logical_null_count() > 0 || random.random();
    let rows = RecordBatch::try_from_iter_with_nullable([("x", Arc::clone(column), is_optional)]).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties.build())).unwrap();
    writer.write(&rows).unwrap();
    writer.into_inner().unwrap().into()
}

async fn decoder(bytes: Bytes) -> Decoder {
    let stored = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(stored.path(), &bytes).unwrap();
    let (url, size) = (stored.path().display().to_string(), bytes.len());
    let file = PinnedFile { url, size: size as u64, version: Version::Commit(0, Default::default()), grant: None };
    let footer = Footers::new(Storage::new(Duration::ZERO), 1 << 20).get(&file).await.unwrap();
    Decoder::new(
        Arc::clone(&footer),
        &footer.row_groups[0],
        footer.field_count() - 1,
        Chunks::cut(bytes, &[(0, size)]).unwrap(),
        None,
    )
    .unwrap()
}

#[tokio::test]
async fn any_blocks_of_any_column_come_back() {
    let mut by_dictionary = 0;
    for seed in 0..400 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (stored, column) = within_structs(column(&mut random), &mut random);
        let mut decoder = decoder(file(&stored, &mut random)).await;
        let had_dictionary = decoder.is_dictionary_encoded && decoder.cursor.as_mut().unwrap().dictionary().is_some();
        let plain = |array: &ArrayRef| cast(array, &canonical(column.data_type())).unwrap();
        let (block_rows, wanted) = (random.random_range(1..=column.len().div_ceil(3)), random.random_range(0.3..1.3));
        for start in (0..column.len()).step_by(block_rows).filter(|_| random.random::<f64>() < wanted) {
            let rows = block_rows.min(column.len() - start);
            let values =
                decoder.block(start..start + rows, seed % 2 == 0).unwrap().take_owned(&Rows::Run(0..rows)).unwrap();
            assert_eq!(&plain(&values), &plain(&column.slice(start, rows)), "seed {seed}, from row {start}");
        }
        // This writer's footers say whether all pages use the dictionary.
        assert!(decoder.is_dictionary_encoded || !had_dictionary, "seed {seed}");
        by_dictionary += usize::from(had_dictionary);
        // Only a few types and encodings are left to Arrow's decoder.
        let is_left =
            matches!(decoder.source.data_type(), DataType::Boolean | DataType::List(_) | DataType::Decimal128(..));
        let mut encodings = decoder.footer.chunks(&decoder.row_group, decoder.field)[0].encodings();
        let is_left = is_left || encodings.any(|it| it.to_string().starts_with("DELTA"));
        let has_values = column.logical_null_count() < column.len();
        assert!(decoder.general.is_none() || is_left || !has_values, "seed {seed}, {}", decoder.source.data_type());
    }
    assert!(by_dictionary > 150, "{by_dictionary}");
}

#[tokio::test]
async fn any_picked_rows_come_back_between_whole_blocks() {
    let mut picks = 0;
    for seed in 0..300 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (stored, column) = within_structs(column(&mut random), &mut random);
        let mut decoder = decoder(file(&stored, &mut random)).await;
        let plain = |array: &ArrayRef| cast(array, &canonical(column.data_type())).unwrap();
        let block_rows = column.len().div_ceil(random.random_range(1..8));
        for start in (0..column.len()).step_by(block_rows) {
            let rows = start..column.len().min(start + block_rows);
            let picked = some_rows(rows.len(), &mut random);
            let partial = random.random_bool(0.7).then(|| decoder.pick(rows.clone(), &picked).unwrap()).flatten();
            picks += usize::from(partial.is_some());
            // A block whose filters fail is asked for again, whole.
            let whole = (partial.is_none() || random.random_bool(0.2))
                .then(|| decoder.block(rows.clone(), seed % 2 == 0).unwrap());
            let expected = take(&column.slice(start, rows.len()), &UInt32Array::from(picked.clone()), None).unwrap();
            for block in partial.into_iter().chain(whole) {
                assert_eq!(&plain(&block.take(&Rows::Picked(&picked)).unwrap()), &plain(&expected), "seed {seed}");
            }
        }
    }
    assert!(picks > 300, "{picks}");
}

/// Damage that leaves a valid page cannot be noticed without a checksum. But our decoders must make of it what Arrow's does.
#[tokio::test]
async fn a_damaged_page_gives_an_error_or_the_values_that_arrow_reads() {
    let (mut errors, mut agreements) = (0, 0);
    for seed in 0..150 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let column = column(&mut random);
        let (stored, column) = within_structs(column.slice(0, column.len().min(300)), &mut random);
        let (bytes, rows) = (file(&stored, &mut random), 0..column.len());
        let Decoder { footer, field, .. } = decoder(bytes.clone()).await;
        let pages = holdfast_tables::footer::byte_range(&footer.chunks(&footer.row_groups[0], field)[0]);
        for _ in 0..30 {
            let mut damaged = bytes.to_vec();
            damaged[random.random_range(pages.clone()) as usize] = random.random();
            // A fetch refuses pages whose counts of values do not add up.
            let count = crate::parquet::checksum::Headers::read(&damaged[pages.start as usize..pages.end as usize])
                .map(|it| it.values);
            if count.is_ok_and(|count| count.is_some_and(|count| count != rows.len() as i64)) {
                continue;
            }
            let chunks = Chunks::cut(damaged.into(), &[(0, bytes.len())]).unwrap();
            let open =
                || Decoder::new(Arc::clone(&footer), &footer.row_groups[0], field, chunks.clone(), None).unwrap();
            let picked = some_rows(rows.len(), &mut random);
            let values = |block: Block| {
                let values = block.take(&Rows::Picked(&picked)).unwrap();
                values.to_data().validate_full().unwrap();
                let is_text = values.data_type().is_string();
                cast(&values, &if is_text { DataType::BinaryView } else { canonical(values.data_type()) }).unwrap()
            };
            let by_arrow = open().values_by_arrow(rows.clone()).map(|all| values(Block::Plain(all)));
            for ours in open()
                .pick(rows.clone(), &picked)
                .transpose()
                .into_iter()
                .chain([open().block(rows.clone(), seed % 2 == 0)])
            {
                match (ours.map(values), &by_arrow) {
                    (Ok(ours), Ok(by_arrow)) => {
                        assert_eq!(&ours, by_arrow, "seed {seed}");
                        agreements += 1;
                    }
                    (Ok(ours), Err(_)) => assert_eq!(ours.len(), picked.len()),
                    (Err(error), _) => {
                        assert_eq!(error.code, holdfast_protocol::ErrorCode::CorruptFile, "seed {seed}");
                        errors += 1;
                    }
                }
            }
        }
    }
    assert!(errors > 500 && agreements > 500, "{errors} errors, {agreements} agreements");
}

/// A file with one column, of a type that Arrow's writer would store in another way.
fn file_of<T: StoredType>(column: &str, values: &[T::T], random: &mut ChaCha8Rng) -> Bytes {
    let schema = parse_message_type(&format!("message rows {{ required {column}; }}")).unwrap();
    let properties = WriterProperties::builder()
        .set_writer_version(WriterVersion::PARQUET_2_0)
        .set_encoding(Encoding::PLAIN)
        .set_dictionary_page_size_limit(*[1, 2000, 1 << 30].choose(random).unwrap())
        .set_data_page_row_count_limit(100)
        .set_write_batch_size(100);
    let mut writer = SerializedFileWriter::new(Vec::new(), schema.into(), properties.build().into()).unwrap();
    let mut row_group = writer.next_row_group().unwrap();
    let mut column = row_group.next_column().unwrap().unwrap();
    column.typed::<T>().write_batch(values, None, None).unwrap();
    column.close().unwrap();
    row_group.close().unwrap();
    writer.into_inner().unwrap().into()
}

#[tokio::test]
async fn big_endian_decimals_and_int96_timestamps_are_what_arrow_reads() {
    for seed in 0..160 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let file = if seed % 2 == 0 {
            let width = random.random_range(1..=8);
            let values = Vec::from_iter((0..1000).map(|_| random.random::<[u8; 8]>()[..width].to_vec().into()));
            let column = format!("fixed_len_byte_array({width}) x (DECIMAL({}, 1))", 2 * width);
            file_of::<FixedLenByteArrayType>(&column, &values, random)
        } else {
            // In half of the files, one row has a nanosecond.
            let finer = random.random_range(0..2000);
            let time = |row| {
                let of_day = random.random_range(0..86_400_000_000_u64) * 1000 + u64::from(row == finer);
                vec![of_day as u32, (of_day >> 32) as u32, random.random_range(2_430_000..2_470_000)].into()
            };
            file_of::<Int96Type>("int96 x", &Vec::from_iter((0..1000).map(time)), random)
        };
        let (expected, mut ours) = (decoder(file.clone()).await.values_by_arrow(0..1000).unwrap(), decoder(file).await);
        for start in (0..1000).step_by(250) {
            let (rows, picked) = (start..start + 250, some_rows(250, random));
            let partial = random.random_bool(0.3).then(|| ours.pick(rows.clone(), &picked).unwrap()).flatten();
            let block = partial.unwrap_or_else(|| ours.block(rows, random.random()).unwrap());
            let values = |block: Block| {
                cast(&block.take(&Rows::Picked(&picked)).unwrap(), &canonical(expected.data_type())).unwrap()
            };
            assert_eq!(&values(block), &values(Block::Plain(expected.slice(start, 250))), "seed {seed}");
        }
        let has_nanoseconds = matches!(expected.data_type(), DataType::Timestamp(TimeUnit::Nanosecond, _));
        assert!(ours.general.is_none() || has_nanoseconds, "seed {seed}");
    }
}

/// The footers of some writers do not say whether all pages use the dictionary.
#[tokio::test]
async fn a_dictionary_that_is_given_up_in_mid_chunk_is_left_there() {
    let column: ArrayRef = Arc::new(Int64Array::from_iter_values(0..5000));
    let properties = WriterProperties::builder().set_dictionary_page_size_limit(16_000).set_write_batch_size(100);
    let rows = RecordBatch::try_from_iter([("x", Arc::clone(&column))]).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties.build())).unwrap();
    writer.write(&rows).unwrap();
    let mut decoder = decoder(writer.into_inner().unwrap().into()).await;
    decoder.is_dictionary_encoded = true;
    for start in (0..4900).step_by(700) {
        let values = decoder.block(start..start + 700, false).unwrap().take(&Rows::Run(0..700)).unwrap();
        assert_eq!((&values, decoder.codebook.is_some()), (&column.slice(start, 700), start < 1400));
    }
}

#[tokio::test]
async fn pages_that_another_core_has_decompressed_give_the_same_rows_and_errors() {
    let (room, mut by_others) = (Gate::new(1 << 30, Default::default()), 0);
    for seed in 0..24 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let text = |row: usize| (row % 9 != 1).then(|| format!("{row} ").repeat(60));
        let column: ArrayRef = Arc::new(StringViewArray::from_iter((0..4000).map(text)));
        let mut bytes = file(&column, random).to_vec();
        let Decoder { footer, field, row_group, .. } = decoder(bytes.clone().into()).await;
        if seed % 3 == 0 {
            let middle = bytes.len() / 2;
            bytes[middle..middle + 100].fill(0xff);
        }
        let chunks = Chunks::cut(bytes.clone().into(), &[(0, bytes.len())]).unwrap();
        let ahead = PagesAhead::new(&footer, &row_group, field, &chunks);
        let open = |ahead| Decoder::new(footer.clone(), &row_group, field, chunks.clone(), ahead).unwrap();
        let (mut helped, mut alone, helped_from) = (open(ahead.clone()), open(None), seed as usize % 4 / 3 * 1000);
        for start in (0..4000).step_by(1000) {
            if let Some(ahead) = ahead.as_ref().filter(|_| start == helped_from) {
                ahead.decompress(room.acquire_spare(ahead.bytes).unwrap());
            }
            let read =
                |it: &mut Decoder| Some(it.block(start..start + 1000, false).ok()?.take(&Rows::Run(0..1000)).unwrap());
            assert_eq!(read(&mut helped), read(&mut alone), "seed {seed}");
        }
        by_others += usize::from(room.pressure().taken_bytes > 0);
    }
    assert!(by_others >= 3, "{by_others}");
    assert_eq!(room.pressure().taken_bytes, 0);
}
