//! The folder of a local cluster.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use holdfast_net::Secret;
use holdfast_protocol::Role;
use serde::{Deserialize, Serialize};

const CLUSTER_FILE: &str = "cluster.json";

/// One entry of cluster.json.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub id: String,
    pub role: Role,
    pub pid: u32,
    pub url: String,
}

/// Held by one `up` at a time. cluster.json exists only while it is held.
pub struct Folder {
    path: PathBuf,
    _lock: File,
}

impl Folder {
    pub async fn open(path: &Path) -> anyhow::Result<Self> {
        let unusable = || format!("cannot write in --dir {}", path.display());
        fs::create_dir_all(path.join("logs")).with_context(unusable)?;
        let path = path.canonicalize()?;
        let folder = Self { _lock: lock(&path).await?, path };
        folder.clear();
        Ok(folder)
    }

    pub fn logs(&self) -> PathBuf {
        self.path.join("logs")
    }

    pub fn worker_data(&self) -> PathBuf {
        self.path.join("workers")
    }

    pub fn url(&self, name: &str) -> anyhow::Result<String> {
        let url = reqwest::Url::from_file_path(self.path.join(name));
        url.map(String::from).map_err(|()| anyhow!("--dir cannot be written as a file:// URL"))
    }

    /// The URL of the catalog `local`.
    pub fn warehouse(&self) -> String {
        format!("warehouse:{}", self.path.join("warehouse").display())
    }

    pub fn tables(&self) -> anyhow::Result<String> {
        fs::create_dir_all(self.path.join("tables"))?;
        self.url("tables")
    }

    pub fn cluster_secret(&self) -> anyhow::Result<Secret> {
        let path = self.path.join("cluster-secret");
        if fs::metadata(&path).map_or(true, |file| file.len() == 0) {
            let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
            file.write_all(hex::encode(rand::random::<[u8; 32]>()).as_bytes())?;
        }
        Ok(fs::read_to_string(path)?.parse()?)
    }

    pub fn publish<'a>(&self, nodes: impl Iterator<Item = &'a Node>) -> io::Result<()> {
        let draft = self.path.join(".cluster.json");
        fs::write(&draft, format!("{:#}\n", serde_json::json!({ "nodes": nodes.collect::<Vec<_>>() })))?;
        fs::rename(draft, self.path.join(CLUSTER_FILE))
    }

    /// Removes what describes or belongs to nodes that have gone. Usually there is nothing to remove.
    fn clear(&self) {
        let _ = fs::remove_file(self.path.join(CLUSTER_FILE));
        let _ = fs::remove_dir_all(self.worker_data());
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        self.clear();
    }
}

/// Waits a little, for an `up` that is just stopping.
async fn lock(path: &Path) -> anyhow::Result<File> {
    let file = File::create(path.join(".lock"))?;
    for _ in 0..40 {
        if file.try_lock().is_ok() {
            return Ok(file);
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    bail!("another `holdfast up` is using {}; stop it, or choose another --dir", path.display())
}
