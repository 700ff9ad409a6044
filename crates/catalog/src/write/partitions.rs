//! The partition values of a manifest's files: their types in Avro, their encoding, and their summary for the list.

use bytes::Bytes;
use holdfast_iceberg::{Entry, TableMetadata};
use holdfast_plan::write::WrittenFile;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, internal, unsupported};
use iceberg::spec::{
    Datum, FieldSummary, ManifestFile, PartitionField, PartitionSpec, PrimitiveLiteral, PrimitiveType, Schema,
    Transform, Type,
};
use serde_json::{Value, json};

use crate::iceberg::avro::writer::{Encoder, optional};

pub struct PartitionColumn {
    field: PartitionField,
    kind: PrimitiveType,
    /// Among a file's values. A void field has none.
    position: Option<usize>,
}

impl PartitionColumn {
    /// Those of `spec`, for files that were written by the spec `written`. It may have had other ids and void fields.
    pub fn all(spec: &PartitionSpec, written: &PartitionSpec, schema: &Schema) -> Result<Vec<Self>> {
        let column = |field: &PartitionField| {
            let stored = schema.field_by_id(field.source_id).map(|it| field.transform.result_type(&it.field_type));
            let kind = stored.and_then(|stored| stored.ok()?.as_primitive_type().cloned());
            let is_same = |it: &PartitionField| (it.source_id, it.transform) == (field.source_id, field.transform);
            let (kind, position) = match (field.transform, kind, written.fields().iter().position(is_same)) {
                (Transform::Void, kind, _) => (kind.unwrap_or(PrimitiveType::Int), None),
                (Transform::Unknown, ..) => {
                    return Err(unsupported(format!("writing the partition field {} is not supported", field.name)));
                }
                (_, Some(kind), Some(position)) => (kind, Some(position)),
                _ => return Err(internal(format!("the files have no value for the partition {}", field.name))),
            };
            Ok(Self { field: field.clone(), kind, position })
        };
        spec.fields().iter().map(column).collect()
    }

    /// Those of a manifest. `None` if its partitions cannot be summarized, as when their column has been dropped.
    pub fn of_manifest(table: &TableMetadata, listed: &ManifestFile) -> Option<Vec<Self>> {
        let spec = table.partition_spec_by_id(listed.partition_spec_id)?;
        Self::all(spec, spec, table.current_schema()).ok().filter(|all| all.iter().all(Self::has_agreed_order))
    }

    /// Whether Iceberg's libraries agree on the order of its values, which they do not for UUIDs.
    fn has_agreed_order(&self) -> bool {
        self.kind != PrimitiveType::Uuid
    }

    pub fn avro_field(&self) -> Result<Value> {
        use PrimitiveType::*;
        // Avro allows a name to be defined only once.
        let fixed = |bytes: usize| json!({"type": "fixed", "name": format!("f{}", self.field.field_id), "size": bytes});
        let time = |unit: &str, is_utc| json!({"type": "long", "logicalType": unit, "adjust-to-utc": is_utc});
        let kind = match &self.kind {
            Boolean | Int | Long | Float | Double | String => self.kind.to_string().into(),
            Binary => "bytes".into(),
            Date => json!({"type": "int", "logicalType": "date"}),
            Time => json!({"type": "long", "logicalType": "time-micros"}),
            Timestamp | Timestamptz => time("timestamp-micros", self.kind == Timestamptz),
            TimestampNs | TimestamptzNs => time("timestamp-nanos", self.kind == TimestamptzNs),
            Fixed(bytes) => fixed(*bytes as usize),
            Uuid => with(fixed(16), [("logicalType", "uuid".into())]),
            Decimal { precision, scale } => with(
                fixed(decimal_bytes(*precision)?),
                [("logicalType", "decimal".into()), ("precision", json!(precision)), ("scale", json!(scale))],
            ),
        };
        let (field, name) = (&self.field, avro_name(&self.field.name));
        let original = (name != field.name).then(|| ("iceberg-field-name", json!(field.name)));
        Ok(with(optional(field.field_id, &name, kind), original))
    }

    /// A value from an earlier manifest, in the binary form of the type that the field has now.
    pub fn binary_form(&self, value: &PrimitiveLiteral) -> Result<Bytes> {
        use PrimitiveLiteral::*;
        Ok(Bytes::from(match (value, &self.kind) {
            (Boolean(truth), _) => vec![u8::from(*truth)],
            (Int(number), PrimitiveType::Long) => i64::from(*number).to_le_bytes().into(),
            (Int(number), _) => number.to_le_bytes().into(),
            (Long(number), _) => number.to_le_bytes().into(),
            (Float(number), PrimitiveType::Double) => f64::from(number.0).to_le_bytes().into(),
            (Float(number), _) => number.to_le_bytes().into(),
            (Double(number), _) => number.to_le_bytes().into(),
            (String(text), _) => text.clone().into(),
            (Binary(bytes), _) => bytes.clone(),
            (UInt128(uuid), _) => uuid.to_be_bytes().into(),
            (Int128(unscaled), kind) => {
                let shortest =
                    Datum::try_from_bytes(&unscaled.to_be_bytes(), kind.clone()).and_then(|it| it.to_bytes());
                shortest.map_err(internal)?.into_vec()
            }
            (AboveMax | BelowMin, _) => return Err(internal("a partition has no real value")),
        }))
    }

