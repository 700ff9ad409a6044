//! Learns which files below an `--external-location` belong to a node, such as its `--config`, so that no table reads them.
//!
//! Each node is asked once. What it names is noted in the ledger, since the files still hold secrets when their node is down.

use std::collections::HashMap;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use holdfast_catalog::own_files;
use holdfast_protocol::{NodeId, QueryError};
use holdfast_scheduler::owner::NodeState;
use parking_lot::Mutex;

use crate::context::NodeContext;

const INTERVAL: Duration = Duration::from_secs(1);
const NODES_AT_ONCE: usize = 64;

/// The live nodes that have been asked, and whether each has answered.
#[derive(Default)]
pub struct Asked(Mutex<HashMap<NodeId, bool>>);

/// Never returns.
pub async fn watch(node: Arc<NodeContext>) {
    if !node.catalogs.opens_a_disk_to_sql() {
        return pending().await;
    }
    loop {
        // Trouble with the ledger is logged by the heartbeat.
        let _ = learn(&node).await;
        tokio::time::sleep(INTERVAL).await;
    }
}

/// Reads the ledger, and asks the live nodes that have not answered yet.
pub async fn learn(node: &NodeContext) -> Result<(), QueryError> {
    if !node.catalogs.opens_a_disk_to_sql() {
        return Ok(());
    }
    ask(node, live_nodes(node, |has_answered| has_answered != Some(true)).await).await
}

/// Asks the nodes that have joined since the last round. A query waits for this, so it passes over those that stayed silent.
pub async fn learn_of_newcomers(node: &NodeContext) -> Result<(), QueryError> {
    if !node.catalogs.opens_a_disk_to_sql() {
        return Ok(());
    }
    let newcomers = live_nodes(node, |has_answered| has_answered.is_none()).await;
    if newcomers.is_empty() { Ok(()) } else { ask(node, newcomers).await }
}

/// The other live nodes and their URLs, picked by whether they have answered. That is `None` for one that was never asked.
async fn live_nodes(node: &NodeContext, pick: impl Fn(Option<bool>) -> bool) -> HashMap<NodeId, String> {
    let workers = node.driver.inspect(|scheduler, _| scheduler.workers()).await;
    let workers = workers.into_iter().map(|it| (it.info.id, it.info.url.to_string(), it.state));
    let peers = node.membership.members().into_iter().map(|it| (it.id, it.url.to_string(), it.state));
    let is_live = |id, state| id != node.id && matches!(state, NodeState::Active | NodeState::Draining);
    let live = workers.chain(peers).filter_map(|(id, url, state)| is_live(id, state).then_some((id, url)));
    let (mut live, mut asked) = (live.collect::<HashMap<_, _>>(), node.asked_for_files.0.lock());
    asked.retain(|id, _| live.contains_key(id));
    live.retain(|id, _| pick(asked.get(id).copied()));
    live
}

async fn ask(node: &NodeContext, others: HashMap<NodeId, String>) -> Result<(), QueryError> {
    let questions = stream::iter(others).map(|(id, url)| async move { (id, node.membership.files_of(id, &url).await) });
    let answers: Vec<_> = questions.buffer_unordered(NODES_AT_ONCE).collect().await;
    let named = answers.iter().flat_map(|(_, urls)| urls).flatten().cloned().chain(own_files::urls());
    let named = node.catalogs.within_reach_of_sql(Vec::from_iter(named)).await?;
    let mut noted = node.ledger.node_files().await?;
    for url in named {
        if !noted.contains(&url) {
            node.ledger.add_node_file(&url).await?;
            noted.push(url);
        }
    }
    node.catalogs.close_to_sql(&noted);
    node.asked_for_files.0.lock().extend(answers.into_iter().map(|(id, urls)| (id, urls.is_some())));
    Ok(())
}
