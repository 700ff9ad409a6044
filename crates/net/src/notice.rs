//! The two ways in which a node hears that its machine is being reclaimed: `POST /v1/notice` and SIGTERM.

use std::time::Duration;

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use holdfast_protocol::ErrorCode;
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;

use crate::{Admin, ApiError, JsonBody, NodeSettings, SetupError};

/// Beyond any real notice, and short enough that no deadline overflows.
const MAX_SECONDS: f64 = 1e9;

pub struct Notices {
    posted: mpsc::Receiver<Duration>,
    sigterm: Signal,
    sigterm_length: Duration,
}

impl Notices {
    /// How long the node has left, by the next notice. Cancelling it loses no notice.
    pub async fn next(&mut self) -> Duration {
        tokio::select! {
            Some(remaining) = self.posted.recv() => remaining,
            _ = self.sigterm.recv() => self.sigterm_length,
        }
    }
}

/// The route to merge into the node's router, and where its notices arrive. From now on SIGTERM does not kill.
pub fn notices(settings: &NodeSettings) -> Result<(Router, Notices), SetupError> {
    let (sender, posted) = mpsc::channel(16);
    let sigterm = signal(SignalKind::terminate()).map_err(SetupError::Signal)?;
    let notices = Notices { posted, sigterm, sigterm_length: Duration::from_secs(settings.notice_seconds.into()) };
    Ok((Router::new().route("/v1/notice", post(receive)).with_state(sender), notices))
}

#[derive(Serialize, Deserialize)]
struct Notice {
    seconds: f64,
}

async fn receive(
    State(sender): State<mpsc::Sender<Duration>>,
    Admin(admin): Admin,
    JsonBody(notice): JsonBody<Notice>,
) -> Result<Json<Notice>, ApiError> {
    if !(0.0..=MAX_SECONDS).contains(&notice.seconds) {
        return Err(ApiError::new(ErrorCode::BadRequest, format!("seconds must be from 0 to {MAX_SECONDS}")));
    }
    tracing::info!(user = admin.name, seconds = notice.seconds, "received a notice");
    // A node that reads no more notices is leaving already.
    let _ = sender.try_send(Duration::from_secs_f64(notice.seconds));
    Ok(Json(notice))
}
