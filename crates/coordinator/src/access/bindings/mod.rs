//! Ties the rules, which go by names, to the tables and columns that had those names.
//!
//! Whenever a statement of anybody's meets a table under a name that a rule restricts, the ledger gets a *binding*: the
//! table's lasting id, that name, and the lineage of its columns. It is written before the statement goes on. Under any
//! later name the table is found by its id, and is then also under the rules for its former names.
//!
//! A binding takes nothing away by itself. So an edit of the file takes effect at once, and makes no rename forgotten.

mod dropped;
mod folders;
mod names;

use std::collections::BTreeSet;

use datafusion::catalog::TableProvider;
use holdfast_catalog::{Found, Lineage, Location, TableName};
use holdfast_protocol::{ErrorCode, QueryError};
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::folders::Source;
use super::rules::Rules;
use crate::context::NodeContext;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Binding {
    table: String,
    /// Of the names in catalogs with one URL, the least.
    name: [String; 3],
    /// Its other names when it last had this one, and those that it has from the table which it is a rebuild of. A mask
    /// that has followed a table to this name so also holds for the next rebuild.
    came_from: Vec<[String; 3]>,
    /// The names that it has had at the same time as this one. They are second names, and may show other columns.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    beside: Vec<[String; 3]>,
    /// The names that it was found to have left. Any other is looked up until it is in one of the two lists.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    left: Vec<[String; 3]>,
    /// The rules that allowed it when it was last seen under this name. One may be moved to its next name.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    grants: Vec<Grant>,
    /// Of a server's table that a rule restricts.
    #[serde(skip_serializing_if = "Option::is_none")]
    folder: Option<String>,
    /// Absent until a rule depends on the columns.
    columns: Option<Lineage>,
    /// Rises with each change of `columns`, under whichever of the table's names.
    revision: u64,
    /// The names that an `only_columns` has listed while no column had ever had them.
    vacant_names: BTreeSet<String>,
    /// When a `DROP` was made, by the ledger's clock, unless the table has been seen since.
    dropped_at_us: Option<i64>,
}

/// Where a rule allows something, and to whom.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// Its patterns for the catalog, the schema and the table.
    pub place: [String; 3],
    /// Its patterns for users and for groups. With neither, it is for everybody.
    pub users: Option<Vec<String>>,
    pub groups: Option<Vec<String>>,
}

impl Binding {
    fn is_renamed_from_or_to(&self, other: &Self) -> bool {
        self.left.contains(&other.name) || other.left.contains(&self.name)
    }

    fn is_beside(&self, other: &Self) -> bool {
        self.beside.contains(&other.name) || other.beside.contains(&self.name)
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, QueryError> {
    let unreadable = |error| format!("the ledger has a binding of the access rules that cannot be read: {error}");
    serde_json::from_slice(bytes).map_err(|error| QueryError::new(ErrorCode::Internal, unreadable(error)))
}

/// What the rules must know of a table beside its present names.
#[derive(Debug, Default)]
pub struct Past {
    pub former_names: Vec<FormerName>,
    pub columns: Lineage,
    pub vacant_names: BTreeSet<String>,
}

#[derive(Debug)]
pub struct FormerName {
    pub name: TableName,
    /// That name in each catalog of its metastore.
    pub twins: Vec<TableName>,
    /// Whether only a table that this one is a rebuild of has had it. Then only the rules on columns and rows follow.
    pub is_inherited: bool,
    /// Whether the table has had it at the same time as its present one, and so was not renamed.
    pub is_second: bool,
    /// Whether its catalog still has the table, in another schema.
    pub is_of_another_schema: bool,
    pub grants: Vec<Grant>,
}

/// Why a table is looked at. For all but the first, it is bound even if no rule restricts its name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occasion {
    Use,
    /// A filter or a mask reads it, or it lies beneath a restricted view.
    ReadByRule,
    /// It is about to be renamed or dropped.
    Departure,
}

#[derive(Clone, Copy)]
pub struct Bindings<'a> {
    pub node: &'a NodeContext,
    pub rules: &'a Rules,
}

