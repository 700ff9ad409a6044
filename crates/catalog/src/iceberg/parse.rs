//! Parses metadata that may have types which the `iceberg` crate does not know, so that the other columns can be read.

use serde::de::DeserializeOwned;
use serde_json::Value;

const UNKNOWN_TO_THE_LIBRARY: [&str; 3] = ["geometry", "geography", "unknown"];

/// A table's metadata, or a schema.
pub fn with_any_types<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    serde_json::from_slice(json).or_else(|_| serde_json::from_slice(&with_known_types(json)?))
}

/// Each such type becomes `variant`, which the library knows and which no query may read either.
pub fn with_known_types(json: &[u8]) -> serde_json::Result<Vec<u8>> {
    let mut document: Value = serde_json::from_slice(json)?;
    replace_types(&mut document);
    serde_json::to_vec(&document)
}

fn replace_types(value: &mut Value) {
    let is_unknown = |name: &str| UNKNOWN_TO_THE_LIBRARY.contains(&name.split('(').next().unwrap_or_default());
    match value {
        Value::Array(items) => items.iter_mut().for_each(replace_types),
        Value::Object(members) => {
            for (name, member) in members {
                match (name.as_str(), member.as_str()) {
                    ("type" | "element" | "key" | "value", Some(kind)) if is_unknown(kind) => {
                        *member = "variant".into()
                    }
                    ("schema" | "schemas" | "fields" | "type" | "element" | "key" | "value", _) => {
                        replace_types(member)
                    }
                    _ => {}
                }
            }
        }
        _ => {}
    }
}
