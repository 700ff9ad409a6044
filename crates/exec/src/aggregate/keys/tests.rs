//! Our tables against a plain map, on random keys.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{
    BooleanArray, Decimal128Array, Int8Array, Int16Array, Int32Array, Int64Array, StringViewArray, UInt32Array,
};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::Field;
use datafusion::common::ScalarValue;
use holdfast_columns::{Selection, plain};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// The values that a column draws from. Texts have every length around 3 and 12, and share their beginnings.
fn domain(random: &mut ChaCha8Rng, counts: [i32; 3]) -> ArrayRef {
    let (count, longest) = (*counts.choose(random).unwrap(), *[3, 14, 60].choose(random).unwrap());
    let numbers = (0..count).map(|number| (number != 1).then_some(number));
    match random.random_range(0..10) {
        0 if count % 2 == 1 => Arc::new(Int64Array::from_iter(numbers.map(|it| Some(i64::MAX - i64::from(it?))))),
        0 => Arc::new(Int32Array::from_iter(numbers)),
        1 => Arc::new(Int64Array::from_iter(numbers.map(|number| Some(i64::from(number?) << 40)))),
        2 => Arc::new(Int8Array::from_iter(numbers.map(|number| Some(-number? as i8)))),
        3 => Arc::new(Int16Array::from_iter(numbers.map(|number| Some(-number? as i16)))),
        4 => Arc::new(Decimal128Array::from_iter(numbers.map(|number| Some(i128::from(number? - 20) << 60)))),
        5 => Arc::new(BooleanArray::from_iter(numbers.map(|number| Some(number? % 3 == 0)))),
        _ => {
            let text = |number: Option<i32>| {
                let (digits, length) = (format!("{:0>60}", number?), random.random_range(0..=longest));
                Some(digits[60 - length..].replace('7', if longest > 3 { "é" } else { "\0" }))
            };
            Arc::new(StringViewArray::from_iter(numbers.map(text)))
        }
    }
}

#[test]
fn equal_keys_get_one_group_and_come_back() {
    for (seed, vectors) in (0..90).zip(Vec::from_iter(Vectors::available()).into_iter().cycle()) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (columns, counts) = if seed % 2 == 0 { (1..3, [2, 3, 4]) } else { (1..6, [2, 40, 30_000]) };
        let mut domains: Vec<_> = (0..random.random_range(columns)).map(|_| domain(&mut random, counts)).collect();
        let field = |domain: &ArrayRef| Arc::new(Field::new("", domain.data_type().clone(), true));
        let mut table = with_vectors(&domains.iter().map(field).collect::<Vec<_>>(), vectors).unwrap();
        let key = |columns: &[ArrayRef], row| -> Vec<_> {
            columns.iter().map(|column| ScalarValue::try_from_array(column, row).unwrap()).collect()
        };
        let (mut expected, mut groups) = (HashMap::new(), Vec::new());
        for rows in [1, 8192, 3, 8192, 8192, 500, 8192] {
            // A dictionary changes its order, and may come with codes that its neighbour has too.
            if random.random_ratio(1, 4) {
                domains.iter_mut().for_each(|it| {
                    *it = take(it, &UInt32Array::from_iter_values((0..it.len() as u32).rev()), None).unwrap()
                });
            }
            let mut last = None;
            let draw = |domain: &ArrayRef| {
                let places = (0..rows + 2).map(|_| random.random_range(0..domain.len() as u32));
                let mut own = Selection::new(places.collect());
                let column = match &mut last {
                    Some((length, shared)) if *length == domain.len() && seed % 4 < 2 => Selection::of(shared, domain),
                    _ => own.of(domain),
                };
                last.get_or_insert((domain.len(), own));
                (if random.random_ratio(1, 4) { plain(&column).unwrap() } else { column }).slice(2, rows)
            };
            let columns: Vec<_> = domains.iter().map(draw).collect();
            table.intern(&columns, rows, &mut groups).unwrap();
            let columns: Vec<_> = columns.iter().map(|column| plain(column).unwrap()).collect();
            for (row, group) in groups.iter().enumerate() {
                let next = expected.len();
                assert_eq!(*expected.entry(key(&columns, row)).or_insert(next), *group, "seed {seed}");
            }
            assert_eq!((groups.len(), table.len()), (rows, expected.len()));
        }
        let keys = Vec::from_iter(table.finish().unwrap().iter().map(|key| plain(key).unwrap()));
        assert!(expected.iter().all(|(wanted, group)| key(&keys, *group) == *wanted), "seed {seed}");
    }
}
