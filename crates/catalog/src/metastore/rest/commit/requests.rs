//! The requests that change a catalog, as the REST protocol spells them.

use holdfast_commit::{Place, is_private};
use holdfast_tables::error::{Result, unsupported};
use iceberg::spec::MAIN_BRANCH;
use serde_json::{Value, json};

use super::super::client::Request;
use super::super::place::{collection, levels_of, route};
use super::{MARK, RENAMED_BY, TOKEN};
use crate::iceberg::{LAST_ADDED, TableMetadata};
use crate::view::{COMMENT, COMMENTED_BY, OWNER, ViewComment, ViewMetadata};
use crate::write::gate::Purge;
use crate::write::{Base, Kind};

/// Applies the updates if the table is still as `table` shows it.
pub fn commit(place: &Place, table: &TableMetadata, base: &Base, updates: &[Value]) -> Request {
    let mut requirements = vec![
        json!({"type": "assert-table-uuid", "uuid": table.uuid()}),
        json!({"type": "assert-ref-snapshot-id", "ref": MAIN_BRANCH, "snapshot-id": table.current_snapshot_id()}),
        json!({"type": "assert-current-schema-id", "current-schema-id": table.current_schema_id()}),
    ];
    if base.replacement().is_some() || matches!(base, Base::Alter(_)) {
        requirements.extend([
            json!({"type": "assert-last-assigned-field-id", "last-assigned-field-id": table.last_column_id()}),
            json!({"type": "assert-last-assigned-partition-id", "last-assigned-partition-id": table.last_partition_id()}),
            json!({"type": "assert-default-spec-id", "default-spec-id": table.default_partition_spec_id()}),
            json!({"type": "assert-default-sort-order-id", "default-sort-order-id": table.default_sort_order().order_id}),
        ]);
    }
    // The server would remove a branch or a tag that has since been moved to an expired snapshot.
    if base.expires_snapshots() {
        let others = table.references().filter(|(name, _)| *name != MAIN_BRANCH && !is_private(name));
        requirements.extend(
            others.map(
                |(name, it)| json!({"type": "assert-ref-snapshot-id", "ref": name, "snapshot-id": it.snapshot_id}),
            ),
        );
    }
    Request::post(&route(Kind::Table, place), json!({"requirements": requirements, "updates": updates}))
}

/// Asks for the updates on a table with a UUID that none has. A server checks the sender's rights first.
pub fn probe(place: &Place, updates: &[Value]) -> Request {
    update(Kind::Table, place, &uuid::Uuid::max().to_string(), updates.into())
}

/// The update that puts a tag on a snapshot.
pub fn tag(name: &str, snapshot_id: i64) -> Value {
    json!({"action": "set-snapshot-ref", "ref-name": name, "type": "tag", "snapshot-id": snapshot_id})
}

pub fn remove_tag(place: &Place, uuid: &str, name: &str) -> Request {
    update(Kind::Table, place, uuid, json!([{"action": "remove-snapshot-ref", "ref-name": name}]))
}

/// Creates the staged table, with the updates that add its first snapshot.
pub fn create_table(place: &Place, staged: &TableMetadata, updates: &[Value]) -> Request {
    let mut all = vec![
        json!({"action": "assign-uuid", "uuid": staged.uuid()}),
        json!({"action": "upgrade-format-version", "format-version": staged.format_version() as u8}),
        json!({"action": "add-schema", "schema": staged.current_schema(), "last-column-id": staged.last_column_id()}),
        json!({"action": "set-current-schema", "schema-id": LAST_ADDED}),
        json!({"action": "add-spec", "spec": staged.default_partition_spec()}),
        json!({"action": "set-default-spec", "spec-id": LAST_ADDED}),
        json!({"action": "add-sort-order", "sort-order": staged.default_sort_order()}),
        json!({"action": "set-default-sort-order", "sort-order-id": LAST_ADDED}),
        json!({"action": "set-location", "location": staged.location()}),
        json!({"action": "set-properties", "updates": staged.properties()}),
    ];
    all.extend_from_slice(updates);
    Request::post(&route(Kind::Table, place), json!({"requirements": [{"type": "assert-create"}], "updates": all}))
}

pub fn create_view(place: &Place, ViewMetadata { schemas, versions, properties, .. }: &ViewMetadata) -> Request {
    let view = json!({"name": place.name, "schema": schemas[0], "view-version": versions[0], "properties": properties});
    Request::post(&["namespaces", &place.namespace, "views"], view)
}

pub fn replace_view(place: &Place, view: &ViewMetadata, old: &ViewMetadata) -> Request {
    let removals = Vec::from_iter([OWNER, COMMENT].into_iter().filter(|it| !view.properties.contains_key(*it)));
    let mut updates = add_view_version(view, old, LAST_ADDED);
    updates.push(json!({"action": "remove-properties", "removals": removals}));
    updates.push(json!({"action": "set-properties", "updates": view.properties}));
    update(Kind::View, place, &view.view_uuid, updates.into())
}

