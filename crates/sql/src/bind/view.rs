//! A view's query, in the place where the view is named.

use std::sync::Arc;

use holdfast_connector::{View, padded_numbers_of};
use holdfast_functions::types::can_coerce;
use holdfast_functions::{Context, RowField, Type, cast};
use holdfast_protocol::QueryError;
use itertools::{Itertools, izip};

use super::join_words::in_only_reading;
use super::relation::names_path;
use super::scope::{Field, Relation, Scope};
use super::{Binder, PinnedTable, PinnedTables, Result, invalid};
use crate::plan::{behind_barrier, build};
use crate::syntax::SqlError;
use crate::syntax::ast::{Ident, Query, Span};

/// A view that has been parsed, with the tables that it names.
pub struct Expansion {
    pub view: View,
    pub query: Box<Query>,
    /// The query's, with this view's `view_schema`.
    pub context: Context,
    pub tables: PinnedTables,
}

impl PinnedTable {
    /// Whether the rules hide any of its own columns, rows or values.
    pub fn is_restricted(&self) -> bool {
        !self.denied.is_empty() || self.policy.is_some() || self.hides_files
    }

    /// Whether it has a policy, or is a view of something that the query's user may not see. With hidden columns, that
    /// goes for its text.
    pub fn is_barrier(&self) -> bool {
        self.policy.is_some()
            || self.expansion.as_ref().is_some_and(|it| self.hides_text || it.tables.values().any(|it| it.is_hidden))
    }
}

impl<'a> Binder<'a> {
    /// It sees nothing of the query around it, not even its CTEs.
    pub(super) fn expand(&mut self, named: &PinnedTable, expansion: &'a Expansion, span: Span) -> Result<Relation> {
        let outer = (self.context, self.tables, self.names_path, std::mem::take(&mut self.ctes));
        let outer_functions = std::mem::take(&mut self.functions);
        (self.context, self.tables) = (&expansion.context, &expansion.tables);
        self.names_path = names_path(&expansion.query);
        let (name, declared) = (named.path.join("."), &expansion.view.columns);
        let is_barrier = named.is_barrier();
        let unusable = |why: &str| invalid(span, format!("the view {name} is {why}"));
        let mut bind = |drops_zeros| {
            in_only_reading(&expansion.query, |query| {
                (self.drops_zeros, self.ctes) = (drops_zeros, Vec::new());
                let rows = self.query(query, &Scope::EMPTY).map_err(|error| {
                    let error = QueryError::new(error.code, error.message);
                    let error = if is_barrier { error.concealed() } else { error };
                    SqlError::new(error.code, span, format!("in the view {name}: {}", error.message))
                })?;
                let stale = || unusable("stale: its query now gives other columns; create it again");
                Ok((shown_types(&rows.fields, declared).ok_or_else(stale)?, rows))
            })
        };
        // A folder's `zip` is a number until a partition has a leading zero, and was one even then until 0.3. A view that
        // was made for the number keeps it.
        let has_zeros = || expansion.tables.values().any(|table| !padded_numbers_of(&*table.provider).is_empty());
        let bound = bind(false).or_else(|error| if has_zeros() { bind(true).or(Err(error)) } else { Err(error) });
        self.drops_zeros = false;
        (self.context, self.tables, self.names_path, self.ctes) = outer;
        self.functions = outer_functions;

        let ambiguous = "ambiguous: SEMI or ANTI may be a join or an alias; create it again with LEFT or AS before it";
        let (types, rows) = bound?.ok_or_else(|| unusable(ambiguous))?;
        let values = izip!(&rows.fields, declared, &types)
            .map(|(field, (name, _), ty)| cast::cast(field.value(), ty, self.context).map(|it| (name.as_str(), it)));
        let values = values.try_collect()?;
        let mut relation = self.define(rows.plan, Vec::new(), values)?;
        if is_barrier {
            let is_sealed = named.is_sealed || expansion.tables.values().any(|it| it.is_hidden && it.is_sealed);
            relation.plan = behind_barrier(relation.plan, is_sealed, &mut self.ids)?;
        }
        for (field, (name, _)) in relation.fields.iter_mut().zip(declared) {
            (field.name, field.table) = (Some(Ident::new(name, span)), Arc::clone(&named.path));
        }
        Ok(relation)
    }

    /// The rows of `table`, with numbers for the partitions that are text only for their leading zeros.
    pub(super) fn without_zeros(
        &mut self,
        Relation { plan, mut fields }: Relation,
        table: &PinnedTable,
    ) -> Result<Relation> {
        let mut numbers = Vec::new();
        for (name, data_type) in padded_numbers_of(&*table.provider) {
            let is_named = |field: &&mut Field| field.name.as_ref().is_some_and(|it| it.name == name.to_lowercase());
            let Some((field, ty)) = fields.iter_mut().find(is_named).zip(Type::from_arrow(&data_type)) else {
                continue;
            };
            let number = cast::cast(field.value(), &ty, self.context)?;
            (field.column, field.ty) = (self.ids.fresh("number"), ty);
            numbers.push((field.column.clone(), number.expr));
        }
        Ok(Relation { plan: build::extend(plan, numbers)?, fields })
    }
}

/// `None` if the query's columns are no longer the declared ones.
fn shown_types(fields: &[Field], declared: &[(String, Type)]) -> Option<Vec<Type>> {
    let shown = |(field, (name, ty)): (&Field, &(String, Type))| {
        shown_type(&field.ty, ty).filter(|_| field.name.as_ref().is_none_or(|own| own.name == name.to_lowercase()))
    };
    (fields.len() == declared.len()).then(|| fields.iter().zip(declared).map(shown).collect())?
}

/// The declared type, but for what Iceberg's types cannot say and a cast would lose: a zone, digits beyond the sixth, and
/// that padding does not count. `None` if the query's values would have to change in any other way.
fn shown_type(own: &Type, declared: &Type) -> Option<Type> {
    Some(match (own, declared) {
        (Type::TimestampTz { precision, zone }, Type::TimestampTz { precision: least, .. }) => {
            Type::TimestampTz { precision: *precision.max(least), zone: *zone }
        }
        (Type::Timestamp(precision), Type::Timestamp(least)) => Type::Timestamp(*precision.max(least)),
        (Type::Time(precision), Type::Time(least)) => Type::Time(*precision.max(least)),
        (Type::Char(_), Type::Varchar(_)) => own.clone(),
        // The view is from when a table's UUIDs were read as bytes.
        (Type::Uuid, Type::Varbinary) => Type::Varbinary,
        (Type::Array(own), Type::Array(declared)) => Type::array(shown_type(own, declared)?),
        (Type::Map(own_key, own_value), Type::Map(key, value)) => {
            Type::map(shown_type(own_key, key)?, shown_type(own_value, value)?)
        }
        (Type::Row(own), Type::Row(declared)) if own.len() == declared.len() => {
            let field = |(own, declared): (&RowField, &RowField)| {
                let names = own.name.as_ref().zip(declared.name.as_ref());
                let ty = shown_type(&own.ty, &declared.ty)?;
                let is_same = names.is_none_or(|(own, declared)| own.to_lowercase() == declared.to_lowercase());
                is_same.then(|| RowField { name: declared.name.clone(), ty })
            };
            Type::Row(own.iter().zip(declared).map(field).collect::<Option<_>>()?)
        }
        _ => can_coerce(own, declared).then(|| declared.clone())?,
    })
}
