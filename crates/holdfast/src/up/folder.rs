//! The folder of a local cluster.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use holdfast_net::Secret;
use holdfast_protocol::Role;
use serde::{Deserialize, Serialize};

use super::{PREDECESSOR_GOES_WITHIN, say};

const CLUSTER_FILE: &str = "cluster.json";
const LOCK_FILE: &str = ".lock";
const WORKERS: &str = "workers";

/// One entry of cluster.json.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub id: String,
    pub role: Role,
    pub pid: u32,
    pub url: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ClusterFile {
    nodes: Vec<Node>,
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
        let (_lock, file) = (lock(&path).await?, path.join(CLUSTER_FILE));
        // A power cut can leave it empty.
        let is_ours = |json: Vec<u8>| json.is_empty() || serde_json::from_slice::<ClusterFile>(&json).is_ok();
        ensure!(fs::read(&file).map_or(true, is_ours), "{} is not Holdfast's; choose another --dir", file.display());
        let folder = Self { path, _lock };
        folder.clear();
        Ok(folder)
    }

    pub fn logs(&self) -> PathBuf {
        self.path.join("logs")
    }

    /// Each worker gets an empty disk.
    pub fn new_worker_data(&self) -> PathBuf {
        self.path.join(WORKERS).join(format!("{:016x}", rand::random::<u64>()))
    }

    pub fn url(&self, name: &str) -> anyhow::Result<String> {
        let path = self.place_of(name);
        Ok(format!("file://{}", path.to_str().context("--dir must be valid UTF-8")?))
    }

    /// Earlier releases took `my data/ledger` for `my%20data/ledger`. What they have kept there is still used.
    fn place_of(&self, name: &str) -> PathBuf {
        let path = self.path.join(name);
        let is_filled = |folder: &Path| fs::read_dir(folder).is_ok_and(|mut entries| entries.next().is_some());
        let encoded = reqwest::Url::from_file_path(&path).map(|url| PathBuf::from(url.path()));
        // With a lock, it is the --dir of another cluster.
        match encoded.ok().filter(|it| is_filled(it) && !is_filled(&path) && !it.with_file_name(LOCK_FILE).exists()) {
            Some(encoded) => {
                say(format_args!("using {}; stop the cluster and move it to {}", encoded.display(), path.display()));
                encoded
            }
            None => path,
        }
    }

    /// The folder of the catalog `local`.
    pub fn warehouse(&self) -> PathBuf {
        self.path.join("warehouse")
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
        fs::write(&draft, format!("{:#}\n", serde_json::json!(ClusterFile { nodes: nodes.cloned().collect() })))?;
        fs::rename(draft, self.path.join(CLUSTER_FILE))
    }

    /// Removes what describes or belongs to nodes that have gone. Usually there is nothing to remove.
    fn clear(&self) {
        let _ = fs::remove_file(self.path.join(CLUSTER_FILE));
        let is_a_disk = |name: &str| name.len() == 16 && name.bytes().all(|byte| byte.is_ascii_hexdigit());
        for disk in fs::read_dir(self.path.join(WORKERS)).into_iter().flatten().flatten() {
            if disk.file_name().to_str().is_some_and(is_a_disk) {
                holdfast_worker::remove_abandoned_data(&disk.path());
                // A worker that is killed as it makes or removes its folders leaves some of them, empty.
                remove_empty_folders(&disk.path());
            }
        }
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        self.clear();
    }
}

/// Whatever holds a file stays.
fn remove_empty_folders(path: &Path) {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    for folder in entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir())) {
        remove_empty_folders(&folder.path());
    }
    let _ = fs::remove_dir(path);
}

/// Waits a little, for an `up` that is just stopping.
async fn lock(path: &Path) -> anyhow::Result<File> {
    let (file, started) = (File::options().append(true).create(true).open(path.join(LOCK_FILE))?, Instant::now());
    while file.try_lock().is_err() {
        if started.elapsed() > PREDECESSOR_GOES_WITHIN {
            bail!("another `holdfast up` is using {}; stop it, or choose another --dir", path.display());
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(file)
}
