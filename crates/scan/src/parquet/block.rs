//! A run of one column's values, decoded from Parquet into a form that is small and can be read at any row.
//!
//! Most columns take one, two or four bytes a value here, where Arrow would take up to sixteen. A value is widened only
//! once its row has passed the filters.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, UInt32Array, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::{ArrowNativeType, DataType};
use arrow::error::ArrowError;
use holdfast_columns::{copy, gather, gather_plain, narrow_type, nulls_of, own_texts, plain};
use holdfast_tables::footer::{Footer, RowGroup};
use holdfast_tables::leaves::map_leaf_values;
use holdfast_tables::schema::canonical;

use crate::vector;

/// A domain is worth evaluating if it has at most one value for this many rows.
pub const ROWS_PER_VALUE: usize = 4;

/// Rows that leave the scan may share buffers of up to this size with their block.
pub const NEGLIGIBLE_BYTES: usize = 64 << 10;
/// A dictionary may be larger by this much for each of the rows, which is about what a copy of their texts would take.
const SHARED_BYTES_PER_ROW: usize = 32;

/// Makes one block of most writers' row groups, and bounds what is decoded at once from a huge one.
const MOST_BLOCK_ROWS: u64 = 1 << 17;
/// Of the blocks of all columns together, if their rows are of average size.
const MOST_BLOCK_BYTES: u64 = 64 << 20;

/// The rows in each block but the last. It does not depend on the columns that are read, since scans share cached blocks.
pub fn block_rows(row_group: &RowGroup) -> usize {
    let row_bytes = row_group.uncompressed_bytes.div_ceil(row_group.rows).max(1);
    1 << (MOST_BLOCK_BYTES / row_bytes).clamp(1, MOST_BLOCK_ROWS).ilog2()
}

/// Some rows of a block, in order.
#[derive(Clone, Debug)]
pub enum Rows<'a> {
    Run(Range<usize>),
    Picked(&'a [u32]),
}

impl Rows<'_> {
    pub fn len(&self) -> usize {
        match self {
            Self::Run(run) => run.len(),
            Self::Picked(rows) => rows.len(),
        }
    }
}

#[derive(Debug)]
pub enum Block {
    /// Each row has a code, which stands for a value.
    Coded(Codes, Meaning),
    Plain(ArrayRef),
    /// Stored values that [`Footer::as_meant`] has yet to convert, because it refuses one of them. They are converted as
    /// their rows are taken, so that a row which nobody needs fails no query.
    Unconverted(Box<Block>),
}

#[derive(Debug)]
pub enum Codes {
    One(Box<[u8]>),
    Two(Box<[u16]>),
    Four(Box<[u32]>),
}

/// Evaluates an expression with `$slice` bound to the codes, whatever their width.
macro_rules! with_codes {
    ($codes:expr, $slice:ident => $body:expr) => {
        match $codes {
            Codes::One($slice) => $body,
            Codes::Two($slice) => $body,
            Codes::Four($slice) => $body,
        }
    };
}

#[derive(Debug)]
pub enum Meaning {
    /// The code is added to `least`. The code after `greatest`, if a row has it, is NULL.
    Offset { data_type: DataType, least: i64, greatest: u32, has_nulls: bool },
    /// The code is a position in these values.
    Entry(ArrayRef),
}

impl Block {
    pub fn new(array: ArrayRef) -> Self {
        use DataType::*;
        let (data, data_type) = (array.to_data(), canonical(array.data_type()));
        let packed = match array.data_type() {
            Int32 | Date32 | Time32(_) => pack(&data.buffer::<i32>(0)[..data.len()], data.nulls(), data_type),
            Int64 | Decimal64(..) | Timestamp(..) | Time64(_) => {
                pack(&data.buffer::<i64>(0)[..data.len()], data.nulls(), data_type)
            }
            _ => None,
        };
        packed.unwrap_or(Self::Plain(array))
    }

