//! Login by browser, in Trino's protocol for external authentication. The console is one more client of it.
//!
//! ```text
//! client    any request                  401, which names a page for the browser and a URL with a new secret
//! browser   /#/login/<id>                the console asks whether its user has begun this login
//! browser   POST /oauth2/begin/<id>      a cookie with the code verifier, and the address of the provider's page
//! browser   GET /oauth2/callback         the provider's code is exchanged, and the token is left in the store, encrypted
//! client    GET /oauth2/token/<secret>   the token
//! ```
//!
//! Nothing is stored until the provider has vouched for a user, so strangers can fill nothing.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, Request, State};
use axum::http::header::{CACHE_CONTROL, COOKIE, SET_COOKIE, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use holdfast_net::{ApiError, Login, LoginId};
use holdfast_protocol::ErrorCode;
use holdfast_protocol::keys::LOGINS;
use object_store::ObjectStoreExt;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::Service;
use super::base_url::BaseUrl;
use crate::service::QueryService;

const CALLBACK: &str = "/oauth2/callback";
/// How long a user may take on the provider's pages.
const COOKIE_SECONDS: u32 = 900;
/// How long a token can be fetched.
const TOKEN_WAITS_FOR: Duration = Duration::from_secs(300);
/// Trino's Python client asks only five times, and gives up on a request after 30 seconds.
const LONG_POLL: Duration = Duration::from_secs(25);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Anybody may wait for a token, so this bounds the reads of the store in each interval.
static POLLS: Semaphore = Semaphore::const_new(32);

#[derive(Serialize, Deserialize)]
struct Waiting {
    token: String,
    /// By the ledger's clock.
    since_us: i64,
}

pub fn router() -> Router<Arc<QueryService>> {
    Router::new()
        .route("/oauth2/begin/{id}", post(begin))
        .route(CALLBACK, get(callback))
        .route("/oauth2/token/{secret}", get(token).delete(forget))
}

/// Makes each 401 offer a new login.
pub async fn challenge(
    login: Result<Login, ApiError>,
    base: Result<BaseUrl, ApiError>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = next.run(request).await;
    if let (StatusCode::UNAUTHORIZED, Ok(_), Ok(BaseUrl(base))) = (response.status(), login, base) {
        let secret = LoginId::new_secret();
        let page = format!("{base}/#/login/{}", LoginId::of(&secret));
        let offer = format!(r#"Bearer x_redirect_server="{page}", x_token_server="{}""#, token_url(&base, &secret));
        if let Ok(offer) = offer.parse() {
            response.headers_mut().insert(WWW_AUTHENTICATE, offer);
        }
    }
    response
}

async fn begin(login: Login, BaseUrl(base): BaseUrl, Path(id): Path<String>) -> Result<impl IntoResponse, ApiError> {
    let id = id.parse()?;
    let (page, verifier) = login.begin(id, &format!("{base}{CALLBACK}")).await?;
    Ok(([(SET_COOKIE, cookie(&base, id, &verifier, COOKIE_SECONDS))], Json(json!({ "url": page }))))
}

#[derive(Deserialize)]
struct Outcome {
    state: String,
    code: Option<String>,
    #[serde(default)]
    error: String,
    #[serde(default)]
    error_description: String,
}

/// A browser shows this answer, so a failure too leads to a page of the console.
async fn callback(
    State(service): Service,
    login: Login,
    BaseUrl(base): BaseUrl,
    headers: HeaderMap,
    Query(outcome): Query<Outcome>,
) -> Result<Response, ApiError> {
    let id = outcome.state.parse()?;
    if let Err(ApiError { error, .. }) = store_token(&service, &login, &base, &headers, id, outcome).await {
        let mut reason = url::form_urlencoded::Serializer::new(String::new());
        let reason = reason.append_pair("message", &error.message).finish();
        return Ok(Redirect::to(&format!("/#/login-failed/{id}/{reason}")).into_response());
    }
    Ok(([(SET_COOKIE, cookie(&base, id, "", 0))], Redirect::to(&format!("/#/signed-in/{id}"))).into_response())
}

async fn store_token(
    service: &QueryService,
    login: &Login,
    base: &str,
    headers: &HeaderMap,
    id: LoginId,
    Outcome { code, error, error_description, .. }: Outcome,
) -> Result<(), ApiError> {
    let failed = |why: &str| ApiError::new(ErrorCode::Unauthenticated, why);
    let code = code.ok_or_else(|| failed(&format!("the OIDC provider says {error:.80}: {error_description:.400}")))?;
    let verifier = verifier_in(headers, id)
        .ok_or_else(|| failed("this login has expired, or was begun in another browser; begin again"))?;
    let token = login.finish(&code, verifier, &format!("{base}{CALLBACK}")).await?;
    let waiting = serde_json::to_vec(&Waiting { token, since_us: service.node.ledger.clock().now_us() });
    let sealed = login.seal(id, waiting.expect("a text and a number are JSON"));
    service.node.store.put(&place_of(id), sealed.into()).await.map_err(unavailable)?;
    Ok(())
}

async fn token(State(service): Service, login: Login, base: BaseUrl, Path(secret): Path<String>) -> impl IntoResponse {
    let arrival = async {
        loop {
            let _turn = POLLS.acquire().await;
            match waiting_token(&service, &login, LoginId::of(&secret)).await {
                Some(token) => return token,
                None => sleep(POLL_INTERVAL).await,
            }
        }
    };
    let answer = match timeout(LONG_POLL, service.node.lifecycle.closing().run_until_cancelled(arrival)).await {
        Ok(Some(token)) => json!({ "token": token }),
        _ => json!({ "nextUri": token_url(&base.0, &secret) }),
    };
    ([(CACHE_CONTROL, "no-store")], Json(answer))
}

async fn waiting_token(service: &QueryService, login: &Login, id: LoginId) -> Option<String> {
    let sealed = service.node.store.get(&place_of(id)).await.ok()?.bytes().await.ok()?;
    let Waiting { token, since_us } = serde_json::from_slice(&login.open(id, &sealed)?).ok()?;
    (since_us > service.node.ledger.clock().us_before(TOKEN_WAITS_FOR)).then_some(token)
}

/// A client says that it has its token. The collector deletes those of clients that never say so.
async fn forget(State(service): Service, _: Login, Path(secret): Path<String>) -> Result<StatusCode, ApiError> {
    match service.node.store.delete(&place_of(LoginId::of(&secret))).await {
        Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(StatusCode::NO_CONTENT),
        Err(error) => Err(unavailable(error)),
    }
}

/// The cookie ties a login to the browser whose user has confirmed it.
fn cookie(base: &str, id: LoginId, verifier: &str, seconds: u32) -> String {
    let secure = if base.starts_with("https:") { "; Secure" } else { "" };
    format!("login-{id}={verifier}; Path={CALLBACK}; Max-Age={seconds}; HttpOnly; SameSite=Lax{secure}")
}

fn verifier_in(headers: &HeaderMap, id: LoginId) -> Option<&str> {
    let lists = headers.get_all(COOKIE).iter().filter_map(|list| std::str::from_utf8(list.as_bytes()).ok());
    lists.flat_map(|list| list.split(';')).find_map(|cookie| cookie.trim().strip_prefix(&format!("login-{id}=")))
}

fn token_url(base: &str, secret: &str) -> String {
    format!("{base}/oauth2/token/{secret}")
}

fn place_of(id: LoginId) -> object_store::path::Path {
    format!("{LOGINS}/{id}").into()
}

/// The store's own words would tell a stranger where it is.
fn unavailable(error: object_store::Error) -> ApiError {
    tracing::warn!(%error, "a login cannot use the store");
    ApiError::new(ErrorCode::StoreUnavailable, "the store cannot be reached; sign in again later")
}
