//! The hash join: a table that is built once, and an operator that streams the other side past it.

mod codes;
mod exec;
mod probe;
mod ranks;
mod slots;
mod table;

pub use exec::ProbeExec;
pub use table::Table;
