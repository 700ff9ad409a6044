use arrow::array::{Array, BooleanArray, Decimal128Array, Int32Array, NullArray, StringViewArray, UInt32Array};
use arrow::compute::take;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// Plain columns of one length, which begin within their buffers.
fn samples(length: usize, is_null: impl Fn(usize) -> bool) -> Vec<ArrayRef> {
    let numbers = || (0..=length).map(|row| (row == 0 || !is_null(row - 1)).then_some(row as i32 % 11 - 5));
    let decimals = Decimal128Array::from_iter(numbers().map(|it| Some(i128::from(it?) << 60)));
    let all: [ArrayRef; 5] = [
        Arc::new(Int32Array::from_iter(numbers())),
        Arc::new(decimals.with_precision_and_scale(30, 2).unwrap()),
        Arc::new(BooleanArray::from_iter(numbers().map(|it| Some(it? > 0)))),
        Arc::new(StringViewArray::from_iter(numbers().map(|it| Some(format!("{:>20}", it?))))),
        Arc::new(NullArray::new(length + 1)),
    ];
    all.iter().map(|column| column.slice(1, length)).collect()
}

#[test]
fn selections_of_selections_give_what_taking_twice_does() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for (length, rows) in [(1, 1), (7, 300), (128, 200), (3000, 70), (200, 130), (200, 1000)] {
        let nulls: [&dyn Fn(usize) -> bool; 3] = [&|_| false, &|row| row == length - 1, &|row| row % 3 == 0];
        for is_null in nulls {
            let mut expected = samples(length, is_null);
            let mut columns = Vec::from_iter(expected.iter().map(|it| narrowed(it).unwrap_or_else(|| it.clone())));
            assert_eq!(columns[1].data_type(), &DataType::Decimal64(30, 2));
            for rows in [rows, 70, 0] {
                let picked = (0..rows).map(|_| random.random_range(0..expected[0].len() as u32));
                let picked = UInt32Array::from_iter_values(picked);
                let mut selection = Selection::new(picked.values().clone());
                columns = columns.iter().map(|column| selection.of(column)).collect();
                expected = expected.iter().map(|column| take(column, &picked, None).unwrap()).collect();
                assert!(Coded::together(&columns).is_some());
                for (column, expected) in columns.iter().zip(&expected) {
                    column.to_data().validate_full().unwrap();
                    assert_eq!(&plain(column).unwrap(), expected);
                    assert_eq!(&plain(&flat(column).unwrap()).unwrap(), expected);
                }
            }
        }
    }
}

#[test]
fn only_decimals_that_fit_are_narrowed() {
    let (least, greatest) = (i128::from(i64::MIN), i128::from(i64::MAX));
    for (value, fits) in [(least, true), (greatest, true), (least - 1, false), (greatest + 1, false), (1 << 64, false)]
    {
        let column: ArrayRef = Arc::new(Decimal128Array::from(vec![-1, value, 0]));
        assert_eq!(narrowed(&column).map(|narrow| plain(&narrow).unwrap()), fits.then_some(column));
    }
}

#[test]
#[should_panic(expected = "a code stands for no value")]
fn a_code_beyond_the_dictionary_is_refused() {
    coded(vec![0, 2].into(), Arc::new(Int32Array::from(vec![1, 2])));
}

#[test]
fn what_was_made_lasts_exactly_as_long_as_its_dictionary() {
    let dictionary = || Arc::new(Int32Array::from(vec![1, 2, 3])) as ArrayRef;
    let (first, equal, mut kept) = (dictionary(), dictionary(), PerDictionary::default());
    let mut meet = |values: &ArrayRef, made: u8| {
        let column = coded(vec![0, 2].into(), values.clone());
        kept.entry_if_it_pays(&[Coded::of(&column).unwrap()]).map(|entry| *entry.get_or_insert(made))
    };
    let met = [meet(&first, 1), meet(&first, 2), meet(&first, 3), meet(&equal, 4), meet(&equal, 5)];
    assert_eq!(met, [None, Some(2), Some(2), None, Some(5)]);
}
