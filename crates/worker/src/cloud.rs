//! Notices from the metadata services of AWS, GCP and Azure, AWS's early warning, and the machine's zone.

use std::time::Duration;

use chrono::{DateTime, FixedOffset, Utc};
use reqwest::{Client, RequestBuilder, Response, StatusCode, Url};
use serde::Deserialize;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// Of a notice of 30 s, every second counts.
const ASK_EVERY: Duration = Duration::from_millis(500);
/// An early warning usually comes minutes ahead, so only one round in so many asks for it.
const ROUNDS_PER_WARNING: u32 = 4;
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// Azure switches its service on at the first request, and says that this may take two minutes.
const AZURE_ANSWER_WITHIN: Duration = Duration::from_secs(130);
/// After so many failures in a row, the service is reported as failing.
const FAILURES_REPORTED: u32 = 3;
/// Deadlines are given in whole seconds, so one that is earlier by less than this is the same notice again.
const SAME_NOTICE_WITHIN: Duration = Duration::from_secs(1);
const ZONE_TRIES: u32 = 2;
const REBALANCE: &str = "events/recommendations/rebalance";
/// GCP says only that the machine is preempted, and documents how long that leaves.
const GCP_NOTICE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Cloud {
    Aws,
    Gcp,
    Azure,
}

pub enum News {
    /// The machine is more likely than usual to be reclaimed. No notice need follow.
    EarlyWarning,
    /// How long the machine has left. Another follows only if it brings the deadline forward.
    Notice(Duration),
    /// The service has begun to fail every request, or has ceased to.
    Failing(bool),
}

pub struct Watch {
    news: mpsc::Receiver<News>,
    _asking: Option<AbortOnDropHandle<()>>,
}

impl Watch {
    pub fn start(cloud: Option<Cloud>, url: &Url) -> reqwest::Result<Self> {
        let (sender, news) = mpsc::channel(2);
        let service = cloud.map(|cloud| Service::new(cloud, url)).transpose()?;
        Ok(Self { news, _asking: service.map(|service| AbortOnDropHandle::new(tokio::spawn(service.watch(sender)))) })
    }

    /// Waits for the next news. Cancelling it loses nothing.
    pub async fn next(&mut self) -> News {
        match self.news.recv().await {
            Some(news) => news,
            None => std::future::pending().await,
        }
    }
}

/// `None` if the service does not say, after a few tries.
pub async fn zone(cloud: Cloud, url: &Url) -> reqwest::Result<Option<String>> {
    let mut service = Service::new(cloud, url)?;
    for _ in 0..ZONE_TRIES {
        match service.zone().await {
            Ok(zone) => return Ok(zone),
            Err(error) => tracing::warn!(%error, "cannot ask the metadata service for the zone; give --zone"),
        }
    }
    Ok(None)
}

struct Service {
    cloud: Cloud,
    /// Not the node's own client, which would show the cluster secret.
    client: Client,
    origin: String,
    /// AWS's session token, or the name of this Azure machine.
    identity: Option<String>,
    /// AWS has given no token when it was last asked for one.
    lacks_token: bool,
}

