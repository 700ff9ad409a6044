//! A catalog with no server: Iceberg tables and views in a folder or a bucket, and a log that names them.
//!
//! ```text
//! _catalog/00000000000000000001.json ...
//! _catalog/head-POSITION-TOKEN ...
//! _catalog.probe
//! _requests/DIGEST.json, DIGEST-other.json ...
//! SCHEMA/NAME-TOKEN/metadata/, data/
//! ```
//!
//! A table stays in the folder in which it was created, whatever it is called later.

mod commit;
mod followers;
mod hold;
mod init;
mod log;
mod objects;
mod record;
mod refusal;
mod repair;
mod requests;
#[cfg(test)]
mod tests;
mod witness;

use std::sync::Arc;

use async_trait::async_trait;
use holdfast_protocol::{ErrorCode, QueryError, QueryId};
use holdfast_store::Address;
use holdfast_tables::error::{Result, decoding, unsupported};
use holdfast_tables::storage::{Storage, parse_address};

pub use self::init::WarehouseSetup;
use self::log::Log;
use self::record::{Pointer, State};
pub use self::witness::{Step, Witness};
use super::{Definition, Metastore, refuse_overlap};
use crate::aliases::{Alias, Location, Matters, Place};
use crate::iceberg::{IcebergTable, TableMetadata, Update, read_metadata};
use crate::write::gate::Gate;
use crate::write::{
    Commit, Fingerprint, Identity, Intent, Kind, Relation, SHORT_TOKEN_DIGITS, Settled, TableWrite, Unsettled, Verdict,
    WaitingAppends, Whereabouts, Writable,
};
use crate::{Positions, TableName, View};

/// What a URL starts with to be a warehouse's.
pub const SCHEME: &str = "warehouse:";

#[derive(Debug)]
pub struct Warehouse {
    root: Address,
    storage: Storage,
    log: Log,
    waiting: WaitingAppends,
    /// Held while a refusal is offered.
    refusing: tokio::sync::Mutex<()>,
}

impl Warehouse {
    pub fn new(url: &str, storage: Storage, store: Option<&Address>) -> Result<Self> {
        let root = parse_address(url)?;
        store.map(|store| refuse_overlap(&root, store)).transpose()?;
        let (waiting, refusing) = Default::default();
        Ok(Self { log: Log::new(storage.clone(), root.clone()), root, storage, waiting, refusing })
    }

    /// The names are only there for people to find their way by.
    fn new_location(&self, schema: &str, name: &str, token: &str) -> String {
        let plain = |name: &str| -> String {
            name.chars().take(64).map(|it| if it.is_ascii_alphanumeric() { it } else { '_' }).collect()
        };
        let folder = self.root.path.clone().join(plain(schema)).join(format!("{}-{token}", plain(name)));
        self.root.at(folder).to_string()
    }

    /// Whether it is in a folder that `new_location` may have named. `root` is the real one.
    fn is_in_a_tables_folder(address: &Address, root: &Address) -> bool {
        let folder = address.path.prefix_match(&root.path).and_then(|mut way| way.nth(1));
        let is_token = |text: &str| text.len() >= SHORT_TOKEN_DIGITS && text.bytes().all(|it| it.is_ascii_hexdigit());
        folder.is_some_and(|name| name.as_ref().rsplit_once('-').is_some_and(|(_, token)| is_token(token)))
    }

    async fn names(&self, schema: &str, kind: Kind) -> Result<Vec<String>> {
        let state = self.log.state().await?;
        let all = state.schemas.get(schema).into_iter().flatten();
        Ok(all.filter(|(_, pointer)| pointer.identity.kind == kind).map(|(name, _)| name.clone()).collect())
    }

    /// Iceberg's paths are absolute. A copy of a warehouse would read and write the original's files, which that deletes.
    fn check_own(&self, relation: &Identity) -> Result<()> {
        let (root, Identity { kind, location, .. }) = (&self.root, relation);
        parse_address(location)?.below(root).map(drop).ok_or_else(|| {
            unsupported(format!(
                "the {kind} in {location} is outside its warehouse, {root}, which must have been copied or moved; \
                use the warehouse where it was made, and copy its tables from there with CREATE TABLE AS"
            ))
        })
    }

