//! The keys of a join's smaller side, in a form that tests other rows fast.
//!
//! The same keys give the same set, false positives included, whatever their order. So a stage that filters by one
//! can still be `Exact`.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_plan::PhysicalExpr;
use holdfast_plan::template::Expr;
use holdfast_shuffle::hash_rows;

use super::runs::SortedKeys;
use crate::integers::Integers;

/// With four bits set in one word for each key, about one stranger in 200 passes.
const BLOOM_BITS_PER_KEY: usize = 16;

/// A bitmap is exact and needs no hash, so it is worth this many bits for each key, or a size that stays in cache.
const BITMAP_BITS_PER_KEY: u64 = 256;
const CACHED_BITS: u64 = 1 << 22;
const MAX_BITMAP_BITS: u64 = 1 << 28;

#[derive(Debug)]
pub struct KeySet {
    words: Vec<u64>,
    /// If so, bit `n` stands for the least key plus `n`. If not, the words are a Bloom filter.
    is_bitmap: bool,
    /// Of keys that are whole numbers.
    bounds: Option<(i64, i64)>,
    sorted: SortedKeys,
    distinct: u64,
}

impl KeySet {
    pub fn new(keys: &[ArrayRef]) -> Result<Self> {
        let count: usize = keys.iter().map(|keys| keys.len() - keys.logical_null_count()).sum();
        let integers: Vec<Integers> = keys.iter().filter_map(Integers::of).collect();
        let bounds = integers.iter().filter_map(Integers::bounds).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        let sorted = bounds.map(|bounds| SortedKeys::new(&integers, count, bounds)).unwrap_or_default();
        let worth = (count as u64 * BITMAP_BITS_PER_KEY).clamp(CACHED_BITS, MAX_BITMAP_BITS);
        if let Some((min, max)) = bounds.filter(|(min, max)| max.abs_diff(*min) < worth) {
            // The spare word is where every key out of bounds is looked up.
            let mut words = vec![0; (max.abs_diff(min) / 64 + 2) as usize];
            for keys in &integers {
                keys.for_each(|key| words[(key.abs_diff(min) / 64) as usize] |= 1 << (key.abs_diff(min) % 64));
            }
            return Ok(Self::of_words(words, true, bounds, sorted));
        }
        let mut words = vec![0; (count * BLOOM_BITS_PER_KEY / 64).next_power_of_two()];
        let last = words.len() - 1;
        let mut insert = |hash: u64| words[(hash >> 32) as usize & last] |= bloom_bits(hash);
        for keys in keys {
            if let Some(keys) = Integers::of(keys) {
                keys.for_each(|key| insert(mix(key)));
            } else {
                let (hashes, nulls) = (hash_rows(std::slice::from_ref(keys), keys.len())?, keys.logical_nulls());
                let valid = (0..keys.len()).filter(|row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*row)));
                valid.for_each(|row| insert(hashes[row]));
            }
        }
        Ok(Self::of_words(words, false, bounds, sorted))
    }

    fn of_words(words: Vec<u64>, is_bitmap: bool, bounds: Option<(i64, i64)>, sorted: SortedKeys) -> Self {
        let bits: u64 = words.iter().map(|word| u64::from(word.count_ones())).sum();
        Self { words, is_bitmap, bounds, sorted, distinct: if is_bitmap { bits } else { bits.div_ceil(4) } }
    }

    /// Exact for a bitmap, and a little low for a Bloom filter. Zero only if there are no keys.
    pub fn distinct(&self) -> u64 {
        self.distinct
    }

    /// There are none unless the keys are whole numbers.
    pub fn sorted(&self) -> &SortedKeys {
        &self.sorted
    }

    /// What it says of NULLs means nothing.
    fn test(&self, values: &ArrayRef) -> Result<BooleanBuffer> {
        let last = self.words.len() - 1;
        let in_bloom = |hashes: &[u64]| {
            self.look_up(hashes, |hash| (hash >> 32) as usize & last, |word, hash| !word & bloom_bits(hash) == 0)
        };
        let (Some(integers), Some((min, _))) = (Integers::of(values), self.bounds) else {
            return Ok(in_bloom(&hash_rows(std::slice::from_ref(values), values.len())?));
        };
        let mut codes = vec![0; values.len()];
        if self.is_bitmap {
            integers.zip_into(&mut codes, |offset, value| *offset = value.wrapping_sub(min) as u64);
            let place = |offset| ((offset / 64) as usize).min(last);
            return Ok(self.look_up(&codes, place, |word, offset| word >> (offset % 64) & 1 == 1));
        }
        integers.zip_into(&mut codes, |hash, value| *hash = mix(value));
        let in_bloom = in_bloom(&codes);
        // A scan may skip what is outside the keys' runs, or may not. So nothing that is outside them may pass.
        integers.zip_into(&mut codes, |code, value| *code = value as u64);
        Ok(BooleanBuffer::collect_bool(codes.len(), |row| {
            in_bloom.value(row) && self.sorted.may_have(codes[row] as i64)
        }))
    }

    /// The words are fetched in a loop that does nothing else. Far more of its cache misses overlap than if each word
    /// were tested as it comes.
    fn look_up(&self, codes: &[u64], place: impl Fn(u64) -> usize, test: impl Fn(u64, u64) -> bool) -> BooleanBuffer {
        let (mut bits, mut found) = (Vec::with_capacity(codes.len().div_ceil(64)), [0; 512]);
        let words = &self.words[..];
        for codes in codes.chunks(found.len()) {
            found.iter_mut().zip(codes).for_each(|(found, code)| *found = words[place(*code)]);
            bits.extend(found.chunks(64).zip(codes.chunks(64)).map(|(found, codes)| {
                let pairs = found[..codes.len()].iter().zip(codes);
                pairs.rfold(0, |bits, (word, code)| bits << 1 | u64::from(test(*word, *code)))
            }));
        }
        BooleanBuffer::new(bits.into(), 0, codes.len())
    }
}

