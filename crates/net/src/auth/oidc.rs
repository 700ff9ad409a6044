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
use super::{MAX_NAME_BYTES, User, unauthenticated};
use crate::ApiError;
use crate::clock::wall_us;

/// A key that the provider has withdrawn is trusted for about this long.
const REFRESH_AFTER: Duration = Duration::from_secs(300);
/// Anybody can send a token that no known key has signed, and so make a node ask again.
const ASK_AT_MOST_EVERY: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(3);
const CLOCK_SKEW_SECONDS: f64 = 30.0;

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Provider {
    issuer: String,
    audience: String,
    user_claim: Option<String>,
    groups_claim: Option<String>,
    admin_group: Option<String>,
}

impl Provider {
    pub fn check(&self) -> Result<(), String> {
        trusted_url(&self.issuer).map(drop)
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
        if time("nbf").is_some_and(|start| start - CLOCK_SKEW_SECONDS > now_seconds) {
            return Err(unauthenticated("the token is not valid yet"));
        }
        let user_claim = self.user_claim.as_deref().unwrap_or("sub");
        // Many providers let people type in any address.
        if user_claim == "email" && claims.get("email_verified") == Some(&Value::Bool(false)) {
            return Err(unauthenticated("the token's email address is not verified"));
        }
        let name = claims.get(user_claim).and_then(Value::as_str).filter(|it| (1..=MAX_NAME_BYTES).contains(&it.len()));
        let name = name.ok_or_else(|| unauthenticated(&format!("the token names no user in '{user_claim}'")))?;
        let groups = texts(claims.get(self.groups_claim.as_deref().unwrap_or("groups")));
        let admin = self.admin_group.as_ref().is_some_and(|group| groups.contains(group));
        Ok(User { name: name.to_owned(), admin, groups })
    }
}

/// A claim that is one text or a list of them.
fn texts(claim: Option<&Value>) -> Vec<String> {
    let values = claim.map_or(&[][..], |claim| claim.as_array().map_or(std::slice::from_ref(claim), Vec::as_slice));
    values.iter().filter_map(Value::as_str).map(str::to_owned).collect()
}

/// Whoever can answer in the provider's name can become any user.
fn trusted_url(text: &str) -> Result<Url, String> {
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
    /// Held while the provider is being asked.
    last_asked: tokio::sync::Mutex<Option<(Instant, Result<(), String>)>>,
}

struct Published {
    issuer: String,
    keys: Vec<Key>,
    at: Instant,
}

impl KeyCache {
    pub async fn user(self: &Arc<Self>, provider: &Provider, token: &Token<'_>) -> Result<User, ApiError> {
        if let Some(user) = self.by_known_keys(provider, token) {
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
        if known.at.elapsed() > REFRESH_AFTER && self.last_asked.try_lock().is_ok_and(|last| is_due(&last)) {
            let (cache, issuer) = (self.clone(), provider.issuer.clone());
            tokio::spawn(async move { cache.refresh(issuer).await });
        }
        Some(provider.user(&token.verify(&known.keys)?, wall_us() as f64 / 1e6))
    }

    async fn refresh(&self, issuer: String) -> Result<(), String> {
        let mut last = self.last_asked.lock().await;
        if let Some((_, outcome)) = last.as_ref().filter(|_| !is_due(&last)) {
            return outcome.clone();
        }
        let outcome = fetch_keys(&issuer)
            .await
            .map(|keys| *self.known.lock() = Some(Arc::new(Published { issuer, keys, at: Instant::now() })))
            .inspect_err(|error| tracing::warn!(%error, "cannot fetch the OIDC provider's keys"));
        *last = Some((Instant::now(), outcome.clone()));
        outcome
    }
}

fn is_due<T>(last_asked: &Option<(Instant, T)>) -> bool {
    last_asked.as_ref().is_none_or(|(at, _)| at.elapsed() >= ASK_AT_MOST_EVERY)
}

async fn fetch_keys(issuer: &str) -> Result<Vec<Key>, String> {
    #[derive(Deserialize)]
    struct Configuration {
        jwks_uri: String,
    }
    #[derive(Deserialize)]
    struct KeySet {
        keys: Vec<Key>,
    }
    let discovery = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
    let Configuration { jwks_uri } = get(&discovery).await?;
    Ok(get::<KeySet>(&jwks_uri).await?.keys)
}

/// Not with the node's own client, which shows the cluster secret to whomever it calls.
async fn get<T: DeserializeOwned>(url: &str) -> Result<T, String> {
    let url = trusted_url(url)?;
    let client = reqwest::Client::builder().timeout(TIMEOUT).redirect(reqwest::redirect::Policy::none());
    let client = if url.scheme() == "https" { client } else { client.no_proxy().tls_certs_only([]) };
    let reply = async { client.build()?.get(url).send().await?.error_for_status()?.json().await };
    reply.await.map_err(|error| format!("{error:?}"))
}

#[cfg(test)]
mod tests {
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
        assert_eq!(user(json!({"aud": "us"})).unwrap(), User::named("ann@a"));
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
}
