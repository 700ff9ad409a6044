//! Iceberg's binary form for a single value.

use arrow::array::ArrayRef;
use bytes::Bytes;
use datafusion::common::{Result, ScalarValue, internal_err};
use holdfast_functions::escaped_text::{replaced, stored};
use holdfast_tables::error::{external, unsupported};

/// `None` for NULL. The array has the layout of its SQL type.
pub fn single_value(values: &ArrayRef, row: usize) -> Result<Option<Bytes>> {
    use ScalarValue::*;
    let bytes = match ScalarValue::try_from_array(values, row)? {
        value if value.is_null() => return Ok(None),
        Boolean(Some(truth)) => vec![u8::from(truth)],
        Int32(Some(number)) | Date32(Some(number)) => number.to_le_bytes().into(),
        Int64(Some(number)) | TimestampMicrosecond(Some(number), _) | TimestampNanosecond(Some(number), _) => {
            number.to_le_bytes().into()
        }
        Time64Nanosecond(Some(nanoseconds)) => (nanoseconds / 1000).to_le_bytes().into(),
        Float32(Some(number)) => number.to_le_bytes().into(),
        Float64(Some(number)) => number.to_le_bytes().into(),
        Decimal128(Some(unscaled), ..) => decimal(unscaled),
        // A manifest holds only UTF-8. Readers take the column from the partition, and would lose the bytes.
        Utf8View(Some(text)) if *stored(&text) != *text.as_bytes() => {
            let (text, remedy) = (replaced(&text), "update the value, or partition by bucket or truncate");
            let message = format!("the text '{text:.100}' is not UTF-8, and so cannot be a partition; {remedy}");
            return Err(external(unsupported(message)));
        }
        Utf8View(Some(text)) => text.into_bytes(),
        BinaryView(Some(bytes)) | FixedSizeBinary(_, Some(bytes)) => bytes,
        other => return internal_err!("a partition cannot have a value of type {}", other.data_type()),
    };
    Ok(Some(bytes.into()))
}

/// Two's complement, big-endian, in as few bytes as it takes.
pub fn decimal(unscaled: i128) -> Vec<u8> {
    let spare_bits = if unscaled < 0 { unscaled.leading_ones() } else { unscaled.leading_zeros() } - 1;
    unscaled.to_be_bytes()[spare_bits as usize / 8..].to_vec()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_decimal_keeps_its_sign_and_no_more() {
        let expected: [&[u8]; 6] = [&[0], &[127], &[0, 128], &[255], &[128], &[255, 127]];
        assert_eq!([0, 127, 128, -1, -128, -129].map(super::decimal), expected);
    }
}
