//! From what a statement asks for, and the catalog as it is now, to an intent.

use std::collections::BTreeMap;

use futures::future::OptionFuture;
use holdfast_connector::{IfExists, Request};
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_store::Address;
use holdfast_tables::error::{Result, unsupported};
use holdfast_tables::storage::parse_address;
use iceberg::spec::FormatVersion;

use super::definition::{Shape, invalid, schema};
use super::fingerprint::Fingerprint;
use super::intent::Replacement;
use super::layout::{self, Rows};
use super::rows::RowChange;
use super::ticket::Ticket;
use super::upkeep::Switches;
use super::{Alteration, alter, manifests, replace};
use super::{Base, ColumnDefinition, Intent, Kind, Layout, Operation, Relation, TableDefinition, TableWrite, Writable};
use crate::catalog::meant;
use crate::hive::external_location;
use crate::iceberg::sql_types::to_iceberg;
use crate::iceberg::{TableMetadata, Update};
use crate::metastore::refuse_overlap;
use crate::view::{ViewComment, ViewMetadata};
use crate::{Catalog, TableName, View};

const LONGEST_NAME_BYTES: usize = 255;

#[derive(Clone, Debug)]
pub struct Plan {
    pub intent: Intent,
    /// Present if the commit takes files.
    pub layout: Option<Layout>,
}

impl Catalog {
    /// For a request about a schema, the table's name is empty.
    pub async fn plan_write(
        &self,
        name: &TableName,
        mut request: Request,
        fingerprint: Option<&Fingerprint>,
    ) -> Result<Plan> {
        if self.metastore.external_tables().is_some() {
            return Box::pin(self.plan_external(name, request, fingerprint)).await;
        }
        let metastore = self.writable(&name.catalog)?;
        let indexed = OptionFuture::from(fingerprint.map(|it| self.count_of_earlier_run(metastore, it)));
        let (found, position, indexed) = tokio::join!(self.look_up(metastore, name), metastore.position(), indexed);
        let ((schema, table, found), (position, previous)) = (found?, position?);
        if let Request::Rename { to_schema, to_name, .. } = &mut request {
            (*to_schema, *to_name) = self.spelled(metastore, to_schema, to_name).await?;
        }
        if matches!(request, Request::Drop { .. } | Request::Rename { .. } | Request::DropSchema { .. }) {
            self.check_reach(metastore, &schema, &table).await?;
        }
        let in_snapshot = match (fingerprint, &found) {
            (Some(fingerprint), Some(Relation::Table(table))) => fingerprint.earlier_count(table),
            _ => None,
        };
        let intent = Intent {
            schema,
            name: table,
            position,
            previous,
            root: metastore.root(),
            has_upkeep: self.upkeep.may_be_on_after(&request, found.as_ref()),
            earlier_count: match in_snapshot {
                Some(count) => Some(count),
                None => indexed.transpose()?.flatten(),
            },
            ..Intent::new(name, &request, fingerprint)
        };
        if intent.earlier_count.is_some() {
            return Ok(Plan { intent, layout: None });
        }
        let changes_rows = matches!(request, Request::ChangeRows { .. });
        let cascades = matches!(request, Request::DropSchema { cascades: true, .. });
        let mut planner =
            Planner { metastore, switches: self.upkeep, plan: Plan { intent, layout: None }, metadata_folder: None };
        let redefined = match (&request, &found) {
            (Request::Insert | Request::ChangeRows { .. }, _) => None,
            (_, Some(Relation::Table(table))) => Some(table.clone()),
            _ => None,
        };
        planner.plan.intent.operation = planner.operation(request, found).await?;
        if let (Some(table), intent @ Intent { operation: Operation::Write(write), .. }) =
            (redefined, &planner.plan.intent)
        {
            Box::pin(write.transition(write.files(&self.readers.storage), intent, &table)).await?;
        }
        if let Intent { operation: Operation::Write(write), token, .. } = &mut planner.plan.intent {
            let (runs_tasks, folder) = (planner.plan.layout.is_some(), planner.metadata_folder.as_ref());
            write.ticket = Ticket::plan(write, token, runs_tasks, folder, metastore).await?;
        }
        if cascades && planner.plan.intent.changes_anything() {
            planner.plan.intent.operation = self.plan_cascade(metastore, &planner.plan.intent).await?;
        }
        if let Some((layout, store)) = planner.plan.layout.as_ref().zip(self.readers.store.as_ref()) {
            refuse_overlap(&parse_address(&layout.spec.folder)?, store)?;
        }
        if let Some(layout) = &mut planner.plan.layout {
            layout.spec.takes_only_parquet_names = changes_rows && metastore.takes_only_parquet_names().await?;
            layout.spec.landmark = self.landmark(&planner.plan.intent, planner.metadata_folder).await?;
        }
        Ok(planner.plan)
    }

