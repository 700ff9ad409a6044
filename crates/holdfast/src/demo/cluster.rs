//! The demo's cluster: an ordinary `holdfast up`, seen through its cluster.json.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail};
use holdfast_protocol::Role;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use tokio::process::{Child, Command};

use crate::client::api::Api;
use crate::up::Node;

/// One core each and small tasks, so that a modest table makes a query with many tasks to lose.
const SHAPE: &str = "--port=0 --coordinators=2 --workers=5 --worker-cores=1 --worker-memory=1GiB --replace-after=2 \
                     --split-bytes=2MiB --partition-bytes=4MiB --broadcast-bytes=1MiB --single-task-bytes=1MiB";

pub struct Cluster {
    dir: PathBuf,
    up: Child,
}

impl Cluster {
    pub fn start(dir: &Path) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        // The user's variables may name a real ledger, which is no place for a demo.
        command.env_clear().arg("up").arg("--dir").arg(dir).args(SHAPE.split_whitespace());
        let log = std::fs::File::create(dir.join("up.log"))?;
        Ok(Self { dir: dir.into(), up: command.stdin(Stdio::null()).stderr(log).kill_on_drop(true).spawn()? })
    }

    /// A client of all coordinators.
    pub async fn until_ready(&mut self) -> anyhow::Result<Api> {
        loop {
            if let Ok(nodes) = self.nodes() {
                return client(nodes.into_iter().filter(|node| node.role == Role::Coordinator));
            }
            if self.up.try_wait()?.is_some() {
                bail!("the cluster did not start:\n{}", std::fs::read_to_string(self.dir.join("up.log"))?);
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    pub fn client(&self, id: &str) -> anyhow::Result<Api> {
        client([self.node(id)?])
    }

    pub fn kill(&self, id: &str) -> anyhow::Result<()> {
        Ok(kill(Pid::from_raw(self.node(id)?.pid.try_into()?), Signal::SIGKILL)?)
    }

    pub async fn stop(mut self) -> anyhow::Result<()> {
        if let Some(pid) = self.up.id() {
            kill(Pid::from_raw(pid.try_into()?), Signal::SIGTERM)?;
        }
        self.up.wait().await?;
        Ok(())
    }

    fn node(&self, id: &str) -> anyhow::Result<Node> {
        self.nodes()?.into_iter().find(|node| node.id == id).with_context(|| format!("{id} has gone"))
    }

    fn nodes(&self) -> anyhow::Result<Vec<Node>> {
        #[derive(Deserialize)]
        struct File {
            nodes: Vec<Node>,
        }
        Ok(serde_json::from_slice::<File>(&std::fs::read(self.dir.join("cluster.json"))?)?.nodes)
    }
}

fn client(nodes: impl IntoIterator<Item = Node>) -> anyhow::Result<Api> {
    let urls: Vec<_> = nodes.into_iter().map(|node| node.url).collect();
    Ok(Api::new(holdfast_net::user_client(&urls, None, None)?, urls, Duration::from_secs(60)))
}
