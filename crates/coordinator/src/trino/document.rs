//! The one kind of document that answers every request of a statement.

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use arrow::error::ArrowError;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use holdfast_protocol::{Change, Column, ErrorCode, QueryError, QueryId, QueryState, QueryStats};
use serde::Serialize;
use serde_json::{Value, json};

use super::outcome::Outcome;
use super::session::Session;
use super::stats::Stats;
use super::types;
use super::wait::Wait;
use crate::json::{Spelling, type_of, write_rows};

const DATA_KEY: &[u8] = b",\"data\":";

/// A document without `nextUri` is the last. So a client takes one that lacks both it and an error for success.
#[derive(Serialize)]
pub struct Document {
    #[serde(flatten)]
    fields: Value,
    stats: Stats,
    /// Rows, already as JSON. It is empty if there are none.
    #[serde(skip)]
    data: Bytes,
    #[serde(skip)]
    statement_url: String,
    #[serde(skip)]
    query_string: String,
    #[serde(skip)]
    knows_precisions: bool,
}

impl Document {
    /// The last document of a statement that went well.
    pub fn new(session: &Session, query: &QueryId) -> Self {
        let (base_url, knows_precisions) = (&session.base_url, session.knows_precisions);
        let warning = |text| json!({ "warningCode": { "code": 0, "name": "IGNORED_PROPERTY" }, "message": text });
        let warnings = Vec::from_iter(session.warnings().into_iter().map(warning));
        let fields = json!({ "id": query, "infoUri": format!("{base_url}/#/queries/{query}"), "warnings": warnings });
        let statement_url = format!("{base_url}/v1/statement/{query}");
        let stats = Stats::new(QueryState::Complete, &QueryStats::default(), 0, 0);
        Self {
            fields,
            stats,
            data: Bytes::new(),
            statement_url,
            query_string: session.query_string(),
            knows_precisions,
        }
    }

    pub fn progress(self, state: QueryState, stats: &QueryStats, workers: usize, elapsed_ms: u64) -> Self {
        Self { stats: Stats::new(state, stats, workers, elapsed_ms), ..self }
    }

    pub fn continued_at(self, page: u64) -> Self {
        self.followed_by(&page.to_string())
    }

    pub fn followed_by_start(self, wait: Wait) -> Self {
        self.waiting_at("start", wait)
    }

    pub fn followed_by_repeat(self, encoded: &str, wait: Wait) -> Self {
        self.waiting_at(&format!("repeat/{encoded}"), wait)
    }

    fn waiting_at(mut self, path: &str, wait: Wait) -> Self {
        for parameter in wait.parameters() {
            self.query_string.push(if self.query_string.is_empty() { '?' } else { '&' });
            self.query_string.push_str(&parameter);
        }
        self.progress(QueryState::Queued, &QueryStats::default(), 0, 0).followed_by(path)
    }

    /// Trino's last document has no rows, and some clients rely on it.
    pub fn followed_by_end(self) -> Self {
        self.followed_by("end")
    }

    pub fn followed_by_outcome(self, outcome: &Outcome) -> Self {
        self.followed_by(&format!("outcome/{}", outcome.encode()))
    }

    fn followed_by(mut self, path: &str) -> Self {
        self.fields["nextUri"] = format!("{}/{path}{}", self.statement_url, self.query_string).into();
        if self.stats.state == "FINISHED" {
            self.stats.state = "RUNNING";
        }
        self
    }

    pub fn rows(self, columns: &[Column], batches: &[RecordBatch]) -> Result<Self, QueryError> {
        let data = encode_rows(columns, batches, self.knows_precisions)?;
        self.encoded_rows(columns, data.into())
    }

    /// `data` comes from [`encode_rows`].
    pub fn encoded_rows(mut self, columns: &[Column], data: Bytes) -> Result<Self, QueryError> {
        let described =
            columns.iter().map(|column| Ok(types::Column::new(&column.name, &type_of(column)?, self.knows_precisions)));
        self.fields["columns"] = json!(described.collect::<Result<Vec<_>, _>>().map_err(unfit)?);
        Ok(Self { data, ..self })
    }

    /// For a statement that changes the session, such as `PREPARE`.
    pub fn update(mut self, kind: &str) -> Self {
        self.fields["columns"] = json!([]);
        self.update_type(kind)
    }

    pub fn update_type(mut self, kind: &str) -> Self {
        self.fields["updateType"] = kind.into();
        self
    }

    /// For a statement that writes. Only one that writes rows has a result.
    pub fn written(mut self, change: &Change, count: &[RecordBatch]) -> Self {
        if !change.has_rows {
            self.data.clear();
            return self.update(&change.kind);
        }
        self.fields["updateType"] = change.kind.as_str().into();
        self.fields["updateCount"] = count.first().map(|row| row.column(0).as_primitive::<Int64Type>().value(0)).into();
        self
    }