    /// The root of the catalog that the intent means, if that is not this one. That of a REST catalog is no address.
    fn other_root<'a>(&self, intent: &'a Intent) -> Option<&'a str> {
        let way = |root| parse_address(root).ok()?.below(&self.root);
        intent.root.as_deref().filter(|root| way(root).is_none_or(|way| !way.as_ref().is_empty()))
    }

    /// The latest state, and the verdict that the log has for the intent by then.
    async fn verdict(&self, intent: &Intent) -> Result<(Arc<State>, Option<Verdict>)> {
        self.verdict_after(intent.position, intent.previous.as_ref(), &intent.token).await
    }

    async fn verdict_after(
        &self,
        position: u64,
        previous: Option<&String>,
        token: &str,
    ) -> Result<(Arc<State>, Option<Verdict>)> {
        let (state, hold) = self.log.held_state().await?;
        let positions = self.log.seen(position, previous, &state).await? + 1..=state.position;
        let receipt = self.log.receipt(token, positions).await;
        self.log.check_hold(&hold).await?;
        Ok((state, receipt?.map(|receipt| receipt.verdict())))
    }

    /// Before a change in this state is acknowledged. Whoever has made it may not have got as far as its head.
    async fn confirm(&self, state: &State) -> Result<()> {
        self.log.advance_head(state).await.map_err(|error| QueryError { code: ErrorCode::CatalogUnavailable, ..error })
    }

    async fn follow(&self, pointer: &Pointer) -> Result<Relation> {
        self.check_own(&pointer.identity)?;
        let file = parse_address(&pointer.metadata)?;
        Ok(match pointer.identity.kind {
            Kind::Table => Relation::Table(Box::new(read_metadata(&self.storage, &file).await?)),
            Kind::View => {
                let bytes = self.storage.read(&file).await?;
                Relation::View(decoding(&file, || serde_json::from_slice(&bytes))?)
            }
        })
    }
}

#[async_trait]
impl Metastore for Warehouse {
    fn kind(&self) -> &'static str {
        "iceberg"
    }

    async fn schemas(&self) -> Result<Vec<String>> {
        Ok(self.log.state().await?.schemas.keys().cloned().collect())
    }

    async fn table_names(&self, schema: &str) -> Result<Vec<String>> {
        self.names(schema, Kind::Table).await
    }

    async fn load(&self, schema: &str, name: &str) -> Result<Option<Definition>> {
        let state = self.log.state().await?;
        let table = state.get(schema, name).filter(|pointer| pointer.identity.kind == Kind::Table);
        table.map(|pointer| self.check_own(&pointer.identity)).transpose()?;
        Ok(table.map(|it| {
            Definition::Iceberg(IcebergTable { metadata_location: it.metadata.clone(), metadata: None, grant: None })
        }))
    }

    async fn view_names(&self, schema: &str) -> Result<Vec<String>> {
        self.names(schema, Kind::View).await
    }

    async fn load_view(&self, schema: &str, name: &str) -> Result<Option<View>> {
        match self.relation(schema, name).await? {
            Some(Relation::View(metadata)) => metadata.view(name).map(Some),
            Some(Relation::Unusable(Identity { kind: Kind::View, .. }, error)) => Err(error),
            _ => Ok(None),
        }
    }

    async fn locations(&self, schema: &str) -> Result<Vec<(String, Location)>> {
        let state = self.log.state().await?;
        let tables = state.schemas.get(schema).into_iter().flatten().filter(|(_, it)| it.identity.kind == Kind::Table);
        tables.map(|(name, it)| Ok((name.clone(), Location::Iceberg(parse_address(&it.identity.location)?)))).collect()
    }

    fn closed_root(&self) -> Option<&Address> {
        Some(&self.root)
    }

    fn is_server(&self) -> bool {
        false
    }

    async fn tables_at<'p>(
        &self,
        catalog: &str,
        places: &[&'p Place],
        _: Matters<'_>,
    ) -> Result<Vec<(&'p Place, Alias)>> {
        let root = self.root.real();
        if !places.iter().any(|place| place.touches(&root)) {
            return Ok(Vec::new());
        }
        let mut tables = Vec::new();
        for (schema, relations) in &self.log.state().await?.schemas {
            for (name, pointer) in relations.iter().filter(|(_, it)| it.identity.kind == Kind::Table) {
                tables.push((TableName::new(catalog, schema, name), parse_address(&pointer.identity.location)?.real()));
            }
        }
        let mut aliases = Vec::new();
        for &place in places.iter().filter(|place| place.touches(&root)) {
            let (known, is_target) = (aliases.len(), place.is_linked);
            let sharing = tables.iter().filter(|(_, folder)| place.overlaps(folder));
            aliases.extend(sharing.map(|(name, _)| (place, Alias { name: name.clone(), is_target })));
            // A table has files before it has a name, and after it is dropped.
            if aliases.len() == known && Self::is_in_a_tables_folder(&place.address, &root) {
                aliases.push((place, Alias::any_in(catalog, is_target)));
            }
        }
        Ok(aliases)
    }
}

