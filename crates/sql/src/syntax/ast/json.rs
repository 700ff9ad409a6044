//! The standard's JSON functions, whose clauses no ordinary call can express. Clauses that the text leaves out have
//! their defaults here.

use super::{Expr, Ident, Span, TypeName};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum JsonCall {
    Exists {
        path: JsonPath,
        on_error: JsonBehavior,
    },
    Value {
        path: JsonPath,
        returning: Option<TypeName>,
        on_empty: JsonBehavior,
        on_error: JsonBehavior,
    },
    Query {
        path: JsonPath,
        returning: Option<JsonReturning>,
        wrapper: JsonWrapper,
        /// `Some(true)` for `OMIT QUOTES`, `Some(false)` for `KEEP QUOTES`.
        omit_quotes: Option<bool>,
        on_empty: JsonBehavior,
        on_error: JsonBehavior,
    },
    Object {
        members: Vec<(Expr, JsonInput)>,
        absent_on_null: bool,
        unique_keys: bool,
        returning: Option<JsonReturning>,
    },
    Array {
        elements: Vec<JsonInput>,
        absent_on_null: bool,
        returning: Option<JsonReturning>,
    },
}

/// `input, 'path' PASSING value AS name, ...`
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct JsonPath {
    pub input: JsonInput,
    pub path: String,
    pub path_span: Span,
    /// What the `PLAN` of a `JSON_TABLE` calls it.
    pub name: Option<Ident>,
    pub passing: Vec<(Ident, JsonInput)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct JsonInput {
    pub value: Expr,
    pub format: Option<JsonFormat>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct JsonReturning {
    pub ty: TypeName,
    pub format: Option<JsonFormat>,
}

/// `FORMAT JSON`, alone or with an `ENCODING`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum JsonFormat {
    Json,
    Utf8,
    Utf16,
    Utf32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum JsonWrapper {
    Without,
    Conditional,
    Unconditional,
}

/// What to give `ON EMPTY` or `ON ERROR`. `UNKNOWN` is `Null`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum JsonBehavior {
    Error,
    Null,
    Boolean(bool),
    Default(Box<Expr>),
    EmptyArray,
    EmptyObject,
}

impl JsonCall {
    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            JsonCall::Exists { path, .. } | JsonCall::Query { path, .. } => path.exprs().collect(),
            JsonCall::Value { path, on_empty, on_error, .. } => {
                path.exprs().chain(on_empty.value()).chain(on_error.value()).collect()
            }
            JsonCall::Object { members, .. } => members.iter().flat_map(|(key, input)| [key, &input.value]).collect(),
            JsonCall::Array { elements, .. } => elements.iter().map(|input| &input.value).collect(),
        }
    }

    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            JsonCall::Exists { path, .. } | JsonCall::Query { path, .. } => path.exprs_mut().collect(),
            JsonCall::Value { path, on_empty, on_error, .. } => {
                path.exprs_mut().chain(on_empty.value_mut()).chain(on_error.value_mut()).collect()
            }
            JsonCall::Object { members, .. } => {
                members.iter_mut().flat_map(|(key, input)| [key, &mut input.value]).collect()
            }
            JsonCall::Array { elements, .. } => elements.iter_mut().map(|input| &mut input.value).collect(),
        }
    }
}

impl JsonBehavior {
    fn value_mut(&mut self) -> Option<&mut Expr> {
        if let Self::Default(value) = self { Some(value) } else { None }
    }

    pub(super) fn value(&self) -> Option<&Expr> {
        if let Self::Default(value) = self { Some(value) } else { None }
    }
}

impl JsonPath {
    fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let passed = self.passing.iter_mut().map(|(_, input)| input);
        std::iter::once(&mut self.input).chain(passed).map(|input| &mut input.value)
    }

    pub(super) fn exprs(&self) -> impl Iterator<Item = &Expr> {
        std::iter::once(&self.input).chain(self.passing.iter().map(|(_, input)| input)).map(|input| &input.value)
    }
}
