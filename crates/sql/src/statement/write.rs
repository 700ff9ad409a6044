//! What a statement that writes asks of its catalog.

use holdfast_connector::{
    Alteration, ColumnChange, ColumnDefinition, Kind, Property, Request, TableDefinition, TableName, View,
    declaration_of,
};
use holdfast_functions::{Context, Type};
use holdfast_protocol::{ErrorCode, QueryError};
use itertools::Itertools;

use crate::bind::{OutputColumn, PinnedTables, type_of};
use crate::pin::resolve;
use crate::syntax::SqlError;
use crate::syntax::ast::{
    CreateTable, DeclaredColumn, Execution, Ident, Name, NewColumns, RowAction, RowChanges, Span, Write, WriteAction,
};
use crate::{Tables, WriteTarget};

/// Has the columns of every write's result.
pub const COUNT: &str = "SELECT BIGINT '0' AS \"rows\"";

type Result<T> = std::result::Result<T, SqlError>;

impl Write {
    /// As Trino calls it.
    pub fn kind(&self) -> &'static str {
        match self.action {
            WriteAction::CreateSchema { .. } => "CREATE SCHEMA",
            WriteAction::DropSchema { .. } => "DROP SCHEMA",
            WriteAction::CreateTable(_) => "CREATE TABLE",
            WriteAction::Execute(Execution { is_call: true, .. }) => "CALL",
            WriteAction::Execute(_) => "ALTER TABLE EXECUTE",
            WriteAction::Insert { .. } => "INSERT",
            WriteAction::ChangeRows(RowChanges { verb, .. }) => verb,
            WriteAction::Truncate => "TRUNCATE TABLE",
            WriteAction::Alter { ref alteration, .. } => match alteration {
                Alteration::Column { change: ColumnChange::Add { .. }, .. } => "ADD COLUMN",
                Alteration::Column { change: ColumnChange::Rename(_), .. } => "RENAME COLUMN",
                Alteration::Column { change: ColumnChange::Drop, .. } => "DROP COLUMN",
                Alteration::Column { change: ColumnChange::SetType(_), .. } => "SET COLUMN TYPE",
                Alteration::Column { change: ColumnChange::DropNotNull, .. } => "DROP NOT NULL",
                Alteration::Column { change: ColumnChange::Comment(_), .. } | Alteration::Comment(_) => "COMMENT",
                Alteration::SetProperties(_) => "SET PROPERTIES",
            },
            WriteAction::CreateView { .. } => "CREATE VIEW",
            WriteAction::Drop { kind: Kind::Table, .. } => "DROP TABLE",
            WriteAction::Drop { kind: Kind::View, .. } => "DROP VIEW",
            WriteAction::Rename { kind: Kind::Table, .. } => "RENAME TABLE",
            WriteAction::Rename { kind: Kind::View, .. } => "RENAME VIEW",
            WriteAction::Unload(_) => "UNLOAD",
        }
    }

    /// The place that it names, if it is an `UNLOAD`.
    pub fn place(&self) -> Option<&str> {
        matches!(self.action, WriteAction::Unload(_)).then(|| self.name.last().text.as_str())
    }

    /// Whether it counts rows, though there may be none.
    pub fn has_rows(&self) -> bool {
        self.runs_its_query()
            || matches!(self.action, WriteAction::CreateTable(CreateTable { columns: NewColumns::OfQuery { .. }, .. }))
    }

    pub fn runs_its_query(&self) -> bool {
        match &self.action {
            WriteAction::CreateTable(create) => matches!(create.columns, NewColumns::OfQuery { with_data: true, .. }),
            WriteAction::Execute(execution) => execution.reads_rows(),
            action => {
                matches!(action, WriteAction::Insert { .. } | WriteAction::ChangeRows(_) | WriteAction::Unload(_))
            }
        }
    }

    /// Whether it may add rows that are no new versions of others.
    pub fn inserts(&self) -> bool {
        match &self.action {
            WriteAction::ChangeRows(changes) => changes.has(RowAction::Insert),
            action => matches!(action, WriteAction::Insert { .. } | WriteAction::CreateTable(_)),
        }
    }

    /// Whether what it creates has the columns of its query.
    pub fn takes_columns(&self) -> bool {
        match &self.action {
            WriteAction::CreateTable(create) => !matches!(create.columns, NewColumns::Declared(_)),
            action => matches!(action, WriteAction::CreateView { .. } | WriteAction::Unload(_)),
        }
    }

    /// For a schema, the table's name is empty. For an `UNLOAD`, all its parts are.
    pub fn target(&self, context: &Context) -> Result<TableName> {
        if self.place().is_some() {
            return Ok(TableName::new("", "", ""));
        }
        if !matches!(self.action, WriteAction::CreateSchema { .. } | WriteAction::DropSchema { .. }) {
            return resolve(&self.name, context);
        }
        match &self.name.0[..] {
            [schema] => Ok(TableName::new(&context.catalog, &schema.name, "")),
            [catalog, schema] => Ok(TableName::new(&catalog.name, &schema.name, "")),
            _ => Err(SqlError::syntax(self.name.span(), "a schema's name has at most a catalog before it")),
        }
    }

    /// The one place where a statement's permission to write is checked. It asks no catalog.
    pub fn check_access(
        &self,
        tables: &dyn Tables,
        context: &Context,
        sql: &str,
    ) -> std::result::Result<(), QueryError> {
        let name = self.target(context).map_err(|error| error.render(sql))?;
        let check_rows = |action, columns: &[Ident]| {
            let (table, named) = (&name, columns.iter().map(|column| column.name.clone()).collect_vec());
            tables.check_write(match action {
                RowAction::Insert => WriteTarget::Rows { table, columns: (!named.is_empty()).then_some(&named) },
                RowAction::Update => WriteTarget::Update { table, columns: &named },
                RowAction::Delete => WriteTarget::Delete(table),
            })
        };
        match &self.action {
            WriteAction::CreateSchema { .. } | WriteAction::DropSchema { .. } => {
                tables.check_write(WriteTarget::Schema { catalog: &name.catalog, schema: &name.schema })
            }
            // Only for whoever may replace the table, and so could do the same by other means.
            WriteAction::Execute(_) => tables.check_write(WriteTarget::Table(&name)),
            WriteAction::Insert { columns } => check_rows(RowAction::Insert, columns),
            WriteAction::ChangeRows(changes) => {
                changes.clauses.iter().try_for_each(|it| check_rows(it.action, &it.columns))
            }
            WriteAction::Truncate => check_rows(RowAction::Delete, &[]),
            WriteAction::Unload(_) => tables.check_write(WriteTarget::Place),
            WriteAction::Rename { to, .. } => {
                tables.check_write(WriteTarget::Table(&name))?;
                let to = self.new_name(to, context).map_err(|it| it.render(sql))?;
                tables.check_write(WriteTarget::Table(&to))
            }
            WriteAction::CreateTable(_)
            | WriteAction::CreateView { .. }
            | WriteAction::Alter { .. }
            | WriteAction::Drop { .. } => tables.check_write(WriteTarget::Table(&name)),
        }
    }

    /// A bare name stays in its schema, whatever the session's is.
    fn new_name(&self, to: &Name, context: &Context) -> Result<TableName> {
        let TableName { catalog, schema, .. } = self.target(context)?;
        let new = resolve(to, &Context { catalog: catalog.clone(), schema, ..context.clone() })?;
        (new.catalog == catalog)
            .then_some(new)
            .ok_or_else(|| SqlError::not_supported(to.span(), "renaming into another catalog"))
    }

    /// `columns` are its query's, if it takes them, and `pinned` is what that reads.
    pub fn request(&self, columns: &[OutputColumn], pinned: &PinnedTables, context: &Context) -> Result<Request> {
        let span = self.name.span();
        Ok(match self.action.clone() {
            WriteAction::CreateSchema { if_not_exists } => Request::CreateSchema { if_not_exists },
            WriteAction::DropSchema { if_exists, cascades } => Request::DropSchema { if_exists, cascades },
            WriteAction::Alter { kind, if_exists, alteration } => {
                Request::Alter { kind, if_exists, alteration: alteration.map_type(type_of)? }
            }
            WriteAction::Insert { .. } => Request::Insert,
            WriteAction::Execute(call) if call.syncs_partitions() => Request::SyncPartitions(call.partition_sync()?),
            WriteAction::Execute(execution) => Request::Execute(execution.resolve()?),
            WriteAction::ChangeRows(changes) => {
                Request::ChangeRows { adds_rows: changes.has(RowAction::Insert) || changes.has(RowAction::Update) }
            }
            WriteAction::Truncate => Request::Truncate,
            WriteAction::Unload(properties) => {
                Request::Unload(super::unload::request(self.name.last(), &properties, columns)?)
            }
            WriteAction::Drop { kind, if_exists } => Request::Drop { kind, if_exists },
            WriteAction::CreateTable(create) => create_table(create, columns, pinned, span)?,
            WriteAction::CreateView { if_exists, comment, runs_as_invoker, sql } => {
                let (catalog, schema) = (Some(context.catalog.clone()), Some(context.schema.clone()));
                let owner = (!runs_as_invoker).then(|| context.user.clone());
                let columns = named(columns, &[], span, |name| &name.text)?;
                let view =
                    View { uuid: None, sql, catalog, schema, columns, owner, comment, column_comments: [].into() };
                Request::CreateView { view, if_exists }
            }
            WriteAction::Rename { kind, if_exists, to } => {
                let new = self.new_name(&to, context)?;
                Request::Rename { kind, if_exists, to_schema: new.schema, to_name: new.table }
            }
        })
    }
}

