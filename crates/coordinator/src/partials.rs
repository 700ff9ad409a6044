//! Keeps the list of the workers that hold partial results, for this node's planner and for the workers themselves.

use std::sync::Arc;
use std::time::Duration;

use holdfast_partials::{Client, Homes};
use holdfast_protocol::Home;
use holdfast_scheduler::owner::NodeState;

use crate::driver::Driver;

const LIST_EVERY: Duration = Duration::from_millis(250);
/// Each change is a message to every worker, so a large fleet's changes are gathered for longer.
const LIST_LATER_PER_WORKER: Duration = Duration::from_millis(1);

/// Never returns.
pub async fn list_homes(driver: Driver, client: Arc<Client>) {
    loop {
        let workers = driver.inspect(|scheduler, _| scheduler.workers()).await;
        let pause = LIST_EVERY + LIST_LATER_PER_WORKER * workers.len() as u32;
        let active = workers.into_iter().filter(|worker| worker.state == NodeState::Active);
        let homes = Arc::new(Homes::among(active.map(|worker| Home { id: worker.info.id, url: worker.info.url })));
        client.set_homes(homes.clone());
        driver.directory.set_homes(homes);
        tokio::time::sleep(pause).await;
    }
}
