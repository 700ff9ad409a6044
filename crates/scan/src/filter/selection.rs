//! The rows of a block that have passed some filters.

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use holdfast_columns::to_bits;

use crate::parquet::block::{Block, Rows};
use crate::vector::append_set_bits;

/// Flags give way to a list of rows once at most one in this many is set.
const SPARSE_FLAGS: usize = 16;

/// Rows of a block.
#[derive(Clone)]
pub enum Selection {
    All(usize),
    Only(Vec<u32>),
}

impl Selection {
    pub fn len(&self) -> usize {
        match self {
            Self::All(rows) => *rows,
            Self::Only(rows) => rows.len(),
        }
    }

    /// At most `length` of them, from the `start`th on.
    pub fn window(&self, start: usize, length: usize) -> Rows<'_> {
        let window = start..self.len().min(start + length);
        match self {
            Self::All(_) => Rows::Run(window),
            Self::Only(rows) => Rows::Picked(&rows[window]),
        }
    }

    pub fn rows(&self) -> Rows<'_> {
        self.window(0, self.len())
    }

    /// So many of the rows, evenly spread. There must be at least that many.
    pub fn sample(&self, count: usize) -> Self {
        let places = (0..count).map(|number| number * self.len() / count);
        Self::Only(match self {
            Self::All(_) => places.map(|place| place as u32).collect(),
            Self::Only(rows) => places.map(|place| rows[place]).collect(),
        })
    }

    /// The rows of a block whose bits are set.
    pub fn from_bits(bits: &BooleanBuffer) -> Self {
        if bits.count_set_bits() == bits.len() {
            return Self::All(bits.len());
        }
        let mut rows = Vec::new();
        append_set_bits(bits, 0, &mut rows);
        Self::Only(rows)
    }

    /// Appends a bit for each of the block's rows.
    pub fn append_to(&self, bits: &mut BooleanBufferBuilder, block_rows: usize) {
        let first = bits.len();
        bits.append_n(block_rows, matches!(self, Self::All(_)));
        if let Self::Only(rows) = self {
            rows.iter().for_each(|row| bits.set_bit(first + *row as usize, true));
        }
    }

    fn from_flags(keep: &[u8]) -> Self {
        let words: Vec<u64> = to_bits(keep).collect();
        Self::from_bits(&BooleanBuffer::new(words.into(), 0, keep.len()))
    }
}

/// The rows that are left while a block is being filtered.
#[derive(Clone)]
pub enum Remaining {
    /// A 0 or a 1 for each row, and how many are 1. Codes are tested for many rows at once in this form.
    Flags(Vec<u8>, usize),
    Rows(Selection),
}

impl Remaining {
    pub fn from_flags(flags: Vec<u8>) -> Self {
        // The sum of a chunk fits a byte, so that vector instructions add 16 flags or more at once.
        let count = flags.chunks(128).map(|chunk| usize::from(chunk.iter().sum::<u8>())).sum();
        if count <= flags.len() / SPARSE_FLAGS {
            Self::Rows(Selection::from_flags(&flags))
        } else {
            Self::Flags(flags, count)
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Flags(_, count) => *count,
            Self::Rows(selection) => selection.len(),
        }
    }

    /// The rows for which a column has to be decoded. They may be more than are left.
    pub fn needed_rows(&self) -> Rows<'_> {
        match self {
            Self::Flags(flags, _) => Rows::Run(0..flags.len()),
            Self::Rows(selection) => selection.rows(),
        }
    }

    /// Keeps the rows whose value is `wanted`, which has a bit for each value of the block's domain.
    pub fn keep_wanted(&mut self, block: &Block, wanted: &BooleanBuffer) {
        let mut flags = match self {
            Self::Rows(Selection::Only(rows)) => return block.retain_wanted(wanted, rows),
            Self::Rows(Selection::All(rows)) => vec![1; *rows],
            Self::Flags(flags, _) => std::mem::take(flags),
        };
        block.keep_wanted(wanted, &mut flags);
        *self = Self::from_flags(flags);
    }

    pub fn selection(&mut self) -> &mut Selection {
        match self {
            Self::Rows(selection) => selection,
            Self::Flags(flags, _) => {
                *self = Self::Rows(Selection::from_flags(flags));
                self.selection()
            }
        }
    }

    pub fn into_selection(self) -> Selection {
        match self {
            Self::Rows(selection) => selection,
            Self::Flags(flags, _) => Selection::from_flags(&flags),
        }
    }
}