/// `view` is `old` with the comment. The request changes nothing else, and so needs a version only for a column's.
///
/// That version repeats the SQL, and no requirement asks that the view be unchanged. So it is made current by its id. If
/// another version has come first, that one has the id, and stays current.
pub fn comment_on_view(place: &Place, comment: &ViewComment, view: &ViewMetadata, old: &ViewMetadata) -> Request {
    let mut updates = match (&comment.column, &comment.text) {
        (Some(_), _) => add_view_version(view, old, view.versions[0].version_id),
        (None, Some(text)) => vec![json!({"action": "set-properties", "updates": {COMMENT: text}})],
        (None, None) => vec![json!({"action": "remove-properties", "removals": [COMMENT]})],
    };
    updates.push(json!({"action": "set-properties", "updates": {COMMENTED_BY: view.properties[COMMENTED_BY]}}));
    update(Kind::View, place, &view.view_uuid, updates.into())
}

/// Adds the [guard](ViewMetadata::guard) alone, which stops the requests that would add it too.
pub fn fence_view(place: &Place, view: &ViewMetadata) -> Result<Request> {
    let guard = view.guard().filter(|_| view.has_room_for_guard());
    let (_, guard) = guard.ok_or_else(|| unsupported("the view's history has no room for another version"))?;
    Ok(update(Kind::View, place, &view.view_uuid, json!([{"action": "add-view-version", "view-version": guard}])))
}

/// The updates that add the only version of `view`, and make the one with the id `current` current.
///
/// No requirement asks that a view be unchanged, but Iceberg's Java library refuses to make a version current that the view
/// lacks, and to make "the last added" current if the view had that very version already. So the updates name a version of
/// `old` and add its [guard](ViewMetadata::guard). Of all requests that do so for one version, only the first succeeds: the
/// guard stops the others for as long as it is in the view's history, and the version leaves that first.
fn add_view_version(view: &ViewMetadata, old: &ViewMetadata, current: i32) -> Vec<Value> {
    let (schema, mut version) = (&view.schemas[0], view.versions[0].clone());
    // Apache's server does not count a schema that it has already as the last one added.
    let known = old.schemas.iter().find(|known| known.as_struct() == schema.as_struct());
    // It also overwrites a version that has taken the id of one whose schema is "the last added". So a version that is chosen
    // by its id names the schema's next id. If a rival has taken that, it has taken the version's too, and stays current.
    let next_id = old.schemas.iter().map(|it| it.schema_id() + 1).max().unwrap_or(0);
    let new_id = if current == LAST_ADDED { LAST_ADDED } else { next_id };
    version.schema_id = known.map_or(new_id, |known| known.schema_id());
    let mut numbered = json!(schema);
    if current != LAST_ADDED {
        numbered["schema-id"] = version.schema_id.into();
    }
    let guard = old.guard();
    // Apache's server fails to renumber a version with a new schema, so one that follows the guard asks for a higher id.
    if let Some((_, guard)) = guard.as_ref().filter(|_| current == LAST_ADDED) {
        version.version_id = guard.version_id + 1;
    }
    let add = |version| json!({"action": "add-view-version", "view-version": version});
    let choose = |id| json!({"action": "set-current-view-version", "view-version-id": id});
    let own = vec![
        json!({"action": "add-schema", "schema": numbered, "last-column-id": schema.highest_field_id()}),
        add(version),
    ];
    let guard = guard.map_or_else(Vec::new, |(id, guard)| vec![choose(id), add(guard), choose(LAST_ADDED)]);
    // A version that is chosen by its id must be added first, or the guard would take that id.
    let (first, second) = if current == LAST_ADDED { (guard, own) } else { (own, guard) };
    [first, second, vec![choose(current)]].concat()
}

pub fn sign(kind: Kind, place: &Place, uuid: &str, signature: &str) -> Request {
    update(kind, place, uuid, json!([{"action": "set-properties", "updates": {RENAMED_BY: signature}}]))
}

/// Applies the updates if the relation has this UUID.
fn update(kind: Kind, place: &Place, uuid: &str, updates: Value) -> Request {
    let requirements = json!([{"type": format!("assert-{kind}-uuid"), "uuid": uuid}]);
    Request::post(&route(kind, place), json!({"requirements": requirements, "updates": updates}))
}

pub fn rename(kind: Kind, from: &Place, to: &Place) -> Request {
    let identifier = |it: &Place| json!({"namespace": levels_of(&it.namespace), "name": it.name});
    Request::post(&[collection(kind), "rename"], json!({"source": identifier(from), "destination": identifier(to)}))
}

pub fn drop(kind: Kind, place: &Place, purge: Option<Purge>) -> Request {
    let query = match (kind, purge) {
        (Kind::Table, Some(_)) => &[("purgeRequested", "true")][..],
        _ => &[],
    };
    Request { query, ..Request::delete(&route(kind, place)) }
}

pub fn create_namespace(name: &str, token: &str) -> Request {
    Request::post(&["namespaces"], json!({"namespace": levels_of(name), "properties": {TOKEN: token}}))
}

pub fn claim_namespace(name: &str, token: &str) -> Request {
    Request::post(&["namespaces", name, "properties"], json!({"updates": {TOKEN: token}, "removals": []}))
}

pub fn mark_namespace(name: &str, token: &str) -> Request {
    Request::post(
        &["namespaces", name, "properties"],
        json!({"updates": {format!("{MARK}{token}"): "true"}, "removals": []}),
    )
}

pub fn unmark_namespace(name: &str, token: &str) -> Request {
    Request::post(&["namespaces", name, "properties"], json!({"updates": {}, "removals": [format!("{MARK}{token}")]}))
}

pub fn drop_namespace(name: &str) -> Request {
    Request::delete(&["namespaces", name])
}
