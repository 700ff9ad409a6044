//! The SQL/JSON path language, which `json_value`, `json_query` and `json_exists` take.

mod evaluate;
mod parse;
mod predicate;

pub use parse::ParseError;

use super::number::{Arithmetic, Number};
use crate::ops::Comparison;

#[derive(Debug)]
pub struct Path {
    /// Whether arrays are unwrapped and scalars wrapped as needed, and whatever is missing is passed over.
    is_lax: bool,
    root: Node,
}

/// Gives a sequence of items.
#[derive(Debug)]
enum Node {
    /// `$`
    Document,
    /// `$name`, by its position in the `PASSING` clause.
    Parameter(usize),
    /// `@`
    Current,
    Last,
    Null,
    Boolean(bool),
    Number(Number),
    Text(String),
    Arithmetic(Box<Node>, Arithmetic, Box<Node>),
    Steps(Box<Node>, Vec<Step>),
}

/// Turns each item of a sequence into any number of items.
#[derive(Debug)]
enum Step {
    Member(String),
    AllMembers,
    Descendants(String),
    /// Positions, each perhaps with the end of a range.
    Elements(Vec<(Node, Option<Node>)>),
    AllElements,
    Filter(Predicate),
    Type,
    Size,
    KeyValue,
    Double,
    /// A sign, `abs()`, `ceiling()` or `floor()`.
    Numeric(fn(Number) -> Option<Number>),
}

#[derive(Debug)]
enum Predicate {
    Compare(Node, Comparison, Node),
    StartsWith(Node, Node),
    Exists(Node),
    IsUnknown(Box<Predicate>),
    Not(Box<Predicate>),
    All(Vec<Predicate>),
    Any(Vec<Predicate>),
}