    /// Makes a block with `make`, from the values of a field as its file stores them.
    pub fn from_stored(footer: &Footer, field: usize, stored: ArrayRef, make: impl FnOnce(ArrayRef) -> Self) -> Self {
        match footer.as_meant(field, &stored) {
            Ok(values) => make(values),
            Err(_) => Self::Unconverted(Box::new(make(stored))),
        }
    }

    /// The values in as few bytes as possible, and in memory of their own.
    pub fn for_cache(array: ArrayRef) -> Self {
        match Self::new(array) {
            // Numbers may be a part of their page, and would keep all of it in memory.
            Self::Plain(array) if array.data_type().is_primitive() => Self::Plain(copy(&array).unwrap_or(array)),
            block => block,
        }
    }

    /// Integers that lie too far apart to have a useful `domain` are left as they are, since they would only be widened
    /// again.
    pub fn for_one_use(array: ArrayRef) -> Self {
        const SAMPLE_ROWS: usize = 64;
        let places = (0..array.len() as u32).step_by(array.len().div_ceil(SAMPLE_ROWS).max(1));
        let sample =
            array.data_type().is_primitive().then(|| take(&array, &UInt32Array::from_iter_values(places), None));
        match sample.and_then(Result::ok).map(Self::new) {
            Some(Self::Coded(_, Meaning::Offset { greatest, .. }))
                if greatest as usize <= array.len() / ROWS_PER_VALUE =>
            {
                Self::new(array)
            }
            _ => Self::Plain(array),
        }
    }

    /// `value` is an array of one.
    pub fn constant(value: ArrayRef, rows: usize) -> Self {
        Self::Coded(Codes::One(vec![0; rows].into()), Meaning::Entry(value))
    }

    /// The numbers from `first` on, one for each row.
    pub fn ascending(first: u64, rows: usize) -> Self {
        let (least, greatest) = (first as i64, (rows as u32).saturating_sub(1));
        let meaning = Meaning::Offset { data_type: DataType::Int64, least, greatest, has_nulls: false };
        Self::Coded(Codes::Four((0..rows as u32).collect()), meaning)
    }

