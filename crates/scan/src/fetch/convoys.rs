//! Attempts that were started together to read the same bytes do not reach them together: one must first build a join,
//! and another waits for a core. So what one of them has fetched is kept for the others.
//!
//! This is no cache. Bytes are kept only while attempts that will read them are running, in the memory for prefetching.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use holdfast_interrupt::shielded;
use holdfast_store::gate::{Gate, Permit};
use parking_lot::Mutex;

use super::flights::Subscription;

/// By the scan key of their tasks.
#[derive(Debug, Default)]
pub struct Convoys(Mutex<HashMap<u64, Weak<Convoy>>>);

pub struct Convoy {
    memory: Arc<Gate>,
    kept: Mutex<Vec<(Subscription, Permit)>>,
}

/// One attempt's part in a convoy, which ends with its last member.
pub struct Member(Arc<Convoy>);

impl Convoys {
    pub fn join(&self, scan_key: u64, memory: &Arc<Gate>) -> Member {
        shielded(|| {
            let mut convoys = self.0.lock();
            convoys.retain(|_, convoy| convoy.strong_count() > 0);
            Member(convoys.get(&scan_key).and_then(Weak::upgrade).unwrap_or_else(|| {
                let convoy = Arc::new(Convoy { memory: memory.clone(), kept: Mutex::default() });
                convoys.insert(scan_key, Arc::downgrade(&convoy));
                convoy
            }))
        })
    }
}

impl Member {
    /// For a column that has arrived. One still on its way would keep its room in the window with nobody to fetch it.
    pub fn keep(&self, column: &Subscription, bytes: u64) {
        let Self(convoy) = self;
        shielded(|| {
            let mut kept = convoy.kept.lock();
            if Arc::strong_count(convoy) > 1 && !kept.iter().any(|(other, _)| other == column) {
                kept.extend(convoy.memory.acquire_spare(bytes).map(|room| (column.clone(), room)));
            }
        });
    }
}
