//! SQL text to a syntax tree. The grammar is Trino's, with the extensions that `docs/sql.md` lists.

pub mod ast;
mod error;

pub use error::SqlError;