impl Bindings<'_> {
    /// Binds whatever has the name now.
    pub async fn look(self, name: &TableName, aliases: &[TableName], occasion: Occasion) -> Result<Past, QueryError> {
        let Some(catalog) = self.node.catalogs.get(&name.catalog).filter(|_| self.rules.restrict_tables()) else {
            return Ok(Past::default());
        };
        let mut found = Found::default();
        match catalog.describe(&name.schema, &name.table, &mut found).await {
            Ok(Some(pinned)) => self.bind(name, aliases, pinned.as_ref(), &found, occasion).await,
            Ok(None) => Ok(Past::default()),
            Err(error) if is_broken(&error) => self.of_broken(name, &found).await,
            Err(error) => Err(error),
        }
    }

    /// For a table that cannot be read, and may yet be dropped.
    pub async fn of_broken(self, name: &TableName, found: &Found) -> Result<Past, QueryError> {
        match found.uuid {
            Some(_) => self.of_found(name, found).await,
            None => self.last_known(name).await,
        }
    }

    /// Of the table that was last seen under the name.
    pub async fn last_known(self, name: &TableName) -> Result<Past, QueryError> {
        if !self.rules.restrict_tables() {
            return Ok(Past::default());
        }
        match self.node.ledger.table_bound_to(&key(&self.least_twin(name))).await? {
            Some(table) => self.of_table(name, &table).await,
            None => Ok(Past::default()),
        }
    }

    /// Of the very table that a statement has found under the name, whichever has that by now. Nothing is noted.
    pub async fn of_found(self, name: &TableName, found: &Found) -> Result<Past, QueryError> {
        match found.lasting_id().await.filter(|_| self.rules.restrict_tables()) {
            Some(table) => self.of_table(name, &table).await,
            None => Ok(Past::default()),
        }
    }

    async fn of_table(self, name: &TableName, table: &str) -> Result<Past, QueryError> {
        let (name, mut others) = (self.least_twin(name), self.stored(table).await?);
        let own = others.extract_if(.., |it| it.name == name).last().unwrap_or(Binding { name, ..Binding::default() });
        let latest = others.iter().filter(|it| !own.is_beside(it)).chain([&own]).max_by_key(|it| it.revision);
        let Binding { came_from, columns, vacant_names, .. } = latest.unwrap_or(&own).clone();
        Ok(self.past(Binding { came_from, columns, vacant_names, ..own }, &others))
    }

    /// Brings the ledger up to date with a table or a view that has been pinned as it is now.
    pub async fn bind(
        self,
        name: &TableName,
        aliases: &[TableName],
        pinned: &dyn TableProvider,
        found: &Found,
        occasion: Occasion,
    ) -> Result<Past, QueryError> {
        if !self.rules.restrict_tables() {
            return Ok(Past::default());
        }
        // A folder has no columns while it is being written anew. Its next ones must be compared with its last.
        if matches!(found.location, Some(Location::Folder(_))) && pinned.schema().fields().is_empty() {
            return self.last_known(name).await;
        }
        let (ledger, own_name) = (&self.node.ledger, self.least_twin(name));
        let table = found.lasting_id().await.unwrap_or_else(|| key(&own_name));
        let (last, stored) = ledger.name_and_bindings(&key(&own_name), &table).await?;
        let stored: Vec<Binding> = stored.iter().map(|bytes| decode(bytes)).try_collect()?;
        let (mut own, others): (Vec<_>, Vec<_>) = stored.into_iter().partition(|it| it.name == own_name);
        let before = own.pop();

        let mut names = others.iter().flat_map(|other| self.as_named_now(&other.name, &name.catalog)).collect_vec();
        names.extend(aliases.iter().cloned().chain(self.with_twins(name.clone())));
        let is_known = before.is_some() || !others.is_empty() || last.is_some();
        let matters = |name| self.rules.restrict(name) || self.rules.open_another_schema(name);
        if !is_known && occasion == Occasion::Use && !names.iter().any(matters) {
            return Ok(Past::default());
        }

        let mut binding = before.clone().unwrap_or(Binding { table, name: own_name, ..Binding::default() });
        self.sort_names(&mut binding, &others).await;
        let (renamed, coexisting): (Vec<_>, Vec<_>) = others.iter().partition(|it| binding.is_renamed_from_or_to(it));
        let earlier = before.iter().chain(renamed).collect_vec();
        binding.grants = self.rules.grants_on(&self.with_twins(name.clone()));
        let mut predecessor = None;
        if let Some(last) = last.as_ref().filter(|last| **last != binding.table) {
            let stored = self.stored(last).await?.into_iter().find(|it| it.name == binding.name);
            predecessor = stored.filter(|it| it.columns.is_some() && before.is_none());
        }
        // A lineage that is older than this name's could only add false descents.
        let fresh = earlier.iter().filter(|it| it.revision >= binding.revision);
        let concerns = &|column: &str| self.rules.concerning(column);
        let known = fresh.filter_map(|it| Some(it.columns.as_ref()?.altered(pinned, concerns)));
        let known = known.reduce(|a, b| a.merged(&b, concerns));
        let needs_columns =
            occasion == Occasion::ReadByRule || predecessor.is_some() || !self.rules.on_columns_of(&names).is_empty();
        binding.columns = known.or_else(|| needs_columns.then(|| Lineage::of(pinned, concerns)));
        if let Some(columns) = &mut binding.columns {
            if let Some(Binding { columns: Some(earlier), came_from, vacant_names, .. }) = predecessor {
                columns.succeed(&earlier, concerns);
                (binding.came_from, binding.vacant_names) = (came_from, vacant_names);
            }
            coexisting
                .iter()
                .filter_map(|it| it.columns.as_ref())
                .for_each(|other| columns.share_former_names(other, pinned, concerns));
            binding.vacant_names.extend(others.iter().flat_map(|other| other.vacant_names.iter().cloned()));
            let listed = names.iter().flat_map(|name| self.rules.listed_columns(name));
            let taken: BTreeSet<_> =
                columns.columns().flat_map(|it| it.former_names.iter().chain([&it.name])).collect();
            binding.vacant_names.extend(listed.map(str::to_owned).filter(|name| !taken.contains(name)));
        }
        if let Some(latest) = earlier.iter().max_by_key(|it| (it.revision, it.name == binding.name)) {
            binding.revision = latest.revision + u64::from(latest.columns != binding.columns);
        }
        self.note_earlier_names(&mut binding, &others, &name.catalog);
        binding.dropped_at_us = None;
        if names.iter().any(|name| self.rules.restrict(name)) {
            binding.folder = self.folder_of(name, found).or(binding.folder);
        }

        for alive in others.iter().filter(|other| other.dropped_at_us.is_some()) {
            self.store(&Binding { dropped_at_us: None, ..alive.clone() }, false).await?;
        }
        if before.as_ref() != Some(&binding) || last.as_ref() != Some(&binding.table) {
            self.bind_folder(&binding).await?;
            self.store(&binding, true).await?;
        }
        Ok(self.past(binding, &others))
    }

    fn past(self, own: Binding, others: &[Binding]) -> Past {
        let inherited = own.came_from.iter().filter(|name| others.iter().all(|other| other.name != **name));
        let names = others.iter().map(|other| (&other.name, Some(other))).chain(inherited.map(|name| (name, None)));
        let present = self.as_named_now(&own.name, &own.name[0]);
        let former = names.flat_map(|(name, binding)| {
            let twins = self.as_named_now(name, &own.name[0]);
            let former = |name: &TableName| FormerName {
                name: name.clone(),
                twins: twins.clone(),
                is_inherited: binding.is_none(),
                is_second: binding.is_some_and(|other| own.is_beside(other)),
                is_of_another_schema: present.iter().any(|it| it.catalog == name.catalog && it.schema != name.schema),
                grants: binding.map(|other| other.grants.clone()).unwrap_or_default(),
            };
            twins.iter().map(former).collect_vec()
        });
        let (former_names, mut columns) = (former.collect(), own.columns.unwrap_or_default());
        self.rules.restore_names(&mut columns);
        Past { former_names, columns, vacant_names: own.vacant_names }
    }

    async fn stored(self, table: &str) -> Result<Vec<Binding>, QueryError> {
        self.node.ledger.bindings_of(table).await?.iter().map(|bytes| decode(bytes)).collect()
    }

    async fn store(self, binding: &Binding, has_name: bool) -> Result<(), QueryError> {
        let json = serde_json::to_vec(binding).expect("a binding is plain data");
        Ok(self.node.ledger.bind(&binding.table, &key(&binding.name), json.into(), has_name).await?)
    }

    pub fn with_twins(self, name: TableName) -> Vec<TableName> {
        self.node.catalogs.twins(&name).into_iter().map(|twin| twin.name).chain([name]).collect()
    }

    /// A former name with its twins. If its catalog has gone, that was renamed to the one in which the table is `present`.
    fn as_named_now(self, [catalog, schema, table]: &[String; 3], present: &str) -> Vec<TableName> {
        let catalog = if self.node.catalogs.get(catalog).is_some() { catalog } else { present };
        self.with_twins(TableName::new(catalog, schema, table))
    }

    fn least_twin(self, name: &TableName) -> [String; 3] {
        let TableName { catalog, schema, table } =
            self.with_twins(name.clone()).into_iter().fold(name.clone(), Ord::min);
        [catalog, schema, table]
    }
}

/// Whether the fault is the table's own, and not one of reaching it.
pub fn is_broken(error: &QueryError) -> bool {
    error.code == ErrorCode::SnapshotGone || !error.code.retryable() && error.code != ErrorCode::PermissionDenied
}

fn table_name([catalog, schema, table]: &[String; 3]) -> TableName {
    TableName::new(catalog, schema, table)
}

/// A schema's name may have dots in it.
fn key(name: &[String; 3]) -> String {
    name.join("\0")
}
