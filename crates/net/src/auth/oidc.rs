//! Users whose tokens come from an OpenID Connect provider.
//!
//! A token is checked here, against the keys that the provider publishes, so a request costs the provider nothing and
//! its users carry on while it is down.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use holdfast_protocol::ErrorCode;
use parking_lot::Mutex;
use reqwest::Url;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::jwt::{Claims, Key, Token};
use super::login::Registration;
use super::{MAX_NAME_BYTES, User, unauthenticated};
use crate::ApiError;
use crate::clock::wall_us;

/// A key that the provider has withdrawn is trusted for about this long.
const REFRESH_AFTER: Duration = Duration::from_secs(300);
/// Anybody can send a token that no known key has signed, and so make a node ask again.
const ASK_AT_MOST_EVERY: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(3);
const CLOCK_SKEW_SECONDS: f64 = 30.0;

#[derive(Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Provider {
    pub issuer: String,
    audience: String,
    user_claim: Option<String>,
    groups_claim: Option<String>,
    admin_group: Option<String>,
    pub login: Option<Registration>,
}

impl Provider {
    pub fn check(&self) -> Result<(), String> {
        if self.admin_group.is_some() && !self.gives_groups() {
            return Err("an admin_group needs a groups_claim that is not empty".into());
        }
        trusted_url(&self.issuer).map(drop)
    }

    /// Whether the provider's groups count. An empty `groups_claim` says that they do not.
    pub fn gives_groups(&self) -> bool {
        self.groups_claim.as_deref() != Some("")
    }

    /// The user of a token that the provider has signed.
    fn user(&self, claims: &Claims, now_seconds: f64) -> Result<User, ApiError> {
        let time = |name| claims.get(name).and_then(Value::as_f64);
        if claims.get("iss").and_then(Value::as_str) != Some(&self.issuer) {
            return Err(unauthenticated("the token is from another issuer"));
        }
        if !texts(claims.get("aud")).contains(&self.audience) {
            return Err(unauthenticated("the token is meant for another audience"));
        }
        if time("exp").is_none_or(|end| end + CLOCK_SKEW_SECONDS < now_seconds) {
            return Err(unauthenticated("the token has expired"));
        }
        if claims.contains_key("nbf") && time("nbf").is_none_or(|start| start - CLOCK_SKEW_SECONDS > now_seconds) {
            return Err(unauthenticated("the token is not valid yet"));
        }
        let user_claim = self.user_claim.as_deref().unwrap_or("sub");
        // Many providers let people type in any address, and some write the verdict on it as a text.
        if user_claim == "email" && claims.get("email_verified").is_some_and(|it| *it != true && *it != "true") {
            return Err(unauthenticated("the token's email address is not verified"));
        }
        let name = claims.get(user_claim).and_then(Value::as_str).filter(|it| (1..=MAX_NAME_BYTES).contains(&it.len()));
        let name = name.ok_or_else(|| unauthenticated(&format!("the token names no user in '{user_claim}'")))?;
        if !self.gives_groups() {
            return Ok(User::named(name));
        }
        let groups_claim = self.groups_claim.as_deref().unwrap_or("groups");
        let groups = texts(claims.get(groups_claim));
        let admin = self.admin_group.as_ref().is_some_and(|group| groups.contains(group));
        // A token with too many groups only says where they could be fetched.
        let are_elsewhere = claims.get("_claim_names").is_some_and(|names| names.get(groups_claim).is_some());
        let are_told = match claims.get(groups_claim) {
            // A user can often ask for a token without the scope that brings them.
            None => false,
            Some(claim) => groups.len() == claim.as_array().map_or(1, Vec::len),
        };
        Ok(User {
            name: name.to_owned(),
            admin,
            groups: (are_told && !are_elsewhere).then_some(groups),
            credential: None,
        })
    }
}

/// A claim that is one text or a list of them.
fn texts(claim: Option<&Value>) -> Vec<String> {
    let values = claim.map_or(&[][..], |claim| claim.as_array().map_or(std::slice::from_ref(claim), Vec::as_slice));
    values.iter().filter_map(Value::as_str).map(str::to_owned).collect()
}

/// Whoever can answer in the provider's name can become any user.
pub(super) fn trusted_url(text: &str) -> Result<Url, String> {
    let url = Url::parse(text).map_err(|error| format!("{text}: {error}"))?;
    let is_local = |host: &str| host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    match url.scheme() == "https" || url.scheme() == "http" && url.host_str().is_some_and(is_local) {
        true => Ok(url),
        false => Err(format!("{text} must be an https URL")),
    }
}

