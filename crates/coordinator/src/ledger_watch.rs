//! Proves that the ledger and the store belong together, and then keeps watch that the ledger never goes back in time.

use std::time::Duration;

use holdfast_ledger::{Ledger, LedgerError, Witness};
use holdfast_retry::Backoff;
use holdfast_store::Address;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

const ROUND_INTERVAL: Duration = Duration::from_millis(500);
const PAIRING_BACKOFF: Backoff = Backoff::from_millis(100, 1000);

/// Cancels `tried` once the first try to pair has left the node fit to start. Returns only why it must stop.
pub async fn run(ledger: Ledger, store: Address, tried: CancellationToken) -> LedgerError {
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

async fn pair(ledger: &Ledger, store: &Address, tried: &CancellationToken) -> Result<Witness, LedgerError> {
    let mut pauses = PAIRING_BACKOFF.pauses();
    loop {
        match ledger.pair(&store.to_string()).await {
            Err(error) if !error.is_final() => tracing::warn!(%error, "cannot check the ledger and the store yet"),
            outcome => return outcome,
        }
        tried.cancel();
        sleep(pauses.draw()).await;
    }
}
