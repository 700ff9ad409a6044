//! Runs the cases of `tests/sql`, whose README gives their format.

mod file;
mod values;

use std::path::Path;
use std::thread::Builder;

use holdfast_local::{Answer, Runner};
use holdfast_planner::PlannerSettings;
use holdfast_protocol::QueryError;
use holdfast_sql::MemoryTables;
use serde_json::Value;

use file::{Case, Expected};

const THREADS: usize = 8;
const STACK_BYTES: usize = 16 << 20;

#[test]
fn every_case_has_its_answer() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/sql");
    let wanted = std::env::var("CASES").unwrap_or_default();
    let mut cases = Vec::new();
    for entry in std::fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_name().unwrap().to_str().unwrap();
        if name.ends_with(".sql") && name.contains(&wanted) {
            cases.extend(file::read(name, &std::fs::read_to_string(&path).unwrap()));
        }
    }
    assert!(!cases.is_empty(), "no case is in a file called *{wanted}*");

    let count = cases.len();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().thread_stack_size(STACK_BYTES).enable_all().build().unwrap();
    let check_all = |cases: &[Case]| {
        let complain =
            |case: &Case| Some(format!("{}: {}\n{}\n", case.place, case.sql, runtime.block_on(check(case))?));
        cases.iter().filter_map(complain).collect::<Vec<_>>()
    };
    let failures: Vec<_> = std::thread::scope(|scope| {
        let thread =
            |cases| Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, move || check_all(cases)).unwrap();
        let threads: Vec<_> = cases.chunks(count.div_ceil(THREADS)).map(thread).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    assert!(failures.is_empty(), "\n{}\n{} of {count} cases failed", failures.join("\n"), failures.len());
}

/// What is wrong, if anything. In stages, aggregates send their states and all plans their functions over the wire.
async fn check(case: &Case) -> Option<String> {
    let stages =
        PlannerSettings { partition_bytes: 64, broadcast_bytes: 0, single_task_bytes: 0, ..Default::default() };
    for (way, settings) in [("", PlannerSettings::default()), (" in stages", stages)] {
        let mut runner = Runner::new(settings);
        runner.context.time_zone.clone_from(&case.zone);
        let outcome = runner.run(&case.sql, &MemoryTables::default()).await;
        if let Err(got) = compare(case, outcome) {
            return Some(format!("  expected: {}\n  got{way}: {got}", case.written));
        }
    }
    None
}

/// The error is what was got.
fn compare(case: &Case, outcome: Result<Answer, QueryError>) -> Result<(), String> {
    let answer = match (outcome, &case.expected) {
        (Err(error), Expected::Error { code, words }) if error.code.name() == code && error.message.contains(words) => {
            return Ok(());
        }
        (outcome, _) => outcome.map_err(|error| format!("fails {error}"))?,
    };
    let describe = |column: &holdfast_protocol::Column| match case.is_named {
        true => format!("{} {}", column.name, column.sql_type),
        false => column.sql_type.clone(),
    };
    let types = answer.columns.iter().map(describe).collect::<Vec<_>>().join(", ");
    let rows = values::rows(&answer).map_err(|error| format!("{types} | {error}"))?;
    match &case.expected {
        Expected::Rows { types: wanted, rows: all } if plain(wanted) == plain(&types) && are_same(case, all, &rows) => {
            Ok(())
        }
        _ => Err(format!("{types} | {}", Value::Array(rows))),
    }
}

/// Trino's protocol spells types with a space after each comma and intervals in capitals, unlike `typeof`.
fn plain(types: &str) -> String {
    let intervals = ["INTERVAL DAY TO SECOND", "INTERVAL YEAR TO MONTH"];
    intervals.iter().fold(types.replace(", ", ","), |types, interval| types.replace(interval, &interval.to_lowercase()))
}

fn are_same(case: &Case, expected: &[Value], rows: &[Value]) -> bool {
    let mut rest: Vec<_> = rows.iter().collect();
    let mut take = |wanted: &Value| {
        let found = rest.iter().position(|row| values::is_same(wanted, row, case.is_approximate));
        found.filter(|index| *index == 0 || !case.is_ordered()).map(|index| rest.remove(index)).is_some()
    };
    expected.len() == rows.len() && expected.iter().all(&mut take)
}
