//! Reading and making columns of arrays. A map is an array of entries here.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, ListArray, MapArray, NullBufferBuilder, StructArray, UInt32Array, new_null_array,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, Field};
use datafusion::common::{Result, internal_err};
use itertools::Itertools;

use crate::kernel::{bytes_of_rows, check_size, total_bytes};
use crate::types::map_entries;
use crate::{Invocation, Type};

/// The index that stands for a NULL.
pub const NO_ELEMENT: u32 = u32::MAX;
/// The least that an element costs while a result is made: its index, and a narrow value.
const ELEMENT_BYTES: usize = 8;

/// A column of arrays or maps. One of a single row stands for every row.
#[derive(Clone)]
pub struct Lists {
    /// May hold elements of NULL rows, on which nothing must fail.
    pub values: ArrayRef,
    offsets: OffsetBuffer<i32>,
    /// Where the first row begins in `values`.
    base: usize,
    nulls: Option<NullBuffer>,
}

impl Lists {
    pub fn new(array: &ArrayRef) -> Result<Self> {
        let (values, offsets): (&dyn Array, _) = match array.data_type() {
            DataType::List(_) => (array.as_list::<i32>().values(), array.as_list().offsets()),
            DataType::Map(..) => (array.as_map().entries(), array.as_map().offsets()),
            other => return internal_err!("a kernel reads {other} as an array"),
        };
        let (start, end) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
        Ok(Self {
            values: values.slice(start, end - start),
            offsets: offsets.clone(),
            base: 0,
            nulls: array.nulls().cloned(),
        })
    }

    pub fn arg(call: &Invocation, position: usize) -> Result<Self> {
        Self::new(call.raw(position))
    }

    /// The first `count` arguments, with all their elements in the same `values`.
    pub fn merged(call: &Invocation, count: usize) -> Result<Vec<Self>> {
        let mut all: Vec<Self> = (0..count).map(|position| Self::arg(call, position)).try_collect()?;
        let values = concatenate(&all.iter().map(|lists| &lists.values).collect_vec())?;
        let mut base = 0;
        for lists in &mut all {
            lists.base = base;
            base += std::mem::replace(&mut lists.values, Arc::clone(&values)).len();
        }
        Ok(all)
    }

    /// The places of a row's elements in `values`, unless it is NULL.
    #[inline]
    pub fn get(&self, row: usize) -> Option<Range<u32>> {
        let row = if self.is_constant() { 0 } else { row };
        let place = |row: usize| (self.offsets[row] - self.offsets[0]) as u32 + self.base as u32;
        self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)).then(|| place(row)..place(row + 1))
    }

    pub fn is_constant(&self) -> bool {
        self.offsets.len() == 2
    }

    /// One field of each element, such as the keys of maps.
    pub fn part(&self, field: usize) -> Self {
        Self { values: Arc::clone(self.values.as_struct().column(field)), ..self.clone() }
    }

    /// The elements of `rows` rows, and nothing else.
    pub fn flatten(&self, rows: usize) -> Result<(Shape, ArrayRef)> {
        let shape = Shape::new((0..rows).map(|row| self.get(row).map(|range| range.len())))?;
        if self.offsets.len() == rows + 1 && shape.total() == self.values.len() {
            return Ok((shape, Arc::clone(&self.values)));
        }
        let indices = (0..rows).filter_map(|row| self.get(row)).flatten().collect_vec();
        Ok((shape, gather(&self.values, &indices)?))
    }
}

/// How a flat column is cut into rows.
#[derive(Clone)]
pub struct Shape {
    offsets: OffsetBuffer<i32>,
    nulls: Option<NullBuffer>,
}

impl Shape {
    /// From the length of each row that is not NULL.
    pub fn new(lengths: impl IntoIterator<Item = Option<usize>>) -> Result<Self> {
        Self::try_new(lengths.into_iter().map(Ok))
    }

    pub fn try_new(lengths: impl Iterator<Item = Result<Option<usize>>>) -> Result<Self> {
        let (mut offsets, mut nulls, mut end) = (vec![0], NullBufferBuilder::new(lengths.size_hint().0), 0usize);
        for length in lengths {
            let length = length?;
            end = end.saturating_add(length.unwrap_or(0));
            check_size(end.saturating_mul(ELEMENT_BYTES))?;
            offsets.push(end as i32);
            nulls.append(length.is_some());
        }
        Ok(Self { offsets: OffsetBuffer::new(offsets.into()), nulls: nulls.finish() })
    }

    pub fn total(&self) -> usize {
        self.offsets[self.offsets.len() - 1] as usize
    }

