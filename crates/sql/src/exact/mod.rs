//! The rules that put exact arithmetic into a plan.

mod check;
mod floats;

pub use check::CheckArithmetic;
pub use floats::{DivideDecimalsAsDoubles, PreferFloats};
pub use holdfast_functions::legacy::exact::*;
