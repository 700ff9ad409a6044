//! What a back end promises.

use bytes::Bytes;
use futures::future::join_all;
use holdfast_ledger::kv::{Create, Created, Kv, Read, Write, numbered, open};

use crate::on_each_back_end;

fn create(key: &str, value: &str) -> Create {
    Create { key: key.into(), value: Bytes::from(value.to_owned()), fence: None, then: Vec::new() }
}

fn put(key: &str) -> Write {
    Write::Put(key.into(), "v".into())
}

async fn keys(kv: &dyn Kv, read: Read) -> Vec<String> {
    kv.read(vec![read]).await.unwrap().remove(0).into_iter().map(|pair| pair.key).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_many_racing_creators_wins_and_knows_it_again() {
    on_each_back_end(async |url| {
        let race = |n: usize| async move { open(url).unwrap().create(create("t/key", &n.to_string())).await.unwrap() };
        let first = join_all((0..32).map(race)).await;
        assert_eq!(first.iter().filter(|created| **created == Created::Yes).count(), 1);
        assert_eq!(join_all((0..32).map(race)).await, first);
    })
    .await;
}

#[tokio::test]
async fn a_fence_refuses_even_the_value_that_is_there() {
    on_each_back_end(async |url| {
        let kv = open(url).unwrap();
        let fenced =
            |key, follower| Create { fence: Some("f/x".into()), then: vec![put(follower)], ..create(key, "v") };
        assert_eq!(kv.create(fenced("t/a", "u/a")).await.unwrap(), Created::Yes);
        kv.write(vec![put("f/x")]).await.unwrap();
        assert_eq!(kv.create(fenced("t/a", "u/a")).await.unwrap(), Created::No);
        assert_eq!(kv.create(fenced("t/b", "u/b")).await.unwrap(), Created::No);
        assert!(keys(&*kv, Read::Get("t/b".into())).await.is_empty());
        assert_eq!(keys(&*kv, Read::Keys("u/".into())).await, ["u/a"]);
    })
    .await;
}

#[tokio::test]
async fn reads_are_ordered_and_stay_within_their_prefix() {
    on_each_back_end(async |url| {
        let kv = open(url).unwrap();
        let numbers: Vec<String> = (1..=11).map(|number| numbered("t/a.", number)).collect();
        kv.write(numbers.iter().map(|key| put(key)).chain(["t/ab.1", "t/a-", "tt/a.1"].map(put)).collect())
            .await
            .unwrap();

        assert_eq!(keys(&*kv, Read::Sequence { prefix: "t/a.".into(), from: 9 }).await, numbers[8..]);
        let range = Read::Range { prefix: "t/a.".into(), from: numbers[1].clone(), limit: 3 };
        assert_eq!(keys(&*kv, range).await, numbers[1..4]);
        kv.write(vec![Write::DeletePrefix("t/a.".into()), Write::Delete("t/absent".into())]).await.unwrap();
        kv.compact().await.unwrap();
        kv.compact().await.unwrap();
        assert_eq!(keys(&*kv, Read::all("t/")).await, ["t/a-", "t/ab.1"]);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mark_never_moves_back() {
    on_each_back_end(async |url| {
        let kv = open(url).unwrap();
        let mark = async || {
            let pair = kv.read(vec![Read::Mark("m/x".into())]).await.unwrap().remove(0).pop();
            pair.map(|pair| u64::from_be_bytes(pair.value[..].try_into().unwrap()))
        };
        assert_eq!(mark().await, None);
        kv.write(vec![Write::Raise("m/x".into(), 0)]).await.unwrap();
        assert_eq!(mark().await, Some(0));
        join_all((0..40).map(async |n| {
            let page = n * 17 % 40 * 100;
            kv.write(vec![Write::Raise("m/x".into(), page)]).await.unwrap();
            assert!(mark().await >= Some(page));
        }))
        .await;
        assert_eq!(mark().await, Some(3900));
    })
    .await;
}
