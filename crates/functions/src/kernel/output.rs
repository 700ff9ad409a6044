//! The Rust values that a kernel can give as its result.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, BinaryViewBuilder, BooleanBuilder, FixedSizeBinaryBuilder, ListArray,
    NullBufferBuilder, StringViewBuilder, make_array,
};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::Field;
use datafusion::common::{DataFusionError, Result, internal_err};

use super::{Column, Input};
use crate::Type;
use crate::error::invalid_value;

/// What one kernel may make of one batch. A failed allocation would end the worker, and every query on it.
const MAX_BATCH_BYTES: usize = 1 << 30;

type FailedRow = (usize, DataFusionError);

pub trait Output: Sized {
    type Builder;

    fn builder(ty: &Type, rows: usize) -> Self::Builder;

    fn push(builder: &mut Self::Builder, value: Option<Self>) -> Result<()>;

    /// Pushes a value for each of the rows, up to the first that fails.
    #[inline(always)]
    fn extend(
        builder: &mut Self::Builder,
        rows: Range<usize>,
        mut value: impl FnMut(usize) -> Result<Self>,
    ) -> Result<Option<FailedRow>> {
        for row in rows {
            match value(row) {
                Ok(value) => Self::push(builder, Some(value))?,
                Err(failure) => return Ok(Some((row, failure))),
            }
        }
        Ok(None)
    }

    fn finish(builder: Self::Builder, ty: &Type) -> Result<ArrayRef>;
}

#[inline]
pub fn check_size(bytes: usize) -> Result<()> {
    if bytes > MAX_BATCH_BYTES {
        return Err(invalid_value("a function's results take more than 1 GiB for one batch of rows"));
    }
    Ok(())
}

impl<T: Output> Output for Option<T> {
    type Builder = T::Builder;

    fn builder(ty: &Type, rows: usize) -> Self::Builder {
        T::builder(ty, rows)
    }

    #[inline(always)]
    fn push(builder: &mut Self::Builder, value: Option<Self>) -> Result<()> {
        T::push(builder, value.flatten())
    }

    fn finish(builder: Self::Builder, ty: &Type) -> Result<ArrayRef> {
        T::finish(builder, ty)
    }
}

/// A number makes any type of its width, as it reads any.
macro_rules! primitive_output {
    ($($native:ty: $is_float:literal),+) => {$(
        impl Output for $native {
            type Builder = (Vec<Self>, NullBufferBuilder);

            fn builder(_: &Type, rows: usize) -> Self::Builder {
                (Vec::with_capacity(rows), NullBufferBuilder::new(rows))
            }

            #[inline(always)]
            fn push((values, nulls): &mut Self::Builder, value: Option<Self>) -> Result<()> {
                nulls.append(value.is_some());
                values.push(value.unwrap_or_default());
                Ok(())
            }

            #[inline(always)]
            fn extend(
                (values, nulls): &mut Self::Builder,
                rows: Range<usize>,
                mut value: impl FnMut(usize) -> Result<Self>,
            ) -> Result<Option<FailedRow>> {
                let (start, mut failed) = (values.len(), None);
                values.resize(start + rows.len(), Self::default());
                for (slot, row) in values[start..].iter_mut().zip(rows.clone()) {
                    match value(row) {
                        Ok(value) => *slot = value,
                        Err(failure) => {
                            failed = Some((row, failure));
                            break;
                        }
                    }
                }
                let count = failed.as_ref().map_or(rows.end, |(row, _)| *row) - rows.start;
                values.truncate(start + count);
                nulls.append_n_non_nulls(count);
                Ok(failed)
            }

            fn finish((values, mut nulls): Self::Builder, ty: &Type) -> Result<ArrayRef> {
                let data_type = ty.to_arrow();
                if data_type.primitive_width() != Some(size_of::<Self>()) || data_type.is_floating() != $is_float {
                    return internal_err!("a kernel makes {ty} of {}", stringify!($native));
                }
                let data = ArrayData::builder(data_type).len(values.len()).nulls(nulls.finish());
                Ok(make_array(data.add_buffer(Buffer::from_vec(values)).build()?))
            }
        }
    )+};
}

primitive_output!(i8: false, i16: false, i32: false, i64: false, i128: false, f32: true, f64: true);

impl Output for bool {
    type Builder = BooleanBuilder;

    fn builder(_: &Type, rows: usize) -> Self::Builder {
        BooleanBuilder::with_capacity(rows)
    }

    #[inline(always)]
    fn push(builder: &mut Self::Builder, value: Option<Self>) -> Result<()> {
        builder.append_option(value);
        Ok(())
    }

    fn finish(mut builder: Self::Builder, _: &Type) -> Result<ArrayRef> {
        Ok(Arc::new(builder.finish()))
    }
}