    /// `values` are those of the rows that are `present`, of which there is at least one. Others get the first.
    pub fn sparse(values: ArrayRef, rows: usize, present: impl Iterator<Item = usize>) -> Self {
        let mut codes = vec![0; rows];
        present.zip(0..).for_each(|(row, code)| codes[row] = code);
        Self::Coded(Codes::Four(codes.into()), Meaning::Entry(values))
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Coded(codes, Meaning::Offset { .. }) => with_codes!(codes, codes => size_of_val(&**codes)),
            Self::Coded(codes, Meaning::Entry(values)) => {
                with_codes!(codes, codes => size_of_val(&**codes)) + values.get_array_memory_size()
            }
            Self::Plain(array) => array.get_array_memory_size(),
            Self::Unconverted(block) => block.memory_bytes(),
        }
    }

    /// Strings in the result may share the block's buffers.
    pub fn take(&self, rows: &Rows) -> Result<ArrayRef, ArrowError> {
        match (self, rows) {
            (Self::Coded(codes, meaning), _) => meaning.of(codes.of(rows)),
            (Self::Plain(array), Rows::Run(run)) => plain(&array.slice(run.start, run.len())),
            (Self::Plain(array), Rows::Picked(rows)) => gather_plain(array, &rows.to_vec().into()),
            (Self::Unconverted(block), _) => block.take(rows),
        }
    }

    /// Like `take`, but it leaves decimals in 64 bits. `None` unless the block has such, of this narrow type.
    pub fn take_narrow(&self, rows: &Rows, narrow: &DataType) -> Option<Result<ArrayRef, ArrowError>> {
        Some(match (self, rows) {
            (Self::Plain(array), Rows::Run(run)) if array.data_type() == narrow => {
                Ok(array.slice(run.start, run.len()))
            }
            (Self::Plain(array), Rows::Picked(rows)) if array.data_type() == narrow => {
                gather(array, &rows.to_vec().into())
            }
            (Self::Coded(codes, Meaning::Entry(values)), _) if values.data_type() == narrow => {
                gather(values, &codes.of(rows))
            }
            (Self::Coded(codes, Meaning::Offset { data_type, least, greatest, has_nulls }), _)
                if narrow_type(data_type).as_ref() == Some(narrow) =>
            {
                let (least, greatest, has_nulls) = (*least, *greatest, *has_nulls);
                Meaning::Offset { data_type: narrow.clone(), least, greatest, has_nulls }.of(codes.of(rows))
            }
            _ => return None,
        })
    }

    /// Like `take`, for an operator that may keep the result, and would be charged for all the memory that it points
    /// to.
    pub fn take_owned(&self, rows: &Rows) -> Result<ArrayRef, ArrowError> {
        // Rows that share their dictionary have equal views for equal texts, which lets operators work once for each.
        let shared_bytes =
            NEGLIGIBLE_BYTES + if let Self::Coded(..) = self { rows.len() * SHARED_BYTES_PER_ROW } else { 0 };
        let is_large = |buffers: &[Buffer]| buffers.iter().map(Buffer::len).sum::<usize>() > shared_bytes;
        // Those that get buffers of their own in any case.
        let is_remade = |array: &ArrayRef| {
            matches!(array.data_type(), DataType::Decimal64(..))
                || array.as_string_view_opt().is_some_and(|strings| is_large(strings.data_buffers()))
        };
        let array = match (self, rows) {
            (Self::Plain(array), Rows::Run(run)) if !is_remade(array) => copy(&array.slice(run.start, run.len()))?,
            _ => self.take(rows)?,
        };
        map_leaf_values(&array, &mut |array| {
            Ok(match (array.as_string_view_opt(), array.as_binary_view_opt()) {
                (Some(strings), _) if is_large(strings.data_buffers()) => Arc::new(own_texts(strings)),
                (_, Some(bytes)) if is_large(bytes.data_buffers()) => Arc::new(bytes.gc()),
                _ => array.clone(),
            })
        })
    }

    /// How many codes there are, if it has any.
    pub fn domain_size(&self) -> Option<usize> {
        match self {
            Self::Coded(_, Meaning::Offset { greatest, has_nulls, .. }) => {
                Some(*greatest as usize + 1 + usize::from(*has_nulls))
            }
            Self::Coded(_, Meaning::Entry(values)) => Some(values.len()),
            _ => None,
        }
    }

    /// The value of every code, in order. Some may occur in no row.
    pub fn domain(&self) -> Result<ArrayRef, ArrowError> {
        match (self, self.domain_size()) {
            (Self::Coded(_, Meaning::Entry(values)), _) => plain(values),
            (Self::Coded(_, offsets), Some(size)) => offsets.of((0..size as u32).collect()),
            _ => unreachable!("a plain block has no domain"),
        }
    }

    /// Two values that all others lie between, if those are at hand and no row is NULL.
    pub fn extremes(&self) -> Option<ArrayRef> {
        let Self::Coded(_, meaning @ Meaning::Offset { greatest, has_nulls: false, .. }) = self else { return None };
        meaning.of(vec![0, *greatest].into()).ok()
    }

    /// Removes from `rows` those whose value is not `wanted`, which goes by `domain`.
    pub fn retain_wanted(&self, wanted: &BooleanBuffer, rows: &mut Vec<u32>) {
        let Self::Coded(codes, _) = self else { unreachable!("a plain block has no domain") };
        // Unlike `Vec::retain`, this has no branch that depends on the row.
        let mut kept = 0;
        with_codes!(codes, codes => for place in 0..rows.len() {
            let row = rows[place];
            rows[kept] = row;
            kept += usize::from(wanted.value(codes[row as usize] as usize));
        });
        rows.truncate(kept);
    }

    /// Clears `keep`, which has a 0 or a 1 for each row, where the row's value is not `wanted`, which goes by `domain`.
    pub fn keep_wanted(&self, wanted: &BooleanBuffer, keep: &mut [u8]) {
        let Self::Coded(codes, _) = self else { unreachable!("a plain block has no domain") };
        let mut runs = wanted.set_slices();
        match (runs.next(), runs.next()) {
            (None, _) => keep.fill(0),
            (Some((0, end)), _) if end == wanted.len() => {}
            // A comparison, unlike a lookup, is done for many rows in one instruction.
            (Some((start, end)), None) => with_codes!(codes, codes => {
                let (first, span) = (start as _, (end - 1 - start) as _);
                keep.iter_mut().zip(codes).for_each(|(keep, code)| *keep &= u8::from(code.wrapping_sub(first) <= span));
            }),
            _ => with_codes!(codes, codes => vector::keep_wanted(codes, wanted, keep)),
        }
    }
}

