//! How a coordinator proves itself to a REST catalog. Secrets come from the environment, since anyone on the machine can
//! read a command line.

use std::time::{Duration, Instant};

use holdfast_metastore::aws::SigV4;
use holdfast_protocol::{ErrorCode, QueryError};
use holdfast_tables::error::{Result, internal, unsupported};
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use reqwest::redirect::Policy;
use reqwest::{Client, Request};
use serde::Deserialize;
use tokio::sync::Mutex;
use url::Url;

use super::client::TIMEOUT;

/// A bearer token.
const TOKEN_VARIABLE: &str = "ICEBERG_TOKEN";
/// `client_id:secret`, to be exchanged for tokens.
const CREDENTIAL_VARIABLE: &str = "ICEBERG_CREDENTIAL";

pub enum Authenticator {
    Anonymous,
    Token(String),
    OAuth(OAuth),
    /// For Glue and S3 Tables.
    SigV4(SigV4),
}

/// OAuth 2's client credentials flow.
pub struct OAuth {
    http: Client,
    server: Url,
    form: String,
    /// With the time at which to renew it.
    token: Mutex<Option<(String, Instant)>>,
}

/// What the names of a catalog's own variables end in.
pub fn suffix(catalog: &str) -> String {
    catalog.to_uppercase().replace('-', "_")
}

/// A catalog's own variable, such as `ICEBERG_TOKEN_LAKE`, goes before the common ones, even if it is empty.
pub fn own_secrets(catalog: &str) -> Option<[Option<String>; 2]> {
    let own =
        [CREDENTIAL_VARIABLE, TOKEN_VARIABLE].map(|name| std::env::var(format!("{name}_{}", suffix(catalog))).ok());
    own.iter().any(Option::is_some).then_some(own)
}

impl Authenticator {
    pub fn new(catalog: &str, server: Url, scope: &str, gets_common_secrets: bool) -> Result<Self> {
        let common = || [CREDENTIAL_VARIABLE, TOKEN_VARIABLE].map(|name| std::env::var(name).ok());
        let found = own_secrets(catalog).or_else(|| gets_common_secrets.then(common)).unwrap_or_default();
        Ok(match found.map(|value| value.filter(|value| !value.is_empty())) {
            [Some(credential), _] => Self::OAuth(OAuth::new(server, &credential, scope)?),
            [None, Some(token)] => Self::Token(token),
            [None, None] => Self::Anonymous,
        })
    }

    pub async fn sign(&self, mut request: Request) -> Result<Request> {
        let token = match self {
            Self::Anonymous => return Ok(request),
            Self::SigV4(signer) => return signer.sign(request).await,
            Self::Token(token) => token.clone(),
            Self::OAuth(oauth) => oauth.token().await?,
        };
        let mut header = HeaderValue::try_from(format!("Bearer {token}"))
            .map_err(|_| unsupported("its token has a character that no header may hold"))?;
        header.set_sensitive(true);
        request.headers_mut().insert(AUTHORIZATION, header);
        Ok(request)
    }

    /// After a refusal: the token may have been revoked, or its server restarted.
    pub async fn forget(&self) {
        if let Self::OAuth(oauth) = self {
            oauth.token.lock().await.take();
        }
    }

    pub fn remedy(&self, catalog: &str) -> String {
        match self {
            Self::SigV4(_) => "check the coordinator's AWS credentials, signing-name and signing-region".to_owned(),
            Self::Anonymous => format!("set {TOKEN_VARIABLE}_{0} or {CREDENTIAL_VARIABLE}_{0}", suffix(catalog)),
            _ => format!("check {TOKEN_VARIABLE} or {CREDENTIAL_VARIABLE}"),
        }
    }
}

impl OAuth {
    fn new(server: Url, credential: &str, scope: &str) -> Result<Self> {
        let (id, secret) = credential.split_once(':').unwrap_or(("", credential));
        let fields =
            [("grant_type", "client_credentials"), ("scope", scope), ("client_id", id), ("client_secret", secret)];
        let form = url::form_urlencoded::Serializer::new(String::new()).extend_pairs(fields).finish();
        let within_origin = Policy::custom(|step| match step.previous() {
            [first] if first.origin() == step.url().origin() => step.follow(),
            _ => step.stop(),
        });
        let http = Client::builder().timeout(TIMEOUT).redirect(within_origin).build().map_err(internal)?;
        Ok(Self { http, server, form, token: Mutex::new(None) })
    }

    async fn token(&self) -> Result<String> {
        let mut held = self.token.lock().await;
        if let Some((token, _)) = held.as_ref().filter(|(_, renewal)| Instant::now() < *renewal) {
            return Ok(token.clone());
        }
        let Grant { access_token, expires_in } = self.ask().await?;
        let half_life = Duration::from_secs(expires_in.unwrap_or(3600).min(86_400) / 2);
        *held = Some((access_token.clone(), Instant::now() + half_life));
        Ok(access_token)
    }

    async fn ask(&self) -> Result<Grant> {
        let unavailable = |reason: String| QueryError::new(ErrorCode::CatalogUnavailable, reason);
        let request = self.http.post(self.server.clone()).header(CONTENT_TYPE, "application/x-www-form-urlencoded");
        let response = request.body(self.form.clone()).send().await.map_err(|error| unavailable(error.to_string()))?;
        match response.status().as_u16() {
            200 => response.json().await.map_err(|_| unavailable("its token server's answer is malformed".into())),
            status @ (400 | 401 | 403) => {
                let message = format!("its token server answered {status}; check {CREDENTIAL_VARIABLE} and the scope");
                Err(QueryError::new(ErrorCode::PermissionDenied, message))
            }
            status => Err(unavailable(format!("its token server answered {status}"))),
        }
    }
}

#[derive(Deserialize)]
struct Grant {
    access_token: String,
    expires_in: Option<u64>,
}
