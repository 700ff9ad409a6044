//! A line in the log for each worker whose state changes. The scheduler itself has no way to write one.

use std::collections::HashMap;
use std::time::Duration;

use holdfast_protocol::NodeId;
use holdfast_scheduler::owner::NodeState;

use crate::driver::Driver;

const INTERVAL: Duration = Duration::from_secs(1);

pub async fn run(driver: Driver) {
    let mut states = HashMap::<NodeId, NodeState>::new();
    loop {
        tokio::time::sleep(INTERVAL).await;
        let workers = driver.inspect(|scheduler, _| scheduler.workers()).await;
        for view in &workers {
            let (worker, state, was) = (view.info.id, view.state, states.get(&view.info.id).copied());
            if state != was.unwrap_or(NodeState::Active) {
                let (url, pool) = (&*view.info.url, &*view.info.pool);
                let set_aside = view.set_aside.as_ref().map(|sickness| &sickness.message);
                tracing::info!(%worker, ?state, set_aside, url, pool, view.unsaved_bytes, "a worker's state has changed");
            }
        }
        states = workers.iter().map(|view| (view.info.id, view.state)).collect();
    }
}
