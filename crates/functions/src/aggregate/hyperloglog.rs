//! `approx_distinct`: HyperLogLog, with Ertl's estimator, which needs no table of corrections.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int64Array};
use datafusion::common::Result;
use serde::{Deserialize, Serialize};

use super::function::{Aggregate, Repeatable, Setup};
use super::hash::hashes;
use super::state::State;
use crate::Type;
use crate::error::invalid_value;

/// A standard error of 1.6%, where Trino promises 2.3%.
const DEFAULT_BITS: u8 = 12;
/// The standard errors that Trino takes.
const ERRORS: std::ops::RangeInclusive<f64> = 0.0040625..=0.26;

pub fn functions() -> Vec<Aggregate> {
    let counts = |sketches: &[HyperLogLog], _: &Setup| -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from_iter_values(sketches.iter().map(HyperLogLog::estimate))))
    };
    vec![Aggregate::new("approx_distinct", |_| Type::Bigint, counts).repeatable(Repeatable::Always).or_zero()]
}

/// It depends only on the set of values, not on their order or on how they were split.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HyperLogLog {
    /// Of a register's number. Zero while there is no value.
    bits: u8,
    /// In order. While they take less room than the registers would, the count is exact.
    hashes: Vec<u64>,
    /// For each, the most leading zeros in any of its hashes, plus one.
    #[serde(with = "serde_bytes")]
    registers: Vec<u8>,
}

impl HyperLogLog {
    fn insert(&mut self, hash: u64) {
        if !self.registers.is_empty() {
            let rank = (hash << self.bits | 1 << (self.bits - 1)).leading_zeros() as u8 + 1;
            let register = &mut self.registers[(hash >> (64 - self.bits)) as usize];
            *register = rank.max(*register);
        } else if let Err(place) = self.hashes.binary_search(&hash) {
            self.hashes.insert(place, hash);
            if size_of_val(&self.hashes[..]) > 1 << self.bits {
                self.make_registers();
            }
        }
    }

    fn make_registers(&mut self) {
        self.registers.resize(1 << self.bits, 0);
        std::mem::take(&mut self.hashes).into_iter().for_each(|hash| self.insert(hash));
    }

    pub fn estimate(&self) -> i64 {
        if self.registers.is_empty() {
            return self.hashes.len() as i64;
        }
        let count = self.registers.len() as f64;
        let empty = self.registers.iter().filter(|rank| **rank == 0).count() as f64;
        let used: f64 = self.registers.iter().filter(|rank| **rank > 0).map(|rank| (-f64::from(*rank)).exp2()).sum();
        // What the empty registers stand for. The series ends long before 64 terms.
        let share = empty / count;
        let series = (1..64).map(|k| share.powf(f64::from(k).exp2()) * f64::from(k - 1).exp2()).sum::<f64>();
        (count * count / (2. * std::f64::consts::LN_2) / (count * (share + series) + used)).round() as i64
    }
}

fn bits_for(error: f64) -> Result<u8> {
    if !ERRORS.contains(&error) {
        let (least, most) = ERRORS.into_inner();
        return Err(invalid_value(format!("the standard error must be from {least} to {most}, not {error}")));
    }
    Ok(((1.04 / error).powi(2).log2().ceil() as u8).max(DEFAULT_BITS))
}

impl State for HyperLogLog {
    type Batch = (Vec<Option<u64>>, Option<Float64Array>);

    const IS_SMALL: bool = false;

    fn read(arguments: &[ArrayRef], _: &Setup) -> Result<Self::Batch> {
        Ok((hashes(&arguments[0])?, arguments.get(1).map(|errors| errors.as_primitive().clone())))
    }

    fn add(&mut self, (hashes, errors): &Self::Batch, row: usize) -> Result<()> {
        let is_given = errors.as_ref().is_none_or(|errors| errors.is_valid(row));
        let Some(hash) = hashes[row].filter(|_| is_given) else { return Ok(()) };
        if self.bits == 0 {
            self.bits = errors.as_ref().map_or(Ok(DEFAULT_BITS), |errors| bits_for(errors.value(row)))?;
        }
        self.insert(hash);
        Ok(())
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        if self.bits != 0 && later.bits != 0 && self.bits != later.bits {
            return Err(invalid_value("the standard error must be the same for all rows"));
        }
        self.bits = self.bits.max(later.bits);
        if !later.registers.is_empty() {
            self.make_registers();
            self.registers.iter_mut().zip(&later.registers).for_each(|(own, other)| *own = *other.max(own));
        }
        later.hashes.iter().for_each(|hash| self.insert(*hash));
        Ok(())
    }

    fn heap_bytes(&self) -> usize {
        self.hashes.capacity() * size_of::<u64>() + self.registers.capacity()
    }
}
