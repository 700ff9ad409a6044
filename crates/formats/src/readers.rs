//! From a table's definition to a snapshot of it. This is the one place that chooses among the table formats.

use std::any::Any;
use std::sync::Arc;

use holdfast_connector::AsOf;
use holdfast_connector::snapshot::Snapshot;
use holdfast_store::Address;
use holdfast_tables::error::Result;
use holdfast_tables::footer::Footers;
use holdfast_tables::storage::Storage;
use object_store::ObjectStore;

use crate::folder::Folders;
use crate::hive::{DeclaredFiles, Hive};
use crate::iceberg::{Iceberg, Wanted};
use crate::{Definition, refuse_overlap};

/// The readers of each table format, with their caches.
#[derive(Clone, Debug)]
pub struct Readers {
    pub storage: Storage,
    folders: Folders,
    hive: Hive,
    pub iceberg: Iceberg,
    /// Where the engine writes and deletes, and so where no table may be.
    pub store: Option<Address>,
}

impl Readers {
    pub fn new(storage: Storage, store: Option<Address>) -> Self {
        let footers = Footers::new(storage.clone(), holdfast_memory::FOOTERS.bytes());
        let hive = Hive::new(footers.clone(), store.clone());
        Self {
            folders: Folders::new(storage.clone()),
            hive,
            iceberg: Iceberg::new(storage.clone(), footers),
            storage,
            store,
        }
    }

    /// Shares the footers of large tables with other coordinators, and with later ones.
    pub fn packing_footers_in(self, store: Arc<dyn ObjectStore>) -> Self {
        Self { folders: self.folders.packing_footers_in(store), ..self }
    }

    pub fn check_declared_files_by(&mut self, rule: Arc<dyn DeclaredFiles>) {
        self.hive.declared_files = Some(rule);
    }

    /// An empty listing is an empty table only if its folder is known to exist.
    pub async fn pin(&self, definition: Definition, exists: bool, wanted: Wanted) -> Result<Option<Arc<dyn Snapshot>>> {
        let Self { storage, folders, hive, iceberg, store } = self;
        let snapshot: Arc<dyn Snapshot> = match definition {
            Definition::Iceberg(table) => {
                if let Some((store, location)) = store.as_ref().zip(table.location()) {
                    refuse_overlap(&location, store)?;
                }
                iceberg.pin_catalogued(table, wanted).await?
            }
            Definition::Hive(table) => hive.pin(*table).await?,
            Definition::Folder(location) => {
                let children = storage.all_children(&location).await?;
                if children.objects.is_empty() && children.common_prefixes.is_empty() && !exists {
                    return Ok(None);
                }
                match iceberg.pin_folder(&location, &children, wanted).await? {
                    Some(snapshot) => snapshot,
                    None => folders.pin(&location, children).await?,
                }
            }
        };
        Ok(Some(snapshot))
    }

    /// An earlier snapshot of the same table. `None` if its format keeps none.
    pub async fn as_of(&self, current: &dyn Snapshot, name: &str, as_of: &AsOf) -> Result<Option<Arc<dyn Snapshot>>> {
        let Some(table) = (current as &dyn Any).downcast_ref() else { return Ok(None) };
        Ok(Some(self.iceberg.as_of(table, name, as_of).await?))
    }
}
