//! SQL text to an optimized logical plan.
//!
//! This crate decides what a query means: which statements are allowed, the dialect, which functions exist, when
//! arithmetic fails, and in which order tables are joined. It knows nothing of stages, tasks or workers.

mod analyze;
mod classify;
mod diagnose;
mod dialect;
mod exact;
mod limits;
mod metadata;
mod names;
mod optimize;
mod parse;
mod repair;
mod rewrite;
mod scope;
mod session;
pub mod syntax;
mod tables;
mod types;

pub use analyze::{Analyzed, analyze};
pub use classify::{causes, classify};
pub use optimize::estimate_rows;
pub use parse::Mode;
pub use session::{CATALOG, SCHEMA, session};
pub use tables::{MemoryTables, Tables};
pub use types::{columns, type_name};
