//! The session properties of Trino's that have no effect here.
//!
//! Most of them only steer how Trino plans or runs a query. Those are hints, and are ignored. One that would change an
//! answer is refused, and a limit that has no counterpart here comes with a warning.

use holdfast_protocol::{ErrorCode, QueryError};

use super::guards;
use super::session::PROPERTIES;

/// One name on each line. Those of a catalog begin with the dot that follows its name.
const HINTS: &str = include_str!("trino_hints.txt");
const HINT_PREFIX: &str = "fault_tolerant_execution_";

const FIXED: &str = "the engine has a fixed limit of its own";
/// Limits that people raise so that Trino will finish a query. Each has the reason why it does not apply.
const NOT_ENFORCED: [(&str, &str); 6] = [
    ("query_max_stage_count", "stages are not cut as in Trino"),
    ("max_grouping_sets", FIXED),
    ("max_recursion_depth", FIXED),
    (".max_partitions_per_writer", "a task may write any number of partitions"),
    (".expire_snapshots_min_retention", "expiry takes any threshold, and spares the snapshots of running queries"),
    (".remove_orphan_files_min_retention", "only --least-orphan-age-seconds sets the least threshold"),
];

/// Properties that change what a statement gives or does. Each has the one value that says what happens here, if any does.
const UNCHANGEABLE: [(&str, Option<&str>); 6] = [
    ("omit_datetime_type_precision", Some("false")),
    (".ignore_absent_partitions", Some("false")),
    (".insert_existing_partitions_behavior", Some("append")),
    (".orc_use_column_names", None),
    (".parquet_use_column_names", Some("true")),
    (".timestamp_precision", None),
];

/// A name that is at most this many edits from one that has an effect is taken for a slip of the finger.
const MOST_TYPOS: usize = 2;

#[derive(Debug, PartialEq, Eq)]
pub enum Ignored {
    Hint,
    /// Its user must be told, in these words.
    NotEnforced(String),
    /// Not even Trino has it, though another release or distribution may.
    Unknown,
}

/// For a name in lower case that is none of those with an effect. It fails if the property must not be ignored.
pub fn ignore(name: &str, value: &str) -> Result<Ignored, QueryError> {
    let key = without_catalog(name);
    if let Some((_, only)) = UNCHANGEABLE.iter().find(|(known, _)| *known == key) {
        let message = format!("the session property {name:.100} = '{value:.100}' is not supported");
        let is_so = only.is_some_and(|only| only.eq_ignore_ascii_case(value));
        return is_so.then_some(Ignored::Hint).ok_or_else(|| QueryError::new(ErrorCode::NotSupported, message));
    }
    if let Some((_, reason)) = NOT_ENFORCED.iter().find(|(known, _)| *known == key) {
        return Ok(Ignored::NotEnforced(format!("the session property {name:.100} is not enforced: {reason}")));
    }
    if key.starts_with(HINT_PREFIX) || HINTS.lines().any(|hint| hint == key) {
        return Ok(Ignored::Hint);
    }
    let key = key.trim_start_matches('.');
    let is_meant =
        |own: &&str| own.len().abs_diff(key.len()) <= MOST_TYPOS && strsim::osa_distance(own, key) <= MOST_TYPOS;
    match PROPERTIES
        .iter()
        .map(|[own, ..]| *own)
        .chain([guards::FILTERED_SCHEMAS, guards::IGNORE_STATISTICS])
        .find(is_meant)
    {
        Some(own) => {
            Err(QueryError::new(ErrorCode::BadRequest, format!("{}; did you mean {own}?", unknown(name).message)))
        }
        None => Ok(Ignored::Unknown),
    }
}

pub fn unknown(name: &str) -> QueryError {
    QueryError::new(ErrorCode::BadRequest, format!("there is no such session property as '{name:.100}'"))
}

/// What `SHOW SESSION` says of a property that is set, and that it does not always list.
pub(super) fn description(name: &str) -> &'static str {
    if guards::is_guard(name) { "Enforced, as in Trino" } else { "Has no effect here" }
}

fn without_catalog(name: &str) -> &str {
    &name[name.rfind('.').unwrap_or(0)..]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_changes_no_answer_is_ignored() {
        let outcome = |name, value| ignore(name, value).map_err(|error| error.code);
        assert_eq!(outcome("join_distribution_type", "BROADCAST"), Ok(Ignored::Hint));
        assert_eq!(outcome("lake.compression_codec", "ZSTD"), Ok(Ignored::Hint));
        assert_eq!(outcome("compression_codec", "ZSTD"), Ok(Ignored::Unknown));
        assert_eq!(outcome("hive.insert_existing_partitions_behavior", "APPEND"), Ok(Ignored::Hint));
        assert_eq!(outcome("hive.insert_existing_partitions_behavior", "OVERWRITE"), Err(ErrorCode::NotSupported));
        assert!(matches!(outcome("query_max_stage_count", "500"), Ok(Ignored::NotEnforced(_))));
        for slip in ["query_clas", "lake.query_partition_filter_requird", "lake.query_max_run_time"] {
            assert_eq!(outcome(slip, "true"), Err(ErrorCode::BadRequest));
        }
    }
}
