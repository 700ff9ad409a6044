//! For whom a request acts, and who really sent it. The two differ when a service impersonates one of its users.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::{ConnectInfo, FromRequestParts};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use holdfast_protocol::{ErrorCode, Origin, QueryError};

use super::users::Users;
use super::{Credentials, Gate, MAX_NAME_BYTES, User};
use crate::ApiError;
use crate::body::Payer;
use crate::secret::Digest;

const OUR_USER: &str = "holdfast-user";
const TRINO_USER: &str = "x-trino-user";
const MAX_ORIGIN_BYTES: usize = 80;
const MOST_TAGS: usize = 16;

/// For the routes that take statements, which must record even one from a service that may not act as it asks.
#[derive(Clone)]
pub struct Sender {
    user: User,
    is_permitted: bool,
    pub origin: Origin,
    _payer: Arc<Payer>,
}

impl Sender {
    pub fn permitted(&self) -> Result<&User, QueryError> {
        self.is_permitted.then_some(&self.user).ok_or_else(|| {
            let message = format!("{} may not act as {}", self.origin.principal, self.user.name);
            QueryError::new(ErrorCode::PermissionDenied, message)
        })
    }

    /// Whether or not it may.
    pub fn acts_as(&self) -> &str {
        &self.user.name
    }
}

impl<S: Sync> FromRequestParts<S> for Sender {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let (gate, headers) = (Gate::of(parts)?, &parts.headers);
        let principal = gate.principal(headers).await?;
        let origin = origin(&principal, parts);
        let claimed = header(headers, OUR_USER).or(header(headers, TRINO_USER)).filter(|name| *name != principal.name);
        let claimed = claimed.map(|name| (cut(&name, MAX_NAME_BYTES), name.len() <= MAX_NAME_BYTES));
        let (user, is_permitted) = match (claimed, gate.users.as_ref().map(|users| users.borrow())) {
            // Where there are no users, a caller is whoever it says that it is.
            (Some((name, true)), None) => (User { name, ..principal }, true),
            (Some((name, fits)), Some(users)) if means_it(&principal, headers, &users) => {
                let service = Digest::of(format!("{:?} {}", principal.credential, principal.name).as_bytes());
                let user = User { credential: Some(service.fingerprint()), ..users.without_token(&name) };
                (user, fits && users.may_impersonate(&principal.name, &name))
            }
            _ => (principal, true),
        };
        let payer = Payer::new(gate.bodies.clone(), if is_permitted { &user.name } else { &origin.principal }.clone());
        parts.extensions.insert(payer.clone());
        Ok(Self { user, is_permitted, origin, _payer: payer })
    }
}

/// Trino's clients must name a user, and people type in anything there. That is no wish to impersonate, and is ignored.
/// But a tool that does wish to must never be served silently with its own, wider rights.
fn means_it(principal: &User, headers: &HeaderMap, users: &Users) -> bool {
    let other_names =
        [Credentials::of(headers).and_then(|shown| shown.login), header(headers, "x-trino-original-user")];
    users.is_service(&principal.name)
        || headers.contains_key(OUR_USER)
        || other_names.iter().flatten().any(|name| *name == principal.name)
}

fn origin(principal: &User, parts: &Parts) -> Origin {
    let told = |name| header(&parts.headers, name).map(|value| cut(&value, MAX_ORIGIN_BYTES));
    let peer = parts.extensions.get::<ConnectInfo<SocketAddr>>().map(|peer| peer.ip().to_string()).unwrap_or_default();
    Origin {
        principal: principal.name.clone(),
        source: ["holdfast-source", "x-trino-source", "user-agent"].into_iter().find_map(told).unwrap_or_default(),
        // Anybody can send that header, so the address that we saw ourselves is always there too.
        address: told("x-forwarded-for").map(|first| format!("{first} via {peer}")).unwrap_or(peer),
        tags: tags(&parts.headers),
        groups: Vec::new(),
    }
}

fn tags(headers: &HeaderMap) -> Vec<String> {
    let list = ["holdfast-tags", "x-trino-client-tags"].into_iter().find_map(|name| header(headers, name));
    let tags = list.iter().flat_map(|list| list.split(',')).map(str::trim).filter(|tag| !tag.is_empty());
    tags.take(MOST_TAGS).map(|tag| cut(tag, MAX_ORIGIN_BYTES)).collect()
}

fn header(headers: &HeaderMap, name: &str) -> Option<String> {
    let value = String::from_utf8_lossy(headers.get(name)?.as_bytes().trim_ascii());
    (!value.is_empty()).then(|| value.into_owned())
}

fn cut(text: &str, bytes: usize) -> String {
    text[..text.floor_char_boundary(bytes)].to_owned()
}
