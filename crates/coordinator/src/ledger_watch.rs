//! Proves that the ledger and the store belong together, and then keeps watch that the ledger never goes back in time.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use holdfast_ledger::{Ledger, LedgerError, Witness};
use holdfast_retry::Backoff;
use holdfast_store::Address;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::membership::{calls, path, post};

const LONGEST_WAIT_FOR_PEER: Duration = Duration::from_secs(3);
/// One that does not answer the simplest request within this time is not waited for.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
const PAIRING_BACKOFF: Backoff = Backoff::from_millis(100, 1000);

/// Cancels `tried` once the first try to pair has left the node fit to start. Returns only why it must stop.
pub async fn run(ledger: Ledger, store: Address, client: reqwest::Client, tried: CancellationToken) -> LedgerError {
    let _ = timeout(LONGEST_WAIT_FOR_PEER, have_a_peer_move_on(&ledger, &client)).await;
    let mut witness = match pair(&ledger, &store, &tried).await {
        Ok(witness) => witness,
        Err(refusal) => return refusal,
    };
    tried.cancel();
    loop {
        sleep(ROUND_INTERVAL).await;
        // Any other trouble with the ledger is logged by the heartbeat.
        if let Some(refusal) = witness.round().await.err().filter(LedgerError::is_final) {
            return refusal;
        }
    }
}

/// Keeps this node's manifest of the archive up to date, so that no submission has to.
pub async fn follow_archive(ledger: Ledger) {
    loop {
        // Trouble with the ledger itself is logged by the heartbeat.
        if let Err(error @ (LedgerError::Store(_) | LedgerError::ArchiveLost(_))) = ledger.follow_archive().await {
            tracing::warn!(%error, "cannot read the archive");
        }
        sleep(ROUND_INTERVAL).await;
    }
}

/// A fresh copy of an idle cluster's ledger or store is not behind yet. If this node has been given one, it is this
/// node that should be refused, and not those that are running.
async fn have_a_peer_move_on(ledger: &Ledger, client: &reqwest::Client) {
    let peers = ledger.last_heartbeats().await.unwrap_or_default();
    let calls = peers.iter().map(|peer| async move {
        client.get(format!("{}/v1/health", peer.url)).timeout(PROBE_TIMEOUT).send().await.ok()?;
        post(client, peer.url.clone() + &path(calls::RAISE_SEQUENCE), peer.id, &()).await
    });
    calls.collect::<FuturesUnordered<_>>().any(async |answer| answer == Some(true)).await;
}

async fn pair(ledger: &Ledger, store: &Address, tried: &CancellationToken) -> Result<Witness, LedgerError> {
    let mut pauses = PAIRING_BACKOFF.pauses();
    loop {
        match ledger.pair(store).await {
            Err(error) if !error.is_final() => tracing::warn!(%error, "cannot check the ledger and the store yet"),
            outcome => return outcome,
        }
        tried.cancel();
        sleep(pauses.draw()).await;
    }
}
