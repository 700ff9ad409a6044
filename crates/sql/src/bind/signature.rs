//! What a driver asks of a prepared statement: the types of its parameters, and the table of each of its columns.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use datafusion::common::Column;
use holdfast_functions::{Context, Type};

use super::scope::Field;
use super::{Binder, Bound, PinnedTables, Result};
use crate::syntax::ast::{Expr, ExprKind, Ident, Query};

#[derive(Default)]
pub struct Signature {
    /// By their numbers. It lacks those whose place in the statement suggests no type.
    pub parameters: HashMap<usize, Type>,
    /// For each column of the result.
    sources: Vec<Source>,
    /// The type of each expression so far, by its start and end in the text.
    types: HashMap<(u32, u32), Type>,
    tables: HashMap<Column, Arc<[String]>>,
    /// Each with its start in the text.
    aliases: HashSet<(Ident, u32)>,
}

#[derive(Clone, Default)]
pub struct Source {
    /// The catalog, schema and name of a table or view. They are empty for a column that is computed.
    pub table: [String; 3],
    pub is_aliased: bool,
}

pub fn bind_with_signature(query: &Query, tables: &PinnedTables, context: &Context) -> Result<Bound> {
    let mut binder = Binder { signature: Some(Box::default()), ..Binder::new(tables, context) };
    let result = binder.outermost_query(query, true)?;
    if let Some(signature) = &mut binder.signature {
        signature.sources = result.fields.iter().map(|field| signature.trace(field)).collect();
    }
    binder.into_bound(result)
}

impl Signature {
    pub fn source_of(&self, column: usize) -> Source {
        self.sources[column].clone()
    }

    /// A view is noted after the tables within it, and so takes their place.
    pub(super) fn note_table(&mut self, path: &Arc<[String]>, fields: &[Field]) {
        self.tables.extend(fields.iter().map(|field| (field.column.clone(), path.clone())));
    }

    pub(super) fn note_aliases<'a>(&mut self, aliases: impl Iterator<Item = &'a Ident>) {
        self.aliases.extend(aliases.map(|alias| (alias.clone(), alias.span.start)));
    }

    /// Called after its operands. A parameter among them has the type of the operand that it is compared or combined with.
    pub(super) fn note_expr(&mut self, expr: &Expr, ty: &Type, clause: &str) {
        use ExprKind::{And, Between, Binary, Compare, InList, IsDistinctFrom, Like, Not, Or, Parameter};
        self.types.insert((expr.span.start, expr.span.end), ty.clone());
        let operands = if let Parameter(_) = expr.kind { vec![expr] } else { expr.children() };
        let mut types = operands.iter().filter_map(|it| self.types.get(&(it.span.start, it.span.end)));
        let suggested = match expr.kind {
            Parameter(_) if matches!(clause, "LIMIT" | "OFFSET") => Some(Type::Bigint),
            And(_) | Or(_) | Not(_) => Some(Type::Boolean),
            Like { .. } => Some(Type::VARCHAR),
            Binary(..) | Compare(..) | IsDistinctFrom(..) | Between { .. } | InList(..) => {
                types.find(|ty| **ty != Type::Unknown).cloned()
            }
            _ => None,
        };
        for operand in operands {
            if let (Parameter(number), Some(ty)) = (&operand.kind, &suggested) {
                self.parameters.insert(*number, ty.clone());
            }
        }
    }

    fn trace(&self, field: &Field) -> Source {
        let table = self.tables.get(&field.column).and_then(|path| path.to_vec().try_into().ok());
        let is_alias = |name: &Ident| self.aliases.contains(&(name.clone(), name.span.start));
        Source { table: table.unwrap_or_default(), is_aliased: field.name.as_ref().is_some_and(is_alias) }
    }
}
