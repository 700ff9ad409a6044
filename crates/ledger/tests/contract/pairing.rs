//! Which ledger may use which store.

use std::sync::Arc;

use futures::future::join_all;
use futures::{TryFutureExt, TryStreamExt};
use holdfast_ledger::kv::{self, Write};
use holdfast_ledger::{Ledger, LedgerError};
use holdfast_protocol::keys::{stamp, stamp_in};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::on_each_back_end;

async fn pair(url: &str, store: &Arc<InMemory>, address: &str) -> Result<(), LedgerError> {
    let ledger = Ledger::open(url, store.clone()).unwrap();
    let outcome = ledger.pair(address).await.map(drop);
    assert_eq!(ledger.live_queries().await.is_ok(), outcome.is_ok(), "it serves exactly if it is paired");
    outcome
}

#[tokio::test]
async fn of_two_stores_that_race_for_a_new_ledger_one_wins_for_all_its_nodes() {
    on_each_back_end(async |url| {
        let stores = ["a", "b"].map(|address| (Arc::new(InMemory::new()), address));
        let nodes = stores.iter().cycle().take(8).map(|(store, address)| pair(url, store, address));
        let paired: Vec<bool> = join_all(nodes).await.iter().map(Result::is_ok).collect();
        assert!(paired == [true, false].repeat(4) || paired == [false, true].repeat(4), "{paired:?}");
    })
    .await;
}

