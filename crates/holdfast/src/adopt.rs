//! `holdfast adopt`: lets a cluster start that was moved, restored or copied.

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use holdfast_coordinator::History;
use holdfast_ledger::{Adopted, Adoption, Ledger};
use holdfast_store::{Address, Volume};

#[derive(clap::Args)]
pub struct Settings {
    /// Where the ledger is now, as a coordinator is given it.
    #[arg(long, value_name = "URL")]
    ledger: String,

    /// Where the store is now, as a coordinator is given it.
    #[arg(long, value_name = "URL")]
    store: String,

    /// The cluster was stopped and copied whole, and will never run at its old place again. It keeps its id and its
    /// unfinished writes. Without this it is a copy or a restore: it gets a new id, and leaves those writes to the original.
    #[arg(long = "move")]
    is_move: bool,

    /// The ledger has gone back in time or is older than the store, and there is no later one. The cluster gets a new
    /// id, and forgets the queries that neither the ledger nor the store's archive has.
    #[arg(long, conflicts_with = "is_move")]
    accept_loss: bool,
}

pub async fn run(settings: Settings) -> anyhow::Result<ExitCode> {
    // Opening a folder would create it, even if its name is mistyped.
    for url in [&settings.ledger, &settings.store] {
        if let Ok(Address { volume: Volume::Disk, path, .. }) = Address::parse(url) {
            ensure!(Path::new("/").join(path.as_ref()).is_dir(), "there is no folder {url}");
        }
    }
    let store = holdfast_store::open(&settings.store).context("--store")?;
    let ledger = Ledger::open(&settings.ledger, store.clone()).context("--ledger")?;
    let (adoption, outcome) = match settings.is_move {
        true => (Adoption::Move, "keeps its id"),
        false if settings.accept_loss => (Adoption::AcceptLoss, "has the new id"),
        false => (Adoption::Copy, "has the new id"),
    };
    let Adopted { cluster_id: id, lost_runs } = ledger.adopt(&Address::parse(&settings.store)?, adoption).await?;
    if !lost_runs.is_empty() {
        println!(
            "The store lacks these indexes of ended queries: {}. Every query that it has is indexed again, though its \
             latest acknowledgements may be lost. Those that were archived after the store's copy began may be forgotten.",
            lost_runs.join(", ")
        );
    }
    for file in History(store).fit_to_store(ledger.clock().now_us()).await? {
        println!("The store lacks {file}. The history keeps those of its rows that other files have.");
    }
    println!("The cluster can start here, and {outcome} {id}.");
    Ok(ExitCode::SUCCESS)
}
