//! `numeric_histogram`: Ben-Haim and Tom-Tov's streaming histogram, which joins neighbours until few enough are left.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int64Array};
use datafusion::common::Result;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::function::{Aggregate, Setup};
use super::state::State;
use super::values::maps;
use crate::Type;
use crate::error::invalid_value;

/// How many values may wait to be put into buckets.
const BUFFER: usize = 100;

/// It takes the number of buckets, a double and its weight.
pub fn functions() -> Vec<Aggregate> {
    vec![Aggregate::new("numeric_histogram", |_| Type::map(Type::Double, Type::Double), Buckets::finish)]
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Buckets {
    most: usize,
    /// Each is a mean and a weight.
    buckets: Vec<(f64, f64)>,
}

impl Buckets {
    fn finish(states: &[Self], setup: &Setup) -> Result<ArrayRef> {
        let all = states.iter().map(|state| joined(state.buckets.clone(), state.most)).collect_vec();
        let (means, weights): (Vec<f64>, Vec<f64>) = all.iter().flatten().copied().unzip();
        let entries = [means, weights].map(|values| Arc::new(Float64Array::from(values)) as ArrayRef);
        maps(&setup.result, all.iter().map(Vec::len), entries)
    }

    fn extend(&mut self, buckets: &[(f64, f64)]) {
        self.buckets.extend_from_slice(buckets);
        if self.buckets.len() > self.most.saturating_add(BUFFER.max(self.most / 4)) {
            self.buckets = joined(std::mem::take(&mut self.buckets), self.most);
        }
    }
}

/// Always joins the two that add least to the squared error (Ward's criterion).
fn joined(mut buckets: Vec<(f64, f64)>, most: usize) -> Vec<(f64, f64)> {
    buckets.sort_by(|a, b| a.0.total_cmp(&b.0));
    let same =
        |a: (f64, f64), b: (f64, f64)| if a.0.total_cmp(&b.0).is_eq() { Ok((a.0, a.1 + b.1)) } else { Err((a, b)) };
    let mut buckets = buckets.into_iter().coalesce(same).map(Some).collect_vec();
    // The bits of a magnitude sort as it does.
    let cost = |buckets: &[Option<(f64, f64)>], left: usize, right: usize| {
        let ((a, a_weight), (b, b_weight)) = (buckets[left]?, (*buckets.get(right)?)?);
        Some(Reverse((((a - b).powi(2) * a_weight * b_weight / (a_weight + b_weight)).abs().to_bits(), left, right)))
    };
    let (mut count, mut neighbours) =
        (buckets.len(), (0..=buckets.len()).map(|at| (at.checked_sub(1), at + 1)).collect_vec());
    let mut pairs: BinaryHeap<_> = (0..count).filter_map(|left| cost(&buckets, left, left + 1)).collect();
    while let Some(pair @ Reverse((_, left, right))) = pairs.pop().filter(|_| count > most) {
        let Some(((a, a_weight), (b, b_weight))) = buckets[left].zip(buckets[right]) else { continue };
        if cost(&buckets, left, right) != Some(pair) {
            continue;
        }
        buckets[left] = Some(((a * a_weight + b * b_weight) / (a_weight + b_weight), a_weight + b_weight));
        (buckets[right], count) = (None, count - 1);
        let (before, after) = (neighbours[left].0, neighbours[right].1);
        (neighbours[left].1, neighbours[after].0) = (after, Some(left));
        pairs.extend(
            before.and_then(|before| cost(&buckets, before, left)).into_iter().chain(cost(&buckets, left, after)),
        );
    }
    buckets.into_iter().flatten().collect()
}

impl State for Buckets {
    type Batch = (Int64Array, Float64Array, Float64Array);

    const IS_SMALL: bool = false;

    fn read(arguments: &[ArrayRef], _: &Setup) -> Result<Self::Batch> {
        let values = crate::ops::key_array(&arguments[1], &Type::Double)?;
        Ok((arguments[0].as_primitive().clone(), values.as_primitive().clone(), arguments[2].as_primitive().clone()))
    }

    fn add(&mut self, (most, values, weights): &Self::Batch, row: usize) -> Result<()> {
        if most.is_valid(row) && values.is_valid(row) && weights.is_valid(row) {
            let most @ 2.. = most.value(row) else {
                return Err(invalid_value("a histogram needs at least two buckets"));
            };
            self.most = most as usize;
            self.extend(&[(values.value(row), weights.value(row))]);
        }
        Ok(())
    }

    fn merge(&mut self, later: &Self) -> Result<()> {
        self.most = self.most.max(later.most);
        self.extend(&later.buckets);
        Ok(())
    }

    fn heap_bytes(&self) -> usize {
        self.buckets.capacity() * size_of::<(f64, f64)>()
    }
}
