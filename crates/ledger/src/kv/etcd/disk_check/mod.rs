//! Decides whether a member of etcd may start, though its disk may be an old copy.
//!
//! Raft elects no leader that lacks a write which one of its voters has. So a confirmed write is safe as long as the
//! running members that lack it are no majority. Nothing on a disk shows its age, but the store has the ledger's latest
//! sequence number. A member that lacks that number is *stale*, whether its disk is old or it has only been away.
//!
//! A member starts if
//!
//! 1. most members serve without it, or
//! 2. it is not stale, or
//! 3. a member that is not stale is running, and the stale ones that run stay a minority.
//!
//! The number follows a change by about a second. So if no member runs, the last two rules wait for a [`comparison`] of all logs.
//!
//! A member that has restarted answers no client until it has a quorum. So each leaves a note in the store:
//!
//! | in `cluster/members/` | says |
//! |---|---|
//! | `<number>.disk.<member>` | This member has started with this number on its disk. |
//! | `<number>.log.<member>` | Where this member's log ends, while the store has this number. |
//! | `<number>.stale.<slot>.<turn>` | The member that is named inside may start without this number. There are slots for a minority. |
//!
//! Most disks took each number before the store did. So there are too few slots only if some disk is old. That one may
//! never come up, so a slot is a lease: the next turn is free once its holder has been down for [`SLOT_LEASE`].

mod comparison;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use holdfast_protocol::keys::PAIRING;
use holdfast_store::SequenceNumbers;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::wire::{Op, RangeRequest};
use super::{Etcd, data_dir, unconditional};
use crate::log::mark;
use crate::{LedgerError, keys};

const NOTES: &str = "cluster/members";
const WAIT_FOR_PEER: Duration = Duration::from_secs(2);
const WAIT_FOR_STORE: Duration = Duration::from_secs(10);
/// The time that a member has between its check and its start. Nobody can renew it, so one that keeps crashing yields.
const SLOT_LEASE: Duration = Duration::from_secs(15);

pub struct DiskCheck {
    etcd: Etcd,
    /// The place of the member in the ledger's URL.
    member: usize,
    data_dir: PathBuf,
    store: Arc<dyn ObjectStore>,
    /// For the note of each slot whose holder was down at the last look, since when it has been down at every look.
    unused_since: HashMap<Path, Instant>,
    /// When it first showed its log. A store that was slow to answer must not use up the wait.
    first_shown: Option<Instant>,
    /// How long it waits for the comparison of all members' logs.
    wait_for_all: Duration,
    /// The note in which this member has shown the end of its log.
    shown: Option<(Path, data_dir::LogEnd)>,
    /// The text that each peer's such note had when it was first read.
    first_notes: HashMap<usize, Bytes>,
}

/// Each has its reason, for the operator.
pub enum DiskVerdict {
    Start(String),
    Wait(String),
}

impl DiskCheck {
    /// `member` is one of the addresses in the `ledger`'s URL.
    pub fn new(
        ledger: &str,
        member: &str,
        data_dir: PathBuf,
        store: Arc<dyn ObjectStore>,
        wait_for_all: Duration,
    ) -> Result<Self, String> {
        let etcd = Etcd::from_url(ledger).map_err(|error| error.to_string())?;
        let place = etcd.members.addresses.iter().position(|address| address == member);
        let member = place.ok_or_else(|| format!("{member} is not among the members of {ledger}"))?;
        Ok(Self {
            etcd,
            member,
            data_dir,
            store,
            unused_since: HashMap::new(),
            first_shown: None,
            wait_for_all,
            shown: None,
            first_notes: HashMap::new(),
        })
    }

    /// Looks once. After an error the member must wait too.
    pub async fn judge(&mut self) -> Result<DiskVerdict, LedgerError> {
        let verdict = self.apply_rules().await?;
        if matches!(verdict, DiskVerdict::Start(_)) {
            self.withdraw_from_comparison().await;
        }
        Ok(verdict)
    }

    async fn apply_rules(&mut self) -> Result<DiskVerdict, LedgerError> {
        let unused_since = std::mem::take(&mut self.unused_since);
        let serving = join_all(self.peers().map(|peer| self.number_at(peer, false))).await.iter().flatten().count();
        if serving * 2 > self.addresses().len() {
            return Ok(DiskVerdict::Start("most members serve without this one".into()));
        }
        let latest = within_time(SequenceNumbers::list(&self.store)).await?.highest();
        let key = self.etcd.key(keys::SEQUENCE);
        let on_disk = self.read_disk(move |folder| data_dir::highest_mark(folder, &key)).await?;
        // A ledger gets its first number after it has been paired with its store.
        if on_disk > 0 && !self.disk_has_marker_of_store().await? {
            return Ok(DiskVerdict::Wait("--store is not the store of the ledger on its disk".into()));
        }
        if latest == 0 {
            return Ok(DiskVerdict::Start("the store has no sequence number yet".into()));
        }
        if let Some(obstacle) = self.obstacle_in_comparison(latest).await? {
            return Ok(DiskVerdict::Wait(obstacle));
        }
        if on_disk >= latest {
            // Without the note a stale member waits longer, which is no reason for this one to wait.
            let _ = within_time(self.note_start(on_disk, latest)).await;
            return Ok(DiskVerdict::Start(format!("its disk has the store's sequence number, {latest}")));
        }
        let lack = format!("its disk has the sequence number {on_disk} and the store has {latest}");
        Ok(match self.obstacle_for_stale(latest, &unused_since).await? {
            Some(obstacle) => DiskVerdict::Wait(format!("{lack}, and {obstacle}")),
            None => DiskVerdict::Start(format!("{lack}, but only a member that has it can be elected")),
        })
    }

