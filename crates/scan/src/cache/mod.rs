//! Where a column is looked for before the store: in memory, on disk, and on a peer's disk.

pub mod disk;
pub mod memory;
pub mod peer;
pub mod stash;
pub mod warm_up;
