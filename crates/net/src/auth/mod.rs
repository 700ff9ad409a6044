//! Who is asking: a user, an admin or another node.

mod jwt;
mod login;
mod oidc;
mod pattern;
mod sender;
mod users;

use std::sync::Arc;

use axum::extract::{FromRequestParts, Request};
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use base64::prelude::{BASE64_STANDARD, Engine};
use holdfast_protocol::{Clearance, ErrorCode};
pub use login::{Login, LoginId};
pub use pattern::matches_pattern;
pub use sender::Sender;
use tokio::sync::watch;
pub use users::Directory;

use self::jwt::Token;
use self::oidc::KeyCache;
use self::users::Users;
use crate::answers::Answers;
use crate::connections::Holder;
use crate::secret::Digest;
use crate::sites::Names;
use crate::{Allowance, ApiError, NodeSettings, SetupError, body, watch_rights};

pub(crate) const SECRET_HEADER: &str = "holdfast-cluster-secret";

/// The ledger keeps a user's name with each query.
const MAX_NAME_BYTES: usize = 256;

/// What a node checks requests against. The listener attaches it to every request.
pub(crate) struct Gate {
    users: Option<watch::Receiver<Users>>,
    keys: Arc<KeyCache>,
    cluster_secret: Option<Digest>,
    names: Names,
    bodies: Arc<Allowance>,
    pub answers: Answers,
}

impl Gate {
    pub fn new(settings: &NodeSettings) -> Result<Self, SetupError> {
        let watch = |path| watch_rights("--users", path, Users::parse, Users::intersection);
        let users = settings.users.as_deref().map(watch).transpose()?;
        let cluster_secret = settings.secret().map(|secret| Digest::of(secret.expose().as_bytes()));
        if users.is_some() && cluster_secret.is_none() {
            return Err(SetupError::NoClusterSecret);
        }
        Ok(Self {
            users,
            keys: Arc::default(),
            cluster_secret,
            names: Names::new(settings),
            bodies: body::allowance(),
            answers: Answers::new(),
        })
    }

    pub fn directory(&self) -> Directory {
        Directory(self.users.clone())
    }

    /// From whom the request comes, as far as can be told without waiting.
    pub fn identify(&self, headers: &HeaderMap) -> Holder {
        let Some(users) = self.users.as_ref().filter(|_| !self.is_peer(headers)) else { return Holder::Trusted };
        let user = Credentials::of(headers).and_then(|Credentials { token, .. }| {
            let users = users.borrow();
            let by_provider = || self.keys.by_known_keys(users.provider.as_ref()?, &Token::parse(&token)?)?.ok();
            users.find(&Digest::of(token.as_bytes())).cloned().or_else(by_provider)
        });
        user.map_or(Holder::Stranger, |user| Holder::User(user.name))
    }

    /// A web page has no token and no secret, so where one of those is shown any name will do.
    pub fn check_host(&self, request: &Request) -> Result<(), ApiError> {
        let shows_secret = || self.cluster_secret.is_some() && self.is_peer(request.headers());
        if self.users.is_some() || shows_secret() { Ok(()) } else { self.names.check(request) }
    }

    /// The user whose token the request bears.
    async fn principal(&self, headers: &HeaderMap) -> Result<User, ApiError> {
        if self.users.is_none() {
            return Ok(User { admin: true, ..User::named("anonymous") });
        }
        let Credentials { token, .. } = Credentials::of(headers)
            .ok_or_else(|| unauthenticated("send 'Authorization: Bearer TOKEN', or set HOLDFAST_TOKEN"))?;
        self.bearer(&token).await
    }

    async fn bearer(&self, token: &str) -> Result<User, ApiError> {
        let unknown = || unauthenticated("the token belongs to no user");
        let users = self.users.as_ref().ok_or_else(unknown)?;
        if let Some(user) = users.borrow().find(&Digest::of(token.as_bytes())) {
            return Ok(user.clone());
        }
        let provider = users.borrow().provider.clone();
        let credential = Some(Digest::of(token.as_bytes()).fingerprint());
        let (provider, token) = provider.zip(Token::parse(token)).ok_or_else(unknown)?;
        let user = self.keys.user(&provider, &token).await?;
        // An admin may see everybody's results anyway.
        if !user.admin && users.borrow().has(&user.name) {
            return Err(unauthenticated("the token bears the name of a user of the users file"));
        }
        Ok(User { credential, ..user })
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

fn unauthenticated(message: &str) -> ApiError {
    ApiError::new(ErrorCode::Unauthenticated, message)
}

/// The person or program that a request acts for. Without a users file, everyone is an admin.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct User {
    pub name: String,
    pub admin: bool,
    /// As an OIDC provider tells them. Files of rules may put the user in more. `None` if they are not known, as
    /// without the user's own token: the user may then be in any.
    pub groups: Option<Vec<String>>,
    /// What vouched for the name: a token, or a service with its own.
    pub credential: Option<u64>,
}

impl User {
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), admin: false, groups: Some(Vec::new()), credential: None }
    }

    pub fn clearance(&self) -> Clearance {
        match self.groups {
            _ if self.admin => Clearance::Admin,
            Some(_) => Clearance::Groups,
            None => Clearance::Name,
        }
    }

    /// Whether an id that `submitter` took, or a statement that has no result, concerns this user.
    pub fn may_see(&self, submitter: &str) -> bool {
        self.admin || self.name == submitter
    }

    pub fn group_fingerprints(&self, counts: impl Fn(&str) -> bool) -> Vec<u64> {
        let groups = self.groups.iter().flatten().filter(|group| counts(group));
        groups.map(|group| Digest::of(group.as_bytes()).fingerprint()).collect()
    }

    /// One fingerprint for the whole set of the token's groups.
    pub fn group_set_fingerprint(&self) -> u64 {
        let groups = std::collections::BTreeSet::from_iter(self.group_fingerprints(|_| true));
        Digest::of(&Vec::from_iter(groups.into_iter().flat_map(u64::to_le_bytes))).fingerprint()
    }
}

impl<S: Sync> FromRequestParts<S> for User {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        Ok(Sender::from_request_parts(parts, state).await?.permitted()?.clone())
    }
}

struct Credentials {
    /// A bearer token, or the password of basic authentication. It alone says whose credentials they are.
    token: String,
    /// The name before that password.
    login: Option<String>,
}

impl Credentials {
    fn of(headers: &HeaderMap) -> Option<Self> {
        let (scheme, credentials) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        if scheme.eq_ignore_ascii_case("bearer") {
            Some(Self { token: credentials.trim().to_owned(), login: None })
        } else if scheme.eq_ignore_ascii_case("basic") {
            let pair = String::from_utf8(BASE64_STANDARD.decode(credentials.trim()).ok()?).ok()?;
            let (login, token) = pair.split_once(':')?;
            Some(Self { token: token.to_owned(), login: Some(login.to_owned()) })
        } else {
            None
        }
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
