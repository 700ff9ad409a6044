//! Asks the cluster's catalogs about the newest metadata file of a table that is read by location.
//!
//! A writer leaves that file behind if its commit fails, and only its catalog can tell. No server finds a table by its
//! location, but by default each names the folder after the table: `SCHEMA/TABLE`, `SCHEMA.db/TABLE` or `SCHEMA/TABLE-UUID`.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use holdfast_connector::snapshot::Snapshot;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::Result;
use moka::sync::Cache;

use crate::iceberg::IcebergSnapshot;
use crate::metastore::{Definition, Metastore};

/// A server that is down must not stop the tables of a folder, which may well be none of its own.
const PATIENCE: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_mins(10);
const REMEMBERED_FILES: u64 = 10_000;

#[derive(Clone, Debug)]
pub struct Uncommitted {
    /// With the names of their catalogs.
    servers: Arc<[(String, Arc<dyn Metastore>)]>,
    /// The metadata files against which no server has spoken.
    passed: Cache<String, ()>,
}

impl Uncommitted {
    pub fn new<'a>(catalogs: impl IntoIterator<Item = (&'a String, &'a Arc<dyn Metastore>)>) -> Self {
        let servers =
            catalogs.into_iter().filter(|(_, it)| it.is_server()).map(|(name, it)| (name.clone(), it.clone()));
        let passed = Cache::builder().max_capacity(REMEMBERED_FILES).time_to_live(ASK_AGAIN_AFTER).build();
        Self { servers: servers.collect(), passed }
    }

    /// Fails if a server still has the version before that of `table`, which was found in `folder`. The earlier one is not read
    /// in its place, since the server may have only a stale registration of another catalog's table.
    pub async fn check(&self, folder: &Address, table: &dyn Snapshot) -> Result<()> {
        let Some(table) = (table as &dyn Any).downcast_ref::<IcebergSnapshot>() else { return Ok(()) };
        let (file, metadata) = (table.metadata_file(), &table.metadata().iceberg);
        let mut names = metadata.location().trim_end_matches('/').rsplit('/');
        let (Some(previous), Some(name), Some(schema)) = (metadata.metadata_log().last(), names.next(), names.next())
        else {
            return Ok(());
        };
        // A table like Hadoop's commits by giving the file that name.
        let is_committed = file.rsplit('/').next().is_some_and(|name| name.starts_with('v'));
        if is_committed || self.servers.is_empty() || self.passed.contains_key(file) {
            return Ok(());
        }
        let is_uuid = |text: &str| text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let name = name.rsplit_once('-').filter(|(_, suffix)| is_uuid(suffix)).map_or(name, |(name, _)| name);
        let loads = self.servers.iter().map(|(_, server)| server.load(schema.trim_end_matches(".db"), name));
        let answers = join_all(Vec::from_iter(loads.map(|load| tokio::time::timeout(PATIENCE, load)))).await;
        for ((catalog, _), answer) in self.servers.iter().zip(answers) {
            if let Ok(Ok(Some(Definition::Iceberg(known)))) = answer
                && known.metadata_location == previous.metadata_file
                && known.location().is_some_and(|known| known.real() == folder.real())
            {
                let message =
                    format!("the catalog {catalog} has not committed {file}; read the table through that catalog");
                return Err(QueryError::new(ErrorCode::SnapshotGone, message));
            }
        }
        self.passed.insert(file.to_owned(), ());
        Ok(())
    }
}
