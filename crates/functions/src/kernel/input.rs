//! The Rust values as which a kernel can read an argument.

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, FixedSizeBinaryArray, StringViewArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};

use crate::Type;

pub trait Input<'a>: Sized {
    type Values;

    /// Whether a value has a fixed size, so that the work on it is too short to need a check for a cancel of its own.
    const IS_FIXED_SIZE: bool = false;

    fn values(array: &'a ArrayRef, ty: &Type) -> Result<Self::Values>;

    /// Of a row that is not NULL.
    fn read(values: &Self::Values, row: usize) -> Self;

    /// What a NULL reads as. `None` makes the result NULL.
    fn null() -> Option<Self> {
        None
    }
}

/// An array, read as values of one type.
pub struct Column<'a, T: Input<'a>> {
    /// `None` if all are NULL, when the array need not be of `T`'s type.
    values: Option<T::Values>,
    nulls: Option<NullBuffer>,
    /// 0 for a constant.
    stride: usize,
}

impl<'a, T: Input<'a>> Column<'a, T> {
    pub fn new(array: &'a ArrayRef, ty: &Type, is_constant: bool) -> Result<Self> {
        let values = if array.data_type().is_null() { None } else { Some(T::values(array, ty)?) };
        let nulls = array.logical_nulls().filter(|nulls| nulls.null_count() > 0);
        Ok(Self { values, nulls, stride: usize::from(!is_constant) })
    }

    #[inline(always)]
    pub fn get(&self, row: usize) -> Option<T> {
        let row = row * self.stride;
        match &self.values {
            Some(values) if self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) => Some(T::read(values, row)),
            _ => T::null(),
        }
    }

    /// The rows, of so many, for which [`Self::get`] gives `None`.
    pub(super) fn missing(&self, rows: usize) -> Option<NullBuffer> {
        match &self.nulls {
            _ if T::null().is_some() => None,
            Some(_) if self.stride == 0 => Some(NullBuffer::new_null(rows)),
            nulls => nulls.clone(),
        }
    }

    /// The value of a row that is not [missing](Self::missing).
    #[inline(always)]
    pub(super) fn present(&self, row: usize) -> T {
        if T::null().is_some() {
            return self.get(row).expect("a NULL reads as a value");
        }
        T::read(self.values.as_ref().expect("the row is not missing"), row * self.stride)
    }
}

fn mismatch<T>(array: &ArrayRef) -> DataFusionError {
    internal_datafusion_err!("a kernel reads {} as {}", array.data_type(), std::any::type_name::<T>())
}

impl<'a, T: Input<'a>> Input<'a> for Option<T> {
    type Values = T::Values;

    fn values(array: &'a ArrayRef, ty: &Type) -> Result<Self::Values> {
        T::values(array, ty)
    }

    #[inline(always)]
    fn read(values: &Self::Values, row: usize) -> Self {
        Some(T::read(values, row))
    }

    fn null() -> Option<Self> {
        Some(None)
    }
}

/// A number reads any type of its width: `i32` a date, `i64` a timestamp's ticks, `i128` a decimal's digits.
macro_rules! primitive_input {
    ($($native:ty: $is_float:literal),+) => {$(
        impl Input<'_> for $native {
            type Values = ScalarBuffer<Self>;

            const IS_FIXED_SIZE: bool = true;

            fn values(array: &ArrayRef, _: &Type) -> Result<Self::Values> {
                let data_type = array.data_type();
                if data_type.primitive_width() != Some(size_of::<Self>()) || data_type.is_floating() != $is_float {
                    return Err(mismatch::<Self>(array));
                }
                let data = array.to_data();
                Ok(ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len()))
            }

            #[inline(always)]
            fn read(values: &Self::Values, row: usize) -> Self {
                values[row]
            }
        }
    )+};
}

primitive_input!(i8: false, i16: false, i32: false, i64: false, i128: false, f32: true, f64: true);

impl<'a> Input<'a> for bool {
    type Values = &'a BooleanArray;

    fn values(array: &'a ArrayRef, _: &Type) -> Result<Self::Values> {
        array.as_boolean_opt().ok_or_else(|| mismatch::<Self>(array))
    }

    #[inline(always)]
    fn read(values: &Self::Values, row: usize) -> Self {
        values.value(row)
    }
}

impl<'a> Input<'a> for &'a str {
    type Values = &'a StringViewArray;

    fn values(array: &'a ArrayRef, _: &Type) -> Result<Self::Values> {
        array.as_string_view_opt().ok_or_else(|| mismatch::<Self>(array))
    }

    #[inline(always)]
    fn read(values: &Self::Values, row: usize) -> Self {
        values.value(row)
    }
}

impl<'a> Input<'a> for &'a [u8] {
    type Values = &'a BinaryViewArray;

    fn values(array: &'a ArrayRef, _: &Type) -> Result<Self::Values> {
        array.as_binary_view_opt().ok_or_else(|| mismatch::<Self>(array))
    }

    #[inline(always)]
    fn read(values: &Self::Values, row: usize) -> Self {
        values.value(row)
    }
}

/// A `uuid` or an `ipaddress`.
impl<'a> Input<'a> for [u8; 16] {
    type Values = &'a FixedSizeBinaryArray;

    fn values(array: &'a ArrayRef, _: &Type) -> Result<Self::Values> {
        let array_of_16 = array.as_fixed_size_binary_opt().filter(|array| array.value_length() == 16);
        array_of_16.ok_or_else(|| mismatch::<Self>(array))
    }

    #[inline(always)]
    fn read(values: &Self::Values, row: usize) -> Self {
        let bytes = values.value(row);
        std::array::from_fn(|n| bytes[n])
    }
}
