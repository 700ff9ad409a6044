//! Finds the tables that a query names, and pins their snapshots.

mod policy;
mod shifts;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::catalog::TableProvider;
use futures::future::{BoxFuture, try_join_all};
use holdfast_connector::{
    MetadataTable, SYSTEM_CATALOG, Selection, TableName, View, has_files, with_statistics_ignored,
};
use holdfast_functions::Context;
use holdfast_protocol::{ErrorCode, QueryError};
use itertools::Itertools;

use crate::bind::{Expansion, Mention, PinnedTable, PinnedTables, mentions};
use crate::limits::Memory;
use crate::metadata::{self, INFORMATION_SCHEMA};
use crate::suggest::did_you_mean;
use crate::syntax::ast::{Name, Query, Statement};
use crate::syntax::{SqlError, parse_stored};
use crate::{CATALOG, Definer, Tables};

const SCHEMAS_SUGGESTED: usize = 5;
const MOST_VIEWS: usize = 1000;
const DEEPEST_VIEW: usize = 32;

/// Each table is pinned once, however often and in whichever way it is named, within views too.
pub async fn pin(
    mentions: Vec<Mention>,
    tables: &dyn Tables,
    context: &Context,
    sql: &str,
    memory: &Memory,
) -> Result<PinnedTables, QueryError> {
    let (found, snapshots, expanded, within) = Default::default();
    Pins { memory, found, snapshots, expanded, within }
        .all(mentions, Reader { tables, definer: None, user: tables }, context, sql)
        .await
}

/// With whose permissions tables are looked up: the user's, or those of a view's owner.
#[derive(Clone, Copy)]
struct Reader<'a> {
    tables: &'a dyn Tables,
    definer: Option<&'a Definer>,
    /// As the query's user sees them.
    user: &'a dyn Tables,
}

impl Reader<'_> {
    /// Whether it may read more of the table than the query's user.
    fn hides(self, name: &TableName, context: &Context) -> bool {
        self.definer.is_some_and(|it| !it.and_user && it.owner.as_ref() != Some(&context.user))
            && self.user.hides_any_of(name)
    }

    /// As the query's user may see an error about the table.
    fn conceal(self, name: &TableName, context: &Context, error: QueryError) -> QueryError {
        if self.hides(name, context) { error.concealed() } else { error }
    }
}

/// The tables and views that a query names, and those within views and rules. Equal texts give them in the same order.
pub fn reached(tables: &PinnedTables) -> Vec<(&Mention, &PinnedTable)> {
    fn in_order(tables: &PinnedTables) -> impl Iterator<Item = (&Mention, &PinnedTable)> {
        tables.iter().sorted_by_key(|(mention, _)| mention.name.span().start)
    }
    let (mut reached, mut seen, mut next) = (in_order(tables).collect_vec(), HashSet::new(), 0);
    while let Some(&(_, table)) = reached.get(next) {
        let expansion = table.expansion.iter().filter(|it| seen.insert(Arc::as_ptr(it)));
        reached.extend(expansion.flat_map(|it| in_order(&it.tables)));
        reached.extend(table.policy.iter().flat_map(|it| it.expressions()).flat_map(|it| in_order(&it.tables)));
        next += 1;
    }
    reached
}

type Wanted = (TableName, Selection);
type Provider = Arc<dyn TableProvider>;

struct Pins<'m> {
    memory: &'m Memory,
    /// Each reader asks for itself, since asking is what checks its permission.
    found: HashMap<(Option<Definer>, Wanted), Option<Provider>>,
    /// All readers of a stored table get the first that was found. The rows of a listing depend on who asks.
    snapshots: HashMap<Wanted, Provider>,
    /// The key ends with `current_user`, which may be another within a rule.
    expanded: HashMap<(Option<Definer>, TableName, String), Arc<Expansion>>,
    /// The views that are being expanded, the outermost first.
    within: Vec<TableName>,
}

