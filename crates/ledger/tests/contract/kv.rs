//! What a back end promises.

use bytes::Bytes;
use futures::future::join_all;
use holdfast_ledger::kv::{Create, Created, Kv, Read, Write, numbered, open};

use crate::on_each_back_end;

fn create(key: &str, value: &str) -> Create {
    Create { key: key.into(), value: Bytes::from(value.to_owned()), ..Create::default() }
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

// In the tests below all calls are queued before the first is answered, so etcd gets them joined.

#[tokio::test]
async fn joined_calls_keep_their_own_conditions_and_outcomes() {
    on_each_back_end(async |url| {
        let kv = open(url).unwrap();
        kv.write(vec![put("f/0")]).await.unwrap();
        // Three rivals for each of 100 keys, of which the first is fenced.
        let rival = |n: usize| Create {
            fence: Some(format!("f/{}", n / 3)),
            then: vec![put(&format!("won/{n}")), Write::Raise(format!("m/{n}"), 7)],
            ..create(&format!("t/{}", n / 3), &n.to_string())
        };
        let outcomes = join_all((0..300).map(async |n| kv.create(rival(n)).await.unwrap())).await;
        let winners = outcomes.chunks(3).map(|rivals| rivals.iter().filter(|it| **it == Created::Yes).count());
        assert_eq!(Vec::from_iter(winners), [vec![0], vec![1; 99]].concat());
        assert_eq!(join_all((0..300).map(async |n| kv.create(rival(n)).await.unwrap())).await, outcomes);

        join_all(outcomes.iter().enumerate().map(async |(n, outcome)| {
            let reads = [Read::Get(rival(n).key), Read::Get(format!("won/{n}")), Read::Mark(format!("m/{n}"))];
            let [value, won, mark] = kv.read_each(reads).await.unwrap();
            let found = [value.iter().any(|pair| pair.value == n.to_string()), !won.is_empty(), !mark.is_empty()];
            assert_eq!(found, [*outcome == Created::Yes; 3]);
        }))
        .await;
    })
    .await;
}

#[tokio::test]
async fn no_key_survives_a_fence_that_is_made_at_the_same_time() {
    on_each_back_end(async |url| {
        let kv = open(url).unwrap();
        join_all((0..100).map(async |n| {
            let fence = format!("ended/{n}");
            let retire = Create { then: vec![Write::DeletePrefix(format!("log/{n}."))], ..create(&fence, "v") };
            let append = Create { fence: Some(fence), ..create(&format!("log/{n}.1"), "v") };
            tokio::try_join!(kv.create(retire), kv.create(append)).unwrap();
        }))
        .await;
        assert_eq!(keys(&*kv, Read::Keys("log/".into())).await, [""; 0]);
    })
    .await;
}

#[tokio::test]
async fn large_and_wide_calls_are_not_joined_beyond_what_etcd_takes() {
    on_each_back_end(async |url| {
        let kv = open(url).unwrap();
        let large = (0..12).map(|n| vec![Write::Hint(format!("t/{n}"), vec![0; 200 << 10].into())]);
        let wide = (0..60).map(|n| Vec::from_iter((0..2 * n + 2).map(|key| Write::Delete(format!("u/{n}.{key}")))));
        join_all(large.chain(wide).map(async |writes| kv.write(writes).await.unwrap())).await;
        assert_eq!(kv.count("t/".into()).await.unwrap(), 12);
    })
    .await;
}
