//! The requests to a home, its answers, and how a lookup is divided among the homes of its shards.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use holdfast_protocol::{Home, codec};
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Cache, Coverage, Entry, Homes, Lookup, MOST_ENTRY_BYTES, Shard};

/// A task gets entries of at most this size in all. It holds them while it runs.
pub const MOST_FOUND_BYTES: usize = 32 << 20;
/// More would not fit in the body of a request.
const MOST_EXTENTS: usize = 200_000;

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Asks for the entries of these shards that serve the lookup.
    Find {
        lookup: Lookup,
        shards: Vec<u8>,
        most_bytes: usize,
    },
    /// Asks for the outlines of the entries that begin with one of the lookup's extents.
    Survey(Lookup),
    Keep(Vec<Arc<Entry>>),
}

impl Request {
    pub fn answer(self, cache: &Cache) -> Bytes {
        match self {
            Self::Find { lookup, shards, most_bytes } => codec::encode(&cache.find_in(&lookup, &shards, most_bytes)),
            Self::Survey(lookup) => codec::encode(&cache.outlines(&lookup)),
            Self::Keep(entries) => {
                entries.into_iter().for_each(|entry| cache.insert(entry));
                Bytes::new()
            }
        }
    }
}

/// Takes entries for as long as they fit in so many bytes.
pub fn within(most_bytes: usize, entries: impl IntoIterator<Item = Arc<Entry>>) -> Vec<Arc<Entry>> {
    let mut bytes = 0;
    let fits = |entry: &Arc<Entry>| {
        bytes += entry.bytes();
        bytes <= most_bytes
    };
    entries.into_iter().take_while(fits).collect()
}

/// In each of these, `post` sends a request to a home, and returns its reply if that comes in time.
impl Homes {
    /// Returns the entries of these shards that may serve the lookup.
    pub(crate) async fn find<Reply: Future<Output = Option<Bytes>>>(
        &self,
        lookup: &Lookup,
        shards: Vec<u8>,
        post: impl Fn(Home, Bytes) -> Reply,
    ) -> Vec<Arc<Entry>> {
        let bytes_each = MOST_FOUND_BYTES / shards.len().max(1);
        let request = |shards: &[u8]| Request::Find {
            lookup: lookup.with_extents(lookup.extents.iter().copied().take(MOST_EXTENTS).collect()),
            shards: shards.into(),
            most_bytes: MOST_ENTRY_BYTES.max(bytes_each * shards.len()),
        };
        within(MOST_FOUND_BYTES, self.gather(lookup, shards, request, post).await)
    }

    /// Each home is sent only the extents of its shards, so the bytes do not grow with the number of homes.
    pub(crate) async fn survey<Reply: Future<Output = Option<Bytes>>>(
        &self,
        lookup: &Lookup,
        post: impl Fn(Home, Bytes) -> Reply,
    ) -> Vec<Coverage> {
        let by_shard = lookup.extents.iter().copied().into_group_map_by(|&extent| lookup.shards.of(extent));
        let request = |shards: &[u8]| {
            let extents = shards.iter().flat_map(|shard| &by_shard[shard]).copied();
            Request::Survey(lookup.with_extents(extents.take(MOST_EXTENTS).collect()))
        };
        lookup.cover(self.gather(lookup, by_shard.keys().copied().collect(), request, post).await)
    }