fn widen<T: Copy + Into<u32>>(code: &T) -> u32 {
    (*code).into()
}

impl Meaning {
    fn of(&self, codes: ScalarBuffer<u32>) -> Result<ArrayRef, ArrowError> {
        let (data_type, least, greatest, has_nulls) = match self {
            Self::Entry(values) => return gather_plain(values, &codes),
            Self::Offset { data_type, least, greatest, has_nulls } => (data_type, *least, *greatest, *has_nulls),
        };
        let codes = codes.iter().copied();
        let (rows, values) = (codes.len(), codes.clone().map(move |code| least.wrapping_add(code.into())));
        let values = match data_type.primitive_width() {
            Some(4) => Buffer::from_vec(codes.clone().map(|code| (least as i32).wrapping_add_unsigned(code)).collect()),
            Some(8) => Buffer::from_vec(values.collect()),
            _ => Buffer::from_vec(values.map(i128::from).collect()),
        };
        let nulls = has_nulls.then(|| nulls_of(codes.map(move |code| code <= greatest)));
        Ok(make_array(ArrayData::builder(data_type.clone()).len(rows).add_buffer(values).nulls(nulls).build()?))
    }
}

impl Codes {
    pub fn of(&self, rows: &Rows) -> ScalarBuffer<u32> {
        ScalarBuffer::from(with_codes!(self, codes => match rows {
            Rows::Run(run) => Vec::from_iter(codes[run.clone()].iter().map(widen)),
            Rows::Picked(rows) => Vec::from_iter(rows.iter().map(|row| widen(&codes[*row as usize]))),
        }))
    }

    pub fn to_vec(&self) -> Vec<u32> {
        with_codes!(self, codes => codes.iter().map(widen).collect())
    }

    /// The narrowest that holds `greatest`. Rows that are NULL get that code.
    fn new(mut distances: Vec<u32>, least: i32, nulls: Option<&NullBuffer>, greatest: u32) -> Self {
        let code = move |distance: &u32| distance.wrapping_sub(least as u32);
        let mut codes = match greatest {
            0..=0xff => Self::One(distances.iter().map(|it| code(it) as u8).collect()),
            0x100..=0xffff => Self::Two(distances.iter().map(|it| code(it) as u16).collect()),
            _ => {
                distances.iter_mut().for_each(|it| *it = code(it));
                Self::Four(distances.into())
            }
        };
        if let Some(nulls) = nulls {
            with_codes!(&mut codes, codes => (!nulls.inner()).set_indices().for_each(|row| codes[row] = greatest as _));
        }
        codes
    }
}

/// `None` if the values are too far apart to gain from it.
///
/// They are narrowed before their least and greatest are looked for, since not every x86 processor can compare several
/// numbers of 64 bits at once.
fn pack<T: ArrowNativeType + Into<i64>>(
    values: &[T],
    nulls: Option<&NullBuffer>,
    data_type: DataType,
) -> Option<Block> {
    const REACH: i64 = 1 << 31;
    let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
    let first = *values.get(nulls.map_or(Some(0), |nulls| nulls.valid_indices().next())?)?;
    let mut values = Cow::Borrowed(values);
    if let Some(nulls) = nulls {
        let values = values.to_mut();
        (!nulls.inner()).set_indices().for_each(|row| values[row] = first);
    }
    let first: i64 = first.into();
    let lowest = first.checked_sub(REACH).filter(|_| first.checked_add(REACH).is_some())?;
    let mut distances = Vec::with_capacity(values.len());
    for values in values.chunks(1024) {
        if values.iter().fold(0, |any, value| any | (*value).into().wrapping_sub(lowest)) >> 32 != 0 {
            return None;
        }
        distances.extend(values.iter().map(|value| (*value).into().wrapping_sub(first) as u32));
    }
    let (least, greatest) =
        distances.iter().fold((0, 0), |(least, greatest), it| (least.min(*it as i32), greatest.max(*it as i32)));
    let (greatest, has_nulls) =
        (Some(i32::abs_diff(greatest, least)).filter(|it| *it < u32::MAX - 1)?, nulls.is_some());
    let codes = Codes::new(distances, least, nulls, greatest + u32::from(has_nulls));
    Some(Block::Coded(codes, Meaning::Offset { data_type, least: first + i64::from(least), greatest, has_nulls }))
}

