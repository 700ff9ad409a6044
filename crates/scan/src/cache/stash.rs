//! What one query keeps for itself on a worker: columns that were read ahead, and those that another of its scans will
//! read again. A cache cannot be counted on for that, since it rightly refuses a large scan's columns.
//!
//! Each is dropped when its last scan has taken it, when the query ends, or when the process needs the memory.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use holdfast_interrupt::shielded;
use holdfast_sharing::Ticket;
use holdfast_tables::file::PinnedFile;
use holdfast_tables::footer::Footer;
use parking_lot::Mutex;

use crate::parquet::chunks::{Chunks, Key};

/// The memory for the stashes of all queries.
#[derive(Debug, Default)]
pub struct StashMemory {
    limit_bytes: u64,
    taken_bytes: AtomicU64,
    is_squeezed: AtomicBool,
    stashes: Mutex<Vec<Weak<Stash>>>,
}

impl StashMemory {
    pub fn new(limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self { limit_bytes, ..Self::default() })
    }

    pub fn new_stash(self: &Arc<Self>) -> Arc<Stash> {
        let stash = Arc::new(Stash { memory: self.clone(), state: Mutex::default() });
        let mut stashes = self.stashes.lock();
        stashes.retain(|other| other.strong_count() > 0);
        stashes.push(Arc::downgrade(&stash));
        stash
    }

    pub fn bytes(&self) -> u64 {
        self.taken_bytes.load(Relaxed)
    }

    /// While the process is short of memory, all stashes are empty.
    pub fn set_squeezed(&self, is_squeezed: bool) {
        self.is_squeezed.store(is_squeezed, Relaxed);
        if is_squeezed && self.bytes() > 0 {
            let stashes: Vec<_> = self.stashes.lock().iter().filter_map(Weak::upgrade).collect();
            stashes.iter().for_each(|stash| stash.empty());
        }
    }
}

/// The default one has no room for anything.
#[derive(Default)]
pub struct Stash {
    memory: Arc<StashMemory>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    columns: HashMap<Key, Entry>,
    footers: HashMap<PinnedFile, Arc<Footer>>,
    bytes: u64,
    /// That of the read-ahead, with the bytes and requests of it that attempts have taken on their own accounts.
    debt: Option<(Ticket, u64, u64)>,
}

/// It outlasts its contents, so that nothing is read ahead that a scan has passed already.
struct Entry {
    reads_left: u8,
    /// What is set aside for the chunks, which may still be on their way.
    bytes: u64,
    chunks: Option<Chunks>,
    is_read_ahead: bool,
}

/// One column of one row group, and how many of the query's scans read it.
#[derive(Clone, Copy)]
pub struct Use {
    pub key: Key,
    pub readers: u8,
    pub bytes: u64,
}

impl Stash {
    pub fn is_usable(&self) -> bool {
        self.memory.limit_bytes > 0
    }

    pub fn get(&self, key: &Key) -> Option<Chunks> {
        self.change(|state| state.columns.get(key)?.chunks.clone())
    }

    pub fn footer(&self, file: &PinnedFile) -> Option<Arc<Footer>> {
        self.change(|state| state.footers.get(file).cloned())
    }

    pub fn offer_footer(&self, footer: &Arc<Footer>) {
        self.change(|state| {
            if !state.footers.contains_key(&footer.file) && self.take_room(state, footer.memory_bytes() as u64) {
                state.footers.insert(footer.file.clone(), footer.clone());
            }
        });
    }

    /// A scan has come to these columns, and has what there is of them. Its `ticket` is charged for those that were read
    /// ahead, so that a query's work and its bill are the same either way.
    pub fn note_read(&self, uses: impl Iterator<Item = Use>, ticket: &Ticket) {
        self.change(|state| {
            let mut owed_bytes = 0;
            for Use { key, readers, bytes } in uses {
                let entry = state.columns.entry(key).or_insert_with(|| Entry::new(readers));
                entry.reads_left = entry.reads_left.saturating_sub(1);
                owed_bytes += if std::mem::take(&mut entry.is_read_ahead) { bytes } else { 0 };
                if entry.reads_left == 0 {
                    let freed = entry.empty();
                    self.free(state, freed);
                }
            }
            if let (1.., Some((creditor, paid_bytes, paid_gets))) = (owed_bytes, &mut state.debt) {
                let (bytes, gets) = (owed_bytes.min(creditor.store_bytes() - *paid_bytes), creditor.store_gets());
                ticket.add_read_ahead(bytes, gets - *paid_gets);
                (*paid_bytes, *paid_gets) = (*paid_bytes + bytes, gets);
            }
        });
    }

    /// A column has been fetched. It is kept if a scan has yet to come to it, and there is room.
    pub fn offer(&self, key: Key, chunks: &Chunks) {
        self.change(|state| {
            let Some(entry) = state.columns.get(&key).filter(|entry| entry.reads_left > 0) else { return };
            let more = (chunks.bytes() as u64).saturating_sub(entry.bytes);
            if (more == 0 || self.take_room(state, more))
                && let Some(entry) = state.columns.get_mut(&key)
            {
                (entry.bytes, entry.chunks) = (entry.bytes + more, Some(chunks.clone()));
            }
        });
    }

