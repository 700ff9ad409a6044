//! Learns of every coordinator from any of them, and keeps a link to each.
//!
//! Coordinators push their lists over the links. A worker asks for one only while no link brings a list that can be trusted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use holdfast_protocol::WorkerInfo;
use reqwest::{Client, Url};
use serde::Deserialize;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::credentials::Coordinators;
use crate::directory::Directory;
use crate::link::{Dialler, LinkEvent};
use crate::pairing::Pairing;

const ASK_EVERY: Duration = Duration::from_secs(1);
/// However many links break, and however fast coordinators refuse.
const ASK_AT_MOST_EVERY: Duration = Duration::from_millis(100);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
struct Listing {
    coordinators: Vec<Listed>,
}

#[derive(Deserialize)]
struct Listed {
    url: String,
}

struct Known {
    dialling: JoinHandle<()>,
    /// Being left out stops the redialling, but never a link that is up: the list may be out of date.
    listed: Arc<AtomicBool>,
}

pub struct Discovery {
    dialler: Dialler,
    join: Vec<String>,
    /// By address, not by id: whoever answers there says who it is.
    known: BTreeMap<String, Known>,
    /// For others to read.
    listed: Coordinators,
    turn: usize,
    failing: bool,
}

impl Discovery {
    pub fn new(
        me: WorkerInfo,
        client: Client,
        pairing: Pairing,
        join: &[Url],
        events: mpsc::Sender<LinkEvent>,
        listed: Coordinators,
        directory: Arc<Directory>,
    ) -> Self {
        let turn = me.id.number() as usize;
        let dialler = Dialler { me, client, pairing, events, directory, is_under_rules: Arc::default() };
        let join = join.iter().map(|url| url.origin().ascii_serialization()).collect();
        listed.lock().clone_from(&join);
        Self { dialler, join, known: BTreeMap::new(), listed, turn, failing: false }
    }

    pub fn is_under_rules(&self) -> Arc<AtomicBool> {
        self.dialler.is_under_rules.clone()
    }

    /// Never returns.
    pub async fn run(mut self) {
        loop {
            self.dialler.directory.choose_homes(Instant::now());
            let is_listed = match self.dialler.directory.coordinators(Instant::now()) {
                Some(urls) => {
                    self.follow(&urls);
                    true
                }
                None => {
                    let answered = self.ask_next().await;
                    sleep(ASK_AT_MOST_EVERY).await;
                    answered
                }
            };
            if is_listed {
                let _ = timeout(ASK_EVERY - ASK_AT_MOST_EVERY, self.dialler.directory.changed.notified()).await;
            }
        }
    }

    /// Coordinators are asked in turn, so that one which is cut off from the ledger hides nobody for long.
    async fn ask_next(&mut self) -> bool {
        let others = self.join.iter().filter(|url| !self.known.contains_key(*url));
        let addresses: Vec<&String> = self.known.keys().chain(others).collect();
        self.turn += 1;
        let address = addresses[self.turn % addresses.len()];
        match self.ask(address).await {
            Ok(listing) => {
                self.failing = false;
                let urls = BTreeSet::from_iter(listing.coordinators.into_iter().map(|listed| listed.url));
                self.follow(&urls);
                !urls.is_empty()
            }
            Err(error) => {
                if self.known.is_empty() && !std::mem::replace(&mut self.failing, true) {
                    tracing::warn!(address, %error, "cannot join yet; check --join and HOLDFAST_CLUSTER_SECRET");
                }
                false
            }
        }
    }

    async fn ask(&self, address: &str) -> reqwest::Result<Listing> {
        let request = self.dialler.client.get(format!("{address}/v1/coordinators")).timeout(ANSWER_WITHIN);
        request.send().await?.error_for_status()?.json().await
    }

    fn follow(&mut self, urls: &BTreeSet<String>) {
        self.known.retain(|_, known| !known.dialling.is_finished());
        for (url, known) in &self.known {
            known.listed.store(urls.contains(url), Relaxed);
        }
        for url in urls {
            self.known.entry(url.clone()).or_insert_with(|| {
                let listed = Arc::new(AtomicBool::new(true));
                Known { dialling: tokio::spawn(self.dialler.clone().keep_linked(url.clone(), listed.clone())), listed }
            });
        }
        *self.listed.lock() = self.known.keys().cloned().collect();
    }
}