    /// Asks the first home of each shard, all at once, and then the second for those that have not answered.
    async fn gather<T: DeserializeOwned, Reply: Future<Output = Option<Bytes>>>(
        &self,
        lookup: &Lookup,
        mut shards: Vec<u8>,
        request: impl Fn(&[u8]) -> Request,
        post: impl Fn(Home, Bytes) -> Reply,
    ) -> Vec<T> {
        let (mut found, mut rank) = (Vec::new(), 0);
        while !shards.is_empty() {
            let home_of = |number| Some(((*self.of(Shard { key: lookup.key, number }).get(rank)?).clone(), number));
            let by_home = Vec::from_iter(shards.drain(..).filter_map(home_of).into_group_map());
            let posts =
                Vec::from_iter(by_home.iter().map(|(home, its)| post(home.clone(), codec::encode(&request(its)))));
            for (reply, (_, its)) in join_all(posts).await.into_iter().zip(by_home) {
                match reply.and_then(|reply| codec::decode::<Vec<T>>(&reply).ok()) {
                    Some(answer) => found.extend(answer),
                    None => shards.extend(its),
                }
            }
            rank += 1;
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::{Ready, ready};

    use futures::FutureExt;
    use holdfast_protocol::{NodeId, ReuseKey, Role};

    use super::*;
    use crate::{Contents, ExtentId, Shards};

    const FILES: u128 = 2400;
    const KEY: ReuseKey = ReuseKey([1; 32]);

    /// Workers that hold the entries of one scan. Each entry has three files.
    struct Fleet {
        homes: Homes,
        caches: Vec<Cache>,
        shards: Shards,
        requests: Cell<usize>,
        lost: Option<NodeId>,
    }

    fn extents(files: std::ops::Range<u128>) -> Vec<ExtentId> {
        files.map(|file| ExtentId::new((file << 64).to_le_bytes(), file.to_le_bytes())).collect()
    }

    impl Fleet {
        fn after_a_scan(workers: u64, rows: u64) -> Self {
            let homes = Homes::among((0..workers).map(|it| Home { id: NodeId::new(Role::Worker, it), url: "".into() }));
            let (caches, shards) = (Vec::from_iter((0..workers).map(|_| Cache::new(1 << 30))), Shards::for_rows(rows));
            for extents in extents(0..FILES).chunks(3) {
                let (shard, extents, blocks) = (shards.of(extents[0]), extents.into(), vec![(1, vec![0; 100].into())]);
                let contents = Contents {
                    key: KEY,
                    shard,
                    extents,
                    validity: vec![],
                    blocks,
                    scanned_bytes: 0,
                    work: 1,
                    idle_minutes: 10,
                };
                let entry = Arc::new(Entry::seal(contents));
                homes.of(entry.shard()).iter().for_each(|home| caches[home.id.number() as usize].insert(entry.clone()));
            }
            Self { homes, caches, shards, requests: Cell::new(0), lost: None }
        }

        fn post(&self, home: &Home, request: &[u8]) -> Ready<Option<Bytes>> {
            self.requests.set(self.requests.get() + 1);
            let reply = codec::decode::<Request>(request).unwrap().answer(&self.caches[home.id.number() as usize]);
            ready((Some(home.id) != self.lost).then_some(reply))
        }

        /// Returns how many of the files have an entry, on which the planner and a task must agree, and the task's requests.
        fn look_up(&self, files: std::ops::Range<u128>) -> (usize, usize) {
            let lookup = Lookup { key: KEY, shards: self.shards, thresholds: vec![], extents: extents(files), work: 0 };
            let post = |home, request: Bytes| self.post(&home, &request);
            let surveyed = self.homes.survey(&lookup, post).now_or_never().unwrap();
            self.requests.set(0);
            let found = self.homes.find(&lookup, lookup.shard_numbers(), post).now_or_never().unwrap();
            let (count, hits) = (found.len(), lookup.verify(found));
            assert_eq!(count, hits.len(), "an entry was fetched in vain");
            assert!(hits.iter().map(|hit| &hit.positions).eq(surveyed.iter().map(|it| &it.positions)));
            (hits.iter().map(|hit| hit.positions.len()).sum(), self.requests.get())
        }
    }

    #[test]
    fn a_small_scan_finds_its_entries_with_one_request() {
        assert_eq!(Fleet::after_a_scan(400, 100_000_000).look_up(0..FILES + 5), (FILES as usize, 1));
    }

    #[test]
    fn a_large_scans_entries_are_spread_and_all_found_though_a_home_is_lost() {
        let mut fleet = Fleet::after_a_scan(400, 2_500_000_000);
        let sizes = Vec::from_iter(fleet.caches.iter().map(Cache::bytes).filter(|&bytes| bytes > 0));
        assert!(sizes.len() > 60 && 20 * sizes.iter().max().unwrap() < sizes.iter().sum());
        assert!(matches!(fleet.look_up(30..36), (6, ..=6)));
        let (files, requests) = fleet.look_up(0..FILES);
        assert!(files == FILES as usize && requests <= 37);
        fleet.lost = Some(fleet.homes.of(Shard { key: KEY, number: 0 })[0].id);
        assert_eq!(fleet.look_up(0..FILES).0, FILES as usize);
    }

    #[test]
    fn a_small_fleet_is_asked_once_for_each_worker() {
        assert_eq!(Fleet::after_a_scan(3, 2_500_000_000).look_up(0..FILES), (FILES as usize, 3));
    }
}
