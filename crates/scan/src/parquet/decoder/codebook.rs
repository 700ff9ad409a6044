//! Which code of a block each index of a dictionary becomes.

use arrow::array::{Array, ArrayRef, new_null_array};
use arrow::compute::{CastOptions, cast_with_options, concat};
use arrow::datatypes::{ArrowNativeType, DataType};
use arrow::error::ArrowError;
use holdfast_tables::schema::canonical;

use crate::parquet::block::{Block, Meaning};
use crate::vector::append_narrowed;

pub enum Codebook {
    /// For whole numbers that lie close. Their codes are in their order, so that a range of them is quick to test.
    Offsets { codes: Vec<u32>, data_type: DataType, least: i64, greatest: u32 },
    /// An index is its own code. Blocks share one of these two arrays, by which operators know the dictionary again.
    Entries { values: ArrayRef, ending_in_null: ArrayRef },
}

pub trait Code: ArrowNativeType {
    fn narrow(code: u32) -> Self;
}

macro_rules! codes {
    ($($code:ty),*) => {$(
        impl Code for $code {
            fn narrow(code: u32) -> Self {
                code as Self
            }
        }
    )*};
}

codes!(u8, u16, u32);

impl Codebook {
    /// Offsets cost a look-up for each row, which pays only if the blocks are filtered again by later queries.
    pub fn new(dictionary: ArrayRef, is_for_cache: bool) -> Result<Self, ArrowError> {
        if is_for_cache
            && let Block::Coded(codes, Meaning::Offset { data_type, least, greatest, .. }) =
                Block::new(dictionary.clone())
        {
            return Ok(Self::Offsets { codes: codes.to_vec(), data_type, least, greatest });
        }
        let strict = CastOptions { safe: false, ..CastOptions::default() };
        let values = match dictionary.data_type() {
            DataType::Decimal64(..) => dictionary,
            stored => cast_with_options(&dictionary, &canonical(stored), &strict)?,
        };
        let ending_in_null = concat(&[&values, &new_null_array(values.data_type(), 1)])?;
        Ok(Self::Entries { values: ending_in_null.slice(0, values.len()), ending_in_null })
    }

    /// It is the greatest of all.
    pub fn null_code(&self) -> u32 {
        match self {
            Self::Offsets { greatest, .. } => greatest + 1,
            Self::Entries { values, .. } => values.len() as u32,
        }
    }

    pub fn meaning(&self, has_nulls: bool) -> Meaning {
        match *self {
            Self::Offsets { ref data_type, least, greatest, .. } => {
                Meaning::Offset { data_type: data_type.clone(), least, greatest, has_nulls }
            }
            Self::Entries { ref ending_in_null, .. } if has_nulls => Meaning::Entry(ending_in_null.clone()),
            Self::Entries { ref values, .. } => Meaning::Entry(values.clone()),
        }
    }

    /// Appends a code for each index. False if one is not in the dictionary.
    pub fn translate<C: Code>(&self, indices: &[u32], out: &mut Vec<C>) -> bool {
        match self {
            Self::Offsets { codes, .. } => {
                let (codes, mut is_sound) = (&codes[..], true);
                out.extend(indices.iter().map(|index| {
                    C::narrow(codes.get(*index as usize).copied().unwrap_or_else(|| {
                        std::hint::cold_path();
                        is_sound = false;
                        0
                    }))
                }));
                is_sound
            }
            Self::Entries { .. } => append_narrowed(indices, C::narrow, out) < self.null_code(),
        }
    }
}
