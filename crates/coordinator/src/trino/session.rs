//! The session, which the client keeps and sends in headers with each request.

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::header::HOST;
use axum::http::request::Parts;
use holdfast_net::{ApiError, User};
use holdfast_protocol::{Class, ErrorCode, QueryError};
use url::form_urlencoded;

use super::Service;
use crate::service::Submission;

pub struct Session {
    pub user: User,
    /// This coordinator as the client reached it, perhaps through a load balancer.
    pub base_url: String,
    headers: HeaderMap,
}

impl FromRequestParts<Service> for Session {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, service: &Service) -> Result<Self, ApiError> {
        let user = User::from_request_parts(parts, service).await?;
        let first = |name: &str| parts.headers.get(name)?.to_str().ok()?.split(',').next();
        let host = first("x-forwarded-host").or(first(HOST.as_str()));
        let host = host.ok_or_else(|| ApiError::new(ErrorCode::BadRequest, "the request names no host"))?;
        let is_tls =
            first("x-forwarded-proto").map_or(service.settings.node.tls_cert.is_some(), |name| name == "https");
        let base_url = format!("{}://{host}", if is_tls { "https" } else { "http" });
        Ok(Self { user, base_url, headers: parts.headers.clone() })
    }
}

impl Session {
    pub fn prepared(&self, name: &str) -> Option<String> {
        self.pairs("x-trino-prepared-statement").find(|(other, _)| other.eq_ignore_ascii_case(name)).map(|(_, sql)| sql)
    }

    /// Properties that are Trino's and not ours are ignored, since tools set them unasked.
    pub fn submission(&self, sql: String) -> Result<Submission, QueryError> {
        let mut submission = Submission { sql, class: None, page_rows: None };
        for (name, value) in self.pairs("x-trino-session") {
            apply(&name, &value, &mut submission)?;
        }
        Ok(submission)
    }

    /// Each header is a list of `name=value`, both URL-encoded.
    fn pairs(&self, header: &str) -> impl Iterator<Item = (String, String)> {
        let items = self.headers.get_all(header).iter().flat_map(|value| value.as_bytes().split(|&byte| byte == b','));
        items.filter_map(|item| form_urlencoded::parse(item.trim_ascii()).into_owned().next())
    }
}

pub fn check_property(name: &str, value: &str) -> Result<(), QueryError> {
    match apply(name, value, &mut Submission { sql: String::new(), class: None, page_rows: None })? {
        true => Ok(()),
        false => Err(bad("the session properties are query_class and page_rows")),
    }
}

/// Returns whether there is such a property.
fn apply(name: &str, value: &str, submission: &mut Submission) -> Result<bool, QueryError> {
    match (name, value) {
        ("query_class", "adhoc") => submission.class = Some(Class::Adhoc),
        ("query_class", "dashboard") => submission.class = Some(Class::Dashboard),
        ("query_class", _) => return Err(bad("query_class is 'adhoc' or 'dashboard'")),
        ("page_rows", _) => submission.page_rows = Some(value.parse().map_err(|_| bad("page_rows is a number"))?),
        _ => return Ok(false),
    }
    Ok(true)
}

pub fn encode(text: &str) -> String {
    form_urlencoded::byte_serialize(text.as_bytes()).collect()
}

fn bad(message: &str) -> QueryError {
    QueryError::new(ErrorCode::BadRequest, message)
}
