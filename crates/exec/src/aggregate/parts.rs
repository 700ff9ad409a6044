//! Divides the input of a final aggregate by its keys, in memory, so that the table of each part fits the core's cache.
//!
//! Moving a row once costs less than the cache misses of finding its group and its states in a table of millions.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, NullBufferBuilder, PrimitiveArray, RecordBatch, downcast_primitive,
};
use datafusion::common::{Result, internal_err};
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_shuffle::{hash_rows, without_slack};

use crate::batches::{BATCH_ROWS, Batches, sliced};
use crate::spill;

const PARTS: usize = 64;
/// Rows are moved this many at a time, so that each part gets a fair batch.
const ROUND_ROWS: usize = PARTS * 2048;

pub enum Divided {
    /// No key is in two of them.
    Parts(Vec<Batches>),
    /// Memory was refused. These are all the rows, in another order.
    Whole(Batches),
}

/// The first `keys` columns are the keys.
pub async fn divide(mut input: Batches, keys: usize, context: &TaskContext) -> Result<Divided> {
    let (reservation, mut parts) = (spill::reservation("groups", context), vec![Vec::new(); PARTS]);
    let (mut round, mut rows, mut fits) = (Vec::new(), 0, true);
    while fits && let Some(batch) = input.try_next().await? {
        let (batch, bytes) = without_slack(&batch)?;
        rows += batch.num_rows();
        round.push(batch);
        // The other half is for the tables, and for the copy that a round makes.
        fits = reservation.try_grow(2 * bytes).is_ok();
        if fits && rows >= ROUND_ROWS {
            scatter(std::mem::take(&mut round), keys, &mut parts)?;
            rows = 0;
        }
    }
    if fits {
        scatter(std::mem::take(&mut round), keys, &mut parts)?;
    }
    reservation.shrink(reservation.size() / 2);
    // The parts share their buffers.
    let reservation = Arc::new(reservation);
    let charged = |batches: Vec<RecordBatch>| {
        let held = Arc::clone(&reservation);
        let hand_on = move |batch| {
            let _until_the_end = &held;
            Ok(batch)
        };
        stream::iter(batches).map(hand_on).boxed()
    };
    Ok(match fits {
        true => Divided::Parts(parts.into_iter().map(charged).collect()),
        false => Divided::Whole(stream::iter([charged([parts.concat(), round].concat()), input]).flatten().boxed()),
    })
}

fn scatter(round: Vec<RecordBatch>, keys: usize, parts: &mut [Vec<RecordBatch>]) -> Result<()> {
    let Some(schema) = round.first().map(RecordBatch::schema) else { return Ok(()) };
    // First each row's part, and then its place among the rows once they are in the order of their parts.
    let mut places = Vec::with_capacity(round.iter().map(RecordBatch::num_rows).sum());
    for batch in &round {
        // The highest bits chose the task, and the low half is for the buckets of what spills.
        let hashes = hash_rows(&batch.columns()[..keys], batch.num_rows())?;
        places.extend(hashes.iter().map(|hash| (hash >> 32) as u32 % PARTS as u32));
    }
    let (mut ends, mut start) = ([0; PARTS], 0);
    places.iter().for_each(|part| ends[*part as usize % PARTS] += 1);
    let lengths = ends;
    ends.iter_mut().for_each(|end| start += std::mem::replace(end, start));
    for place in &mut places {
        let end = &mut ends[*place as usize % PARTS];
        (*place, *end) = (*end, *end + 1);
    }
    let column = |at| scattered(&Vec::from_iter(round.iter().map(|batch| batch.column(at).as_ref())), &places);
    let columns = (0..schema.fields().len()).map(column).collect::<Result<_>>()?;
    let rows = RecordBatch::try_new(schema, columns)?;
    for (part, (end, length)) in parts.iter_mut().zip(ends.into_iter().zip(lengths)) {
        part.extend(sliced(rows.slice((end - length) as usize, length as usize), BATCH_ROWS));
    }
    Ok(())
}

/// One array that has the values of all `arrays`, each at its place.
fn scattered(arrays: &[&dyn Array], places: &[u32]) -> Result<ArrayRef> {
    macro_rules! of_type {
        ($type:ty) => {
            Ok(Arc::new(scattered_as::<$type>(arrays, places)))
        };
    }
    downcast_primitive! {
        arrays[0].data_type() => (of_type),
        other => internal_err!("rows with a column of type {other} are not divided"),
    }
}

fn scattered_as<T: ArrowPrimitiveType>(arrays: &[&dyn Array], mut places: &[u32]) -> PrimitiveArray<T> {
    let mut values = vec![T::default_value(); places.len()];
    let mut nulls = NullBufferBuilder::new_with_len(places.len());
    for array in arrays {
        let places = places.split_off(..array.len()).expect("each row has a place");
        for (place, value) in places.iter().zip(array.as_primitive::<T>().values()) {
            values[*place as usize] = *value;
        }
        if let Some(valid) = array.nulls() {
            (!valid.inner()).set_indices().for_each(|row| nulls.set_bit(places[row] as usize, false));
        }
    }
    PrimitiveArray::new(values.into(), nulls.finish()).with_data_type(arrays[0].data_type().clone())
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{Decimal128Array, Int32Array};
    use datafusion::arrow::datatypes::{Decimal128Type, Int32Type};
    use itertools::Itertools;

    use super::*;

    #[test]
    fn each_key_goes_to_one_part_with_all_its_rows_in_order() {
        let keys = Int32Array::from_iter((0..5000).map(|row| (row % 11 > 0).then_some(row * row % 701)));
        let values = Decimal128Array::from_iter((0..5000).map(|row| (row % 7 > 0).then_some(-row << 70)));
        let all = RecordBatch::try_from_iter([("k", Arc::new(keys) as ArrayRef), ("v", Arc::new(values))]).unwrap();
        let by_key = |batches: &[RecordBatch]| {
            let rows = batches.iter().flat_map(|batch| {
                let keys = batch.column(0).as_primitive::<Int32Type>();
                keys.iter().zip(batch.column(1).as_primitive::<Decimal128Type>())
            });
            rows.into_group_map()
        };
        let mut parts = vec![Vec::new(); PARTS];
        scatter(sliced(all.clone(), 999).collect(), 1, &mut parts).unwrap();
        let found = parts.iter().flat_map(|part| by_key(part)).sorted().collect_vec();
        assert_eq!(found, by_key(&[all]).into_iter().sorted().collect_vec());
    }
}
