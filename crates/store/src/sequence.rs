//! The store's copy of the ledger's sequence number.
//!
//! The number is in the name of an empty object, `cluster/sequences/<number>.<cluster id>.<random>`. So no name is
//! written twice, which Google Cloud Storage would throttle, and a late write cannot set the number back.

use futures::{StreamExt, stream};
use holdfast_protocol::keys::SEQUENCES;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload, Result};

use crate::Hedging;

/// Several numbers stay, so that a listing which overlaps a write and a deletion still finds a recent one.
const KEPT: usize = 4;

/// The sequence numbers that one listing has found, highest first.
pub struct SequenceNumbers(Vec<Entry>);

struct Entry {
    number: u64,
    cluster: String,
    key: Path,
}

impl Entry {
    fn parse(key: Path) -> Option<Self> {
        let [number, cluster, _] = Vec::from_iter(key.filename()?.split('.'))[..] else { return None };
        Some(Self { number: number.parse().ok()?, cluster: cluster.into(), key })
    }
}

impl SequenceNumbers {
    pub async fn list(store: &dyn ObjectStore) -> Result<Self> {
        let objects = store.list_with_delimiter(Some(&SEQUENCES.into())).await?.objects;
        let mut entries = Vec::from_iter(objects.into_iter().filter_map(|object| Entry::parse(object.location)));
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.number));
        Ok(Self(entries))
    }

    /// Records that the ledger of the cluster with this id has reached `number`.
    pub async fn put(store: &dyn ObjectStore, cluster: &str, number: u64) -> Result<()> {
        let key = format!("{SEQUENCES}/{number}.{cluster}.{:08x}", rand::random::<u32>());
        Hedging::Writes.scope(store.put(&key.into(), PutPayload::new())).await.map(drop)
    }

    /// The highest number under any cluster id, or 0.
    pub fn highest(&self) -> u64 {
        self.0.first().map_or(0, |entry| entry.number)
    }

    /// The highest number that this cluster has written, or 0. What a copy of the cluster writes does not count.
    pub fn highest_of(&self, cluster: &str) -> u64 {
        self.0.iter().find(|entry| entry.cluster == cluster).map_or(0, |entry| entry.number)
    }

    /// Deletes the superseded numbers, once there are enough for a batch. A later call deletes what this one fails to.
    pub async fn prune(self, store: &dyn ObjectStore) {
        if self.0.len() >= 4 * KEPT {
            let superseded = stream::iter(self.0).skip(KEPT).map(|entry| Ok(entry.key));
            store.delete_stream(superseded.boxed()).count().await;
        }
    }
}

#[tokio::test]
async fn numbers_are_ordered_by_value_and_only_superseded_ones_are_pruned() {
    let store = object_store::memory::InMemory::new();
    let stranger = Path::from(format!("{SEQUENCES}/notes.txt"));
    store.put(&stranger, "".into()).await.unwrap();
    for number in (90..=110).rev() {
        SequenceNumbers::put(&store, if number == 110 { "copy" } else { "ours" }, number).await.unwrap();
    }
    SequenceNumbers::list(&store).await.unwrap().prune(&store).await;

    let left = SequenceNumbers::list(&store).await.unwrap();
    assert_eq!((left.0.len(), left.highest(), left.highest_of("ours"), left.highest_of("other")), (KEPT, 110, 109, 0));
    store.head(&stranger).await.unwrap();
}
