//! The lists of shuffle locations that this worker passes on to other readers, so that the owner sends each to only a few.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use holdfast_protocol::{QueryId, RelayedList, ShuffleLocations};
use tokio::sync::watch;
use tokio::time::timeout;

/// For each query. The owner names only the last few of each stage.
const MOST_KEPT: usize = 64;

/// The lists that this worker has lately been given.
#[derive(Default)]
pub struct Lists(watch::Sender<HashMap<QueryId, VecDeque<Arc<Kept>>>>);

struct Kept {
    locations: Arc<ShuffleLocations>,
    /// Most workers are asked for nothing.
    encoded: OnceLock<Bytes>,
}

impl Lists {
    pub fn keep(&self, query: &QueryId, locations: Arc<ShuffleLocations>) {
        self.0.send_modify(|queries| {
            let kept = queries.entry(query.clone()).or_default();
            kept.truncate(MOST_KEPT - 1);
            kept.push_front(Arc::new(Kept { locations, encoded: OnceLock::new() }));
        });
    }

    pub(super) fn remove(&self, query: &QueryId) {
        self.0.send_if_modified(|queries| queries.remove(query).is_some());
    }

    /// Waits for the list, which may be on its way here still. Returns no bytes if it does not come.
    pub(crate) async fn serve(&self, query: &QueryId, wanted: &RelayedList) -> Bytes {
        let (mut found, mut changes) = (None, self.0.subscribe());
        let is_there = |queries: &HashMap<_, VecDeque<Arc<Kept>>>| {
            found = queries.get(query).and_then(|kept| kept.iter().find(|it| wanted.names(&it.locations))).cloned();
            found.is_some()
        };
        drop(timeout(wanted.patience(), changes.wait_for(is_there)).await);
        found
            .map(|kept| kept.encoded.get_or_init(|| kept.locations.pack().unwrap_or_default()).clone())
            .unwrap_or_default()
    }
}
