//! Notices from the metadata services of AWS, GCP and Azure.

use std::time::Duration;

use chrono::{DateTime, FixedOffset, Utc};
use reqwest::{Client, RequestBuilder, StatusCode, Url};
use serde::Deserialize;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

/// Of a notice of 30 s, every second counts.
const ASK_EVERY: Duration = Duration::from_millis(500);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// Azure switches its service on at the first request, and says that this may take two minutes.
const AZURE_ANSWER_WITHIN: Duration = Duration::from_secs(130);
/// GCP says only that the machine is preempted, and documents how long that leaves.
const GCP_NOTICE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Cloud {
    Aws,
    Gcp,
    Azure,
}

pub struct Watch {
    notices: mpsc::Receiver<Duration>,
    _asking: Option<AbortOnDropHandle<()>>,
}

impl Watch {
    pub fn start(cloud: Option<Cloud>, url: &Url) -> reqwest::Result<Self> {
        let (sender, notices) = mpsc::channel(1);
        let service = cloud.map(|cloud| Service::new(cloud, url)).transpose()?;
        let ask = |service: Service| async move { sender.send(service.await_notice().await).await.unwrap_or(()) };
        Ok(Self { notices, _asking: service.map(|service| AbortOnDropHandle::new(tokio::spawn(ask(service)))) })
    }

    /// How long the machine has left, once. Cancelling it loses nothing.
    pub async fn next(&mut self) -> Duration {
        match self.notices.recv().await {
            Some(remaining) => remaining,
            None => std::future::pending().await,
        }
    }
}

struct Service {
    cloud: Cloud,
    /// Not the node's own client, which would show the cluster secret.
    client: Client,
    origin: String,
    /// AWS's session token, or the name of this Azure machine.
    identity: Option<String>,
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
        Ok(Self { cloud, client, origin: url.origin().ascii_serialization(), identity: None })
    }

    async fn await_notice(mut self) -> Duration {
        let mut failing = false;
        loop {
            match self.ask().await {
                Ok(Some(remaining)) => return remaining,
                Ok(None) => failing = false,
                Err(error) => {
                    self.identity = None;
                    if !std::mem::replace(&mut failing, true) {
                        tracing::warn!(%error, "cannot ask the metadata service for notices");
                    }
                }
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

    async fn ask_aws(&mut self) -> reqwest::Result<Option<Duration>> {
        let session = self.client.put(format!("{}/latest/api/token", self.origin));
        let session = session.header("X-aws-ec2-metadata-token-ttl-seconds", 21_600);
        let mut refreshed = self.identity.is_none();
        loop {
            let token = self.identify(session.try_clone().expect("the request has no body")).await?;
            let action = self.get("/latest/meta-data/spot/instance-action").header("X-aws-ec2-metadata-token", token);
            let response = action.send().await?;
            match response.status() {
                StatusCode::NOT_FOUND => return Ok(None),
                // The token has expired, as it does every six hours.
                StatusCode::UNAUTHORIZED if !refreshed => (self.identity, refreshed) = (None, true),
                _ => return Ok(Some(until(response.error_for_status()?.json::<InstanceAction>().await?.time))),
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