/// The keys that the provider published when it was last asked.
#[derive(Default)]
pub(super) struct KeyCache {
    known: Mutex<Option<Arc<Published>>>,
    last_asked: Mutex<Option<(Instant, Result<(), String>)>>,
    /// Held while the provider is being asked.
    asking: tokio::sync::Mutex<()>,
}

struct Published {
    issuer: String,
    keys: Vec<Key>,
    endpoints: Endpoints,
    at: Instant,
}

/// What the provider's discovery document says. One that signs only for programs may have no pages for a login.
#[derive(Clone, Deserialize)]
pub(super) struct Endpoints {
    jwks_uri: String,
    #[serde(default)]
    pub authorization_endpoint: String,
    #[serde(default)]
    pub token_endpoint: String,
}

impl KeyCache {
    pub async fn user(self: &Arc<Self>, provider: &Provider, token: &Token<'_>) -> Result<User, ApiError> {
        // A node that has been idle has heard of no withdrawal, however long ago that was.
        if !self.is_due(REFRESH_AFTER)
            && let Some(user) = self.by_known_keys(provider, token)
        {
            return user;
        }
        let (cache, issuer) = (self.clone(), provider.issuer.clone());
        // A task of its own, or clients that hang up could have the provider asked without a pause.
        let asked = tokio::spawn(async move { cache.refresh(issuer).await }).await;
        match (self.by_known_keys(provider, token), asked) {
            (Some(user), _) => user,
            (None, Ok(Ok(()))) => Err(unauthenticated("the token is not signed by the provider")),
            (None, _) => {
                let error = ApiError::new(ErrorCode::Internal, "the OIDC provider's keys cannot be fetched");
                Err(error.with_status(StatusCode::SERVICE_UNAVAILABLE))
            }
        }
    }

    /// `None` if none of them has signed the token.
    pub fn by_known_keys(self: &Arc<Self>, provider: &Provider, token: &Token) -> Option<Result<User, ApiError>> {
        let known = self.known.lock().clone().filter(|known| known.issuer == provider.issuer)?;
        if known.at.elapsed() > REFRESH_AFTER && self.is_due(ASK_AT_MOST_EVERY) && self.asking.try_lock().is_ok() {
            let (cache, issuer) = (self.clone(), provider.issuer.clone());
            tokio::spawn(async move { cache.refresh(issuer).await });
        }
        Some(provider.user(&token.verify(&known.keys)?, wall_us() as f64 / 1e6))
    }

    pub async fn endpoints(self: &Arc<Self>, issuer: &str) -> Result<Endpoints, String> {
        let known = || self.known.lock().as_ref().filter(|it| it.issuer == issuer).map(|it| it.endpoints.clone());
        if known().is_none() || self.is_due(REFRESH_AFTER) {
            let (cache, issuer) = (self.clone(), issuer.to_owned());
            let _ = tokio::spawn(async move { cache.refresh(issuer).await }).await;
        }
        known().ok_or_else(|| "its discovery document has not been fetched".to_owned())
    }

    async fn refresh(&self, issuer: String) -> Result<(), String> {
        let _asking = self.asking.lock().await;
        let last = self.last_asked.lock().clone();
        if let Some((_, outcome)) = last.filter(|_| !self.is_due(ASK_AT_MOST_EVERY)) {
            return outcome;
        }
        let outcome = fetch_published(issuer)
            .await
            .map(|published| *self.known.lock() = Some(Arc::new(published)))
            .inspect_err(|error| tracing::warn!(%error, "cannot fetch the OIDC provider's keys"));
        *self.last_asked.lock() = Some((Instant::now(), outcome.clone()));
        outcome
    }

    fn is_due(&self, interval: Duration) -> bool {
        self.last_asked.lock().as_ref().is_none_or(|(at, _)| at.elapsed() >= interval)
    }
}

async fn fetch_published(issuer: String) -> Result<Published, String> {
    #[derive(Deserialize)]
    struct KeySet {
        keys: Vec<Key>,
    }
    let discovery = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
    let endpoints: Endpoints = get(&discovery).await?;
    let KeySet { keys } = get(&endpoints.jwks_uri).await?;
    Ok(Published { issuer, keys, endpoints, at: Instant::now() })
}

/// Not with the node's own client, which shows the cluster secret to whomever it calls.
pub(super) fn client_for(url: &Url) -> reqwest::Result<reqwest::Client> {
    let client = reqwest::Client::builder().timeout(TIMEOUT).redirect(reqwest::redirect::Policy::none());
    let client = if url.scheme() == "https" { client } else { client.no_proxy().tls_certs_only([]) };
    client.build()
}

