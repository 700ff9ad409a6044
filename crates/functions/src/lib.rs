//! SQL's types, operators and functions, as Trino defines them.
//!
//! The binder asks this crate what a call means, and gets a typed DataFusion expression. Workers need it to decode
//! and run that expression. It knows nothing of SQL's grammar, tables or plans.

pub mod aggregate;
pub mod cast;
mod classify;
mod clock;
mod codec;
pub mod datetime;
mod environment;
pub mod error;
pub mod escaped_text;
pub mod failure;
pub mod json;
pub mod kernel;
pub mod lambda;
mod locale;
mod math;
pub mod nested;
mod only_row;
pub mod ops;
pub mod partition;
pub mod registry;
mod same_type;
mod session;
mod sketch;
pub mod text;
mod typed;
pub mod types;
pub mod window;

pub use aggregate::is_repeatable_aggregate;
pub use classify::{causes, classify};
pub use clock::{Clock, Flag};
pub use codec::Codec;
pub use environment::DIALECT_VERSION;
pub use kernel::{Invocation, Kernel, ascending_argument};
pub use locale::Locale;
pub use only_row::only_row;
pub use registry::{Call, Registry, call, registry};
pub use session::{CATALOG, SCHEMA, session};
pub use typed::{Context, Typed};
pub use types::{RowField, Type, Zone};
pub use window::is_repeatable_window;

/// Every function there is.
fn register(registry: &mut Registry) {
    cast::register(registry);
    ops::register(registry);
    math::register(registry);
    aggregate::register(registry);
    window::register(registry);
    environment::register(registry);
    datetime::register(registry);
    text::register(registry);
    // After text, so that a call with NULL, such as `concat('a', NULL)`, is one of text.
    nested::register(registry);
    sketch::register(registry);
    lambda::register(registry);
    json::register(registry);
    only_row::register(registry);
    partition::register(registry);
}
