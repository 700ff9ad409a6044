//! What a coordinator knows of each worker's health. There is one record for each worker, and all queries share it.
//!
//! ```text
//! measurements, failures, late reports --> a concern --> examinations --> fewer tasks, or none
//!             (`record`, `speeds`)                      (`round`, `verdict`, `slowness`, `monitor`)
//! ```
//!
//! What a worker's work shows is never held against it: a skewed task, a slow peer or an outage look the same. It only
//! guides predictions, and gives cause for an examination, in which the worker and others run the same probes.

mod monitor;
mod record;
mod round;
mod slowness;
mod speeds;
mod verdict;

pub(super) use self::monitor::Monitor;
pub(super) use self::record::{Concern, Health};
pub use self::speeds::Speed;
pub(super) use self::speeds::{Gauges, Medians};
