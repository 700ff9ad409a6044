//! Changing a catalog, in three steps that may each run on another coordinator.
//!
//! 1. [`Catalog::plan_write`] looks at the catalog, changes nothing, and fixes an [`Intent`]: which very table is meant,
//!    and what its files will look like.
//! 2. [`Catalog::commit`] carries the intent out. It may be called any number of times, also side by side, and has its
//!    effect once.
//! 3. [`Catalog::collect`] removes the files that no snapshot will ever name.

mod alter;
mod binding;
mod collect;
mod commit;
mod definition;
mod evolution;
mod external;
mod files;
mod fingerprint;
pub(crate) mod gate;
mod group;
mod intent;
mod isolation;
mod landmark;
mod layout;
mod lease;
mod manifest_list;
mod manifests;
mod merging;
mod metrics;
mod outcome;
mod partitions;
mod plan;
mod properties;
mod removal;
mod replace;
mod rows;
mod summary;
mod table;
mod ticket;
mod traces;
mod transition;
pub(crate) mod unload;
pub(crate) mod upkeep;

use std::sync::Arc;

use async_trait::async_trait;
use holdfast_connector::{Alteration, ColumnDefinition, Layout, Property, TableDefinition, TableRead};
use holdfast_protocol::{Lock, QueryError, QueryId};
use holdfast_store::Address;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::storage::Storage;

pub use self::collect::{Collected, Ended};
pub use self::commit::{Commit, Fence, Settled, Unsettled, Verdict};
pub(crate) use self::commit::{Turns, will_pass};
pub(crate) use self::files::Files;
pub use self::fingerprint::Fingerprint;
use self::gate::Gate;
pub(crate) use self::group::{Append, Status, WaitingAppends, append_all};
pub(crate) use self::intent::SHORT_TOKEN_DIGITS;
pub(crate) use self::intent::{Base, Identity, Operation, TableWrite};
pub use self::intent::{Intent, Kind};
pub(crate) use self::lease::{Lease, Leases};
pub use self::outcome::{Clearance, Committed};
pub use self::plan::Plan;
pub(crate) use self::table::{TableCommitter, latest_writes};
pub(crate) use self::traces::Whereabouts;
use crate::Catalog;
use crate::iceberg::{TableMetadata, Update};
use crate::metastore::Witness;
use crate::view::ViewMetadata;

/// Keeps the highest position that each catalog is known to have had, apart from the catalog.
#[async_trait]
pub trait Positions: std::fmt::Debug + Send + Sync {
    /// With a position and a token that it has been given together, lately.
    async fn highest(&self, catalog: &str) -> Result<(u64, Option<(u64, String)>)>;

    async fn raise(&self, catalog: &str, position: u64, token: Option<&str>) -> Result<()>;
}

/// A metastore that can be changed. Its names are exact.
#[async_trait]
pub(crate) trait Writable: std::fmt::Debug + Send + Sync {
    async fn has_schema(&self, schema: &str) -> Result<bool>;

    /// Whether it has the schema, and will still have it once private names have been collected.
    async fn has_lasting_schema(&self, schema: &str) -> Result<bool> {
        self.has_schema(schema).await
    }

    async fn relation(&self, schema: &str, name: &str) -> Result<Option<Relation>>;

    /// For a name that seems free. [`Self::relation`] passes over a view that we may not see, and this fails at one.
    async fn hidden_view(&self, _schema: &str, _name: &str) -> Result<Option<Relation>> {
        Ok(None)
    }

    /// Refuses a name that it cannot have. That of a schema comes with an empty `name`.
    fn check_name(&self, _schema: &str, _name: &str) -> Result<()> {
        Ok(())
    }

    /// Refuses a name for a table or a view that its server does not take.
    async fn try_name(&self, _schema: &str, _name: &str) -> Result<()> {
        Ok(())
    }

    /// Refuses a statement that gives or frees a name, if the server is known to lose tables when such requests race.
    async fn check_safe_to_rename_or_drop(&self) -> Result<()> {
        Ok(())
    }

    /// Fails with `SCHEMA_NOT_EMPTY` if schemas can nest, and the intent's has another within it.
    async fn check_no_schema_within(&self, _intent: &Intent) -> Result<()> {
        Ok(())
    }

    fn check_replaceable(&self, _view: &ViewMetadata, _name: &str) -> Result<()> {
        Ok(())
    }

    /// Gives a table that does not exist yet its location and ids. Nobody can see it until it is committed.
    async fn stage(&self, schema: &str, name: &str, token: &str, draft: TableMetadata) -> Result<TableMetadata>;

    /// The name under which it vends credentials for writing to this table, which may be only staged, if it vends any.
    fn grant(&self, _schema: &str, _name: &str, _location: &str) -> Option<Arc<str>> {
        None
    }

    /// A folder that it keeps for good beside all its tables, if there is one.
    fn landmark(&self) -> Option<Address> {
        None
    }

