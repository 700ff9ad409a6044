//! Finds a row's slot in an array from the codes of several dictionaries, as those of the tables of a star join are.
//!
//! A *source* is the keys that share their codes. Its distinct combinations are numbered once, and a row's numbers are the
//! digits of its slot. So a row costs one lookup for each source, however many and however wide its keys are.

use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::FieldRef;
use datafusion::common::Result;
use holdfast_columns::{Coded, PerDictionary};
use holdfast_interrupt::processor::Vectors;

use super::digits::MOST_SLOTS;
use super::slots::Slots;
use crate::batches::BATCH_ROWS;

/// The array is cleared whenever a dictionary changes, so it may have only so many slots for each row since then.
const SLOTS_PER_ROW: usize = 8;
/// A source with more combinations leaves the others too few slots. A larger dictionary would keep the task from yielding.
const MOST_COMBINATIONS: usize = 1 << 17;
const MOST_VALUES: usize = 1 << 21;

struct Source {
    /// Which of the keys it has.
    keys: Vec<usize>,
    numbers: PerDictionary<Combinations>,
}

struct Combinations {
    /// For each code.
    numbers: Vec<u32>,
    count: usize,
}

pub struct Sources {
    fields: Vec<FieldRef>,
    sources: Vec<Source>,
    slots: Option<Slots>,
    /// Since a dictionary last changed.
    rows: usize,
    /// Later dictionaries would be much the same, so that is for good.
    is_too_wide: bool,
}

impl Sources {
    pub fn new(fields: &[FieldRef]) -> Self {
        Self { fields: fields.to_vec(), sources: Vec::new(), slots: None, rows: 0, is_too_wide: false }
    }

    pub fn bytes(&self) -> usize {
        let numbers = self.sources.iter().filter_map(|source| source.numbers.made());
        numbers.map(|it| size_of_val(&it.numbers[..])).sum::<usize>() + self.slots.as_ref().map_or(0, Slots::bytes)
    }

    /// The array, and the slot of each row in it. `None` unless all columns are coded, from several sources, and that pays.
    pub fn places(&mut self, columns: &[ArrayRef]) -> Result<Option<(&mut Slots, Vec<u32>)>> {
        let all = columns.iter().map(Coded::of).collect::<Option<Vec<_>>>().filter(|_| !self.is_too_wide);
        let Some(all) = all.filter(|all| self.arrange(all) > 1) else { return Ok(None) };
        self.rows += all[0].codes.len();
        let mut count = Some(1_usize);
        for Source { keys, numbers } in &mut self.sources {
            let own = Vec::from_iter(keys.iter().map(|key| all[*key]));
            if numbers.entry(&own).is_none() {
                (self.slots, self.rows) = (None, all[0].codes.len());
            }
            let made = numbers.entry_if_it_pays(&own).filter(|_| !self.is_too_wide);
            let made = match made {
                Some(empty @ None) => {
                    *empty =
                        Combinations::of(&own, &Vec::from_iter(keys.iter().map(|it| Arc::clone(&self.fields[*it]))))?;
                    self.is_too_wide = empty.is_none();
                    empty.as_ref()
                }
                made => made.and_then(|made| made.as_ref()),
            };
            count = count.zip(made).map(|(count, made)| count.saturating_mul(made.count));
        }
        self.is_too_wide |= count.is_some_and(|count| count as u64 > MOST_SLOTS);
        if self.is_too_wide {
            (self.sources, self.slots) = (Vec::new(), None);
            return Ok(None);
        }
        let Some(count) = count.filter(|count| *count <= self.rows * SLOTS_PER_ROW) else { return Ok(None) };
        let mut places = Vec::new();
        for Source { keys, numbers } in &self.sources {
            numbers.made().expect("all have been counted").append(all[keys[0]].codes, &mut places);
        }
        Ok(Some((self.slots.get_or_insert_with(|| Slots::new(count)), places)))
    }

    /// Sorts the columns into sources, and gives how many there are.
    fn arrange(&mut self, columns: &[Coded]) -> usize {
        let mut sources: Vec<Vec<usize>> = Vec::new();
        for (key, column) in columns.iter().enumerate() {
            match sources.iter_mut().find(|keys| columns[keys[0]].shares_codes_with(column)) {
                Some(keys) => keys.push(key),
                None => sources.push(vec![key]),
            }
        }
        if !self.sources.iter().map(|source| &source.keys).eq(&sources) {
            self.sources = sources.into_iter().map(|keys| Source { keys, numbers: PerDictionary::default() }).collect();
            self.slots = None;
        }
        self.sources.len()
    }
}

impl Combinations {
    /// `None` if there are too many.
    fn of(columns: &[Coded], fields: &[FieldRef]) -> Result<Option<Self>> {
        let values = columns[0].values.len();
        if values > MOST_VALUES {
            return Ok(None);
        }
        let (mut table, mut numbers, mut groups) =
            (super::by_values(fields, Vectors::widest())?, Vec::new(), Vec::new());
        for start in (0..values).step_by(BATCH_ROWS) {
            holdfast_interrupt::check();
            let rows = BATCH_ROWS.min(values - start);
            table.intern(&Vec::from_iter(columns.iter().map(|it| it.values.slice(start, rows))), rows, &mut groups)?;
            if table.len() > MOST_COMBINATIONS {
                return Ok(None);
            }
            numbers.extend(groups.iter().map(|group| *group as u32));
        }
        Ok(Some(Self { numbers, count: table.len() }))
    }

    /// Makes this the last digit of each place, or the first if there are no places yet.
    fn append(&self, codes: &[u32], places: &mut Vec<u32>) {
        let (numbers, base) = (&self.numbers[..], self.count as u32);
        if places.is_empty() {
            return places.extend(codes.iter().map(|code| numbers[*code as usize]));
        }
        places.iter_mut().zip(codes).for_each(|(place, code)| *place = *place * base + numbers[*code as usize]);
    }
}
