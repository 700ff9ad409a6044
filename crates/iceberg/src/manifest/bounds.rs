//! Gathers what entries record about each column, as slices of their blocks, and makes arrays of it at the end.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, BinaryViewArray, BooleanArray, PrimitiveArray, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Float32Type, Float64Type, Int32Type, Int64Type};
use holdfast_tables::error::Parsed;
use holdfast_tables::prune::Bounds;
use iceberg::spec::{PrimitiveLiteral, PrimitiveType, Schema};

use crate::types;

/// Of one column in one file.
#[derive(Clone, Copy, Default)]
pub struct Recorded<'a> {
    pub lower: Option<&'a [u8]>,
    pub upper: Option<&'a [u8]>,
    pub nulls: Option<u64>,
}

pub struct BoundsBuilder<'a> {
    /// In order of id.
    columns: Vec<Column<'a>>,
    entries: usize,
}

struct Column<'a> {
    id: i32,
    kind: &'a PrimitiveType,
    /// For each entry, as far as the last that spoke of this column.
    recorded: Vec<Recorded<'a>>,
}

impl<'a> BoundsBuilder<'a> {
    pub fn new(schema: &'a Schema, is_wanted: impl Fn(i32) -> bool) -> Self {
        let fields = schema.as_struct().fields().iter().filter(|field| is_wanted(field.id));
        let primitive = fields.filter_map(|field| Some((field.id, field.field_type.as_primitive_type()?)));
        let mut columns: Vec<_> = primitive.map(|(id, kind)| Column { id, kind, recorded: Vec::new() }).collect();
        columns.sort_by_key(|column| column.id);
        Self { columns, entries: 0 }
    }

    /// For the entry that is being read. `None` for a field that is nested, not wanted, or no longer in the schema.
    pub fn column(&mut self, id: i32) -> Option<&mut Recorded<'a>> {
        let position = self.columns.binary_search_by_key(&id, |column| column.id).ok()?;
        let recorded = &mut self.columns[position].recorded;
        recorded.resize(self.entries + 1, Recorded::default());
        recorded.last_mut()
    }

    pub fn keep_entry(&mut self) {
        self.entries += 1;
    }

    pub fn discard_entry(&mut self) {
        self.columns.iter_mut().for_each(|column| column.recorded.truncate(self.entries));
    }

    pub fn finish(self) -> Parsed<HashMap<i32, Bounds>> {
        let finish = |Column { id, kind, mut recorded }: Column| {
            recorded.resize(self.entries, Recorded::default());
            let min = array(kind, recorded.iter().map(|it| it.lower))?;
            let max = array(kind, recorded.iter().map(|it| it.upper))?;
            Ok((id, Bounds { min, max, nulls: recorded.iter().map(|it| it.nulls).collect() }))
        };
        self.columns.into_iter().map(finish).collect()
    }
}

/// Decodes Iceberg's binary form of single values. A bound that does not decode is unknown.
///
/// Caches keep these arrays, so views are compacted: their builder takes 8 KiB for the first value of over 12 bytes.
fn array<'a>(kind: &PrimitiveType, values: impl Iterator<Item = Option<&'a [u8]>>) -> Parsed<ArrayRef> {
    let data_type = types::data_type(kind);
    let plain: ArrayRef = match data_type {
        DataType::Boolean => Arc::new(
            values
                .map(|bytes| Some(types::bound(bytes?, kind)? == PrimitiveLiteral::Boolean(true)))
                .collect::<BooleanArray>(),
        ),
        // DuckDB 1.5 truncates a bound in the middle of a character.
        DataType::Utf8View => {
            Arc::new(values.map(|bytes| str::from_utf8(bytes?).ok()).collect::<StringViewArray>().gc())
        }
        DataType::BinaryView => Arc::new(values.collect::<BinaryViewArray>().gc()),
        // A bound that was cut short does not fit, and the cast makes it unknown.
        DataType::FixedSizeBinary(_) => Arc::new(values.collect::<BinaryArray>()),
        DataType::Int32 | DataType::Date32 => Arc::new(numbers::<Int32Type>(kind, values, |literal| match literal {
            PrimitiveLiteral::Int(number) => Some(*number),
            _ => None,
        })),
        DataType::Float32 => Arc::new(numbers::<Float32Type>(kind, values, |literal| match literal {
            PrimitiveLiteral::Float(number) => Some(number.0),
            _ => None,
        })),
        DataType::Float64 => Arc::new(numbers::<Float64Type>(kind, values, |literal| match literal {
            PrimitiveLiteral::Double(number) => Some(number.0),
            _ => None,
        })),
        DataType::Decimal128(precision, scale) => {
            let unscaled = numbers::<Decimal128Type>(kind, values, |literal| match literal {
                PrimitiveLiteral::Int128(number) => Some(*number),
                _ => None,
            });
            Arc::new(unscaled.with_data_type(DataType::Decimal128(precision, scale)))
        }
        _ => Arc::new(numbers::<Int64Type>(kind, values, |literal| match literal {
            PrimitiveLiteral::Long(number) => Some(*number),
            _ => None,
        })),
    };
    Ok(cast(&plain, &data_type)?)
}

fn numbers<'a, T: ArrowPrimitiveType>(
    kind: &PrimitiveType,
    values: impl Iterator<Item = Option<&'a [u8]>>,
    number: impl Fn(&PrimitiveLiteral) -> Option<T::Native>,
) -> PrimitiveArray<T> {
    values.map(|bytes| number(&types::bound(bytes?, kind)?)).collect()
}

#[test]
fn one_bound_takes_about_its_own_size() {
    for kind in [PrimitiveType::String, PrimitiveType::Binary] {
        let bounds = array(&kind, [Some(b"thirteen long".as_slice())].into_iter()).unwrap();
        assert!(bounds.get_buffer_memory_size() < 256, "{kind}: {}", bounds.get_buffer_memory_size());
    }
}
