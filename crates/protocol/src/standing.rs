//! Where a query stands among those that compete for cores and for the store.

use serde::{Deserialize, Serialize};

use crate::Class;

/// Each lane has a guaranteed share. A query runs in the lane of its class until it turns out to be long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Lane {
    Dashboard,
    #[default]
    Adhoc,
    Long,
}

impl Lane {
    pub const ALL: [Self; 3] = [Self::Dashboard, Self::Adhoc, Self::Long];

    pub fn name(self) -> &'static str {
        ["dashboard", "adhoc", "long"][self as usize]
    }
}

impl From<Class> for Lane {
    fn from(class: Class) -> Self {
        match class {
            Class::Dashboard => Self::Dashboard,
            Class::Adhoc => Self::Adhoc,
        }
    }
}

/// What the owner knew of a query when it launched an attempt. From there the worker goes by what the attempt uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub lane: Lane,
    /// The work by which the query is ranked. See [`work_us`].
    pub work_us: u64,
    /// How many tasks of the stage run at once. Each is taken to need what this attempt does.
    pub width: u32,
    /// The CPU time after which the attempt has proved its query long.
    pub long_after_us: u64,
}

/// Work is counted in microseconds of one core. Bytes to or from the store count at about a gigabit a second, which
/// is what a cloud machine has for each core.
pub const fn work_us(cpu_us: u64, store_bytes: u64) -> u64 {
    cpu_us.saturating_add(store_bytes / 100)
}
