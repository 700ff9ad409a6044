//! The types that tables have, whatever their files say, and how a table's columns are found in a file.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, Fields, Schema, SchemaRef, TimeUnit};
use datafusion::scalar::ScalarValue;
use itertools::Itertools;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde::{Deserialize, Serialize};

use crate::convert::Conversion;

/// How to recognise a column, or a field inside one, among the fields of a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Iceberg's field id, which outlives a rename. It decides wherever the file has ids too.
    pub id: Option<i32>,
    /// What it is called in files without ids. `None` if such files cannot be read at all.
    pub names: Option<Vec<String>>,
    /// Whether those names match in any capitals, as in Hive. With an id, they do so only if none matches exactly.
    pub any_case: bool,
    /// One for each field of a struct, the item of a list, or the entries of a map.
    pub children: Vec<Identity>,
}

impl Identity {
    pub fn by_name(field: &Field) -> Self {
        let children = children(field.data_type()).iter().map(|child| Self::by_name(child)).collect();
        Self { id: None, names: Some(vec![field.name().clone()]), any_case: false, children }
    }

    pub fn find(&self, fields: &Fields) -> Option<usize> {
        self.fitting(fields).next()
    }

    /// Why `find` would have to guess, if it would. A column that was renamed to the name of a dropped one goes by both
    /// names, and a file without ids may have both. Without a name mapping, any field that lacks an id may be the one.
    pub fn ambiguity(&self, fields: &Fields) -> Option<String> {
        if self.id.is_some()
            && self.names.is_none()
            && let Some(first) = fields.first()
            && fields.iter().all(|field| field_id(field).is_none())
        {
            return Some(format!(
                "its field {} has no id; set the table property schema.name-mapping.default",
                first.name()
            ));
        }
        let mut fitting = self.fitting(fields).map(|position| fields[position].name());
        Some(format!("its fields {} and {} both stand for one field of the table", fitting.next()?, fitting.next()?))
    }

    fn fitting(&self, fields: &Fields) -> impl Iterator<Item = usize> {
        let any_case = self.any_case && (self.id.is_none() || !fields.iter().any(|field| self.fits(field, false)));
        fields.iter().positions(move |field| self.fits(field, any_case))
    }

    fn fits(&self, field: &Field, any_case: bool) -> bool {
        match self.id.and_then(|id| Some((id, field_id(field)?))) {
            Some((wanted, found)) => wanted == found,
            None if any_case => {
                self.names.iter().flatten().any(|name| name.to_lowercase() == field.name().to_lowercase())
            }
            None => self.names.iter().flatten().any(|name| name == field.name()),
        }
    }
}

pub fn field_id(field: &Field) -> Option<i32> {
    field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse().ok()
}

/// The fields of a struct, the item of a list, or the entries of a map, in a canonical type.
pub fn children(data_type: &DataType) -> &[FieldRef] {
    match data_type {
        DataType::Struct(fields) => fields,
        DataType::List(child) | DataType::Map(child, _) => std::slice::from_ref(child),
        _ => &[],
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableColumn {
    #[serde(with = "crate::wire")]
    pub field: Field,
    pub identity: Identity,
    /// The structs around a [subfield](crate::subfields), from the outermost on. Empty for any other column.
    pub parents: Vec<Identity>,
    /// Stands for the column in a split's constants.
    pub key: i32,
    /// The value in files that were written without the column.
    #[serde(with = "crate::wire")]
    pub default: ScalarValue,
    /// Present if the scan makes the column's values, and no file stores them.
    pub metadata: Option<MetadataColumn>,
    pub conversion: Conversion,
}

/// A column that says where each row is stored. A file and a position identify a row, as in a position delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MetadataColumn {
    /// The path of the row's file, as its table spells it.
    Path,
    /// The row's number in its file, from 0. Rows that are deleted or filtered out count too.
    Position,
    /// The [`EntryId`](crate::file::EntryId) of the row's file.
    Entry,
    /// The row id of the first row of that file.
    FirstRowId,
    /// When that file was written, as its store says.
    FileModifiedTime,
    /// The size of that file in bytes.
    FileSize,
}

impl MetadataColumn {
    /// Those that SQL may name.
    pub const IN_SQL: [Self; 3] = [Self::Path, Self::FileModifiedTime, Self::FileSize];

    pub fn name(self) -> &'static str {
        match self {
            Self::Path => "$path",
            Self::Position => "$pos",
            Self::Entry => "$entry",
            Self::FirstRowId => "$first_row_id",
            Self::FileModifiedTime => "$file_modified_time",
            Self::FileSize => "$file_size",
        }
    }

    /// Describes it as a column of a table. Its key is among the field ids that Iceberg reserves.
    pub fn column(self) -> TableColumn {
        let (key, data_type) = match self {
            Self::Path => (i32::MAX - 1, DataType::Utf8View),
            Self::Position => (i32::MAX - 2, DataType::Int64),
            Self::Entry => (i32::MAX - 198, DataType::BinaryView),
            Self::FirstRowId => (i32::MAX - 199, DataType::Int64),
            Self::FileModifiedTime => (i32::MAX - 190, DataType::Timestamp(TimeUnit::Millisecond, Some("UTC".into()))),
            Self::FileSize => (i32::MAX - 191, DataType::Int64),
        };
        let field = Field::new(self.name(), data_type, matches!(self, Self::Entry | Self::FirstRowId));
        TableColumn { metadata: Some(self), ..TableColumn::by_name(key, field) }
    }
}

