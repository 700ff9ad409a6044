//! A value as bytes from which it can be had again, and which are equal only if nothing can tell the values apart.

use arrow::array::{ArrayRef, AsArray, new_null_array};
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;

use crate::failure::rules::rarely;
use crate::{Context, Invocation, Kernel, Registry, Type, Typed};

const TO_BITS: Kernel = Kernel::new("$to_bits", encode).fails(rarely).called_on_null();
const FROM_BITS: Kernel = Kernel::new("$from_bits", decode).fails(rarely).called_on_null();

pub fn register(registry: &mut Registry) {
    registry.kernels(&[TO_BITS, FROM_BITS]);
}

pub fn to_bits(value: Typed) -> Typed {
    TO_BITS.call(vec![value], Type::Varbinary, &Context::default())
}

/// `bits` must come from [`to_bits`] of that type.
pub fn from_bits(bits: Typed, ty: Type) -> Typed {
    FROM_BITS.call(vec![bits], ty, &Context::default())
}

fn encode(call: &Invocation) -> Result<ArrayRef> {
    let values = call.array(0)?;
    let rows = RowConverter::new(vec![SortField::new(values.data_type().clone())])?.convert_columns(&[values])?;
    call.collect(|row| Ok(Some(rows.row(row).data())))
}

fn decode(call: &Invocation) -> Result<ArrayRef> {
    let (bits, data_type) = (call.array(0)?, call.returns().to_arrow());
    let converter = RowConverter::new(vec![SortField::new(data_type.clone())])?;
    let (parser, null) = (converter.parser(), converter.convert_columns(&[new_null_array(&data_type, 1)])?);
    let rows = bits.as_binary_view().iter().map(|bytes| bytes.map_or(null.row(0), |bytes| parser.parse(bytes)));
    Ok(converter.convert_rows(rows)?.remove(0))
}
