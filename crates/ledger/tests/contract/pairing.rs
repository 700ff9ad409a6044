//! Which ledger may use which store.

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::join_all;
use holdfast_ledger::kv::{self, Read, Write};
use holdfast_ledger::{Adoption, Ledger, LedgerError};
use holdfast_store::SequenceNumbers;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;

use crate::{address, on_each_back_end};

/// Returns the cluster's id.
async fn pair(url: &str, store: &Arc<InMemory>, name: &str) -> Result<String, LedgerError> {
    let ledger = Ledger::open(url, store.clone()).unwrap();
    let outcome = ledger.pair(&address(name)).await.map(|_| ledger.cluster_id().unwrap().to_owned());
    assert_eq!(ledger.live_queries().await.is_ok(), outcome.is_ok(), "it serves exactly if it is paired");
    if outcome.is_ok() {
        // On a busy machine the start does not wait for this.
        ledger.leave_copies_behind().await?;
    }
    outcome
}

async fn adopt(url: &str, store: &Arc<InMemory>, name: &str, adoption: Adoption) -> Result<String, LedgerError> {
    Ledger::open(url, store.clone()).unwrap().adopt(&address(name), adoption).await.map(|it| it.cluster_id)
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
        assert!(matches!(pair(&format!("{url}-new"), &store, "here").await, Err(LedgerError::OtherLedger)));
        let Err(LedgerError::OtherStore(marker)) = pair(url, &other, "here").await else { panic!("not refused") };

        other.put(&"cluster/pairing".into(), format!("{marker}\n").into()).await.unwrap();
        assert!(matches!(pair(url, &other, "here").await, Err(LedgerError::OldStore)));
        adopt(url, &other, "here", Adoption::Copy).await.unwrap();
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

#[tokio::test]
async fn of_two_copies_of_a_store_that_are_used_at_once_one_wins_for_all_its_nodes() {
    on_each_back_end(async |url| {
        let mut store = Arc::new(InMemory::new());
        pair(url, &store, "").await.unwrap();
        for _ in 0..3 {
            let copies = [Arc::new(store.fork()), store];
            let ledgers = copies.iter().cycle().take(6).map(|store| Ledger::open(url, store.clone()).unwrap());
            let passed = join_all(ledgers.map(is_let_in)).await;
            assert!(passed == [true, false].repeat(3) || passed == [false, true].repeat(3), "{passed:?}");
            store = copies[usize::from(passed[1])].clone();
        }
        assert!(kv::open(url).unwrap().count("cluster/generation.".into()).await.unwrap() < 10);
    })
    .await;
}

/// A node may start before it has begun its generation, and be refused later.
async fn is_let_in(ledger: Ledger) -> bool {
    loop {
        match ledger.pair(&address("")).and_then(|_| ledger.leave_copies_behind()).await {
            Err(error) if !error.is_final() => {}
            outcome => return outcome.is_ok(),
        }
    }
}

#[tokio::test]
async fn a_copy_of_the_store_stays_old_whatever_the_node_that_lost_on_it_has_put_there() {
    on_each_back_end(async |url| {
        let store = Arc::new(InMemory::new());
        let id = pair(url, &store, "").await.unwrap();
        let copy = Arc::new(store.fork());
        pair(url, &store, "").await.unwrap();
        SequenceNumbers::put(&copy, &id, SequenceNumbers::list(&store).await.unwrap().highest()).await.unwrap();

        assert!(matches!(pair(url, &copy, "").await, Err(LedgerError::OldStore)));
        pair(url, &store, "").await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_store_at_another_address_serves_once_it_is_adopted_and_only_a_move_keeps_the_id() {
    on_each_back_end(async |url| {
        let store = Arc::new(InMemory::new());
        let first = pair(url, &store, "here").await.unwrap();
        assert!(matches!(pair(url, &store, "there").await, Err(LedgerError::NotAdopted { .. })));

        adopt(url, &store, "there", Adoption::Move).await.unwrap();
        assert_eq!(pair(url, &store, "there").await.unwrap(), first);
        assert!(matches!(pair(url, &store, "here").await, Err(LedgerError::NotAdopted { .. })));

        let second = adopt(url, &store, "here", Adoption::Copy).await.unwrap();
        assert!(pair(url, &store, "here").await.unwrap() == second && second != first);
    })
    .await;
}

#[tokio::test]
async fn nothing_is_adopted_that_does_not_belong_together() {
    on_each_back_end(async |url| {
        let [store, empty, others] = [(); 3].map(|()| Arc::new(InMemory::new()));
        assert!(matches!(adopt(url, &store, "", Adoption::Copy).await, Err(LedgerError::NothingToAdopt)));
        pair(&format!("{url}-other"), &others, "").await.unwrap();
        pair(url, &store, "").await.unwrap();
        let (old, ahead) = (Arc::new(store.fork()), Arc::new(store.fork()));
        let id = pair(url, &store, "").await.unwrap();
        SequenceNumbers::put(&ahead, &id, 1_000_000).await.unwrap();

        for adoption in [Adoption::Move, Adoption::Copy] {
            assert!(matches!(adopt(url, &empty, "x", adoption).await, Err(LedgerError::OtherStore(_))));
            assert!(matches!(adopt(url, &others, "x", adoption).await, Err(LedgerError::OtherLedger)));
            assert!(matches!(adopt(url, &ahead, "x", adoption).await, Err(LedgerError::BehindStore)));
        }
        assert!(matches!(adopt(url, &old, "x", Adoption::Move).await, Err(LedgerError::OldStore)));
        assert_eq!(pair(url, &store, "").await.unwrap(), id);
    })
    .await;
}

#[tokio::test]
async fn a_node_that_has_slept_through_an_adoption_stops_and_condemns_nothing() {
    on_each_back_end(async |url| {
        let store = Arc::new(InMemory::new());
        let ledger = Ledger::open(url, store.clone()).unwrap();
        let mut witness = ledger.pair(&address("here")).await.unwrap();
        adopt(url, &store, "there", Adoption::Move).await.unwrap();

        assert!(matches!(witness.round().await, Err(LedgerError::Adopted)));
        assert!(matches!(ledger.live_queries().await, Err(LedgerError::Adopted)));
        pair(url, &store, "there").await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_store_that_is_ahead_refuses_a_newcomer_but_condemns_the_ledger_only_for_a_node_that_has_written_to_it() {
    on_each_back_end(async |url| {
        let store = Arc::new(InMemory::new());
        let ledger = Ledger::open(url, store.clone()).unwrap();
        let mut witness = ledger.pair(&address("")).await.unwrap();
        ledger.leave_copies_behind().await.unwrap();
        let (sound, busier) = (Arc::new(store.fork()), Arc::new(store.fork()));
        SequenceNumbers::put(&busier, "copy", 1_000_000).await.unwrap();

        assert!(matches!(pair(url, &busier, "").await, Err(LedgerError::BehindStore)));
        witness.round().await.unwrap();

        SequenceNumbers::put(&store, ledger.cluster_id().unwrap(), 1_000_000).await.unwrap();
        assert!(ledger.witness_now(Duration::from_secs(60)).await.is_err());
        assert!(matches!(witness.round().await, Err(LedgerError::Rewound)));
        assert!(matches!(pair(url, &sound, "").await, Err(LedgerError::Rewound)));
        for adoption in [Adoption::Move, Adoption::Copy] {
            assert!(matches!(adopt(url, &sound, "", adoption).await, Err(LedgerError::Rewound)));
        }

        let id = adopt(url, &store, "", Adoption::AcceptLoss).await.unwrap();
        assert_eq!(pair(url, &store, "").await.unwrap(), id);
    })
    .await;
}

#[tokio::test]
async fn a_running_cluster_overtakes_the_numbers_of_others_and_gives_way_only_to_an_original_that_answers() {
    on_each_back_end(async |url| {
        let store = Arc::new(InMemory::new());
        let original = pair(url, &store, "").await.unwrap();
        let id = adopt(url, &store, "", Adoption::Copy).await.unwrap();
        let ledger = Ledger::open(url, store.clone()).unwrap();
        let mut witness = ledger.pair(&address("")).await.unwrap();
        ledger.leave_copies_behind().await.unwrap();

        for (other, number) in [(original.as_str(), 100_000), ("copy", 200_000), ("copy", 300_000)] {
            SequenceNumbers::put(&store, other, number).await.unwrap();
            ledger.witness_now(Duration::from_secs(60)).await.unwrap();
            assert!(SequenceNumbers::list(&store).await.unwrap().highest_of(&id) > number);
        }

        let own = Arc::new(store.fork());
        SequenceNumbers::put(&store, &original, 2_000_000).await.unwrap();
        assert!(ledger.witness_now(Duration::from_secs(60)).await.is_err());
        assert!(matches!(witness.round().await, Err(LedgerError::BehindStore)));
        assert_eq!(pair(url, &own, "").await.unwrap(), id);
    })
    .await;
}

#[tokio::test]
async fn the_ledger_of_an_earlier_release_is_migrated_on_request_and_bound_only_to_its_current_store_and_keeps_its_id()
{
    on_each_back_end(async |url| {
        // The marker ends with a digest of the store's first address, s3://bucket/here.
        let (marker, old) = ("0123-2cdf3645", Arc::new(InMemory::new()));
        let put = |key: &str, value: &'static str| Write::Put(key.into(), value.into());
        let marks = ["cluster/sequence", "cluster/stamp"].map(|key| Write::Raise(key.into(), 7));
        let keys = [[put("cluster/id", "0123"), put("cluster/pairing", marker)], marks].concat();
        kv::open(url).unwrap().write(keys).await.unwrap();
        old.put(&"cluster/pairing".into(), marker.into()).await.unwrap();
        old.put(&"cluster/stamp-3".into(), "1".into()).await.unwrap();
        let current = Arc::new(old.fork());
        current.put(&"cluster/stamp-7".into(), "2".into()).await.unwrap();
        let ahead = Arc::new(current.fork());
        ahead.put(&"cluster/sequence".into(), "8".into()).await.unwrap();

        assert!(matches!(adopt(url, &old, "old", Adoption::Move).await, Err(LedgerError::OldStore)));
        assert!(matches!(adopt(url, &ahead, "ahead", Adoption::Move).await, Err(LedgerError::BehindStore)));
        for store in [&old, &ahead, &current] {
            assert!(matches!(pair(url, store, "here").await, Err(LedgerError::NotMigrated { .. })));
        }
        for _ in 0..2 {
            adopt(url, &current, "here", Adoption::Move).await.unwrap();
            assert_eq!(pair(url, &current, "here").await.unwrap(), marker);
        }
    })
    .await;
}

/// Takes the archive from a ledger that has run no query, as the previous release has it before its first sweep.
async fn remove_archive(url: &str) {
    let marks = ["cluster/purged", "cluster/rewound"].map(|key| Write::Delete(key.into()));
    let manifests = Write::DeletePrefix("manifest/".into());
    kv::open(url).unwrap().write(marks.into_iter().chain([manifests]).collect()).await.unwrap();
}

#[tokio::test]
async fn a_ledger_without_an_archive_needs_the_operator_only_if_it_has_a_trace_of_an_earlier_release() {
    on_each_back_end(async |url| {
        let (store, kv) = (Arc::new(InMemory::new()), kv::open(url).unwrap());
        let id = pair(url, &store, "").await.unwrap();
        let put = |key: &str| Write::Put(key.into(), "yes".into());
        kv.write(vec![put("heartbeat/c-1")]).await.unwrap();
        remove_archive(url).await;
        assert_eq!(pair(url, &store, "").await.unwrap(), id);
        assert_eq!(kv.count("manifest/".into()).await.unwrap(), 1);

        let is_refused_until_adopted = async || {
            for _ in 0..2 {
                assert!(matches!(pair(url, &store, "").await, Err(LedgerError::NotMigrated { .. })));
            }
            adopt(url, &store, "", Adoption::Move).await.unwrap();
            assert_eq!(pair(url, &store, "").await.unwrap(), id);
        };
        for trace in [put("cluster/rewound"), Write::Delete("cluster/identity".into())] {
            remove_archive(url).await;
            kv.write(vec![trace]).await.unwrap();
            is_refused_until_adopted().await;
        }

        remove_archive(url).await;
        store.put(&"cluster/sequence".into(), "1".into()).await.unwrap();
        let obsolete = ["graves/", "user-graves/", "silent/"];
        kv.write(obsolete.map(|table| put(&format!("{table}q"))).into()).await.unwrap();
        is_refused_until_adopted().await;
        for table in obsolete {
            assert_eq!(kv.count(table.into()).await.unwrap(), 0);
        }
        // These two stop a coordinator of 0.2 that was overlooked.
        let [verdict] = kv.read_each([Read::Get("cluster/rewound".into())]).await.unwrap();
        let number = store.get(&"cluster/sequence".into()).await.unwrap().bytes().await.unwrap();
        assert_eq!((&verdict[0].value[..], number), (&b"yes"[..], u64::MAX.to_string().into()));
    })
    .await;
}
