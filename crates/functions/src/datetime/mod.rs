//! Dates, times, timestamps and intervals, with Trino's answers.
//!
//! Kernels read every type as a [`Moment`], an instant with a zone, so one body serves all overloads of a function.

mod arithmetic;
pub(crate) mod calendar;
mod cast;
mod column;
mod extension;
mod extract;
mod field;
mod format;
mod interval;
mod literal;
mod local;
mod moment;
mod operators;
mod parse;
pub(crate) mod pattern;
mod preimage;
pub(crate) mod render;
mod unit;
mod zoned;

pub use cast::{can_cast, cast, cast_type, display, is_temporal, try_read};
pub use column::key;
pub use interval::{interval, mixed_interval};
pub use literal::{is_standard_literal, literal};
pub use moment::Moment;
pub(crate) use preimage::{preimage, rising_argument};
pub use unit::Unit;

use crate::Registry;

const TIMES: [&str; 2] = ["time(p)", "time(p) with time zone"];
const TIMESTAMPS: [&str; 2] = ["timestamp(p)", "timestamp(p) with time zone"];

pub fn register(registry: &mut Registry) {
    arithmetic::register(registry);
    extract::register(registry);
    format::register(registry);
    literal::register(registry);
    operators::register(registry);
    zoned::register(registry);
    extension::register(registry);
}
