//! Sums and products of whole buffers in 64 bits, where the operands are small enough for that.
//!
//! A check for overflow in each row, and any step of 128 bits, keeps a loop from using vector instructions. So this loop
//! lets results wrap, and only notes how large the operands are. If that cannot rule out an overflow, the results are
//! thrown away and the caller computes them exactly.

use arrow::buffer::{Buffer, MutableBuffer, ScalarBuffer};
use arrow::datatypes::ArrowNativeType;

use holdfast_interrupt::processor::Vectors;

/// The operands are judged after each step of so many rows, so that little is wasted if they are too large.
const STEP_ROWS: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub enum Operation {
    /// Each operand is first multiplied by its factor, which may be negative.
    Sum([i128; 2]),
    Product,
}

/// A signed integer. A number is one of them, or two for a decimal, with the lower first.
trait Word: ArrowNativeType + Into<i64> {
    const MAX: i64;
    fn truncated(value: i64) -> Self;
}

macro_rules! words {
    ($($word:ty),*) => {$(
        impl Word for $word {
            const MAX: i64 = <$word>::MAX as i64;

            #[inline(always)]
            fn truncated(value: i64) -> Self {
                value as Self
            }
        }
    )*};
}

words!(i8, i16, i32, i64);

impl Operation {
    /// The results for signed integers or decimals, if all are sure to fit both their type and 64 bits. A side with only
    /// one value is a constant.
    pub fn apply<T: ArrowNativeType>(self, sides: [&ScalarBuffer<T>; 2], vectors: Vectors) -> Option<ScalarBuffer<T>> {
        let buffers = sides.map(ScalarBuffer::inner);
        let results = match size_of::<T>() {
            _ if sides.iter().any(|side| side.is_empty()) => None,
            1 => self.apply_to_buffers::<i8, 1>(buffers, vectors),
            2 => self.apply_to_buffers::<i16, 1>(buffers, vectors),
            4 => self.apply_to_buffers::<i32, 1>(buffers, vectors),
            8 => self.apply_to_buffers::<i64, 1>(buffers, vectors),
            16 => self.apply_to_buffers::<i64, 2>(buffers, vectors),
            _ => None,
        };
        results.map(ScalarBuffer::from)
    }

    fn apply_to_buffers<W: Word, const WORDS: usize>(self, sides: [&Buffer; 2], vectors: Vectors) -> Option<Buffer> {
        let mut results = MutableBuffer::from_len_zeroed(sides[0].len().max(sides[1].len()));
        let sides = sides.map(|side| side.typed_data::<W>().as_chunks::<WORDS>().0);
        self.apply_to_numbers(sides, results.typed_data_mut().as_chunks_mut().0, vectors)?;
        Some(results.into())
    }

    fn apply_to_numbers<W: Word, const WORDS: usize>(
        self,
        sides: [&[[W; WORDS]]; 2],
        results: &mut [[W; WORDS]],
        vectors: Vectors,
    ) -> Option<()> {
        for (start, results) in (0..).step_by(STEP_ROWS).zip(results.chunks_mut(STEP_ROWS)) {
            let sides = sides.map(|side| if side.len() == 1 { side } else { &side[start..start + results.len()] });
            let largest = match self {
                Self::Sum([f, g]) => {
                    let (f, g) = (i64::try_from(f).ok()?, i64::try_from(g).ok()?);
                    let sum = move |a: i64, b: i64| a.wrapping_mul(f).wrapping_add(b.wrapping_mul(g));
                    let [a, b] = step(sides, results, vectors, sum);
                    a.checked_mul(f.unsigned_abs())?.checked_add(b.checked_mul(g.unsigned_abs())?)?
                }
                Self::Product => {
                    let [a, b] = step(sides, results, vectors, i64::wrapping_mul);
                    a.checked_mul(b)?
                }
            };
            if largest > W::MAX as u64 {
                return None;
            }
        }
        Some(())
    }
}

