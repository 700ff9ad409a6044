//! The statements that change a catalog.

use holdfast_connector::{Alteration, IfExists, Kind, Property};

use super::{Ident, Name, ProcedureArgument, TypeName};

/// The query that it has, if any, is kept beside it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Write {
    /// Of a schema, a table or a view. For an `UNLOAD`, its only part is the place.
    pub name: Name,
    pub action: WriteAction,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum WriteAction {
    CreateSchema {
        if_not_exists: bool,
    },
    DropSchema {
        if_exists: bool,
        cascades: bool,
    },
    CreateTable(CreateTable),
    Insert {
        columns: Vec<Ident>,
    },
    Execute(Execution),
    ChangeRows(RowChanges),
    Truncate,
    /// `ALTER TABLE` or `COMMENT ON`. A comment on a column has no `kind`, as that may be a table's or a view's.
    Alter {
        kind: Option<Kind>,
        if_exists: bool,
        alteration: Alteration<TypeName>,
    },
    /// `sql` is the text of its query.
    CreateView {
        if_exists: IfExists,
        comment: Option<String>,
        runs_as_invoker: bool,
        sql: String,
    },
    Drop {
        kind: Kind,
        if_exists: bool,
    },
    Rename {
        kind: Kind,
        if_exists: bool,
        to: Name,
    },
    /// With the properties of its `WITH`.
    Unload(Vec<(Ident, Option<Property>)>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CreateTable {
    pub if_exists: IfExists,
    pub columns: NewColumns,
    pub comment: Option<String>,
    /// A value of `None` stands for `DEFAULT`.
    pub properties: Vec<(Ident, Option<Property>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum NewColumns {
    Declared(Vec<DeclaredColumn>),
    /// The columns of the table after `LIKE`, which the query reads, among any that are declared.
    Like {
        before: Vec<DeclaredColumn>,
        after: Vec<DeclaredColumn>,
        with_properties: bool,
    },
    /// Without aliases they keep the query's names.
    OfQuery {
        aliases: Vec<Ident>,
        with_data: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DeclaredColumn {
    pub name: Ident,
    pub ty: TypeName,
    pub is_required: bool,
    pub comment: Option<String>,
}

/// A `DELETE`, an `UPDATE` or a `MERGE`.
///
/// Its query is `SELECT expressions FROM target [JOIN source ON condition] [WHERE condition]`, so whatever walks a query
/// finds all its tables and expressions. The clauses give those expressions by their positions in that `SELECT`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RowChanges {
    /// The statement's first word, in capitals.
    pub verb: &'static str,
    /// The first that holds for a row applies to it. Only a `MERGE` has several.
    pub clauses: Vec<Clause>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Clause {
    pub action: RowAction,
    pub condition: Option<usize>,
    /// Empty for an `INSERT` that fills every column.
    pub columns: Vec<Ident>,
    pub values: Vec<usize>,
}

/// An insert is for a row of the source that matches none of the target. The others are for a pair that matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RowAction {
    Insert,
    Update,
    Delete,
}

/// A procedure that is run on a table. The query of `optimize` is `SELECT true FROM table [WHERE condition]`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Execution {
    pub procedure: Ident,
    pub arguments: Vec<ProcedureArgument>,
    /// Whether it was written as a `CALL`, and not as `ALTER TABLE ... EXECUTE`.
    pub is_call: bool,
}

impl Execution {
    pub fn reads_rows(&self) -> bool {
        self.procedure.name == "optimize"
    }
}

impl RowChanges {
    pub fn has(&self, action: RowAction) -> bool {
        self.clauses.iter().any(|clause| clause.action == action)
    }
}
