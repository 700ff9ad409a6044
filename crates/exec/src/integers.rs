//! Columns of whole numbers, which keys nearly always are, whatever they count.

use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::arrow::buffer::{NullBuffer, ScalarBuffer};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use holdfast_interrupt::processor::Vectors;

pub struct Integers {
    values: Values,
    nulls: Option<NullBuffer>,
}

enum Values {
    Narrow(ScalarBuffer<i32>),
    Wide(ScalarBuffer<i64>),
}

impl Integers {
    pub fn of(array: &ArrayRef) -> Option<Self> {
        let data = array.to_data();
        let buffer = data.buffers().first()?.clone();
        let values = match array.data_type() {
            DataType::Int32 | DataType::Date32 => Values::Narrow(ScalarBuffer::new(buffer, data.offset(), data.len())),
            DataType::Int64 | DataType::Timestamp(..) => {
                Values::Wide(ScalarBuffer::new(buffer, data.offset(), data.len()))
            }
            _ => return None,
        };
        Some(Self { values, nulls: array.nulls().filter(|nulls| nulls.null_count() > 0).cloned() })
    }

    /// Leaves out NULLs.
    pub fn for_each(&self, mut visit: impl FnMut(i64)) {
        match (&self.values, &self.nulls) {
            (Values::Narrow(values), None) => values.iter().for_each(|value| visit(i64::from(*value))),
            (Values::Wide(values), None) => values.iter().for_each(|value| visit(*value)),
            (Values::Narrow(values), Some(nulls)) => nulls.valid_indices().for_each(|row| visit(values[row].into())),
            (Values::Wide(values), Some(nulls)) => nulls.valid_indices().for_each(|row| visit(values[row])),
        }
    }

    /// The least and the greatest, unless all are NULL.
    pub fn bounds(&self) -> Option<(i64, i64)> {
        let (mut least, mut greatest) = (i64::MAX, i64::MIN);
        match (&self.values, &self.nulls) {
            (Values::Narrow(values), None) => (least, greatest) = bounds_of(values),
            (Values::Wide(values), None) => (least, greatest) = bounds_of(values),
            _ => self.for_each(|value| (least, greatest) = (least.min(value), greatest.max(value))),
        }
        (least <= greatest).then_some((least, greatest))
    }

    /// A NULL comes as any number.
    pub fn zip_into(&self, words: &mut [u64], visit: impl Fn(&mut u64, i64)) {
        match &self.values {
            Values::Narrow(values) => zip_into(words, values, visit),
            Values::Wide(values) => zip_into(words, values, visit),
        }
    }
}

fn bounds_of(values: &[impl Copy + Into<i64>]) -> (i64, i64) {
    Vectors::widest().run(
        #[inline(always)]
        || {
            let (mut least, mut greatest) = (i64::MAX, i64::MIN);
            for &value in values {
                (least, greatest) = (least.min(value.into()), greatest.max(value.into()));
            }
            (least, greatest)
        },
    )
}

fn zip_into(words: &mut [u64], values: &[impl Copy + Into<i64>], visit: impl Fn(&mut u64, i64)) {
    Vectors::widest().run(
        #[inline(always)]
        move || {
            for (word, &value) in words.iter_mut().zip(values) {
                visit(word, value.into());
            }
        },
    );
}

/// A number that came from a column of this type, as a value of that type again.
pub fn typed(number: i64, data_type: &DataType) -> Option<ScalarValue> {
    match data_type {
        DataType::Date32 => Some(ScalarValue::Date32(Some(number.try_into().ok()?))),
        _ => ScalarValue::from(number).cast_to(data_type).ok(),
    }
}
