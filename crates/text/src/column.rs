//! Gathers values into Arrow arrays of any type that a text table may have.

use std::borrow::Cow;
use std::collections::HashMap;
use std::mem::{replace, take};
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryViewBuilder, BooleanArray, Decimal128Array, Float64Array, Int64Array, ListArray, MapArray,
    NullBufferBuilder, StringViewBuilder, StructArray,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Fields};
use arrow::error::ArrowError;
use holdfast_functions::json::reader::Guess;
use holdfast_tables::schema::children;
use holdfast_tables::text::{HiveLines, OpenXOptions, Serde, Syntax, TextFormat};

use crate::reader::Wanted;

/// A value that is not nested, and that fits its column's type. A date or a timestamp is an integer.
#[derive(Debug, PartialEq)]
pub enum Value<'a> {
    Null,
    Boolean(bool),
    Integer(i64),
    Float(f64),
    Decimal(i128),
    Text(Cow<'a, str>),
    Bytes(Vec<u8>),
}

pub struct Column {
    pub data_type: DataType,
    nulls: NullBufferBuilder,
    pub values: Values,
}

pub enum Values {
    Booleans(Vec<bool>),
    Integers(Vec<i64>),
    Floats(Vec<f64>),
    Decimals(Vec<i128>),
    /// With the most characters that a value keeps.
    Texts(StringViewBuilder, Option<u32>),
    Bytes(BinaryViewBuilder),
    /// The offsets, and the items of a list or the keys and values of a map.
    Lists(Vec<i32>, Vec<Column>),
    Structs(Record),
}

/// The fields of a row or of a struct.
pub struct Record {
    /// What JSON calls each field, be it read or not.
    pub keys: Vec<String>,
    pub guesses: Vec<Option<Guess>>,
    /// The first position of each key.
    pub positions: HashMap<String, usize>,
    /// For each position, whether a member has its key.
    pub is_read: Vec<bool>,
    /// In the order of their positions.
    pub members: Vec<Member>,
    /// Whether all of it is read, so that a field which is not known would be missed.
    pub is_whole: bool,
}

pub struct Member {
    pub position: usize,
    /// The first position that has the same key.
    pub key_position: usize,
    pub name: String,
    pub column: Column,
}

/// What is passed down while the columns of a type are made.
struct Shape<'a> {
    lengths: std::slice::Iter<'a, Option<u32>>,
    is_whole: bool,
    open_x: Option<&'a OpenXOptions>,
}

impl Record {
    pub fn of_file(format: &TextFormat, wanted: &[Wanted]) -> Self {
        let open_x = match &format.syntax {
            Syntax::Hive(HiveLines { serde: Serde::OpenXJson(options), .. }) => Some(options),
            _ => None,
        };
        let column = |&Wanted { position, is_whole }| {
            let column = &format.columns[position];
            let mut shape = Shape { lengths: column.lengths.iter(), is_whole, open_x };
            (position, Column::new(column.field.data_type(), &mut shape))
        };
        let is_whole = wanted.len() == format.columns.len();
        Self::new(&format.fields(), wanted.iter().map(column).collect(), is_whole, open_x)
    }

    fn new(fields: &Fields, columns: Vec<(usize, Column)>, is_whole: bool, open_x: Option<&OpenXOptions>) -> Self {
        let key = |name: &String| {
            let mapped = open_x.and_then(|options| options.mappings.iter().find(|(field, _)| field == name));
            mapped.map_or(name, |(_, key)| key).clone()
        };
        let keys = Vec::from_iter(fields.iter().map(|field| key(field.name())));
        let positions: HashMap<_, _> = keys.iter().cloned().enumerate().rev().map(|(at, key)| (key, at)).collect();
        let member = |(position, column): (usize, Column)| Member {
            position,
            key_position: positions[&keys[position]],
            name: fields[position].name().clone(),
            column,
        };
        let (members, mut is_read) = (Vec::from_iter(columns.into_iter().map(member)), vec![false; keys.len()]);
        members.iter().for_each(|member| is_read[member.key_position] = true);
        Self { guesses: keys.iter().map(|key| Guess::new(key)).collect(), members, is_read, keys, positions, is_whole }
    }

    pub fn push_nulls(&mut self) {
        self.members.iter_mut().for_each(|member| member.column.push_null());
    }

    pub fn finish(&mut self) -> Result<Vec<ArrayRef>, ArrowError> {
        self.members.iter_mut().map(|member| member.column.finish()).collect()
    }
}

impl Member {
    /// Completes the cause of an error.
    #[cold]
    pub fn blame(&self, cause: &str) -> String {
        format!("in {}, {cause}", self.name)
    }
}

