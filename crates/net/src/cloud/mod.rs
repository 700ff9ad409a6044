//! Watches the metadata service of AWS, GCP or Azure for notices, early warnings and the machine's zone.
//!
//! A node joins its cluster only after [`News::Clear`]. A supervisor restarts a drained node on the same doomed machine,
//! and each of those would otherwise take work, hand it back, and count as another reclaim.

mod aws;
mod azure;
mod gcp;
mod pace;

use std::time::Duration;

use chrono::{DateTime, Utc};
use parking_lot::Mutex;
use reqwest::{Client, RequestBuilder, StatusCode, Url};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use self::pace::Pace;

const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// What comes minutes ahead is asked for only in one round of so many.
const ROUNDS_PER_THOROUGH_ROUND: u32 = 4;
/// A node whose service has not answered by then joins without its word.
const LONGEST_WAIT_TO_JOIN: Duration = Duration::from_secs(10);
/// Maintenance is announced days ahead, and may be called off. It is a notice only once it is this near.
const NEAR: Duration = Duration::from_mins(5);
/// Deadlines are given in whole seconds, so one that is earlier by less than this is the same notice again.
const SAME_NOTICE_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Cloud {
    Aws,
    Gcp,
    Azure,
}

/// What a node hears about its machine.
#[derive(Debug)]
pub enum News {
    /// The machine is not known to be doomed, so the node may join. It comes once, and before any notice from the cloud.
    Clear,
    /// The machine's zone. It comes at most once, and usually before `Clear`.
    Zone(String),
    /// The machine is more likely than usual to be reclaimed. No notice need follow.
    EarlyWarning,
    /// How long the machine has left.
    Notice(Duration),
    /// The metadata service has begun to fail every request, or has ceased to.
    Failing(bool),
}

/// Sends news until the handle is dropped.
pub(crate) fn watch(cloud: Cloud, url: &Url, news: mpsc::Sender<News>) -> reqwest::Result<AbortOnDropHandle<()>> {
    let client = Client::builder().no_proxy().tls_certs_only([]).timeout(ANSWER_WITHIN).build()?;
    let endpoint = Endpoint { client, origin: url.origin().ascii_serialization() };
    let (service, pace) = match cloud {
        Cloud::Aws => (Service::Aws(aws::Service::new(endpoint)), Pace::new(aws::ASK_EVERY)),
        Cloud::Gcp => (Service::Gcp(gcp::Service::new(endpoint)), Pace::new(gcp::ASK_EVERY)),
        Cloud::Azure => (Service::Azure(azure::Service::new(endpoint)), Pace::new(azure::ASK_EVERY)),
    };
    let watch = Watch { news, phase: Mutex::new(Phase::Unknown) };
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        let give_up_waiting = async {
            sleep(LONGEST_WAIT_TO_JOIN).await;
            watch.clear_if(|phase| phase == Phase::Unknown).await;
        };
        tokio::join!(watch.run(service, pace), give_up_waiting);
    })))
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Unknown,
    /// The machine had a notice before the node could join. The node waits for that to be withdrawn.
    Doomed,
    /// `News::Clear` has been sent.
    Joined,
}

struct Watch {
    news: mpsc::Sender<News>,
    phase: Mutex<Phase>,
}

impl Watch {
    async fn run(&self, mut service: Service, mut pace: Pace) {
        let (mut knows_zone, mut has_warned, mut deadline) = (false, false, None);
        for round in (0..ROUNDS_PER_THOROUGH_ROUND).cycle() {
            let is_thorough = round == 0 || *self.phase.lock() != Phase::Joined;
            if is_thorough
                && !knows_zone
                && let Ok(zone) = service.zone().await
            {
                knows_zone = true;
                self.send(News::Zone(zone)).await;
            }
            let (was_failing, answer) = (pace.is_failing(), service.notice(is_thorough).await);
            match &answer {
                Ok(_) => pace.note_answer(),
                Err(error) => pace.note_failure(error.status() == Some(StatusCode::TOO_MANY_REQUESTS)),
            }
            if was_failing != pace.is_failing() {
                self.send(News::Failing(!was_failing)).await;
            }
            match answer {
                Ok(Some(remaining)) => self.handle_notice(remaining, &mut deadline).await,
                Ok(None) => self.clear_if(|phase| knows_zone || phase == Phase::Doomed).await,
                Err(error) if pace.is_failing() && !was_failing => {
                    tracing::warn!(%error, "cannot ask the metadata service for notices");
                    self.clear_if(|phase| phase == Phase::Unknown).await;
                }
                Err(_) => {}
            }
            if is_thorough && !has_warned && !pace.is_failing() && service.warns().await {
                has_warned = true;
                self.send(News::EarlyWarning).await;
            }
            let pause = pace.pause(&mut rand::rng());
            sleep(pause).await;
        }
    }

    /// Passes on a notice if it brings the deadline forward. On Azure, an eviction in 30 s can follow a reboot in 5 minutes.
    async fn handle_notice(&self, remaining: Duration, deadline: &mut Option<Instant>) {
        let (phase, now) = (*self.phase.lock(), Instant::now());
        match phase {
            Phase::Unknown => {
                tracing::info!(?remaining, "this machine has a notice already, so the node joins only if that passes");
                *self.phase.lock() = Phase::Doomed;
            }
            Phase::Joined if deadline.is_none_or(|known| now + remaining + SAME_NOTICE_WITHIN < known) => {
                *deadline = Some(now + remaining);
                self.send(News::Notice(remaining)).await;
            }
            Phase::Doomed | Phase::Joined => {}
        }
    }

    async fn clear_if(&self, may_join: impl FnOnce(Phase) -> bool) {
        let phase = *self.phase.lock();
        if phase != Phase::Joined && may_join(phase) {
            *self.phase.lock() = Phase::Joined;
            self.send(News::Clear).await;
        }
    }

    async fn send(&self, news: News) {
        // A node that reads no more news is leaving already.
        let _ = self.news.send(news).await;
    }
}

enum Service {
    Aws(aws::Service),
    Gcp(gcp::Service),
    Azure(azure::Service),
}

impl Service {
    /// Empty if the machine is in none.
    async fn zone(&mut self) -> reqwest::Result<String> {
        match self {
            Self::Aws(service) => service.zone().await,
            Self::Gcp(service) => service.zone().await,
            Self::Azure(service) => service.zone().await,
        }
    }

    async fn notice(&mut self, is_thorough: bool) -> reqwest::Result<Option<Duration>> {
        match self {
            Self::Aws(service) => service.notice(is_thorough).await,
            Self::Gcp(service) => service.notice().await,
            Self::Azure(service) => service.notice().await,
        }
    }

    async fn warns(&mut self) -> bool {
        let Self::Aws(service) = self else { return false };
        service.recommends_rebalance().await
    }
}

struct Endpoint {
    /// Not the node's own client, which would show the cluster secret.
    client: Client,
    origin: String,
}

impl Endpoint {
    fn get(&self, path: &str) -> RequestBuilder {
        self.client.get(format!("{}{path}", self.origin))
    }
}

async fn text(request: RequestBuilder) -> reqwest::Result<String> {
    Ok(request.send().await?.error_for_status()?.text().await?.trim().to_owned())
}

fn until(deadline: DateTime<Utc>) -> Duration {
    (deadline - Utc::now()).to_std().unwrap_or_default()
}
