//! What a catalog says of how to reach one table's files.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// By Iceberg's names, such as `s3.session-token`. Whatever is left out comes from the node's own environment.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Properties(pub BTreeMap<String, String>);

impl Properties {
    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str).filter(|value| !value.is_empty())
    }
}

/// The values are secrets.
impl fmt::Debug for Properties {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.0.keys()).finish()
    }
}
