use std::sync::Arc;

use arrow::array::*;
use arrow::compute::cast;
use arrow::datatypes::*;

use super::{hash_rows, words_of_texts};

fn hash(array: impl Array + 'static) -> Vec<u64> {
    let rows = array.len();
    hash_rows(&[make_array(array.to_data())], rows).unwrap()
}

fn words() -> StringArray {
    StringArray::from(vec![Some(""), Some("Zürich"), None, Some("longer than twelve bytes"), Some("Zürich")])
}

fn lists() -> ListArray {
    let rows = [Some(vec![Some(1), None]), None, Some(vec![]), Some(vec![None, Some(1)])];
    ListArray::from_iter_primitive::<Int32Type, _, _>(rows)
}

/// If this fails, rows go to other partitions than before: raise `ENGINE_VERSION` along with these values.
#[test]
fn golden_values() {
    let columns: [ArrayRef; 2] = [Arc::new(Int64Array::from(vec![7])), Arc::new(StringArray::from(vec!["seven"]))];
    let actual = [
        hash(Int64Array::from(vec![None]))[0],
        hash(Int64Array::from(vec![-42]))[0],
        hash(BooleanArray::from(vec![true]))[0],
        hash(Float64Array::from(vec![1.5]))[0],
        hash(Decimal128Array::from(vec![10_i128.pow(30)]))[0],
        hash(Decimal256Array::from(vec![i256::MIN]))[0],
        hash(IntervalMonthDayNanoArray::from(vec![IntervalMonthDayNano::new(1, 2, 3)]))[0],
        hash(words())[1],
        hash(words())[3],
        hash(lists())[0],
        hash_rows(&columns, 1).unwrap()[0],
    ];
    let golden: [u64; 11] = [
        1567310852197435035,
        10151796544700805600,
        7568122143281874015,
        8929739026135570112,
        416268668637181844,
        8287815236348630751,
        1962116058533624088,
        18442031359084765669,
        15992133660044644337,
        14078331186040500033,
        7298916947272336395,
    ];
    assert_eq!(actual, golden);
}

#[test]
fn texts_of_every_length_hash_as_their_words_and_unlike_each_other() {
    let text = |number: usize| (number % 97 != 5).then(|| format!("{:\0<1$}", number / 20, 4 + number % 20));
    let (texts, views) = (StringArray::from_iter((0..9000).map(text)), StringViewArray::from_iter((0..9000).map(text)));
    let (texts, views) = (texts.slice(3, 8990), views.slice(3, 8990));
    let hashes = hash(texts.clone());
    assert_eq!(hash(views.clone()), hashes);
    assert_eq!(hash(words_of_texts(&(Arc::new(views) as ArrayRef)).unwrap()), hashes);
    assert_eq!(std::collections::HashSet::<_>::from_iter(&hashes).len(), texts.len() - texts.null_count() + 1);
}

#[test]
fn every_encoding_of_a_string_hashes_alike() {
    let dictionary = DataType::Dictionary(Box::new(DataType::Int8), Box::new(DataType::Utf8));
    for encoding in [DataType::LargeUtf8, DataType::Utf8View, DataType::Binary, DataType::BinaryView, dictionary] {
        assert_eq!(hash(cast(&words(), &encoding).unwrap()), hash(words()), "{encoding}");
    }
}

#[test]
fn every_width_of_an_integer_hashes_alike() {
    let narrow = Int8Array::from(vec![Some(-3), Some(0), None, Some(127)]);
    let wider =
        [DataType::Int16, DataType::Int32, DataType::Int64, DataType::Decimal128(9, 0), DataType::Decimal256(9, 0)];
    for width in wider {
        assert_eq!(hash(cast(&narrow, &width).unwrap()), hash(narrow.clone()), "{width}");
    }
    assert_eq!(hash(UInt8Array::from(vec![200])), hash(Int64Array::from(vec![200])));
}

#[test]
fn there_is_one_zero_and_one_nan() {
    let odd_nan = f64::from_bits(0xfff8_0000_0000_0123);
    assert_eq!(hash(Float64Array::from(vec![-0.0, odd_nan])), hash(Float32Array::from(vec![0.0, f32::NAN])));
}

#[test]
fn what_lies_under_a_null_does_not_count() {
    let null_over = |value| Int32Array::new(vec![value].into(), Some(vec![false].into()));
    assert_eq!(hash(null_over(1)), hash(null_over(2)));
    assert_eq!(hash(null_over(1)), hash(NullArray::new(1)));

    let field = Arc::new(Field::new("x", DataType::Int32, true));
    let null_struct = |value| {
        let column = Arc::new(Int32Array::from(vec![value]));
        StructArray::new(vec![field.clone()].into(), vec![column], Some(vec![false].into()))
    };
    assert_eq!(hash(null_struct(1)), hash(null_struct(2)));
}

#[test]
fn lists_hash_by_their_items_in_order() {
    let hashes = hash(lists());
    assert_eq!(hashes.iter().collect::<std::collections::HashSet<_>>().len(), 4);
    assert_eq!(hash(lists().slice(2, 2)), hashes[2..]);
    let large = DataType::LargeList(Arc::new(Field::new_list_field(DataType::Int64, true)));
    assert_eq!(hash(cast(&lists(), &large).unwrap()), hashes);
}

#[test]
fn regular_keys_spread_evenly_over_high_and_low_bits() {
    for stride in [1, 32, 1 << 20, 1 << 40] {
        let hashes = hash(Int64Array::from_iter_values((0..64_000).map(|key| key * stride)));
        for shift in [0, 58] {
            let mut counts = [0; 64];
            hashes.iter().for_each(|hash| counts[(hash >> shift) as usize % 64] += 1);
            assert!(counts.iter().all(|count| (850..1150).contains(count)), "stride {stride}: {counts:?}");
        }
    }
}