    #[inline]
    pub fn get(&self, row: usize) -> Option<Range<usize>> {
        let is_valid = self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        is_valid.then(|| self.offsets[row] as usize..self.offsets[row + 1] as usize)
    }

    pub fn ranges(&self) -> impl Iterator<Item = Option<Range<usize>>> {
        (0..self.offsets.len() - 1).map(|row| self.get(row))
    }

    /// The row of each element.
    pub fn rows(&self) -> Vec<u32> {
        let mut rows = Vec::with_capacity(self.total());
        self.offsets[1..].iter().zip(0..).for_each(|(&end, row)| rows.resize(end as usize, row));
        rows
    }

    pub fn list(self, values: ArrayRef) -> Result<ArrayRef> {
        let field = Field::new_list_field(values.data_type().clone(), true);
        Ok(Arc::new(ListArray::try_new(field.into(), self.offsets, values, self.nulls)?))
    }

    /// The keys must be known to be distinct, and not NULL.
    pub fn map(self, keys: ArrayRef, values: ArrayRef) -> Result<ArrayRef> {
        let field = map_entries(keys.data_type().clone(), values.data_type().clone());
        let DataType::Struct(pair) = field.data_type() else { return internal_err!("a map's entries are rows") };
        let entries = StructArray::try_new(pair.clone(), vec![keys, values], None)?;
        Ok(Arc::new(MapArray::try_new(field, self.offsets, entries, self.nulls, false)?))
    }
}

/// For each row, which elements of some other column it is made of.
pub struct Picks {
    pub shape: Shape,
    pub indices: Vec<u32>,
}

impl Picks {
    /// A row is NULL if its `input` is. Otherwise `pick` appends its indices.
    pub fn collect<I>(
        rows: usize,
        input: impl Fn(usize) -> Option<I>,
        mut pick: impl FnMut(I, &mut Vec<u32>) -> Result<()>,
    ) -> Result<Self> {
        let mut indices = Vec::new();
        let shape = Shape::try_new((0..rows).map(|row| {
            holdfast_interrupt::check();
            let before = indices.len();
            input(row).map(|input| pick(input, &mut indices).map(|()| indices.len() - before)).transpose()
        }))?;
        Ok(Self { shape, indices })
    }

    /// For a choice that cannot fail. `None` is a NULL row.
    pub fn of<I: IntoIterator<Item = u32>>(rows: usize, pick: impl Fn(usize) -> Option<I>) -> Result<Self> {
        Self::collect(rows, pick, |picked, indices| {
            indices.extend(picked);
            Ok(())
        })
    }

    pub fn list(self, values: &ArrayRef) -> Result<ArrayRef> {
        self.shape.list(gather(values, &self.indices)?)
    }

    pub fn map(self, keys: &ArrayRef, values: &ArrayRef) -> Result<ArrayRef> {
        self.shape.map(gather(keys, &self.indices)?, gather(values, &self.indices)?)
    }
}

/// `take`, within the limit of a batch. An index may be [`NO_ELEMENT`].
pub fn gather(values: &ArrayRef, indices: &[u32]) -> Result<ArrayRef> {
    check_size(match values.data_type().primitive_width() {
        Some(width) => width * indices.len(),
        None => {
            let bytes = bytes_of_rows(values);
            indices.iter().filter_map(|&index| bytes.get(index as usize)).sum()
        }
    })?;
    if values.is_empty() {
        return Ok(new_null_array(values.data_type(), indices.len()));
    }
    let indices = if indices.contains(&NO_ELEMENT) {
        indices.iter().map(|&index| (index != NO_ELEMENT).then_some(index)).collect()
    } else {
        UInt32Array::from(indices.to_vec())
    };
    Ok(take(values, &indices, None)?)
}

/// `concat`, within the limit of a batch.
pub fn concatenate(arrays: &[&ArrayRef]) -> Result<ArrayRef> {
    let mut bytes = 0;
    for array in arrays {
        bytes += array.data_type().primitive_width().map_or_else(|| total_bytes(array), |width| width * array.len());
        check_size(bytes)?;
    }
    Ok(concat(&arrays.iter().map(|array| array.as_ref()).collect_vec())?)
}

/// Whether the value at an index is NULL, which Arrow does not say by itself of the type `unknown`.
pub fn null_test(array: &ArrayRef) -> impl Fn(usize) -> bool + use<> {
    let nulls = array.logical_nulls();
    move |index| nulls.as_ref().is_some_and(|nulls| nulls.is_null(index))
}

/// The type of an array's elements, or of a map's keys.
pub fn element_type(ty: &Type) -> &Type {
    ty.children().first().copied().unwrap_or(ty)
}
