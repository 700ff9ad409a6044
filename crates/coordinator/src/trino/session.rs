//! The session, which the client keeps and sends in headers with each request.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method};
use holdfast_net::{ApiError, Sender};
use holdfast_protocol::{Class, ErrorCode, Optimizations, QueryError, Timeline};
use holdfast_sql::statement;
use holdfast_sql::statement::guards::Guards;
use holdfast_sql::statement::properties::{self, Ignored};
use holdfast_sql::statement::session::TIME_ZONE;
use url::form_urlencoded;

use super::{Trino, prepared, transaction};
use crate::access::VisibleTables;
use crate::http::BaseUrl;
use crate::limits::is_limit;
use crate::service::{Submission, parse_reuse, parse_zone};

/// Clients state their capabilities only in the `POST`, so each `nextUri` repeats the one that matters.
const IN_MILLISECONDS: &str = "times=ms";
/// The other parameter of a `nextUri`. It is left out for the first timeline.
const TIMELINE: &str = "timeline=";

const MOST_WARNINGS: usize = 10;

#[derive(Clone)]
pub struct Session {
    pub sender: Sender,
    /// This coordinator as the client reached it, perhaps through a load balancer.
    pub base_url: String,
    /// Whether the client can take times with other than three digits after the seconds.
    pub knows_precisions: bool,
    /// That of the cluster which gave the client its link.
    pub timeline: Timeline,
    pub(super) headers: HeaderMap,
}

impl FromRequestParts<Arc<Trino>> for Session {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, trino: &Arc<Trino>) -> Result<Self, ApiError> {
        let sender = Sender::from_request_parts(parts, trino).await?;
        let BaseUrl(base_url) = BaseUrl::from_request_parts(parts, &trino.service).await?;
        let capabilities = parts.headers.get("x-trino-client-capabilities").and_then(|names| names.to_str().ok());
        let parameters = parts.uri.query().unwrap_or_default().split('&');
        let timeline = parameters.clone().find_map(|it| it.strip_prefix(TIMELINE)?.parse().ok()).map(Timeline);
        let knows_precisions = match parts.method {
            Method::POST => capabilities.is_some_and(|names| names.contains("PARAMETRIC_DATETIME")),
            _ => !parameters.clone().any(|it| it == IN_MILLISECONDS),
        };
        Ok(Self {
            sender,
            base_url,
            knows_precisions,
            timeline: timeline.unwrap_or_default(),
            headers: parts.headers.clone(),
        })
    }
}

impl statement::session::Session for Session {
    fn prepared(&self, name: &str) -> Option<String> {
        prepared::from_header(self.pairs("x-trino-prepared-statement").find(|(other, _)| other == name)?.1)
    }

    fn property(&self, name: &str) -> Option<String> {
        self.properties().find(|(other, _)| other == name).map(|(_, value)| value)
    }

    fn check_property(&self, name: &str, value: &str) -> Result<(), QueryError> {
        with_property(name, value).map(drop)
    }

    fn property_names(&self) -> Vec<String> {
        self.properties().map(|(name, _)| name).filter(|name| name != transaction::PROPERTY).collect()
    }
}

impl Session {
    /// What ends each `nextUri`.
    pub fn query_string(&self) -> String {
        let times = (!self.knows_precisions).then(|| IN_MILLISECONDS.to_owned());
        let timeline = (self.timeline != Timeline::default()).then(|| format!("{TIMELINE}{}", self.timeline.0));
        let parameters = Vec::from_iter(times.into_iter().chain(timeline));
        if parameters.is_empty() { String::new() } else { format!("?{}", parameters.join("&")) }
    }

    pub fn submission(&self, sql: String) -> Result<Submission, QueryError> {
        let [catalog, schema] = ["x-trino-catalog", "x-trino-schema"].map(|name| self.header(name));
        let [time_zone, language] = ["x-trino-time-zone", "x-trino-language"].map(|name| self.header(name));
        let mut submission = Submission { sql, catalog, schema, time_zone, language, ..Submission::default() };
        for (name, value) in self.properties() {
            apply(&name, &value, &mut submission)?;
        }
        Ok(submission)
    }

    /// One for each property that is ignored, and that may be more than a hint.
    pub fn warnings(&self) -> Vec<String> {
        let warning =
            |(name, value): (String, String)| match apply(&name, &value, &mut Submission::default()).ok()?? {
                Ignored::Hint => None,
                Ignored::NotEnforced(warning) => Some(warning),
                Ignored::Unknown => Some(format!("{}, so it is ignored", properties::unknown(&name).message)),
            };
        self.properties().filter_map(warning).take(MOST_WARNINGS).collect()
    }

    fn properties(&self) -> impl Iterator<Item = (String, String)> {
        self.pairs("x-trino-session").map(|(name, value)| (name.trim().to_lowercase(), value))
    }

    pub fn header(&self, name: &str) -> Option<String> {
        let value = String::from_utf8_lossy(self.headers.get(name)?.as_bytes().trim_ascii());
        (!value.is_empty()).then(|| value.into_owned())
    }

    /// Each header is a list of `name=value`, both URL-encoded.
    fn pairs(&self, header: &str) -> impl Iterator<Item = (String, String)> {
        let items = self.headers.get_all(header).iter().flat_map(|value| value.as_bytes().split(|&byte| byte == b','));
        items.filter_map(|item| form_urlencoded::parse(item.trim_ascii()).into_owned().next())
    }
}

/// For `SET SESSION`, which refuses an unknown name. In a header that only gets a warning, since tools send some unasked.
pub fn check_property(name: &str, value: &str, tables: VisibleTables) -> Result<(), QueryError> {
    Guards(&with_property(name, value)?.limits).check_catalogs(&tables)
}

fn with_property(name: &str, value: &str) -> Result<Submission, QueryError> {
    let mut submission = Submission::default();
    match apply(name, value, &mut submission)? {
        Some(Ignored::Unknown) => Err(properties::unknown(name)),
        _ => Ok(submission),
    }
}

/// Returns `None` if the property has an effect.
fn apply(name: &str, value: &str, submission: &mut Submission) -> Result<Option<Ignored>, QueryError> {
    match (name, value) {
        ("query_class", "adhoc") => submission.class = Some(Class::Adhoc),
        ("query_class", "dashboard") => submission.class = Some(Class::Dashboard),
        ("query_class", _) => return Err(bad("query_class is 'adhoc' or 'dashboard'")),
        ("page_rows", _) => submission.page_rows = Some(value.parse().map_err(|_| bad("page_rows is a number"))?),
        ("reuse", _) => submission.reuse = Some(parse_reuse(value)?),
        ("disabled_optimizations", _) => {
            submission.disabled_optimizations = value.parse::<Optimizations>().map(|_| value.to_owned())?
        }
        (TIME_ZONE, _) => submission.time_zone = Some(parse_zone(value)?.to_string()),
        _ if is_limit(name, value)? => drop(submission.limits.insert(name.to_owned(), value.to_owned())),
        (transaction::PROPERTY, _) => {}
        _ => return properties::ignore(name, value).map(Some),
    }
    Ok(None)
}

pub fn encode(text: &str) -> String {
    form_urlencoded::byte_serialize(text.as_bytes()).collect()
}

fn bad(message: &str) -> QueryError {
    QueryError::new(ErrorCode::BadRequest, message)
}
