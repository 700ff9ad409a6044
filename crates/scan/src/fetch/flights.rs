//! The columns that are on their way or in use, so that scans which need the same bytes at the same time fetch them once.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use holdfast_tables::error::Result;
use parking_lot::Mutex;

use super::Requester;
use crate::parquet::chunks::{Chunks, Key};

/// A flight arrives whole, mostly on the account of its most urgent subscriber. So a small query stays out of a large one's
/// flight that is more than this many times what it wants of it.
const MOST_TIMES_WANTED: u64 = 2;

type Table = Mutex<HashMap<Key, (Weak<Flight>, usize)>>;

#[derive(Debug, Default)]
pub struct Flights(Arc<Table>);

/// One fetch of several columns. It goes on for as long as any scan is subscribed to it, whichever scan began it.
struct Flight {
    table: Arc<Table>,
    keys: Vec<Key>,
    bytes: u64,
    requester: Requester,
    columns: Shared<BoxFuture<'static, Result<Arc<[Chunks]>>>>,
}

/// On one column of a flight.
#[derive(Clone)]
pub struct Subscription(Arc<Flight>, usize);

impl Flights {
    /// One for each key. `fetch` is given those that nobody is fetching yet, and must not do any work until polled.
    pub fn subscribe(
        &self,
        requester: Requester,
        keys: &[Key],
        bytes_of: impl Fn(&Key) -> u64,
        fetch: impl FnOnce(Vec<Key>, Requester) -> BoxFuture<'static, Result<Vec<Chunks>>>,
    ) -> Vec<Subscription> {
        let ticket = requester.ticket();
        let mut table = self.0.lock();
        let find = |key| table.get(key).and_then(|(flight, place)| Some(Subscription(flight.upgrade()?, *place)));
        // It outlives the lock: dropping the last subscription to a flight takes the lock too.
        let found: Vec<_> = keys.iter().map(find).collect();
        let will_do = |Subscription(flight, _): &&Subscription| match flight.columns.peek() {
            Some(outcome) => outcome.is_ok(),
            None => {
                let wanted: u64 = keys.iter().filter(|key| flight.keys.contains(key)).map(&bytes_of).sum();
                flight.bytes <= wanted * MOST_TIMES_WANTED || !flight.requester.gives_way_to(&ticket)
            }
        };
        let joined: Vec<_> = found.iter().map(|subscription| subscription.as_ref().filter(will_do).cloned()).collect();
        let new: Vec<Key> = keys.iter().zip(&joined).filter(|(_, it)| it.is_none()).map(|(key, _)| *key).collect();
        let flight = (!new.is_empty()).then(|| {
            let columns = fetch(new.clone(), requester.clone()).map(|fetched| fetched.map(Arc::from)).boxed().shared();
            let bytes = new.iter().map(&bytes_of).sum();
            let flight = Arc::new(Flight { table: self.0.clone(), keys: new, bytes, requester, columns });
            table.extend(flight.keys.iter().zip(0..).map(|(key, place)| (*key, (Arc::downgrade(&flight), place))));
            flight
        });
        drop(table);
        joined
            .iter()
            .flatten()
            .filter(|it| it.0.columns.peek().is_none())
            .for_each(|it| it.0.requester.share_with(&ticket));
        let mut started = (0..).map_while(|place| Some(Subscription(flight.clone()?, place)));
        joined.into_iter().filter_map(|subscription| subscription.or_else(|| started.next())).collect()
    }
}

impl Subscription {
    pub async fn chunks(&self) -> Result<Chunks> {
        Ok(self.0.columns.clone().await?[self.1].clone())
    }
}

impl PartialEq for Subscription {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) && self.1 == other.1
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
        let fetcher = Arc::new(Fetcher::new(footers, Default::default(), Default::default()));
        let subscription = |fields: &[usize]| {
            let keys: Vec<Key> = fields.iter().map(|&field| (1, 0, field)).collect();
            flights.subscribe(
                Requester::new(fetcher.clone(), Default::default()),
                &keys,
                |_| 1,
                |keys, _| {
                    fetched.lock().extend(keys.iter().map(|key| key.2));
                    let column = |key: &Key| match key.2 {
                        9 => Err(internal("the store is down")),
                        field => Ok(Chunks::cut(vec![0; field].into(), &[(4, field)]).unwrap()),
                    };
                    std::future::ready(keys.iter().map(column).collect()).boxed()
                },
            )
        };
        let (first, second) = (subscription(&[1, 2]), subscription(&[3, 2, 4]));
        drop(first);
        for (subscription, bytes) in second.iter().zip([3, 2, 4]) {
            assert_eq!(subscription.chunks().await.unwrap().bytes(), bytes);
        }
        drop(second);
        let failed = subscription(&[9]);
        assert!(failed[0].chunks().await.is_err());
        drop((subscription(&[2, 9]), failed));
        assert_eq!(*fetched.lock(), [1, 2, 3, 4, 9, 2, 9]);
        assert!(flights.0.lock().is_empty());
    }
}
