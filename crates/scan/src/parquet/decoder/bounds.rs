//! Holds decoded integers to the bounds in their footer.
//!
//! Most writers give pages no checksums, and a flipped bit in an integer mostly takes it out of its bounds. If it is the bound
//! that is wrong, filters lose rows by it. The file is damaged either way.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{max, min};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use holdfast_tables::error::{Result, corrupt, decoding};
use holdfast_tables::footer::{Footer, RowGroup};

use crate::parquet::block::{Block, Meaning, Rows};

/// `block` has so many `rows` of the field.
pub fn check(footer: &Footer, row_group: &RowGroup, field: usize, block: &Block, rows: usize) -> Result<()> {
    let Some(bounds) = footer.integer_bounds(row_group, field) else { return Ok(()) };
    let outlier = |extremes: Option<[i64; 2]>| extremes?.into_iter().find(|value| !bounds.contains(value));
    let of_all_values = match block {
        Block::Coded(_, Meaning::Offset { least, greatest, .. }) => Some([*least, least + i64::from(*greatest)]),
        Block::Coded(_, Meaning::Entry(values)) | Block::Plain(values) => extremes(values),
        Block::Unconverted(_) => None,
    };
    if outlier(of_all_values).is_none() || !footer.trusts_bounds(row_group, field) {
        return Ok(());
    }
    // A dictionary may have entries that no row uses.
    if outlier(extremes(&decoding(&footer.file, || block.take(&Rows::Run(0..rows)))?)).is_none() {
        return Ok(());
    }
    let column = footer.field(field).decoded.name();
    Err(corrupt(&footer.file, format!("its column {column} has a value outside the bounds that its footer gives")))
}

fn extremes(values: &ArrayRef) -> Option<[i64; 2]> {
    match values.data_type() {
        DataType::Int32 => {
            let values = values.as_primitive::<Int32Type>();
            Some([min(values)?.into(), max(values)?.into()])
        }
        _ => values.as_primitive_opt::<Int64Type>().and_then(|values| Some([min(values)?, max(values)?])),
    }
}