#[tokio::test]
async fn a_pair_is_for_ever() {
    on_each_back_end(async |url| {
        let (store, other) = (Arc::new(InMemory::new()), Arc::new(InMemory::new()));
        pair(url, &store, "here").await.unwrap();
        pair(url, &store, "moved").await.unwrap();
        assert!(matches!(pair(&format!("{url}-new"), &store, "here").await, Err(LedgerError::OtherLedger)));
        let Err(LedgerError::OtherStore(marker)) = pair(url, &other, "here").await else { panic!("not refused") };

        other.put(&"cluster/pairing".into(), format!("{marker}\n").into()).await.unwrap();
        let Err(LedgerError::OldStore(stamp)) = pair(url, &other, "here").await else { panic!("not refused") };
        other.put(&stamp.into(), "".into()).await.unwrap();
        pair(url, &other, "here").await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn what_the_first_release_or_a_stranger_left_is_refused() {
    on_each_back_end(async |url| {
        let store = Arc::new(InMemory::new());
        store.put(&"records/2024/a.parquet".into(), "rows".into()).await.unwrap();
        assert!(matches!(pair(url, &store, "").await, Err(LedgerError::StoreInUse(_))));

        kv::open(url).unwrap().write(vec![Write::Put("ended/q".into(), "\x01\x03ada".into())]).await.unwrap();
        assert!(matches!(pair(url, &store, "").await, Err(LedgerError::OldFormat)));
    })
    .await;
}

async fn contents(store: &InMemory) -> Vec<Path> {
    store.list(None).map_ok(|object| object.location).try_collect().await.unwrap()
}

#[tokio::test]
async fn of_two_copies_of_a_store_that_are_used_at_once_one_wins_for_all_its_nodes() {
    on_each_back_end(async |url| {
        let store = Arc::new(InMemory::new());
        pair(url, &store, "").await.unwrap();
        let copies = [Arc::new(store.fork()), store];
        let ledgers = copies.iter().cycle().take(6).map(|store| Ledger::open(url, store.clone()).unwrap());
        let passed = join_all(ledgers.map(can_stamp)).await;
        assert!(passed == [true, false].repeat(3) || passed == [false, true].repeat(3), "{passed:?}");
    })
    .await;
}

/// A node may start before it has stamped, and be refused later.
async fn can_stamp(ledger: Ledger) -> bool {
    loop {
        match ledger.pair("").and_then(|_| ledger.leave_copies_behind()).await {
            Err(error) if !error.is_final() => {}
            outcome => return outcome.is_ok(),
        }
    }
}

#[tokio::test]
async fn a_stamp_whose_coordinator_was_lost_before_it_was_the_latest_counts_and_goes() {
    on_each_back_end(async |url| {
        let (store, kv) = (Arc::new(InMemory::new()), kv::open(url).unwrap());
        pair(url, &store, "").await.unwrap();
        let copy = Arc::new(store.fork());
        let first = contents(&store).await.iter().find_map(|key| stamp_in(key.as_ref())).unwrap();
        store.put(&stamp(first + 1).into(), "".into()).await.unwrap();
        let successor = Write::Put(format!("cluster/stamp-after.{first}"), (first + 1).to_be_bytes().to_vec().into());
        kv.write(vec![Write::Raise("cluster/sequence".into(), first + 1), successor]).await.unwrap();

        assert!(matches!(pair(url, &copy, "").await, Err(LedgerError::OldStore(_))));
        let ledger = Ledger::open(url, store.clone()).unwrap();
        ledger.pair("").await.unwrap();
        ledger.leave_copies_behind().await.unwrap();
        assert_eq!(contents(&store).await.iter().filter_map(|key| stamp_in(key.as_ref())).count(), 1);
        assert_eq!(kv.count("cluster/stamp-after.".into()).await.unwrap(), 0);
    })
    .await;
}

#[tokio::test]
async fn a_store_that_is_ahead_refuses_a_newcomer_but_condemns_the_ledger_only_for_a_node_that_has_stamped_it() {
    on_each_back_end(async |url| {
        let store = Arc::new(InMemory::new());
        let ledger = Ledger::open(url, store.clone()).unwrap();
        let mut witness = ledger.pair("").await.unwrap();
        ledger.leave_copies_behind().await.unwrap();
        let (sound, busier) = (Arc::new(store.fork()), Arc::new(store.fork()));
        busier.put(&"cluster/sequence".into(), "1000000".into()).await.unwrap();

        assert!(matches!(pair(url, &busier, "").await, Err(LedgerError::BehindStore)));
        witness.round().await.unwrap();

        store.put(&"cluster/sequence".into(), "1000000".into()).await.unwrap();
        assert!(matches!(ledger.leave_copies_behind().await, Err(LedgerError::Rewound)));
        assert!(matches!(witness.round().await, Err(LedgerError::Rewound)));
        assert!(matches!(pair(url, &sound, "").await, Err(LedgerError::Rewound)));
    })
    .await;
}

#[tokio::test]
async fn a_stamp_of_the_same_number_from_a_copy_of_the_ledger_does_not_pass() {
    on_each_back_end(async |url| {
        let store = Arc::new(InMemory::new());
        assert!(can_stamp(Ledger::open(url, store.clone()).unwrap()).await);
        let copy = Arc::new(store.fork());
        for number in contents(&copy).await.iter().filter_map(|key| stamp_in(key.as_ref())) {
            copy.put(&stamp(number).into(), "12345".into()).await.unwrap();
        }

        assert!(matches!(pair(url, &copy, "").await, Err(LedgerError::OldStore(_))));
        pair(url, &store, "").await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_node_knows_the_stamps_of_its_ledger_and_passes_those_that_are_forgotten() {
    on_each_back_end(async |url| {
        let store = Arc::new(InMemory::new());
        let [peer, ledger] = [(); 2].map(|()| Ledger::open(url, store.clone()).unwrap());
        let mut witness = ledger.pair("").await.unwrap();
        peer.pair("").await.unwrap();
        let mut stamps = Vec::new();
        for _ in 0..110 {
            peer.leave_copies_behind().await.unwrap();
            stamps.push(peer.own_stamp().unwrap());
        }
        witness.round().await.unwrap();

        assert!(!stamps.iter().any(|stamp| ledger.lacks_stamp(*stamp)));
        assert!(stamps[20..].iter().all(|(number, nonce)| ledger.lacks_stamp((*number, nonce ^ 1))));
        assert!(ledger.lacks_stamp((u64::MAX, 0)));
        assert!(kv::open(url).unwrap().count("cluster/stamp-drawn.".into()).await.unwrap() < 110);
    })
    .await;
}
