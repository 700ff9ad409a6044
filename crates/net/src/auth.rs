//! Who is asking: a user, an admin or another node.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use base64::prelude::{BASE64_STANDARD, Engine};
use holdfast_protocol::ErrorCode;

use crate::secret::Digest;
use crate::users::Users;
use crate::{ApiError, NodeSettings, SetupError};

pub(crate) const SECRET_HEADER: &str = "holdfast-cluster-secret";

/// What a node checks requests against. The listener attaches it to every request.
pub(crate) struct Gate {
    users: Option<Users>,
    cluster_secret: Option<Digest>,
}

impl Gate {
    pub fn new(settings: &NodeSettings) -> Result<Self, SetupError> {
        let users = settings.users.as_deref().map(Users::load).transpose()?;
        let cluster_secret = settings.secret().map(|secret| Digest::of(secret.expose().as_bytes()));
        if users.is_some() && cluster_secret.is_none() {
            return Err(SetupError::NoClusterSecret);
        }
        Ok(Self { users, cluster_secret })
    }

    /// Whether the request comes from any user or node at all.
    pub fn recognises(&self, headers: &HeaderMap) -> bool {
        let is_user = |users: &Users| token(headers).is_some_and(|token| users.find(&token).is_some());
        self.users.as_ref().is_none_or(is_user) || self.is_peer(headers)
    }

    fn is_peer(&self, headers: &HeaderMap) -> bool {
        let shown = || headers.get(SECRET_HEADER).map(|shown| Digest::of(shown.as_bytes()));
        self.cluster_secret.as_ref().is_none_or(|secret| shown().is_some_and(|shown| secret.matches(&shown)))
    }

    /// A router that is served in some other way than by the listener lets nobody in.
    fn of(parts: &Parts) -> Result<&Self, ApiError> {
        let gate = parts.extensions.get::<Arc<Self>>();
        gate.map(Arc::as_ref).ok_or_else(|| ApiError::new(ErrorCode::Internal, "the request passed no gate"))
    }
}

/// The person or program behind a request. Without a users file, everyone is the same admin.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct User {
    pub name: String,
    pub admin: bool,
}

impl User {
    pub fn anonymous() -> Self {
        Self { name: "anonymous".into(), admin: true }
    }

    /// Where there are no users, a caller is whoever it says that it is, within a length that the ledger can spare.
    pub fn or_as_claimed(self, parts: &Parts, name: Option<&str>) -> Self {
        const MAX_NAME_BYTES: usize = 256;
        let is_open = Gate::of(parts).is_ok_and(|gate| gate.users.is_none());
        match name.filter(|name| is_open && (1..=MAX_NAME_BYTES).contains(&name.len())) {
            Some(name) => Self { name: name.to_owned(), ..self },
            None => self,
        }
    }

    /// Whether a query that `submitter` sent exists, as far as this user is concerned.
    pub fn may_see(&self, submitter: &str) -> bool {
        self.admin || self.name == submitter
    }
}

impl<S: Sync> FromRequestParts<S> for User {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let Some(users) = &Gate::of(parts)?.users else { return Ok(Self::anonymous()) };
        let refuse = |message| ApiError::new(ErrorCode::Unauthenticated, message);
        let token =
            token(&parts.headers).ok_or_else(|| refuse("send 'Authorization: Bearer TOKEN', or set HOLDFAST_TOKEN"))?;
        users.find(&token).cloned().ok_or_else(|| refuse("the token belongs to no user"))
    }
}

/// A bearer token, or the password of basic authentication. The token alone says who the user is.
fn token(headers: &HeaderMap) -> Option<Digest> {
    let (scheme, credentials) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        Some(Digest::of(credentials.trim().as_bytes()))
    } else if scheme.eq_ignore_ascii_case("basic") {
        let pair = BASE64_STANDARD.decode(credentials.trim()).ok()?;
        pair.splitn(2, |&byte| byte == b':').nth(1).map(Digest::of)
    } else {
        None
    }
}

#[derive(Clone, Debug)]
pub struct Admin(pub User);

impl<S: Sync> FromRequestParts<S> for Admin {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let user = User::from_request_parts(parts, state).await?;
        if user.admin { Ok(Self(user)) } else { Err(ApiError::new(ErrorCode::PermissionDenied, "only an admin may")) }
    }
}

/// Another node of the cluster. No user's token, not even an admin's, stands in for the cluster secret.
#[derive(Clone, Copy, Debug)]
pub struct Peer;

impl<S: Sync> FromRequestParts<S> for Peer {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let refusal = || ApiError::new(ErrorCode::Unauthenticated, "HOLDFAST_CLUSTER_SECRET is missing or differs");
        Gate::of(parts)?.is_peer(&parts.headers).then_some(Self).ok_or_else(refusal)
    }
}
