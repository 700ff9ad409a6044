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

    /// Another address on the same volume.
    pub fn at(&self, path: Path) -> Self {
        Self { volume: self.volume.clone(), path }
    }

    /// The way from `folder` down to this address, if it is that folder or lies within it. On a disk, symbolic links
    /// are followed.
    pub fn below(&self, folder: &Self) -> Option<Path> {
        let (path, folder_path) = (self.real_path(), folder.real_path());
        let parts = path.prefix_match(&folder_path).filter(|_| self.volume == folder.volume)?;
        Some(parts.collect())
    }

    fn real_path(&self) -> Path {
        let path = std::path::PathBuf::from(format!("/{}", self.path));
        let resolve = |ancestor: &std::path::Path| {
            let real = ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?);
            Path::parse(real.to_str()?).ok()
        };
        let real = (self.volume == Volume::Disk).then(|| path.ancestors().find_map(resolve));
        real.flatten().unwrap_or_else(|| self.path.clone())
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
    fn spellings_of_one_address_agree() {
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
    fn one_address_is_below_another_by_whole_names_and_through_links() {
        let below = |inner: &str, outer: &str| {
            Address::parse(inner).unwrap().below(&Address::parse(outer).unwrap()).map(|way| way.to_string())
        };
        assert_eq!(below("s3://b/x/y", "s3://b").as_deref(), Some("x/y"));
        assert_eq!(below("s3://b/x", "s3a://b/x/").as_deref(), Some(""));
        assert_eq!([below("s3://b/xy", "s3://b/x"), below("s3://c/x", "s3://b/x")], [None, None]);

        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().to_str().unwrap();
        std::fs::create_dir(format!("{root}/real")).unwrap();
        std::os::unix::fs::symlink("real", format!("{root}/link")).unwrap();
        assert_eq!(below(&format!("{root}/link/new"), &format!("{root}/real")).as_deref(), Some("new"));
    }

    #[test]
    fn malformed_urls_are_refused() {
        for url in ["", "s3://", "gs://bucket", "file://relative", "s3://bucket/a/../b"] {
            assert!(matches!(Address::parse(url), Err(OpenError::BadUrl { .. })), "{url}");
        }
    }
}
