//! Compute Engine's metadata server, and the one that GKE puts in its place under Workload Identity.

use std::time::Duration;

use reqwest::StatusCode;

use super::{Endpoint, text};

/// Of a notice of 30 s, every second counts.
pub const ASK_EVERY: Duration = Duration::from_millis(500);
/// The server says only that the machine is preempted. Its documentation says how long that leaves.
const NOTICE: Duration = Duration::from_secs(30);

pub struct Service {
    endpoint: Endpoint,
    /// It has given the zone, so its 404 is not that of some other server.
    is_genuine: bool,
    has_logged_absence: bool,
}

impl Service {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, is_genuine: false, has_logged_absence: false }
    }

    pub async fn zone(&mut self) -> reqwest::Result<String> {
        let path = self.get("zone").await?;
        self.is_genuine = true;
        // The name comes after the path of its project.
        Ok(path.rsplit('/').next().unwrap_or_default().to_owned())
    }

    pub async fn notice(&mut self) -> reqwest::Result<Option<Duration>> {
        match self.get("preempted").await {
            Err(error) if self.is_genuine && error.status() == Some(StatusCode::NOT_FOUND) => {
                if !std::mem::replace(&mut self.has_logged_absence, true) {
                    tracing::info!(
                        "the metadata server hides preemption, as under Workload Identity; SIGTERM is the notice"
                    );
                }
                Ok(None)
            }
            preempted => Ok((preempted? == "TRUE").then_some(NOTICE)),
        }
    }

    async fn get(&self, item: &str) -> reqwest::Result<String> {
        let request = self.endpoint.get(&format!("/computeMetadata/v1/instance/{item}"));
        text(request.header("Metadata-Flavor", "Google")).await
    }
}
