//! How many bytes of its attempts' uploads a worker has on their way.
//!
//! On a store that is short of bandwidth, uploads that all start at once all end at the last, or time out and start
//! again. So they wait here, in the order of their priorities, and the window follows how long they take.

use std::sync::Arc;
use std::time::Duration;

use holdfast_sharing::{Shares, Ticket};
use holdfast_store::gate::Gate;
use tokio::time::{Instant, timeout};

const FIRST_BYTES: u64 = 16 << 20;
const MOST_BYTES: u64 = 1 << 30;
/// An upload that takes longer was queueing in the store or the network.
const TARGET: Duration = Duration::from_secs(2);
/// One of at most this size takes a round trip however slow the store, and never waits.
const SMALL_BYTES: u64 = 128 << 10;

#[derive(Clone, Debug)]
pub struct UploadWindow(Arc<Gate>);

impl UploadWindow {
    pub fn new(shares: Shares) -> Self {
        Self(Gate::new(FIRST_BYTES, shares))
    }

    pub fn is_full(&self) -> bool {
        self.0.pressure().waiting_bytes > 0
    }

    pub(crate) async fn send<T>(self, ticket: Ticket, bytes: u64, upload: impl Future<Output = T>) -> T {
        let outcome = match bytes {
            0..=SMALL_BYTES => upload.await,
            _ => {
                let _room = self.0.acquire(ticket.priority(), bytes).await;
                self.time(bytes, upload).await
            }
        };
        ticket.add_store_bytes(bytes);
        ticket.add_store_put();
        outcome
    }

    async fn time<T>(&self, bytes: u64, upload: impl Future<Output = T>) -> T {
        let (mut upload, started, gate) = (std::pin::pin!(upload), Instant::now(), &self.0);
        loop {
            let outcome = timeout(TARGET, &mut upload).await;
            let (pressure, took) = (gate.pressure(), started.elapsed());
            // There is always room for a second, so that one which hangs does not stop the rest.
            gate.set_limit(match took > TARGET {
                true => ((pressure.taken_bytes as f64 * TARGET.div_duration_f64(took)) as u64).max(2 * bytes),
                false if pressure.waiting_bytes > 0 => (pressure.limit_bytes + bytes).min(MOST_BYTES),
                false => pressure.limit_bytes,
            });
            if let Ok(outcome) = outcome {
                return outcome;
            }
        }
    }
}