#[cfg(test)]
mod tests {
    use arrow::array::{Decimal64Array, Int32Array, Int64Array};
    use arrow::compute::cast;

    use super::*;

    fn samples() -> Vec<ArrayRef> {
        let mut samples: Vec<ArrayRef> = vec![
            Arc::new(Int32Array::from(vec![Some(i32::MIN), None, Some(i32::MAX - 2)])),
            Arc::new(Int32Array::from(vec![i32::MIN, i32::MAX, 0])),
            Arc::new(Int64Array::from(vec![Some(i64::MAX), None, Some(i64::MAX - 1)])),
            Arc::new(Int64Array::from(vec![i64::MIN, i64::MAX, 0])),
            Arc::new(Int64Array::new_null(3)),
            Arc::new(Decimal64Array::from(vec![Some(-5), Some(7), None])),
        ];
        for (span, null) in [254, 255, 256, 65_534, 65_535, 65_536].into_iter().flat_map(|span| [(span, 7), (span, -1)])
        {
            samples.push(Arc::new(Int64Array::from_iter((0..=100).map(|n| (n != null).then_some(n * span / 100 - 9)))));
        }
        samples
    }

    #[test]
    fn a_block_gives_back_what_it_was_made_from() {
        for array in samples() {
            let wide = |array: &ArrayRef| cast(array, &canonical(array.data_type())).unwrap();
            let (block, rows) = (Block::new(array.clone()), array.len());
            assert_eq!(&wide(&block.take_owned(&Rows::Run(1..rows)).unwrap()), &wide(&array.slice(1, rows - 1)));
            let picked = [0, rows as u32 - 1];
            let expected = take(&array, &UInt32Array::from(picked.to_vec()), None).unwrap();
            assert_eq!(&wide(&block.take(&Rows::Picked(&picked)).unwrap()), &wide(&expected));
        }
    }

    #[test]
    fn wanting_values_of_the_domain_keeps_the_rows_that_have_them() {
        for array in samples() {
            let block = Block::new(array.clone());
            if block.domain_size().is_none_or(|size| size > 1 << 17) {
                continue;
            }
            let domain = block.domain().unwrap();
            let values = block.take(&Rows::Run(0..array.len())).unwrap();
            let code = |row| (0..domain.len()).rfind(|code| *domain.slice(*code, 1) == *values.slice(row, 1)).unwrap();
            let rows = [0, 1, 7.min(array.len() - 1), array.len() - 1].map(|row| (row, code(row)));
            let tests: [&dyn Fn(usize) -> bool; 4] =
                [&|_| false, &|code| code > 0, &|code| code % 2 == 0, &|code| domain.is_null(code)];
            for wanted in tests {
                let mut keep = vec![1; array.len()];
                block.keep_wanted(&BooleanBuffer::collect_bool(domain.len(), wanted), &mut keep);
                assert!(rows.iter().all(|(row, code)| (keep[*row] == 1) == wanted(*code)));
                let mut listed = Vec::from_iter(0..array.len() as u32);
                block.retain_wanted(&BooleanBuffer::collect_bool(domain.len(), wanted), &mut listed);
                assert!(listed.into_iter().eq((0..array.len() as u32).filter(|row| keep[*row as usize] == 1)));
            }
        }
    }
}