fn create_table(create: CreateTable, of_query: &[OutputColumn], pinned: &PinnedTables, span: Span) -> Result<Request> {
    let CreateTable { if_exists, columns, comment, properties } = create;
    check_unique(properties.iter().map(|(name, _)| name), "property")?;
    let mut inherited = Vec::new();
    let columns = match columns {
        NewColumns::OfQuery { aliases, .. } => {
            let column = |(name, ty)| ColumnDefinition { name, ty, is_required: false, comment: None };
            named(of_query, &aliases, span, |name| &name.name)?.into_iter().map(column).collect()
        }
        NewColumns::Declared(declared) => {
            check_unique(declared.iter().map(|column| &column.name), "column")?;
            definitions(declared)?
        }
        NewColumns::Like { before, after, with_properties } => {
            let declared = before.iter().chain(&after).map(|column| &column.name);
            check_unique(of_query.iter().filter_map(|column| column.name.as_ref()).chain(declared), "column")?;
            let like = definition_like(named(of_query, &[], span, |name| &name.name)?, pinned);
            inherited.extend(like.properties.into_iter().filter(|_| with_properties));
            [definitions(before)?, like.columns, definitions(after)?].concat()
        }
    };
    inherited.retain(|(name, _)| properties.iter().all(|(given, _)| given.name != *name));
    let given = properties.into_iter().filter_map(|(name, value)| Some((name.name, value?)));
    let definition = TableDefinition { columns, comment, properties: given.chain(inherited).collect() };
    Ok(Request::CreateTable { definition, if_exists })
}

