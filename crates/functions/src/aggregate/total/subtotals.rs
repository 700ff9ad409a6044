//! The sums of one batch in 64 bits, for a few groups.
//!
//! With few groups, a row would mostly wait for the row before it to be added to the same total. Summing a batch by
//! itself avoids that wait, and the carries of wider totals.

use std::ops::Range;

use arrow::buffer::{NullBuffer, ScalarBuffer};

use holdfast_interrupt::processor::Vectors;

pub const FEW_GROUPS: usize = 64;
/// Terms may have this many bits with their sign, and the other bits of a sum bound the number of rows.
const TERM_BITS: u32 = 48;
const SUITABLE_ROWS: Range<usize> = 256..1 << (63 - TERM_BITS);

pub type Subtotals = [i64; FEW_GROUPS];

/// A signed number as words of 64 bits, with the lowest first. Unlike an `i128`, these fit vector instructions.
pub trait Term: Copy {
    /// Its lowest word, and a word that is zero if the number has at most `TERM_BITS` bits.
    fn narrowed(self) -> (i64, i64);
}

impl Term for i64 {
    #[inline(always)]
    fn narrowed(self) -> (i64, i64) {
        (self, self.wrapping_add(1 << (TERM_BITS - 1)) & !0 << TERM_BITS)
    }
}

macro_rules! short_terms {
    ($($short:ty),*) => {$(
        impl Term for $short {
            #[inline(always)]
            fn narrowed(self) -> (i64, i64) {
                (self.into(), 0)
            }
        }
    )*};
}

short_terms!(i16, i32);

impl Term for [i64; 2] {
    #[inline(always)]
    fn narrowed(self) -> (i64, i64) {
        (self[0], self[0].narrowed().1 | self[1] ^ self[0] >> 63)
    }
}

/// Stands for a row when rows are counted.
#[derive(Clone, Copy)]
struct One;

impl Term for One {
    #[inline(always)]
    fn narrowed(self) -> (i64, i64) {
        (1, 0)
    }
}

pub fn as_words(terms: &ScalarBuffer<i128>) -> &[[i64; 2]] {
    const { assert!(cfg!(target_endian = "little")) };
    terms.inner().typed_data().as_chunks().0
}

/// The sum of the `wanted` rows for each of `len` groups. `None` if groups are too many, terms too large, or rows too few to
/// gain anything.
pub fn sums(groups: &[usize], terms: &[impl Term], wanted: Option<&NullBuffer>, len: usize) -> Option<Subtotals> {
    /// So many rows cost as much here as one that is picked out by its bit.
    const ROWS_PER_WANTED: usize = 8;
    let vectors = Vectors::widest();
    let Some(wanted) = wanted else { return sums_with(vectors, groups, terms, len) };
    (len <= FEW_GROUPS && (wanted.len() - wanted.null_count()) * ROWS_PER_WANTED >= wanted.len()).then_some(())?;
    sums_with(vectors, groups, &masked(vectors, terms, wanted)?, len)
}

/// The terms, with zero for those that are not wanted. `None` if a wanted one is too large.
fn masked(vectors: Vectors, terms: &[impl Term], wanted: &NullBuffer) -> Option<Vec<i64>> {
    let mut all = vec![0; terms.len()];
    let excess = vectors.run(
        #[inline(always)]
        || {
            let mut excess = 0;
            for ((all, terms), bits) in
                all.chunks_mut(64).zip(terms.chunks(64)).zip(wanted.inner().bit_chunks().iter_padded())
            {
                for (row, (own, term)) in all.iter_mut().zip(terms).enumerate() {
                    let ((term, own_excess), mask) = (term.narrowed(), -((bits >> row & 1) as i64));
                    *own = term & mask;
                    excess |= own_excess & mask;
                }
            }
            excess
        },
    );
    (excess == 0).then_some(all)
}

/// The sum of all terms, on the same conditions.
pub fn sum(terms: &[impl Term]) -> Option<i64> {
    SUITABLE_ROWS.contains(&terms.len()).then_some(())?;
    Vectors::widest().run(
        #[inline(always)]
        || {
            let (mut sum, mut excess) = (0_i64, 0);
            for term in terms {
                let (term, own_excess) = term.narrowed();
                (sum, excess) = (sum.wrapping_add(term), excess | own_excess);
            }
            (excess == 0).then_some(sum)
        },
    )
}

/// The number of rows of each group, on the same conditions.
pub fn counts(groups: &[usize], wanted: Option<&NullBuffer>, len: usize) -> Option<Subtotals> {
    if len == 1 {
        let rows = groups.len() - wanted.map_or(0, NullBuffer::null_count);
        return Some(std::array::from_fn(|group| if group == 0 { rows as i64 } else { 0 }));
    }
    sums(groups, &vec![One; groups.len()], wanted, len)
}

