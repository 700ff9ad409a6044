//! What a name in an expression can mean: a lambda's parameter, or a column of this query or of one around it.

use std::sync::Arc;

use datafusion::common::Column;
use datafusion::logical_expr::{Expr, LogicalPlan};
use holdfast_functions::{Type, Typed};
use holdfast_protocol::ErrorCode;
use itertools::Itertools;

use super::grouping::Groups;
use super::{Result, invalid};
use crate::suggest::did_you_mean;
use crate::syntax::SqlError;
use crate::syntax::ast::{Ident, Name};

/// A plan, and what SQL calls its columns. Two fields may be one column, and a column need not have a field.
#[derive(Clone)]
pub struct Relation {
    pub plan: LogicalPlan,
    pub fields: Vec<Field>,
}

#[derive(Clone, Debug)]
pub struct Field {
    /// `None` for a computed column without an alias.
    pub name: Option<Ident>,
    /// `column1` and so on, for a column of `VALUES`. It counts only while there is no `name`.
    pub implicit_name: Option<String>,
    /// The alias of its relation, or the catalog, schema and name of its table.
    pub table: Arc<[String]>,
    pub column: Column,
    pub ty: Type,
    /// One side's key of a join with `USING`. Only its table's name still reaches it.
    pub hidden: bool,
    /// The user may not read it.
    pub denied: bool,
    /// Whether it is a table's `"$path"`. `*`, `NATURAL JOIN` and lists of aliases pass over it.
    pub is_metadata: bool,
}

impl Field {
    pub fn new(name: Option<Ident>, column: Column, ty: Type) -> Self {
        Self {
            name,
            implicit_name: None,
            table: Arc::default(),
            column,
            ty,
            hidden: false,
            denied: false,
            is_metadata: false,
        }
    }

    /// Fails if it is denied.
    pub fn named_by(&self, name: &Ident) -> Result<&Self> {
        let refusal =
            || SqlError::new(ErrorCode::PermissionDenied, name.span, format!("you may not read the column '{name}'"));
        (!self.denied).then_some(self).ok_or_else(refusal)
    }

    pub fn value(&self) -> Typed {
        Typed { expr: Expr::Column(self.column.clone()), ty: self.ty.clone() }
    }

    pub fn is_named(&self, name: &Ident) -> bool {
        self.name.as_ref() == Some(name)
    }

    fn is_implicitly_named(&self, name: &Ident) -> bool {
        self.name.is_none() && self.implicit_name.as_ref() == Some(&name.name)
    }

    /// What to call a column that is computed from this one, for the readers of `EXPLAIN`.
    pub fn label(&self) -> &str {
        self.name.as_ref().map_or("expr", |name| &name.name)
    }

    pub fn is_in(&self, table: &[Ident]) -> bool {
        table.len() <= self.table.len() && table.iter().rev().zip(self.table.iter().rev()).all(|(a, b)| a.name == *b)
    }
}

