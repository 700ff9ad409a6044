//! A statement of the session, such as `USE` or `PREPARE`, that waits for an outage to end.
//!
//! It changes nothing in the cluster, so it needs no place in the store. It travels in its link instead, and any
//! coordinator simply tries it again. Clients send their session only with a `POST`, so that travels too.

use axum::http::HeaderValue;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use holdfast_net::MAX_BODY_BYTES;
use holdfast_protocol::codec;

use super::session::Session;

/// All that such a statement reads of its session. Who the user is comes from each request.
const HEADERS: [&str; 5] =
    ["x-trino-catalog", "x-trino-schema", "x-trino-session", "x-trino-transaction-id", "x-trino-prepared-statement"];
/// Proxies refuse a request's first line from 8 KiB on.
const MAX_LINK_BYTES: usize = 6_000;

type Packed = (String, [Vec<Vec<u8>>; HEADERS.len()]);

/// `None` if it is too long for a link.
pub fn encode(session: &Session, text: &str) -> Option<String> {
    let values = |name| session.headers.get_all(name).iter().map(|value| value.as_bytes().to_vec()).collect();
    let packed: Packed = (text.to_owned(), HEADERS.map(values));
    let compressed = zstd::bulk::compress(&codec::encode(&packed), 0).ok()?;
    Some(BASE64_URL_SAFE_NO_PAD.encode(compressed)).filter(|it| it.len() <= MAX_LINK_BYTES)
}

/// Returns the statement's text, and gives the session the headers that it was sent with.
pub fn decode(encoded: &str, session: &mut Session) -> Option<String> {
    let bytes = zstd::bulk::decompress(&BASE64_URL_SAFE_NO_PAD.decode(encoded).ok()?, MAX_BODY_BYTES).ok()?;
    let (text, headers): Packed = codec::decode(&bytes).ok()?;
    for (name, values) in HEADERS.into_iter().zip(headers) {
        session.headers.remove(name);
        for value in values {
            session.headers.try_append(name, HeaderValue::from_bytes(&value).ok()?).ok()?;
        }
    }
    Some(text)
}
