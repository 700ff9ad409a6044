//! Reuse of work between queries.

mod scope;

pub use scope::Reuse;
