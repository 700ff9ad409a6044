//! Finds a table's columns in one of its files.

use arrow::datatypes::DataType;
use datafusion::scalar::ScalarValue;

use super::Footer;
use crate::error::{Result, corrupt, unreadable, unsupported};
use crate::file::DataFile;
use crate::pandas::has_range_index;
use crate::schema::{MetadataColumn, TableColumn, field_id};

/// Where a file's values for a column of its table come from.
pub enum ColumnOrigin {
    /// The field with this number.
    Stored(usize),
    Constant(ScalarValue),
    /// Each row's number in the file.
    Position,
}

impl Footer {
    /// Fails if `origin` would have to guess.
    pub fn check_identities(&self, columns: &[TableColumn]) -> Result<()> {
        let has_ids = self.fields().iter().any(|field| field_id(field).is_some());
        if !has_ids && columns.iter().any(|column| column.parents.first().unwrap_or(&column.identity).names.is_none()) {
            let remedy = "set the table property schema.name-mapping.default";
            return Err(unsupported(format!(
                "{} has no Iceberg field ids to find its columns by; {remedy}",
                self.file
            )));
        }
        columns.iter().try_for_each(|column| self.find(column).map(drop))
    }

    /// The number of the field that stores a column, if the file has one. Fails if it would have to guess.
    pub(super) fn find(&self, column: &TableColumn) -> Result<Option<usize>> {
        let mut found = None;
        for identity in column.parents.iter().chain([&column.identity]) {
            let (fields, first) = match found.map(|parent| self.field(parent)) {
                None => (self.fields(), 0),
                Some(parent) => match parent.data_type() {
                    DataType::Struct(fields) => (fields, parent.first_child),
                    DataType::Null => return Ok(None),
                    other => {
                        let reason = format!("{} is {other} there, and not a struct", parent.decoded.name());
                        return Err(unreadable(column.field.name(), &self.file, reason));
                    }
                },
            };
            if let Some(reason) = identity.ambiguity(fields) {
                return Err(corrupt(&self.file, reason));
            }
            let Some(position) = identity.find(fields) else { return Ok(None) };
            found = Some(first + position);
        }
        Ok(found)
    }

    pub fn origin(&self, file: &DataFile, column: &TableColumn) -> Result<ColumnOrigin> {
        Ok(match (column.metadata, file.constant(column)) {
            (Some(MetadataColumn::Path), _) => ColumnOrigin::Constant(ScalarValue::Utf8View(Some(file.path().into()))),
            (Some(MetadataColumn::Position), _) => ColumnOrigin::Position,
            (Some(MetadataColumn::FileModifiedTime), _) => {
                ColumnOrigin::Constant(ScalarValue::TimestampMillisecond(Some(self.modified_ms), Some("UTC".into())))
            }
            (Some(MetadataColumn::FileSize), _) => ColumnOrigin::Constant((self.size as i64).into()),
            (Some(MetadataColumn::Entry), _) => {
                ColumnOrigin::Constant(ScalarValue::BinaryView(file.entry.map(|entry| entry.id.to_bytes())))
            }
            (Some(MetadataColumn::FirstRowId), _) => {
                ColumnOrigin::Constant(ScalarValue::Int64(file.entry.and_then(|entry| entry.first_row_id)))
            }
            // A manifest holds only UTF-8, so its writer may have replaced bytes that the file still has.
            (None, Some(value))
                if file.entry.is_some()
                    && crate::invalid_text::may_be_replaced(value)
                    && let Some(field) = self.find(column)? =>
            {
                ColumnOrigin::Stored(field)
            }
            (None, Some(value)) if column.parents.is_empty() => ColumnOrigin::Constant(value.clone()),
            // The only struct that a partition can spell is NULL.
            (None, Some(_)) => ColumnOrigin::Constant(column.default.clone()),
            (None, None) => match self.find(column)? {
                Some(field) => ColumnOrigin::Stored(field),
                None if column.parents.is_empty()
                    && has_range_index(self, column.identity.names.as_deref().unwrap_or_default()) =>
                {
                    let reason = "pandas has stored it only as a range; write the file with index=True";
                    return Err(unreadable(column.field.name(), &self.file, reason));
                }
                None => ColumnOrigin::Constant(column.default.clone()),
            },
        })
    }
}