impl TableColumn {
    /// The column that says how many of the table's rows a [summary row](crate::file::Format::SummaryRow) stands for.
    /// No file stores it, so it is 1 in every other row.
    pub fn summarized_rows() -> Self {
        let identity = Identity { names: Some(Vec::new()), ..Identity::default() };
        Self { identity, default: 1_i64.into(), ..Self::by_name(i32::MIN, Field::new("$rows", DataType::Int64, false)) }
    }

    pub fn by_name(key: i32, field: Field) -> Self {
        Self {
            identity: Identity::by_name(&field),
            parents: Vec::new(),
            key,
            default: null(field.data_type()),
            field,
            metadata: None,
            conversion: Conversion::Exact,
        }
    }
}

pub fn null(data_type: &DataType) -> ScalarValue {
    ScalarValue::try_new_null(data_type).unwrap_or(ScalarValue::Null)
}

pub fn schema_of<'a>(columns: impl IntoIterator<Item = &'a TableColumn>) -> SchemaRef {
    Arc::new(Schema::new(columns.into_iter().map(|column| column.field.clone()).collect::<Fields>()))
}

/// The one type that stands for all the ways in which writers store the same values.
pub fn canonical(data_type: &DataType) -> DataType {
    use DataType::*;
    match data_type {
        Dictionary(_, values) => canonical(values),
        Utf8 | LargeUtf8 => Utf8View,
        Binary | LargeBinary => BinaryView,
        Float16 => Float32,
        Decimal32(precision, scale) | Decimal64(precision, scale) => Decimal128(*precision, *scale),
        Timestamp(unit, Some(_)) => Timestamp(*unit, Some("UTC".into())),
        List(item) | LargeList(item) | FixedSizeList(item, _) | ListView(item) | LargeListView(item) => {
            DataType::new_list(canonical(item.data_type()), true)
        }
        Struct(fields) => {
            Struct(fields.iter().map(|field| Field::new(field.name(), canonical(field.data_type()), true)).collect())
        }
        Map(entries, _) => match children(entries.data_type()) {
            [key, value] => map_of(canonical(key.data_type()), canonical(value.data_type())),
            _ => data_type.clone(),
        },
        other => other.clone(),
    }
}

pub fn map_of(key: DataType, value: DataType) -> DataType {
    // `m['k']` casts nothing, so keys must have the type of a literal.
    let key = if key == DataType::Utf8View { DataType::Utf8 } else { key };
    let entries = vec![Field::new("key", key, false), Field::new("value", value, true)];
    DataType::Map(Arc::new(Field::new_struct("entries", entries, false)), false)
}

