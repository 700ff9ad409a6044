//! The memory that some scopes share.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

/// What would be held if an allocation were granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Demand {
    /// By the scope that asks.
    pub own_bytes: usize,
    /// By all the scopes of its budget.
    pub all_bytes: usize,
    /// The allocation itself, which is in both.
    pub asked_bytes: usize,
}

pub struct Budget {
    pub(crate) held_bytes: AtomicUsize,
    pub(crate) allows: Box<dyn Fn(Demand) -> bool + Send + Sync>,
}

impl Budget {
    /// `allows` is asked about once for each MiB, from inside the allocator. It may allocate, but must neither panic nor
    /// take a lock that a scope may hold.
    pub fn new(allows: impl Fn(Demand) -> bool + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { held_bytes: AtomicUsize::new(0), allows: Box::new(allows) })
    }

    /// A scope never fails within `floor_bytes` for what others hold.
    pub fn fixed(floor_bytes: usize, each_bytes: usize, all_bytes: usize) -> Arc<Self> {
        Self::new(move |demand| {
            demand.own_bytes <= floor_bytes || (demand.own_bytes <= each_bytes && demand.all_bytes <= all_bytes)
        })
    }
}
