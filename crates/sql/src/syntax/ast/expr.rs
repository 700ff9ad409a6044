//! Expressions.

use super::{Ident, JsonCall, Name, Query, SortItem, Span, TypeName};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Expr {
    pub kind: ExprKind,
    pub span: Span,
}

/// `NOT IN`, `NOT BETWEEN`, `NOT LIKE`, `IS NOT NULL` and `IS NOT DISTINCT FROM` are a [`ExprKind::Not`] of the
/// positive form.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ExprKind {
    Literal(Literal),
    /// The nth `?` of the text, from 0. `EXECUTE` replaces them while it parses, so only `DESCRIBE` leaves any.
    Parameter(usize),
    /// `a` or `a.b.c`: a column, perhaps after its table's name, perhaps followed by fields. Or a lambda's parameter.
    Name(Name),
    /// A field of something that is not a name, such as `f(x).a` or `x[1].a`.
    Field(Box<Expr>, Ident),
    Subscript(Box<Expr>, Box<Expr>),
    /// Two or more operands, so that a long chain is not a deep tree.
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Not(Box<Expr>),
    /// A minus before a number is part of the literal instead.
    Negate(Box<Expr>),
    /// A plus before a value, which must be a number.
    Positive(Box<Expr>),
    Binary(BinaryOp, Box<Expr>, Box<Expr>),
    Compare(CompareOp, Box<Expr>, Box<Expr>),
    IsNull(Box<Expr>),
    /// Also stands for the extensions `IS [NOT] TRUE` and `IS [NOT] FALSE`.
    IsDistinctFrom(Box<Expr>, Box<Expr>),
    Between {
        value: Box<Expr>,
        low: Box<Expr>,
        high: Box<Expr>,
    },
    InList(Box<Expr>, Vec<Expr>),
    Like {
        kind: LikeKind,
        value: Box<Expr>,
        pattern: Box<Expr>,
        escape: Option<Box<Expr>>,
    },
    /// `value op ANY | SOME | ALL (query)`. `value IN (query)` is `= ANY`.
    Quantified {
        value: Box<Expr>,
        op: CompareOp,
        all: bool,
        query: Box<Query>,
    },
    Exists(Box<Query>),
    Subquery(Box<Query>),
    Case {
        operand: Option<Box<Expr>>,
        whens: Vec<(Expr, Expr)>,
        otherwise: Option<Box<Expr>>,
    },
    /// `CAST`, `::`, or `TRY_CAST` if `or_null`.
    Cast {
        value: Box<Expr>,
        to: TypeName,
        or_null: bool,
    },
    Array(Vec<Expr>),
    Row(Vec<Expr>),
    Lambda(Vec<Ident>, Box<Expr>),
    /// `GROUPING(a, b)`.
    Grouping(Vec<Expr>),
    Call(Box<Call>),
    Json(Box<JsonCall>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Literal {
    Null,
    Boolean(bool),
    /// In whichever radix it was written.
    Integer(i64),
    /// Digits with a point, perhaps after a minus, without underscores: `1.50`, `-.5`, `3.`.
    Decimal(String),
    /// With an exponent; `f64::from_str` reads it.
    Double(String),
    String(String),
    Binary(Vec<u8>),
    /// `DATE '2024-01-31'`, `DECIMAL '1.5'`, `TIMESTAMP '...'`, `JSON '...'`: the text may decide the precision.
    Typed(TypeName, String),
    /// `INTERVAL -'1-6' YEAR TO MONTH`. Without `from`, the text names its units, as in the extension
    /// `INTERVAL '2 weeks'`.
    Interval {
        negative: bool,
        text: String,
        from: Option<IntervalField>,
        to: Option<IntervalField>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum IntervalField {
    Year,
    Month,
    Day,
    Hour,
    Minute,
    Second,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BinaryOp {
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulus,
    Concat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CompareOp {
    Eq,
    NotEq,
    Lt,
    LtEq,
    Gt,
    GtEq,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LikeKind {
    Like,
    /// An extension: whatever the capitals.
    ILike,
}

/// A call of a scalar, aggregate or window function, or of `if`, `coalesce`, `nullif` or `try`.
///
/// These are calls too:
///
/// | text | call |
/// |---|---|
/// | `SUBSTRING(s FROM a FOR b)` | `substring(s, a, b)` |
/// | `POSITION(a IN s)` | `strpos(s, a)` |
/// | `TRIM(BOTH \| LEADING \| TRAILING c FROM s)` | `trim \| ltrim \| rtrim(s, c)` |
/// | `NORMALIZE(s, NFC)` | `normalize(s, 'NFC')` |
/// | `EXTRACT(DOW FROM t)` | `$extract_dow(t)` |
/// | `t AT TIME ZONE z` | `$at_time_zone(t, z)` |
/// | `CURRENT_DATE`, `CURRENT_USER`, `CURRENT_CATALOG`, `CURRENT_SCHEMA`, `CURRENT_PATH` | `current_date()` and so on |
/// | `CURRENT_TIME`, `CURRENT_TIMESTAMP`, `LOCALTIME`, `LOCALTIMESTAMP` | `localtime()`, or `localtime(p)` |
/// | `LISTAGG(v, sep ON OVERFLOW ...) WITHIN GROUP (ORDER BY k)` | `listagg(v, sep, fails, filler, counts ORDER BY k)` |
/// | `count(*)` | `count()` |
/// | `a & b`, `a \| b`, `a << b`, `a >> b` | `bitwise_and`, `bitwise_or`, `$shift_left`, `$shift_right` |
/// | `s ~ p` | `regexp_like(s, p)` |
/// | `percentile_cont(f) WITHIN GROUP (ORDER BY v)` | `percentile_cont(v, f)`, or `(v, 1 - f)` if descending |
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    /// `name.name` is what the registry knows it by.
    pub name: Ident,
    pub args: Vec<Expr>,
    pub distinct: bool,
    pub order_by: Vec<SortItem>,
    pub filter: Option<Expr>,
    /// `Some(true)` for `IGNORE NULLS`, `Some(false)` for `RESPECT NULLS`.
    pub ignore_nulls: Option<bool>,
    /// `OVER w` is a window with nothing but a `base`.
    pub over: Option<Window>,
}

impl Call {
    pub fn new(name: Ident, args: Vec<Expr>) -> Call {
        Call { name, args, distinct: false, order_by: Vec::new(), filter: None, ignore_nulls: None, over: None }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Window {
    /// A window of the `WINDOW` clause, to which this one adds.
    pub base: Option<Ident>,
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<SortItem>,
    pub frame: Option<Frame>,
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Frame {
    pub units: FrameUnits,
    pub start: FrameBound,
    /// `CurrentRow` if the text has no `BETWEEN`.
    pub end: FrameBound,
    pub exclusion: FrameExclusion,
    pub span: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FrameUnits {
    Rows,
    Range,
    Groups,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FrameExclusion {
    NoOthers,
    CurrentRow,
    Group,
    Ties,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum FrameBound {
    UnboundedPreceding,
    Preceding(Box<Expr>),
    CurrentRow,
    Following(Box<Expr>),
    UnboundedFollowing,
}

impl Expr {
    /// The expressions directly inside this one, in the order of the text, but not those inside a subquery.
    pub fn children(&self) -> Vec<&Expr> {
        use ExprKind::*;
        match &self.kind {
            Literal(_) | Parameter(_) | Name(_) | Exists(_) | Subquery(_) => Vec::new(),
            Field(value, _) | Not(value) | Negate(value) | Positive(value) | IsNull(value) | Lambda(_, value) => {
                vec![value]
            }
            Quantified { value, .. } | Cast { value, .. } => vec![value],
            Subscript(left, right) | Binary(_, left, right) | Compare(_, left, right) | IsDistinctFrom(left, right) => {
                vec![left, right]
            }
            And(items) | Or(items) | Array(items) | Row(items) | Grouping(items) => items.iter().collect(),
            Between { value, low, high } => vec![value, low, high],
            InList(value, items) => std::iter::once(&**value).chain(items).collect(),
            Like { value, pattern, escape, .. } => [&**value, pattern].into_iter().chain(escape.as_deref()).collect(),
            Case { operand, whens, otherwise } => {
                let whens = whens.iter().flat_map(|(when, then)| [when, then]);
                operand.as_deref().into_iter().chain(whens).chain(otherwise.as_deref()).collect()
            }
            Call(call) => {
                let keys = call.order_by.iter().map(|item| &item.expr);
                let window = call.over.iter().flat_map(Window::exprs);
                call.args.iter().chain(keys).chain(&call.filter).chain(window).collect()
            }
            Json(call) => call.exprs(),
        }
    }

    /// The query directly inside this expression, if it has one.
    pub fn subquery(&self) -> Option<&Query> {
        match &self.kind {
            ExprKind::Exists(query) | ExprKind::Subquery(query) | ExprKind::Quantified { query, .. } => Some(query),
            _ => None,
        }
    }
}

impl Window {
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        let bounds = self.frame.iter().flat_map(|frame| [&frame.start, &frame.end]);
        let offsets = bounds.filter_map(|bound| match bound {
            FrameBound::Preceding(offset) | FrameBound::Following(offset) => Some(&**offset),
            _ => None,
        });
        self.partition_by.iter().chain(self.order_by.iter().map(|item| &item.expr)).chain(offsets)
    }
}