#[derive(Deserialize)]
struct InstanceAction {
    time: DateTime<FixedOffset>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ScheduledEvents {
    events: Vec<ScheduledEvent>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ScheduledEvent {
    event_type: String,
    resources: Vec<String>,
    /// Empty once the event has started.
    #[serde(default)]
    not_before: String,
}

impl Service {
    fn new(cloud: Cloud, url: &Url) -> reqwest::Result<Self> {
        let client = Client::builder().no_proxy().tls_certs_only([]).timeout(ANSWER_WITHIN).build()?;
        Ok(Self { cloud, client, origin: url.origin().ascii_serialization(), identity: None, lacks_token: false })
    }

    async fn watch(mut self, news: mpsc::Sender<News>) {
        let (mut failures, mut may_warn, mut deadline) = (0, self.cloud == Cloud::Aws, None::<Instant>);
        for round in (0..ROUNDS_PER_WARNING).cycle() {
            let was_failing = failures == FAILURES_REPORTED;
            match self.ask().await {
                Ok(notice) => {
                    failures = 0;
                    // On Azure, an eviction in 30 s can follow a reboot in 15 minutes.
                    let left = deadline.map_or(Duration::MAX, |it| it.saturating_duration_since(Instant::now()));
                    if let Some(remaining) = notice.filter(|remaining| *remaining + SAME_NOTICE_WITHIN < left) {
                        deadline = Some(Instant::now() + remaining);
                        news.send(News::Notice(remaining)).await.unwrap_or(());
                    }
                }
                Err(error) => {
                    if failures == 0 {
                        tracing::warn!(%error, "cannot ask the metadata service for notices");
                    }
                    (self.identity, failures) = (None, FAILURES_REPORTED.min(failures + 1));
                }
            }
            if was_failing != (failures == FAILURES_REPORTED) {
                news.send(News::Failing(!was_failing)).await.unwrap_or(());
            }
            if may_warn && round == 0 && failures == 0 && matches!(self.get_aws(REBALANCE).await, Ok(Some(_))) {
                may_warn = false;
                news.send(News::EarlyWarning).await.unwrap_or(());
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    async fn ask(&mut self) -> reqwest::Result<Option<Duration>> {
        match self.cloud {
            Cloud::Aws => self.ask_aws().await,
            Cloud::Gcp => self.ask_gcp().await,
            Cloud::Azure => self.ask_azure().await,
        }
    }

    async fn zone(&mut self) -> reqwest::Result<Option<String>> {
        let request = match self.cloud {
            Cloud::Aws => match self.get_aws("placement/availability-zone").await? {
                Some(zone) => return Ok(Some(zone.text().await?)),
                None => return Ok(None),
            },
            Cloud::Gcp => self.get("/computeMetadata/v1/instance/zone").header("Metadata-Flavor", "Google"),
            Cloud::Azure => self
                .get("/metadata/instance/compute/zone?api-version=2021-02-01&format=text")
                .header("Metadata", "true"),
        };
        // GCP's comes after the path of its project.
        Ok(text(request).await?.rsplit('/').next().map(str::to_owned))
    }

    async fn ask_aws(&mut self) -> reqwest::Result<Option<Duration>> {
        let Some(action) = self.get_aws("spot/instance-action").await? else { return Ok(None) };
        Ok(Some(until(action.json::<InstanceAction>().await?.time)))
    }

    /// Reads an item of AWS's metadata. `None` if there is no such item yet.
    ///
    /// On a machine whose hop limit is 1, a token never reaches a container. Like AWS's own clients, this then asks
    /// without one, and goes on so until the service demands one.
    async fn get_aws(&mut self, item: &str) -> reqwest::Result<Option<Response>> {
        let mut wants_token = self.identity.is_none() && !self.lacks_token;
        loop {
            if wants_token {
                let session = self.client.put(format!("{}/latest/api/token", self.origin));
                self.identity = text(session.header("X-aws-ec2-metadata-token-ttl-seconds", 21_600)).await.ok();
                self.lacks_token = self.identity.is_none();
            }
            let mut request = self.get(&format!("/latest/meta-data/{item}"));
            if let Some(token) = &self.identity {
                request = request.header("X-aws-ec2-metadata-token", token);
            }
            let response = request.send().await?;
            match response.status() {
                StatusCode::NOT_FOUND => return Ok(None),
                // A token is required after all, or it has expired, as it does every six hours.
                StatusCode::UNAUTHORIZED if !wants_token => wants_token = true,
                _ => return response.error_for_status().map(Some),
            }
        }
    }

    async fn ask_gcp(&self) -> reqwest::Result<Option<Duration>> {
        let preempted = text(self.get("/computeMetadata/v1/instance/preempted").header("Metadata-Flavor", "Google"));
        Ok((preempted.await? == "TRUE").then_some(GCP_NOTICE))
    }

    /// The events are those of a whole group of machines, and a freeze of a few seconds is no reason to leave.
    async fn ask_azure(&mut self) -> reqwest::Result<Option<Duration>> {
        let name = self.get("/metadata/instance/compute/name?api-version=2021-02-01&format=text");
        let name = self.identify(name.header("Metadata", "true")).await?;
        let events = self.get("/metadata/scheduledevents?api-version=2020-07-01").header("Metadata", "true");
        let events: ScheduledEvents =
            events.timeout(AZURE_ANSWER_WITHIN).send().await?.error_for_status()?.json().await?;
        let ours = events.events.iter().filter(|event| event.event_type != "Freeze" && event.resources.contains(&name));
        Ok(ours.map(|event| DateTime::parse_from_rfc2822(&event.not_before).map_or(Duration::ZERO, until)).min())
    }

    async fn identify(&mut self, request: RequestBuilder) -> reqwest::Result<String> {
        match &self.identity {
            Some(known) => Ok(known.clone()),
            None => Ok(self.identity.insert(text(request).await?).clone()),
        }
    }

    fn get(&self, path: &str) -> RequestBuilder {
        self.client.get(format!("{}{path}", self.origin))
    }
}

async fn text(request: RequestBuilder) -> reqwest::Result<String> {
    Ok(request.send().await?.error_for_status()?.text().await?.trim().to_owned())
}

fn until(deadline: DateTime<FixedOffset>) -> Duration {
    deadline.signed_duration_since(Utc::now()).to_std().unwrap_or_default()
}
