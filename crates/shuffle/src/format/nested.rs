//! Lists, maps and rows, whose parts are stored as columns of their own.
//!
//! ```text
//! lists = lengths, as words | a zero for every 256 elements | the column of the elements
//! rows  = the column of each field
//! ```
//!
//! A map is a list of rows. Equal elements take no bits at all, so the zeros are what bounds the memory that a block can ask for.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, MapArray, StructArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, FieldRef};
use arrow::error::ArrowError;

use super::block::Body;
use super::columns::{decode_column, numbers};
use super::values::{Column, Order, Span, Values, numbered, offsets_of};
use super::{take, words};
use crate::compact::list_parts;
use crate::{Corrupt, ShuffleError};

const ELEMENTS_PER_ZERO: usize = 256;

/// The elements of all the lists within a column, at any depth.
pub(super) fn element_count(column: &ArrayRef) -> usize {
    match list_parts(column) {
        Some((_, elements)) => elements.len() + element_count(&elements),
        None => column.as_struct_opt().map_or(0, |rows| rows.columns().iter().map(element_count).sum()),
    }
}

/// For a column of rows, lists or maps.
pub(super) fn scatter(parts: &[ArrayRef], order: &Order) -> Result<Box<dyn Values>, ArrowError> {
    let Some(first) = parts[0].as_struct_opt() else { return Ok(Box::new(Lists::scatter(parts, order)?)) };
    let field = |index| Vec::from_iter(parts.iter().map(|part| Arc::clone(part.as_struct().column(index))));
    let fields = (0..first.num_columns()).map(|index| Column::scatter(&field(index), order));
    Ok(Box::new(Fields(fields.collect::<Result<_, _>>()?)))
}

struct Fields(Vec<Column>);

impl Values for Fields {
    fn bytes(&self, rows: &Range<usize>) -> usize {
        self.0.iter().map(|field| field.bytes(rows)).sum()
    }

    fn put(&self, span: &Span, out: &mut Vec<u8>) -> Result<usize, ArrowError> {
        self.0.iter().map(|field| field.put(span, out)).sum()
    }
}

struct Lists {
    lengths: Vec<i32>,
    /// The number of elements before each place, and of all.
    offsets: Vec<usize>,
    elements: Column,
}

impl Lists {
    fn scatter(parts: &[ArrayRef], order: &Order) -> Result<Self, ArrowError> {
        let (mut lengths, mut elements) = (vec![0; order.places.len()], Vec::new());
        for (rows, part) in numbered(parts) {
            let (ends, own) = list_parts(part).expect("all parts have one type");
            order.places[rows].iter().zip(ends.windows(2)).for_each(|(at, it)| lengths[*at as usize] = it[1] - it[0]);
            elements.push(own);
        }
        let offsets = offsets_of(&lengths)?;
        let [mut places, mut partitions] = [(); 2].map(|()| Vec::with_capacity(offsets[lengths.len()]));
        for (place, partition) in order.places.iter().zip(order.partitions) {
            places.extend(offsets[*place as usize] as u32..offsets[*place as usize + 1] as u32);
            partitions.resize(places.len(), *partition);
        }
        let elements = Column::scatter(&elements, &Order { partitions: &partitions, places: &places, ..*order })?;
        Ok(Self { lengths, offsets, elements })
    }

    fn elements_of(&self, rows: &Range<usize>) -> Range<usize> {
        self.offsets[rows.start]..self.offsets[rows.end]
    }
}

impl Values for Lists {
    fn bytes(&self, rows: &Range<usize>) -> usize {
        rows.len() * size_of::<i32>() + self.elements.bytes(&self.elements_of(rows))
    }

    fn put(&self, Span { partition, rows }: &Span, out: &mut Vec<u8>) -> Result<usize, ArrowError> {
        let elements = Span { partition: *partition, rows: self.elements_of(rows) };
        words::put(out, &self.lengths[rows.clone()]);
        out.resize(out.len() + elements.rows.len() / ELEMENTS_PER_ZERO, 0);
        Ok(rows.len() * size_of::<i32>() + self.elements.put(&elements, out)?)
    }
}

pub(super) fn decode(
    data_type: &DataType,
    rows: usize,
    bodies: &mut [Body],
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef, ShuffleError> {
    Ok(match data_type {
        DataType::List(element) => {
            let (offsets, elements) = decode_lists(element, rows, bodies)?;
            Arc::new(ListArray::try_new(Arc::clone(element), offsets, elements, nulls)?)
        }
        DataType::Map(entry, is_sorted) => {
            let (offsets, entries) = decode_lists(entry, rows, bodies)?;
            Arc::new(MapArray::try_new(Arc::clone(entry), offsets, entries.as_struct().clone(), nulls, *is_sorted)?)
        }
        DataType::Struct(fields) => {
            let columns = fields.iter().map(|field| decode_column(field.data_type(), rows, bodies));
            Arc::new(StructArray::try_new_with_length(fields.clone(), columns.collect::<Result<_, _>>()?, nulls, rows)?)
        }
        _ => unreachable!("no other type is of this kind"),
    })
}

fn decode_lists(
    element: &FieldRef,
    rows: usize,
    bodies: &mut [Body],
) -> Result<(OffsetBuffer<i32>, ArrayRef), ShuffleError> {
    let offsets = offsets_of(&numbers(rows, bodies)?).map_err(|_| Corrupt("lists are too long for one batch"))?;
    let (mut of_elements, mut row) = (Vec::with_capacity(bodies.len()), 0);
    for body in bodies.iter_mut() {
        let count = offsets[row + body.rows as usize] - offsets[row];
        take(&mut body.bytes, count / ELEMENTS_PER_ZERO)?;
        of_elements.push(Body { rows: count as u32, ..*body });
        row += body.rows as usize;
    }
    let elements = decode_column(element.data_type(), offsets[rows], &mut of_elements)?;
    bodies.iter_mut().zip(of_elements).for_each(|(body, rest)| body.bytes = rest.bytes);
    Ok((OffsetBuffer::new(offsets.into_iter().map(|offset| offset as i32).collect()), elements))
}