/// Fills `results`, and gives for each side a bound on its magnitudes, which is `u64::MAX` if one has over 64 bits.
fn step<W: Word, const WORDS: usize>(
    sides: [&[[W; WORDS]]; 2],
    results: &mut [[W; WORDS]],
    vectors: Vectors,
    operation: impl Fn(i64, i64) -> i64,
) -> [u64; 2] {
    let rows = results.len();
    vectors.run(
        #[inline(always)]
        move || match sides {
            [&[a], right] if right.len() == rows => fill(results, move |_| a, move |row| right[row], operation),
            [left, &[b]] if left.len() == rows => fill(results, move |row| left[row], move |_| b, operation),
            [left, right] => {
                let (left, right) = (&left[..rows], &right[..rows]);
                fill(results, move |row| left[row], move |row| right[row], operation)
            }
        },
    )
}

#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "the compiler vectorizes this form")]
fn fill<W: Word, const WORDS: usize>(
    results: &mut [[W; WORDS]],
    left: impl Fn(usize) -> [W; WORDS],
    right: impl Fn(usize) -> [W; WORDS],
    operation: impl Fn(i64, i64) -> i64,
) -> [u64; 2] {
    let (mut left_bits, mut right_bits) = (0, 0);
    for row in 0..results.len() {
        let (a, b) = (left(row), right(row));
        left_bits |= significant_bits(a);
        right_bits |= significant_bits(b);
        let result = operation(a[0].into(), b[0].into());
        results[row][WORDS - 1] = W::truncated(result >> 63);
        results[row][0] = W::truncated(result);
    }
    [left_bits.saturating_add(1), right_bits.saturating_add(1)]
}

/// The bits in which a number differs from its sign. All are set if it does not fit 64 bits.
#[inline(always)]
fn significant_bits<W: Word, const WORDS: usize>(number: [W; WORDS]) -> u64 {
    let (low, high): (i64, i64) = (number[0].into(), number[WORDS - 1].into());
    ((low ^ low >> 63) | -i64::from(WORDS > 1 && high != low >> 63)) as u64
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    /// Checks operands of every size, and gives how many of the tries had results.
    fn check<T: ArrowNativeType + Into<i128> + TryFrom<i128>>() -> usize {
        let powers = [0, 3, 4, 6, 7, 8, 14, 15, 16, 30, 31, 32, 56, 62, 63, 64, 100].map(|bits| 1_i128 << bits);
        let numbers = powers.iter().flat_map(|power| [power - 1, *power, -power, -power - 1]);
        let numbers = Vec::from_iter(numbers.filter_map(|number| T::try_from(number).ok()));
        let operations = [[1, 1], [1, -1], [1, -100], [1 << 64, 1]].map(Operation::Sum);
        let operations = operations.into_iter().chain([Operation::Product]);
        let (mut answered, mut shapes) =
            (0, [[1, 70], [70, 1], [1, 1], [70, 70], [STEP_ROWS + 1; 2]].into_iter().cycle());
        for (vectors, operation, a, b) in iproduct!(Vectors::available(), operations, &numbers, &numbers) {
            let column = |number, rows| {
                ScalarBuffer::from_iter(
                    (0..rows).map(|row| if row == rows / 2 { number } else { T::usize_as(row % 2) }),
                )
            };
            let [left_rows, right_rows] = shapes.next().unwrap();
            let (left, right) = (column(*a, left_rows), column(*b, right_rows));
            let Some(results) = operation.apply([&left, &right], vectors) else { continue };
            let exact = |row: usize| match (operation, left[row % left_rows].into(), right[row % right_rows].into()) {
                (Operation::Sum([f, g]), a, b) => a * f + b * g,
                (Operation::Product, a, b) => a * b,
            };
            let expected = (0..left_rows.max(right_rows)).map(exact);
            assert!(
                results.iter().map(|it| (*it).into()).eq(expected),
                "{operation:?} of {a:?} and {b:?}, {vectors:?}"
            );
            answered += 1;
        }
        answered
    }

    #[test]
    fn results_are_exact_or_refused_with_any_instructions() {
        let answered = [check::<i8>(), check::<i16>(), check::<i32>(), check::<i64>(), check::<i128>()];
        assert!(answered.iter().all(|tries| *tries > 100), "{answered:?}");
    }
}