    /// The metastore's spelling of a schema and a name, and what has that name. The usual spelling takes one look.
    async fn look_up(&self, metastore: &dyn Writable, name: &TableName) -> Result<(String, String, Option<Relation>)> {
        if !name.table.is_empty()
            && let Some(found) = metastore.relation(&name.schema, &name.table).await?
        {
            return Ok((name.schema.clone(), name.table.clone(), Some(found)));
        }
        let (schema, table) = self.spelled_as_listed(metastore, &name.schema, &name.table).await?;
        let found = if table.is_empty() { None } else { metastore.relation(&schema, &table).await? };
        Ok((schema, table, found))
    }

    /// Finds what a schema holds. Only that is dropped with it, because only that is checked against the user's rights.
    async fn plan_cascade(&self, metastore: &dyn Writable, intent: &Intent) -> Result<Operation> {
        let (schema, mut members) = (&intent.schema, BTreeMap::new());
        metastore.check_no_schema_within(intent).await?;
        for name in [self.metastore.table_names(schema).await?, self.metastore.view_names(schema).await?].concat() {
            metastore.check_name(schema, &name)?;
            members.extend(metastore.relation(schema, &name).await?.map(|relation| (name, relation.identity())));
        }
        Ok(if members.is_empty() { Operation::DropSchema } else { Operation::DropSchemaCascade(members) })
    }

    /// Another engine may have given a name that we cannot ask for. It must not pass for one that is absent.
    async fn check_reach(&self, metastore: &dyn Writable, schema: &str, name: &str) -> Result<()> {
        let is_listed = match (metastore.check_name(schema, ""), metastore.check_name(schema, name)) {
            (Err(_), _) => self.metastore.schemas().await?.iter().any(|listed| listed == schema),
            (_, Err(_)) => self.meant_in(schema, name, &self.metastore.table_names(schema).await?).await?.is_some(),
            _ => false,
        };
        match is_listed {
            true => Err(unsupported("the catalog has that name, but it cannot be sent safely; use another engine")),
            false => Ok(()),
        }
    }

    /// The metastore's own spelling of a name. It means what it does to [`Catalog::pin`], whatever its capitals there.
    pub(crate) async fn spelled(&self, metastore: &dyn Writable, schema: &str, name: &str) -> Result<(String, String)> {
        if !name.is_empty() && metastore.relation(schema, name).await?.is_some() {
            return Ok((schema.to_owned(), name.to_owned()));
        }
        self.spelled_as_listed(metastore, schema, name).await
    }

    async fn spelled_as_listed(&self, metastore: &dyn Writable, schema: &str, name: &str) -> Result<(String, String)> {
        let schema = match metastore.has_schema(schema).await? {
            true => schema.to_owned(),
            false => meant(schema, &self.metastore.schemas().await?).unwrap_or(schema).to_owned(),
        };
        if name.is_empty() {
            return Ok((schema, String::new()));
        }
        let found = self.meant_in(&schema, name, &self.metastore.table_names(&schema).await?).await?;
        Ok((schema, found.map_or_else(|| name.to_owned(), |(_, name)| name)))
    }
}

pub(super) struct Planner<'a> {
    pub metastore: &'a dyn Writable,
    pub switches: Switches,
    pub plan: Plan,
    /// Of a table that exists already. Unlike that of its data, it is never empty, and so is never removed.
    metadata_folder: Option<Address>,
}

