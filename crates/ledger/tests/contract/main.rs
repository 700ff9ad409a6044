//! One contract for both back ends. Each test runs on a folder, and on etcd too if `HOLDFAST_TEST_ETCD` holds a URL
//! such as `etcd://127.0.0.1:2379`, as it does under `make test`.

mod kv;
mod pairing;
mod queries;

/// The address that a store in memory is said to have.
fn address(name: &str) -> holdfast_store::Address {
    holdfast_store::Address::parse(&format!("s3://bucket/{name}")).unwrap()
}

/// Runs `test` with the URL of an empty ledger of each kind.
async fn on_each_back_end(test: impl AsyncFn(&str)) {
    let folder = tempfile::tempdir().unwrap();
    test(&format!("file://{}/new/ledger", folder.path().display())).await;
    if let Ok(url) = std::env::var("HOLDFAST_TEST_ETCD") {
        test(&format!("{}/contract-{:x}", url.trim_end_matches('/'), rand::random::<u64>())).await;
    }
}

#[tokio::test]
async fn a_url_that_names_no_ledger_is_refused() {
    for url in ["", "/tmp/x", "file://relative", "etcd://", "etcd://host", "etcd://a:1,,b:2", "s3://bucket"] {
        assert!(matches!(holdfast_ledger::kv::open(url), Err(holdfast_ledger::LedgerError::BadUrl(_))), "{url}");
    }
}

#[tokio::test]
async fn members_that_refuse_or_say_nothing_are_passed_over() {
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let useless = format!("127.0.0.1:1,{}", silent.local_addr().unwrap());
    let read = async |members: &str| {
        let kv = holdfast_ledger::kv::open(&format!("etcd://{members}")).unwrap();
        kv.read(vec![holdfast_ledger::kv::Read::Get("table/key".into())]).await
    };
    assert!(matches!(read(&useless).await, Err(holdfast_ledger::LedgerError::Unavailable(_))));
    if let Ok(url) = std::env::var("HOLDFAST_TEST_ETCD") {
        read(&format!("{useless},{}", url.trim_start_matches("etcd://"))).await.unwrap();
    }
}