macro_rules! view_output {
    ($builder:ty: $($value:ty),+) => {$(
        impl Output for $value {
            /// With the bytes so far.
            type Builder = ($builder, usize);

            fn builder(_: &Type, rows: usize) -> Self::Builder {
                (<$builder>::with_capacity(rows), 0)
            }

            #[inline]
            fn push((builder, bytes): &mut Self::Builder, value: Option<Self>) -> Result<()> {
                *bytes += value.as_ref().map_or(0, |value| value.len());
                check_size(*bytes)?;
                builder.append_option(value);
                Ok(())
            }

            fn finish((mut builder, _): Self::Builder, _: &Type) -> Result<ArrayRef> {
                Ok(Arc::new(builder.finish()))
            }
        }
    )+};
}

view_output!(StringViewBuilder: &str, String, Cow<'_, str>);
view_output!(BinaryViewBuilder: &[u8], Vec<u8>, Cow<'_, [u8]>);

/// A `uuid` or an `ipaddress`.
impl Output for [u8; 16] {
    type Builder = FixedSizeBinaryBuilder;

    fn builder(_: &Type, rows: usize) -> Self::Builder {
        FixedSizeBinaryBuilder::with_capacity(rows, 16)
    }

    fn push(builder: &mut Self::Builder, value: Option<Self>) -> Result<()> {
        match value {
            Some(value) => builder.append_value(value)?,
            None => builder.append_null(),
        }
        Ok(())
    }

    fn finish(mut builder: Self::Builder, _: &Type) -> Result<ArrayRef> {
        Ok(Arc::new(builder.finish()))
    }
}

/// An array.
impl<T: Output> Output for Vec<T> {
    /// The elements, each row's end among them, and the NULL rows.
    type Builder = (T::Builder, Vec<i32>, NullBufferBuilder);

    fn builder(ty: &Type, rows: usize) -> Self::Builder {
        (T::builder(element_of(ty), rows), vec![0], NullBufferBuilder::new(rows))
    }

    fn push((elements, offsets, nulls): &mut Self::Builder, value: Option<Self>) -> Result<()> {
        const WIDEST_ELEMENT: usize = 16;
        let end = offsets[offsets.len() - 1] as usize + value.as_ref().map_or(0, Vec::len);
        check_size(end * WIDEST_ELEMENT)?;
        offsets.push(end as i32);
        nulls.append(value.is_some());
        value.into_iter().flatten().try_for_each(|element| T::push(elements, Some(element)))
    }

    fn finish((elements, offsets, mut nulls): Self::Builder, ty: &Type) -> Result<ArrayRef> {
        let elements = T::finish(elements, element_of(ty))?;
        let field = Arc::new(Field::new_list_field(elements.data_type().clone(), true));
        Ok(Arc::new(ListArray::try_new(field, OffsetBuffer::new(offsets.into()), elements, nulls.finish())?))
    }
}

fn element_of(ty: &Type) -> &Type {
    if let Type::Array(element) = ty { element } else { ty }
}

/// Applies `f` to each value of an array that is not NULL.
#[inline]
pub fn map_array<'a, A: Input<'a>, R: Output>(
    array: &'a ArrayRef,
    from: &Type,
    to: &Type,
    mut f: impl FnMut(A) -> Result<R>,
) -> Result<ArrayRef> {
    let values = Column::new(array, from, false)?;
    collect_present(to, array.len(), values.missing(array.len()), &Err, |row| f(values.present(row)))
}

/// An array with NULL for each row that is `missing`, and `value` of its number for each other. A row that fails is NULL too,
/// unless `catch` gives its failure back.
///
/// It goes by runs of rows that are present, so the inner loop tests no NULL, and does not check for a cancel.
#[inline]
pub(super) fn collect_present<R: Output>(
    ty: &Type,
    rows: usize,
    missing: Option<NullBuffer>,
    catch: &dyn Fn(DataFusionError) -> Result<()>,
    mut value: impl FnMut(usize) -> Result<R>,
) -> Result<ArrayRef> {
    let (mut builder, mut done) = (R::builder(ty, rows), 0);
    for run in present_runs(rows, missing) {
        holdfast_interrupt::check();
        for _ in done..run.start {
            R::push(&mut builder, None)?;
        }
        done = run.start;
        #[allow(clippy::redundant_closure, reason = "a call through `&mut value` is not inlined")]
        while let Some((row, failure)) = R::extend(
            &mut builder,
            done..run.end,
            #[inline(always)]
            |row| value(row),
        )? {
            catch(failure)?;
            R::push(&mut builder, None)?;
            done = row + 1;
        }
        done = run.end;
    }
    R::finish(builder, ty)
}

/// The runs of rows that are not missing, each of a bounded length, and then an empty one at the end.
fn present_runs(rows: usize, missing: Option<NullBuffer>) -> Vec<Range<usize>> {
    const MOST_ROWS: usize = 128;
    let mut runs = Vec::new();
    let mut add = |(mut start, end): (usize, usize)| {
        while start < end {
            runs.push(start..end.min(start + MOST_ROWS));
            start += MOST_ROWS;
        }
    };
    match missing {
        Some(missing) => missing.valid_slices().for_each(add),
        None => add((0, rows)),
    }
    runs.push(rows..rows);
    runs
}
