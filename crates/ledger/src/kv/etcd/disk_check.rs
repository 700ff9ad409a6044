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
//! A member that has restarted answers no client until it has a quorum. So each leaves a note in the store:
//!
//! | in `cluster/members/` | says |
//! |---|---|
//! | `<number>.disk.<member>` | This member has started with this number on its disk. |
//! | `<number>.stale.<slot>` | The member that is named inside may start without this number. There are slots for a minority. |
//!
//! Most disks took each number before the store did. So there are too few slots only if some disk is old.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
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

pub struct DiskCheck {
    etcd: Etcd,
    /// The place of the member in the ledger's URL.
    member: usize,
    data_dir: PathBuf,
    store: Arc<dyn ObjectStore>,
}

/// Each has its reason, for the operator.
pub enum DiskVerdict {
    Start(String),
    Wait(String),
}

impl DiskCheck {
    /// `member` is one of the addresses in the `ledger`'s URL.
    pub fn new(ledger: &str, member: &str, data_dir: PathBuf, store: Arc<dyn ObjectStore>) -> Result<Self, String> {
        let etcd = Etcd::from_url(ledger).map_err(|error| error.to_string())?;
        let place = etcd.members.addresses.iter().position(|address| address == member);
        let member = place.ok_or_else(|| format!("{member} is not among the members of {ledger}"))?;
        Ok(Self { etcd, member, data_dir, store })
    }

    /// Looks once. After an error the member must wait too.
    pub async fn judge(&self) -> Result<DiskVerdict, LedgerError> {
        let serving = join_all(self.peers().map(|peer| self.number_at(peer, false))).await.iter().flatten().count();
        if serving * 2 > self.addresses().len() {
            return Ok(DiskVerdict::Start("most members serve without this one".into()));
        }
        let latest = within_time(SequenceNumbers::list(&self.store)).await?.highest();
        if latest == 0 {
            return Ok(DiskVerdict::Start("the store has no sequence number, so it is new or --store is wrong".into()));
        }
        let on_disk = self.number_on_disk().await?;
        if on_disk >= latest {
            // Without the note a stale member waits longer, which is no reason for this one to wait.
            let _ = within_time(self.note_start(on_disk, latest)).await;
            return Ok(DiskVerdict::Start(format!("its disk has the store's sequence number, {latest}")));
        }
        let lack = format!("its disk has the sequence number {on_disk} and the store has {latest}");
        Ok(match self.obstacle_for_stale(latest).await? {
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

    async fn number_on_disk(&self) -> Result<u64, LedgerError> {
        let (folder, key) = (self.data_dir.clone(), self.etcd.key(keys::SEQUENCE));
        let reading = async { tokio::task::spawn_blocking(move || data_dir::highest_mark(&folder, &key)).await? };
        let unreadable = |error| LedgerError::Unavailable(format!("cannot read {}: {error}", self.data_dir.display()));
        reading.await.map_err(unreadable)
    }

    /// What keeps this member from starting without the `latest` number. If nothing does, it has taken a slot.
    async fn obstacle_for_stale(&self, latest: u64) -> Result<Option<&'static str>, LedgerError> {
        let notes = within_time(self.notes()).await?;
        let numbers = join_all(self.peers().map(|peer| self.number_of_running(peer, &notes, latest))).await;
        let (current, stale): (Vec<u64>, _) = numbers.into_iter().flatten().partition(|number| *number >= latest);
        if current.is_empty() {
            return Ok(Some("no member that has it is running"));
        }
        for slot in stale.len()..self.addresses().len() / 2 {
            if within_time(self.take_slot(latest, slot)).await? {
                return Ok(None);
            }
        }
        Ok(Some("another member that lacks it must catch up first"))
    }

    /// `None` if the peer is down, or it neither answers nor has started with the `latest` number.
    async fn number_of_running(&self, peer: usize, notes: &[(u64, Path)], latest: u64) -> Option<u64> {
        timeout(WAIT_FOR_PEER, TcpStream::connect(&self.addresses()[peer])).await.ok()?.ok()?;
        match notes.iter().find(|(number, note)| *number >= latest && *note == self.note_of_disk(peer, *number)) {
            Some((number, _)) => Some(*number),
            None => self.number_at(peer, true).await,
        }
    }

    /// Whether the slot is this member's afterwards.
    async fn take_slot(&self, latest: u64, slot: usize) -> object_store::Result<bool> {
        let (note, name) = (Path::from(format!("{NOTES}/{latest}.stale.{slot}")), &self.addresses()[self.member]);
        match self.store.put_opts(&note, name.clone().into(), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(self.store.get(&note).await?.bytes().await? == *name),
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

/// A store that is down must not keep the check from seeing that the other members have come back.
async fn within_time<T>(call: impl Future<Output = object_store::Result<T>>) -> Result<T, LedgerError> {
    let silent = |elapsed| object_store::Error::Generic { store: "store", source: Box::new(elapsed) };
    Ok(timeout(WAIT_FOR_STORE, call).await.map_err(silent)??)
}
