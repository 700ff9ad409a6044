//! The tables `system.runtime.queries` and `system.runtime.nodes`. Their rows are fixed when the query is planned.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
    TimestampMillisecondArray,
};
use arrow::error::ArrowError;
use holdfast_ledger::Digest;
use holdfast_net::User;
use holdfast_protocol::{ErrorCode, QueryError};
use serde::Serialize;

use super::Queries;
use super::list::Node;
use crate::bill::{Bill, Prices};

const QUERIES_LISTED: usize = 10_000;

impl Queries {
    /// As one user may see it.
    pub async fn runtime_table(&self, user: &User, name: &str) -> Result<Option<RecordBatch>, QueryError> {
        let rows = match name {
            "queries" => match self.list(user, QUERIES_LISTED).await? {
                (digests, true) => queries(&digests, &self.node.settings.prices),
                (_, false) => {
                    return Err(QueryError::new(ErrorCode::StoreUnavailable, "cannot read all the queries"));
                }
            },
            "nodes" => nodes(&self.nodes_for(user).await),
            _ => return Ok(None),
        };
        rows.map(Some).map_err(|error| QueryError::new(ErrorCode::Internal, error.to_string()))
    }
}

fn queries(rows: &[Digest], prices: &Prices) -> Result<RecordBatch, ArrowError> {
    let accepted_at = TimestampMicrosecondArray::from_iter_values(rows.iter().map(|row| row.accepted_at_us));
    let billed = |item: fn(Bill) -> f64| -> ArrayRef {
        Arc::new(Float64Array::from_iter_values(rows.iter().map(|row| item(prices.bill(&row.stats)))))
    };
    let times = |age_ms: fn(&Digest) -> Option<u64>| -> ArrayRef {
        let times = rows.iter().map(|row| Some(row.accepted_at_us / 1000 + age_ms(row)? as i64));
        Arc::new(TimestampMillisecondArray::from_iter(times).with_timezone("UTC"))
    };
    table([
        ("id", texts(rows, |row| &row.id)),
        ("user", texts(rows, |row| &row.user)),
        ("class", texts(rows, |row| row.class)),
        ("state", texts(rows, |row| row.state)),
        ("error_code", texts(rows, |row| row.error)),
        ("owner", texts(rows, |row| row.owner)),
        ("accepted_at", Arc::new(accepted_at.with_timezone("UTC"))),
        ("elapsed_ms", counts(rows, |row| row.elapsed_ms)),
        ("rows", counts(rows, |row| row.rows)),
        ("tasks", counts(rows, |row| row.stats.tasks)),
        ("tasks_finished", counts(rows, |row| row.stats.tasks_finished)),
        ("tasks_rerun", counts(rows, |row| row.stats.tasks_rerun)),
        ("takeovers", counts(rows, |row| u64::from(row.stats.takeovers))),
        ("cpu_ms", counts(rows, |row| row.stats.cpu_ms)),
        ("wasted_ms", counts(rows, |row| row.stats.wasted_ms)),
        ("scanned_bytes", counts(rows, |row| row.stats.scanned_bytes)),
        ("shuffled_bytes", counts(rows, |row| row.stats.shuffled_bytes)),
        ("core_seconds", billed(|bill| bill.core_seconds)),
        ("store_gets", counts(rows, |row| row.stats.store_gets)),
        ("store_puts", counts(rows, |row| row.stats.store_puts)),
        ("cross_zone_bytes", counts(rows, |row| row.stats.cross_zone_bytes)),
        ("price", billed(|bill| bill.price)),
        ("sql", texts(rows, |row| &row.sql)),
        ("reused_bytes", counts(rows, |row| row.stats.reused_bytes)),
        ("source", texts(rows, |row| &row.source)),
        // The rest have Trino's names.
        ("query_id", texts(rows, |row| &row.id)),
        ("query", texts(rows, |row| &row.sql)),
        ("queued_time_ms", counts(rows, |row| row.stats.admitted_ms)),
        ("created", times(|_| Some(0))),
        ("started", times(|row| row.stats.admitted_ms)),
        ("end", times(|row| row.elapsed_ms)),
    ])
}

fn nodes(rows: &[Node]) -> Result<RecordBatch, ArrowError> {
    table([
        ("id", texts(rows, |row| row.id)),
        ("role", texts(rows, |row| row.role)),
        ("state", texts(rows, |row| row.state)),
        ("url", texts(rows, |row| &row.url)),
        ("pool", texts(rows, |row| row.worker().map(|worker| &worker.pool))),
        ("zone", texts(rows, |row| row.worker().and_then(|worker| worker.zone.as_ref()))),
        ("slots", counts(rows, |row| row.worker().map(|worker| u64::from(worker.slots)))),
        ("memory_bytes", counts(rows, |row| row.worker().map(|worker| worker.memory_bytes))),
        ("attempts", counts(rows, |row| row.worker().map(|worker| u64::from(worker.attempts)))),
        ("unsaved_bytes", counts(rows, |row| row.worker().map(|worker| worker.unsaved_bytes))),
        // The rest have Trino's names. Clients choose their statements by the version.
        ("node_id", texts(rows, |row| row.id)),
        ("http_uri", texts(rows, |row| &row.url)),
        ("node_version", texts(rows, |_| holdfast_functions::DIALECT_VERSION)),
        ("coordinator", Arc::new(BooleanArray::from_iter(rows.iter().map(|row| Some(row.worker().is_none()))))),
    ])
}

fn table<const N: usize>(columns: [(&str, ArrayRef); N]) -> Result<RecordBatch, ArrowError> {
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, values)| (name, values, true)))
}

/// Each value as the HTTP API spells it.
fn texts<'a, R, V: Serialize>(rows: &'a [R], value: impl Fn(&'a R) -> V) -> ArrayRef {
    let text = |row| serde_json::json!(value(row)).as_str().map(str::to_owned);
    Arc::new(rows.iter().map(text).collect::<StringArray>())
}

fn counts<R, V: Into<Option<u64>>>(rows: &[R], value: impl Fn(&R) -> V) -> ArrayRef {
    Arc::new(rows.iter().map(|row| value(row).into().map(|count| count as i64)).collect::<Int64Array>())
}
