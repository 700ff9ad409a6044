//! The hash join: a table that is built once, and an operator that streams the other side past it.

mod codes;
mod exec;
mod keys;
mod probe;
mod ranks;
mod slots;
mod table;
mod unmatched;

pub use exec::ProbeExec;
pub use keys::is_key_type;
pub use table::Table;
