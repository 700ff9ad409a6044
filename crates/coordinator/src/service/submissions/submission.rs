//! What a client submits, and what it is answered.

use std::collections::BTreeMap;

use holdfast_functions::{CATALOG, SCHEMA, Zone};
use holdfast_ledger::abridge;
use holdfast_net::User;
use holdfast_protocol::{Class, ErrorCode, Origin, QueryContext, QueryError, QueryId, QueryLog};
use serde::{Deserialize, Serialize};

use super::Status;
use crate::access::AccessControl;

/// Peers send it in a codec without field names, so no field may be skipped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    pub sql: String,
    pub class: Option<Class>,
    pub page_rows: Option<u64>,
    pub catalog: Option<String>,
    pub schema: Option<String>,
    pub time_zone: Option<String>,
    /// With `false`, it neither uses the work of other queries nor leaves any for them.
    pub reuse: Option<bool>,
    /// As the session property of this name. See [`holdfast_protocol::Optimizations`].
    #[serde(default)]
    pub disabled_optimizations: String,
    /// That of a client of Trino's. It matters only to planning, so the ledger does not keep it.
    pub language: Option<String>,
    /// By the names of the session properties.
    #[serde(default)]
    pub limits: BTreeMap<String, String>,
}

/// The ledger keeps these names with the query, and a lookup of a longer one could only fail.
const MAX_NAME_BYTES: usize = 1_024;

impl Submission {
    /// Its catalog, schema and time zone, in the spelling that is stored.
    pub(super) fn session(&self) -> Result<[String; 3], QueryError> {
        let name = |given: &Option<String>, default: &str| match given.as_deref().unwrap_or(default) {
            name if (1..=MAX_NAME_BYTES).contains(&name.len()) => Ok(name.to_lowercase()),
            _ => {
                let message = format!("the name of a catalog or schema has from 1 to {MAX_NAME_BYTES} bytes");
                Err(QueryError::new(ErrorCode::BadRequest, message))
            }
        };
        let zone = self.time_zone.as_deref().map_or(Ok(Zone::UTC), parse_zone)?;
        Ok([name(&self.catalog, CATALOG)?, name(&self.schema, SCHEMA)?, zone.to_string()])
    }
}

/// The value of the session property `reuse`.
pub fn parse_reuse(value: &str) -> Result<bool, QueryError> {
    value.to_lowercase().parse().map_err(|_| QueryError::new(ErrorCode::BadRequest, "reuse is true or false"))
}

pub fn parse_zone(name: &str) -> Result<Zone, QueryError> {
    let advice = "write a name such as Europe/Paris, or an offset such as +05:30";
    Zone::parse(name)
        .ok_or_else(|| QueryError::new(ErrorCode::BadRequest, format!("there is no time zone '{name:.100}'; {advice}")))
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Submitted {
    /// False if an earlier request got there first.
    pub created: bool,
    pub status: Status,
}

/// A submission with what the front end that received it knew.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub user: User,
    pub origin: Origin,
    pub query: QueryId,
    pub submission: Submission,
    /// Another id under which this one try may be accepted, if no client has been told the first. See `deferred`.
    pub alias: Option<QueryId>,
}

impl Request {
    pub(super) fn is_repeat_of(&self, access: &AccessControl, log: &QueryLog) -> bool {
        let (accepted, sql) = (&log.acceptance, &self.submission.sql);
        let QueryContext { user, catalog, schema, time_zone, .. } = &*accepted.context;
        *user == self.user.name
            && access.may_read(&self.user, log)
            && self.submission.session().is_ok_and(|session| session.each_ref() == [catalog, schema, time_zone])
            && (accepted.sql == *sql || accepted.sql == abridge(sql))
    }
}