impl Pins<'_> {
    async fn all(
        &mut self,
        mentions: Vec<Mention>,
        reader: Reader<'_>,
        context: &Context,
        sql: &str,
    ) -> Result<PinnedTables, QueryError> {
        let wanted: Vec<_> =
            mentions.iter().map(|it| wanted(it, context).map_err(|it| it.render(sql))).try_collect()?;
        let (tables, key) = (reader.tables, |wanted: &Wanted| (reader.definer.cloned(), wanted.clone()));
        let new = wanted.iter().unique().filter(|wanted| !self.found.contains_key(&key(wanted))).collect_vec();
        let found =
            try_join_all(new.iter().map(|(name, selection)| find(name, selection, reader)).collect_vec()).await?;
        for (wanted, provider) in new.into_iter().zip(found) {
            let first =
                |own| if is_own(&wanted.0) { own } else { self.snapshots.entry(wanted.clone()).or_insert(own).clone() };
            self.found.insert(key(wanted), provider.map(first));
        }
        let mut pinned = PinnedTables::new();
        for (mention, wanted @ (name, _)) in mentions.into_iter().zip(&wanted) {
            let conceal = |error| reader.conceal(name, context, error);
            let Some(provider) = self.found[&key(wanted)].clone() else {
                let message = not_found(name, reader.user).await?;
                return Err(conceal(SqlError::new(ErrorCode::TableNotFound, mention.name.span(), message).render(sql)));
            };
            let ignores_statistics = reader.user.guards().is_some_and(|it| it.ignore_statistics(name));
            let provider = if ignores_statistics { with_statistics_ignored(provider) } else { provider };
            let path = [&name.catalog, &name.schema, &mention.name.last().name].map(String::clone).into();
            let columns = provider.schema().fields().iter().map(|field| field.name().to_lowercase()).collect_vec();
            let is_sealed = tables.seals(name) || reader.user.seals(name);
            let policy = match (!is_own(name)).then(|| tables.policy(name, &columns)).flatten() {
                Some(policy) => Some(self.policy(name, policy, is_sealed, reader.user, context).await?),
                None => None,
            };
            let denied = columns.into_iter().filter(|it| !is_own(name) && !tables.shows_column(name, it)).collect_vec();
            let hides_text = (!denied.is_empty() || policy.is_some()) && reader.user.hides_any_of(name);
            let expansion = match provider.downcast_ref::<View>() {
                Some(view) if metadata::is_history(name) => {
                    Some(metadata::expand_history(name, view.clone(), reader.user, context, self.memory).await?)
                }
                Some(view) => {
                    let conceal = |error: QueryError| if hides_text { error.concealed() } else { conceal(error) };
                    Some(self.expand(name, view.clone(), reader, context).await.map_err(conceal)?)
                }
                None => None,
            };
            let is_hidden = reader.hides(name, context);
            // What is hidden from the query's user lies beneath another barrier, for which that user's rule decides.
            let allows_reuse = !is_own(name)
                && tables.allows_reuse(name)
                && (is_hidden || reader.definer.is_none() || reader.user.allows_reuse(name));
            let needs_partition_filter = reader.user.guards().is_some_and(|it| it.require_partition_filter(name));
            let hides_files = has_files(provider.as_ref()) && !is_own(name) && tables.hides_part_of(name);
            let table = PinnedTable {
                path,
                needs_partition_filter,
                provider,
                denied,
                is_hidden,
                is_sealed,
                allows_reuse,
                hides_text,
                hides_files,
                expansion,
                policy,
            };
            if table.policy.is_some() || table.expansion.is_some() && table.is_restricted() {
                shifts::check(name, &table, tables).await?;
            }
            pinned.insert(mention, table);
        }
        Ok(pinned)
    }

    fn expand<'s>(
        &'s mut self,
        name: &'s TableName,
        view: View,
        invoker: Reader<'s>,
        outer: &'s Context,
    ) -> BoxFuture<'s, Result<Arc<Expansion>, QueryError>> {
        Box::pin(async move {
            let definer = match view.owner.clone() {
                Some(owner) => Some(Definer { owner: Some(owner), and_user: false }),
                // A rule must mean the same for every reader, and with fewer rows `NOT IN` would show more.
                None => invoker.definer.map(|outer| Definer { and_user: outer.owner.is_some(), ..outer.clone() }),
            };
            let within = definer.as_ref().and_then(|definer| invoker.user.within(definer));
            let reader =
                within.as_deref().map_or(invoker, |tables| Reader { tables, definer: definer.as_ref(), ..invoker });
            let key = (reader.definer.cloned(), name.clone(), outer.user.clone());
            if let Some(expansion) = self.expanded.get(&key) {
                return Ok(expansion.clone());
            }
            if self.within.contains(name) {
                return Err(QueryError::new(ErrorCode::InvalidQuery, format!("the view {name} is defined by itself")));
            }
            if self.expanded.len() + self.within.len() >= MOST_VIEWS || self.within.len() >= DEEPEST_VIEW {
                let message = format!("the query has over {MOST_VIEWS} views, or nests more than {DEEPEST_VIEW}");
                return Err(QueryError::new(ErrorCode::QueryTooComplex, message));
            }
            let place = |given: &Option<String>, own: &String| given.as_ref().unwrap_or(own).to_lowercase();
            let view_schema = Some((place(&view.catalog, &name.catalog), place(&view.schema, &name.schema)));
            let context = Context { view_schema, ..outer.clone() };
            let blame =
                |error: QueryError| QueryError::new(error.code, format!("in the view {name}: {}", error.message));
            let (query, mentions, context) = self.memory.run(|| parse_view(&view.sql, context)).map_err(blame)?;
            self.within.push(name.clone());
            let tables = self.all(mentions, reader, &context, &view.sql).await.map_err(blame)?;
            self.within.pop();
            let expansion = Arc::new(Expansion { view, query, context, tables });
            self.expanded.insert(key, expansion.clone());
            Ok(expansion)
        })
    }
}

