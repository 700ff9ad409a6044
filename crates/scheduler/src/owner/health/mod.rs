//! What a coordinator knows of each worker's health. All its queries share it.

mod speeds;

pub use self::speeds::Speed;
pub(super) use self::speeds::{Gauges, Medians};