fn mix(key: i64) -> u64 {
    let product = u128::from(key as u64 ^ 0x2545_f491_4f6c_dd1d) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

fn bloom_bits(hash: u64) -> u64 {
    1 << (hash % 64) | 1 << ((hash >> 6) % 64) | 1 << ((hash >> 12) % 64) | 1 << ((hash >> 18) % 64)
}

/// True for every value that is in the set, and for few others.
#[derive(Clone, Debug)]
pub struct MayMatch {
    pub value: Expr,
    pub set: Arc<KeySet>,
    pub nulls_match: bool,
}

impl PhysicalExpr for MayMatch {
    fn data_type(&self, _: &Schema) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn nullable(&self, _: &Schema) -> Result<bool> {
        Ok(false)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let values = self.value.evaluate(batch)?.into_array(batch.num_rows())?;
        let tested = self.set.test(&values)?;
        let passed = match values.logical_nulls() {
            Some(nulls) if self.nulls_match => &tested | &!nulls.inner(),
            Some(nulls) => &tested & nulls.inner(),
            None => tested,
        };
        Ok(ColumnarValue::Array(Arc::new(BooleanArray::new(passed, None))))
    }

    fn children(&self) -> Vec<&Expr> {
        vec![&self.value]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Expr>) -> Result<Expr> {
        Ok(Arc::new(Self { value: children.remove(0), ..Arc::unwrap_or_clone(self) }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for MayMatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "may_match({})", self.value)
    }
}

impl PartialEq for MayMatch {
    fn eq(&self, other: &Self) -> bool {
        self.value.eq(&other.value) && Arc::ptr_eq(&self.set, &other.set) && self.nulls_match == other.nulls_match
    }
}

impl Eq for MayMatch {}

impl Hash for MayMatch {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.value.hash(state);
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{Int64Array, StringViewArray};

    use super::*;

    fn integers(values: impl IntoIterator<Item = i64>) -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(values))
    }

    #[test]
    fn a_bitmap_is_exact_out_to_the_ends_of_the_type() {
        let set = KeySet::new(&[integers([-3, 60]), integers([1000])]).unwrap();
        let tested = set.test(&integers([i64::MIN, -4, -3, 0, 60, 61, 1000, 1024, 1088, i64::MAX])).unwrap();
        assert_eq!(tested.set_indices().collect::<Vec<_>>(), [2, 4, 6]);
    }

    #[test]
    fn a_bitmap_agrees_with_a_plain_set_on_any_number_of_values() {
        let draw = |salt: i64, count: i64| (0..count).map(move |n| (mix(n ^ salt << 40) % 9000) as i64 - 100);
        let (set, plain) = (KeySet::new(&[integers(draw(1, 3000))]).unwrap(), Vec::from_iter(draw(1, 3000)));
        for count in [0, 1, 63, 64, 65, 511, 512, 513, 2000] {
            let tested = set.test(&integers(draw(2, count))).unwrap();
            assert!(tested.iter().eq(draw(2, count).map(|value| plain.contains(&value))), "{count}");
        }
    }

    #[test]
    fn no_stranger_passes_that_a_scan_may_skip() {
        for count in [3200, 100_000] {
            let set = KeySet::new(&[integers((0..count).map(|n| (n / 400 * 350_000 + n % 400) * 1000))]).unwrap();
            let runs = set.sorted().overlap(Some((0, 3_000_000_000))).unwrap().runs;
            let values = Vec::from_iter((-50_000..50_000).map(|n| n * 50_003));
            let passed = set.test(&integers(values.clone())).unwrap();
            assert!(passed.set_indices().all(|row| runs.iter().any(|run| run.contains(&values[row]))), "{count}");
            assert!(!set.is_bitmap);
        }
    }

    #[test]
    fn a_bloom_filter_passes_every_key_and_few_strangers() {
        let sparse = |offset: i64| integers((0..10_000_i64).map(|key| (key << 40) + offset));
        let words =
            |tag: &str| Arc::new(StringViewArray::from_iter_values((0..10_000).map(|key| format!("{tag}{key}"))));
        for [keys, strangers] in [[sparse(0), sparse(1)], [words("key") as ArrayRef, words("other")]] {
            let set = KeySet::new(std::slice::from_ref(&keys)).unwrap();
            assert_eq!(set.test(&keys.slice(7, 9000)).unwrap().count_set_bits(), 9000);
            assert!(set.test(&strangers).unwrap().count_set_bits() < 100);
        }
    }
}
