//! What the audit log says of one statement. docs/security.md lists the fields.

use chrono::{DateTime, NaiveDate, SecondsFormat};
use holdfast_ledger::{Digest, Unaudited, abridge_to};
use holdfast_net::clock::wall_us;
use holdfast_protocol::{ErrorCode, Origin, QueryError};
use serde_json::{Value, json};

use crate::bill::Prices;
use crate::history::Rights;

const MAX_SQL_BYTES: usize = 64 << 10;
/// These have not been checked yet.
const MAX_NAME_BYTES: usize = 256;
/// Of each text in a line that is to be short.
pub(super) const SHORT_BYTES: usize = 256;

/// One that has not become a query.
#[derive(Clone, Copy)]
pub struct Statement<'a> {
    pub user: &'a str,
    pub origin: &'a Origin,
    pub rights: &'a Rights,
    /// With the id, it makes all lines about the statement count as one.
    pub sent_at_us: i64,
    pub id: &'a str,
    pub sql: &'a str,
    pub catalog: Option<&'a str>,
    pub schema: Option<&'a str>,
}

pub(super) struct Line {
    /// When the statement was sent.
    pub day: NaiveDate,
    pub json: String,
    /// The same with the whole text of its query, if `json` has only the start. The history keeps this one.
    pub unabridged: Option<String>,
}

impl Line {
    pub fn of_query(query: &Unaudited, prices: &Prices) -> Self {
        let Unaudited { digest, catalog, schema, origin, tables, target } = query;
        let Digest { clearance, credential, has_barrier, .. } = *digest;
        let fields = json!({
            "id": digest.id,
            "user": digest.user,
            "catalog": catalog,
            "schema": schema,
            "sql": abridge_to(&digest.sql, MAX_SQL_BYTES),
            "tables": tables,
            "target": target,
            "state": digest.state,
            "error_code": digest.error,
            "elapsed_ms": digest.elapsed_ms,
            "rows": digest.rows,
            "scanned_bytes": digest.stats.scanned_bytes,
            "bill": prices.bill(&digest.stats),
            "class": digest.class,
            "queued_ms": digest.stats.admitted_ms,
            "rights": Rights { clearance, credential, groups: digest.groups.clone(), has_barrier },
        });
        let line = |fields| Self::new(digest.accepted_at_us, origin.as_ref(), fields);
        let unabridged = (digest.sql.len() > MAX_SQL_BYTES).then(|| {
            let mut whole = fields.clone();
            whole["sql"] = digest.sql.as_str().into();
            line(whole).json
        });
        Self { unabridged, ..line(fields) }
    }

    pub fn without_query(statement: Statement, refusal: Option<&QueryError>, is_short: bool) -> Self {
        let Statement { user, origin, rights, sent_at_us, id, sql, catalog, schema } = statement;
        let text = |text: &str, bytes| match is_short {
            // In JSON each of these would take six bytes.
            true => abridge_to(text, SHORT_BYTES).replace(char::is_control, " "),
            false => abridge_to(text, bytes),
        };
        let fields = json!({
            "id": text(id, MAX_NAME_BYTES),
            "user": user,
            "catalog": catalog.map(|it| text(it, MAX_NAME_BYTES)),
            "schema": schema.map(|it| text(it, MAX_NAME_BYTES)),
            "sql": text(sql, MAX_SQL_BYTES),
            "state": match refusal.map(|error| error.code) {
                None => "complete",
                Some(ErrorCode::Cancelled) => "cancelled",
                Some(ErrorCode::CommitUnknown) => "failed",
                Some(_) => "refused",
            },
            "error_code": refusal.map(|error| error.code),
            "error": refusal.map(|error| text(&error.message, MAX_SQL_BYTES)),
            "rights": rights,
        });
        Self::new(sent_at_us, Some(origin), fields)
    }

    /// Stands for the lines that there was no room for while the store took none.
    pub fn gap(lines: u64) -> Self {
        Self::new(wall_us(), None, json!({ "state": "gap", "lines_lost": lines }))
    }

    fn new(at_us: i64, origin: Option<&Origin>, mut fields: Value) -> Self {
        let at = DateTime::from_timestamp_micros(at_us).unwrap_or_default();
        fields["at"] = at.to_rfc3339_opts(SecondsFormat::Micros, true).into();
        if let Some(Origin { principal, source, address, tags, groups }) = origin {
            for (name, value) in [("principal", principal), ("source", source), ("address", address)] {
                fields[name] = value.as_str().into();
            }
            fields["tags"] = tags.as_slice().into();
            fields["groups"] = groups.as_slice().into();
        }
        Self { day: at.date_naive(), json: format!("{fields}\n"), unabridged: None }
    }
}
