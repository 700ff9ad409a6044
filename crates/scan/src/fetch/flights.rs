//! The columns that are on their way or in use, so that scans which need the same bytes at the same time fetch them once.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use holdfast_tables::error::Result;
use parking_lot::Mutex;

use super::Source;
use crate::parquet::chunks::{Chunks, Key};

type Table = Mutex<HashMap<Key, (Weak<Flight>, usize)>>;

#[derive(Debug, Default)]
pub struct Flights(Arc<Table>);

/// One fetch of several columns. It goes on for as long as any scan has a claim on it, whichever scan began it.
struct Flight {
    table: Arc<Table>,
    keys: Vec<Key>,
    source: Source,
    columns: Shared<BoxFuture<'static, Result<Arc<[Chunks]>>>>,
}

/// On one column of a flight.
#[derive(Clone)]
pub struct Claim(Arc<Flight>, usize);

impl Flights {
    /// A claim for each key. `fetch` is given those that nobody is fetching yet, and must not do any work until polled.
    pub fn claim(
        &self,
        source: Source,
        keys: &[Key],
        fetch: impl FnOnce(Vec<Key>, Source) -> BoxFuture<'static, Result<Vec<Chunks>>>,
    ) -> Vec<Claim> {
        let ticket = source.sponsor.borrow().clone();
        let mut table = self.0.lock();
        let find = |key| table.get(key).and_then(|(flight, place)| Some(Claim(flight.upgrade()?, *place)));
        // It outlives the lock: dropping the last claim on a flight takes the lock too.
        let found: Vec<_> = keys.iter().map(find).collect();
        let is_sound = |claim: &&Claim| !matches!(claim.0.columns.peek(), Some(Err(_)));
        let joined: Vec<_> = found.iter().map(|claim| claim.as_ref().filter(is_sound).cloned()).collect();
        let new: Vec<Key> = keys.iter().zip(&joined).filter(|(_, it)| it.is_none()).map(|(key, _)| *key).collect();
        let flight = (!new.is_empty()).then(|| {
            let columns = fetch(new.clone(), source.clone()).map(|fetched| fetched.map(Arc::from)).boxed().shared();
            let flight = Arc::new(Flight { table: self.0.clone(), keys: new, source, columns });
            table.extend(flight.keys.iter().zip(0..).map(|(key, place)| (*key, (Arc::downgrade(&flight), place))));
            flight
        });
        drop(table);
        joined.iter().flatten().for_each(|claim| claim.0.source.share_with(&ticket));
        let mut started = (0..).map_while(|place| Some(Claim(flight.clone()?, place)));
        joined.into_iter().filter_map(|claim| claim.or_else(|| started.next())).collect()
    }
}

impl Claim {
    pub async fn chunks(&self) -> Result<Chunks> {
        Ok(self.0.columns.clone().await?[self.1].clone())
    }
}

impl Drop for Flight {
    fn drop(&mut self) {
        let mut table = self.table.lock();
        for key in &self.keys {
            if table.get(key).is_some_and(|(flight, _)| flight.strong_count() == 0) {
                table.remove(key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use holdfast_tables::error::internal;
    use holdfast_tables::footer::Footers;
    use holdfast_tables::storage::Storage;

    use super::*;
    use crate::fetch::Fetcher;

    #[tokio::test]
    async fn a_column_is_fetched_again_only_once_nobody_has_it_or_its_fetch_has_failed() {
        let (flights, fetched) = (Flights::default(), Mutex::new(Vec::new()));
        let footers = Footers::new(Storage::new(Default::default()), 0);
        let fetcher = Arc::new(Fetcher::new(footers, Default::default()));
        let claim = |fields: &[usize]| {
            let keys: Vec<Key> = fields.iter().map(|&field| (1, 0, field)).collect();
            flights.claim(Source::new(fetcher.clone(), Default::default()), &keys, |keys, _| {
                fetched.lock().extend(keys.iter().map(|key| key.2));
                let column = |key: &Key| match key.2 {
                    9 => Err(internal("the store is down")),
                    field => Ok(Chunks::cut(vec![0; field].into(), &[(4, field)]).unwrap()),
                };
                std::future::ready(keys.iter().map(column).collect()).boxed()
            })
        };
        let (first, second) = (claim(&[1, 2]), claim(&[3, 2, 4]));
        drop(first);
        for (claim, bytes) in second.iter().zip([3, 2, 4]) {
            assert_eq!(claim.chunks().await.unwrap().bytes(), bytes);
        }
        drop(second);
        let failed = claim(&[9]);
        assert!(failed[0].chunks().await.is_err());
        drop((claim(&[2, 9]), failed));
        assert_eq!(*fetched.lock(), [1, 2, 3, 4, 9, 2, 9]);
        assert!(flights.0.lock().is_empty());
    }
}
