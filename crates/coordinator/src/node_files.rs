//! Learns which files below an `--external-location` belong to a node, such as its `--config`, so that no table reads them.
//!
//! Each node is asked once. What it names is noted in the ledger, since the files still hold secrets when their node is down.

use std::collections::HashSet;
use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use holdfast_catalog::own_files;
use holdfast_protocol::{NodeId, QueryError};
use holdfast_scheduler::owner::NodeState;

use crate::context::NodeContext;

const INTERVAL: Duration = Duration::from_secs(1);
const NODES_AT_ONCE: usize = 64;

/// Never returns.
pub async fn watch(node: Arc<NodeContext>) {
    if !node.catalogs.opens_a_disk_to_sql() {
        return pending().await;
    }
    let mut asked = HashSet::new();
    loop {
        // Trouble with the ledger is logged by the heartbeat.
        let _ = learn(&node, &mut asked).await;
        tokio::time::sleep(INTERVAL).await;
    }
}

/// Asks the live nodes that are not among `asked`, and adds those that have answered.
pub async fn learn(node: &NodeContext, asked: &mut HashSet<NodeId>) -> Result<(), QueryError> {
    if !node.catalogs.opens_a_disk_to_sql() {
        return Ok(());
    }
    let workers = node.driver.inspect(|scheduler, _| scheduler.workers()).await;
    let workers = workers.into_iter().map(|it| (it.info.id, it.info.url.to_string(), it.state));
    let peers = node.membership.members().into_iter().map(|it| (it.id, it.url.to_string(), it.state));
    let mut live = Vec::from_iter(workers.chain(peers));
    live.retain(|(id, _, state)| *id != node.id && matches!(state, NodeState::Active | NodeState::Draining));
    *asked = live.iter().map(|it| it.0).filter(|id| asked.contains(id)).collect();
    live.retain(|(id, ..)| !asked.contains(id));

    let questions =
        stream::iter(live).map(|(id, url, _)| async move { Some((id, node.membership.files_of(id, &url).await?)) });
    let answers: Vec<_> = questions.buffer_unordered(NODES_AT_ONCE).filter_map(ready).collect().await;
    let (answered, named): (Vec<_>, Vec<_>) = answers.into_iter().unzip();
    let named = node.catalogs.within_reach_of_sql([named.concat(), own_files::urls()].concat()).await?;
    let mut noted = node.ledger.node_files().await?;
    for url in named {
        if !noted.contains(&url) {
            node.ledger.add_node_file(&url).await?;
            noted.push(url);
        }
    }
    node.catalogs.close_to_sql(&noted);
    asked.extend(answered);
    Ok(())
}
