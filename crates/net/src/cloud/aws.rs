//! EC2's instance metadata: spot interruptions, Auto Scaling's terminations, maintenance and rebalance recommendations.

use std::time::Duration;

use chrono::{DateTime, NaiveDateTime, Utc};
use reqwest::{Response, StatusCode};
use serde::Deserialize;

use super::{Endpoint, NEAR, text, until};

pub const ASK_EVERY: Duration = Duration::from_millis(500);
/// Auto Scaling names no deadline: it waits as long as the group's lifecycle hook says. This is a spot machine's notice.
const AUTO_SCALING_NOTICE: Duration = Duration::from_mins(2);

pub struct Service {
    endpoint: Endpoint,
    token: Option<String>,
    /// No token came when one was last asked for.
    lacks_token: bool,
}

#[derive(Deserialize)]
struct InstanceAction {
    time: DateTime<Utc>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Maintenance {
    state: String,
    not_before: String,
}

impl Service {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, token: None, lacks_token: false }
    }

    pub async fn zone(&mut self) -> reqwest::Result<String> {
        self.get("placement/availability-zone").await?.error_for_status()?.text().await
    }

    /// Only a thorough look includes what comes minutes ahead.
    pub async fn notice(&mut self, is_thorough: bool) -> reqwest::Result<Option<Duration>> {
        if let Some(action) = self.find("spot/instance-action").await? {
            return Ok(Some(until(action.json::<InstanceAction>().await?.time)));
        }
        if !is_thorough {
            return Ok(None);
        }
        if let Some(state) = self.find("autoscaling/target-lifecycle-state").await? {
            // A machine that is bound for a warm pool is out of service too.
            let state = state.text().await?;
            if state.trim() == "Terminated" || state.starts_with("Warmed:") {
                return Ok(Some(AUTO_SCALING_NOTICE));
            }
        }
        let Some(events) = self.find("events/maintenance/scheduled").await? else { return Ok(None) };
        let events = events.json::<Vec<Maintenance>>().await?.into_iter().filter(|event| event.state == "active");
        let start = |event: Maintenance| NaiveDateTime::parse_from_str(&event.not_before, "%d %b %Y %T GMT").ok();
        Ok(events.filter_map(start).map(|time| until(time.and_utc())).filter(|remaining| *remaining <= NEAR).min())
    }

    pub async fn recommends_rebalance(&mut self) -> bool {
        matches!(self.find("events/recommendations/rebalance").await, Ok(Some(_)))
    }

    /// `None` if there is no such item yet.
    async fn find(&mut self, item: &str) -> reqwest::Result<Option<Response>> {
        let response = self.get(item).await?;
        (response.status() != StatusCode::NOT_FOUND).then(|| response.error_for_status()).transpose()
    }

    /// On a machine whose hop limit is 1, a token never reaches a container. Like AWS's own clients, this then asks
    /// without one, and goes on so until the service demands one.
    async fn get(&mut self, item: &str) -> reqwest::Result<Response> {
        let mut wants_token = self.token.is_none() && !self.lacks_token;
        loop {
            if wants_token {
                let session = self.endpoint.client.put(format!("{}/latest/api/token", self.endpoint.origin));
                self.token = text(session.header("X-aws-ec2-metadata-token-ttl-seconds", 21_600)).await.ok();
                self.lacks_token = self.token.is_none();
            }
            let mut request = self.endpoint.get(&format!("/latest/meta-data/{item}"));
            if let Some(token) = &self.token {
                request = request.header("X-aws-ec2-metadata-token", token);
            }
            let response = request.send().await?;
            // A token is required after all, or it has expired, as it does every six hours.
            if response.status() != StatusCode::UNAUTHORIZED || wants_token {
                return Ok(response);
            }
            wants_token = true;
        }
    }
}
