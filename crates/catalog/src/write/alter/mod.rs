//! `ALTER TABLE` and `COMMENT ON`: changes of a table's definition that touch no file.
//!
//! An alteration is committed as a write of no rows, with its updates beside the new snapshot. Moving `main` is the only
//! way to stop a late copy of a REST request, and a tag on a snapshot is the only receipt that expiry spares. So it is
//! made exactly once by the same steps as an `INSERT`. See journal/altering-tables.md.
//!
//! It names its columns, and is applied to the table as it is at the commit. Alterations that run side by side therefore
//! take effect one after the other, and none undoes another.

mod columns;

use holdfast_connector::{Alteration, ColumnChange, ColumnPosition, Property};
use holdfast_tables::error::Result;

use super::properties::TableProperties;
use super::replace;
use crate::iceberg::{TableMetadata, Update};
use crate::view::COMMENT;

/// Marks the summary of a snapshot that was added by an alteration.
pub(super) const ALTERED: &str = "holdfast.altered";

/// The updates that make this change to `table`. There are none if the table is as it should be.
pub(super) fn updates(alteration: &Alteration<iceberg::spec::Type>, table: &TableMetadata) -> Result<Vec<Update>> {
    match alteration {
        Alteration::Column { path, change, is_lenient } => columns::updates(table, path, change, *is_lenient),
        Alteration::SetProperties(given) => set_properties(table, given),
        Alteration::Comment(Some(text)) => {
            Ok(replace::property_updates(Vec::new(), [(COMMENT.into(), text.clone())].into()))
        }
        Alteration::Comment(None) => Ok(replace::property_updates(vec![COMMENT.into()], [].into())),
    }
}

fn set_properties(table: &TableMetadata, given: &[(String, Option<Property>)]) -> Result<Vec<Update>> {
    let (schema, mut updates) = (table.current_schema(), Vec::new());
    let wanted = TableProperties::parse(given.iter().map(|(name, value)| (name.as_str(), value.as_ref())), schema)?;
    updates.extend(replace::format_update(table, wanted.format_version)?);
    if let Some(spec) = &wanted.spec {
        updates.extend(replace::spec_updates(table, schema, spec.fields())?);
    }
    updates.extend(wanted.sort_order.iter().flat_map(|fields| replace::sort_order_updates(table, fields)));
    let removals = table.properties().into_keys().filter(|key| wanted.removes(key)).collect();
    updates.extend(replace::property_updates(removals, wanted.stored));
    Ok(updates)
}
