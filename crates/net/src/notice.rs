//! How a node hears that its machine is being reclaimed: by `POST /v1/notice`, by SIGTERM, or from its cloud.

use std::time::Duration;

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use holdfast_protocol::ErrorCode;
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::{Admin, ApiError, JsonBody, News, NodeSettings, SetupError, cloud};

/// Beyond any real notice, and short enough that no deadline overflows.
const MAX_SECONDS: f64 = 1e9;

pub struct Notices {
    news: mpsc::Receiver<News>,
    sigterm: Signal,
    sigterm_length: Duration,
    _watching: Option<AbortOnDropHandle<()>>,
}

impl Notices {
    /// Waits for the next news. Cancelling it loses nothing.
    pub async fn news(&mut self) -> News {
        tokio::select! {
            Some(news) = self.news.recv() => news,
            _ = self.sigterm.recv() => News::Notice(self.sigterm_length),
        }
    }

    /// How long the node has left, by the next notice. Other news is dropped.
    pub async fn next(&mut self) -> Duration {
        loop {
            if let News::Notice(remaining) = self.news().await {
                return remaining;
            }
        }
    }

    /// Waits until the node may join its cluster. False if it is told to stop first.
    pub async fn may_join(&mut self) -> bool {
        loop {
            match self.news().await {
                News::Clear => return true,
                News::Notice(_) => return false,
                _ => {}
            }
        }
    }
}

/// The route to merge into the node's router, and where its notices arrive. From now on SIGTERM does not kill.
pub fn notices(settings: &NodeSettings) -> Result<(Router, Notices), SetupError> {
    let (sender, news) = mpsc::channel(16);
    let sigterm = signal(SignalKind::terminate()).map_err(SetupError::Signal)?;
    let watch = |cloud| cloud::watch(cloud, &settings.metadata_url, sender.clone()).map_err(SetupError::Client);
    let watching = settings.notice_source.map(watch).transpose()?;
    if watching.is_none() {
        let _ = sender.try_send(News::Clear);
    }
    let sigterm_length = Duration::from_secs(settings.notice_seconds.into());
    let notices = Notices { news, sigterm, sigterm_length, _watching: watching };
    Ok((Router::new().route("/v1/notice", post(receive)).with_state(sender), notices))
}

#[derive(Serialize, Deserialize)]
struct Notice {
    seconds: f64,
}

async fn receive(
    State(sender): State<mpsc::Sender<News>>,
    Admin(admin): Admin,
    JsonBody(notice): JsonBody<Notice>,
) -> Result<Json<Notice>, ApiError> {
    if !(0.0..=MAX_SECONDS).contains(&notice.seconds) {
        return Err(ApiError::new(ErrorCode::BadRequest, format!("seconds must be from 0 to {MAX_SECONDS}")));
    }
    tracing::info!(user = admin.name, seconds = notice.seconds, "received a notice");
    // A node that reads no more notices is leaving already.
    let _ = sender.try_send(News::Notice(Duration::from_secs_f64(notice.seconds)));
    Ok(Json(notice))
}
