//! The aggregates that make or merge sketches, and `approx_distinct` and `approx_percentile`, which also read theirs.

use std::fmt::Debug;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, Float64Array, Int64Array, ListArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Float32Type, Float64Type, Int64Type};
use datafusion::common::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::function::{Aggregate, Repeatable, Setup};
use super::hash::hashes;
use super::moments::doubles;
use super::percentile::checked_fraction;
use super::state::State;
use super::values::lists;
use crate::Type;
use crate::error::invalid_value;
use crate::escaped_text::stored;
use crate::sketch::{HyperLogLog, Keyed, QDigest, REGISTER_BITS, SetDigest, Stored, TDigest};

/// The standard errors that Trino takes.
const ERRORS: std::ops::RangeInclusive<f64> = 0.0040625..=0.26;

pub fn functions() -> Vec<Aggregate> {
    let bytes = |_: &[Type]| Type::Varbinary;
    vec![
        Aggregate::new("approx_distinct", |_| Type::Bigint, Distinct::finish).repeatable(Repeatable::Always).or_zero(),
        // These take a double, its weight, and some fractions or an array of them.
        Aggregate::new("approx_percentile", |_| Type::Double, Percentiles::one),
        Aggregate::new("approx_percentiles", |_| Type::array(Type::Double), Percentiles::many),
        // These take values, or sketches to merge.
        Aggregate::new("approx_set", bytes, Made::<HyperLogLog>::finish).repeatable(Repeatable::Always),
        Aggregate::new("make_set_digest", bytes, Made::<SetDigest>::finish).repeatable(Repeatable::Always),
        Aggregate::new("tdigest_agg", bytes, Made::<TDigest>::finish),
        Aggregate::new("qdigest_agg", bytes, Made::<QDigest>::finish),
    ]
}

trait Sketch: Stored + Clone + Debug + Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Of a row without a NULL.
    fn add(&mut self, arguments: &[ArrayRef], row: usize) -> Result<()>;

    fn merge(&mut self, other: &Self) -> Result<()>;

    fn bytes(&self) -> usize;
}

/// Stored sets hash with MurmurHash3, as Trino's do.
fn murmur(values: &ArrayRef, row: usize) -> Result<u64> {
    let of = |mut bytes: &[u8]| Ok(murmur3::murmur3_x64_128(&mut bytes, 0)? as u64);
    match values.data_type() {
        DataType::Int64 => of(&values.as_primitive::<Int64Type>().value(row).to_le_bytes()),
        DataType::Float64 => of(&values.as_primitive::<Float64Type>().value(row).to_le_bytes()),
        _ => of(&stored(values.as_string_view().value(row))),
    }
}

impl Sketch for HyperLogLog {
    fn add(&mut self, arguments: &[ArrayRef], row: usize) -> Result<()> {
        self.bits = REGISTER_BITS;
        murmur(&arguments[0], row).map(|hash| self.insert(hash))
    }

    fn merge(&mut self, other: &Self) -> Result<()> {
        self.absorb(other)
    }

    fn bytes(&self) -> usize {
        self.heap_bytes()
    }
}

impl Sketch for SetDigest {
    fn add(&mut self, arguments: &[ArrayRef], row: usize) -> Result<()> {
        murmur(&arguments[0], row).map(|hash| self.insert(hash))
    }

    fn merge(&mut self, other: &Self) -> Result<()> {
        self.absorb(other)
    }

    fn bytes(&self) -> usize {
        self.heap_bytes()
    }
}

impl Sketch for TDigest {
    fn add(&mut self, arguments: &[ArrayRef], row: usize) -> Result<()> {
        let [value, weight] = [0, 1].map(|position| arguments[position].as_primitive::<Float64Type>().value(row));
        self.insert(value, weight)
    }

    fn merge(&mut self, other: &Self) -> Result<()> {
        self.absorb(other);
        Ok(())
    }

    fn bytes(&self) -> usize {
        self.heap_bytes()
    }
}

impl Sketch for QDigest {
    fn add(&mut self, arguments: &[ArrayRef], row: usize) -> Result<()> {
        let key = match arguments[0].data_type() {
            DataType::Int64 => arguments[0].as_primitive::<Int64Type>().value(row).key(),
            DataType::Float32 => arguments[0].as_primitive::<Float32Type>().value(row).key(),
            _ => arguments[0].as_primitive::<Float64Type>().value(row).key(),
        };
        let weight = arguments[1].as_primitive::<Int64Type>().value(row);
        self.insert(key, weight as f64, arguments[2].as_primitive::<Float64Type>().value(row))
    }

    fn merge(&mut self, other: &Self) -> Result<()> {
        self.absorb(other);
        Ok(())
    }

