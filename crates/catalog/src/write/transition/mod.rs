//! The one way from a table's definition to its next, whichever statement changes it.
//!
//! Files outlive the definition that they were written under. Two things must hold afterwards:
//! - Each column reads as what was written to it.
//! - Trino and Spark can still read the table.
//!
//! A transition is checked when its statement is planned, and again on the table as it is at the commit. The rules that need
//! only the new schema and the partition specs are in `replace.rs`.

mod contents;
mod name_mapping;

use holdfast_tables::error::{Result, unsupported};
use iceberg::spec::{NestedFieldRef, Schema, Transform, Type};

use self::contents::Contents;
use super::evolution::{can_become, fields_within};
use super::{Base, Files, Intent, TableWrite, replace};
use crate::iceberg::{Snapshot, TableMetadata, Update};

const COPY_INSTEAD: &str =
    "to get its rows back, use CREATE OR REPLACE TABLE ... AS SELECT * FROM ... FOR VERSION AS OF";

impl TableWrite {
    /// The updates of the table's definition that go with this write. Fails if they, or a rollback, would break the table.
    pub(super) async fn transition(
        &self,
        files: Files<'_>,
        intent: &Intent,
        before: &TableMetadata,
    ) -> Result<Vec<Update>> {
        let mut updates = self.requested_updates(intent, before)?;
        let contents = Contents { files, table: before };
        if let Some(restored) = self.base.restored_snapshot().and_then(|id| before.snapshot_by_id(id)) {
            check_rollback(contents, restored).await?;
        }
        if updates.is_empty() {
            return Ok(updates);
        }
        let after = before.updated(&updates, None)?;
        updates.extend(name_mapping::update(contents, &after).await?);
        if let Some(kept) = before.current_snapshot().filter(|_| self.base.has_parent()) {
            check_dropped_fields(contents, kept, after.current_schema()).await?;
        }
        Ok(updates)
    }

    fn requested_updates(&self, intent: &Intent, table: &TableMetadata) -> Result<Vec<Update>> {
        if let Base::Alter(alteration) = &self.base {
            return super::alter::updates(alteration, table);
        }
        let Some(new) = self.base.replacement() else { return Ok(Vec::new()) };
        let fields = self.spec.fields().iter().filter(|field| field.transform != Transform::Void);
        let partitioning = Vec::from_iter(fields.map(|field| field.clone().into_unbound()));
        replace::updates(table, &self.schema, &partitioning, new)
            .map_err(|error| intent.conflict(&format!("changed ({})", error.message)))
    }
}

/// A rollback keeps the table's columns, so the snapshot's files must suit those.
async fn check_rollback(contents: Contents<'_>, restored: &Snapshot) -> Result<()> {
    let (table, id) = (contents.table, restored.snapshot_id);
    let (now, then) = (table.current_schema(), restored.schema_id.and_then(|id| table.schema_by_id(id)));
    // A replacement has no parent. Without one, a column that was dropped and added again is meant to be NULL in old rows.
    let mut ancestors = table.current_snapshot_id().into_iter().flat_map(|main| table.ancestors(main));
    let then = then.filter(|_| !ancestors.any(|it| it.snapshot_id == id));
    drop(ancestors);
    let retyped = then.and_then(|then| retyped(then, then.as_struct().fields(), now.as_struct().fields()));
    let obstacle = match retyped.and_then(|id| now.name_by_field_id(id)) {
        Some(column) => Some(format!("its values of '{column}' cannot be read as that column's present type")),
        None => obstacle_to_others(contents, restored, now, &|_| true).await?,
    };
    let refusal = |why| unsupported(format!("cannot roll back to snapshot {id}: {why}; {COPY_INSTEAD} {id}"));
    obstacle.map(refusal).map_or(Ok(()), Err)
}

/// The id of a field, among or within `new`, that has the id or the name of an old one, but not a type that it can become.
fn retyped(then: &Schema, old: &[NestedFieldRef], new: &[NestedFieldRef]) -> Option<i32> {
    new.iter().find_map(|field| {
        let namesake = || old.iter().find(|it| it.name.to_lowercase() == field.name.to_lowercase());
        let earlier = then.field_by_id(field.id).or_else(namesake)?;
        match earlier.id == field.id && can_become(&earlier.field_type, &field.field_type) {
            true => retyped(then, &fields_within(&earlier.field_type), &fields_within(&field.field_type)),
            false => Some(field.id),
        }
    })
}

async fn check_dropped_fields(contents: Contents<'_>, kept: &Snapshot, after: &Schema) -> Result<()> {
    let was_there = |id| contents.table.current_schema().field_by_id(id).is_some();
    let refusal = |why| unsupported(format!("cannot drop that yet: {why}; run ALTER TABLE ... EXECUTE optimize first"));
    obstacle_to_others(contents, kept, after, &was_there).await?.map(refusal).map_or(Ok(()), Err)
}

/// Why Iceberg's Java library could not read the snapshot by `schema`, if that is for want of a field which `is_to_blame`.
async fn obstacle_to_others(
    contents: Contents<'_>,
    snapshot: &Snapshot,
    schema: &Schema,
    is_to_blame: &(dyn Fn(i32) -> bool + Sync),
) -> Result<Option<String>> {
    let table = contents.table;
    let is_lost = |id: i32| schema.field_by_id(id).is_none() && is_to_blame(id);
    if !table.schemas().flat_map(|it| it.field_id_to_fields().keys()).any(|id| is_lost(*id)) {
        return Ok(None);
    }
    let name = |id| table.schemas().rev().find_map(|it| it.name_by_field_id(id)).unwrap_or_default();
    if let Some(key) = contents.keys_of_equality_deletes(snapshot).await?.into_iter().find(|id| is_lost(*id)) {
        return Ok(Some(format!("other engines could not apply equality deletes without their key '{}'", name(key))));
    }
    for (id, row) in schema.field_id_to_fields().iter().filter(|(_, field)| field.field_type.is_struct()) {
        let present = ids_within(&row.field_type);
        let is_emptied =
            |stored: &[i32]| stored.iter().any(|id| is_lost(*id)) && !stored.iter().any(|id| present.contains(id));
        let may_be_emptied =
            table.schemas().filter_map(|it| it.field_by_id(*id)).any(|it| is_emptied(&ids_within(&it.field_type)));
        if may_be_emptied && contents.has_row_without_its_fields(snapshot, schema, *id).await? {
            return Ok(Some(format!(
                "some files have none of the other fields of '{}', which other engines cannot read",
                name(*id)
            )));
        }
    }
    Ok(None)
}

fn ids_within(ty: &Type) -> Vec<i32> {
    fields_within(ty).iter().map(|field| field.id).collect()
}

/// Whether a row within the table's columns has got a field that it once lacked. Until its older files are rewritten, they may
/// keep its other fields from being dropped.
pub(super) fn has_grown_row(table: &TableMetadata) -> bool {
    let mut rows = table.current_schema().field_id_to_fields().values().filter(|it| it.field_type.is_struct());
    rows.any(|row| {
        let mut earlier = table.schemas().filter(|it| it.field_by_id(row.id).is_some());
        earlier.any(|it| ids_within(&row.field_type).into_iter().any(|id| it.field_by_id(id).is_none()))
    })
}
