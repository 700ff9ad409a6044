//! What the engine relies on in a store. It runs on a folder, and also on S3 if `HOLDFAST_TEST_S3` names a bucket
//! (`s3://bucket`, with the usual `AWS_*` variables), as it does under `make test`.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::TryStreamExt;
use holdfast_store::{UnfinishedUploads, open, requests};
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode};

/// Runs `check` on a fresh, empty store of each kind.
async fn on_each_store(check: impl AsyncFn(&dyn ObjectStore, &str)) {
    let folder = tempfile::tempdir().unwrap();
    let unique = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_nanos();
    let bucket = std::env::var("HOLDFAST_TEST_S3").map(|bucket| format!("{bucket}/contract-{unique}"));
    for url in [format!("file://{}/not/there/yet", folder.path().display())].into_iter().chain(bucket) {
        println!("on {url}");
        check(open(&url).unwrap().as_ref(), &url).await;
    }
}

async fn keys(store: &dyn ObjectStore, prefix: &str) -> Vec<String> {
    let listing = store.list(Some(&prefix.into())).map_ok(|object| object.location.to_string());
    let mut keys: Vec<_> = listing.try_collect().await.unwrap();
    keys.sort();
    keys
}

#[tokio::test]
async fn what_was_put_is_read_by_another_client_and_counted() {
    on_each_store(async |store, url| {
        let (key, before) = (Path::from("a/b"), requests());
        store.put(&key, "0123456789".into()).await.unwrap();
        assert_eq!(open(url).unwrap().get_range(&key, 2..5).await.unwrap(), "234");
        assert!(requests().puts > before.puts && requests().bytes_read >= before.bytes_read + 3);
    })
    .await;
}

#[tokio::test]
async fn missing_never_reads_as_empty() {
    on_each_store(async |store, _| {
        let key = Path::from("a/b");
        assert!(matches!(store.get(&key).await, Err(Error::NotFound { .. })));
        store.put(&key, "x".into()).await.unwrap();
        store.delete(&key).await.unwrap();
        assert!(matches!(store.get_range(&key, 0..1).await, Err(Error::NotFound { .. })));
    })
    .await;
}

#[tokio::test]
async fn a_reader_sees_one_whole_put() {
    on_each_store(async |store, _| {
        const BYTES: usize = 1 << 20;
        let key = Path::from("contended");
        store.put(&key, vec![0; BYTES].into()).await.unwrap();
        let write = async {
            for fill in 1..20 {
                store.put(&key, vec![fill; BYTES].into()).await.unwrap();
            }
        };
        let read = async {
            for _ in 0..40 {
                // A read that races an overwrite may fail, but it may not mix the two.
                let Ok(bytes) = async { store.get(&key).await?.bytes().await }.await else { continue };
                assert!(bytes.len() == BYTES && bytes.iter().all(|byte| *byte == bytes[0]));
            }
        };
        tokio::join!(write, read);
    })
    .await;
}

#[tokio::test]
async fn conditions_are_enforced() {
    on_each_store(async |store, _| {
        let key = Path::from("versioned");
        store.put(&key, "first".into()).await.unwrap();
        let listed = store.list_with_delimiter(None).await.unwrap().objects.remove(0);
        let pinned = || GetOptions { if_match: listed.e_tag.clone(), ..Default::default() };
        assert_eq!(store.get_opts(&key, pinned()).await.unwrap().bytes().await.unwrap(), "first");
        let created = store.put_opts(&key, "other".into(), PutMode::Create.into()).await;
        assert!(matches!(created, Err(Error::AlreadyExists { .. })));
        store.put(&key, "later".into()).await.unwrap();
        assert!(matches!(store.get_opts(&key, pinned()).await, Err(Error::Precondition { .. })));
    })
    .await;
}

#[tokio::test]
async fn a_listing_matches_whole_segments() {
    on_each_store(async |store, _| {
        for key in ["q1/a", "q1/b/c", "q10/a"] {
            store.put(&key.into(), "x".into()).await.unwrap();
        }
        assert_eq!(keys(store, "q1").await, ["q1/a", "q1/b/c"]);
        assert!(keys(store, "q2").await.is_empty());
    })
    .await;
}

#[tokio::test]
async fn an_unfinished_upload_is_invisible_and_collectable() {
    on_each_store(async |store, url| {
        store.put(&"q/kept".into(), "x".into()).await.unwrap();
        let mut upload = store.put_multipart(&"q/abandoned".into()).await.unwrap();
        upload.put_part(vec![7; 5 << 20].into()).await.unwrap();
        assert_eq!(keys(store, "q").await, ["q/kept"]);

        let collect = async |age, ours| {
            UnfinishedUploads::find(url, SystemTime::now() - age).await.unwrap().remove(ours).await.unwrap()
        };
        let abandoned: fn(&_) -> bool = |key: &object_store::path::Path| key.as_ref() == "q/abandoned";
        assert_eq!(collect(Duration::from_secs(3600), abandoned).await, 0);
        assert_eq!(collect(Duration::ZERO, |_| false).await, 0);
        assert_eq!(collect(Duration::ZERO, abandoned).await, 1);
        assert_eq!(collect(Duration::ZERO, abandoned).await, 0);
        assert!(upload.complete().await.is_err());
        assert_eq!(keys(store, "q").await, ["q/kept"]);
    })
    .await;
}
