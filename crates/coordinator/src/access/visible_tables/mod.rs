//! The catalogs as one user may see them.

mod external_locations;
mod other_names;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use futures::{StreamExt, TryStreamExt, stream};
use holdfast_catalog::{
    Alias, Catalogs, Fingerprint, Found, Lineage, Procedure, Request, Selection, TableName, View, WritePlan,
};
use holdfast_net::User;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_sql::statement::guards::Guards;
use holdfast_sql::{CatalogEntry, Definer, Policy, Tables, WriteTarget, is_own};
use parking_lot::Mutex;

use self::other_names::Sighting;
use super::bindings::{Occasion, Past, Source, is_broken};
use super::rules::{Right, Rights, Rules, Verdict};
use crate::context::NodeContext;
use crate::history::{self, History};
use crate::planning::Seat;
use crate::service::Queries;

/// At the pasts of the tables of one listing.
const LOOKS_AT_ONCE: usize = 32;

pub struct VisibleTables<'a> {
    node: &'a NodeContext,
    queries: &'a Queries,
    /// Whose queries `system.runtime` shows, even through another user's view.
    reader: &'a User,
    /// One statement goes by one version of the file.
    rules: Arc<Rules>,
    name: String,
    rights: Rights,
    seat: Option<&'a Seat>,
    guards: Option<Guards<'a>>,
    fingerprint: Option<&'a Fingerprint>,
    /// On which the tables that it pins are bound.
    occasion: Occasion,
    /// Of the tables that the statement has pinned or writes, with whoever's rights: the others that have the same files.
    aliases: Arc<Mutex<HashMap<TableName, Vec<Alias>>>>,
    /// Of the same tables: those that have only some of their files, or that were found by a former name.
    sources: Arc<Mutex<HashMap<TableName, Vec<Source>>>>,
    /// Of the same tables. A name has several if it was looked up again, and may have met another table then.
    sightings: Arc<Mutex<HashMap<TableName, Vec<Sighting>>>>,
    /// Each column of those that lacks a right because of a former name, with this user's rights.
    withheld: Mutex<HashSet<(TableName, String, Right)>>,
}

impl<'a> VisibleTables<'a> {
    pub fn new(queries: &'a Queries, user: &'a User) -> Self {
        let rules = queries.node().access.rules();
        Self {
            node: queries.node(),
            queries,
            reader: user,
            name: user.name.clone(),
            rights: rules.of(user),
            rules,
            seat: None,
            guards: None,
            fingerprint: None,
            occasion: Occasion::Use,
            aliases: Arc::default(),
            sources: Arc::default(),
            sightings: Arc::default(),
            withheld: Mutex::default(),
        }
    }

    pub fn planned_at(self, seat: &'a Seat) -> Self {
        Self { seat: Some(seat), ..self }
    }

    /// Binds each table that it pins, whether or not a rule restricts that.
    pub(super) fn read_by_rule(self) -> Self {
        Self { occasion: Occasion::ReadByRule, ..self }
    }

    pub fn for_request(self, fingerprint: Option<&'a Fingerprint>) -> Self {
        Self { fingerprint, ..self }
    }

    pub fn guarded_by(self, guards: Guards<'a>) -> Result<Self, QueryError> {
        guards.check_catalogs(&self)?;
        Ok(Self { guards: Some(guards), ..self })
    }

