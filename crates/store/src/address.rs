//! Where an object or a folder is.

use std::fmt;
use std::path::Component;
use std::sync::Arc;

use object_store::path::Path;

use crate::OpenError;
use crate::exact_keys::parse_key;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Volume {
    Disk,
    S3(String),
    Gcs(String),
    Azure { account: String, container: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Address {
    pub volume: Volume,
    pub path: Path,
    /// Whose credentials it is reached with, if not the node's own: those that a catalog vends under this name.
    pub grant: Option<Arc<str>>,
}

impl Address {
    /// Reads the URL of an object in any cloud, `file:///path` or a plain path. Percent signs are taken literally, because that is how
    /// Hive and Iceberg writers name their files. In a bucket, so are two slashes in a row.
    pub fn parse(url: &str) -> Result<Self, OpenError> {
        let bad = |reason: &dyn fmt::Display| OpenError::BadUrl { url: url.to_owned(), reason: reason.to_string() };
        let (volume, path) = match url.split_once("://") {
            Some((scheme, rest)) if scheme != "file" => match rest.split_once('/').unwrap_or((rest, "")) {
                ("", _) => return Err(bad(&"it names no bucket")),
                (_, key) if key.starts_with('/') => {
                    return Err(bad(&"a key that begins with a slash is not supported"));
                }
                (bucket, key) => (cloud_volume(scheme, bucket).map_err(|reason| bad(&reason))?, key.to_owned()),
            },
            Some((_, path)) if !path.starts_with('/') => return Err(bad(&"a file URL needs three slashes")),
            _ => (Volume::Disk, absolute(url.strip_prefix("file:").unwrap_or(url)).map_err(|error| bad(&error))?),
        };
        Ok(Self { volume, path: parse_key(path.trim_start_matches('/')).map_err(|error| bad(&error))?, grant: None })
    }

    /// Another address on the same volume.
    pub fn at(&self, path: Path) -> Self {
        Self { volume: self.volume.clone(), path, grant: self.grant.clone() }
    }

    /// The way from `folder` down to this address, if it is that folder or lies within it. On a disk, symbolic links
    /// are followed. A way with an empty segment does not count, since services differ on where it leads.
    pub fn below(&self, folder: &Self) -> Option<Path> {
        let (path, folder_path) = (self.real_path(), folder.real_path());
        let parts = path.prefix_match(&folder_path).filter(|_| self.volume == folder.volume)?;
        let way: Path = parts.collect();
        (way.parts().fold(folder_path.clone(), Path::join) == path).then_some(way)
    }

    /// The form in which two addresses that may be one place are equal: symbolic links are followed, and slashes are
    /// merged, as some services do. It is for comparing. In S3 it may name another object.
    pub fn real(&self) -> Self {
        self.at(self.real_path().parts().filter(|part| !part.as_ref().is_empty()).collect())
    }

    /// Whether its URL has two slashes in a row after the bucket.
    pub fn has_empty_segment(&self) -> bool {
        self.path.as_ref().contains("//") || self.path.as_ref().ends_with('/')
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

fn cloud_volume(scheme: &str, authority: &str) -> Result<Volume, String> {
    let azure = |account: &str, container: &str| Volume::Azure { account: account.into(), container: container.into() };
    match (scheme, authority.split_once('@')) {
        ("s3" | "s3a" | "s3n", _) => Ok(Volume::S3(authority.to_owned())),
        ("gs", _) => Ok(Volume::Gcs(authority.to_owned())),
        // The account becomes a part of a host's name, to which the node sends its credentials.
        ("abfs" | "abfss" | "wasb" | "wasbs" | "az", Some((container, host))) => match host.split_once('.') {
            Some((account, "dfs.core.windows.net" | "blob.core.windows.net"))
                if account.bytes().all(|byte| byte.is_ascii_alphanumeric()) =>
            {
                Ok(azure(account, container))
            }
            _ => Err(format!("{host} is no storage account of Azure's public cloud")),
        },
        ("abfs" | "abfss" | "az", None) => match std::env::var("AZURE_STORAGE_ACCOUNT_NAME") {
            Ok(account) => Ok(azure(&account, authority)),
            Err(_) => Err("it names no account, and neither does AZURE_STORAGE_ACCOUNT_NAME".to_owned()),
        },
        _ => Err(format!("{scheme}:// is not supported")),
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
            Volume::S3(bucket) => write!(f, "s3://{bucket}/{}", self.path),
            Volume::Gcs(bucket) => write!(f, "gs://{bucket}/{}", self.path),
            Volume::Azure { account, container } => {
                write!(f, "abfss://{container}@{account}.dfs.core.windows.net/{}", self.path)
            }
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
            ("s3://bucket/a//b///c/", "s3://bucket/a//b///c"),
            ("gs://bucket/a", "gs://bucket/a"),
            ("wasbs://c@account.blob.core.windows.net/a", "abfss://c@account.dfs.core.windows.net/a"),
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
        assert_eq!(below("s3://b/x//y/z", "s3://b/x//y").as_deref(), Some("z"));
        for inner in ["s3://b/x//y/z", "s3://b/x/y//z", "s3://b/x/y//"] {
            assert_eq!(below(inner, "s3://b/x/y"), None, "{inner}");
        }

        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().to_str().unwrap();
        std::fs::create_dir(format!("{root}/real")).unwrap();
        std::os::unix::fs::symlink("real", format!("{root}/link")).unwrap();
        assert_eq!(below(&format!("{root}/link/new"), &format!("{root}/real")).as_deref(), Some("new"));
    }

    #[test]
    fn malformed_urls_are_refused() {
        for url in [
            "",
            "s3://",
            "hdfs://host/a",
            "abfss://c@a.example.com/a",
            "file://relative",
            "s3://bucket/a/../b",
            "s3://bucket/a//../b",
            "s3://bucket//a",
        ] {
            assert!(matches!(Address::parse(url), Err(OpenError::BadUrl { .. })), "{url}");
        }
    }
}