    pub fn read_ahead_on(&self, ticket: Ticket) {
        self.change(|state| state.debt = Some((ticket, 0, 0)));
    }

    /// Sets room aside for those of the columns that no scan has come to, and returns their places among `uses`. `None`
    /// if there is no room for now.
    pub fn claim(&self, uses: &[Use]) -> Option<Vec<usize>> {
        self.change(|state| {
            let new: Vec<_> = (0..uses.len()).filter(|&at| !state.columns.contains_key(&uses[at].key)).collect();
            if !new.is_empty() && !self.take_room(state, new.iter().map(|&at| uses[at].bytes).sum()) {
                return None;
            }
            for Use { key, readers, bytes } in new.iter().map(|&at| uses[at]) {
                state.columns.insert(key, Entry { bytes, is_read_ahead: true, ..Entry::new(readers) });
            }
            Some(new)
        })
    }

    /// A query may have as much as is left for all others, so that one that runs for an hour does not shut them out.
    fn take_room(&self, state: &mut State, bytes: u64) -> bool {
        let memory = &self.memory;
        let add = |taken: u64| Some(taken + bytes).filter(|taken| taken + state.bytes + bytes <= memory.limit_bytes);
        let is_taken =
            !memory.is_squeezed.load(Relaxed) && memory.taken_bytes.fetch_update(Relaxed, Relaxed, add).is_ok();
        state.bytes += if is_taken { bytes } else { 0 };
        is_taken
    }

    fn free(&self, state: &mut State, bytes: u64) {
        state.bytes -= bytes;
        self.memory.taken_bytes.fetch_sub(bytes, Relaxed);
    }

    fn empty(&self) {
        self.change(|state| {
            state.footers.clear();
            state.columns.values_mut().for_each(|entry| _ = entry.empty());
            self.free(state, state.bytes);
        });
    }

    /// A task that is stopped half way through a change would leave the accounts wrong.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        shielded(|| change(&mut self.state.lock()))
    }
}

impl Drop for Stash {
    fn drop(&mut self) {
        self.empty();
    }
}

impl Entry {
    fn new(readers: u8) -> Self {
        Self { reads_left: readers, bytes: 0, chunks: None, is_read_ahead: false }
    }

    /// Returns the bytes that it had.
    fn empty(&mut self) -> u64 {
        self.chunks = None;
        std::mem::take(&mut self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn column(field: usize, readers: u8) -> (Use, Chunks) {
        (Use { key: (1, 0, field), readers, bytes: 100 }, Chunks::cut(vec![0; 100].into(), &[(4, 100)]).unwrap())
    }

    #[test]
    fn a_column_stays_until_its_last_reader_and_is_never_read_ahead_behind_a_scan() {
        let (memory, ticket) = (StashMemory::new(1000), Ticket::default());
        let (stash, (twice, chunks), (once, _)) = (memory.new_stash(), column(0, 2), column(1, 1));
        stash.note_read([twice, once].into_iter(), &ticket);
        [twice, once].iter().for_each(|it| stash.offer(it.key, &chunks));
        assert!(stash.get(&twice.key).is_some() && stash.get(&once.key).is_none());
        assert_eq!(stash.claim(&[twice, once]), Some(vec![]));
        stash.note_read([twice].into_iter(), &ticket);
        assert_eq!((memory.bytes(), ticket.store_bytes()), (0, 0));
    }

    #[test]
    fn the_scan_pays_once_for_what_was_read_ahead() {
        let (stash, creditor, ticket) = (StashMemory::new(1000).new_stash(), Ticket::default(), Ticket::default());
        let (twice, chunks) = column(0, 2);
        stash.read_ahead_on(creditor.clone());
        assert_eq!(stash.claim(&[twice]), Some(vec![0]));
        creditor.add_store_bytes(100);
        creditor.add_store_get();
        stash.offer(twice.key, &chunks);
        (0..2).for_each(|_| stash.note_read([twice].into_iter(), &ticket));
        assert_eq!((ticket.store_bytes(), ticket.store_gets(), ticket.own_store_bytes()), (100, 1, 0));
    }

    #[test]
    fn no_query_takes_all_the_room_and_all_give_it_back() {
        let memory = StashMemory::new(800);
        let fill = |stash: &Stash| (0..).take_while(|&field| stash.claim(&[column(field, 1).0]).is_some()).count();
        let (first, second) = (memory.new_stash(), memory.new_stash());
        assert_eq!((fill(&first), fill(&second)), (4, 2));
        drop(first);
        assert_eq!(memory.bytes(), 200);
        memory.set_squeezed(true);
        assert_eq!((memory.bytes(), fill(&memory.new_stash())), (0, 0));
    }
}
