//! Which table a name stood for when a statement looked it up.

use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use datafusion::catalog::TableProvider;
use holdfast_connector::table::snapshot_of;
use holdfast_metastore::places::path_of;

use crate::write::Operation;
use crate::{Intent, Location, TableName, View};

/// As much as was learnt, even if the table then proved to be damaged.
#[derive(Clone, Debug, Default)]
pub struct Found {
    pub location: Option<Location>,
    pub uuid: Option<String>,
}

impl Found {
    /// With the UUID of this one, in case the name has stood for several.
    pub fn for_pinned(self, pinned: &dyn TableProvider) -> Self {
        let of_view = pinned.downcast_ref::<View>().and_then(|view| view.uuid.clone());
        Self { uuid: of_view.or_else(|| Some(snapshot_of(pinned)?.table_uuid()?.to_owned())), ..self }
    }

    /// What identifies the table or view under any name: its UUID, or else its folder.
    pub async fn lasting_id(&self) -> Option<String> {
        if let Some(uuid) = self.uuid.as_ref().filter(|uuid| uuid.contains(|digit| !matches!(digit, '0' | '-'))) {
            return Some(uuid.to_lowercase());
        }
        let (Location::Folder(folder) | Location::Iceberg(folder)) = self.location.as_ref()?;
        // A folder keeps its inode when it is moved. Inodes are used again, so its time of birth is needed too.
        let inode = async {
            let entry = tokio::fs::symlink_metadata(path_of(folder)?).await.ok()?;
            Some(format!("{} {}", entry.ino(), entry.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos()))
        };
        Some(inode.await.unwrap_or_else(|| folder.real().to_string()))
    }
}

impl Intent {
    /// Those of its [subjects](Self::subjects) that it drops.
    pub fn dropped(&self) -> Vec<(TableName, Found)> {
        let drops = matches!(self.operation, Operation::Drop(_) | Operation::DropSchemaCascade(_));
        if drops { self.subjects() } else { Vec::new() }
    }

    /// The tables and views that it changes, each with its UUID, whichever has that name by now.
    pub fn subjects(&self) -> Vec<(TableName, Found)> {
        let subject = |name: &str, uuid: &String| {
            let name = TableName::new(&self.catalog, &self.schema.to_lowercase(), &name.to_lowercase());
            (name, Found { location: None, uuid: Some(uuid.clone()) })
        };
        let uuid = match &self.operation {
            Operation::Nothing
            | Operation::CreateSchema
            | Operation::DropSchema
            | Operation::External(_)
            | Operation::Unload(_) => {
                return Vec::new();
            }
            Operation::DropSchemaCascade(members) => {
                return members.iter().map(|(name, member)| subject(name, &member.uuid)).collect();
            }
            Operation::Write(write) => &write.uuid,
            Operation::PutView { view, .. } => &view.view_uuid,
            Operation::CommentOnView { uuid, .. } => uuid,
            Operation::Drop(relation) | Operation::Rename { relation, .. } => &relation.uuid,
            Operation::RemoveOrphans(removal) => &removal.uuid,
        };
        vec![subject(&self.name, uuid)]
    }
}
