//! How the options name a catalog.

use std::str::FromStr;

use holdfast_connector::{DEFAULT_CATALOG, SYSTEM_CATALOG};
use holdfast_protocol::QueryError;

/// The value of `--catalog`: `NAME=URL`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CatalogUrl {
    pub name: String,
    pub url: String,
}

impl CatalogUrl {
    /// What `--tables` stands for.
    pub fn of_tables(url: &str) -> Self {
        Self { name: DEFAULT_CATALOG.to_owned(), url: url.to_owned() }
    }

    /// The option that gave it, for an error. The URL is left out, as it may hold a password.
    pub fn blame(&self, error: QueryError) -> QueryError {
        let option = if self.name == DEFAULT_CATALOG { "--tables".into() } else { format!("--catalog {}", self.name) };
        QueryError { message: format!("{option}: {}", error.message), ..error }
    }
}

impl FromStr for CatalogUrl {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_name = |name: &str| {
            name.starts_with(|first: char| first.is_ascii_alphabetic())
                && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_' || it == '-')
        };
        match text.split_once('=').filter(|(name, url)| is_name(name) && !url.is_empty()) {
            None => Err("write NAME=URL, with a name of letters, digits, _ and -".to_owned()),
            Some((name, _)) if name.eq_ignore_ascii_case(SYSTEM_CATALOG) => {
                Err(format!("the catalog {SYSTEM_CATALOG} is the engine's own"))
            }
            Some((name, url)) => Ok(Self { name: name.to_lowercase(), url: url.to_owned() }),
        }
    }
}
