//! Holds the crates' imports to what ARCHITECTURE.md says of them. What tests import does not count.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

const COORDINATOR_SIDE: [&str; 7] = ["coordinator", "planner", "sql", "catalog", "metastore", "formats", "connector"];
const WORKER_SIDE: [&str; 4] = ["worker", "exec", "scan", "write"];

fn root() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

/// For each of our crates, those of ours that it imports directly.
fn imports() -> BTreeMap<String, Vec<String>> {
    let of_crate = |folder: std::io::Result<fs::DirEntry>| {
        let folder = folder.unwrap();
        let manifest: toml::Table = fs::read_to_string(folder.path().join("Cargo.toml")).unwrap().parse().unwrap();
        let names =
            manifest.get("dependencies").and_then(toml::Value::as_table).into_iter().flat_map(toml::Table::keys);
        let ours = names.filter_map(|name| name.strip_prefix("holdfast-")).map(str::to_owned).collect();
        (folder.file_name().into_string().unwrap(), ours)
    };
    fs::read_dir(root().join("crates")).unwrap().map(of_crate).collect()
}

fn reached<'a>(from: &str, imports: &'a BTreeMap<String, Vec<String>>) -> BTreeSet<&'a str> {
    imports[from].iter().flat_map(|next| reached(next, imports).into_iter().chain([next.as_str()])).collect()
}

#[test]
fn the_two_sides_never_import_each_other() {
    let imports = imports();
    for (side, other_side) in [(&COORDINATOR_SIDE[..], &WORKER_SIDE[..]), (&WORKER_SIDE, &COORDINATOR_SIDE)] {
        for name in side {
            let crossing = Vec::from_iter(reached(name, &imports).into_iter().filter(|it| other_side.contains(it)));
            assert!(
                crossing.is_empty(),
                "{name} imports {crossing:?}: move what they share to plan, tables or functions"
            );
        }
    }
}

#[test]
fn a_statement_is_planned_without_any_format_or_metastore() {
    let imports = imports();
    for name in ["planner", "sql", "connector"] {
        let reached = reached(name, &imports);
        let heavy = Vec::from_iter(
            ["catalog", "metastore", "formats", "iceberg"].into_iter().filter(|it| reached.contains(it)),
        );
        assert!(heavy.is_empty(), "{name} imports {heavy:?}: ask through a trait of connector");
    }
}

/// The source files of these crates that have one of the words, as paths below `crates/`.
fn files_that_say(crates: &[&str], words: &[&str]) -> Vec<String> {
    let folder = root().join("crates");
    let (mut unvisited, mut found) = (Vec::from_iter(crates.iter().map(|it| folder.join(it).join("src"))), Vec::new());
    while let Some(path) = unvisited.pop() {
        if path.is_dir() {
            unvisited.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else if fs::read_to_string(&path).is_ok_and(|text| words.iter().any(|word| text.contains(word))) {
            found.push(path.strip_prefix(&folder).unwrap().display().to_string());
        }
    }
    found.sort();
    found
}

#[test]
fn only_commits_ask_whether_a_snapshot_is_icebergs() {
    let mut files =
        files_that_say(&COORDINATOR_SIDE, &["IcebergSnapshot", "iceberg_snapshot_of", "iceberg_metadata_of"]);
    files.retain(|file| !file.starts_with("formats/src/iceberg/") && !file.starts_with("catalog/src/write/"));
    assert_eq!(files, ["catalog/src/uncommitted.rs"], "give Snapshot a method instead");
}

#[test]
fn a_coordinator_plans_from_descriptions_and_only_fetches_parquets_footers() {
    let files = files_that_say(&COORDINATOR_SIDE, &["footer::Footer;", "parquet::file::metadata"]);
    assert_eq!(files, ["formats/src/folder/mod.rs", "formats/src/folder/pack.rs"], "ask a FileDescription instead");
}

#[test]
fn the_table_of_crates_is_complete_and_imports_point_down_it() {
    let document = fs::read_to_string(root().join("ARCHITECTURE.md")).unwrap();
    let rows = document.lines().filter_map(|line| Some(line.strip_prefix("| `")?.split_once('`')?.0));
    let imports = imports();
    let table: Vec<&str> = rows.filter(|name| imports.contains_key(*name)).collect();
    let row = |name: &str| table.iter().position(|it| *it == name).unwrap_or_else(|| panic!("{name} has no row"));
    for (name, imported) in &imports {
        let own = row(name);
        let above = Vec::from_iter(imported.iter().filter(|other| row(other) < own));
        assert!(above.is_empty(), "{name} imports {above:?}, which ARCHITECTURE.md puts above it");
    }
}

/// The text of each of the coordinator's files, by its path below `src`.
fn coordinator_files() -> BTreeMap<String, String> {
    let source = root().join("crates/coordinator/src");
    let (mut paths, mut files) = (vec![source.clone()], BTreeMap::new());
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            files.insert(path.strip_prefix(&source).unwrap().display().to_string(), fs::read_to_string(path).unwrap());
        }
    }
    files
}

#[test]
fn nothing_beneath_the_coordinators_front_ends_knows_of_them() {
    const FRONT_ENDS: [&str; 3] = ["http", "trino", "console"];
    let is_above = |path: &str| path == "node.rs" || FRONT_ENDS.iter().any(|it| path.starts_with(&format!("{it}/")));
    for (path, text) in coordinator_files().iter().filter(|(path, _)| !is_above(path)) {
        for import in text.split("crate::").skip(1).filter_map(|rest| rest.split([';', '(']).next()) {
            let known = import.split(|c: char| !c.is_alphanumeric() && c != '_').find(|it| FRONT_ENDS.contains(it));
            assert_eq!(known, None, "{path} imports a front end: move what they share to a part beneath it");
        }
    }
}

#[test]
fn the_coordinators_parts_have_private_state_and_hold_only_parts_below_them() {
    let (document, files) = (fs::read_to_string(root().join("ARCHITECTURE.md")).unwrap(), coordinator_files());
    let section = document.split("\n## ").find(|it| it.starts_with("Inside a coordinator")).unwrap();
    let parts = Vec::from_iter(section.lines().filter_map(|line| {
        Some((line.strip_prefix("| `")?.split_once('`')?.0, line.split_once("`coordinator/")?.1.split_once('`')?.0))
    }));
    assert!(!parts.is_empty());
    for (row, (part, path)) in parts.iter().enumerate() {
        let fields = files[*path].split_once(&format!("pub struct {part} {{")).unwrap().1.split_once("\n}").unwrap().0;
        assert!(!fields.contains("\n    pub"), "{part} has a public field");
        let above = parts[..row].iter().find(|(other, _)| fields.contains(&format!("Arc<{other}>")));
        assert_eq!(above, None, "{part} holds a part that ARCHITECTURE.md puts above it");
    }
    for (path, text) in &files {
        assert!(!text.contains("impl QueryService"), "{path}: logic belongs to one of the parts");
    }
}
