//! A listener and its clients, over real sockets.

use std::path::Path;
use std::time::Duration;

use axum::Router;
use axum::extract::Path as PathParameter;
use axum::routing::{get, post};
use holdfast_net::{
    Admin, JsonBody, LINK_PATH, Link, LinkError, LinkRequest, Listener, MAX_BODY_BYTES, NodeSettings, Peer, SetupError,
    User, node_client, user_client,
};
use holdfast_protocol::{NodeId, Role};
use reqwest::RequestBuilder;
use serde_json::Value;
use sha2::{Digest, Sha256};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

fn coordinator() -> NodeId {
    NodeId::new(Role::Coordinator, 1)
}

fn worker() -> NodeId {
    NodeId::new(Role::Worker, 2)
}

fn secured(dir: &Path) -> NodeSettings {
    secured_as("127.0.0.1", dir)
}

/// Two users, a cluster secret and a self-signed certificate.
fn secured_as(host: &str, dir: &Path) -> NodeSettings {
    let write = |name: &str, text: String| {
        std::fs::write(dir.join(name), text).unwrap();
        Some(dir.join(name))
    };
    let user = |name: &str, admin: bool| {
        let hash = hex::encode(Sha256::digest(format!("{name}'s:token")));
        format!("[[user]]\nname = '{name}'\ntoken_sha256 = '{hash}'\nadmin = {admin}\n")
    };
    let certified = rcgen::generate_simple_self_signed([host.into()]).unwrap();
    NodeSettings {
        users: write("users.toml", user("ann", false) + &user("root", true)),
        cluster_secret: Some("open sesame".parse().unwrap()),
        tls_cert: write("cert.pem", certified.cert.pem()),
        tls_key: write("key.pem", certified.signing_key.serialize_pem()),
        tls_ca: Some(dir.join("cert.pem")),
        ..NodeSettings::default()
    }
}

async fn echo(link: Link) {
    let peer = link.peer();
    let (mut sender, mut receiver) = link.split();
    while let Ok(Some(text)) = receiver.recv::<String>().await {
        sender.send(&(peer, text)).await.unwrap();
    }
}

async fn serve(settings: &NodeSettings) -> String {
    let router = Router::new()
        .route("/user", get(async |user: User| user.name))
        .route("/admin", get(async |_: Admin| ()))
        .route("/peer", get(async |_: Peer| ()))
        .route("/body", post(async |JsonBody(text): JsonBody<String>| text.len().to_string()))
        .route("/large", get(async |_: User| vec![0_u8; 30 << 20]))
        .route("/inverse/{n}", get(async |PathParameter(n): PathParameter<u32>| (1 / n).to_string()))
        .route(LINK_PATH, get(async |request: LinkRequest| request.accept(coordinator(), Default::default(), echo)));
    let listener = Listener::bind(settings).await.unwrap();
    let url = listener.url().to_owned();
    tokio::spawn(listener.serve(router, std::future::pending()));
    url
}

/// The status, with the body or the error's code.
async fn answer(request: RequestBuilder) -> String {
    let response = request.send().await.unwrap();
    let status = response.status();
    let text = match status.is_success() {
        true => response.text().await.unwrap(),
        false => response.json::<Value>().await.unwrap()["error"]["code"].as_str().unwrap().into(),
    };
    format!("{} {text}", status.as_u16())
}

#[tokio::test]
async fn each_route_admits_only_whom_it_names() {
    let dir = tempfile::tempdir().unwrap();
    let settings = secured(dir.path());
    let url = serve(&settings).await;
    let stranger = user_client(&[], None, settings.tls_ca.as_deref()).unwrap();
    let get = |path| stranger.get(format!("{url}/{path}"));
    let as_node = |path| node_client(&settings).unwrap().get(format!("{url}/{path}"));

    assert_eq!(answer(get("user")).await, "401 UNAUTHENTICATED");
    assert_eq!(answer(get("user").bearer_auth("ann's:toke")).await, "401 UNAUTHENTICATED");
    assert_eq!(answer(get("user").bearer_auth("ann's:token")).await, "200 ann");
    assert_eq!(answer(get("user").basic_auth("root", Some("ann's:token"))).await, "200 ann");
    assert_eq!(answer(get("admin").bearer_auth("ann's:token")).await, "403 PERMISSION_DENIED");
    assert_eq!(answer(get("admin").bearer_auth("root's:token")).await, "200 ");
    assert_eq!(answer(get("peer").bearer_auth("root's:token")).await, "401 UNAUTHENTICATED");
    assert_eq!(answer(as_node("peer")).await, "200 ");
    assert_eq!(answer(as_node("user")).await, "401 UNAUTHENTICATED");
}

