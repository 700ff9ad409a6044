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
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_plan::PhysicalExpr;
use holdfast_interrupt::processor::Vectors;
use holdfast_plan::template::Expr;
use holdfast_shuffle::hash_rows;

use super::bloom::{self, Bounds, Combined};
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
    bounds: Bounds,
    sorted: SortedKeys,
    distinct: u64,
    /// The memory of a filter that came in parts, which may be large.
    _reservation: Option<MemoryReservation>,
}

impl KeySet {
    pub fn new(keys: &[ArrayRef]) -> Result<Self> {
        let count: usize = keys.iter().map(|keys| keys.len() - keys.logical_null_count()).sum();
        let integers: Vec<Integers> = keys.iter().filter_map(Integers::of).collect();
        let bounds = keys.iter().fold(None, bloom::widened);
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
        for keys in keys {
            for hash in bloom::hashes_of(keys)? {
                let word = bloom::word_of(hash, words.len());
                words[word] |= bloom::bits_of(hash);
            }
        }
        Ok(Self::of_words(words, false, bounds, sorted))
    }

    pub fn of_parts(Combined { words, bounds }: Combined, reservation: Option<MemoryReservation>) -> Self {
        let sorted = bounds.map(SortedKeys::between).unwrap_or_default();
        Self { _reservation: reservation, ..Self::of_words(words, false, bounds, sorted) }
    }

    fn of_words(words: Vec<u64>, is_bitmap: bool, bounds: Bounds, sorted: SortedKeys) -> Self {
        let bits: u64 = words.iter().map(|word| u64::from(word.count_ones())).sum();
        let distinct = if is_bitmap { bits } else { bits.div_ceil(4) };
        Self { words, is_bitmap, bounds, sorted, distinct, _reservation: None }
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
        let (integers, words) = (Integers::of(values).zip(self.bounds), self.words.len());
        if let (true, &Some((ref integers, (min, _)))) = (self.is_bitmap, &integers) {
            let mut offsets = vec![0; values.len()];
            integers.zip_into(&mut offsets, move |offset, value| *offset = value.wrapping_sub(min) as u64);
            let place = move |offset| ((offset / 64) as usize).min(words - 1);
            return Ok(self.look_up(&offsets, place, |word, offset| word >> (offset % 64) & 1 == 1));
        }
        let mut codes = hash_rows(std::slice::from_ref(values), values.len())?;
        let in_bloom = self.look_up(
            &codes,
            move |hash| bloom::word_of(hash, words),
            |word, hash| !word & bloom::bits_of(hash) == 0,
        );
        let Some((integers, _)) = integers else { return Ok(in_bloom) };
        // A scan may skip what is outside the keys' runs, or may not. So nothing that is outside them may pass.
        integers.zip_into(&mut codes, |code, value| *code = value as u64);
        let mut passed = vec![0u64; codes.len().div_ceil(64)];
        for row in in_bloom.set_indices() {
            passed[row / 64] |= u64::from(self.sorted.may_have(codes[row] as i64)) << (row % 64);
        }
        Ok(BooleanBuffer::new(passed.into(), 0, codes.len()))
    }

    /// The words are fetched in a loop that does nothing else. Far more of its cache misses overlap than if each word
    /// were tested as it comes.
    fn look_up(&self, codes: &[u64], place: impl Fn(u64) -> usize, test: impl Fn(u64, u64) -> bool) -> BooleanBuffer {
        let (words, mut bits) = (&self.words[..], Vec::with_capacity(codes.len().div_ceil(64)));
        let bits = Vectors::widest().run(
            #[inline(always)]
            move || {
                let mut found = [0; 512];
                for codes in codes.chunks(found.len()) {
                    for (found, code) in found.iter_mut().zip(codes) {
                        *found = words[place(*code)];
                    }
                    // Only with a known number of rows does the test become vector instructions.
                    let (whole, rest) = codes.as_chunks::<64>();
                    for (found, codes) in found.as_chunks::<64>().0.iter().zip(whole) {
                        bits.push(verdicts(found, codes, &test));
                    }
                    if !rest.is_empty() {
                        bits.push(verdicts(&found[64 * whole.len()..], rest, &test));
                    }
                }
                bits
            },
        );
        BooleanBuffer::new(bits.into(), 0, codes.len())
    }
}

/// Gives a bit for each of at most 64 codes.
#[inline(always)]
fn verdicts(words: &[u64], codes: &[u64], test: &impl Fn(u64, u64) -> bool) -> u64 {
    let mut bits = 0;
    for row in 0..codes.len() {
        bits |= u64::from(test(words[row], codes[row])) << row;
    }
    bits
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
    use datafusion::arrow::array::{AsArray, Int64Array, StringViewArray};
    use holdfast_shuffle::Route;

    use super::*;

    fn integers(values: impl IntoIterator<Item = i64>) -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(values))
    }

    fn mix(key: i64) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes())
    }

    /// The filter that tasks with these keys build, and the bytes of bits that they send.
    fn in_parts(tasks: &[ArrayRef], words: usize) -> (KeySet, usize) {
        let (mut combined, mut bytes) = (Combined::new(words), 0);
        for keys in tasks {
            let mut part = bloom::Part::new(words);
            part.insert(keys).unwrap();
            for rows in part.into_rows().map(Result::unwrap) {
                bytes += rows.column(1).as_binary::<i32>().values().len();
                combined.add(&rows).unwrap();
            }
        }
        (KeySet::of_parts(combined, None), bytes)
    }

    #[test]
    fn a_filter_is_the_same_however_its_keys_are_divided_and_parts_by_hash_hardly_overlap() {
        let keys = integers((0..200_000).map(|key| key * 32));
        let Ok(Route::PerRow(partitions)) = Route::by_hash(std::slice::from_ref(&keys), keys.len(), 0..8) else {
            panic!("several partitions")
        };
        let partition = |own| integers((0..).zip(&partitions).filter(|(_, to)| **to == own).map(|(key, _)| key * 32));
        for words in [1, 127, 129, 25_001, 200_000] {
            let (whole, _) = in_parts(std::slice::from_ref(&keys), words);
            let (hashed, bytes) = in_parts(&Vec::from_iter((0..8).rev().map(partition)), words);
            let (sliced, _) = in_parts(&[keys.slice(9, 199_991), keys.slice(0, 0), keys.slice(0, 9)], words);
            assert!(bytes <= words * 8 + 7 * 1024, "{bytes} bytes for {words} words");
            for set in [hashed, sliced] {
                assert!(set.words == whole.words && set.bounds == Some((0, 199_999 * 32)));
                assert_eq!(set.test(&keys).unwrap().count_set_bits(), keys.len());
            }
        }
    }

    #[test]
    fn false_positives_are_as_rare_as_the_planner_assumes() {
        let every = |step: i64, offset| integers((0..100_000).map(|key| key * step + offset));
        for (bits, rate) in [(4, 0.175), (8, 0.033), (16, 0.0053)] {
            for step in [2, 32, 1000, 1 << 32] {
                let (set, _) = in_parts(&[every(step, 0)], 100_000 * bits / 64);
                let passed = set.test(&every(step, step / 2)).unwrap().count_set_bits();
                assert!(passed as f64 <= 100_000. * rate * 1.25, "{passed} with {bits} bits and steps of {step}");
            }
        }
    }

    #[test]
    fn nulls_set_no_bits() {
        assert_eq!(in_parts(&[Arc::new(Int64Array::new_null(5))], 100).0.distinct(), 0);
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
