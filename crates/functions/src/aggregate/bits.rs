//! Aggregates whose state is one word: the bitwise ones, and `checksum`.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, Int64Array};
use datafusion::common::Result;
use serde::{Deserialize, Serialize};

use super::function::{Aggregate, Repeatable, Setup};
use super::hash::{PRIMES, hashes};
use super::state::State;
use crate::Type;

const AND: u8 = 0;
const OR: u8 = 1;
const XOR: u8 = 2;

pub fn functions() -> Vec<Aggregate> {
    let functions = [
        Aggregate::new("bitwise_and_agg", |_| Type::Bigint, Bits::<AND>::finish),
        Aggregate::new("bitwise_or_agg", |_| Type::Bigint, Bits::<OR>::finish),
        Aggregate::new("bitwise_xor_agg", |_| Type::Bigint, Bits::<XOR>::finish),
        Aggregate::new("checksum", |_| Type::Varbinary, Checksum::finish),
    ];
    functions.map(|function| function.repeatable(Repeatable::Always)).into()
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Bits<const OPERATION: u8>(Option<i64>);

impl<const OPERATION: u8> Bits<OPERATION> {
    fn finish(states: &[Self], _: &Setup) -> Result<ArrayRef> {
        Ok(Arc::new(states.iter().map(|bits| bits.0).collect::<Int64Array>()))
    }
}

impl<const OPERATION: u8> State for Bits<OPERATION> {
    type Batch = Int64Array;

    const IS_SMALL: bool = true;

    fn read(arguments: &[ArrayRef], _: &Setup) -> Result<Int64Array> {
        Ok(arguments[0].as_primitive().clone())
    }

    fn add(&mut self, values: &Int64Array, row: usize) -> Result<()> {
        self.merge(&Self(values.is_valid(row).then(|| values.value(row))))
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        self.0 = match (self.0, later.0, OPERATION) {
            (Some(a), Some(b), AND) => Some(a & b),
            (Some(a), Some(b), OR) => Some(a | b),
            (Some(a), Some(b), _) => Some(a ^ b),
            (a, b, _) => a.or(b),
        };
        Ok(())
    }
}

/// The total of the values' hashes, in which a NULL counts as one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Checksum(Option<u64>);

impl Checksum {
    fn finish(states: &[Self], _: &Setup) -> Result<ArrayRef> {
        let bytes = states.iter().map(|total| Some(total.0?.wrapping_mul(PRIMES[0]).to_le_bytes()));
        Ok(Arc::new(bytes.collect::<BinaryViewArray>()))
    }
}

impl State for Checksum {
    type Batch = Vec<Option<u64>>;

    const IS_SMALL: bool = true;

    fn read(arguments: &[ArrayRef], _: &Setup) -> Result<Self::Batch> {
        hashes(&arguments[0])
    }

    fn add(&mut self, hashes: &Self::Batch, row: usize) -> Result<()> {
        self.merge(&Self(hashes[row].or(Some(1))))
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        if let Some(term) = later.0 {
            self.0 = Some(self.0.unwrap_or(0).wrapping_add(term));
        }
        Ok(())
    }
}