impl Planner<'_> {
    async fn operation(&mut self, request: Request, mut found: Option<Relation>) -> Result<Operation> {
        let intent = self.plan.intent.clone();
        let forestalled = |error| if intent.is_lenient { Ok(Operation::Nothing) } else { Err(error) };
        if let (Request::Drop { kind: Kind::View, .. } | Request::Rename { kind: Kind::View, .. }, None) =
            (&request, &found)
        {
            found = self.metastore.hidden_view(&intent.schema, &intent.name).await?;
        }
        match (request, found) {
            (Request::CreateSchema { .. }, _) => match self.metastore.has_lasting_schema(&intent.schema).await? {
                true => forestalled(intent.schema_exists()),
                false => check_new_name(&intent.schema)
                    .and_then(|()| self.metastore.check_name(&intent.schema, ""))
                    .map(|()| Operation::CreateSchema),
            },
            (Request::DropSchema { .. }, _) => match self.metastore.has_schema(&intent.schema).await? {
                true => self.metastore.check_safe_to_rename_or_drop().await.map(|()| Operation::DropSchema),
                false => forestalled(intent.missing_schema(&intent.schema)),
            },
            (Request::CreateTable { definition, .. }, _) if external_location(&definition)?.is_some() => {
                Err(unsupported("only a table in a Hive Metastore or Glue can have an external_location"))
            }
            (Request::Unload(_), _) => Err(unsupported("an UNLOAD goes to no catalog")),
            (Request::SyncPartitions(_), _) => Err(unsupported("only a Hive table has partitions to synchronize")),
            (Request::CreateTable { definition, .. }, None) => self.create_table(&definition).await,
            (Request::CreateTable { definition, if_exists: IfExists::Replace }, Some(Relation::Table(metadata))) => {
                self.replace_table(&definition, &metadata)
            }
            (Request::CreateView { view, .. }, None) => {
                self.check_place(&intent.schema, &intent.name).await?;
                self.view(&view, None)
            }
            (Request::CreateView { view, if_exists: IfExists::Replace }, Some(Relation::View(old))) => {
                self.metastore.check_replaceable(&old, &intent.name)?;
                self.view(&view, Some(&old))
            }
            (
                Request::CreateTable { if_exists: IfExists::Replace, .. }
                | Request::CreateView { if_exists: IfExists::Replace, .. },
                Some(Relation::Unusable(_, error)),
            ) => Err(error),
            (Request::CreateTable { .. } | Request::CreateView { .. }, Some(other)) => {
                forestalled(intent.exists(other.identity().kind))
            }
            (Request::Execute(procedure), found) => self.upkeep(&self.table(found, "maintaining")?, procedure),
            (Request::Insert, found) => self.write(&self.table(found, "inserting into")?, Base::Append, Rows::New),
            (Request::Truncate, found) => self.write(&self.table(found, "truncating")?, Base::Truncate, Rows::None),
            (Request::ChangeRows { adds_rows }, found) => self.change_rows(&self.table(found, "changing")?, adds_rows),
            (Request::Drop { kind, .. } | Request::Rename { kind, .. }, None) => forestalled(intent.missing(kind)),
            (
                Request::Drop { kind, .. } | Request::Rename { kind, .. } | Request::Alter { kind: Some(kind), .. },
                Some(other),
            ) if other.identity().kind != kind => {
                let message = format!("'{intent}' is a {}, not a {kind}", other.identity().kind);
                Err(QueryError::new(ErrorCode::TableNotFound, message))
            }
            (Request::Alter { kind, .. }, None) => forestalled(intent.missing(kind.unwrap_or(Kind::Table))),
            (Request::Alter { alteration, .. }, found) => self.alter(found, alteration),
            (Request::Drop { .. }, Some(relation)) => {
                self.metastore.check_safe_to_rename_or_drop().await.map(|()| Operation::Drop(relation.identity()))
            }
            (Request::Rename { to_schema, to_name, .. }, Some(relation)) => {
                self.check_place(&to_schema, &to_name).await?;
                match self.metastore.relation(&to_schema, &to_name).await? {
                    Some(other) => Err(intent.taken(other.identity().kind, &to_schema, &to_name)),
                    None => Ok(Operation::Rename { relation: relation.identity(), to_schema, to_name }),
                }
            }
        }
    }

    /// The table whose rows the statement is `doing` something to.
    fn table(&self, found: Option<Relation>, doing: &str) -> Result<TableMetadata> {
        let intent = &self.plan.intent;
        match found.ok_or_else(|| intent.missing(Kind::Table))? {
            Relation::Table(metadata) => Ok(*metadata),
            Relation::View(_) => Err(unsupported(format!("'{intent}' is a view, and {doing} a view is not supported"))),
            Relation::Unusable(_, error) => Err(error),
        }
    }

    async fn check_place(&self, schema: &str, name: &str) -> Result<()> {
        check_new_name(name)?;
        self.metastore.check_name(schema, name)?;
        self.metastore
            .has_schema(schema)
            .await?
            .then_some(())
            .ok_or_else(|| self.plan.intent.missing_schema(schema))?;
        self.metastore.check_safe_to_rename_or_drop().await?;
        self.metastore.try_name(schema, name).await
    }

    async fn create_table(&mut self, definition: &TableDefinition) -> Result<Operation> {
        let Intent { schema: in_schema, name, token, .. } = &self.plan.intent;
        self.check_place(in_schema, name).await?;
        let staged = self.metastore.stage(in_schema, name, token, Shape::of(definition, None)?.draft()?).await?;
        self.write(&staged, Base::New(Box::new(staged.clone())), Rows::New)
    }

    fn replace_table(&mut self, definition: &TableDefinition, table: &TableMetadata) -> Result<Operation> {
        let shape = Shape::of(definition, Some(table))?;
        // It must be fit to be a new table.
        shape.draft()?;
        let (last_column_id, has_other_writers) = (table.last_column_id(), self.metastore.has_other_writers());
        let (properties, sort_order, format_version) = (shape.properties, shape.sort_order, shape.format_version);
        let replacement = Replacement { properties, sort_order, last_column_id, has_other_writers, format_version };
        let updates = replace::updates(table, &shape.schema, shape.spec.fields(), &replacement)?;
        self.write(&table.updated(&updates, None)?, Base::Replace(replacement), Rows::New)
    }

    fn alter(
        &mut self,
        found: Option<Relation>,
        alteration: Alteration<holdfast_functions::Type>,
    ) -> Result<Operation> {
        if let Some(Relation::View(view)) = found {
            let comment = ViewComment::of(alteration)?;
            view.commented(&comment, &self.plan.intent.token)?;
            return Ok(Operation::CommentOnView { uuid: view.view_uuid, comment });
        }
        let table = &self.table(found, "altering")?;
        let alteration = alteration.map_type(|ty| to_iceberg(ty, &mut 0))?;
        let updates = alter::updates(&alteration, table)?;
        if updates.is_empty() {
            return Ok(Operation::Nothing);
        }
        if updates.iter().any(|update| matches!(update, Update::SetDefaultSpec { .. })) {
            // Later writes must be able to follow the new partitioning.
            layout::of(&table.updated(&updates, None)?, Rows::New, &self.plan.intent.token, None)?;
        }
        self.write(table, Base::Alter(alteration), Rows::None)
    }

    fn change_rows(&mut self, table: &TableMetadata, adds_rows: bool) -> Result<Operation> {
        if table.format_version() == FormatVersion::V1 {
            let name = &self.plan.intent;
            return Err(unsupported(format!("'{name}' has format version 1, and changing rows needs 2 or 3")));
        }
        self.write(table, Base::ChangeRows(RowChange::new(table)), if adds_rows { Rows::Changed } else { Rows::None })
    }

    pub(super) fn write(&mut self, table: &TableMetadata, base: Base, rows: Rows) -> Result<Operation> {
        let Intent { schema, name, token, .. } = &self.plan.intent;
        let grant = self.metastore.grant(schema, name, table.location());
        self.metadata_folder = parse_address(&manifests::folder(table)).ok().filter(|_| !matches!(base, Base::New(_)));
        let layout = self.plan.layout.insert(layout::of(table, rows, token, grant.clone())?);
        Ok(Operation::Write(Box::new(TableWrite {
            uuid: table.uuid().to_string(),
            base,
            schema: table.current_schema().as_ref().clone(),
            spec: table.default_partition_spec().clone(),
            folder: layout.spec.folder.clone(),
            grant,
            sequence_number: table.next_sequence_number(),
            main: table.current_snapshot_id(),
            latest_write: super::latest_writes(table).next().map(str::to_owned),
            ticket: None,
        })))
    }

    fn view(&self, view: &View, old: Option<&ViewMetadata>) -> Result<Operation> {
        let column = |(name, ty): &(String, _)| ColumnDefinition {
            name: name.clone(),
            ty: Clone::clone(ty),
            is_required: false,
            comment: None,
        };
        let schema = schema(&Vec::from_iter(view.columns.iter().map(column)), None)?;
        let metadata = ViewMetadata::new(view, schema, &self.plan.intent.token, old);
        Ok(Operation::PutView { view: Box::new(metadata), replaces: old.is_some() })
    }
}

/// Other engines and servers make paths of names, and `$` leads to a table about a table.
fn check_new_name(name: &str) -> Result<()> {
    let is_odd = name.contains(['/', '\\', '%', '$']) || name.contains(char::is_control) || name.starts_with('.');
    match is_odd || name.len() > LONGEST_NAME_BYTES || name == "information_schema" {
        true => Err(invalid(format!("'{name:.100}' cannot be the name of a schema, a table or a view"))),
        false => Ok(()),
    }
}
