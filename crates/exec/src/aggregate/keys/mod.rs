//! Numbers the distinct keys of a GROUP BY, in the quickest way that their types allow.

mod by_code;
mod dense;
mod digits;
mod general;
pub mod index;
mod none;
mod packed;
mod slots;
mod sources;
mod strings;
#[cfg(test)]
mod tests;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use holdfast_interrupt::processor::Vectors;
use holdfast_protocol::Optimization;

use by_code::ByCode;
use dense::Dense;
use general::{General, general};
use none::NoKeys;
use packed::{Packed, lanes};
use strings::Strings;

pub trait Keys: Send {
    /// Sets `groups` to the group of each row. New groups take the next numbers, though not always in the order of their rows.
    /// The columns may be encoded.
    fn intern(&mut self, columns: &[ArrayRef], rows: usize, groups: &mut Vec<usize>) -> Result<()>;
    fn len(&self) -> usize;
    fn bytes(&self) -> usize;
    /// The keys of each group. They may be encoded.
    fn finish(self: Box<Self>) -> Result<Vec<ArrayRef>>;
}

pub fn is_supported(data_type: &DataType) -> bool {
    data_type.is_primitive() || matches!(data_type, DataType::Utf8View | DataType::Utf8 | DataType::Boolean)
}

pub fn new(fields: &[FieldRef]) -> Result<Box<dyn Keys>> {
    with_vectors(fields, Vectors::widest())
}

fn with_vectors(fields: &[FieldRef], vectors: Vectors) -> Result<Box<dyn Keys>> {
    Ok(Box::new(ByCode::new(by_values(fields, vectors)?, fields)))
}

/// A table that looks at each row's values, and not at its codes.
fn by_values(fields: &[FieldRef], vectors: Vectors) -> Result<Box<dyn Keys>> {
    let is_one_string = matches!(fields, [only] if only.data_type() == &DataType::Utf8View);
    let is_one_integer =
        matches!(fields, [only] if matches!(only.data_type(), DataType::Int32 | DataType::Int64 | DataType::Date32));
    let hashed: Box<dyn Keys> = match lanes(fields) {
        _ if fields.is_empty() => Box::new(NoKeys::default()),
        _ if is_one_string => Box::new(Strings::default()),
        Some((lanes, ..=1)) => Box::new(Packed::<1>::new(lanes, vectors)),
        Some((lanes, 2)) => Box::new(Packed::<2>::new(lanes, vectors)),
        Some((lanes, 3)) => Box::new(Packed::<3>::new(lanes, vectors)),
        Some((lanes, 4)) => Box::new(Packed::<4>::new(lanes, vectors)),
        Some((lanes, 5..=6)) => Box::new(Packed::<6>::new(lanes, vectors)),
        Some((lanes, 7..=8)) => Box::new(Packed::<8>::new(lanes, vectors)),
        _ => Box::new(General(general(fields.to_vec())?)),
    };
    Ok(if is_one_integer && Optimization::DenseGroups.is_enabled() { Box::new(Dense::new(hashed)) } else { hashed })
}

fn set_groups(groups: &mut Vec<usize>, numbers: &[u32]) {
    groups.clear();
    groups.extend(numbers.iter().map(|number| *number as usize));
}
