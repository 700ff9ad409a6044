//! A lambda with the values that it captured from one batch, as a kernel applies it.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::{concat, take};
use datafusion::common::{Result, internal_err};
use itertools::Itertools;

use super::Closure;
use crate::Type;
use crate::kernel::{bytes_of_rows, check_size, total_bytes};

/// A captured value is copied for each element of its row, as the array is in `transform(a, i -> a[i])`. So the
/// elements are evaluated in runs, whose copies take about this much.
const RUN_BYTES: usize = 8 << 20;
const RUN_ELEMENTS: usize = 16 << 10;

pub struct Callable<'a> {
    closure: &'a Closure,
    returns: &'a Type,
    /// A constant has one row.
    captures: Vec<&'a ArrayRef>,
    /// For each row, or for all if there is one. Empty if nothing is captured.
    captured_bytes: Vec<usize>,
}

impl<'a> Callable<'a> {
    pub(crate) fn new(closure: &'a Closure, returns: &'a Type, captures: Vec<&'a ArrayRef>) -> Self {
        let mut captured_bytes = vec![0; captures.iter().map(|capture| capture.len()).max().unwrap_or(0)];
        for bytes in captures.iter().filter(|capture| capture.data_type().is_nested()).map(|array| bytes_of_rows(array))
        {
            captured_bytes.iter_mut().zip(bytes.iter().cycle()).for_each(|(total, bytes)| *total += bytes);
        }
        Self { closure, returns, captures, captured_bytes }
    }

    /// Its value for each element of `parameters`. `rows` says to which row of the batch each belongs.
    pub fn apply(&self, parameters: &[&ArrayRef], rows: &[u32]) -> Result<ArrayRef> {
        let (mut results, mut start) = (Results::default(), 0);
        loop {
            let run = start..start + self.run_length(&rows[start..]);
            let parameters = parameters.iter().map(|parameter| Ok(parameter.slice(run.start, run.len())));
            let captures = self.captures.iter().map(|capture| {
                let rows = rows[run.clone()].iter().map(|&row| if capture.len() == 1 { 0 } else { row });
                take(capture, &UInt32Array::from_iter_values(rows), None)
            });
            results.push(self.evaluate(parameters.chain(captures).try_collect()?, run.len())?)?;
            start = run.end;
            if start == rows.len() {
                return results.finish();
            }
        }
    }

    /// The value of a lambda without parameters, for some rows of the batch.
    pub(super) fn apply_to_rows(&self, rows: Range<usize>) -> Result<ArrayRef> {
        if self.captures.iter().any(|capture| capture.len() == 1) {
            return self.apply(&[], &Vec::from_iter(rows.start as u32..rows.end as u32));
        }
        let captures = self.captures.iter().map(|capture| capture.slice(rows.start, rows.len()));
        self.evaluate(captures.collect(), rows.len())
    }

    /// The optimizer tries conditions on a NULL that has no type, which a lambda may capture and give back.
    fn evaluate(&self, inputs: Vec<ArrayRef>, rows: usize) -> Result<ArrayRef> {
        let values = self.closure.evaluate(inputs, rows)?;
        if !self.returns.is_laid_out_like(values.data_type()) {
            return internal_err!("a lambda gave {}, not {}", values.data_type(), self.returns);
        }
        Ok(values)
    }

    pub(super) fn is_volatile(&self) -> bool {
        self.closure.is_volatile()
    }

    fn run_length(&self, rows: &[u32]) -> usize {
        let (rows, mut bytes) = (&rows[..rows.len().min(RUN_ELEMENTS)], 0);
        let Some(last_row) = self.captured_bytes.len().checked_sub(1) else { return rows.len() };
        let fitting = rows.iter().take_while(|&&row| {
            let has_room = bytes < RUN_BYTES;
            bytes += self.captured_bytes[last_row.min(row as usize)];
            has_room
        });
        fitting.count()
    }
}

/// The pieces of one result, which together must keep to the limit of a batch.
#[derive(Default)]
pub(super) struct Results {
    pieces: Vec<ArrayRef>,
    /// Of all but the last, which is often the only one.
    bytes: usize,
}

impl Results {
    pub fn push(&mut self, piece: ArrayRef) -> Result<()> {
        self.bytes += self.pieces.last().map_or(0, total_bytes);
        self.pieces.push(piece);
        check_size(self.bytes)
    }

    pub fn finish(mut self) -> Result<ArrayRef> {
        if self.pieces.len() == 1 {
            return Ok(self.pieces.remove(0));
        }
        Ok(concat(&self.pieces.iter().map(AsRef::as_ref).collect_vec())?)
    }
}
