//! Changes one column of a table, or one field within a column.
//!
//! Files name their columns by id. So a field keeps its id for as long as it lives, no id is ever given twice, and a type
//! changes only to one that every stored value can be read as. The schema is edited as JSON, which keeps all else that
//! its fields have, such as defaults.

use std::collections::HashMap;

use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, internal, unsupported};
use iceberg::spec::{PartitionSpec, Schema, Type};
use serde_json::{Value, json};

use super::{ColumnChange, ColumnPosition};
use crate::iceberg::sql_types::to_sql;
use crate::iceberg::{TableMetadata, Update, parse};
use crate::write::definition::invalid;
use crate::write::evolution::can_become;
use crate::write::properties::BLOOM_FILTER;
use crate::write::replace;

/// The starts of the properties whose names end with that of a column.
const COLUMN_PROPERTIES: [&str; 4] = [
    "write.metadata.metrics.column.",
    BLOOM_FILTER,
    "write.parquet.bloom-filter-fpp.column.",
    "write.parquet.stats-enabled.column.",
];

pub fn updates(
    table: &TableMetadata,
    path: &[String],
    change: &ColumnChange<Type>,
    is_lenient: bool,
) -> Result<Vec<Update>> {
    // Every type that we do not know is parsed as a variant, and would be written back as one.
    if table.current_schema().field_id_to_fields().values().any(|it| matches!(*it.field_type, Type::Variant(_))) {
        return Err(unsupported("changing the columns of a table that has one of an unknown type is not supported"));
    }
    let (mut edited, mut editor) =
        (holdfast_iceberg::schema_json(table.current_schema()), Editor { path, last_id: table.last_column_id() });
    if let Some(forestalled) = editor.edit(&mut edited, change)? {
        return if is_lenient { Ok(Vec::new()) } else { Err(forestalled) };
    }
    let schema = parse::schema(&edited.to_string()).map_err(|error| invalid(editor.cannot(error)))?;
    editor.check_sources(table, &schema)?;
    Ok([replace::schema_updates(table, &schema)?, column_property_updates(table, &schema)].concat())
}

struct Editor<'a> {
    path: &'a [String],
    /// The highest id that any field of the table has had.
    last_id: i32,
}

