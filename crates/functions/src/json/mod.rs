//! The type `json`, its functions and casts, and those of SQL/JSON.
//!
//! A `json` value is text. Everything here reads it with a cursor of our own, because Trino's answers depend on things
//! that libraries hide: how a number was written, members with one name, and how far a broken document is read.

mod cast;
pub mod constructors;
mod extract;
mod functions;
mod number;
mod path;
pub mod reader;
mod scalars;
pub mod search;
mod several_paths;
pub mod table;
mod text;
mod transport;
mod value;
mod writer;

pub use cast::{can_cast, cast, cast_from_text};
pub use several_paths::{MOST_PATHS, PathCall};
pub use transport::{Format, Input, Output};

use crate::Registry;

pub fn register(registry: &mut Registry) {
    registry.kernels(&[cast::CAST_TEXT, several_paths::KERNEL]);
    functions::register(registry);
    extract::register(registry);
    search::register(registry);
    constructors::register(registry);
    table::register(registry);
    transport::register(registry);
}
