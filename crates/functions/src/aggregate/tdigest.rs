//! `approx_percentile`: Dunning's t-digest, whose clusters are small near the ends, where ranks matter most.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, ListArray};
use arrow::datatypes::Float64Type;
use datafusion::common::Result;
use serde::{Deserialize, Serialize};

use super::function::{Aggregate, Setup};
use super::moments::doubles;
use super::percentile::checked_fraction;
use super::state::State;
use super::values::lists;
use crate::Type;
use crate::error::invalid_value;

/// No cluster holds more than one part in so many of the weight, and up to twice as many values are kept exactly.
const COMPRESSION: f64 = 100.;
/// How many values may wait to be clustered.
const BUFFER: usize = 1000;

/// Each takes a double, its weight, and a fraction or an array of them.
pub fn functions() -> Vec<Aggregate> {
    vec![
        Aggregate::new("approx_percentile", |_| Type::Double, Percentiles::one),
        Aggregate::new("approx_percentiles", |_| Type::array(Type::Double), Percentiles::many),
    ]
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Cluster {
    mean: f64,
    weight: f64,
    /// Whether all its values are the same.
    is_point: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TDigest {
    clusters: Vec<Cluster>,
    /// How many there were after the last compression.
    settled: usize,
}

impl TDigest {
    pub fn insert(&mut self, value: f64, weight: f64) -> Result<()> {
        if !value.is_finite() || !weight.is_finite() || weight < 1. {
            return Err(invalid_value("a percentile needs finite values, and weights of at least 1"));
        }
        self.extend(&[Cluster { mean: value, weight, is_point: true }]);
        Ok(())
    }

    pub fn absorb(&mut self, other: &Self) {
        self.extend(&other.clusters);
    }

    fn extend(&mut self, clusters: &[Cluster]) {
        self.clusters.extend_from_slice(clusters);
        if self.clusters.len() > self.settled + BUFFER {
            self.compress();
        }
    }

    fn compress(&mut self) {
        self.clusters.sort_unstable_by(|a, b| a.mean.total_cmp(&b.mean));
        let (total, mut before) = (self.weight(), 0.);
        self.clusters.dedup_by(|next, last| {
            let weight = last.weight + next.weight;
            let room = [before, before + weight].map(|rank| 4. * rank * (1. - rank / total) / COMPRESSION);
            let is_same = last.is_point && next.is_point && last.mean == next.mean;
            let joins = is_same || weight <= room[0].min(room[1]);
            if joins {
                let share = next.weight / weight;
                let mean = if is_same { last.mean } else { last.mean * (1. - share) + next.mean * share };
                *last = Cluster { mean, weight, is_point: is_same };
            } else {
                before += last.weight;
            }
            joins
        });
        self.settled = self.clusters.len();
    }

    pub fn weight(&self) -> f64 {
        self.clusters.iter().map(|cluster| cluster.weight).sum()
    }

    pub fn heap_bytes(&self) -> usize {
        self.clusters.capacity() * size_of::<Cluster>()
    }

    /// The curve from ranks to values: level along a point, and straight from one cluster's middle to the next.
    fn curve(&self) -> Vec<(f64, f64)> {
        let mut clusters = self.clusters.clone();
        clusters.sort_unstable_by(|a, b| a.mean.total_cmp(&b.mean));
        let (mut curve, mut before) = (Vec::new(), 0.);
        for Cluster { mean, weight, is_point } in clusters {
            match is_point {
                true => curve.extend([(before, mean), (before + weight, mean)]),
                false => curve.push((before + weight / 2., mean)),
            }
            before += weight;
        }
        curve
    }

    /// Nothing if it has no values.
    pub fn values_at(&self, fractions: &[f64]) -> Vec<f64> {
        let (curve, total) = (self.curve(), self.weight());
        let value_at = |fraction: &f64| {
            let rank = fraction * total;
            let next = curve.partition_point(|(at, _)| *at <= rank);
            let (from, low) = *curve.get(next.saturating_sub(1))?;
            Some(match curve.get(next) {
                Some(&(to, high)) if next > 0 && high != low => {
                    let share = (rank - from) / (to - from);
                    low * (1. - share) + high * share
                }
                _ => low,
            })
        };
        fractions.iter().filter_map(value_at).collect()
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
    type Batch = (Float64Array, Float64Array, ArrayRef);

    const IS_SMALL: bool = false;

    fn read(arguments: &[ArrayRef], _: &Setup) -> Result<Self::Batch> {
        Ok((arguments[0].as_primitive().clone(), arguments[1].as_primitive().clone(), Arc::clone(&arguments[2])))
    }

    fn add(&mut self, (values, weights, fractions): &Self::Batch, row: usize) -> Result<()> {
        if values.is_null(row) || weights.is_null(row) || fractions.is_null(row) {
            return Ok(());
        }
        if self.fractions.is_empty() {
            let own = fractions.as_list_opt().map_or_else(|| fractions.slice(row, 1), |all: &ListArray| all.value(row));
            let check = |it: Option<f64>| checked_fraction(it.ok_or_else(|| invalid_value("a percentile is NULL"))?);
            self.fractions = own.as_primitive::<Float64Type>().iter().map(check).collect::<Result<_>>()?;
        }
        self.digest.insert(values.value(row), weights.value(row))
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