fn definitions(declared: Vec<DeclaredColumn>) -> Result<Vec<ColumnDefinition>> {
    let definition = |DeclaredColumn { name, ty, is_required, comment }| {
        Ok(ColumnDefinition { name: name.name, ty: type_of(&ty)?, is_required, comment })
    };
    declared.into_iter().map(definition).collect()
}

/// The definition of the one table that is `pinned`, as far as it concerns `columns`, which are those that the user sees.
fn definition_like(columns: Vec<(String, Type)>, pinned: &PinnedTables) -> TableDefinition {
    let declaration = pinned.values().next().and_then(|it| declaration_of(it.provider.as_ref())).unwrap_or_default();
    let lists = declaration.arrangement(columns.iter().map(|(name, _)| name.as_str()));
    let mut properties =
        Vec::from_iter(lists.into_iter().map(|(name, items)| (name.to_owned(), Property::List(items))));
    if declaration.format_version > 0 {
        properties.push(("format_version".to_owned(), Property::Text(declaration.format_version.to_string())));
    }
    let column = |(name, ty): (String, Type)| {
        let declared = declaration.columns.get(&name);
        let (is_required, comment) = declared.map(|it| (it.is_required, it.comment.clone())).unwrap_or_default();
        ColumnDefinition { name, ty, is_required, comment }
    };
    TableDefinition { columns: columns.into_iter().map(column).collect(), comment: None, properties }
}

fn named(
    columns: &[OutputColumn],
    aliases: &[Ident],
    span: Span,
    spell: fn(&Ident) -> &String,
) -> Result<Vec<(String, Type)>> {
    let invalid = |message: String| SqlError::new(ErrorCode::InvalidQuery, span, message);
    if !aliases.is_empty() && aliases.len() != columns.len() {
        return Err(invalid(format!("{} columns are named, but the query has {}", aliases.len(), columns.len())));
    }
    let names = columns.iter().enumerate().map(|(position, column)| {
        let name = aliases.get(position).or(column.name.as_ref());
        name.ok_or_else(|| invalid(format!("column {} of the query has no name; give it one with AS", position + 1)))
    });
    let names: Vec<&Ident> = names.try_collect()?;
    check_unique(names.iter().copied(), "column")?;
    Ok(names.into_iter().zip(columns).map(|(name, column)| (spell(name).clone(), column.ty.clone())).collect())
}

pub fn check_unique<'a>(names: impl Iterator<Item = &'a Ident>, what: &str) -> Result<()> {
    match names.duplicates().next() {
        Some(name) => Err(SqlError::new(ErrorCode::InvalidQuery, name.span, format!("{what} '{name}' is given twice"))),
        None => Ok(()),
    }
}