    /// For a call to that catalog.
    fn reach(&self, catalog: &str) -> Result<&'a Catalogs, QueryError> {
        if let Some(seat) = self.seat.filter(|_| self.node.catalogs.get(catalog).is_some()) {
            seat.reach(catalog)?;
        }
        Ok(&self.node.catalogs)
    }

    fn shows_table(&self, name: &TableName, aliases: &[Alias]) -> bool {
        self.rights.shows_table(name, &[&self.node.catalogs.twins(name), aliases].concat())
    }

    /// Leaves out what the rules for a former name close.
    async fn open_by_their_past(
        &self,
        catalog: &str,
        schema: &str,
        names: Vec<String>,
    ) -> Result<Vec<String>, QueryError> {
        if self.reader.admin || !self.rules.restrict_tables() {
            return Ok(names);
        }
        let if_open = |table: String| async move {
            let name = TableName::new(catalog, schema, &table.to_lowercase());
            Ok::<_, QueryError>(self.is_open_by_its_past(&name).await?.then_some(table))
        };
        let open: Vec<_> = stream::iter(names).map(if_open).buffered(LOOKS_AT_ONCE).try_collect().await?;
        Ok(open.into_iter().flatten().collect())
    }

    /// The table is loaded only if the last one that was seen under its name is closed, since it may be another.
    async fn is_open_by_its_past(&self, name: &TableName) -> Result<bool, QueryError> {
        let is_open = |past: &Past| {
            past.former_names.is_empty()
                || [Right::Read, Right::Write].into_iter().any(|right| {
                    let verdict = self.rights.on_table(right, name, &[]);
                    verdict.is_some_and(|it| self.rights.with_former_names(it, name, past).allows(right))
                })
        };
        if is_open(&self.bindings().last_known(name).await?) {
            return Ok(true);
        }
        match self.bindings().look(name, &[], Occasion::Use).await {
            Err(error) if !error.code.retryable() => Ok(false),
            past => Ok(is_open(&past?)),
        }
    }

    /// Whether no other spelling of the name could come under another rule.
    fn is_sure(&self, name: &TableName) -> bool {
        let mut catalogs = self.node.catalogs.twins(name).into_iter().map(|twin| twin.name.catalog);
        is_plain(&name.schema) && is_plain(&name.table)
            || self.rights.are_the_same_throughout(&name.catalog)
                && catalogs.all(|catalog| self.rights.are_the_same_throughout(&catalog))
    }

    fn check_read(&self, name: &TableName, selection: &Selection) -> Result<(), QueryError> {
        let rule = self.on_table(Right::Read, name).ok_or_else(|| self.denied(format_args!("read {name}")))?;
        // The files' bounds tell of every column, and an old snapshot may have a hidden one under another name.
        if *selection != Selection::Current && !rule.hides_nothing() {
            return Err(self.denied(format_args!(
                "read the metadata or the past of {name}, which has hidden columns, a filter or masks"
            )));
        }
        Ok(())
    }

    /// The binding keeps a renamed table's mask in this cluster. Another cluster, or a restored one, may have only the file.
    fn check_rename(&self, from: &TableName, to: TableName) -> Result<(), QueryError> {
        let [old, new] = [from, &to].map(|name| self.bindings().with_twins(name.clone()));
        match self.rules.leave_bare(&old, &new) {
            true => Err(self.denied(format_args!(
                "rename {from} until its filters and masks in the access rules are also for {to}"
            ))),
            false => Ok(()),
        }
    }

    /// It is the same whether or not there is such a thing.
    fn denied(&self, what: std::fmt::Arguments) -> QueryError {
        QueryError::new(ErrorCode::PermissionDenied, format!("{} may not {what}", self.name))
    }

    /// A metastore may take an odd name for another, say by dropping a space or an accent, and a rule against that
    /// other would miss it. So an odd name counts only as the metastore itself lists it.
    async fn is_spelled_as_listed(&self, name: &TableName) -> Result<bool, QueryError> {
        let TableName { catalog, schema, table } = name;
        if self.is_sure(name) {
            return Ok(true);
        }
        let lists = |names: Vec<String>, name: &str| names.iter().any(|listed| listed.to_lowercase() == name);
        let all = self.reach(catalog)?;
        Ok((is_plain(schema) || lists(all.schemas(catalog).await?, schema))
            && (lists(all.table_names(catalog, schema).await?, table)
                || lists(all.view_names(catalog, schema).await?, table)))
    }
}