fn sums_with(vectors: Vectors, groups: &[usize], terms: &[impl Term], len: usize) -> Option<Subtotals> {
    if len > FEW_GROUPS || !SUITABLE_ROWS.contains(&groups.len()) {
        return None;
    }
    let (sums, excess) = match (len, vectors.lanes()) {
        (1, _) => return sum(terms).map(|sum| std::array::from_fn(|group| if group == 0 { sum } else { 0 })),
        (..=4, 4..) => by_comparing::<4>(vectors, groups, terms),
        (..=8, 8..) => by_comparing::<8>(vectors, groups, terms),
        _ => by_indexing(groups, terms),
    };
    (excess == 0).then_some(sums)
}

/// Offers each term to every group, so that all sums stay in vector registers.
fn by_comparing<const GROUPS: usize>(vectors: Vectors, groups: &[usize], terms: &[impl Term]) -> (Subtotals, i64) {
    let (sums, excess) = vectors.run(
        #[inline(always)]
        || {
            let (mut sums, mut excess) = ([0_i64; GROUPS], 0);
            for (own, term) in groups.iter().zip(terms) {
                let (term, own_excess) = term.narrowed();
                excess |= own_excess;
                for (group, sum) in sums.iter_mut().enumerate() {
                    *sum = sum.wrapping_add(if *own == group { term } else { 0 });
                }
            }
            (sums, excess)
        },
    );
    (std::array::from_fn(|group| sums.get(group).copied().unwrap_or(0)), excess)
}

/// Adds neighbouring rows to different copies of the sums, so that they do not wait for each other.
fn by_indexing<T: Term>(groups: &[usize], terms: &[T]) -> (Subtotals, i64) {
    const COPIES: usize = 4;
    let (mut copies, mut excess) = ([[0_i64; FEW_GROUPS]; COPIES], 0);
    let mut add = |copy: usize, group: usize, term: T| {
        let (term, own_excess) = term.narrowed();
        excess |= own_excess;
        let sum = &mut copies[copy][group % FEW_GROUPS];
        *sum = sum.wrapping_add(term);
    };
    let ((groups, last_groups), (terms, last_terms)) = (groups.as_chunks::<COPIES>(), terms.as_chunks::<COPIES>());
    for (groups, terms) in groups.iter().zip(terms) {
        (0..COPIES).for_each(|copy| add(copy, groups[copy], terms[copy]));
    }
    last_groups.iter().zip(last_terms).for_each(|(group, term)| add(0, *group, *term));
    (std::array::from_fn(|group| copies.iter().fold(0_i64, |sum, copy| sum.wrapping_add(copy[group]))), excess)
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    #[test]
    fn sums_are_exact_or_refused_with_any_instructions() {
        let limit = 1_i128 << (TERM_BITS - 1);
        let extremes = [0, limit - 1, limit, -limit, -limit - 1, i64::MAX.into(), 1 << 64, -(1 << 64), -(1 << 100)];
        for (vectors, len, extreme) in iproduct!(Vectors::available(), [1, 4, 5, 8, 9, FEW_GROUPS], extremes) {
            let groups = Vec::from_iter((0..1003).map(|row| row * row / 3 % len));
            let terms = ScalarBuffer::from_iter((0..1003).map(|row| if row % 5 == 2 { extreme } else { row - 500 }));
            let own = |group| groups.iter().zip(&terms).filter(move |row| *row.0 == group).map(|row| *row.1 as i64);
            let expected = (-limit..limit).contains(&extreme).then(|| std::array::from_fn(|group| own(group).sum()));
            assert_eq!(sums_with(vectors, &groups, as_words(&terms), len), expected, "{vectors:?}");
            if let Ok(narrow) = terms.iter().map(|term| i64::try_from(*term)).collect::<Result<Vec<_>, _>>() {
                assert_eq!(sums_with(vectors, &groups, &narrow, len), expected, "{vectors:?}");
            }
            assert_eq!(sum(as_words(&terms)), expected.map(|sums| sums.iter().sum()));
            assert_eq!(counts(&groups, None, len), Some(std::array::from_fn(|group| own(group).count() as i64)));
            // No extreme term is wanted, so none is in the way.
            let wanted = NullBuffer::from_iter((0..1004).map(|row| row % 5 != 3)).slice(1, 1003);
            let rows = |group| wanted.valid_indices().filter(|row| groups[*row] == group).collect::<Vec<_>>();
            let expected = std::array::from_fn(|group| rows(group).iter().map(|row| terms[*row] as i64).sum());
            assert_eq!(sums(&groups, as_words(&terms), Some(&wanted), len), Some(expected));
            assert_eq!(
                counts(&groups, Some(&wanted), len),
                Some(std::array::from_fn(|group| rows(group).len() as i64))
            );
        }
    }
}
