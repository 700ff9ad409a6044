//! Queries and relations.

use super::{Expr, Ident, Name, Span, TypeName, Window};

/// `TABLE t`, and the extension `FROM t`, are `SELECT * FROM t`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Query {
    pub functions: Vec<InlineFunction>,
    pub recursive: bool,
    pub ctes: Vec<Cte>,
    pub body: QueryBody,
    /// If the body is a `Select`, the keys may name the columns of its `FROM`.
    pub order_by: Vec<SortItem>,
    /// An integer literal, unless it is a parameter or, as an extension, another constant.
    pub offset: Option<Expr>,
    /// `LIMIT` or `FETCH FIRST`. `LIMIT ALL` is `None`.
    pub limit: Option<Expr>,
    pub with_ties: bool,
    /// Only an outermost query has them.
    pub join_words: Option<Box<JoinWords>>,
    pub span: Span,
}

/// `WITH FUNCTION name(parameters) RETURNS type RETURN body`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct InlineFunction {
    pub name: Ident,
    pub parameters: Vec<(Ident, TypeName)>,
    pub returns: TypeName,
    /// `RETURNS NULL ON NULL INPUT`.
    pub is_null_on_null: bool,
    pub body: Expr,
}

/// The aliases `semi` and `anti` that stand before `JOIN` without `AS`, and so may be kinds of join instead.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct JoinWords {
    /// In bytes from the start of the query, rising.
    pub offsets: Vec<usize>,
    pub first: Span,
    pub as_joins: Query,
    /// Whether Trino could not parse the query even with the aliases.
    pub has_extended_syntax: bool,
    /// Whether it has a spelling that Trino may lack, and that its tree does not show.
    pub has_doubtful_syntax: bool,
}

impl JoinWords {
    /// The query's text, with only one reading.
    pub fn spell_out(&self, sql: &mut String, are_joins: bool) {
        self.offsets.iter().rev().for_each(|offset| sql.insert_str(*offset, if are_joins { "LEFT " } else { "AS " }));
    }
}

impl Query {
    /// `SELECT * FROM table`.
    pub fn of_table(table: Name) -> Query {
        let span = table.span();
        let items = vec![SelectItem::Wildcard(Wildcard { span, ..Wildcard::default() })];
        let from = Some(Relation { kind: RelationKind::Table(TableRef { name: table, period: None }), span });
        Query::of(QueryBody::Select(Box::new(Select { items, from, span, ..Select::default() })), span)
    }

    pub fn of(body: QueryBody, span: Span) -> Query {
        let (functions, ctes, order_by, offset, limit) = Default::default();
        Query {
            functions,
            recursive: false,
            ctes,
            body,
            order_by,
            offset,
            limit,
            with_ties: false,
            join_words: None,
            span,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cte {
    pub alias: Alias,
    pub query: Query,
}

/// `AS name (column, ...)`
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Alias {
    pub name: Ident,
    pub columns: Vec<Ident>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum QueryBody {
    Select(Box<Select>),
    /// Each is a row: a value of a row type gives a column for each field, and any other gives one column.
    Values(Vec<Expr>),
    SetOperation(Box<SetOperation>),
    /// A query in parentheses.
    Nested(Box<Query>),
}

/// How the columns of a set operation's two sides are paired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Matching {
    ByPosition,
    /// The names that both sides have.
    Corresponding,
    /// The names that either side has. The side that lacks one gives NULL.
    ByName,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SetOperation {
    pub op: SetOp,
    pub all: bool,
    pub matching: Matching,
    pub left: QueryBody,
    pub right: QueryBody,
    /// The operator's.
    pub span: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SetOp {
    Union,
    Intersect,
    Except,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Select {
    pub distinct: bool,
    /// An extension. If there are any, `distinct` is false.
    pub distinct_on: Vec<Expr>,
    pub items: Vec<SelectItem>,
    /// A comma is a cross join that binds more loosely than `JOIN`.
    pub from: Option<Relation>,
    pub filter: Option<Expr>,
    pub group_by: Option<GroupBy>,
    pub having: Option<Expr>,
    pub windows: Vec<(Ident, Window)>,
    /// An extension.
    pub qualify: Option<Expr>,
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum SelectItem {
    Expr { expr: Expr, alias: Option<Ident> },
    Wildcard(Wildcard),
}

/// `*`, `t.*`, or `a_row.* AS (a, b)`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Wildcard {
    /// A table's name as an `ExprKind::Name`, or a value of a row type.
    pub of: Option<Expr>,
    pub aliases: Vec<Ident>,
    /// The extension `EXCLUDE (a, b)`, also spelt `EXCEPT`.
    pub exclude: Vec<Ident>,
    /// The extension `REPLACE (a + 1 AS a)`.
    pub replace: Vec<(Expr, Ident)>,
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct GroupBy {
    /// `GROUP BY DISTINCT`: repeated grouping sets count once.
    pub distinct: bool,
    pub elements: Vec<GroupingElement>,
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum GroupingElement {
    /// `a`, `(a, b)` or `()`.
    Keys(Vec<Expr>),
    Rollup(Vec<Vec<Expr>>),
    Cube(Vec<Vec<Expr>>),
    Sets(Vec<Vec<Expr>>),
    /// `AUTO`, or the extension `GROUP BY ALL`: every item of the `SELECT` that has no aggregate.
    Auto,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SortItem {
    pub expr: Expr,
    pub descending: bool,
    /// False unless the text says so, in both directions.
    pub nulls_first: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Relation {
    pub kind: RelationKind,
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TableRef {
    pub name: Name,
    pub period: Option<Box<Period>>,
}

/// `FOR VERSION AS OF` or `FOR TIMESTAMP AS OF`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Period {
    Version(Expr),
    Timestamp(Expr),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RelationKind {
    /// A table or a CTE.
    Table(TableRef),
    Subquery(Box<Query>),
    Lateral(Box<Query>),
    Unnest {
        values: Vec<Expr>,
        ordinality: bool,
    },
    /// `TABLE(sequence(start => 1, stop => 9))`, or the extension `generate_series(1, 9)`.
    Function {
        name: Ident,
        args: Vec<(Option<Ident>, Expr)>,
    },
    JsonTable(Box<super::JsonTable>),
    Join(Box<Join>),
    Aliased(Box<Relation>, Alias),
    Sampled {
        input: Box<Relation>,
        method: SampleMethod,
        percentage: Box<Expr>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SampleMethod {
    Bernoulli,
    System,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Join {
    pub kind: JoinKind,
    pub left: Relation,
    pub right: Relation,
    pub condition: JoinCondition,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum JoinKind {
    /// A cross join is an inner one without a condition.
    Inner,
    Left,
    Right,
    Full,
    // The rest are extensions.
    LeftSemi,
    LeftAnti,
    RightSemi,
    RightAnti,
    /// `ASOF JOIN ... MATCH_CONDITION (comparison)`.
    AsOf(Expr),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum JoinCondition {
    None,
    On(Expr),
    Using(Vec<Ident>),
    Natural,
}
