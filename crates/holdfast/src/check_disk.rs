//! `holdfast check-disk`: runs before a member of etcd starts, and returns when that is safe.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use holdfast_ledger::kv::{DiskCheck, DiskVerdict};

const BETWEEN_LOOKS: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Settings {
    /// The member's data folder, as etcd is given it.
    #[arg(long, value_name = "PATH")]
    etcd_data_dir: PathBuf,

    /// The member's own address among those of --ledger.
    #[arg(long, value_name = "HOST:PORT")]
    member: String,

    /// The ledger, as a coordinator is given it. It must list every member.
    #[arg(long, value_name = "URL")]
    ledger: String,

    /// The store, as a coordinator is given it.
    #[arg(long, value_name = "URL")]
    store: String,

    /// If no member is running, how long to wait for all the others' checks, which find any old disk. After that a
    /// majority starts without the rest, and a disk that lacks only the last second passes.
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    wait_for_all_seconds: u64,
}

pub async fn run(settings: Settings) -> anyhow::Result<ExitCode> {
    let Settings { etcd_data_dir, member, ledger, store, wait_for_all_seconds } = settings;
    ensure!(!ledger.starts_with("file://"), "a ledger in a folder has no members to check");
    ensure!(
        etcd_data_dir.join("member").is_dir(),
        "the disk is empty: {} has no data of etcd. Replace this member (docs/restore.md). A new ledger starts \
         without this check, which in the chart is etcd.bootstrap",
        etcd_data_dir.display()
    );
    let store = holdfast_store::open(&store).context("--store")?;
    let mut check = DiskCheck::new(&ledger, &member, etcd_data_dir, store, Duration::from_secs(wait_for_all_seconds))
        .map_err(anyhow::Error::msg)?;
    let mut last_reason = String::new();
    loop {
        match check.judge().await.unwrap_or_else(|error| DiskVerdict::Wait(error.to_string())) {
            DiskVerdict::Start(reason) => {
                println!("The member may start: {reason}.");
                return Ok(ExitCode::SUCCESS);
            }
            DiskVerdict::Wait(reason) if reason != last_reason => {
                println!("The member waits: {reason}. Start the other members, or see docs/restore.md.");
                last_reason = reason;
            }
            DiskVerdict::Wait(_) => {}
        }
        tokio::time::sleep(BETWEEN_LOOKS).await;
    }
}
