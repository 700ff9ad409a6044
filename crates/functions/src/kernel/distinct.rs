//! Finds the distinct rows of a batch, so that a kernel can run once for each.

use std::hash::{BuildHasher, Hash};

use arrow::array::{Array, ArrayRef, AsArray, GenericByteViewArray, UInt32Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::{ArrowNativeType, ByteViewType, DataType};
use datafusion::common::Result;
use foldhash::fast::RandomState;

/// A dictionary encoding of some rows. Rows are equal only if their bits are, so 0.0 and -0.0 stay apart.
pub struct Distinct {
    /// The first row with each value, in ascending order.
    pub firsts: Vec<u32>,
    /// For each row, the position of its value in `firsts`.
    pub codes: Vec<u32>,
}

impl Distinct {
    /// Encodes rows by a key for each row's number.
    #[inline]
    pub fn by_key<K: Hash + Eq>(rows: usize, key_of: impl Fn(usize) -> K) -> Self {
        // Each slot holds a code plus one, or zero if it is free. At most half of them are ever taken.
        let mut slots = vec![0_u32; (2 * rows).next_power_of_two()];
        let (hasher, mask) = (RandomState::default(), slots.len() - 1);
        let (mut keys, mut firsts, mut codes) = (Vec::new(), Vec::new(), vec![0; rows]);
        for (row, code) in codes.iter_mut().enumerate() {
            let key = key_of(row);
            let mut slot = hasher.hash_one(&key) as usize & mask;
            while slots[slot] != 0 && keys[slots[slot] as usize - 1] != key {
                slot = (slot + 1) & mask;
            }
            if slots[slot] == 0 {
                keys.push(key);
                firsts.push(row as u32);
                slots[slot] = keys.len() as u32;
            }
            *code = slots[slot] - 1;
        }
        Self { firsts, codes }
    }

    /// Encodes the rows of several columns together. `None` if there is no column, or one is of a nested type.
    pub fn of_columns<'a>(mut columns: impl Iterator<Item = &'a ArrayRef>) -> Option<Self> {
        let first = Self::of_column(columns.next()?)?;
        columns.try_fold(first, |Self { codes, .. }, column| {
            let next = Self::of_column(column)?.codes;
            Some(Self::by_key(codes.len(), |row| u64::from(codes[row]) << 32 | u64::from(next[row])))
        })
    }

    /// Turns an array with a value for each distinct row into one with a value for every row.
    pub fn expand(self, values: &dyn Array) -> Result<ArrayRef> {
        Ok(take(values, &UInt32Array::from(self.codes), None)?)
    }

    fn of_column(column: &ArrayRef) -> Option<Self> {
        Some(match (column.data_type(), column.data_type().primitive_width()) {
            (DataType::Utf8View, _) => Self::of_views(column.as_string_view()),
            (DataType::BinaryView, _) => Self::of_views(column.as_binary_view()),
            (DataType::Boolean, _) => Self::of_values(&Vec::from_iter(column.as_boolean().values()), column.nulls()),
            (_, Some(1)) => Self::of_bits::<i8>(column),
            (_, Some(2)) => Self::of_bits::<i16>(column),
            (_, Some(4)) => Self::of_bits::<i32>(column),
            (_, Some(8)) => Self::of_bits::<i64>(column),
            (DataType::Decimal128(..), _) => Self::of_bits::<i128>(column),
            _ => return None,
        })
    }

    fn of_bits<T: ArrowNativeType + Hash + Eq>(column: &ArrayRef) -> Self {
        let data = column.to_data();
        Self::of_values(&ScalarBuffer::<T>::new(data.buffers()[0].clone(), data.offset(), data.len()), column.nulls())
    }

    fn of_values<T: Copy + Hash + Eq>(values: &[T], nulls: Option<&NullBuffer>) -> Self {
        match nulls.filter(|nulls| nulls.null_count() > 0) {
            None => Self::by_key(values.len(), |row| values[row]),
            Some(nulls) => Self::by_key(values.len(), |row| nulls.is_valid(row).then(|| values[row])),
        }
    }

    /// Texts from a dictionary or a join repeat as the very same view, so only the distinct views' texts are read.
    fn of_views<T: ByteViewType>(column: &GenericByteViewArray<T>) -> Self {
        let views = Self::of_values(column.views(), column.nulls());
        if column.data_buffers().is_empty() {
            return views;
        }
        let texts = Self::by_key(views.firsts.len(), |position| {
            holdfast_interrupt::check();
            let row = views.firsts[position] as usize;
            column.is_valid(row).then(|| AsRef::<[u8]>::as_ref(column.value(row)))
        });
        if texts.firsts.len() == views.firsts.len() {
            return views;
        }
        Self {
            firsts: texts.firsts.into_iter().map(|position| views.firsts[position as usize]).collect(),
            codes: views.codes.into_iter().map(|position| texts.codes[position as usize]).collect(),
        }
    }
}
