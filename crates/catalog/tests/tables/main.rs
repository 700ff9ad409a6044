//! Tables on disk, from their name to their rows, with specs and splits sent through the wire format.

mod filter_order;
mod fixture;
mod folders;
mod positions;
mod scans;
mod snapshots;
