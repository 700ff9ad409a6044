//! Which statements must not overlap.
//!
//! A rename leaves no receipt. If its answer is lost, only where its table is can tell what became of it, so nothing
//! else may move that until then. Nor does the drop of a schema, so no other statement creates or drops that meanwhile.
//! A comment on a view's column writes the whole version again, so no statement may replace that view meanwhile.
//! And only a view can show that its change was made, so none is dropped or renamed during one.
//!
//! SeaweedFS needs more, since it looks and then acts with no lock of its own. It renames by copying an entry and then
//! clearing the source. Two renames to one name lose a table. One that meets any other change to its source leaves two
//! names for one folder. And it drops a schema's folder with whatever has come into it since it looked.

use holdfast_protocol::{Lock, QueryId};
use holdfast_tables::error::Result;
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use super::super::RestCatalog;
use crate::write::{Base, Intent, Operation};

/// Statements that an outstanding request threatens go one at a time. Two that are each harmless could together fill its
/// source and free its destination.
pub fn of_threatened(query: &QueryId) -> Lock {
    Lock { name: xxh3_64(b"threatened"), group: xxh3_64(query.to_string().as_bytes()) }
}

pub async fn needed(catalog: &RestCatalog, intent: &Intent) -> Result<Vec<Lock>> {
    let bucket = catalog.client.seaweed_bucket().await?;
    let (is_seaweed, server) = (bucket.is_some(), bucket.unwrap_or_else(|| catalog.id()));
    let lock = |name: Option<(&str, &str)>, group: &str| {
        let place = name.map(|(schema, name)| catalog.place(schema, name).ok());
        Lock { name: xxh3_64(json!([server, place]).to_string().as_bytes()), group: xxh3_64(group.as_bytes()) }
    };
    let home = Some((intent.schema.as_str(), intent.name.as_str()));
    // A table's files may be in the folder of any schema, so none is dropped while a name comes or goes.
    let (alone, among_names) = (lock(home, &intent.token), lock(None, "names"));
    // A view's version has a lock apart from that on its name, which all its changes share.
    let on_version = |group: &str| Lock { name: !alone.name, ..lock(home, group) };
    Ok(match &intent.operation {
        Operation::Rename { to_schema, to_name, .. } if !is_seaweed => {
            vec![alone, lock(Some((to_schema, to_name)), &intent.token)]
        }
        Operation::Drop(_) if !is_seaweed => vec![lock(home, "drops")],
        Operation::CreateSchema | Operation::DropSchema if !is_seaweed => vec![alone],
        Operation::DropSchemaCascade(members) => {
            let each = members.keys().map(|name| lock(Some((&intent.schema, name)), "drops"));
            each.chain([alone]).chain(is_seaweed.then(|| lock(None, "schemas"))).collect()
        }
        Operation::CommentOnView { .. } if !is_seaweed => vec![lock(home, "changes"), on_version(&intent.token)],
        Operation::PutView { replaces: true, .. } if !is_seaweed => {
            vec![lock(home, "changes"), on_version("replacements")]
        }
        _ if !is_seaweed => Vec::new(),
        Operation::Nothing | Operation::RemoveOrphans(_) | Operation::External(_) | Operation::Unload(_) => Vec::new(),
        Operation::Write(write) if !matches!(write.base, Base::New(_)) => vec![lock(home, "commits")],
        Operation::Write(_) | Operation::PutView { .. } | Operation::CommentOnView { .. } | Operation::Drop(_) => {
            vec![alone, among_names]
        }
        Operation::Rename { to_schema, to_name, .. } => {
            vec![alone, among_names, lock(Some((to_schema, to_name)), &intent.token)]
        }
        Operation::CreateSchema => vec![alone],
        Operation::DropSchema => vec![alone, lock(None, "schemas")],
    })
}
