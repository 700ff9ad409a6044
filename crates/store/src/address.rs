//! Where an object or a folder is.

use std::fmt;
use std::path::Component;

use object_store::path::Path;

use crate::OpenError;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Volume {
    Disk,
    Bucket(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Address {
    pub volume: Volume,
    pub path: Path,
}

impl Address {
    /// Reads `s3://bucket/key`, `file:///path` or a plain path. Percent signs are taken literally, because that is how
    /// Hive and Iceberg writers name their files.
    pub fn parse(url: &str) -> Result<Self, OpenError> {
        let bad = |reason: &dyn fmt::Display| OpenError::BadUrl { url: url.to_owned(), reason: reason.to_string() };
        let (volume, path) = match url.split_once("://") {
            Some(("s3" | "s3a" | "s3n", rest)) => match rest.split_once('/').unwrap_or((rest, "")) {
                ("", _) => return Err(bad(&"it names no bucket")),
                (bucket, key) => (Volume::Bucket(bucket.to_owned()), key.to_owned()),
            },
            Some((scheme, _)) if scheme != "file" => return Err(bad(&format!("{scheme}:// is not supported"))),
            Some((_, path)) if !path.starts_with('/') => return Err(bad(&"a file URL needs three slashes")),
            _ => (Volume::Disk, absolute(url.strip_prefix("file:").unwrap_or(url)).map_err(|error| bad(&error))?),
        };
        Ok(Self { volume, path: Path::parse(path).map_err(|error| bad(&error))? })
    }

    /// Another place on the same volume.
    pub fn at(&self, path: Path) -> Self {
        Self { volume: self.volume.clone(), path }
    }
}

fn absolute(path: &str) -> std::io::Result<String> {
    let mut resolved = std::path::PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        match component {
            Component::ParentDir => drop(resolved.pop()),
            other => resolved.push(other),
        }
    }
    Ok(resolved.to_string_lossy().into_owned())
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.volume {
            Volume::Disk => write!(f, "file:///{}", self.path),
            Volume::Bucket(name) => write!(f, "s3://{name}/{}", self.path),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_place_agree() {
        for (url, expected) in [
            ("s3://bucket", "s3://bucket/"),
            ("s3a://bucket/a/b/", "s3://bucket/a/b"),
            ("file:///a/city=S%C3%A3o", "file:///a/city=S%C3%A3o"),
            ("file:/a/b", "file:///a/b"),
            ("/a//c/../b/.", "file:///a/b"),
        ] {
            assert_eq!(Address::parse(url).unwrap().to_string(), expected);
        }
    }

    #[test]
    fn malformed_urls_are_refused() {
        for url in ["", "s3://", "gs://bucket", "file://relative", "s3://bucket/a/../b"] {
            assert!(matches!(Address::parse(url), Err(OpenError::BadUrl { .. })), "{url}");
        }
    }
}
