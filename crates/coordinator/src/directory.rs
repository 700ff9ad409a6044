//! The lists that this coordinator pushes to its workers: of the coordinators, and of the homes of partial results.
//!
//! A link gets both when it opens, and then only their changes, so a fleet that stays as it is costs nothing here.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use holdfast_partials::Homes;
use holdfast_protocol::{CoordinatorList, Frame, codec};
use holdfast_scheduler::owner::NodeState;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::context::NodeContext;

const LIST_COORDINATORS_EVERY: Duration = Duration::from_millis(50);
/// A change is spread over this much time for each link, so that the workers do not all dial a new coordinator at once.
const SPREAD_PER_LINK: Duration = Duration::from_micros(200);

#[derive(Clone, Default)]
pub struct Directory {
    coordinators: watch::Sender<CoordinatorList>,
    homes: watch::Sender<Edition>,
}

/// A list of homes, with its change from the one before, which is encoded once for all links.
#[derive(Clone, Default)]
struct Edition {
    homes: Arc<Homes>,
    before: Arc<Homes>,
    change: Bytes,
}

impl Directory {
    /// Gives `send` the encoded frames for one link. Never returns.
    pub async fn push<Sent: Future<Output = ()>>(&self, send: impl Fn(Bytes) -> Sent) {
        let coordinators = async {
            let mut lists = self.coordinators.subscribe();
            loop {
                let frame = Frame::Coordinators(lists.borrow_and_update().clone());
                send(codec::encode(&frame)).await;
                self.await_change(&mut lists).await;
            }
        };
        let homes = async {
            let (mut editions, mut told) = (self.homes.subscribe(), Arc::<Homes>::default());
            loop {
                let Edition { homes, before, change } = editions.borrow_and_update().clone();
                send(if Arc::ptr_eq(&told, &before) { change } else { encode_change(&told, &homes) }).await;
                told = homes;
                self.await_change(&mut editions).await;
            }
        };
        tokio::join!(coordinators, homes);
    }

    async fn await_change<T>(&self, lists: &mut watch::Receiver<T>) {
        lists.changed().await.expect("this has the sender");
        sleep((SPREAD_PER_LINK * self.homes.receiver_count() as u32).mul_f64(rand::random())).await;
    }

    fn set_coordinators(&self, list: CoordinatorList) {
        if *self.coordinators.borrow() != list {
            self.coordinators.send_replace(list);
        }
    }

    pub fn set_homes(&self, homes: Arc<Homes>) {
        let before = self.homes.borrow().homes.clone();
        if before != homes {
            self.homes.send_replace(Edition { change: encode_change(&before, &homes), homes, before });
        }
    }
}

fn encode_change(before: &Homes, now: &Homes) -> Bytes {
    codec::encode(&Frame::Homes(now.change_from(before)))
}

/// Keeps the list of coordinators as the failure detector has it. Never returns.
pub async fn list_coordinators(node: Arc<NodeContext>) {
    loop {
        let members = node.membership.members().into_iter().filter(|member| member.state != NodeState::Gone);
        let urls = members.map(|member| member.url).collect();
        node.driver.directory.set_coordinators(CoordinatorList { urls, is_current: node.readiness.has_ledger() });
        sleep(LIST_COORDINATORS_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::{Home, NodeId, Role};
    use tokio::sync::mpsc;

    use super::*;

    fn fleet(numbers: std::ops::Range<u64>) -> Arc<Homes> {
        Arc::new(Homes::among(numbers.map(|number| Home { id: NodeId::new(Role::Worker, number), url: "".into() })))
    }

    #[tokio::test]
    async fn a_link_is_sent_each_list_once_and_then_only_what_changes() {
        let (directory, (sender, mut frames)) = (Directory::default(), mpsc::unbounded_channel());
        directory.set_homes(fleet(0..500));
        let link = async {
            let (mut next, mut known) = (async || frames.recv().await.unwrap(), Homes::default());
            assert_eq!(next().await, Frame::Coordinators(CoordinatorList::default()));
            // In the last step the link misses an edition.
            for (editions, changes) in [(vec![], 500), (vec![0..500, 1..501], 2), (vec![2..502, 3..503], 4)] {
                directory.set_coordinators(CoordinatorList::default());
                editions.into_iter().for_each(|numbers| directory.set_homes(fleet(numbers)));
                let Frame::Homes(change) = next().await else { panic!("the coordinators have not changed") };
                assert_eq!(change.joined.len() + change.left.len(), changes);
                known = known.after(change);
            }
            assert_eq!(known, *fleet(3..503));
            let list = CoordinatorList { urls: vec!["http://new".into()], is_current: true };
            directory.set_coordinators(list.clone());
            assert_eq!(next().await, Frame::Coordinators(list));
        };
        tokio::select! {
                    () = directory.push(|frame| {
         sender.send(codec::decode::<Frame>(&frame).unwrap()).unwrap();
         std::future::ready(())
        }) => {}
                    () = link => {}
                }
    }
}