#[tokio::test]
async fn a_request_may_have_a_header_for_each_of_many_prepared_statements() {
    let url = serve(&NodeSettings::default()).await;
    let request = user_client(&[], None, None).unwrap().get(format!("{url}/inverse/1"));
    let prepare = |request: RequestBuilder, n| request.header("X-Trino-Prepared-Statement", format!("s{n}=SELECT+{n}"));
    assert_eq!((0..1000).fold(request, prepare).send().await.unwrap().status(), 200);
}

#[tokio::test]
async fn a_body_that_does_not_arrive_gets_no_final_refusal() {
    let url = serve(&NodeSettings::default()).await;
    let mut stream = TcpStream::connect(url.strip_prefix("http://").unwrap()).await.unwrap();
    stream.write_all(b"POST /body HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n\"half").await.unwrap();
    stream.shutdown().await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    assert!(reply.starts_with("HTTP/1.1 503") && reply.contains(r#""retryable":true"#), "{reply}");
}

#[tokio::test]
async fn a_link_needs_the_secret_a_trusted_certificate_and_the_same_version() {
    let (dir, other_dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let settings = secured(dir.path());
    let url = serve(&settings).await;
    let dial = async |settings: &NodeSettings| {
        Link::dial(&node_client(settings).unwrap(), &url, worker()).await.map(|(link, _)| link)
    };

    let guess = NodeSettings { cluster_secret: Some("open barley".parse().unwrap()), ..settings.clone() };
    assert!(matches!(dial(&guess).await, Err(LinkError::WrongSecret)));
    assert!(matches!(dial(&secured(other_dir.path())).await, Err(LinkError::Unreachable(_))));
    let old = node_client(&settings).unwrap().get(format!("{url}{LINK_PATH}")).header("upgrade", "holdfast/0");
    assert_eq!(answer(old).await, "426 BAD_REQUEST");

    let link = dial(&settings).await.unwrap();
    assert_eq!(link.peer(), coordinator());
    let (mut sender, mut receiver) = link.split();
    let texts = ["a".to_owned(), "b".repeat(20 << 20), String::new()];
    let (outbox, mut queued) = tokio::sync::mpsc::channel(texts.len());
    texts.iter().for_each(|text| outbox.try_send(text.clone()).unwrap());
    tokio::spawn(async move { sender.send_all(&mut queued).await });
    for text in texts {
        assert!(receiver.recv().await.unwrap() == Some((worker(), text)));
    }
}

#[tokio::test]
async fn one_name_stands_for_every_address() {
    let (dir, other_dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let settings = secured_as("fleet.example", dir.path());
    let url = serve(&settings).await;
    let links = async |settings: &NodeSettings, name: Option<&str>| {
        let client = node_client(&NodeSettings { tls_name: name.map(Into::into), ..settings.clone() }).unwrap();
        Link::dial(&client, &url, worker()).await.is_ok()
    };
    assert!(links(&settings, Some("fleet.example")).await);
    assert!(!links(&settings, Some("other.example")).await);
    assert!(!links(&settings, None).await);
    assert!(!links(&secured_as("fleet.example", other_dir.path()), Some("fleet.example")).await);
}

#[tokio::test]
async fn every_error_has_the_same_shape_and_the_node_lives() {
    let url = serve(&NodeSettings::default()).await;
    let client = user_client(&[], None, None).unwrap();
    let get = |path| client.get(format!("{url}/{path}"));
    let post = |bytes: usize| client.post(format!("{url}/body")).json(&"x".repeat(bytes - 2));

    assert_eq!(answer(get("nowhere")).await, "404 NOT_FOUND");
    assert_eq!(answer(get("body")).await, "405 BAD_REQUEST");
    assert_eq!(answer(get("inverse/x")).await, "400 BAD_REQUEST");
    assert_eq!(answer(get("inverse/0")).await, "500 INTERNAL");
    assert_eq!(answer(post(2).body("{")).await, "400 BAD_REQUEST");
    assert_eq!(answer(post(2).header("sec-fetch-site", "cross-site")).await, "403 PERMISSION_DENIED");
    assert_eq!(answer(post(MAX_BODY_BYTES + 1)).await, "413 BODY_TOO_LARGE");
    assert_eq!(answer(post(MAX_BODY_BYTES)).await, format!("200 {}", MAX_BODY_BYTES - 2));
}

#[tokio::test]
async fn a_node_does_not_start_open_to_the_world_by_accident() {
    let dir = tempfile::tempdir().unwrap();
    let exposed = NodeSettings { listen: "0.0.0.0:0".into(), ..NodeSettings::default() };
    assert!(matches!(Listener::bind(&exposed).await, Err(SetupError::Exposed(_))));
    assert!(Listener::bind(&NodeSettings { allow_unauthenticated: true, ..exposed }).await.is_ok());

    let settings = secured(dir.path());
    assert!(!format!("{settings:?}").contains("sesame"));
    let empty_secret = NodeSettings { cluster_secret: Some(" ".parse().unwrap()), ..settings };
    assert!(matches!(Listener::bind(&empty_secret).await, Err(SetupError::NoClusterSecret)));
}

#[tokio::test]
async fn without_users_a_node_answers_only_to_its_own_names_and_pages() {
    let url = serve(&NodeSettings { allowed_hosts: vec!["*.Corp.example".into()], ..NodeSettings::default() }).await;
    let client = user_client(&[], None, None).unwrap();
    for (expected, hosts) in [
        ("200 anonymous", ["localhost:1", "10.0.0.1", "[::1]:80", "SQL.corp.example"]),
        ("403 PERMISSION_DENIED", ["page.example", "localhost.page.example", "127.0.0.1.page.example", "corp.example"]),
    ] {
        for host in hosts {
            assert_eq!(answer(client.get(format!("{url}/user")).header("host", host)).await, expected, "{host}");
        }
    }
    let post = |origin: &str| answer(client.post(format!("{url}/body")).header("origin", origin).json(""));
    assert_eq!([post(&url).await, post("https://sql.corp.example").await], ["200 0"; 2]);
    assert_eq!([post("http://page.example").await, post("null").await], ["403 PERMISSION_DENIED"; 2]);
}

async fn serve_without_tls(max_connections: u32, dir: &Path) -> String {
    serve(&NodeSettings { tls_cert: None, tls_key: None, max_connections, ..secured(dir) }).await
}

async fn connect_and_say(url: &str, text: &str) -> TcpStream {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    // The node may have closed it already.
    let _ = stream.write_all(text.as_bytes()).await;
    stream
}

const PATIENCE: Duration = Duration::from_secs(50);
const AS_ANN: &str = "Authorization: Bearer ann's:token";

#[tokio::test]
async fn strangers_cannot_keep_many_long_heads_unfinished() {
    let dir = tempfile::tempdir().unwrap();
    let url = serve_without_tls(1000, dir.path()).await;
    let (head, mut closings) =
        (format!("GET /user HTTP/1.1\r\nX: {}", "a".repeat(400_000)), tokio::task::JoinSet::new());
    let mut modest = connect_and_say(&url, "GET /user HTTP/1.1\r\nX: a").await;
    for _ in 0..100 {
        let mut stream = connect_and_say(&url, &head).await;
        closings.spawn(async move { stream.read_u8().await });
    }
    while closings.len() > 45 {
        timeout(PATIENCE, closings.join_next()).await.expect("they hold more than their 16 MiB");
    }
    modest.write_all(format!("\r\n{AS_ANN}\r\n\r\n").as_bytes()).await.unwrap();
    assert_eq!(modest.read_u8().await.unwrap(), b'H');
}

#[tokio::test]
async fn one_users_connections_keep_nobody_out() {
    let dir = tempfile::tempdir().unwrap();
    let url = serve_without_tls(10, dir.path()).await;
    let mut held = Vec::new();
    for _ in 0..10 {
        let mut stream = connect_and_say(&url, &format!("GET /user HTTP/1.1\r\n{AS_ANN}\r\n\r\n")).await;
        stream.read_u8().await.unwrap();
        held.push(stream);
    }
    let request = user_client(&[], None, None).unwrap().get(format!("{url}/user")).bearer_auth("root's:token");
    assert_eq!(timeout(PATIENCE, answer(request)).await.unwrap(), "200 root");
}

#[tokio::test]
async fn one_users_unread_answers_hold_only_a_share_of_the_memory() {
    let dir = tempfile::tempdir().unwrap();
    let url = serve_without_tls(10, dir.path()).await;
    let (mut unread, mut statuses) = (Vec::new(), Vec::new());
    for credentials in [AS_ANN, AS_ANN, AS_ANN, "Authorization: Bearer root's:token"] {
        let mut stream = connect_and_say(&url, &format!("GET /large HTTP/1.1\r\n{credentials}\r\n\r\n")).await;
        let mut line = [0; "HTTP/1.1 200".len()];
        stream.read_exact(&mut line).await.unwrap();
        statuses.push(String::from_utf8_lossy(&line).replace("HTTP/1.1 ", ""));
        unread.push(stream);
    }
    assert_eq!(statuses, ["200", "200", "503", "200"]);
}
