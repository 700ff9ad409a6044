//! Gets a user's token from the OpenID Connect provider, by the authorization code flow with PKCE (RFC 7636).
//!
//! A node remembers nothing between the steps of a login, so each may go to another coordinator.

use std::str::FromStr;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use holdfast_protocol::ErrorCode;
use oauth2::{Client, PkceCodeVerifierS256, State};
use serde::Deserialize;

use super::oidc::{client_for, trusted_url};
use super::{Gate, unauthenticated};
use crate::ApiError;
use crate::secret::Digest;

/// How the cluster is registered with the provider: `[oidc.login]` in the users file.
#[derive(Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Registration {
    client_id: String,
    client_secret: Option<String>,
    /// These are asked for beside `openid`.
    #[serde(default)]
    scopes: Vec<String>,
    /// Further parameters of the authorization request, by which some providers are told the audience.
    #[serde(default)]
    parameters: std::collections::BTreeMap<String, String>,
}

/// Names a login to the browser and the provider. It is a hash of the secret with which the client fetches its token.
#[derive(Clone, Copy)]
pub struct LoginId([u8; 16]);

impl LoginId {
    pub fn new_secret() -> String {
        let mut bytes = [0; 32];
        aws_lc_rs::rand::fill(&mut bytes).expect("the system gives random bytes");
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn of(secret: &str) -> Self {
        Self(*Digest::of(secret.as_bytes()).derive("login id").first_chunk().expect("a digest is longer"))
    }
}

impl std::fmt::Display for LoginId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&BASE64_URL_SAFE_NO_PAD.encode(self.0))
    }
}

impl FromStr for LoginId {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok().and_then(|bytes| bytes.try_into().ok());
        bytes.map(Self).ok_or_else(|| ApiError::new(ErrorCode::BadRequest, "this link to a login is not whole"))
    }
}

/// The steps of a login. As an extractor, it refuses the request if login by browser is not set up.
pub struct Login {
    gate: Arc<Gate>,
    issuer: String,
    registration: Registration,
}

impl<S: Sync> FromRequestParts<S> for Login {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let of = |gate: &Arc<Gate>| {
            let users = gate.users.as_ref()?.borrow();
            let provider = users.provider.as_ref()?;
            Some(Self { registration: provider.login.clone()?, issuer: provider.issuer.clone(), gate: gate.clone() })
        };
        let missing = || ApiError::new(ErrorCode::NotFound, "login by browser needs [oidc.login] in the users file");
        parts.extensions.get().and_then(of).ok_or_else(missing)
    }
}

impl Login {
    /// Returns the provider's page for the browser to open, and the code verifier that it must bring back to `callback`.
    pub async fn begin(&self, id: LoginId, callback: &str) -> Result<(String, String), ApiError> {
        let verifier = PkceCodeVerifierS256::from(LoginId::new_secret());
        let mut page = self.client(callback).await?.0.authorize_url(&State::from_random(id.0));
        page.query_pairs_mut()
            .extend_pairs(verifier.authorize_url_params())
            .extend_pairs(&self.registration.parameters);
        Ok((page.into(), verifier.into()))
    }

    /// Exchanges the provider's code for a token that this cluster takes: the access token, or else the ID token.
    pub async fn finish(&self, code: &str, verifier: &str, callback: &str) -> Result<String, ApiError> {
        #[derive(Deserialize)]
        struct Tokens {
            access_token: String,
            id_token: Option<String>,
        }
        let (client, http) = self.client(callback).await?;
        let exchange = client.exchange_code(code).param("code_verifier", verifier).with_reqwest_client(&http);
        let refused = |error| unauthenticated(&format!("the OIDC provider gave no token: {}", with_cause(&error)));
        let Tokens { access_token, id_token } = exchange.execute().await.map_err(refused)?;
        let mut reasons = Vec::new();
        for (kind, token) in [("access", Some(access_token)), ("ID", id_token)] {
            let Some(token) = token else { continue };
            match self.gate.bearer(&token).await {
                Ok(_) => return Ok(token),
                Err(refusal) => reasons.push(format!("its {kind} token is refused: {}", refusal.error.message)),
            }
        }
        Err(unauthenticated(&format!("the OIDC provider knows you, but {}", reasons.join("; "))))
    }

    /// Encrypts what waits for a login's client, with a key that is derived from the cluster secret.
    pub fn seal(&self, id: LoginId, mut contents: Vec<u8>) -> Vec<u8> {
        let nonce = self.key().seal_in_place_append_tag(Aad::from(id.0), &mut contents).expect("a token is short");
        [&nonce.as_ref()[..], &contents].concat()
    }

    /// Returns `None` unless this cluster has sealed it for this login.
    pub fn open(&self, id: LoginId, sealed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, rest) = sealed.split_first_chunk::<NONCE_LEN>()?;
        Some(self.key().open_in_place(Nonce::from(nonce), Aad::from(id.0), &mut rest.to_vec()).ok()?.to_vec())
    }

    fn key(&self) -> RandomizedNonceKey {
        let secret = self.gate.cluster_secret.as_ref().expect("a node with users has a cluster secret");
        RandomizedNonceKey::new(&AES_256_GCM, &secret.derive("login key")).expect("a digest is as long as a key")
    }

    async fn client(&self, callback: &str) -> Result<(Client, reqwest::Client), ApiError> {
        let Registration { client_id, client_secret, scopes, .. } = &self.registration;
        let discovered = async {
            let endpoints = self.gate.keys.endpoints(&self.issuer).await?;
            let (page, tokens) =
                (trusted_url(&endpoints.authorization_endpoint)?, trusted_url(&endpoints.token_endpoint)?);
            let http = client_for(&tokens).map_err(|error| error.to_string())?;
            Ok((Client::new(client_id, page, tokens), http))
        };
        let (mut client, http) = discovered.await.map_err(|error: String| {
            tracing::warn!(%error, "cannot use the OIDC provider's endpoints");
            let error = ApiError::new(ErrorCode::Internal, "the OIDC provider cannot be reached");
            error.with_status(StatusCode::SERVICE_UNAVAILABLE)
        })?;
        client.set_redirect_url(trusted_url(callback).map_err(|why| ApiError::new(ErrorCode::BadRequest, why))?);
        client_secret.iter().for_each(|secret| client.set_client_secret(secret));
        client.add_scope("openid");
        scopes.iter().filter(|scope| *scope != "openid").for_each(|scope| client.add_scope(scope));
        Ok((client, http))
    }
}

fn with_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), |cause| format!("{error}: {cause}"))
}
