//! The query of a catalog's URL.

use std::collections::HashMap;

use holdfast_tables::error::{Result, unsupported};
use url::Url;

pub struct Options(HashMap<String, String>);

impl Options {
    /// Also gives what comes before the query. An option that is not `known` is refused, as it may be a misspelling.
    pub fn split<'a>(url: &'a str, known: &[&str]) -> Result<(&'a str, Self)> {
        let (base, query) = url.split_once('?').unwrap_or((url, ""));
        let options: HashMap<_, _> = url::form_urlencoded::parse(query.as_bytes()).into_owned().collect();
        match options.keys().find(|option| !known.contains(&option.as_str())) {
            Some(unknown) => Err(unsupported(format!("the catalog's URL takes {}, not {unknown}", known.join(", ")))),
            None => Ok((base, Self(options))),
        }
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    pub fn switch(&self, name: &str) -> Result<Option<bool>> {
        self.get(name).map(str::parse).transpose().map_err(|_| unsupported(format!("{name} is true or false")))
    }
}

pub fn parse_url(url: &str) -> Result<Url> {
    Url::parse(url).map_err(|error| unsupported(format!("the catalog's URL is malformed: {error}")))
}
