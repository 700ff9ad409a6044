//! Totals of many groups in 64 bits, for as long as a bound on all their terms rules out an overflow.
//!
//! A row then costs one addition without a check, and twice as many groups stay in the cache.

use arrow::buffer::NullBuffer;
use holdfast_interrupt::processor::Vectors;

use super::Terms;
use super::groups::update_states;
use super::subtotals::as_words;

/// No total reaches this, in either direction.
const LIMIT: u64 = 1 << 62;
/// To widen the totals costs a pass over them, so they must have room for this many rows for each group.
const LEAST_ROWS_PER_GROUP: u64 = 4;

#[derive(Default)]
pub struct NarrowTotals {
    /// Twice each total, and in the lowest bit whether it has had a term.
    totals: Vec<i64>,
    /// The sum of the bounds of all that has been added.
    used: u64,
}

impl NarrowTotals {
    /// The most that these terms can add to one of `groups` totals. `None` if such terms would need widening too often.
    pub fn bound(terms: &Terms, groups: usize) -> Option<u64> {
        let (rows, bits) = Vectors::widest().run(
            #[inline(always)]
            || {
                let mut bits = 0;
                match terms {
                    Terms::Narrow(terms) => {
                        for term in &terms[..] {
                            bits |= term ^ term >> 63;
                        }
                        (terms.len(), bits)
                    }
                    Terms::Wide(terms) => {
                        for [low, high] in as_words(terms) {
                            bits |= low ^ low >> 63 | -i64::from(*high != low >> 63);
                        }
                        (terms.len(), bits)
                    }
                }
            },
        );
        let largest = (bits as u64).checked_add(1)?;
        let wanted_room = largest.checked_mul(rows.max(groups) as u64 * LEAST_ROWS_PER_GROUP)?;
        (wanted_room < LIMIT).then(|| largest * rows as u64)
    }

    pub fn has_room_for(&self, bound: u64) -> bool {
        self.used + bound < LIMIT
    }

    /// There must be room for the terms' `bound`.
    pub fn add(&mut self, terms: &Terms, bound: u64, groups: &[usize], wanted: Option<&NullBuffer>, len: usize) {
        self.used += bound;
        self.totals.resize(len, 0);
        let add = |total: &mut i64, term: i64| *total = (*total + 2 * term) | 1;
        match terms {
            Terms::Narrow(terms) => update_states(&mut self.totals, groups, terms, wanted, add),
            Terms::Wide(terms) => update_states(&mut self.totals, groups, terms, wanted, |to, it| add(to, it as i64)),
        }
    }

    /// `None` for a group that has had no term.
    pub fn into_totals(self) -> impl ExactSizeIterator<Item = Option<i64>> {
        self.totals.into_iter().map(|total| (total & 1 == 1).then_some(total >> 1))
    }

    pub fn groups(&self) -> usize {
        self.totals.len()
    }

    pub fn bytes(&self) -> usize {
        self.totals.capacity() * size_of::<i64>()
    }

    pub fn shrink_to_fit(&mut self) {
        self.totals.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, AsArray, Decimal64Array, Decimal128Array};
    use arrow::datatypes::Decimal128Type;
    use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::super::{GroupTotals, Kind, TOTAL, Totaling};

    /// Terms of 49 bits fill the narrow totals every few batches, and the larger ones never enter them.
    #[test]
    fn totals_are_exact_whichever_width_each_batch_takes() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for widths in [&[10][..], &[49], &[1, 49, 62, 63, 64, 90]] {
            let mut totals = GroupTotals::new(Totaling { kind: Kind::Sum, result: TOTAL, is_wide: false });
            let mut expected: Vec<Option<i128>> = Vec::new();
            for batch in 0..200 {
                expected.resize(10 + 5 * batch, None);
                let (extreme, len) = (1_i128 << widths.choose(random).unwrap(), expected.len());
                let mut row = |_| match random.random_range(0..8) {
                    0 => (random.random_range(0..len), None),
                    1 => (random.random_range(0..len) / 2 * 2, Some(random.random_range(-extreme..extreme))),
                    2 => (1, Some(-extreme)),
                    _ => (0, Some(extreme - 1)),
                };
                let (groups, terms): (Vec<_>, Vec<_>) = (0..1000).map(&mut row).unzip();
                for (group, term) in groups.iter().zip(&terms).filter_map(|(group, term)| Some((*group, (*term)?))) {
                    *expected[group].get_or_insert(0) += term;
                }
                let terms: ArrayRef = match extreme <= 1 << 63 && random.random() {
                    true => Arc::new(Decimal64Array::from_iter(terms.iter().map(|term| Some((*term)? as i64)))),
                    false => Arc::new(Decimal128Array::from(terms)),
                };
                totals.update_batch(&[terms], &groups, None, len).unwrap();
            }
            let totals = totals.evaluate(EmitTo::All).unwrap();
            assert_eq!(Vec::from_iter(totals.as_primitive::<Decimal128Type>()), expected);
        }
    }
}
