//! The notes of writes that the store has, without listing all of a day's in every sweep.
//!
//! A write that has ended has a verdict in the ledger, which names its note. So a listing is needed only for the notes that
//! another coordinator has collected, and for those of writes that were never accepted. Neither is urgent.

use std::collections::{HashMap, HashSet};

use futures::TryStreamExt;
use holdfast_protocol::{QueryId, keys};
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt, Result};
use parking_lot::Mutex;

use super::sweep_each;

/// On average. That is one request to a bucket.
const LISTED_PER_SWEEP: usize = 1000;

#[derive(Default)]
pub struct Notes(Mutex<Known>);

#[derive(Default)]
struct Known {
    notes: HashMap<Path, ObjectMeta>,
    sweeps_until_listing: usize,
}

impl Notes {
    /// Lists the notes, if that is due.
    pub async fn refresh(&self, store: &dyn ObjectStore) -> Result<()> {
        let sweeps_left = self.0.lock().sweeps_until_listing.checked_sub(1);
        if let Some(sweeps_left) = sweeps_left {
            self.0.lock().sweeps_until_listing = sweeps_left;
        } else {
            let listing = store.list(Some(&keys::WRITES.into())).map_ok(|note| (note.location.clone(), note));
            let notes: HashMap<_, _> = listing.try_collect().await?;
            *self.0.lock() = Known { sweeps_until_listing: notes.len() / LISTED_PER_SWEEP, notes };
        }
        Ok(())
    }

    /// The known notes, and that of each of these verdicts, if it has one.
    pub async fn find(
        &self,
        store: &dyn ObjectStore,
        verdicts: &HashSet<(QueryId, String)>,
    ) -> Result<Vec<ObjectMeta>> {
        let paths = verdicts.iter().map(|(query, token)| Path::from(keys::write(query, token)));
        let unknown = paths.filter(|path| !self.0.lock().notes.contains_key(path)).collect();
        sweep_each(unknown, |path| self.look_up(store, path)).await?;
        Ok(self.0.lock().notes.values().cloned().collect())
    }

    async fn look_up(&self, store: &dyn ObjectStore, path: Path) -> Result<()> {
        match store.head(&path).await {
            Err(Error::NotFound { .. }) => Ok(()),
            found => found.map(|note| drop(self.0.lock().notes.insert(path, note))),
        }
    }

    /// For a note that may have been deleted. If it has not, its verdict or the next listing brings it back.
    pub fn forget(&self, note: &ObjectMeta) {
        self.0.lock().notes.remove(&note.location);
    }
}

#[tokio::test]
async fn many_notes_are_listed_seldom_and_one_with_a_verdict_is_found_at_once() {
    let (store, notes) = (object_store::memory::InMemory::new(), Notes::default());
    let write = |number: usize| (format!("q{number}").parse::<QueryId>().unwrap(), "token".to_owned());
    let put = async |numbers: std::ops::Range<usize>| {
        for (query, token) in numbers.map(write) {
            store.put(&keys::write(&query, &token).into(), "".into()).await.unwrap();
        }
    };
    let verdicts = HashSet::from([write(2000), write(9999)]);
    let count = async || {
        notes.refresh(&store).await.unwrap();
        notes.find(&store, &verdicts).await.unwrap().len()
    };
    put(0..2000).await;
    assert_eq!(count().await, 2000);
    put(2000..2010).await;
    assert_eq!([count().await, count().await, count().await], [2001, 2001, 2010]);
}
