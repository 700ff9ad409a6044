//! Keeps the list of the workers that hold partial results, for this node's planner and for the workers themselves.

use std::sync::Arc;
use std::time::Duration;

use holdfast_partials::{Client, Homes, Member};
use holdfast_scheduler::owner::NodeState;

use crate::driver::Driver;

/// Listing a large fleet takes the scheduler's time, and there a change moves few keys.
const LIST_EVERY: Duration = Duration::from_millis(250);
const LIST_LATER_PER_WORKER: Duration = Duration::from_millis(2);

/// Never returns.
pub async fn list_homes(driver: Driver, client: Arc<Client>) {
    loop {
        let members = driver.inspect(|scheduler, _| {
            let sound =
                scheduler.workers().into_iter().filter(|it| it.state == NodeState::Active && it.set_aside.is_none());
            Vec::from_iter(sound.map(|worker| Member { id: worker.info.id, url: worker.info.url }))
        });
        let members = members.await;
        let pause = LIST_EVERY + LIST_LATER_PER_WORKER * members.len() as u32;
        client.set_homes(Arc::new(Homes(members)));
        tokio::time::sleep(pause).await;
    }
}
