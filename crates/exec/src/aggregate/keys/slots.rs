//! An array in front of a table of keys, for rows that each have a small number which decides their key.
//!
//! It only remembers what the table has answered. So it can be dropped at any time, and no number depends on it.

use datafusion::common::Result;

/// Each is a key's number plus one, or zero.
pub struct Slots(Vec<u32>);

/// What a row gets from an empty slot. No table has so many keys.
const UNKNOWN: u32 = u32::MAX;

/// Rare codes go on turning up long after the others, so rows without a new one are passed over this many at a time.
const CHUNK_ROWS: usize = 64;

/// A key's number in the width that its reader wants.
pub trait Number: Copy + PartialEq {
    fn of(number: u32) -> Self;
    fn narrow(self) -> u32;
}

impl Number for u32 {
    fn of(number: u32) -> Self {
        number
    }

    fn narrow(self) -> u32 {
        self
    }
}

impl Number for usize {
    fn of(number: u32) -> Self {
        number as usize
    }

    fn narrow(self) -> u32 {
        self as u32
    }
}

impl Slots {
    pub fn new(count: usize) -> Self {
        Self(vec![0; count])
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// The number of each row, given its slot. `number` is asked for those of the first rows of the empty slots, in order.
    pub fn numbers<N: Number>(
        &mut self,
        places: &[u32],
        number: impl FnOnce(Vec<u32>) -> Result<Vec<N>>,
    ) -> Result<Vec<N>> {
        let (slots, mut any_bits) = (&mut self.0[..], 0);
        let known = places.iter().map(|place| slots[*place as usize].wrapping_sub(1));
        let mut numbers = Vec::from_iter(known.map(|number| {
            any_bits |= number;
            N::of(number)
        }));
        if any_bits != UNKNOWN {
            return Ok(numbers);
        }
        // No branch asks whether a single row is new, since that is hard to predict.
        let (mut unknown, mut count) = (vec![0; places.len()], 0);
        for (start, chunk) in
            (0..).step_by(CHUNK_ROWS).zip(numbers.chunks(CHUNK_ROWS)).filter(|it| it.1.contains(&N::of(UNKNOWN)))
        {
            for (row, number) in (start..).zip(chunk) {
                unknown[count] = row;
                count += usize::from(*number == N::of(UNKNOWN));
            }
        }
        unknown.truncate(count);
        let (mut firsts, mut count) = (vec![0; count], 0);
        for row in &unknown {
            firsts[count] = *row;
            count += usize::from(std::mem::replace(&mut slots[places[*row as usize] as usize], 1) == 0);
        }
        firsts.truncate(count);
        for (row, number) in firsts.iter().zip(number(firsts.clone())?) {
            slots[places[*row as usize] as usize] = number.narrow() + 1;
        }
        unknown.iter().for_each(|row| numbers[*row as usize] = N::of(slots[places[*row as usize] as usize] - 1));
        Ok(numbers)
    }
}