    /// Whether its storage refuses a file named `*.puffin` among a table's data.
    async fn takes_only_parquet_names(&self) -> Result<bool> {
        Ok(false)
    }

    /// False if it has no way to try a write that changes nothing.
    async fn passes_probe(&self) -> bool {
        false
    }

    /// Whether other engines may write to its tables.
    fn has_other_writers(&self) -> bool {
        true
    }

    /// How many changes it has had, if it counts them, and the token of the last. No commit of an intent that is made
    /// now can be among those.
    async fn position(&self) -> Result<(u64, Option<String>)> {
        Ok((0, None))
    }

    /// What tells it from another that some coordinator has under its name.
    fn root(&self) -> Option<String> {
        None
    }

    fn remember_in(&self, _catalog: &str, _positions: Arc<dyn Positions>) {}

    /// What the intent's commit must hold in the ledger, if the metastore cannot keep it apart from others.
    async fn locks(&self, _intent: &Intent) -> Result<Vec<Lock>> {
        Ok(Vec::new())
    }

    /// Where appends wait to be committed together, if it can record several outcomes in one step.
    fn waiting_appends(&self) -> Option<&WaitingAppends> {
        None
    }

    /// `storage` has the credentials that catalogs vend.
    async fn commit(&self, commit: &Commit<'_>, storage: &Storage, gate: Gate<'_>) -> Result<Settled, Unsettled>;

    /// Asks once for updates that leave `main` alone, if the intent's table is still as `table` shows it. Only a look at the
    /// table tells whether they were made.
    async fn amend(&self, _intent: &Intent, _table: &TableMetadata, _updates: &[Update]) -> Result<()> {
        Err(unsupported("this catalog takes no change without a statement"))
    }

    async fn whereabouts(&self, intent: &Intent, write: &TableWrite, storage: &Storage) -> Result<Whereabouts>;

    /// Whether it shows that the write has been made. Fails with `COMMIT_UNKNOWN` if it cannot tell. It changes nothing.
    async fn has_made(&self, intent: &Intent, write: &TableWrite, storage: &Storage) -> Result<bool>;

    /// Records a refusal of the intent, unless it has its outcome already, and returns the outcome. No cluster can commit
    /// it after that. `None` if it keeps no such records.
    async fn rule_out(&self, _intent: &Intent, _query: &QueryId) -> Result<Option<Verdict>> {
        Ok(None)
    }

    /// The count of the same request, if it knows that to have been completed.
    async fn earlier_count(&self, _request: &Fingerprint) -> Result<Option<u64>> {
        Ok(None)
    }

    /// Before a commit, so that [`Self::earlier_count`] will find it.
    async fn note_request(&self, _commit: &Commit<'_>) -> Result<()> {
        Ok(())
    }

    /// Its storage as the witness of other catalogs' statements, if it can be one.
    fn witness(&self) -> Option<Witness> {
        None
    }

    /// Removes what the commit of a statement that has ended may have left in the metastore itself.
    async fn tidy(&self, _intent: &Intent, _ended: Ended<'_>, _storage: &Storage, _gate: Gate<'_>) -> Result<()> {
        Ok(())
    }

    /// The folder of a table or view that has been dropped for good, if it is for us to remove it, and its last metadata file.
    async fn abandoned_folder(&self, _by: &Intent, _dropped: &Identity) -> Result<Option<(Address, String)>> {
        Ok(None)
    }
}

pub(crate) enum Relation {
    Table(Box<TableMetadata>),
    View(Box<ViewMetadata>),
    /// Its metastore knows what it is, which is enough to drop or rename it, but its metadata cannot be used.
    Unusable(Identity, QueryError),
}

impl Relation {
    pub fn identity(&self) -> Identity {
        match self {
            Self::Table(metadata) => {
                Identity { kind: Kind::Table, uuid: metadata.uuid().to_string(), location: metadata.location().into() }
            }
            Self::Unusable(identity, _) => identity.clone(),
            Self::View(view) => {
                Identity { kind: Kind::View, uuid: view.view_uuid.clone(), location: view.location.clone() }
            }
        }
    }
}

impl Catalog {
    /// Tells its [`Positions`] how long its log is, if it has one.
    pub async fn note_position(&self) -> Result<()> {
        let Some(metastore) = self.writable.as_deref() else { return Ok(()) };
        metastore.position().await.map(drop)
    }

    fn gate<'a>(&'a self, queries: &'a dyn gate::Queries) -> Gate<'a> {
        Gate { neighbours: &self.neighbours, queries, is_due: self.deletion_delay.is_zero() }
    }

    fn writable(&self, name: &str) -> Result<&dyn Writable> {
        let advice = "only a warehouse, such as local, and an Iceberg REST catalog can be written to";
        self.writable.as_deref().ok_or_else(|| unsupported(format!("the catalog {name} is read-only: {advice}")))
    }
}
