//! What an operator makes once for a dictionary, and when that pays.

use std::sync::{Arc, Weak};

use arrow::array::Array;

use crate::Coded;

/// Keeps something that was made of the dictionaries of some columns, for as long as their batches have the same ones.
pub struct PerDictionary<T> {
    /// They keep no values in memory, and yet no other array can get their addresses.
    dictionaries: Vec<Weak<dyn Array>>,
    /// Of all the batches that have had them.
    rows: usize,
    made: Option<T>,
}

impl<T> Default for PerDictionary<T> {
    fn default() -> Self {
        Self { dictionaries: Vec::new(), rows: 0, made: None }
    }
}

impl<T> PerDictionary<T> {
    /// The place of what is made for these columns, which share their codes. It is emptied when a dictionary changes.
    pub fn entry(&mut self, columns: &[Coded]) -> &mut Option<T> {
        let dictionaries = || columns.iter().map(|column| Arc::downgrade(column.values));
        let is_known = self.dictionaries.len() == columns.len()
            && dictionaries().zip(&self.dictionaries).all(|(own, known)| own.ptr_eq(known));
        if !is_known {
            *self = Self { dictionaries: dictionaries().collect(), rows: 0, made: None };
        }
        &mut self.made
    }

    /// The same, but only once the dictionaries have had more rows than they have values. Call it once for each batch.
    ///
    /// Nobody knows how many rows are to come. By this rule, working by values never costs more than twice what working
    /// by rows would have. A selection, whose values are a column of one batch, never qualifies unless it repeats rows.
    pub fn entry_if_it_pays(&mut self, columns: &[Coded]) -> Option<&mut Option<T>> {
        self.entry(columns);
        self.rows += columns[0].codes.len();
        (self.rows > columns[0].values.len()).then_some(&mut self.made)
    }

    pub fn made(&self) -> Option<&T> {
        self.made.as_ref()
    }
}
