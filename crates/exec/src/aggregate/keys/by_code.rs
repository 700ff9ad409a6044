//! Numbers coded keys through an array with a slot for each code, so that only a code's first row is hashed.

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::buffer::ScalarBuffer;
use datafusion::arrow::datatypes::FieldRef;
use datafusion::common::Result;
use holdfast_columns::{Coded, PerDictionary, Selection, gather_plain};
use holdfast_protocol::Optimization;

use super::Keys;
use super::slots::{Number, Slots};
use super::sources::Sources;

/// The numbers of the codes of the current dictionaries. They outlive those, since they are given to values.
#[derive(Default)]
pub struct CodeNumbers(PerDictionary<Slots>);

impl CodeNumbers {
    /// The number of each row. `number` gives those of some plain rows, and sees only values that a row has, in the order
    /// of their first rows. `None` unless all columns share their codes, and their dictionaries have been worth an array.
    pub fn numbers<N: Number>(
        &mut self,
        columns: &[ArrayRef],
        number: impl FnOnce(&[ArrayRef]) -> Result<Vec<N>>,
    ) -> Result<Option<Vec<N>>> {
        let Some(columns) = Coded::together(columns) else { return Ok(None) };
        let Some(slots) = self.0.entry_if_it_pays(&columns).filter(|_| Optimization::DictionaryGroups.fires()) else {
            return Ok(None);
        };
        let Coded { codes, values } = columns[0];
        let number_firsts = |firsts: Vec<u32>| {
            let codes = ScalarBuffer::from_iter(firsts.iter().map(|row| codes[*row as usize]));
            number(&columns.iter().map(|column| gather_plain(column.values, &codes)).collect::<Result<Vec<_>, _>>()?)
        };
        slots.get_or_insert_with(|| Slots::new(values.len())).numbers(codes, number_firsts).map(Some)
    }

    pub fn bytes(&self) -> usize {
        self.0.made().map_or(0, Slots::bytes)
    }
}

/// Stands before any table of keys, for when all keys come from dictionaries or from the tables of joins.
pub struct ByCode {
    /// For keys that all share their codes, and for those that do not.
    codes: CodeNumbers,
    sources: Sources,
    keys: Box<dyn Keys>,
}

impl ByCode {
    pub fn new(keys: Box<dyn Keys>, fields: &[FieldRef]) -> Self {
        Self { codes: CodeNumbers::default(), sources: Sources::new(fields), keys }
    }
}

impl Keys for ByCode {
    fn intern(&mut self, columns: &[ArrayRef], rows: usize, groups: &mut Vec<usize>) -> Result<()> {
        let mut number = |firsts: &[ArrayRef]| {
            let mut groups = Vec::new();
            self.keys.intern(firsts, firsts[0].len(), &mut groups).map(|()| groups)
        };
        if let Some(numbers) = self.codes.numbers(columns, &mut number)? {
            *groups = numbers;
        } else if Optimization::CombinedCodes.is_enabled()
            && let Some((slots, places)) = self.sources.places(columns)?
        {
            Optimization::CombinedCodes.record(1);
            *groups = slots.numbers(&places, |firsts| {
                let mut firsts = Selection::new(firsts.into());
                number(&Vec::from_iter(columns.iter().map(|column| firsts.of(column))))
            })?;
        } else {
            self.keys.intern(columns, rows, groups)?;
        }
        Ok(())
    }

    fn len(&self) -> usize {
        self.keys.len()
    }

    fn bytes(&self) -> usize {
        self.keys.bytes() + self.codes.bytes() + self.sources.bytes()
    }

    fn finish(self: Box<Self>) -> Result<Vec<ArrayRef>> {
        self.keys.finish()
    }
}
