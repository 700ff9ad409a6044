//! `holdfast init`: begins a warehouse. No node does, since it cannot tell a new folder from a disk that is not mounted.

use std::process::ExitCode;

use holdfast_catalog::WarehouseSetup;

#[derive(clap::Args)]
pub struct Settings {
    /// Where the warehouse is to be, as for --catalog. One that is there already is left as it is.
    #[arg(value_name = "warehouse:PATH|URL")]
    warehouse: String,

    /// Go on with the warehouse as it is now, though it lacks writes that the catalog of this name has had. Stop every
    /// coordinator first.
    #[arg(long, value_name = "CATALOG", requires = "ledger")]
    accept_loss: Option<String>,

    /// The ledger of the cluster that is to accept the loss.
    #[arg(long, value_name = "URL")]
    ledger: Option<String>,
}

pub async fn run(Settings { warehouse, accept_loss, ledger }: Settings) -> anyhow::Result<ExitCode> {
    let setup = WarehouseSetup::new(&warehouse)?;
    if let Some((catalog, ledger)) = accept_loss.zip(ledger) {
        // The ledger is asked first, so that nothing is changed if it cannot be reached.
        let is_known = holdfast_ledger::has_seen_warehouse(&ledger, &catalog).await?;
        setup.accept_loss().await?;
        setup.repair_tables().await?.iter().for_each(|finding| println!("{finding}"));
        if is_known {
            holdfast_ledger::forget_warehouse(&ledger, &catalog).await?;
            println!("the catalog '{catalog}' goes on without the writes that it has lost");
        } else {
            println!("that ledger has seen no warehouse as the catalog '{catalog}', and is unchanged");
        }
    }
    match setup.begin().await? {
        true => println!("began {warehouse}; give every coordinator --catalog NAME={warehouse}"),
        false => println!("{warehouse} is a warehouse already"),
    }
    Ok(ExitCode::SUCCESS)
}
