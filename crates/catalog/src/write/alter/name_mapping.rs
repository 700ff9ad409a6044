//! Keeps a table's name mapping up with its columns.
//!
//! An imported file has no field ids, and is read by that mapping. Importers use the one that they find. If it lacked a
//! column's present name, the column would be NULL in every file that is imported afterwards.
//!
//! A name is never taken from one field and given to another, as that would change the rows of earlier imports.
//! Left with its first field, it would misread later imports. So a change that uses such a name again is refused.

use holdfast_iceberg::types::NAME_MAPPING_PROPERTY;
use holdfast_tables::error::{Result, decoding, internal, unsupported};
use iceberg::spec::{MappedField, NameMapping, NestedFieldRef, Schema};

use crate::iceberg::{TableMetadata, Update};
use crate::write::evolution::fields_within;

/// The update that adds the names of `schema`, if the table has a mapping that lacks any.
pub fn update(table: &TableMetadata, schema: &Schema) -> Result<Option<Update>> {
    let Some(json) = table.property(NAME_MAPPING_PROPERTY) else { return Ok(None) };
    let old: NameMapping =
        decoding(format!("the name mapping of {}", table.location()), || serde_json::from_str(json))?;
    let new = NameMapping::new(extended(old.fields().to_vec(), schema.as_struct().fields(), table.current_schema())?);
    let updates = [(NAME_MAPPING_PROPERTY.to_owned(), serde_json::to_string(&new).map_err(internal)?)].into();
    Ok((new != old).then_some(Update::SetProperties { updates }))
}

fn extended(mut mapped: Vec<MappedField>, fields: &[NestedFieldRef], before: &Schema) -> Result<Vec<MappedField>> {
    for field in fields {
        let has_name = |it: &&MappedField| it.names().iter().any(|it| it.to_lowercase() == field.name.to_lowercase());
        let owners = Vec::from_iter(mapped.iter().filter(has_name).map(MappedField::field_id));
        let is_taken = !owners.is_empty();
        let is_new_name = before.field_by_id(field.id).is_none_or(|it| it.name != field.name);
        if is_taken && is_new_name && !owners.contains(&Some(field.id)) {
            return Err(unsupported(format!(
                "the table's name mapping gives the name {} to an earlier column, so imported files would be misread; \
                 choose another name",
                field.name
            )));
        }
        let at = mapped.iter().position(|it| it.field_id() == Some(field.id)).unwrap_or_else(|| {
            mapped.push(MappedField::new(Some(field.id), Vec::new(), Vec::new()));
            mapped.len() - 1
        });
        let names = mapped[at].names().iter().chain((!is_taken).then_some(&field.name)).cloned().collect();
        let within = mapped[at].fields().iter().map(|it| it.as_ref().clone()).collect();
        mapped[at] =
            MappedField::new(Some(field.id), names, extended(within, &fields_within(&field.field_type), before)?);
        if is_taken && mapped[at].names().is_empty() {
            mapped.remove(at);
        }
    }
    Ok(mapped)
}
