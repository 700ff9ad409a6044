//! `ALTER TABLE` and `COMMENT ON`: changes of a table's definition that touch no file.
//!
//! An alteration is committed as a write of no rows, with its updates beside the new snapshot. Moving `main` is the only
//! way to stop a late copy of a REST request, and a tag on a snapshot is the only receipt that expiry spares. So it is
//! made exactly once by the same steps as an `INSERT`. See journal/altering-tables.md.
//!
//! It names its columns, and is applied to the table as it is at the commit. Alterations that run side by side therefore
//! take effect one after the other, and none undoes another.

mod columns;

use holdfast_tables::error::Result;
use serde::{Deserialize, Serialize};

use super::properties::TableProperties;
use super::{Property, replace};
use crate::iceberg::{TableMetadata, Update};
use crate::view::COMMENT;

/// Marks the summary of a snapshot that was added by an alteration.
pub(super) const ALTERED: &str = "holdfast.altered";

/// One change of a definition. `T` is a column's type: as it was written, as SQL has it, or as Iceberg stores it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Alteration<T> {
    Column {
        /// The column's name, and then those of the fields that lead to one within it.
        path: Vec<String>,
        change: ColumnChange<T>,
        /// Whether it has `IF EXISTS`, or for a new column `IF NOT EXISTS`.
        is_lenient: bool,
    },
    /// A value of `None` stands for `DEFAULT`.
    SetProperties(Vec<(String, Option<Property>)>),
    Comment(Option<String>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnChange<T> {
    Add { ty: T, comment: Option<String>, position: ColumnPosition },
    Rename(String),
    Drop,
    SetType(T),
    DropNotNull,
    Comment(Option<String>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnPosition {
    First,
    After(String),
    Last,
}

impl<T> Alteration<T> {
    /// Converts the type that it has, if any.
    pub fn map_type<U, E>(self, convert: impl FnOnce(&T) -> Result<U, E>) -> Result<Alteration<U>, E> {
        use ColumnChange::*;
        Ok(match self {
            Self::SetProperties(properties) => Alteration::SetProperties(properties),
            Self::Comment(comment) => Alteration::Comment(comment),
            Self::Column { path, change, is_lenient } => {
                let change = match change {
                    Add { ty, comment, position } => Add { ty: convert(&ty)?, comment, position },
                    SetType(ty) => SetType(convert(&ty)?),
                    Rename(name) => Rename(name),
                    Drop => Drop,
                    DropNotNull => DropNotNull,
                    Comment(comment) => Comment(comment),
                };
                Alteration::Column { path, change, is_lenient }
            }
        })
    }
}

impl Alteration<iceberg::spec::Type> {
    /// The updates that make this change to `table`. There are none if the table is as it should be.
    pub(super) fn updates(&self, table: &TableMetadata) -> Result<Vec<Update>> {
        match self {
            Self::Column { path, change, is_lenient } => columns::updates(table, path, change, *is_lenient),
            Self::SetProperties(given) => set_properties(table, given),
            Self::Comment(Some(text)) => {
                Ok(replace::property_updates(Vec::new(), [(COMMENT.into(), text.clone())].into()))
            }
            Self::Comment(None) => Ok(replace::property_updates(vec![COMMENT.into()], [].into())),
        }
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