impl Editor<'_> {
    /// If the field is missing, or a new one is there already, it changes nothing and returns the error for that.
    fn edit(&mut self, schema: &mut Value, change: &ColumnChange<Type>) -> Result<Option<QueryError>> {
        let (name, parents) = self.path.split_last().ok_or_else(|| internal("a column has no name"))?;
        let Some(fields) = self.fields_at(schema, parents)? else {
            let is_new = matches!(change, ColumnChange::Add { .. });
            return if is_new { Err(missing(parents)) } else { Ok(Some(missing(self.path))) };
        };
        let taken = |name: &str| QueryError::new(ErrorCode::AlreadyExists, format!("column '{name}' already exists"));
        match (change, find(fields, name)?) {
            (ColumnChange::Add { .. }, Some(_)) => return Ok(Some(taken(&self.path.join(".")))),
            (ColumnChange::Add { ty, comment, position }, None) => {
                let at = match position {
                    ColumnPosition::First => 0,
                    ColumnPosition::Last => fields.len(),
                    ColumnPosition::After(other) => {
                        find(fields, other)?.ok_or_else(|| missing(std::slice::from_ref(other)))? + 1
                    }
                };
                fields.insert(at, json!({"name": name, "required": false, "type": ty, "doc": comment}));
                self.number_field(&mut fields[at]);
            }
            (_, None) => return Ok(Some(missing(self.path))),
            (ColumnChange::Rename(new), _) if find(fields, new)?.is_some() => return Err(taken(new)),
            (ColumnChange::Rename(new), Some(at)) => fields[at]["name"] = json!(new),
            (ColumnChange::Drop, _) if fields.len() == 1 => return Err(unsupported(self.cannot("it is the only one"))),
            (ColumnChange::Drop, Some(at)) => _ = fields.remove(at),
            (ColumnChange::SetType(ty), Some(at)) => self.widen(&mut fields[at]["type"], &json!(ty))?,
            (ColumnChange::DropNotNull, Some(at)) if fields[at]["required"] == false => {
                return Err(unsupported(self.cannot("it is already nullable")));
            }
            (ColumnChange::DropNotNull, Some(at)) => fields[at]["required"] = false.into(),
            (ColumnChange::Comment(comment), Some(at)) => fields[at]["doc"] = json!(comment),
        }
        Ok(None)
    }

    /// The fields of the row that `path` leads to. As in Trino, `element` leads into an array and `value` into a map.
    fn fields_at<'s>(&self, mut ty: &'s mut Value, path: &[String]) -> Result<Option<&'s mut Vec<Value>>> {
        for name in path {
            ty = match (ty["type"].as_str(), name.as_str()) {
                (Some("list"), "element") | (Some("map"), "value") => &mut ty[name],
                (Some("struct"), _) => match find(fields_of(ty), name)? {
                    Some(at) => &mut ty["fields"][at]["type"],
                    None => return Ok(None),
                },
                _ => return Err(self.outside_a_row()),
            };
        }
        ty.get_mut("fields").and_then(Value::as_array_mut).map(Some).ok_or_else(|| self.outside_a_row())
    }

    fn outside_a_row(&self) -> QueryError {
        unsupported(self.cannot("it must be a field of a row, of an array's element or of a map's value"))
    }

    /// Gives new ids to a field and to all within it.
    fn number_field(&mut self, field: &mut Value) {
        self.number(field, "id", "type");
    }

    /// `holder` has an id and a type under these two names.
    fn number(&mut self, holder: &mut Value, id: &str, ty: &str) {
        self.last_id += 1;
        holder[id] = self.last_id.into();
        let ty = &mut holder[ty];
        for part in ["element", "key", "value"] {
            if ty.get(part).is_some() {
                self.number(ty, &format!("{part}-id"), part);
            }
        }
        ty.get_mut("fields").and_then(Value::as_array_mut).into_iter().flatten().for_each(|it| self.number_field(it));
    }

    /// Makes `old` of the type `new`. The fields of rows are matched by name: those that only one has are dropped or added.
    fn widen(&mut self, old: &mut Value, new: &Value) -> Result<()> {
        let typed = |json: &Value| serde_json::from_str::<Type>(&json.to_string()).map_err(internal);
        let (from, to) = (typed(old)?, typed(new)?);
        // SQL sees a UUID and bytes of a fixed length as `varbinary`, but files store each in its own way.
        if to_sql(&from)? == to_sql(&to)? && (from == to || *new == "binary") {
            return Ok(());
        }
        if !can_become(&from, &to) || from.is_primitive() && to_sql(&from)? == to_sql(&to)? {
            let rule = "integer widens to bigint, real to double, and a decimal to more digits of the same scale";
            return Err(unsupported(self.cannot(format!("{} cannot become {}; {rule}", to_sql(&from)?, to_sql(&to)?))));
        }
        match (from, to) {
            (Type::List(_), _) => self.widen(&mut old["element"], &new["element"])?,
            (Type::Map(from), Type::Map(to)) => {
                if to_sql(&from.key_field.field_type)? != to_sql(&to.key_field.field_type)? {
                    return Err(unsupported(self.cannot("the keys of a map keep their type")));
                }
                self.widen(&mut old["value"], &new["value"])?;
            }
            (Type::Struct(_), _) => {
                let mut fields = fields_of(new).to_vec();
                for field in &mut fields {
                    match find(fields_of(old), field["name"].as_str().unwrap_or_default())? {
                        Some(at) => {
                            let wanted = std::mem::replace(field, old["fields"][at].clone());
                            self.widen(&mut field["type"], &wanted["type"])?;
                        }
                        None => self.number_field(field),
                    }
                }
                old["fields"] = fields.into();
            }
            _ => *old = new.clone(),
        }
        Ok(())
    }

    /// Other engines cannot use a table that has lost a column of its sort order, or of any partition spec that it has had.
    fn check_sources(&self, table: &TableMetadata, schema: &Schema) -> Result<()> {
        let is_lost = |id: i32| table.current_schema().field_by_id(id).is_some() && schema.field_by_id(id).is_none();
        if table.partition_specs().flat_map(PartitionSpec::fields).any(|field| is_lost(field.source_id)) {
            return Err(unsupported(self.cannot("the table is or has been partitioned by it")));
        }
        if table.default_sort_order().fields.iter().any(|field| is_lost(field.source_id)) {
            return Err(unsupported(self.cannot("the table is sorted by it; set another sorted_by first")));
        }
        Ok(())
    }

    fn cannot(&self, why: impl std::fmt::Display) -> String {
        format!("cannot change column '{}': {why}", self.path.join("."))
    }
}

fn fields_of(row: &Value) -> &[Value] {
    row["fields"].as_array().map_or(&[], Vec::as_slice)
}

/// The position of the field that SQL knows by this name. Other engines may have given names that differ only in case.
fn find(fields: &[Value], name: &str) -> Result<Option<usize>> {
    let is_it = |at: &usize| fields[*at]["name"].as_str().is_some_and(|it| it.to_lowercase() == name.to_lowercase());
    match Vec::from_iter((0..fields.len()).filter(is_it))[..] {
        [] => Ok(None),
        [at] => Ok(Some(at)),
        _ => Err(invalid(format!("the column '{name}' is ambiguous"))),
    }
}

fn missing(path: &[String]) -> QueryError {
    QueryError::new(ErrorCode::ColumnNotFound, format!("column '{}' does not exist", path.join(".")))
}

/// A column's properties follow it to its new name, or go with it. One may be keeping its values out of the manifests.
fn column_property_updates(table: &TableMetadata, schema: &Schema) -> Vec<Update> {
    let (mut removals, mut moved) = (Vec::new(), HashMap::new());
    for (key, value) in table.properties() {
        let column =
            |start: &'static str| Some((start, table.current_schema().field_id_by_name(key.strip_prefix(start)?)?));
        let Some((start, id)) = COLUMN_PROPERTIES.into_iter().find_map(column) else { continue };
        let new_key = schema.name_by_field_id(id).map(|name| format!("{start}{name}"));
        if new_key.as_ref() != Some(&key) {
            moved.extend(new_key.map(|new_key| (new_key, value)));
            removals.push(key);
        }
    }
    replace::property_updates(removals, moved)
}