    fn bytes(&self) -> usize {
        self.heap_bytes()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Made<S>(Option<S>);

impl<S: Sketch> Made<S> {
    fn finish(states: &[Self], _: &Setup) -> Result<ArrayRef> {
        Ok(Arc::new(states.iter().map(|made| made.0.as_ref().map(S::to_bytes)).collect::<BinaryViewArray>()))
    }
}

impl<S: Sketch> State for Made<S> {
    type Batch = Vec<ArrayRef>;

    const IS_SMALL: bool = false;

    fn read(arguments: &[ArrayRef], _: &Setup) -> Result<Self::Batch> {
        Ok(arguments.to_vec())
    }

    fn add(&mut self, arguments: &Self::Batch, row: usize) -> Result<()> {
        match arguments[0].as_binary_view_opt() {
            _ if arguments.iter().any(|values| values.is_null(row)) => Ok(()),
            Some(sketches) => self.0.get_or_insert_default().merge(&S::from_bytes(sketches.value(row))?),
            None => self.0.get_or_insert_default().add(arguments, row),
        }
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        later.0.iter().try_for_each(|later| self.0.get_or_insert_default().merge(later))
    }

    fn heap_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, S::bytes)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Distinct(HyperLogLog);

impl Distinct {
    fn finish(states: &[Self], _: &Setup) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from_iter_values(states.iter().map(|state| state.0.estimate()))))
    }
}

fn bits_for(error: f64) -> Result<u8> {
    if !ERRORS.contains(&error) {
        let (least, most) = ERRORS.into_inner();
        return Err(invalid_value(format!("the standard error must be from {least} to {most}, not {error}")));
    }
    Ok(((1.04 / error).powi(2).log2().ceil() as u8).clamp(REGISTER_BITS, 16))
}

impl State for Distinct {
    type Batch = (Vec<Option<u64>>, Option<Float64Array>);

    const IS_SMALL: bool = false;

    fn read(arguments: &[ArrayRef], _: &Setup) -> Result<Self::Batch> {
        Ok((hashes(&arguments[0])?, arguments.get(1).map(|errors| errors.as_primitive().clone())))
    }

    fn add(&mut self, (hashes, errors): &Self::Batch, row: usize) -> Result<()> {
        let is_given = errors.as_ref().is_none_or(|errors| errors.is_valid(row));
        let Some(hash) = hashes[row].filter(|_| is_given) else { return Ok(()) };
        if self.0.bits == 0 {
            self.0.bits = errors.as_ref().map_or(Ok(REGISTER_BITS), |errors| bits_for(errors.value(row)))?;
        }
        self.0.insert(hash);
        Ok(())
    }

    fn prefetch(&self, (hashes, _): &Self::Batch, row: usize) {
        self.0.prefetch(hashes[row].unwrap_or(0));
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        self.0.absorb(&later.0)
    }

    fn heap_bytes(&self) -> usize {
        self.0.heap_bytes()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Percentiles {
    digest: TDigest,
    fractions: Vec<f64>,
}

impl Percentiles {
    fn values(&self) -> Vec<f64> {
        self.digest.values_at(&self.fractions)
    }

    fn one(states: &[Self], _: &Setup) -> Result<ArrayRef> {
        Ok(doubles(states, |state| state.values().pop()))
    }

    fn many(states: &[Self], setup: &Setup) -> Result<ArrayRef> {
        let values: Vec<_> = states.iter().map(Self::values).collect();
        lists(&setup.result, values.iter().map(Vec::len), Arc::new(Float64Array::from(values.concat())))
    }
}

impl State for Percentiles {
    /// The values, their weights, the fractions, and the rows in which any of those is NULL.
    type Batch = (Float64Array, Float64Array, Vec<ArrayRef>, Option<NullBuffer>);

    const IS_SMALL: bool = false;

    fn read(arguments: &[ArrayRef], _: &Setup) -> Result<Self::Batch> {
        let nulls = arguments.iter().fold(None, |all, column| NullBuffer::union(all.as_ref(), column.nulls()));
        Ok((arguments[0].as_primitive().clone(), arguments[1].as_primitive().clone(), arguments[2..].to_vec(), nulls))
    }

    fn add(&mut self, (values, weights, fractions, nulls): &Self::Batch, row: usize) -> Result<()> {
        if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            return Ok(());
        }
        if self.fractions.is_empty() {
            let own = |column: &ArrayRef| {
                column.as_list_opt().map_or_else(|| column.slice(row, 1), |all: &ListArray| all.value(row))
            };
            let own = Vec::from_iter(fractions.iter().map(own));
            let check = |it: Option<f64>| checked_fraction(it.ok_or_else(|| invalid_value("a percentile is NULL"))?);
            self.fractions =
                own.iter().flat_map(|own| own.as_primitive::<Float64Type>()).map(check).collect::<Result<_>>()?;
        }
        self.digest.insert(values.value(row), weights.value(row))
    }

    fn prefetch(&self, _: &Self::Batch, _: usize) {
        self.digest.prefetch();
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        if self.fractions.is_empty() {
            self.fractions.clone_from(&later.fractions);
        }
        self.digest.absorb(&later.digest);
        Ok(())
    }

    fn heap_bytes(&self) -> usize {
        self.digest.heap_bytes() + size_of_val(&self.fractions[..])
    }
}