impl Column {
    fn new(data_type: &DataType, shape: &mut Shape<'_>) -> Self {
        use DataType::*;
        let mut within = |nested| Vec::from_iter(children(nested).iter().map(|it| Self::new(it.data_type(), shape)));
        let values = match data_type {
            Boolean => Values::Booleans(Vec::new()),
            Float32 | Float64 => Values::Floats(Vec::new()),
            Decimal128(..) => Values::Decimals(Vec::new()),
            Utf8 | Utf8View => Values::Texts(StringViewBuilder::new(), shape.lengths.next().copied().flatten()),
            BinaryView => Values::Bytes(BinaryViewBuilder::new()),
            List(_) => Values::Lists(vec![0], within(data_type)),
            Map(entries, _) => Values::Lists(vec![0], within(entries.data_type())),
            Struct(fields) => {
                let columns = within(data_type).into_iter().enumerate().collect();
                Values::Structs(Record::new(fields, columns, shape.is_whole, shape.open_x))
            }
            _ => Values::Integers(Vec::new()),
        };
        Self { data_type: data_type.clone(), nulls: NullBufferBuilder::new(0), values }
    }

    /// Inlined, a value whose kind the caller knows is never built.
    #[inline(always)]
    pub fn push(&mut self, value: Value<'_>) {
        match (value, &mut self.values) {
            (Value::Null, _) => return self.push_null(),
            (Value::Text(text), _) => return self.push_text(&text),
            (Value::Integer(value), Values::Integers(values)) => values.push(value),
            (Value::Float(value), Values::Floats(values)) => values.push(value),
            (Value::Boolean(value), Values::Booleans(values)) => values.push(value),
            (Value::Decimal(value), Values::Decimals(values)) => values.push(value),
            (Value::Bytes(value), Values::Bytes(values)) => values.append_value(value),
            _ => unreachable!("a value was parsed for another type"),
        }
        self.nulls.append_non_null();
    }

    #[inline]
    pub fn push_text(&mut self, text: &str) {
        let Values::Texts(values, length) = &mut self.values else { unreachable!("the column has no text") };
        let end = length.and_then(|length| text.char_indices().nth(length as usize));
        values.append_value(end.map_or(text, |(end, _)| &text[..end]));
        self.nulls.append_non_null();
    }

    pub fn push_null(&mut self) {
        match &mut self.values {
            Values::Booleans(values) => values.push(false),
            Values::Integers(values) => values.push(0),
            Values::Floats(values) => values.push(0.),
            Values::Decimals(values) => values.push(0),
            Values::Texts(values, _) => values.append_null(),
            Values::Bytes(values) => values.append_null(),
            Values::Lists(offsets, _) => offsets.push(offsets[offsets.len() - 1]),
            Values::Structs(record) => record.push_nulls(),
        }
        self.nulls.append_null();
    }

    /// Ends a list, a map or a struct, whose contents have been pushed.
    pub fn end_nested(&mut self) {
        if let Values::Lists(offsets, within) = &mut self.values {
            offsets.push(within[0].nulls.len() as i32);
        }
        self.nulls.append_non_null();
    }

    fn finish(&mut self) -> Result<ArrayRef, ArrowError> {
        fn renew<T>(values: &mut Vec<T>) -> Vec<T> {
            replace(values, Vec::with_capacity(values.len() + values.len() / 8))
        }
        let (rows, nulls) = (self.nulls.len(), self.nulls.finish());
        let array: ArrayRef = match &mut self.values {
            Values::Booleans(values) => Arc::new(BooleanArray::new(take(values).into(), nulls)),
            Values::Integers(values) => Arc::new(Int64Array::new(renew(values).into(), nulls)),
            Values::Floats(values) => Arc::new(Float64Array::new(renew(values).into(), nulls)),
            Values::Decimals(values) => {
                Arc::new(Decimal128Array::new(renew(values).into(), nulls).with_data_type(self.data_type.clone()))
            }
            Values::Texts(values, _) => Arc::new(replace(values, StringViewBuilder::with_capacity(rows)).finish()),
            Values::Bytes(values) => Arc::new(take(values).finish()),
            Values::Lists(offsets, within) => {
                let offsets = OffsetBuffer::new(replace(offsets, vec![0]).into());
                let mut within = within.iter_mut().map(Self::finish).collect::<Result<Vec<_>, _>>()?;
                let item = children(&self.data_type)[0].clone();
                if let DataType::Map(..) = self.data_type {
                    let entries = StructArray::try_new(children(item.data_type()).into(), within, None)?;
                    Arc::new(MapArray::try_new(item, offsets, entries, nulls, false)?)
                } else {
                    Arc::new(ListArray::try_new(item, offsets, within.remove(0), nulls)?)
                }
            }
            Values::Structs(record) => {
                let fields = children(&self.data_type).into();
                Arc::new(StructArray::try_new_with_length(fields, record.finish()?, nulls, rows)?)
            }
        };
        cast(&array, &self.data_type)
    }
}
