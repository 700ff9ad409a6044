//! Groups by one whole number with an array that has a slot for every value, while the values lie close together.
//!
//! Ids mostly do, and those of a sorted file then walk through the array from front to back.

use datafusion::arrow::array::{ArrayRef, UInt32Array};
use datafusion::arrow::compute::{concat, take};
use datafusion::common::Result;
use holdfast_columns::plain;
use holdfast_protocol::Optimization;

use super::Keys;
use crate::integers::Integers;

/// The array may have this many slots for each group, and this many more for each row of a batch.
const SLOTS_PER_GROUP: u64 = 16;
const SLOTS_PER_ROW: u64 = 256;

/// Far below what 32 bits can number.
const MAX_SLOTS: u64 = 1 << 28;

pub struct Dense {
    /// The key of the first slot.
    least: i64,
    /// A group's number plus one, or zero.
    slots: Vec<u32>,
    groups: usize,
    /// The keys of the groups that each batch added.
    firsts: Vec<ArrayRef>,
    /// Takes over for good at the first key that is NULL or too far from the others.
    sparse: Box<dyn Keys>,
    is_sparse: bool,
}

impl Dense {
    pub fn new(sparse: Box<dyn Keys>) -> Self {
        Self { least: 0, slots: Vec::new(), groups: 0, firsts: Vec::new(), sparse, is_sparse: false }
    }

    /// Whether there now is a slot for each of the keys.
    fn make_room(&mut self, (least, greatest): (i64, i64), rows: usize) -> bool {
        let (mut start, mut end) = (i128::from(least), i128::from(greatest) + 1);
        let (old_start, old_length) = (i128::from(self.least), self.slots.len() as i128);
        if old_length > 0 {
            // By at least half each time, so that keys that drift do not have it copied again and again.
            start = if start < old_start { start.min(old_start - old_length / 2) } else { old_start };
            end = if end > old_start + old_length {
                end.max(old_start + old_length * 3 / 2)
            } else {
                old_start + old_length
            };
        }
        if end - start == old_length {
            return true;
        }
        let allowed = (self.groups as u64 * SLOTS_PER_GROUP + rows as u64 * SLOTS_PER_ROW).min(MAX_SLOTS);
        let (Ok(least), true) = (i64::try_from(start), end - start <= allowed.into()) else { return false };
        let mut slots = vec![0; (end - start) as usize];
        if old_length > 0 {
            slots[(old_start - start) as usize..][..self.slots.len()].copy_from_slice(&self.slots);
        }
        (self.least, self.slots) = (least, slots);
        Optimization::DenseGroups.record((old_length == 0).into());
        true
    }

    /// The keys go over in the order of their groups, and so keep their numbers.
    fn become_sparse(&mut self, groups: &mut Vec<usize>) -> Result<()> {
        (self.is_sparse, self.slots) = (true, Vec::new());
        let firsts = std::mem::take(&mut self.firsts);
        firsts.into_iter().try_for_each(|keys| self.sparse.intern(std::slice::from_ref(&keys), keys.len(), groups))
    }
}

impl Keys for Dense {
    fn intern(&mut self, columns: &[ArrayRef], rows: usize, groups: &mut Vec<usize>) -> Result<()> {
        let columns = &[plain(&columns[0])?];
        let keys = Integers::of(&columns[0]).filter(|_| !self.is_sparse && columns[0].null_count() == 0);
        let Some(keys) = keys.filter(|keys| keys.bounds().is_none_or(|bounds| self.make_room(bounds, rows))) else {
            self.become_sparse(groups)?;
            return self.sparse.intern(columns, rows, groups);
        };
        groups.resize(rows, 0);
        // Without a branch, since whether a key is new is hard to predict.
        let (slots, least, known) = (&mut self.slots[..], self.least, self.groups as u32);
        let (mut firsts, mut count, mut row) = (vec![0; rows], known, 0);
        keys.for_each(|key| {
            let slot = &mut slots[key.wrapping_sub(least) as usize];
            firsts[(count - known) as usize] = row as u32;
            let is_new = u32::from(*slot == 0);
            count += is_new;
            *slot |= count * is_new;
            groups[row] = *slot as usize - 1;
            row += 1;
        });
        firsts.truncate((count - known) as usize);
        self.groups = count as usize;
        if !firsts.is_empty() {
            self.firsts.push(take(&columns[0], &UInt32Array::from(firsts), None)?);
        }
        Ok(())
    }

    fn len(&self) -> usize {
        if self.is_sparse { self.sparse.len() } else { self.groups }
    }

    fn bytes(&self) -> usize {
        self.sparse.bytes()
            + size_of_val(&self.slots[..])
            + if self.is_sparse { 0 } else { self.groups * size_of::<i64>() }
    }

    fn finish(self: Box<Self>) -> Result<Vec<ArrayRef>> {
        if self.is_sparse {
            return self.sparse.finish();
        }
        Ok(vec![concat(&self.firsts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?])
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::Int64Array;
    use datafusion::arrow::datatypes::{DataType, Field};
    use itertools::Itertools;

    use super::*;
    use crate::aggregate::keys;

    #[test]
    fn groups_keep_their_numbers_as_the_array_grows_either_way_and_is_given_up() {
        for (base, stranger) in
            [(0, None), (0, Some(i64::MAX)), (i64::MIN + 40, Some(0)), (i64::MAX - 90, Some(i64::MIN))]
        {
            let near = |offsets: &[i64]| offsets.iter().map(|offset| Some(base + offset)).collect::<Vec<_>>();
            let batches =
                [near(&[5, 5, 9]), near(&[90, 5]), near(&[-30, 9, 90]), near(&[-40]), vec![stranger], near(&[9, 7])];
            for count in 1..=batches.len() {
                let mut table = keys::new(&[Arc::new(Field::new("", DataType::Int64, true))]).unwrap();
                let (all, mut groups) = (batches[..count].concat().into_iter().unique().collect_vec(), Vec::new());
                for batch in &batches[..count] {
                    table.intern(&[Arc::new(Int64Array::from(batch.clone()))], batch.len(), &mut groups).unwrap();
                    assert_eq!(&groups.iter().map(|group| all[*group]).collect_vec(), batch);
                }
                assert_eq!(table.finish().unwrap(), [Arc::new(Int64Array::from(all)) as ArrayRef]);
            }
        }
    }
}
