//! Names in a REST catalog, among them the private ones that only one statement uses.

use std::fmt;

use serde::{Deserialize, Serialize};

/// With a statement's token after it, it marks a name that only this statement uses. SQL cannot reach such a name.
const PRIVATE: &str = "holdfast_private_";
const TOKEN_DIGITS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Table,
    View,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Table { "table" } else { "view" })
    }
}

/// The exact name of a table or a view.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// The namespace, spelled as a segment of a path.
    pub namespace: String,
    pub name: String,
}

impl Place {
    /// The one name that is used in a private namespace.
    pub fn held_in(namespace: String) -> Self {
        Self { namespace, name: "held".to_owned() }
    }

    /// Where the table of a failed `CREATE` waits for the end of its leases, so that its schema can be dropped meanwhile.
    /// Its own name is private too, which tells it from a table that was created and then dropped.
    pub fn parking(token: &str) -> Self {
        Self { namespace: private_mark(token), name: private_mark(token) }
    }

    /// Another name in the same namespace.
    pub fn named(&self, name: String) -> Self {
        Self { namespace: self.namespace.clone(), name }
    }

    /// Where a `DROP` puts a relation that it took from here by mistake, if this name has been taken again.
    pub fn fallback(&self, token: &str) -> Self {
        self.named(format!("{}_{}", self.name, &token[..8]))
    }
}

pub fn private_mark(token: &str) -> String {
    format!("{PRIVATE}{token}")
}

/// Servers name a table's folder after it, so it starts with the name that people know.
pub fn private_name(name: &str, token: &str) -> String {
    let plain = name.chars().take(64).map(|it| if it.is_ascii_alphanumeric() { it } else { '_' });
    format!("{}_{}", String::from_iter(plain), private_mark(token))
}

pub fn is_private(name: &str) -> bool {
    let is_token = |rest: &str| rest.bytes().take_while(u8::is_ascii_hexdigit).count() >= TOKEN_DIGITS;
    name.to_ascii_lowercase().split(PRIVATE).skip(1).any(is_token)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_with_a_token_is_private() {
        let token = "0123456789abcdef".repeat(2);
        for name in [private_name("Öl 1", &token), private_mark(&token) + "_0", private_mark(&token).to_uppercase()] {
            assert!(is_private(&name), "{name}");
        }
        for name in ["holdfast_private_", "holdfast_private_data", &format!("holdfast_{token}")] {
            assert!(!is_private(name), "{name}");
        }
    }
}
