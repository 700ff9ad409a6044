//! Keeps a table's name mapping up with its columns.
//!
//! An imported file has no field ids, and is read by that mapping. Importers use the one that they find. If it lacked a
//! column's present name, the column would be NULL in every file that is imported afterwards.
//!
//! One mapping serves all snapshots. To take a name from its field would change the rows of earlier imports, and to leave it
//! there would misread later ones. So while any snapshot has an imported file, a name cannot go to another field.

use std::collections::HashSet;

use holdfast_iceberg::types::{KEPT_NAME_MAPPING_PROPERTY, NAME_MAPPING_PROPERTY, mapped_within, name_mapping};
use holdfast_tables::error::{Result, internal, unsupported};
use iceberg::spec::{MappedField, NameMapping, NestedFieldRef, Schema};

use super::contents::Contents;
use crate::iceberg::{TableMetadata, Update};
use crate::write::evolution::fields_within;

/// The id of the field that a name is within, the name in lower case, and the id of the field that it means.
type Meaning = (Option<i32>, String, i32);

/// The update that gives the mapping the names of `after`, if the table has a mapping.
pub async fn update(contents: Contents<'_>, after: &TableMetadata) -> Result<Option<Update>> {
    let before = contents.table;
    let has_new_schema = before.current_schema_id() != after.current_schema_id();
    if !has_new_schema && before.property(NAME_MAPPING_PROPERTY) == after.property(NAME_MAPPING_PROPERTY) {
        return Ok(None);
    }
    let Some(mut new) = name_mapping(after)? else { return Ok(None) };
    if has_new_schema {
        new = extended(new, after.current_schema().as_struct().fields(), before.current_schema());
    }
    // A mapping that is missing or malformed has given no file any meaning yet.
    if let Ok(Some(old)) = name_mapping(before)
        && let Some(name) = reassigned_name(before, &old, &new)
        && contents.has_imported_files().await?
    {
        return Err(unsupported(format!(
            "the table's name mapping gives the name {name} to an earlier column, so imported files would be misread; \
             choose another name, or first rewrite those files and expire the snapshots that have them"
        )));
    }
    let json = serde_json::to_string(&NameMapping::new(new)).map_err(internal)?;
    let updates = [NAME_MAPPING_PROPERTY, KEPT_NAME_MAPPING_PROPERTY].map(|key| (key.to_owned(), json.clone())).into();
    Ok(has_new_schema.then_some(Update::SetProperties { updates }))
}

/// A name that has meant a field, and no longer does. A mapping may lack what another engine has dropped, so the table's
/// schemas count too.
fn reassigned_name(table: &TableMetadata, old: &[MappedField], new: &[MappedField]) -> Option<String> {
    let [old, new] =
        [old, new].map(|fields| HashSet::<Meaning>::from_iter(fields.iter().flat_map(|it| meanings(None, it))));
    let of_schemas =
        HashSet::<Meaning>::from_iter(table.schemas().flat_map(|it| declared(None, it.as_struct().fields())));
    let was_anothers = |(within, name, id): &&Meaning| {
        of_schemas.iter().any(|earlier| (&earlier.0, &earlier.1) == (within, name) && earlier.2 != *id)
    };
    old.difference(&new).chain(new.difference(&old).filter(was_anothers)).map(|it| it.1.clone()).min()
}

fn meanings(within: Option<i32>, field: &MappedField) -> Vec<Meaning> {
    let own = field.names().iter().filter_map(|name| Some((within, name.to_lowercase(), field.field_id()?)));
    own.chain(field.fields().iter().flat_map(|it| meanings(field.field_id(), it))).collect()
}

fn declared(within: Option<i32>, fields: &[NestedFieldRef]) -> Vec<Meaning> {
    let own = fields.iter().map(|field| (within, field.name.to_lowercase(), field.id));
    own.chain(fields.iter().flat_map(|it| declared(Some(it.id), &fields_within(&it.field_type)))).collect()
}

/// Gives each of `fields` its name. One that it did not have `before` is taken from any other field.
fn extended(mut mapped: Vec<MappedField>, fields: &[NestedFieldRef], before: &Schema) -> Vec<MappedField> {
    for field in fields {
        let name = field.name.to_lowercase();
        let has_name = |it: &MappedField| it.names().iter().any(|it| it.to_lowercase() == name);
        if before.field_by_id(field.id).is_none_or(|it| it.name != field.name) {
            for other in mapped.iter_mut().filter(|it| it.field_id() != Some(field.id) && has_name(it)) {
                let names = other.names().iter().filter(|it| it.to_lowercase() != name).cloned().collect();
                *other = MappedField::new(other.field_id(), names, mapped_within(other));
            }
        }
        let is_taken = mapped.iter().any(has_name);
        let at = mapped.iter().position(|it| it.field_id() == Some(field.id)).unwrap_or_else(|| {
            mapped.push(MappedField::new(Some(field.id), Vec::new(), Vec::new()));
            mapped.len() - 1
        });
        let names = mapped[at].names().iter().chain((!is_taken).then_some(&field.name)).cloned().collect();
        let nested = extended(mapped_within(&mapped[at]), &fields_within(&field.field_type), before);
        mapped[at] = MappedField::new(Some(field.id), names, nested);
    }
    mapped.retain(|field| !field.names().is_empty());
    mapped
}
