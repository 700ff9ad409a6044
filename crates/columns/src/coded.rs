//! Columns that have a code for each row, which is a position in an array of values.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, DictionaryArray, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::UInt32Type;
use holdfast_interrupt::processor::Vectors;

/// The parts of a coded column.
///
/// No code is NULL: a NULL is one of the values. Those may repeat, and many may belong to no row, even to rows that a
/// filter has dropped. They are never coded themselves.
#[derive(Clone, Copy)]
pub struct Coded<'a> {
    pub codes: &'a ScalarBuffer<u32>,
    /// The dictionary. Batches that have the same one have the same `Arc`.
    pub values: &'a ArrayRef,
}

impl<'a> Coded<'a> {
    pub fn of(column: &'a ArrayRef) -> Option<Self> {
        let column = column.as_dictionary_opt::<UInt32Type>()?;
        Some(Self { codes: column.keys().values(), values: column.values() })
    }

    /// The parts of all the columns, if there are any and all share their codes, as those of one side of a join do.
    pub fn together(columns: impl IntoIterator<Item = &'a ArrayRef>) -> Option<Vec<Self>> {
        let all: Vec<Self> = columns.into_iter().map(Self::of).collect::<Option<_>>()?;
        let first = all.first()?;
        all.iter().all(|other| first.shares_codes_with(other)).then_some(all)
    }

    pub fn shares_codes_with(&self, other: &Self) -> bool {
        self.codes.ptr_eq(other.codes) && self.values.len() == other.values.len()
    }
}

/// Makes a column of codes and their `values`, which must not be coded.
pub fn coded(codes: ScalarBuffer<u32>, values: ArrayRef) -> ArrayRef {
    Selection::new(codes).over(values)
}

/// Some rows by their numbers, in any order and perhaps repeated. It selects them from columns without copying a value.
pub struct Selection {
    rows: ScalarBuffer<u32>,
    /// The least length of a column that has all the rows.
    end: usize,
    /// The codes of the columns that it has been applied to, and those of its own rows. Columns that shared their codes
    /// still do afterwards.
    composed: Vec<(ScalarBuffer<u32>, Selection)>,
}

impl Selection {
    pub fn new(rows: ScalarBuffer<u32>) -> Self {
        let greatest = Vectors::widest().run(
            #[inline(always)]
            || {
                let mut greatest = 0;
                for row in &rows[..] {
                    greatest = greatest.max(*row);
                }
                greatest
            },
        );
        Self { end: greatest as usize + usize::from(!rows.is_empty()), rows, composed: Vec::new() }
    }

    /// Its rows of a column in any form.
    pub fn of(&mut self, column: &ArrayRef) -> ArrayRef {
        let Some(Coded { codes, values }) = Coded::of(column) else { return self.over(Arc::clone(column)) };
        let position = self.composed.iter().position(|(known, _)| known.ptr_eq(codes)).unwrap_or_else(|| {
            let all = &codes[..];
            let own: Vec<u32> = self.rows.iter().map(|row| all[*row as usize]).collect();
            self.composed.push((codes.clone(), Self::new(own.into())));
            self.composed.len() - 1
        });
        self.composed[position].1.over(Arc::clone(values))
    }

    #[allow(unsafe_code, reason = "Arrow would check the codes one by one, and again for each column")]
    fn over(&self, values: ArrayRef) -> ArrayRef {
        assert!(self.end <= values.len() && Coded::of(&values).is_none(), "a code stands for no value");
        // SAFETY: Each code is below `end`, and so is a position in `values`.
        Arc::new(unsafe { DictionaryArray::new_unchecked(UInt32Array::new(self.rows.clone(), None), values) })
    }
}