pub fn parse_view(sql: &str, context: Context) -> Result<(Box<Query>, Vec<Mention>, Context), QueryError> {
    let Statement::Query(query) = parse_stored(sql).map_err(|error| error.render(sql))? else {
        return Err(QueryError::new(ErrorCode::InvalidQuery, "its text is not a query"));
    };
    let mentions = mentions(&query, &context).map_err(|error| error.render(sql))?;
    Ok((query, mentions, context))
}

fn wanted(mention: &Mention, context: &Context) -> Result<(TableName, Selection), SqlError> {
    let name = resolve(&mention.name, context)?;
    let span = mention.name.span();
    Ok(match (MetadataTable::split(&name.table), &mention.as_of) {
        (None, None) => (name, Selection::Current),
        (Some((table, kind)), None) => (TableName::new(&name.catalog, &name.schema, table), Selection::Metadata(kind)),
        (None, Some(as_of)) if !is_own(&name) => (name, Selection::AsOf(as_of.clone())),
        (_, Some(_)) => return Err(SqlError::not_supported(span, "time travel in a table about tables")),
    })
}

pub fn resolve(name: &Name, context: &Context) -> Result<TableName, SqlError> {
    let (catalog, schema) = match &context.view_schema {
        Some((catalog, schema)) => (catalog, schema),
        None => (&context.catalog, &context.schema),
    };
    let (catalog, schema, table) = match &name.0[..] {
        [table] => (catalog, schema, table),
        [schema, table] => (catalog, &schema.name, table),
        [catalog, schema, table] => (&catalog.name, &schema.name, table),
        _ => return Err(SqlError::syntax(name.span(), "a table's name has at most a catalog and a schema before it")),
    };
    Ok(TableName::new(catalog, schema, &table.name))
}

/// Whether it is the engine that makes up the table's rows.
pub fn is_own(name: &TableName) -> bool {
    name.catalog == SYSTEM_CATALOG || name.schema == INFORMATION_SCHEMA
}

async fn find(
    name: &TableName,
    selection: &Selection,
    Reader { tables, definer, .. }: Reader<'_>,
) -> Result<Option<Arc<dyn TableProvider>>, QueryError> {
    match selection {
        _ if !is_own(name) => tables.pin(name, selection).await,
        Selection::Current => metadata::table(name, tables, definer).await,
        _ => Ok(None),
    }
}

async fn not_found(name: &TableName, tables: &dyn Tables) -> Result<String, QueryError> {
    let TableName { catalog, schema, table } = name;
    if let Err(missing) = metadata::check_catalog(catalog, tables) {
        return Ok(format!("table '{name}' does not exist: {}", missing.message));
    }
    if is_own(name) {
        return Ok(format!("table '{name}' does not exist"));
    }
    let schemas = tables.schemas(catalog).await?;
    if !schemas.iter().any(|known| known.to_lowercase() == *schema) {
        let places = schemas.iter().take(SCHEMAS_SUGGESTED).map(|schema| format!("{catalog}.{schema}")).join(", ");
        let hint =
            if places.is_empty() { format!("{catalog} has no schemas") } else { format!("tables are in {places}") };
        return Ok(format!("table '{name}' does not exist; {hint}"));
    }
    let known = tables.table_names(catalog, schema).await?;
    let hint = did_you_mean(table, known.iter().map(String::as_str));
    Ok(match catalog.as_str() {
        CATALOG if known.is_empty() => {
            format!("table '{table}' does not exist, nor any other; a table is a folder below --tables")
        }
        CATALOG => format!("table '{table}' does not exist{hint}"),
        _ => format!("table '{name}' does not exist{hint}"),
    })
}
