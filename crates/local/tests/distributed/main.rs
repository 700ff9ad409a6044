//! Queries spread over many tasks must answer as single-node DataFusion does.

mod bloom_filters;
mod colocated;
mod distinct_limit;
mod handles;
mod harness;
mod queries;
mod range_partitioned;
mod repeatability;
mod reuse;
mod shapes;
mod spilling;
mod split_sources;
mod traps;
mod windows;