    fn addresses(&self) -> &[String] {
        &self.etcd.members.addresses
    }

    fn peers(&self) -> impl Iterator<Item = usize> {
        (0..self.addresses().len()).filter(|peer| *peer != self.member)
    }

    /// A `serializable` read shows what that member has itself. Any other shows too that it is level with a leader.
    async fn number_at(&self, peer: usize, serializable: bool) -> Option<u64> {
        let read = RangeRequest { key: self.etcd.key(keys::SEQUENCE), serializable, ..Default::default() };
        let asking = self.etcd.members.ask_even_without_leader(peer, unconditional([Op::Range(read).into()]));
        let response = timeout(WAIT_FOR_PEER, asking).await.ok()?.ok()?.responses.pop()?;
        self.etcd.pairs(response).pop().map_or(Ok(0), mark).ok()
    }

    async fn read_disk<T: Send + 'static>(
        &self,
        read: impl FnOnce(&std::path::Path) -> std::io::Result<T> + Send + 'static,
    ) -> Result<T, LedgerError> {
        let folder = self.data_dir.clone();
        let reading = async { tokio::task::spawn_blocking(move || read(&folder)).await? };
        let unreadable = |error| LedgerError::Unavailable(format!("cannot read {}: {error}", self.data_dir.display()));
        reading.await.map_err(unreadable)
    }

    async fn disk_has_marker_of_store(&self) -> Result<bool, LedgerError> {
        match within_time(self.read_object(&PAIRING.into())).await? {
            Some(marker) => self.read_disk(move |folder| data_dir::contains(folder, &marker)).await,
            None => Ok(false),
        }
    }

    async fn read_object(&self, key: &Path) -> object_store::Result<Option<Bytes>> {
        match self.store.get(key).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            object => object?.bytes().await.map(Some),
        }
    }

    /// What keeps this member from starting without the `latest` number. If nothing does, it has taken a slot.
    async fn obstacle_for_stale(
        &mut self,
        latest: u64,
        unused_since: &HashMap<Path, Instant>,
    ) -> Result<Option<String>, LedgerError> {
        let notes = within_time(self.notes()).await?;
        let numbers = join_all(self.peers().map(|peer| self.number_of_running(peer, &notes, latest))).await;
        let (current, stale): (Vec<u64>, _) = numbers.into_iter().flatten().partition(|number| *number >= latest);
        if current.is_empty() {
            return Ok(Some("no member that has it is running".into()));
        }
        let mut obstacle = String::from("another member that lacks it must catch up first");
        for slot in stale.len()..self.addresses().len() / 2 {
            let note = |turn| Path::from(format!("{NOTES}/{latest}.stale.{slot}.{turn}"));
            let next_turn = (0..).take_while(|turn| notes.contains(&(latest, note(*turn)))).count();
            if let Some(held) = next_turn.checked_sub(1).map(note) {
                let holder = within_time(self.read_object(&held)).await?.unwrap_or_default();
                let holder = String::from_utf8_lossy(&holder);
                obstacle += &format!(" ({holder})");
                if is_listening(&holder).await {
                    continue;
                }
                let since = unused_since.get(&held).copied().unwrap_or_else(Instant::now);
                self.unused_since.insert(held, since);
                if since.elapsed() < SLOT_LEASE {
                    continue;
                }
            }
            if within_time(self.take_slot(&note(next_turn))).await? {
                return Ok(None);
            }
        }
        Ok(Some(obstacle))
    }

    /// `None` if the peer is down, or it neither answers nor has started with the `latest` number.
    async fn number_of_running(&self, peer: usize, notes: &[(u64, Path)], latest: u64) -> Option<u64> {
        is_listening(&self.addresses()[peer]).await.then_some(())?;
        match notes.iter().find(|(number, note)| *number >= latest && *note == self.note_of_disk(peer, *number)) {
            Some((number, _)) => Some(*number),
            None => self.number_at(peer, true).await,
        }
    }

    /// False if another member was first.
    async fn take_slot(&self, note: &Path) -> object_store::Result<bool> {
        let name = self.addresses()[self.member].clone();
        match self.store.put_opts(note, name.into(), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            created => created.map(|_| true),
        }
    }

    fn note_of_disk(&self, member: usize, number: u64) -> Path {
        format!("{NOTES}/{number}.disk.{}", self.addresses()[member]).into()
    }

    /// Also deletes the notes of numbers before the `latest`.
    async fn note_start(&self, on_disk: u64, latest: u64) -> object_store::Result<()> {
        self.store.put(&self.note_of_disk(self.member, on_disk), PutPayload::new()).await?;
        for (_, outdated) in self.notes().await?.iter().filter(|(number, _)| *number < latest) {
            self.store.delete(outdated).await?;
        }
        Ok(())
    }

    /// Each with its number.
    async fn notes(&self) -> object_store::Result<Vec<(u64, Path)>> {
        let objects = self.store.list_with_delimiter(Some(&NOTES.into())).await?.objects;
        let numbered = |note: Path| Some((note.filename()?.split_once('.')?.0.parse().ok()?, note));
        Ok(objects.into_iter().filter_map(|object| numbered(object.location)).collect())
    }
}

async fn is_listening(address: &str) -> bool {
    matches!(timeout(WAIT_FOR_PEER, TcpStream::connect(address)).await, Ok(Ok(_)))
}

/// A store that is down must not keep the check from seeing that the other members have come back.
async fn within_time<T>(call: impl Future<Output = object_store::Result<T>>) -> Result<T, LedgerError> {
    let silent = |elapsed| object_store::Error::Generic { store: "store", source: Box::new(elapsed) };
    Ok(timeout(WAIT_FOR_STORE, call).await.map_err(silent)??)
}
