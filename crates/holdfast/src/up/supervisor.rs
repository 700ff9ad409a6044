//! Keeps one node of the cluster running, by starting another whenever it exits.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use holdfast_net::Secret;
use holdfast_protocol::Role;
use holdfast_retry::Backoff;
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::{mpsc, watch};

use super::folder::{Folder, Node};
use super::ledger_guard::LedgerGuard;
use super::scaling::Quota;

/// Keeps a node that cannot start from being started in a tight loop.
const BACKOFF: Backoff = Backoff::steady(1300);

pub struct Supervisor {
    pub number: usize,
    pub role: Role,
    pub arguments: Vec<OsString>,
    pub cluster_secret: Option<Secret>,
    pub replace_after: Option<Duration>,
    pub ledger: Arc<LedgerGuard>,
}

pub enum Event {
    Started(Node),
    FailedToStart(anyhow::Error),
    Exited(ExitStatus),
}

/// The line that a node prints once it is ready.
#[derive(Deserialize)]
struct Announcement {
    id: String,
    url: String,
}

impl Supervisor {
    /// Returns once the sender of `stop` is dropped and the node has been killed and reaped.
    pub async fn keep_running(
        &self,
        folder: &Folder,
        quota: &Quota,
        events: mpsc::Sender<(usize, Event)>,
        mut stop: watch::Receiver<()>,
    ) {
        let (mut process, mut pauses) = (None, BACKOFF.pauses());
        let report = async |event| drop(events.send((self.number, event)).await);
        let run = async {
            let is_worker = self.role == Role::Worker;
            if is_worker {
                quota.take().await;
            }
            loop {
                let data_dir = folder.new_worker_data();
                match self.run_node(folder, quota, &data_dir, &mut process, &report).await {
                    Ok(status) => report(Event::Exited(status)).await,
                    Err(error) => {
                        report(Event::FailedToStart(error)).await;
                        tokio::time::sleep(pauses.draw()).await;
                    }
                }
                // A reclaimed machine's disk goes with it.
                let _ = tokio::fs::remove_dir_all(data_dir).await;
                if is_worker && quota.give_back_excess() {
                    quota.take().await;
                    continue;
                }
                let Some(delay) = self.replace_after else { return };
                tokio::time::sleep(delay).await;
            }
        };
        tokio::select! {
            () = run => {}
            _ = stop.changed() => {}
        }
        if let Some(mut process) = process {
            let _ = process.kill().await;
        }
    }

    async fn run_node(
        &self,
        folder: &Folder,
        quota: &Quota,
        data_dir: &Path,
        process: &mut Option<Child>,
        report: &impl AsyncFn(Event),
    ) -> anyhow::Result<ExitStatus> {
        self.ledger.check().context("cannot start a node")?;
        let log = folder.logs().join(format!("starting-{}.log", self.number));
        let process = process.insert(self.spawn(data_dir, &log).context("cannot start a node")?);
        let (pid, stdout) = process.id().zip(process.stdout.take()).expect("the process is new, and its output piped");
        let mut lines = BufReader::new(stdout).lines();
        let Some(line) = lines.next_line().await? else {
            let status = process.wait().await?;
            return Err(anyhow!("a {} did not start ({status}):\n{}", self.subcommand(), last_words(&log)));
        };
        let Announcement { id, url } = serde_json::from_str(&line)?;
        // The first coordinator has made the ledger by now.
        let _ = self.ledger.check();
        fs::rename(&log, folder.logs().join(format!("{id}.log")))?;
        report(Event::Started(Node { id: id.clone(), role: self.role, pid, url })).await;
        Ok(quota.running(id, pid, process.wait()).await?)
    }

    fn spawn(&self, data_dir: &Path, log: &Path) -> std::io::Result<Child> {
        let mut command = Command::new(executable()?);
        command.arg(self.subcommand()).args(&self.arguments).arg(format!("--supervisor={}", std::process::id()));
        if self.role == Role::Worker {
            command.arg("--data-dir").arg(data_dir);
        }
        command.envs(self.cluster_secret.iter().map(|secret| ("HOLDFAST_CLUSTER_SECRET", secret.expose())));
        // Somebody may have removed it, to make room.
        log.parent().map_or(Ok(()), fs::create_dir_all)?;
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(fs::File::create(log)?).kill_on_drop(true).spawn()
    }

    fn subcommand(&self) -> &'static str {
        match self.role {
            Role::Coordinator => "coordinator",
            Role::Worker => "worker",
        }
    }
}

/// This program, even if its file has since been replaced by a newer build.
fn executable() -> std::io::Result<PathBuf> {
    std::env::current_exe().map(|path| if path.exists() { path } else { "/proc/self/exe".into() })
}

fn last_words(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(8)..].join("\n")
}
