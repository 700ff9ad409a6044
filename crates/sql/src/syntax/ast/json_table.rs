//! `JSON_TABLE`: a row for each item of a path, whose columns are paths into that item.

use super::{Expr, Ident, JsonBehavior, JsonPath, JsonReturning, JsonWrapper};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct JsonTable {
    pub path: JsonPath,
    pub columns: Vec<JsonColumn>,
    pub plan: JsonPlan,
    pub fails_on_error: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum JsonColumn {
    Ordinality(Ident),
    Value(Box<JsonValueColumn>),
    Nested { path: String, name: Option<Ident>, columns: Vec<JsonColumn> },
}

/// As `json_query` if it has a format, and otherwise as `json_value`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct JsonValueColumn {
    pub name: Ident,
    pub returning: JsonReturning,
    pub path: Option<String>,
    pub wrapper: JsonWrapper,
    pub omit_quotes: Option<bool>,
    pub on_empty: JsonBehavior,
    /// `None` leaves it to the table.
    pub on_error: Option<JsonBehavior>,
}

/// How the rows of nested paths are joined with their parent's, and with each other.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum JsonPlan {
    Default { outer: bool, union: bool },
    Specific(JsonJoins),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum JsonJoins {
    Path(Ident, Option<JsonChildren>),
    Siblings { union: bool, parts: Vec<JsonJoins> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct JsonChildren {
    pub outer: bool,
    pub children: Box<JsonJoins>,
}

impl JsonTable {
    /// Each column that is not a nested path, in the order of the text.
    pub fn leaves(&self) -> Vec<&JsonColumn> {
        fn visit<'a>(columns: &'a [JsonColumn], leaves: &mut Vec<&'a JsonColumn>) {
            for column in columns {
                match column {
                    JsonColumn::Nested { columns, .. } => visit(columns, leaves),
                    leaf => leaves.push(leaf),
                }
            }
        }
        let mut leaves = Vec::new();
        visit(&self.columns, &mut leaves);
        leaves
    }

    pub fn exprs(&self) -> Vec<&Expr> {
        let behaviors = self.leaves().into_iter().flat_map(|column| match column {
            JsonColumn::Value(column) => [Some(&column.on_empty), column.on_error.as_ref()],
            _ => [None, None],
        });
        self.path.exprs().chain(behaviors.flatten().filter_map(JsonBehavior::value)).collect()
    }
}

impl JsonColumn {
    pub fn name(&self) -> Option<&Ident> {
        match self {
            Self::Ordinality(name) => Some(name),
            Self::Value(column) => Some(&column.name),
            Self::Nested { name, .. } => name.as_ref(),
        }
    }
}