#[async_trait]
impl Writable for Warehouse {
    async fn passes_probe(&self) -> bool {
        self.log.try_writing().await.is_ok()
    }

    async fn has_schema(&self, schema: &str) -> Result<bool> {
        Ok(self.log.state().await?.schemas.contains_key(schema))
    }

    async fn relation(&self, schema: &str, name: &str) -> Result<Option<Relation>> {
        let Some(pointer) = self.log.state().await?.get(schema, name).cloned() else { return Ok(None) };
        match self.follow(&pointer).await {
            Err(error)
                if matches!(error.code, ErrorCode::SnapshotGone | ErrorCode::CorruptFile | ErrorCode::NotSupported) =>
            {
                Ok(Some(Relation::Unusable(pointer.identity, error)))
            }
            relation => relation.map(Some),
        }
    }

    async fn stage(&self, schema: &str, name: &str, token: &str, draft: TableMetadata) -> Result<TableMetadata> {
        draft.updated(&[Update::SetLocation { location: self.new_location(schema, name, token) }], None)
    }

    fn landmark(&self) -> Option<Address> {
        Some(self.log.objects.folder.clone())
    }

    fn has_other_writers(&self) -> bool {
        false
    }

    async fn position(&self) -> Result<(u64, Option<String>)> {
        let state = self.log.state().await?;
        Ok((state.position, state.token.clone()))
    }

    fn root(&self) -> Option<String> {
        Some(self.root.to_string())
    }

    fn remember_in(&self, catalog: &str, positions: Arc<dyn Positions>) {
        self.log.remember_in(catalog, positions);
    }

    async fn whereabouts(&self, _: &Intent, write: &TableWrite, _: &Storage) -> Result<Whereabouts> {
        let state = self.log.state().await?;
        let Some((_, pointer)) = state.schemas.values().flatten().find(|(_, it)| it.identity.uuid == write.uuid) else {
            let is_ours = parse_address(&write.folder)?.below(&self.root).is_some();
            return Ok(if is_ours { Whereabouts::Nowhere } else { Whereabouts::Unknown });
        };
        Ok(match self.follow(pointer).await? {
            Relation::Table(table) => Whereabouts::Here(table),
            _ => Whereabouts::Unknown,
        })
    }

    async fn has_made(&self, intent: &Intent, _: &TableWrite, _: &Storage) -> Result<bool> {
        let (state, verdict) = self.verdict(intent).await?;
        let is_made = verdict == Some(Verdict::Applied);
        if is_made {
            self.confirm(&state).await?;
        }
        Ok(is_made)
    }

    async fn rule_out(&self, intent: &Intent, query: &QueryId) -> Result<Option<Verdict>> {
        self.refuse(intent, query).await
    }

    async fn earlier_count(&self, request: &Fingerprint) -> Result<Option<u64>> {
        self.count_of_request(request).await
    }

    async fn note_request(&self, commit: &Commit<'_>) -> Result<()> {
        self.index_request(commit).await
    }

    fn witness(&self) -> Option<Witness> {
        Some(Witness::new(self))
    }

    fn waiting_appends(&self) -> Option<&WaitingAppends> {
        Some(&self.waiting)
    }

    async fn commit(&self, commit: &Commit<'_>, _: &Storage, _: Gate<'_>) -> Result<Settled, Unsettled> {
        commit::Committer::new(self, commit).run().await
    }

    /// What has been dropped never comes back, so this cannot be out of date.
    async fn abandoned_folder(&self, by: &Intent, dropped: &Identity) -> Result<Option<(Address, String)>> {
        let (state, folder) = (self.log.state().await?, parse_address(&dropped.location)?);
        let is_in_use = state.schemas.values().flatten().any(|(_, it)| it.identity.location == dropped.location);
        let is_ours = folder.below(&self.root).is_some_and(|way| way.parts().count() == 2);
        if !is_ours || is_in_use {
            return Ok(None);
        }
        let positions = self.log.before(by, &state).await?..=state.position;
        Ok(self.log.last_metadata_file(&dropped.uuid, positions).await?.map(|file| (folder, file)))
    }
}
