//! The query of a catalog's URL.

use std::collections::HashMap;

use arrow::datatypes::TimeUnit;
use holdfast_formats::hive::HiveOptions;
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

    /// The options that a Hive Metastore and Glue share.
    pub fn for_hive_tables(&self) -> Result<HiveOptions> {
        let unit = |name: &str| match &*name.to_lowercase() {
            "milliseconds" => Ok(TimeUnit::Millisecond),
            "microseconds" => Ok(TimeUnit::Microsecond),
            "nanoseconds" => Ok(TimeUnit::Nanosecond),
            _ => Err(unsupported("timestamp-precision is milliseconds, microseconds or nanoseconds")),
        };
        let timestamp_precision = self.get("timestamp-precision").map(unit).transpose()?;
        Ok(HiveOptions { recursive: self.switch("recursive-directories")?, timestamp_precision })
    }
}

pub fn parse_url(url: &str) -> Result<Url> {
    Url::parse(url).map_err(|error| unsupported(format!("the catalog's URL is malformed: {error}")))
}