fn is_plain(name: &str) -> bool {
    name.split('.').all(|part| !part.is_empty() && part.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_'))
}

#[async_trait]
impl Tables for VisibleTables<'_> {
    fn catalogs(&self) -> Vec<CatalogEntry> {
        self.node.catalogs.catalogs().into_iter().filter(|entry| self.rights.shows_catalog(&entry.name)).collect()
    }

    async fn schemas(&self, catalog: &str) -> Result<Vec<String>, QueryError> {
        if !self.rights.shows_catalog(catalog) {
            return Ok(Vec::new());
        }
        let mut names = self.reach(catalog)?.schemas(catalog).await?;
        names.retain(|schema| {
            let any = TableName::new(catalog, schema, "");
            let is_closed = |twin: &Alias| self.rights.closes_schema(&any, &twin.name);
            self.rights.shows_schema(catalog, schema) && !self.node.catalogs.twins(&any).iter().any(is_closed)
        });
        Ok(names)
    }

    async fn table_names(&self, catalog: &str, schema: &str) -> Result<Vec<String>, QueryError> {
        if !self.rights.shows_schema(catalog, schema) {
            return Ok(Vec::new());
        }
        let catalogs = self.reach(catalog)?;
        let mut names = catalogs.table_names(catalog, schema).await?;
        // Only a rule for all of the schema fits this.
        let any = TableName::new(catalog, schema, "");
        let matters = |alias: &Alias| self.rights.may_lose(Right::Read, &any, alias);
        let aliases = catalogs.aliases_in(catalog, schema, &matters).await?;
        names.retain(|table| {
            let name = TableName::new(catalog, schema, table);
            self.shows_table(&name, aliases.get(&name).map_or(&[], Vec::as_slice))
        });
        self.open_by_their_past(catalog, schema, names).await
    }

    async fn view_names(&self, catalog: &str, schema: &str) -> Result<Vec<String>, QueryError> {
        if !self.rights.shows_schema(catalog, schema) {
            return Ok(Vec::new());
        }
        let mut names = self.reach(catalog)?.view_names(catalog, schema).await?;
        names.retain(|view| self.shows_table(&TableName::new(catalog, schema, view), &[]));
        self.open_by_their_past(catalog, schema, names).await
    }

    async fn plan_write(&self, name: &TableName, request: Request) -> Result<Box<dyn WritePlan>, QueryError> {
        if let Request::Unload(unload) = request {
            return Ok(Box::new(self.plan_unload(name, unload).await?));
        }
        let least = self.node.settings.least_orphan_age_seconds;
        if matches!(request, Request::Execute(Procedure::RemoveOrphanFiles { retention }) if retention.as_secs() < least)
        {
            let why = "another engine may yet commit younger files (--least-orphan-age-seconds)";
            let message = format!("retention_threshold is shorter than the minimum of {least}s: {why}");
            return Err(QueryError::new(ErrorCode::InvalidQuery, message));
        }
        let catalogs = self.reach(&name.catalog)?;
        // The next table of this name will be compared with this one.
        match request {
            Request::Drop { .. } => _ = self.bindings().look(name, &[], Occasion::Departure).await?,
            Request::Rename { ref to_schema, ref to_name, .. } => {
                self.check_rename(name, TableName::new(&name.catalog, to_schema, to_name))?;
                self.bindings().look(name, &[], Occasion::Departure).await?;
            }
            Request::CreateTable { ref definition, .. } => self.check_location(name, definition).await?,
            _ => {}
        }
        let plan = catalogs.to_write(name)?.plan_write(name, request, self.fingerprint).await?;
        // A name may have passed to another table since its rights were checked.
        for (name, found) in plan.intent.subjects().into_iter().filter(|_| !self.reader.admin) {
            self.add_sighting(&name, self.bindings().of_found(&name, &found).await?, found).await?;
        }
        Ok(Box::new(plan))
    }

    async fn pin(&self, name: &TableName, selection: &Selection) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
        self.check_read(name, selection)?;
        let catalogs = self.reach(&name.catalog)?;
        let (true, Some(catalog)) = (self.is_spelled_as_listed(name).await?, catalogs.get(&name.catalog)) else {
            return Ok(None);
        };
        if catalog.has_external_tables() {
            crate::node_files::learn_of_newcomers(self.node).await?;
        }
        let (readers, mut found) = (self.rules.of(self.reader), Found::default());
        let pinned = catalog.pin_and_locate(&name.schema, &name.table, selection, &mut found).await;
        if found.location.is_some() && !matches!(pinned, Ok(None)) {
            // The reader's rights decide whether a view is a barrier.
            let matters =
                |alias: &Alias| [&self.rights, &readers].iter().any(|rights| rights.may_lose(Right::Read, name, alias));
            // A table about a table has the bounds of the current files.
            let files = match selection {
                Selection::Metadata(kind) if kind.reads_manifests() && pinned.is_ok() => {
                    catalog.pin(&name.schema, &name.table, &Selection::Current).await.map_err(|it| it.concealed())?
                }
                _ => pinned.clone().ok().flatten(),
            };
            self.add_tables_with_its_files(name, files.as_deref(), &found, &matters).await?;
            self.check_read(name, selection).map_err(|denied| {
                QueryError::new(denied.code, format!("{}, since its files are also another table's", denied.message))
            })?;
        }
        let (bindings, others) = (self.bindings(), self.names_of_its_files(name));
        // Only a table that is pinned as it is now can be bound by that pin.
        match (&pinned, selection) {
            (Ok(None), _) | (Ok(Some(_)), Selection::Current) => {}
            (Err(_), _) if found.uuid.is_none() => {}
            _ => _ = bindings.look(name, &others, Occasion::Use).await?,
        }
        let past = match (&pinned, selection) {
            (Ok(None), _) => return Ok(None),
            (Ok(Some(table)), Selection::Current) => {
                bindings.bind(name, &others, table.as_ref(), &found, self.occasion).await?
            }
            (Ok(Some(_)), Selection::AsOf(_) | Selection::Metadata(_)) => bindings.of_found(name, &found).await?,
            (Err(_), _) => bindings.of_broken(name, &found).await?,
        };
        self.add_sighting(name, past, found).await?;
        self.check_read(name, selection).map_err(|denied| {
            QueryError::new(denied.code, format!("{}, by the rules for a name that it has had", denied.message))
        })?;
        // An error may name a column, or a file with its partition's values.
        let verdict = self.verdict(&readers, Right::Read, name);
        pinned.map_err(|error| if verdict.is_some_and(|it| it.hides_nothing()) { error } else { error.concealed() })
    }

    async fn find_aliases(&self, table: &TableName) -> Result<(), QueryError> {
        let matters = |alias: &Alias| self.rights.may_lose(Right::Write, table, alias);
        self.add_aliases(table, self.reach(&table.catalog)?.aliases_by_name(table, &matters).await?);
        if let Some(catalog) = self.node.catalogs.get(&table.catalog)
            && self.bindings().may_have_sources(&matters)
        {
            // A table that cannot be read shows no imported row, and may yet be dropped.
            let pinned = match catalog.pin(&table.schema, &table.table, &Selection::Current).await {
                Err(error) if !is_broken(&error) => return Err(error.concealed()),
                pinned => pinned.ok().flatten(),
            };
            self.add_tables_with_its_files(table, pinned.as_deref(), &Found::default(), &matters).await?;
        }
        let past = self.bindings().look(table, &self.names_of_its_files(table), Occasion::Use).await?;
        self.add_sighting(table, past, Found::default()).await
    }

    fn hides_part_of(&self, table: &TableName) -> bool {
        !self.on_table(Right::Read, table).is_some_and(|verdict| verdict.hides_nothing())
    }

    fn reused_names(&self, table: &TableName) -> Vec<String> {
        self.on_table(Right::Read, table).and_then(|verdict| verdict.reused_names()).unwrap_or_default()
    }

    async fn lineage(&self, table: &TableName, pinned: &dyn TableProvider) -> Result<Lineage, QueryError> {
        // A table about a table, such as `t$files`, is not sighted under that name.
        let Some((known, found)) = self.sightings.lock().get(table).and_then(|all| {
            let found = all.iter().rfind(|it| it.found.location.is_some()).or(all.last())?.found.clone();
            match &all[..] {
                [only] if only.past.columns != Lineage::default() => Some((Some(only.past.columns.clone()), found)),
                _ => Some((None, found)),
            }
        }) else {
            return Ok(Lineage::default());
        };
        match known {
            Some(lineage) => Ok(lineage),
            None => Ok(self
                .bindings()
                .bind(table, &[], pinned, &found.for_pinned(pinned), Occasion::ReadByRule)
                .await?
                .columns),
        }
    }

    fn user_groups(&self) -> Option<Vec<String>> {
        self.rules.all_groups_of(self.reader)
    }

    fn policy(&self, table: &TableName, columns: &[String]) -> Option<Policy> {
        self.on_table(Right::Read, table)?.policy(columns)
    }

    fn shows_column(&self, table: &TableName, column: &str) -> bool {
        self.on_table(Right::Read, table).is_some_and(|rule| rule.shows_column(column))
            && !self.is_withheld(table, column, Right::Read)
    }

    fn privileges(&self, table: &TableName) -> Vec<(String, &'static str)> {
        let all =
            [(Right::Read, "SELECT"), (Right::Write, "INSERT"), (Right::Update, "UPDATE"), (Right::Delete, "DELETE")];
        let allowed = all.into_iter().filter(|(right, _)| self.on_table(*right, table).is_some());
        allowed.map(|(_, privilege)| (self.name.clone(), privilege)).collect()
    }

    fn check_write(&self, target: WriteTarget) -> Result<(), QueryError> {
        let name = match target {
            WriteTarget::Place => return self.check_may_unload(),
            WriteTarget::Schema { catalog, schema } => &TableName::new(catalog, schema, schema),
            WriteTarget::Table(name) | WriteTarget::Delete(name) => name,
            WriteTarget::Rows { table, .. } | WriteTarget::Update { table, .. } => table,
        };
        if !self.is_sure(name) {
            return Err(self.denied(format_args!("write under a name with other than letters, digits and underscores")));
        }
        if !matches!(target, WriteTarget::Schema { .. }) && self.policy(name, &[]).is_some() {
            return Err(self.denied(format_args!("change {name}, which a rule filters or masks")));
        }
        let writable =
            |name| self.on_table(Right::Write, name).ok_or_else(|| self.denied(format_args!("write {name}")));
        let is_fixed = |rule: &Verdict, column: &str, right| {
            !rule.lets_write_column(column) || self.is_withheld(name, column, right)
        };
        let check_columns =
            |rule: Verdict, columns: &[String], right| match columns.iter().find(|it| is_fixed(&rule, it, right)) {
                Some(column) => Err(self.denied(format_args!("write the column {column} of {name}"))),
                None => Ok(()),
            };
        match target {
            WriteTarget::Schema { catalog, schema }
                if !self.rights.may_write_schema(name, &self.node.catalogs.twins(name)) =>
            {
                Err(self.denied(format_args!("write the schema {catalog}.{schema}")))
            }
            WriteTarget::Schema { .. } | WriteTarget::Place => Ok(()),
            // Under another name the table would be under other rules.
            WriteTarget::Table(name) => {
                let is_all_theirs =
                    writable(name)?.lets_write_all_columns() && self.on_table(Right::Read, name).is_some();
                is_all_theirs.then_some(()).ok_or_else(|| self.denied(format_args!("do more than insert into {name}")))
            }
            WriteTarget::Rows { table, columns } => {
                let rule = writable(table)?;
                match columns {
                    None if !rule.lets_write_all_columns() => {
                        Err(self.denied(format_args!("write every column of {table}; name those that you insert")))
                    }
                    _ => check_columns(rule, columns.unwrap_or_default(), Right::Write),
                }
            }
            WriteTarget::Update { table, columns } => {
                let rule = self.on_table(Right::Update, table);
                check_columns(rule.ok_or_else(|| self.denied(format_args!("update {table}")))?, columns, Right::Update)
            }
            WriteTarget::Delete(table) => self
                .on_table(Right::Delete, table)
                .map(drop)
                .ok_or_else(|| self.denied(format_args!("delete from {table}"))),
        }
    }

    fn within(&self, definer: &Definer) -> Option<Box<dyn Tables + '_>> {
        // Only a user's own token tells of the groups that a provider gives.
        let Definer { owner, and_user } = definer;
        let (owner, rights) = match owner.as_deref() {
            Some(owner) if owner == self.reader.name => (owner, self.rules.of(self.reader)),
            Some(owner) => (owner, self.rules.of(&self.node.access.directory().user(owner))),
            None => ("the access rules", Rights::all()),
        };
        let (name, rights) = match rights {
            rights if *and_user => {
                (format!("{}, within a view of {owner},", self.reader.name), rights.and(self.rules.of(self.reader)))
            }
            rights => (owner.to_owned(), rights),
        };
        let (rules, aliases, sightings) = (self.rules.clone(), self.aliases.clone(), self.sightings.clone());
        let (sources, withheld) = (self.sources.clone(), Mutex::default());
        Some(Box::new(Self { name, rights, rules, aliases, sources, sightings, withheld, ..*self }))
    }

    fn hides_any_of(&self, name: &TableName) -> bool {
        let is_open = self.is_sure(name) && self.on_table(Right::Read, name).is_some_and(|it| it.hides_nothing());
        !self.reader.admin && (!is_open || is_own(name))
    }

    fn seals(&self, name: &TableName) -> bool {
        let mut names = [vec![name.clone()], self.names_of_its_files(name)].concat();
        let former = |past: &Past| past.former_names.iter().map(|it| it.name.clone()).collect::<Vec<_>>();
        for Sighting { past, of_aliases, .. } in self.sightings.lock().get(name).into_iter().flatten() {
            names.extend(of_aliases.iter().map(|(_, past)| past).chain([past]).flat_map(former));
        }
        names.iter().any(|name| self.rights.seal(name))
    }

    fn allows_reuse(&self, name: &TableName) -> bool {
        self.on_table(Right::Read, name).is_some_and(|verdict| verdict.allows_reuse())
    }

    fn guards(&self) -> Option<Guards<'_>> {
        self.guards
    }

    fn history_view(&self) -> Option<View> {
        Some(history::view_for(self.reader, &self.rules))
    }

    async fn all_history(&self) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
        History(self.node.store.clone()).pin(&self.node.settings.store).await.map(Some)
    }

    async fn runtime_table(&self, name: &str) -> Result<Option<RecordBatch>, QueryError> {
        self.queries.runtime_table(self.reader, name).await
    }
}
