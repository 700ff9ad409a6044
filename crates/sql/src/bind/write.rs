//! A query's rows as a table takes them: its columns in its order and types, and then each row's partition.

use datafusion::logical_expr::LogicalPlan;
use holdfast_connector::{Layout, StoredColumn};
use holdfast_functions::types::common_supertype;
use holdfast_functions::{Context, Type, Typed, cast};
use holdfast_protocol::ErrorCode;
use itertools::Itertools;

use super::scope::{Field, Relation};
use super::{Binder, Bound, PinnedTables, Result, at, invalid};
use crate::plan::build;
use crate::statement::write::check_unique;
use crate::syntax::SqlError;
use crate::syntax::ast::{Ident, Query, Span, Write, WriteAction};

pub struct OutputColumn {
    pub name: Option<Ident>,
    pub ty: Type,
}

pub fn output_columns(query: &Query, tables: &PinnedTables, context: &Context) -> Result<Vec<OutputColumn>> {
    let fields = Binder::new(tables, context).outermost_query(query, false)?.fields;
    fields.iter().try_for_each(|field| crate::limits::check_column_type(&field.ty.to_arrow()))?;
    Ok(fields.into_iter().map(|field| OutputColumn { name: field.name, ty: field.ty }).collect())
}

/// As in Trino, a table has no order, so the query's `ORDER BY` only chooses the rows for its `LIMIT`. The files
/// of an `UNLOAD` do have one.
pub fn bind_write(
    write: &Write,
    query: &Query,
    layout: &Layout,
    tables: &PinnedTables,
    context: &Context,
) -> Result<Bound> {
    let mut binder = Binder::new(tables, context);
    let rows = binder.outermost_query(query, layout.spec.unload.is_some())?;
    let stored = binder.as_stored(write, rows, layout).map_err(at(write.name.span()))?;
    binder.into_bound(stored)
}

impl Binder<'_> {
    fn as_stored(&mut self, write: &Write, Relation { plan, fields }: Relation, layout: &Layout) -> Result<Relation> {
        let named: &[Ident] = if let WriteAction::Insert { columns } = &write.action { columns } else { &[] };
        let (span, mut values) = (write.name.span(), Vec::new());
        for (column, source) in layout.columns.iter().zip(sources(named, layout, fields.len(), span)?) {
            let value = source.map(|position| fields[position].value());
            let value = match (value, &layout.spec.unload) {
                (Some(value), Some(format)) => Some(super::unload::spelled(value, format, self.context, span)?),
                (value, _) => value,
            };
            values.push((column.name.as_str(), self.stored_value(value, column, span)?));
        }
        let Relation { plan, mut fields } = self.define(plan, Vec::new(), values)?;
        let partition = layout.partitioning.iter().map(|(column, transform)| {
            transform.apply(fields[*column].value(), self.context).map(|value| ("partition", value))
        });
        let partitioned = self.define(plan, fields.clone(), partition.try_collect()?)?;
        fields.extend(partitioned.fields);
        Ok(Relation { plan: partitioned.plan, fields })
    }

    /// What a column gets for a value, or for none.
    pub(super) fn stored_value(&self, value: Option<Typed>, column: &StoredColumn, span: Span) -> Result<Typed> {
        let StoredColumn { name, ty, has_default } = column;
        match value {
            None if *has_default => {
                Err(SqlError::not_supported(span, format!("leaving out '{name}', which has a default,")))
            }
            None => Ok(Typed::null(ty.clone())?),
            Some(value) if self.can_store(&value.ty, ty) => Ok(cast::cast(value, ty, self.context)?),
            Some(value) => {
                Err(invalid(span, format!("column '{name}' is of type {ty}, but the query gives {}", value.ty)))
            }
        }
    }

    /// The relation's fields are the new ones alone.
    pub(super) fn define(
        &mut self,
        plan: LogicalPlan,
        kept: Vec<Field>,
        values: Vec<(&str, Typed)>,
    ) -> Result<Relation> {
        let (mut fields, mut definitions) = (Vec::new(), Vec::new());
        for (label, Typed { expr, ty }) in values {
            let column = self.ids.fresh(label);
            definitions.push((column.clone(), expr));
            fields.push(Field::new(None, column, ty));
        }
        Ok(Relation {
            plan: build::project(plan, kept.into_iter().map(|field| field.column).collect(), definitions)?,
            fields,
        })
    }

    /// Trino's rule: types that have a common one are converted, which fails for a value that does not fit. A UUID is
    /// read from a table as bytes, so it may be written as bytes too.
    pub(super) fn can_store(&self, from: &Type, to: &Type) -> bool {
        match (from, to) {
            (Type::Varbinary, Type::Uuid) => true,
            _ if from.is_text() && to.is_text() => true,
            _ if from.is_nested() && std::mem::discriminant(from) == std::mem::discriminant(to) => {
                let (from, to) = (from.children(), to.children());
                from.len() == to.len() && from.into_iter().zip(to).all(|(from, to)| self.can_store(from, to))
            }
            _ => common_supertype(from, to, self.context.zone).is_some(),
        }
    }
}

/// For each of the table's columns, the position of the value that fills it, among `width` values for the `named` columns.
pub(super) fn sources(named: &[Ident], layout: &Layout, width: usize, span: Span) -> Result<Vec<Option<usize>>> {
    check_unique(named.iter(), "column")?;
    let known = || layout.columns.iter().map(|column| column.name.as_str());
    if let Some(name) = named.iter().find(|name| !known().contains(name.name.as_str())) {
        // No hint, which could name a column that is hidden from the user.
        let message = format!("the table has no column '{name}'");
        return Err(SqlError::new(ErrorCode::ColumnNotFound, name.span, message));
    }
    if let Some(name) = named.iter().find(|name| known().filter(|known| *known == name.name).count() > 1) {
        return Err(invalid(name.span, format!("the column '{name}' is ambiguous")));
    }
    let wanted = if named.is_empty() { layout.columns.len() } else { named.len() };
    if wanted != width {
        return Err(invalid(span, format!("{wanted} columns are to be filled, but the query has {width}")));
    }
    let source = |(position, column): (usize, &str)| match named {
        [] => Some(position),
        named => named.iter().position(|name| name.name == column),
    };
    Ok(known().enumerate().map(source).collect())
}
