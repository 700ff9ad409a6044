//! Holds `ENGINE_VERSION` to the code that nodes must agree on.
//!
//! `engine-version.txt` has the version, and a fingerprint of each part of that code. The test here fails when a part
//! no longer matches. Running this program, as `make engine-version` does, writes new fingerprints, and it cannot do so
//! without raising the version.
//!
//! A fingerprint covers tokens, so comments, layout, imports, tests and the names of files do not count. It errs on the
//! safe side: a change that means nothing costs a version too. It cannot see everything, though: whoever changes what an
//! operator makes of a plan must run the command unprompted.

use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use sha2::{Digest, Sha256};

/// Each part with its sources, below `crates/`, all of whose code counts.
const PARTS: [(&str, &[&str]); 4] = [
    ("messages", &["protocol/src"]),
    ("plans", &["plan/src"]),
    ("functions", &["functions/src"]),
    (
        "outputs",
        &[
            "shuffle/src/hash",
            "shuffle/src/format",
            "shuffle/src/digest.rs",
            "shuffle/src/saved.rs",
            "shuffle/src/wire.rs",
        ],
    ),
];
/// Of these crates only the types that can be serialized count: they travel within plans, or between peers.
const SENDERS: [&str; 9] = ["coordinator", "exec", "net", "planner", "scan", "shuffle", "sql", "tables", "worker"];
/// Their encodings are part of ours.
const LIBRARIES: [&str; 3] = ["arrow", "datafusion-proto", "postcard"];

fn main() {
    let (version, recorded) = recorded();
    let current = fingerprints();
    if current == recorded {
        println!("no fingerprint has changed; the version is raised all the same");
    }
    fs::write(record_path(), format!("{}\n{current}", version + 1)).expect("the file can be written");
    println!("the engine version is now {}", version + 1);
}

fn crates() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

fn record_path() -> PathBuf {
    crates().join("protocol/engine-version.txt")
}

fn recorded() -> (u32, String) {
    let text = read(&record_path());
    let (version, fingerprints) = text.split_once('\n').expect("the first line is the version");
    (version.parse().expect("the version is a number"), fingerprints.into())
}

fn fingerprints() -> String {
    let whole =
        PARTS.map(|(part, paths)| (part, paths.iter().flat_map(|path| items_in(&crates().join(path))).collect()));
    let sent = SENDERS.iter().flat_map(|name| items_in(&crates().join(name).join("src")));
    let lock = read(&crates().join("../Cargo.lock"));
    let packages = lock.split("[[package]]\n").map(|package| package.lines().take(2).collect::<String>());
    let libraries =
        packages.filter(|package| LIBRARIES.iter().any(|name| package.starts_with(&format!("name = {name:?}"))));
    let others = [("types", sent.filter(|item| is_serialized(item)).collect()), ("libraries", libraries.collect())];
    whole.into_iter().chain(others).map(|(part, items)| format!("{part} {}\n", fingerprint(items))).collect()
}

fn fingerprint(mut items: Vec<String>) -> String {
    assert!(!items.is_empty(), "a part has moved, and its fingerprint would guard nothing");
    items.sort();
    hex::encode(&Sha256::digest(items.join("\n"))[..16])
}

fn read(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_else(|error| panic!("cannot read {}: {error}", path.display()))
}

fn items_in(path: &Path) -> Vec<String> {
    if path.file_stem().is_some_and(|name| name == "tests") {
        Vec::new()
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        items(&read(path))
    } else if path.is_file() {
        Vec::new()
    } else {
        let entries = fs::read_dir(path).unwrap_or_else(|error| panic!("cannot list {}: {error}", path.display()));
        entries.flat_map(|entry| items_in(&entry.expect("the folder can be read").path())).collect()
    }
}

/// The items of a file, each with its attributes, as words with a space after each.
fn items(source: &str) -> Vec<String> {
    let tokens: Vec<TokenTree> = source.parse::<TokenStream>().expect("the source is Rust").into_iter().collect();
    let ends_item = |token: &TokenTree| match token {
        TokenTree::Group(group) => group.delimiter() == Delimiter::Brace,
        other => other.to_string() == ";",
    };
    let counts = |item: &String| {
        let bare = item.trim_start_matches("pub ").trim_start_matches("( crate ) ").trim_start_matches("( super ) ");
        let is_declaration =
            bare.starts_with("use ") || bare.starts_with("mod ") && bare.ends_with("; ") || bare == "; ";
        !is_declaration && !item.starts_with("# [ cfg ( test ) ]")
    };
    tokens.split_inclusive(ends_item).map(|item| words(item.iter().cloned())).filter(counts).collect()
}

fn words(tokens: impl IntoIterator<Item = TokenTree>) -> String {
    let mut text = String::new();
    for token in tokens {
        let TokenTree::Group(group) = token else {
            text += &format!("{token} ");
            continue;
        };
        let inner = words(group.stream());
        // Whether a list ends in a comma is the formatter's choice.
        let inner = inner.trim_end_matches(", ");
        match group.delimiter() {
            // A doc comment is the attribute `#[doc = "..."]`, or `#![doc = "..."]`.
            Delimiter::Bracket if inner.starts_with("doc = ") => text.truncate(text.rfind('#').unwrap_or(text.len())),
            Delimiter::Bracket => text += &format!("[ {inner}] "),
            Delimiter::Brace => text += &format!("{{ {inner}}} "),
            Delimiter::Parenthesis | Delimiter::None => text += &format!("( {inner}) "),
        }
    }
    text
}

fn is_serialized(item: &str) -> bool {
    item.split("# [ derive (").skip(1).any(|list| list.split(')').next().is_some_and(|list| list.contains("Serialize")))
}

#[test]
fn the_engine_version_is_raised_whenever_what_nodes_share_changes() {
    let (version, recorded) = recorded();
    assert_eq!(holdfast_protocol::ENGINE_VERSION % 1_000_000, version);
    let current = fingerprints();
    let changed = current.lines().filter(|line| !recorded.contains(line)).filter_map(|line| line.split(' ').next());
    let changed: Vec<&str> = changed.collect();
    assert!(changed.is_empty(), "{changed:?} changed since engine version {version}: run `make engine-version`");
}

#[test]
fn a_fingerprint_sees_fields_and_bodies_but_not_comments_imports_or_tests() {
    let of = |source: &str| fingerprint(items(source));
    let plain = of("#[derive(Serialize)] struct A { a: u8, b: u8 } fn f() -> u8 { 1 }");
    let dressed = "//! Top.\nuse x::{y, z}; fn f() -> u8 { 1 } /// A.\n#[derive(Serialize)]\n\
                   struct A { /** a */ a: u8, // first\n b: u8, } #[cfg(test)] mod tests { fn t() {} }";
    assert_eq!(of(dressed), plain);
    assert_ne!(of("#[derive(Serialize)] struct A { b: u8, a: u8 } fn f() -> u8 { 1 }"), plain);
    assert_ne!(of("#[derive(Serialize)] struct A { a: u8, b: u8 } fn f() -> u8 { 2 }"), plain);
    assert_eq!(items(dressed).iter().filter(|item| is_serialized(item)).count(), 1);
}
