//! A view's query, in the place where the view is named.

use std::sync::Arc;

use holdfast_catalog::View;
use holdfast_functions::{Context, Type, cast};
use itertools::Itertools;

use super::scope::{Field, Relation, Scope};
use super::{Binder, PinnedTable, PinnedTables, Result, invalid};
use crate::syntax::SqlError;
use crate::syntax::ast::{Ident, Query, Span};

/// A view that has been parsed, with the tables that it names.
pub struct Expansion {
    pub view: View,
    pub query: Box<Query>,
    /// The query's, but for the catalog and the schema.
    pub context: Context,
    pub tables: PinnedTables,
}

impl<'a> Binder<'a> {
    /// It sees nothing of the query around it, not even its CTEs.
    pub(super) fn expand(&mut self, named: &PinnedTable, expansion: &'a Expansion, span: Span) -> Result<Relation> {
        let outer = (self.context, self.tables, std::mem::take(&mut self.ctes));
        (self.context, self.tables) = (&expansion.context, &expansion.tables);
        let rows = self.query(&expansion.query, &Scope::EMPTY);
        (self.context, self.tables, self.ctes) = outer;

        let (name, declared) = (named.path.join("."), &expansion.view.columns);
        let rows = rows.map_err(|it| SqlError::new(it.code, span, format!("in the view {name}: {}", it.message)))?;
        let fits = |(field, (name, ty)): (&Field, &(String, Type))| {
            field.name.as_ref().is_none_or(|own| own.name == *name) && self.can_store(&field.ty, ty)
        };
        if rows.fields.len() != declared.len() || !rows.fields.iter().zip(declared).all(fits) {
            return Err(invalid(
                span,
                format!("the view {name} is stale: its query now gives other columns; create it again"),
            ));
        }
        let values = rows.fields.iter().zip(declared);
        let values =
            values.map(|(field, (name, ty))| cast::cast(field.value(), ty, self.context).map(|it| (name.as_str(), it)));
        let values = values.try_collect()?;
        let mut relation = self.define(rows.plan, Vec::new(), values)?;
        for (field, (name, _)) in relation.fields.iter_mut().zip(declared) {
            (field.name, field.table) = (Some(Ident::new(name, span)), Arc::clone(&named.path));
        }
        Ok(relation)
    }
}
