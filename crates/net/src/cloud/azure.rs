//! Azure's Scheduled Events: evictions, terminations, reboots, moves and freezes.

use std::time::Duration;

use chrono::DateTime;
use serde::Deserialize;

use super::{Endpoint, NEAR, text, until};

/// As Azure advises.
pub const ASK_EVERY: Duration = Duration::from_secs(1);
/// Azure switches the service on at the first request, and says that this may take two minutes.
const ANSWER_WITHIN: Duration = Duration::from_secs(130);
/// By default, a worker that is silent for this long is declared dead. A shorter freeze costs less than a drain.
const LONG_FREEZE_SECONDS: i64 = 10;

pub struct Service {
    endpoint: Endpoint,
    /// This machine's. Events are those of a whole group of machines.
    name: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Events {
    events: Vec<Event>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Event {
    event_type: String,
    resources: Vec<String>,
    /// Empty once the event has started.
    #[serde(default)]
    not_before: String,
    /// -1 if it is unknown.
    #[serde(default)]
    duration_in_seconds: i64,
}

impl Event {
    /// How long it leaves, if it is a reason to drain now.
    fn notice(&self) -> Option<Duration> {
        let remaining = DateTime::parse_from_rfc2822(&self.not_before).map_or(Duration::ZERO, |it| until(it.to_utc()));
        let is_notice = match &*self.event_type {
            // These come at most 15 minutes ahead, and the machine does not return.
            "Preempt" | "Terminate" => remaining <= Duration::from_mins(16),
            "Freeze" => remaining <= NEAR && self.duration_in_seconds >= LONG_FREEZE_SECONDS,
            _ => remaining <= NEAR,
        };
        is_notice.then_some(remaining)
    }
}

impl Service {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, name: None }
    }

    pub async fn zone(&self) -> reqwest::Result<String> {
        self.get("zone").await
    }

    pub async fn notice(&mut self) -> reqwest::Result<Option<Duration>> {
        if self.name.is_none() {
            self.name = Some(self.get("name").await?);
        }
        let request = self.endpoint.get("/metadata/scheduledevents?api-version=2020-07-01").header("Metadata", "true");
        let Events { events } = request.timeout(ANSWER_WITHIN).send().await?.error_for_status()?.json().await?;
        let ours = events.iter().filter(|event| self.name.as_ref().is_some_and(|name| event.resources.contains(name)));
        Ok(ours.filter_map(Event::notice).min())
    }

    async fn get(&self, item: &str) -> reqwest::Result<String> {
        let path = format!("/metadata/instance/compute/{item}?api-version=2021-02-01&format=text");
        text(self.endpoint.get(&path).header("Metadata", "true")).await
    }
}