    fn value<'a>(&self, file: &'a WrittenFile) -> Option<&'a Bytes> {
        file.partition.get(self.position?)?.as_ref()
    }

    pub fn encode(&self, file: &WrittenFile, out: &mut Encoder) -> Result<()> {
        use PrimitiveType::*;
        let misfit = || {
            let message = format!("a value of the partition {} does not fit its type, {}", self.field.name, self.kind);
            QueryError::new(ErrorCode::ConstraintViolation, message)
        };
        let value = self.value(file);
        out.option(value, |_, _| {});
        let Some(value) = value.map(|value| &value[..]) else { return Ok(()) };
        match (&self.kind, value.len()) {
            (Int | Date, 4) => out.long(i32::from_le_bytes(value.try_into().map_err(internal)?).into()),
            (Long | Time | Timestamp | Timestamptz | TimestampNs | TimestamptzNs, 8) => {
                out.long(i64::from_le_bytes(value.try_into().map_err(internal)?));
            }
            (Boolean, 1) | (Float, 4) | (Double, 8) | (Uuid, 16) => out.fixed(value),
            (Fixed(bytes), found) if *bytes == found as u64 => out.fixed(value),
            (String | Binary, _) => out.bytes(value),
            (Decimal { precision, .. }, found @ 1..) => {
                let padding = decimal_bytes(*precision)?.checked_sub(found).ok_or_else(misfit)?;
                out.fixed(&vec![if value[0] < 0x80 { 0 } else { 0xff }; padding]);
                out.fixed(value);
            }
            _ => return Err(misfit()),
        }
        Ok(())
    }

    /// What a manifest list says of the partitions of these files. It says nothing if a column has no agreed order: an engine
    /// with the other order would rule the manifest out by its bounds, and a summary without bounds means that all are null.
    pub fn summaries(columns: &[Self], files: &[&WrittenFile]) -> Result<Option<Vec<FieldSummary>>> {
        let summaries = columns.iter().map(|column| column.summary_of(files.iter().map(|file| column.value(file))));
        columns.iter().all(Self::has_agreed_order).then(|| summaries.collect()).transpose()
    }

    pub fn summaries_of_entries<'a>(
        columns: &[Self],
        entries: impl Iterator<Item = &'a Entry> + Clone,
    ) -> Result<Vec<FieldSummary>> {
        let summary = |(position, column): (usize, &Self)| {
            let values = entries.clone().map(|entry| entry.partition.get(position).and_then(Option::as_ref));
            let values: Vec<_> =
                values.map(|value| value.map(|it| column.binary_form(it)).transpose()).collect::<Result<_>>()?;
            column.summary_of(values.iter().map(Option::as_ref))
        };
        columns.iter().enumerate().map(summary).collect()
    }

    /// Summarizes values that are in their binary form.
    fn summary_of<'a>(&self, given: impl Iterator<Item = Option<&'a Bytes>>) -> Result<FieldSummary> {
        let (mut contains_null, mut contains_nan, mut values) = (false, false, Vec::new());
        for value in given {
            let typed = |bytes| Datum::try_from_bytes(bytes, self.kind.clone()).map(|datum| (datum, bytes));
            match value.map(|bytes| typed(bytes)).transpose().map_err(internal)? {
                None => contains_null = true,
                Some((datum, _)) if datum.is_nan() => contains_nan = true,
                Some(value) => values.push(value),
            }
        }
        let least = values.iter().reduce(|least, value| if value.0 < least.0 { value } else { least });
        let greatest = values.iter().reduce(|greatest, value| if value.0 > greatest.0 { value } else { greatest });
        let [lower_bound, upper_bound] = [least, greatest].map(|bound| bound.map(|(_, bytes)| bytes.to_vec().into()));
        Ok(FieldSummary { contains_null, contains_nan: Some(contains_nan), lower_bound, upper_bound })
    }
}

fn decimal_bytes(precision: u32) -> Result<usize> {
    Type::decimal_required_bytes(precision).map(|bytes| bytes as usize).map_err(internal)
}

fn with(mut object: Value, members: impl IntoIterator<Item = (&'static str, Value)>) -> Value {
    members.into_iter().for_each(|(name, value)| object[name] = value);
    object
}

/// Spelled as other writers of Iceberg spell what Avro does not allow in a name.
pub fn avro_name(name: &str) -> String {
    let spell = |(position, letter): (usize, char)| match letter {
        '0'..='9' if position == 0 => format!("_{letter}"),
        _ if letter.is_ascii_alphanumeric() || letter == '_' => letter.to_string(),
        _ => format!("_x{:X}", u32::from(letter)),
    };
    name.chars().enumerate().map(spell).collect()
}
