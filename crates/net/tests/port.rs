//! A listener and its clients, over real sockets.

use std::path::Path;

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
        .route("/inverse/{n}", get(async |PathParameter(n): PathParameter<u32>| (1 / n).to_string()))
        .route(LINK_PATH, get(async |request: LinkRequest| request.accept(coordinator(), "", echo)));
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