    pub fn failed(mut self, error: &QueryError) -> Self {
        let (number, name, kind) = trino_error(error.code);
        let message =
            format!("{}{}", error.message, if error.code.retryable() { " (it may work if run again)" } else { "" });
        self.stats.state = "FAILED";
        self.fields["error"] = json!({
            "message": message, "errorCode": number, "errorName": name, "errorType": kind,
            "failureInfo": { "type": error.code.name(), "message": message, "suppressed": [], "stack": [] },
        });
        if let Some((line, column)) = location(&error.message) {
            let location = json!({ "lineNumber": line, "columnNumber": column });
            self.fields["error"]["failureInfo"]["errorLocation"] = location.clone();
            self.fields["error"]["errorLocation"] = location;
        }
        self
    }

    /// The little of Trino's `QueryInfo` that clients read.
    pub fn into_query_info(self, sql: &str) -> Value {
        let Self { fields, stats, .. } = self;
        json!({
            "queryId": fields["id"], "state": stats.state, "query": sql, "self": fields["infoUri"],
            "queryStats": stats, "failureInfo": fields["error"]["failureInfo"], "warnings": [],
        })
    }
}

/// The rows as a JSON array, or nothing if there are none.
pub fn encode_rows(columns: &[Column], batches: &[RecordBatch], knows_precisions: bool) -> Result<Vec<u8>, QueryError> {
    let mut data = Vec::new();
    if batches.iter().any(|batch| batch.num_rows() > 0) {
        write_rows(&mut data, columns, batches, Spelling::Trino { knows_precisions }).map_err(unfit)?;
    }
    Ok(data)
}

fn unfit(error: ArrowError) -> QueryError {
    QueryError::new(ErrorCode::InvalidValue, format!("a value has no form in Trino: {error}"))
}

/// A message about a place in the text starts with `line 1:8: `.
fn location(message: &str) -> Option<(u32, u32)> {
    let (line, column) = message.strip_prefix("line ")?.split_once(": ")?.0.split_once(':')?;
    Some((line.parse().ok()?, column.parse().ok()?))
}

/// Trino's own name where it has one for the same thing. Only an error that is not retryable is a `USER_ERROR`.
fn trino_error(code: ErrorCode) -> (u32, &'static str, &'static str) {
    const USER: &str = "USER_ERROR";
    const RESOURCES: &str = "INSUFFICIENT_RESOURCES";
    match code {
        ErrorCode::SyntaxError => (1, code.name(), USER),
        ErrorCode::Cancelled => (3, "USER_CANCELED", USER),
        ErrorCode::PermissionDenied => (4, code.name(), USER),
        ErrorCode::NotFound => (5, code.name(), USER),
        ErrorCode::FunctionNotFound => (6, code.name(), USER),
        ErrorCode::DivisionByZero => (8, code.name(), USER),
        ErrorCode::AlreadyExists => (12, code.name(), USER),
        ErrorCode::ConstraintViolation => (16, code.name(), USER),
        ErrorCode::SchemaNotEmpty => (30, code.name(), USER),
        ErrorCode::QueryRejected => (31, code.name(), USER),
        ErrorCode::NotSupported => (13, code.name(), USER),
        ErrorCode::NumericOverflow => (19, "NUMERIC_VALUE_OUT_OF_RANGE", USER),
        ErrorCode::SchemaNotFound => (45, code.name(), USER),
        ErrorCode::TableNotFound => (46, code.name(), USER),
        ErrorCode::ColumnNotFound => (47, code.name(), USER),
        ErrorCode::ExceededTimeLimit => (131_075, code.name(), RESOURCES),
        ErrorCode::ExceededCpuLimit => (131_077, code.name(), RESOURCES),
        ErrorCode::ExceededScanLimit => (131_081, code.name(), RESOURCES),
        ErrorCode::ExceededResultLimit => (131_072, code.name(), RESOURCES),
        ErrorCode::Overloaded => (131_074, "QUERY_QUEUE_FULL", RESOURCES),
        ErrorCode::OutOfMemory | ErrorCode::DiskFull => (131_072, code.name(), RESOURCES),
        ErrorCode::MemoryLimitExceeded => (131_079, "EXCEEDED_LOCAL_MEMORY_LIMIT", RESOURCES),
        ErrorCode::PlanningFailed | ErrorCode::QueryCrashesWorkers | ErrorCode::QueryCrashesCoordinators => {
            (65_536, code.name(), "INTERNAL_ERROR")
        }
        _ if code.retryable() => (65_536, code.name(), "INTERNAL_ERROR"),
        _ => (0, code.name(), USER),
    }
}

impl Document {
    pub fn into_json(self) -> Vec<u8> {
        let mut body = serde_json::to_vec(&self).expect("it has only text for keys");
        if !self.data.is_empty() {
            body.reserve_exact(DATA_KEY.len() + self.data.len());
            body.pop();
            body.extend_from_slice(DATA_KEY);
            body.extend_from_slice(&self.data);
            body.push(b'}');
        }
        body
    }
}

impl IntoResponse for Document {
    fn into_response(self) -> Response {
        json_response(self.into_json().into())
    }
}

pub fn json_response(body: Bytes) -> Response {
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}
