//! What a worker does to its own pod, on Kubernetes.
//!
//! It keeps the pod's deletion cost current, so that a Deployment that shrinks removes the workers that are cheapest to
//! lose. And on an on-demand machine it deletes the pod when there are spot machines again, since Kubernetes never moves
//! a running pod. Nothing depends on either: a worker that cannot reach the API server works all the same.

mod api;
mod deletion_cost;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use holdfast_retry::Backoff;
use tokio::time::{Instant, sleep};

pub use self::api::PodName;
use self::api::{Api, ApiError, Placement};
use self::deletion_cost::DeletionCost;
use crate::Settings;

/// How often the driver reports what the worker has at stake, and how often that is looked at.
pub const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// Workers are started by the hundred, and their first requests are spread over this time.
const START_WITHIN: Duration = Duration::from_secs(3);
const RETRY: Backoff = Backoff::from_millis(4_000, 60_000);

/// What the driver and the pod's task tell each other.
#[derive(Default)]
pub struct PodState {
    /// The most since the last sample.
    stake: AtomicU64,
    is_on_demand: AtomicBool,
}

impl PodState {
    /// Notes the worker's present `Worker::stake`.
    pub fn note_stake(&self, stake: u64) {
        self.stake.fetch_max(stake, Relaxed);
    }

    /// Whether the pod's machine has the label `holdfast/capacity=on-demand`.
    pub fn is_on_demand(&self) -> bool {
        self.is_on_demand.load(Relaxed)
    }
}

/// Tends the pod that `--pod` names, if any, for as long as it is polled.
pub fn tend(settings: &Settings, state: Arc<PodState>) -> impl Future<Output = ()> + use<> {
    let (pod, credentials) = (settings.pod.clone(), settings.pod_credentials.clone());
    let stay = Duration::from_secs(settings.return_to_spot_seconds.into());
    async move {
        let Some(pod) = pod else { return };
        let api = match Api::new(pod, credentials) {
            Ok(api) => api,
            Err(error) => return tracing::warn!(%error, "cannot use --pod, so Kubernetes picks which workers go"),
        };
        sleep(START_WITHIN.mul_f64(rand::random())).await;
        // This also replaces the cost that an earlier container of the pod has left.
        let placement = persist("set the pod's deletion cost", || api.set_deletion_cost(0)).await;
        tokio::join!(keep_cost_current(&api, &state), return_to_spot(&api, &state, placement, stay));
    }
}

async fn keep_cost_current(api: &Api, state: &PodState) {
    let (mut cost, mut pauses) = (DeletionCost::default(), RETRY.pauses());
    loop {
        sleep(SAMPLE_EVERY).await;
        let Some(due) = cost.handle_sample(state.stake.swap(0, Relaxed), state.is_on_demand()) else { continue };
        match api.set_deletion_cost(due.value()).await {
            Ok(_) => {
                cost.handle_written(due);
                pauses = RETRY.pauses();
            }
            Err(error) => {
                tracing::warn!(%error, "cannot set the pod's deletion cost");
                sleep(pauses.draw()).await;
            }
        }
    }
}

/// The scheduler places the pod's successor on a spot machine if one has room, and otherwise on demand again.
async fn return_to_spot(api: &Api, state: &PodState, placement: Placement, stay: Duration) {
    let is_on_demand = persist("read the pod's machine", || api.is_on_demand(&placement)).await;
    state.is_on_demand.store(is_on_demand, Relaxed);
    if !is_on_demand || stay.is_zero() {
        return;
    }
    let since = Instant::now();
    loop {
        // At random, so that a fleet leaves a few at a time.
        sleep(stay.mul_f64(rand::random_range(0.5..1.5))).await;
        if persist("look for spot machines", || api.has_spot_machine(&placement)).await {
            tracing::info!(on_demand_s = since.elapsed().as_secs(), "there are spot machines, so this pod makes way");
            return persist("delete the pod", || api.delete_pod()).await;
        }
    }
}

async fn persist<T, F: Future<Output = Result<T, ApiError>>>(what: &str, request: impl Fn() -> F) -> T {
    let mut pauses = RETRY.pauses();
    loop {
        match request().await {
            Ok(answer) => return answer,
            Err(error) => tracing::warn!(%error, "cannot {what}"),
        }
        sleep(pauses.draw()).await;
    }
}