/// The narrowest type for the values of two canonical types, if there is one. A value that it does not hold after all,
/// such as a huge integer among doubles, fails the query that reads it.
pub fn widen(a: &DataType, b: &DataType) -> Option<DataType> {
    use DataType::*;
    Some(match (a, b) {
        _ if a == b => a.clone(),
        (Null, other) | (other, Null) => other.clone(),
        _ if a.is_integer() && b.is_integer() => widen_integers(a, b),
        // A writer such as pandas turns an integer column into doubles in just those files where it has a NULL.
        (Float32 | Float64, other) | (other, Float32 | Float64)
            if other.is_integer() || other.is_floating() || matches!(other, Decimal128(_, 0)) =>
        {
            Float64
        }
        (decimal @ Decimal128(..), other) | (other, decimal @ Decimal128(..)) if other.is_integer() => {
            widen(decimal, &Decimal128(digits_of(other), 0))?
        }
        (Decimal128(p1, s1), Decimal128(p2, s2)) => {
            let scale = *s1.max(s2);
            let precision = u8::try_from((*p1 as i8 - s1).max(*p2 as i8 - s2) + scale).ok()?;
            (precision <= DECIMAL128_MAX_PRECISION).then_some(Decimal128(precision, scale))?
        }
        (Timestamp(u1, z1), Timestamp(u2, z2)) if z1 == z2 => Timestamp(*u1.max(u2), z1.clone()),
        (Time32(u1) | Time64(u1), Time32(u2) | Time64(u2)) => if u1 > u2 { a } else { b }.clone(),
        (FixedSizeBinary(_), BinaryView) | (BinaryView, FixedSizeBinary(_)) => BinaryView,
        (Map(x, _), Map(y, _)) => match children(&widen(x.data_type(), y.data_type())?) {
            [key, value] => map_of(key.data_type().clone(), value.data_type().clone()),
            _ => return None,
        },
        (List(x), List(y)) => DataType::new_list(widen(x.data_type(), y.data_type())?, true),
        (Struct(x), Struct(y)) => {
            let mut fields: Vec<Field> = x.iter().map(|field| field.as_ref().clone()).collect();
            for field in y {
                match fields.iter_mut().find(|known| known.name() == field.name()) {
                    Some(known) => known.set_data_type(widen(known.data_type(), field.data_type())?),
                    None => fields.push(field.as_ref().clone()),
                }
            }
            Struct(fields.into())
        }
        _ => return None,
    })
}

fn digits_of(integer: &DataType) -> u8 {
    match integer.primitive_width() {
        Some(1) => 3,
        Some(2) => 5,
        Some(4) => 10,
        _ => 19 + u8::from(integer.is_unsigned_integer()),
    }
}

fn widen_integers(a: &DataType, b: &DataType) -> DataType {
    let (narrow, wide) = if a.primitive_width() <= b.primitive_width() { (a, b) } else { (b, a) };
    match (a.is_signed_integer() == b.is_signed_integer(), [a, b].contains(&&DataType::UInt64)) {
        (true, _) => wide.clone(),
        (false, true) => DataType::Decimal128(20, 0),
        (false, false) if wide.is_signed_integer() && wide.primitive_width() > narrow.primitive_width() => wide.clone(),
        (false, false) => DataType::Int64,
    }
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::DataType::*;

    use super::*;

    #[test]
    fn widening_is_symmetric_and_refuses_to_guess() {
        for (a, b, expected) in [
            (Int32, Int64, Some(Int64)),
            (UInt8, Int16, Some(Int16)),
            (UInt32, Int32, Some(Int64)),
            (UInt64, Int8, Some(Decimal128(20, 0))),
            (Int32, Float32, Some(Float64)),
            (Decimal128(5, 0), Decimal128(4, 3), Some(Decimal128(8, 3))),
            (Decimal128(38, 0), Decimal128(4, 3), None),
            (Decimal128(20, 0), Int64, Some(Decimal128(20, 0))),
            (Decimal128(4, 3), Int32, Some(Decimal128(13, 3))),
            (Decimal128(4, 3), Float64, None),
            (Null, Date32, Some(Date32)),
            (Int32, Utf8View, None),
        ] {
            assert_eq!((widen(&a, &b), widen(&b, &a)), (expected.clone(), expected));
        }
    }
}
