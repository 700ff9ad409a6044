//! A Bloom filter that sets four bits of one word for each key, and the parts in which the fleet builds a large one.
//!
//! A key's word comes from the high bits of its partition hash, as its partition does. So a task that reads some partitions
//! of a shuffle by that key touches only one range of the words, and sends only that. Parts are combined with a bitwise OR,
//! so the filter is the same however the keys were divided among tasks, and in whatever order the parts arrive.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryArray, Int64Array, RecordBatch, UInt32Array};
use datafusion::arrow::datatypes::{ToByteSlice, UInt32Type};
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_plan::body::bloom_part_schema;
use holdfast_plan::template::Exec;
use holdfast_shuffle::hash_rows;

use crate::integers::Integers;
use crate::leaf;

/// A part has one row for each chunk of this many words in which it set a bit.
const CHUNK_WORDS: usize = 128;
const CHUNKS_PER_BATCH: usize = 1024;

/// The least and the greatest key, if the keys are whole numbers and there is one.
pub type Bounds = Option<(i64, i64)>;

#[inline(always)]
pub fn word_of(hash: u64, words: usize) -> usize {
    (((hash >> 32) * words as u64) >> 32) as usize
}

#[inline(always)]
pub fn bits_of(hash: u64) -> u64 {
    1 << (hash % 64) | 1 << ((hash >> 6) % 64) | 1 << ((hash >> 12) % 64) | 1 << ((hash >> 18) % 64)
}

/// The hashes of the keys that are not NULL.
pub fn hashes_of(keys: &ArrayRef) -> Result<Vec<u64>> {
    let hashes = hash_rows(std::slice::from_ref(keys), keys.len())?;
    Ok(match keys.logical_nulls().filter(|nulls| nulls.null_count() > 0) {
        Some(nulls) => nulls.valid_indices().map(|row| hashes[row]).collect(),
        None => hashes,
    })
}

/// Widens the bounds so that they hold these keys too.
pub fn widened(bounds: Bounds, keys: &ArrayRef) -> Bounds {
    let more = Integers::of(keys).and_then(|keys| keys.bounds());
    bounds.into_iter().chain(more).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
}

/// The operator that turns a column of keys into rows of [`bloom_part_schema`].
pub fn part(input: Exec, column: usize, words: u32) -> Result<Exec> {
    leaf::from_fn(bloom_part_schema(), move |context| {
        let reservation = MemoryConsumer::new("part of a Bloom filter").register(context.memory_pool());
        let mut batches = input.execute(0, context)?;
        let rows = async move {
            let mut part = Part::new(words as usize);
            while let Some(batch) = batches.try_next().await? {
                reservation.grow(part.insert(batch.column(column))?);
            }
            Ok::<_, DataFusionError>(stream::iter(part.into_rows()))
        };
        Ok(stream::once(rows).try_flatten().boxed())
    })
}

/// The bits that some of the keys set.
pub struct Part {
    /// The size of the whole filter.
    words: usize,
    chunks: Vec<Option<Box<[u64; CHUNK_WORDS]>>>,
    bounds: Bounds,
}

impl Part {
    pub fn new(words: usize) -> Self {
        Self { words, chunks: vec![None; words.div_ceil(CHUNK_WORDS)], bounds: None }
    }

    /// Returns by how many bytes the part has grown.
    pub fn insert(&mut self, keys: &ArrayRef) -> Result<usize> {
        let mut grown_bytes = 0;
        for hash in hashes_of(keys)? {
            let word = word_of(hash, self.words);
            let chunk = self.chunks[word / CHUNK_WORDS].get_or_insert_with(|| {
                grown_bytes += CHUNK_WORDS * 8;
                Box::new([0; CHUNK_WORDS])
            });
            chunk[word % CHUNK_WORDS] |= bits_of(hash);
        }
        self.bounds = widened(self.bounds, keys);
        Ok(grown_bytes)
    }

    pub fn into_rows(self) -> impl Iterator<Item = Result<RecordBatch>> {
        let Self { words, chunks, bounds } = self;
        let mut chunks = (0..words).step_by(CHUNK_WORDS).zip(chunks).filter_map(|(first, bits)| Some((first, bits?)));
        std::iter::from_fn(move || {
            let rows = Some(Vec::from_iter(chunks.by_ref().take(CHUNKS_PER_BATCH))).filter(|rows| !rows.is_empty())?;
            let bits = rows.iter().map(|(first, bits)| bits[..CHUNK_WORDS.min(words - first)].to_byte_slice());
            let repeated = |bound: Option<i64>| Arc::new(Int64Array::from(vec![bound; rows.len()]));
            let columns: Vec<ArrayRef> = vec![
                Arc::new(UInt32Array::from_iter_values(rows.iter().map(|(first, _)| *first as u32))),
                Arc::new(BinaryArray::from_iter_values(bits)),
                repeated(bounds.map(|(least, _)| least)),
                repeated(bounds.map(|(_, greatest)| greatest)),
            ];
            Some(RecordBatch::try_new(bloom_part_schema(), columns).map_err(Into::into))
        })
    }
}

/// A filter that is being put together from its parts.
pub struct Combined {
    pub words: Vec<u64>,
    pub bounds: Bounds,
}

impl Combined {
    pub fn new(words: usize) -> Self {
        Self { words: vec![0; words], bounds: None }
    }

    pub fn add(&mut self, rows: &RecordBatch) -> Result<()> {
        let (firsts, bits) = (rows.column(0).as_primitive::<UInt32Type>(), rows.column(1).as_binary::<i32>());
        for (row, first) in firsts.values().iter().enumerate() {
            let (chunk, _) = bits.value(row).as_chunks();
            let words = self.words.get_mut(*first as usize..*first as usize + chunk.len());
            let words = words.ok_or_else(|| internal_datafusion_err!("a part does not fit its Bloom filter"))?;
            words.iter_mut().zip(chunk).for_each(|(word, bytes)| *word |= u64::from_le_bytes(*bytes));
        }
        self.bounds = rows.columns()[2..].iter().fold(self.bounds, widened);
        Ok(())
    }
}
