//! SQL text to a syntax tree. The grammar is Trino's, with the extensions that `docs/sql.md` lists.
//!
//! The parser reads no text more than twice, so its time is linear. It recurses as deep as `limits` allows, which is
//! more than an ordinary thread's stack holds: call it on a planning thread.

pub mod ast;
pub mod column_uses;
mod error;
mod lexer;
mod limits;
mod parameters;
mod parser;
#[cfg(test)]
mod tests;
mod walk;

pub use error::SqlError;
pub use lexer::{first_token, first_tokens};
pub use parameters::{bind_parameters, count_parameters};
pub use parser::{is_plain_name, parse, parse_expression, parse_stored, with_portable_casts};
pub use walk::{Node, calls, joins_using, names, tables};

type Result<T> = std::result::Result<T, SqlError>;