#[derive(Clone, Copy)]
pub enum Names<'a> {
    Columns(&'a [Field]),
    /// The columns of `FROM`, as they are seen after `GROUP BY`.
    Grouped(&'a [Field], &'a Groups<'a>),
    /// The result of a `SELECT`, as `ORDER BY` and `QUALIFY` see it.
    Outputs(&'a [Field]),
    Parameters(&'a [Ident], &'a [Typed]),
}

/// Layers of names, of which the first that knows a name decides.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    names: Names<'a>,
    next: Option<&'a Scope<'a>>,
    /// Whether the next layer belongs to an enclosing query.
    ends_query: bool,
    /// Whether a subquery reaches these columns only with their table's name.
    needs_qualifier: bool,
}

/// A name, split into a column and the fields of rows inside it.
pub struct Reference<'a, 'n> {
    pub target: Target<'a>,
    pub path: &'n [Ident],
    pub is_outer: bool,
}

pub enum Target<'a> {
    Column(&'a Field, Option<&'a Groups<'a>>),
    Parameter(&'a Typed),
}

type NameTest = fn(&Field, &Ident) -> bool;

impl<'a> Scope<'a> {
    pub const EMPTY: Scope<'static> =
        Scope { names: Names::Columns(&[]), next: None, ends_query: true, needs_qualifier: false };

    /// The scope of a row filter or a mask. A bare name in its subqueries never means one of `fields`. Otherwise
    /// `region IN (SELECT region FROM allowed)` would be true for every row once `allowed` had lost that column.
    pub fn of_rule(fields: &'a [Field]) -> Self {
        Self { needs_qualifier: true, ..Scope::EMPTY.nested(Names::Columns(fields)) }
    }

    /// The scope of a query inside this one.
    pub fn nested(&'a self, names: Names<'a>) -> Self {
        Self { names, next: Some(self), ends_query: true, needs_qualifier: false }
    }

    /// More names of the same query, which go before these.
    pub fn with(&'a self, names: Names<'a>) -> Self {
        Self { names, next: Some(self), ends_query: false, needs_qualifier: false }
    }

    /// Each layer, and whether it belongs to an enclosing query.
    fn layers(&self) -> impl Iterator<Item = (Scope<'a>, bool)> + use<'a> {
        std::iter::successors(Some((*self, false)), |(scope, is_outer)| {
            Some((*scope.next?, *is_outer || scope.ends_query))
        })
    }

    /// The groups of this query, if they have been formed, and the scope of their rows.
    pub fn groups(&self) -> Option<(&'a Groups<'a>, Scope<'a>)> {
        self.layers().take_while(|(_, is_outer)| !is_outer).find_map(|(scope, _)| match scope.names {
            Names::Grouped(fields, groups) => Some((groups, Scope { names: Names::Columns(fields), ..scope })),
            _ => None,
        })
    }

    /// The scope in which the query's own clauses are written, without its outputs and any lambda's parameters.
    pub fn of_clauses(&self) -> Self {
        self.layers().map(|(scope, _)| scope).find(|scope| scope.ends_query).unwrap_or(*self)
    }

    pub fn is_in_lambda(&self) -> bool {
        matches!(self.names, Names::Parameters(..))
    }

    /// The columns of the nearest relation of this name, for `name.*`.
    pub fn columns_of(&self, table: &[Ident]) -> Vec<&'a Field> {
        let columns = self.layers().map(|(scope, _)| scope.fields().iter().filter(|it| it.is_in(table)).collect_vec());
        columns.into_iter().find(|columns| !columns.is_empty()).unwrap_or_default()
    }

    /// The reference that means `field`, which must be one of this scope's.
    pub fn refer_to(&self, field: &'a Field) -> Reference<'a, 'static> {
        let owns = |scope: &Scope| scope.fields().as_ptr_range().contains(&std::ptr::from_ref(field));
        let (scope, is_outer) = self.layers().find(|(scope, _)| owns(scope)).unwrap_or((*self, false));
        Reference { target: scope.target(field), path: &[], is_outer }
    }

    fn fields(&self) -> &'a [Field] {
        match self.names {
            Names::Columns(fields) | Names::Grouped(fields, _) | Names::Outputs(fields) => fields,
            Names::Parameters(..) => &[],
        }
    }

    fn target(&self, field: &'a Field) -> Target<'a> {
        Target::Column(field, if let Names::Grouped(_, groups) = self.names { Some(groups) } else { None })
    }

    pub fn resolve<'n>(&self, name: &'n Name) -> Result<Reference<'a, 'n>> {
        self.lookup(name)?.ok_or_else(|| self.not_found(name))
    }

    /// Trino has no implicit names, so they come after all that it would find, even in an enclosing query.
    pub fn lookup<'n>(&self, name: &'n Name) -> Result<Option<Reference<'a, 'n>>> {
        match self.lookup_by(name, Field::is_named)? {
            None => self.lookup_by(name, Field::is_implicitly_named),
            found => Ok(found),
        }
    }

    /// In `a.b`, `a` is a table if any scope has such a column, and only otherwise a row.
    fn lookup_by<'n>(&self, name: &'n Name, is_named: NameTest) -> Result<Option<Reference<'a, 'n>>> {
        for length in (1..=name.0.len()).rev() {
            let (column, path) = name.0.split_at(length);
            for (scope, is_outer) in self.layers() {
                if scope.needs_qualifier && is_outer && length == 1 {
                    continue;
                }
                if let Names::Parameters(names, values) = scope.names
                    && let Some(index) = names.iter().position(|parameter| *parameter == name.0[0])
                {
                    return Ok(Some(Reference {
                        target: Target::Parameter(&values[index]),
                        path: &name.0[1..],
                        is_outer,
                    }));
                }
                if let Some(field) = scope.find(column, is_named)? {
                    return Ok(Some(Reference { target: scope.target(field), path, is_outer }));
                }
                // A nearer row hides a table of its name that is further out.
                if length > 1 && scope.fields().iter().any(|field| is_named(field, &column[0]) && is_row(field)) {
                    break;
                }
            }
        }
        Ok(None)
    }

    fn find(&self, name: &[Ident], is_named: NameTest) -> Result<Option<&'a Field>> {
        let Some((column, table)) = name.split_last() else { return Ok(None) };
        let is_reached = |field: &Field| if table.is_empty() { !field.hidden } else { field.is_in(table) };
        let found = self.fields().iter().filter(|field| is_named(field, column) && is_reached(field)).collect_vec();
        match found[..] {
            [] => return Ok(None),
            [field] => return field.named_by(column).map(Some),
            _ => {}
        }
        if matches!(self.names, Names::Outputs(_)) && found.iter().map(|field| &field.column).all_equal() {
            return Ok(Some(found[0]));
        }
        let choices = found.iter().filter_map(|field| field.table.last()).unique().collect_vec();
        let advice = match choices[..] {
            [first, second, ..] => format!("; write {first}.{column} or {second}.{column}"),
            _ => String::new(),
        };
        Err(invalid(name[0].span, format!("column '{}' is ambiguous{advice}", name.iter().format("."))))
    }

    fn not_found(&self, name: &Name) -> SqlError {
        let fields = self.layers().flat_map(|(scope, _)| scope.fields()).filter(|it| !it.denied).collect_vec();
        let namesake = fields.iter().find(|field| field.is_named(name.last()));
        let advice = match namesake {
            Some(field) => {
                let table = field.table.last().map(|table| format!("{table}.")).unwrap_or_default();
                format!("; did you mean '{table}{}'?", name.last())
            }
            None => did_you_mean(&name.last().name, fields.iter().filter_map(|it| Some(&*it.name.as_ref()?.name))),
        };
        SqlError::new(ErrorCode::ColumnNotFound, name.span(), format!("column '{name}' does not exist{advice}"))
    }
}

fn is_row(field: &Field) -> bool {
    matches!(field.ty, Type::Row(_))
}
