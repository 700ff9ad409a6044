//! Numbers the distinct keys of a GROUP BY, in the quickest way that their types allow.

mod dense;
mod general;
pub mod index;
mod packed;
mod strings;
#[cfg(test)]
mod tests;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;

use dense::Dense;
use general::{General, general};
use packed::{Packed, lanes};
use strings::Strings;

pub trait Keys: Send {
    /// Sets `groups` to the group of each row. New groups take the next numbers.
    fn intern(&mut self, columns: &[ArrayRef], rows: usize, groups: &mut Vec<usize>) -> Result<()>;
    /// Tells an empty table how many groups to expect, so that it need not grow step by step.
    fn reserve(&mut self, _groups: usize) {}
    fn len(&self) -> usize;
    fn bytes(&self) -> usize;
    /// Otherwise each key has a place of its own in an array.
    fn is_hashed(&self) -> bool {
        true
    }
    /// The keys of each group.
    fn finish(self: Box<Self>) -> Result<Vec<ArrayRef>>;
}

pub fn is_supported(data_type: &DataType) -> bool {
    data_type.is_primitive() || matches!(data_type, DataType::Utf8View | DataType::Utf8 | DataType::Boolean)
}

pub fn new(fields: &[FieldRef]) -> Result<Box<dyn Keys>> {
    let is_one_string = matches!(fields, [only] if only.data_type() == &DataType::Utf8View);
    let is_one_integer = matches!(fields, [only] if matches!(only.data_type(), DataType::Int32 | DataType::Int64));
    let hashed: Box<dyn Keys> = match lanes(fields) {
        _ if is_one_string => Box::new(Strings::default()),
        Some((lanes, ..=1)) => Box::new(Packed::<1>::new(lanes)),
        Some((lanes, 2)) => Box::new(Packed::<2>::new(lanes)),
        Some((lanes, 3)) => Box::new(Packed::<3>::new(lanes)),
        Some((lanes, 4)) => Box::new(Packed::<4>::new(lanes)),
        Some((lanes, 5..=6)) => Box::new(Packed::<6>::new(lanes)),
        Some((lanes, 7..=8)) => Box::new(Packed::<8>::new(lanes)),
        _ => Box::new(General(general(fields.to_vec())?)),
    };
    Ok(if is_one_integer { Box::new(Dense::new(hashed)) } else { hashed })
}