async fn get<T: DeserializeOwned>(url: &str) -> Result<T, String> {
    let url = trusted_url(url)?;
    let reply = async { client_for(&url)?.get(url).send().await?.error_for_status()?.json().await };
    reply.await.map_err(|error| format!("{error:?}"))
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};
    use axum::Json;
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    use serde_json::json;

    use super::*;

    fn user(change: Value) -> Result<User, ApiError> {
        let provider = json!({"issuer": "https://a", "audience": "us", "user_claim": "email", "admin_group": "ops"});
        let claims = json!({"iss": "https://a", "aud": ["them", "us"], "exp": 1000, "email": "ann@a"});
        let mut claims: Claims = serde_json::from_value(claims).unwrap();
        claims.extend(change.as_object().unwrap().clone());
        serde_json::from_value::<Provider>(provider).unwrap().user(&claims, 900.0)
    }

    #[test]
    fn every_claim_that_limits_a_token_is_checked() {
        assert_eq!(user(json!({"aud": "us", "groups": []})).unwrap(), User::named("ann@a"));
        assert!(user(json!({"groups": ["dev", "ops"]})).unwrap().admin);
        let wrong = json!({
            "iss": "https://b", "aud": "user", "exp": 860, "nbf": 940, "email": "", "email_verified": false
        });
        for (claim, value) in wrong.as_object().unwrap() {
            assert!(user(json!({ claim: value })).is_err(), "{claim}");
        }
        for claim in ["iss", "aud", "exp", "email"] {
            assert!(user(json!({ claim: null })).is_err(), "{claim}");
        }
    }

    #[test]
    fn a_claim_of_another_type_is_not_taken_for_an_absent_one() {
        for verdict in [json!("false"), json!("False"), json!(0), json!(null), json!([true])] {
            assert!(user(json!({ "email_verified": verdict })).is_err(), "{verdict}");
        }
        assert!(user(json!({"email_verified": true})).is_ok() && user(json!({"email_verified": "true"})).is_ok());
        assert!(user(json!({"nbf": "940"})).is_err() && user(json!({"nbf": 900})).is_ok());
        assert_eq!(user(json!({"_claim_names": {"groups": "src1"}})).unwrap().groups, None);
    }

    #[test]
    fn a_token_that_does_not_tell_its_groups_may_be_in_any() {
        for claims in
            [json!({"groups": null}), json!({"groups": [{"name": "a"}]}), json!({"hasgroups": true}), json!({})]
        {
            assert_eq!(user(claims.clone()).unwrap().groups, None, "{claims}");
        }
        let provider = json!({"issuer": "https://a", "audience": "us", "groups_claim": "roles"});
        let provider: Provider = serde_json::from_value(provider).unwrap();
        let groups = |claim: &str| {
            let claims = json!({"iss": "https://a", "aud": "us", "exp": 1000, "sub": "ann", claim: []});
            provider.user(claims.as_object().unwrap(), 900.0).unwrap().groups
        };
        assert_eq!((groups("roles"), groups("other")), (Some(Vec::new()), None));
    }

    #[tokio::test]
    async fn a_node_that_has_been_idle_takes_no_key_that_was_withdrawn_meanwhile() {
        let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let issuer = format!("http://{}", socket.local_addr().unwrap());
        let encode = |bytes: &[u8]| BASE64_URL_SAFE_NO_PAD.encode(bytes);
        let pair = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap();
        let (x, y) = pair.public_key().as_ref()[1..].split_at(32);
        let key = json!({"kty": "EC", "crv": "P-256", "x": encode(x), "y": encode(y)});
        let published = Arc::new(Mutex::new(json!({"jwks_uri": issuer, "keys": [key]})));
        let served = published.clone();
        let router = axum::Router::new().fallback(async move || Json(served.lock().clone()));
        tokio::spawn(axum::serve(socket, router).into_future());

        let claims = json!({"iss": issuer, "aud": "us", "exp": 1e12, "sub": "ann"});
        let signed = [json!({"alg": "ES256"}), claims].map(|part| encode(part.to_string().as_bytes())).join(".");
        let signature = pair.sign(&aws_lc_rs::rand::SystemRandom::new(), signed.as_bytes()).unwrap();
        let token = format!("{signed}.{}", encode(signature.as_ref()));
        let (token, cache) = (Token::parse(&token).unwrap(), Arc::new(KeyCache::default()));
        let provider = serde_json::from_value(json!({"issuer": issuer, "audience": "us"})).unwrap();
        assert!(cache.user(&provider, &token).await.is_ok());

        published.lock()["keys"] = json!([]);
        let long_ago = Instant::now() - REFRESH_AFTER;
        cache.last_asked.lock().as_mut().unwrap().0 = long_ago;
        Arc::get_mut(cache.known.lock().as_mut().unwrap()).unwrap().at = long_ago;
        assert_eq!(cache.user(&provider, &token).await.unwrap_err().error.code, ErrorCode::Unauthenticated);
    }
}
