//! The session properties that refuse a statement, or change how it reads a catalog's tables, while it is planned.
//!
//! They travel among a submission's limits, and are checked for every statement, before any work can be reused.

use std::collections::BTreeMap;

use holdfast_connector::{TableName, is_same_snapshot, unfiltered_partition_columns};
use holdfast_protocol::{ErrorCode, QueryError};
use itertools::Itertools;

use crate::bind::PinnedTables;
use crate::metadata::check_catalog;
use crate::pin::reached;
use crate::plan::Plans;
use crate::{Tables, classify, limits, reads};

const FILTER_REQUIRED: &str = "query_partition_filter_required";
/// A JSON array. Unless it is empty, a filter is required in these schemas only.
pub(super) const FILTERED_SCHEMAS: &str = "query_partition_filter_required_schemas";
// It gains right answers from files whose bounds are wrong. It is off by default, since every row group is then read. Set it
// to read or copy such files. See journal/bugs/tables-damage-that-looks-sound.md.
pub(super) const IGNORE_STATISTICS: &str = "parquet_ignore_statistics";

/// A session's limits, by the names of their properties. `CATALOG.NAME` is for one catalog, and `NAME` for all others.
#[derive(Clone, Copy)]
pub struct Guards<'a>(pub &'a BTreeMap<String, String>);

impl Guards<'_> {
    /// A guard for a catalog whose name is misspelt would guard nothing.
    pub fn check_catalogs(self, tables: &dyn Tables) -> Result<(), QueryError> {
        self.0
            .keys()
            .filter_map(|name| name.rsplit_once('.'))
            .try_for_each(|(catalog, _)| check_catalog(catalog, tables))
    }

    fn get(&self, table: &TableName, name: &str) -> Option<&String> {
        self.0.get(&format!("{}.{name}", table.catalog)).or(self.0.get(name))
    }

    fn is_set(self, table: &TableName, name: &str) -> bool {
        self.get(table, name).is_some_and(|value| value.eq_ignore_ascii_case("true"))
    }

    pub(crate) fn ignore_statistics(self, table: &TableName) -> bool {
        self.is_set(table, IGNORE_STATISTICS)
    }

    pub(crate) fn require_partition_filter(self, table: &TableName) -> bool {
        let schemas = self.get(table, FILTERED_SCHEMAS).and_then(|list| schemas(list)).unwrap_or_default();
        self.is_set(table, FILTER_REQUIRED)
            && (schemas.is_empty() || schemas.iter().any(|schema| schema.to_lowercase() == table.schema))
    }
}

pub fn is_guard(name: &str) -> bool {
    matches!(name.rsplit('.').next(), Some(FILTER_REQUIRED | FILTERED_SCHEMAS | IGNORE_STATISTICS))
}

/// Fails if a guard's value makes no sense.
pub fn check_value(name: &str, value: &str) -> Result<(), QueryError> {
    let (is_valid, expected) = match name.ends_with(FILTERED_SCHEMAS) {
        true => (schemas(value).is_some(), "an array of names"),
        false => (value.to_lowercase().parse::<bool>().is_ok(), "true or false"),
    };
    is_valid.then_some(()).ok_or_else(|| QueryError::new(ErrorCode::BadRequest, format!("{name:.200} is {expected}")))
}

fn schemas(list: &str) -> Option<Vec<String>> {
    serde_json::from_str(list).ok()
}

/// As in Trino, it is enough that some filter that reaches the scan mentions a partition column.
pub(crate) fn check_partition_filters(bound: &Plans, tables: &PinnedTables) -> Result<(), QueryError> {
    let all = reached(tables).into_iter().map(|(_, table)| table).collect_vec();
    let guarded = all.iter().filter(|table| table.needs_partition_filter).collect_vec();
    if guarded.is_empty() {
        return Ok(());
    }
    bound.iter().try_for_each(limits::check_plan).map_err(|error| classify(&error))?;
    for scan in reads::of_statement(bound.clone(), None).map_err(|error| classify(&error))? {
        let Some(table) = guarded.iter().find(|it| is_same_snapshot(&*it.provider, &*scan.table)) else { continue };
        let columns = unfiltered_partition_columns(&*scan.table, &scan.filters);
        if columns.is_empty() {
            continue;
        }
        let message = match all.iter().any(|it| it.is_barrier()) || !table.denied.is_empty() {
            true => format!("{FILTER_REQUIRED} is set, and a table is read without a filter on a partition column"),
            false => {
                let (name, columns) = (table.path.join("."), columns.join(", "));
                format!("{FILTER_REQUIRED} is set, so {name} needs a filter on one of its partition columns: {columns}")
            }
        };
        return Err(QueryError::new(ErrorCode::QueryRejected, message));
    }
    Ok(())
}
