//! Which ledger may use which store.

use std::sync::Arc;

use futures::future::join_all;
use holdfast_ledger::kv::{self, Write};
use holdfast_ledger::{Ledger, LedgerError};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;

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
