//! What the coordinators have pushed over their links: their lists of coordinators, and of the homes of partial results.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use holdfast_partials::Homes;
use holdfast_protocol::{CoordinatorList, Envelope, Frame, ToWorker};
use holdfast_scheduler::worker::Settings;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

/// A coordinator may have vanished once it has been silent for this long, beyond any rest. Its link stays up for much longer.
const DOUBTED_AFTER: Duration = Duration::from_secs(2);

pub struct Directory {
    settings: Settings,
    /// By session, so the oldest link comes first.
    links: Mutex<BTreeMap<u64, Told>>,
    /// Told when a list of coordinators comes, and when a link ends.
    pub changed: Notify,
    /// It keeps the last list when no link is left.
    pub homes: watch::Sender<Arc<Homes>>,
}

/// What one link has brought.
struct Told {
    coordinators: CoordinatorList,
    homes: Arc<Homes>,
    heard_at: Instant,
    /// How much later than usual the coordinator's heartbeats may come, on a fleet of its size.
    rest: Duration,
}

impl Told {
    fn is_trusted(&self, now: Instant) -> bool {
        now < self.heard_at + self.rest + DOUBTED_AFTER
    }
}

impl Directory {
    pub fn new(settings: Settings) -> Self {
        Self { settings, links: Mutex::default(), changed: Notify::new(), homes: Default::default() }
    }

    /// Takes any news from the frame, or returns its message for the state machine.
    pub fn handle_frame(&self, now: Instant, session: u64, frame: Frame) -> Option<Envelope<ToWorker>> {
        let mut links = self.links.lock();
        let (coordinators, rest) = Default::default();
        let told =
            links.entry(session).or_insert_with(|| Told { coordinators, homes: Arc::default(), heard_at: now, rest });
        told.heard_at = now;
        match frame {
            Frame::Message(envelope) => {
                if let ToWorker::Heartbeat { workers, .. } = envelope.message {
                    told.rest = self.settings.rest_among(workers);
                }
                return Some(envelope);
            }
            Frame::Coordinators(list) => {
                told.coordinators = list;
                self.changed.notify_one();
            }
            Frame::Homes(change) => {
                told.homes = Arc::new(told.homes.after(change));
                drop(links);
                self.choose_homes(now);
            }
        }
        None
    }

    pub fn handle_closed(&self, session: u64) {
        self.links.lock().remove(&session);
        self.changed.notify_one();
    }

    /// The URLs that any coordinator lists which is heard from and reaches the ledger. `None` if there is no such coordinator.
    pub fn coordinators(&self, now: Instant) -> Option<BTreeSet<String>> {
        let links = self.links.lock();
        let current = links.values().filter(|told| told.is_trusted(now) && told.coordinators.is_current);
        let urls = BTreeSet::from_iter(current.flat_map(|told| &told.coordinators.urls).map(|url| url.to_string()));
        (!urls.is_empty()).then_some(urls)
    }

    /// Follows the oldest link that is heard from, since a coordinator that has just started knows only some workers.
    pub fn choose_homes(&self, now: Instant) {
        let links = self.links.lock();
        let source = links.values().find(|told| told.is_trusted(now) && !told.homes.is_empty());
        if let Some(Told { homes, .. }) = source.filter(|told| *self.homes.borrow() != told.homes) {
            self.homes.send_replace(homes.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::{Home, HomesChange, NodeId, Risk, Role};

    use super::*;

    fn listing(url: &str, is_current: bool) -> Frame {
        Frame::Coordinators(CoordinatorList { urls: vec![url.into()], is_current })
    }

    fn heartbeat(workers: u32) -> Frame {
        let risk = Risk { loss_every_s: 1, notice_every_s: 1, notice_ms: 1 };
        let message = ToWorker::Heartbeat { upload_bytes_per_s: 1, risk, workers };
        Frame::Message(Envelope { session: 1, sequence: 0, message })
    }

    #[test]
    fn a_list_counts_only_while_its_sender_is_heard_and_reaches_the_ledger() {
        let (directory, start) = (Directory::new(Settings::default()), Instant::now());
        let listed = |seconds| directory.coordinators(start + Duration::from_secs(seconds)).map(Vec::from_iter);
        directory.handle_frame(start, 1, listing("a", false));
        assert_eq!(listed(0), None);
        directory.handle_frame(start, 2, listing("b", true));
        directory.handle_frame(start, 3, listing("c", true));
        assert_eq!(listed(1).unwrap(), ["b", "c"]);
        assert_eq!(listed(3), None);
        directory.handle_frame(start, 2, heartbeat(10_000));
        assert_eq!(listed(5).unwrap(), ["b"]);
        assert_eq!(listed(7), None);
        directory.handle_closed(2);
        assert_eq!(listed(1).unwrap(), ["c"]);
    }

    #[test]
    fn the_homes_are_those_of_the_oldest_link_that_is_heard() {
        let (directory, start) = (Directory::new(Settings::default()), Instant::now());
        let joins = |now, session, numbers: std::ops::Range<u64>| {
            let joined = numbers.map(|number| Home { id: NodeId::new(Role::Worker, number), url: "".into() }).collect();
            directory.handle_frame(now, session, Frame::Homes(HomesChange { joined, left: Vec::new() }));
            directory.homes.borrow().len()
        };
        assert_eq!([joins(start, 1, 0..5), joins(start, 2, 0..2), joins(start, 1, 5..6)], [5, 5, 6]);
        assert_eq!(joins(start + DOUBTED_AFTER, 2, 2..3), 3);
        (1..=2).for_each(|session| directory.handle_closed(session));
        directory.choose_homes(start);
        assert_eq!(directory.homes.borrow().len(), 3);
    }
}
