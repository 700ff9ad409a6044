//! One statement as a row of the history. It is read from the statement's line of the audit log.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Float64Array, Int64Array, ListArray, ListBuilder, RecordBatch, StringViewArray,
    StringViewBuilder, TimestampMicrosecondArray,
};
use arrow::datatypes::{Int64Type, SchemaRef};
use chrono::{DateTime, Utc};
use holdfast_protocol::Clearance;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::audit::common_start;
use crate::bill::Bill;

/// The rights that a statement was sent with. Its user must show as many to see it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rights {
    pub clearance: Clearance,
    pub credential: Option<u64>,
    pub groups: Vec<u64>,
    /// Whether its figures would tell its user of rows that a view leaves out.
    pub has_barrier: bool,
}

/// Only admins see a statement whose rights are not known.
impl Default for Rights {
    fn default() -> Self {
        Self { clearance: Clearance::Admin, credential: None, groups: Vec::new(), has_barrier: false }
    }
}

#[derive(Deserialize)]
pub struct Row {
    id: String,
    at: DateTime<Utc>,
    user: String,
    principal: Option<String>,
    source: Option<String>,
    #[serde(default)]
    tags: Vec<String>,
    #[serde(default)]
    groups: Vec<String>,
    address: Option<String>,
    catalog: Option<String>,
    schema: Option<String>,
    sql: String,
    state: String,
    error_code: Option<String>,
    error: Option<String>,
    class: Option<String>,
    #[serde(default)]
    tables: Vec<String>,
    target: Option<String>,
    elapsed_ms: Option<u64>,
    queued_ms: Option<u64>,
    rows: Option<u64>,
    scanned_bytes: Option<u64>,
    bill: Option<Bill>,
    #[serde(default)]
    rights: Rights,
    #[serde(skip)]
    pub line_bytes: u64,
}

impl Row {
    /// Returns `None` for a line that is not about a statement.
    pub fn parse(line: &[u8]) -> Option<Self> {
        Some(Self { line_bytes: line.len() as u64, ..serde_json::from_slice(line).ok()? })
    }

    pub fn created_us(&self) -> i64 {
        self.at.timestamp_micros()
    }

    pub fn end_us(&self) -> i64 {
        self.created_us() + self.elapsed_ms.unwrap_or(0) as i64 * 1000
    }

    /// The values of the columns `end` and `_key`. Two lines that agree in these are about one statement.
    pub fn identity(&self) -> (i64, i64) {
        let parts = (&self.id, &self.user, common_start(&self.sql), self.elapsed_ms);
        (self.end_us(), xxh3_64(&serde_json::to_vec(&parts).expect("texts and numbers are JSON")) as i64)
    }
}

/// The columns that are NULL for a user who has read through a barrier.
pub const CONCEALED: [&str; 9] = [
    "tables",
    "queued_time_ms",
    "scanned_bytes",
    "reused_bytes",
    "core_seconds",
    "store_gets",
    "store_puts",
    "cross_zone_bytes",
    "price",
];

pub fn schema() -> SchemaRef {
    to_batch(&[]).schema()
}

/// Users never see the columns whose names begin with an underscore. New columns go last, since older files lack them.
pub fn to_batch(rows: &[Row]) -> RecordBatch {
    let texts = |of: fn(&Row) -> Option<&String>| Arc::new(StringViewArray::from_iter(rows.iter().map(of))) as ArrayRef;
    let numbers = |of: fn(&Row) -> Option<u64>| {
        Arc::new(Int64Array::from_iter(rows.iter().map(|row| Some(of(row)? as i64)))) as ArrayRef
    };
    let reals = |of: fn(&Row) -> Option<f64>| Arc::new(Float64Array::from_iter(rows.iter().map(of))) as ArrayRef;
    let times = |of: fn(&Row) -> i64| {
        Arc::new(TimestampMicrosecondArray::from_iter_values(rows.iter().map(of)).with_timezone("UTC")) as ArrayRef
    };
    let lists = |of: fn(&Row) -> &Vec<String>| {
        let mut lists = ListBuilder::new(StringViewBuilder::new());
        rows.iter().for_each(|row| lists.append_value(of(row).iter().map(Some)));
        Arc::new(lists.finish()) as ArrayRef
    };
    let groups = rows.iter().map(|row| Some(row.rights.groups.iter().map(|group| Some(*group as i64))));
    let columns = [
        ("query_id", texts(|row| Some(&row.id))),
        ("created", times(Row::created_us)),
        ("end", times(Row::end_us)),
        ("user", texts(|row| Some(&row.user))),
        ("state", texts(|row| Some(&row.state))),
        ("query", texts(|row| Some(&row.sql))),
        ("error_code", texts(|row| row.error_code.as_ref())),
        ("error", texts(|row| row.error.as_ref())),
        ("principal", texts(|row| row.principal.as_ref())),
        ("source", texts(|row| row.source.as_ref())),
        ("tags", lists(|row| &row.tags)),
        ("address", texts(|row| row.address.as_ref())),
        ("catalog", texts(|row| row.catalog.as_ref())),
        ("schema", texts(|row| row.schema.as_ref())),
        ("class", texts(|row| row.class.as_ref())),
        ("tables", lists(|row| &row.tables)),
        ("target", texts(|row| row.target.as_ref())),
        ("elapsed_ms", numbers(|row| row.elapsed_ms)),
        ("queued_time_ms", numbers(|row| row.queued_ms)),
        ("rows", numbers(|row| row.rows)),
        ("scanned_bytes", numbers(|row| row.scanned_bytes)),
        ("reused_bytes", numbers(|row| Some(row.bill?.reused_bytes))),
        ("core_seconds", reals(|row| Some(row.bill?.core_seconds))),
        ("store_gets", numbers(|row| Some(row.bill?.store_gets))),
        ("store_puts", numbers(|row| Some(row.bill?.store_puts))),
        ("cross_zone_bytes", numbers(|row| Some(row.bill?.cross_zone_bytes))),
        ("price", reals(|row| Some(row.bill?.price))),
        ("_key", numbers(|row| Some(row.identity().1 as u64))),
        ("_clearance", numbers(|row| Some(row.rights.clearance as u64))),
        ("_credential", numbers(|row| row.rights.credential)),
        ("_groups", Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(groups))),
        ("_has_barrier", Arc::new(BooleanArray::from_iter(rows.iter().map(|row| Some(row.rights.has_barrier))))),
        ("groups", lists(|row| &row.groups)),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, values)| (name, values, true)))
        .expect("every column has one value for each row")
}
