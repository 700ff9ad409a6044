//! The entries that one worker holds, in bounded memory.
//!
//! Eviction is GreedyDual-Size-Frequency. An entry's priority is the work that it has saved for each of its bytes, plus the
//! highest priority that had been evicted when it was last used. That floor rises, so what is never used goes in the end.
//!
//! Steady writes leave entries for files and snapshots that no query will read again. So one that is cheap to make also goes
//! when it has not been used for a while, though there is room.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use holdfast_protocol::ReuseKey;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::entry::Outline;
use crate::{Coverage, Entry, ExtentId, Hit, Lookup, MOST_FOUND_BYTES, Partials, Shard, Survey, within};

/// At most this many entries of one key begin with the same extent, since each lookup goes through them. They differ in
/// their thresholds or their other extents.
const MOST_VARIANTS: usize = 256;
/// An eviction goes through all entries, so it frees this part of the capacity at once.
const EVICTED_PARTS: usize = 8;
/// Less work than scanning so many rows is cheap. A large table's entries have more.
const CHEAP_WORK: u64 = 1 << 20;

pub struct Cache {
    capacity_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By key, and then by each entry's first extent.
    slots: HashMap<ReuseKey, HashMap<ExtentId, Vec<Slot>>>,
    bytes: usize,
    floor: f64,
}

struct Slot {
    entry: Arc<Entry>,
    bytes: usize,
    uses: u32,
    idle_minutes: u8,
    priority: f64,
}

impl Slot {
    fn touch(&mut self, floor: f64) {
        /// Without a limit, the entries of a dashboard that was once busy would stay for ever.
        const MOST_USES: u32 = 8;
        self.idle_minutes = 0;
        self.uses = (self.uses + 1).min(MOST_USES);
        self.priority = floor + f64::from(self.uses) * self.entry.contents.work as f64 / self.bytes as f64;
    }
}

impl Cache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes: capacity_bytes as usize, state: Mutex::default() }
    }

    pub fn bytes(&self) -> u64 {
        self.state.lock().bytes as u64
    }

    /// Adds the entry. It replaces one for the same rows, which may have been made again because it was damaged.
    pub fn insert(&self, entry: Arc<Entry>) {
        let Some(&first) = entry.contents.extents.first() else { return };
        let state = &mut *self.state.lock();
        let variants = state.slots.entry(entry.contents.key).or_default().entry(first).or_default();
        let is_same = |Slot { entry: other, .. }: &Slot| {
            (&other.contents.extents, &other.contents.validity) == (&entry.contents.extents, &entry.contents.validity)
        };
        let least = || (0..variants.len()).min_by(|a, b| variants[*a].priority.total_cmp(&variants[*b].priority));
        let surplus = || (variants.len() == MOST_VARIANTS).then(least).flatten();
        if let Some(replaced) = variants.iter().position(is_same).or_else(surplus) {
            state.bytes -= variants.remove(replaced).bytes;
        }
        let mut slot = Slot { bytes: entry.bytes(), entry, uses: 0, idle_minutes: 0, priority: 0. };
        slot.touch(state.floor);
        state.bytes += slot.bytes;
        variants.reserve_exact(1);
        variants.push(slot);
        if state.bytes > self.capacity_bytes {
            state.shrink_to(self.capacity_bytes - self.capacity_bytes / EVICTED_PARTS);
        }
    }

    /// Call it once a minute.
    pub fn forget_idle(&self) {
        self.state.lock().retain(|slot| {
            slot.idle_minutes = slot.idle_minutes.saturating_add(1);
            slot.idle_minutes < slot.entry.contents.idle_minutes || slot.entry.contents.work >= CHEAP_WORK
        });
    }

    pub fn shards(&self) -> Vec<Shard> {
        let state = self.state.lock();
        state.slots.values().flat_map(HashMap::values).flatten().map(|slot| slot.entry.shard()).unique().collect()
    }

    pub fn entries_of(&self, shard: Shard) -> Vec<Arc<Entry>> {
        let state = self.state.lock();
        let of_key = state.slots.get(&shard.key).into_iter().flat_map(HashMap::values).flatten();
        of_key.map(|slot| &slot.entry).filter(|entry| entry.shard() == shard).cloned().collect()
    }

    pub(crate) fn outlines(&self, lookup: &Lookup) -> Vec<Outline> {
        let state = self.state.lock();
        let Some(slots) = state.slots.get(&lookup.key) else { return Vec::new() };
        let candidates = lookup.extents.iter().filter_map(|extent| slots.get(extent)).flatten();
        candidates.filter(|slot| lookup.accepts(&slot.entry.contents)).map(|slot| slot.entry.outline()).collect()
    }

    /// Returns the entries that serve the lookup, among those that it would place in these shards.
    pub fn find_in(&self, lookup: &Lookup, shards: &[u8], most_bytes: usize) -> Vec<Arc<Entry>> {
        let State { slots, floor, .. } = &mut *self.state.lock();
        let Some(slots) = slots.get_mut(&lookup.key) else { return Vec::new() };
        let firsts = lookup.extents.iter().filter(|&&extent| shards.contains(&lookup.shards.of(extent)));
        let candidates = firsts.filter_map(|extent| slots.get(extent)).flatten();
        let hits = lookup.choose(candidates.map(|slot| &slot.entry));
        for Hit { entry, .. } in &hits {
            let variants = slots.get_mut(&entry.contents.extents[0]).into_iter().flatten();
            variants.filter(|slot| Arc::ptr_eq(&slot.entry, entry)).for_each(|slot| slot.touch(*floor));
        }
        within(most_bytes, hits.into_iter().map(|hit| hit.entry))
    }
}

impl State {
    fn shrink_to(&mut self, most_bytes: usize) {
        let slots = self.slots.values().flat_map(HashMap::values).flatten();
        let mut ranked = Vec::from_iter(slots.map(|slot| (slot.priority, slot.bytes)));
        ranked.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
        // Of the entries whose priority is just the new floor, only so many bytes have to go.
        let mut tied_bytes = 0;
        while self.bytes > most_bytes
            && let Some((priority, bytes)) = ranked.pop()
        {
            tied_bytes = bytes + if priority == self.floor { tied_bytes } else { 0 };
            (self.floor, self.bytes) = (priority, self.bytes - bytes);
        }
        let floor = self.floor;
        self.retain(|slot| {
            let goes = slot.priority < floor || (slot.priority == floor && tied_bytes > 0);
            if slot.priority == floor {
                tied_bytes = tied_bytes.saturating_sub(slot.bytes);
            }
            !goes
        });
    }

    fn retain(&mut self, mut stays: impl FnMut(&mut Slot) -> bool) {
        self.bytes = 0;
        self.slots.retain(|_, of_key| {
            of_key.retain(|_, variants| {
                variants.retain_mut(&mut stays);
                self.bytes += variants.iter().map(|slot| slot.bytes).sum::<usize>();
                !variants.is_empty()
            });
            of_key.shrink_to(2 * of_key.len());
            !of_key.is_empty()
        });
    }
}

#[async_trait]
impl Partials for Cache {
    async fn find(&self, lookup: &Lookup) -> Vec<Arc<Entry>> {
        self.find_in(lookup, &lookup.shard_numbers(), MOST_FOUND_BYTES)
    }

    fn keep(&self, entry: Entry) {
        self.insert(Arc::new(entry));
    }
}

#[async_trait]
impl Survey for Cache {
    async fn survey(&self, lookup: &Lookup) -> Vec<Coverage> {
        lookup.cover(self.outlines(lookup))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::tests::{MOST_IDLE_MINUTES, entry, lookup};

    fn has(cache: &Cache, extent: u8) -> bool {
        !cache.find_in(&lookup(&[extent]), &[0], usize::MAX).is_empty()
    }

    #[test]
    fn an_entry_that_is_cheap_and_idle_goes_though_there_is_room() {
        let cache = Cache::new(1 << 20);
        for (extent, work) in [(1, CHEAP_WORK - 1), (2, CHEAP_WORK - 1), (3, CHEAP_WORK)] {
            cache.keep(entry(&[extent], 100, work));
        }
        let full_bytes = cache.bytes();
        for _ in 0..MOST_IDLE_MINUTES {
            assert!(has(&cache, 1) && cache.bytes() == full_bytes);
            cache.forget_idle();
        }
        assert_eq!(([1, 2, 3].map(|it| has(&cache, it)), cache.bytes()), ([true, false, true], full_bytes / 3 * 2));
    }

    #[test]
    fn a_cheap_entry_of_old_files_outlasts_an_idle_hour() {
        let (cache, contents) = (Cache::new(1 << 20), entry(&[1], 100, 1).contents);
        cache.keep(Entry::seal(crate::Contents { idle_minutes: 90, ..contents }));
        (0..60).for_each(|_| cache.forget_idle());
        assert!(has(&cache, 1));
        (0..90).for_each(|_| cache.forget_idle());
        assert!(!has(&cache, 1));
    }

    #[test]
    fn what_saves_least_for_its_size_goes_first() {
        let cache = Cache::new(50_000);
        for (extent, bytes, work) in [(0, 10_000, 900), (1, 30_000, 2000), (2, 1000, 500), (3, 10_000, 1000)] {
            cache.keep(entry(&[extent], bytes, work));
        }
        assert_eq!([0, 1, 2, 3].map(|extent| has(&cache, extent)), [true, false, true, true]);
    }

    #[test]
    fn a_valuable_entry_goes_in_the_end_unless_it_is_used() {
        let cache = Cache::new(50_000);
        (0..2).for_each(|extent| cache.keep(entry(&[extent], 5000, 5000)));
        for extent in 2..=255 {
            cache.keep(entry(&[extent], 5000, 1000));
            assert!(has(&cache, 0) && cache.bytes() <= 50_000 && (extent < 9 || cache.bytes() > 35_000));
        }
        assert!(!has(&cache, 1));
    }

    #[test]
    fn an_entry_that_is_made_again_replaces_a_damaged_one() {
        let (cache, mut damaged) = (Cache::new(50_000), entry(&[1], 8, 1));
        damaged.contents.blocks.clear();
        cache.keep(damaged);
        cache.keep(entry(&[1], 8, 1));
        let entries = cache.entries_of(entry(&[1], 8, 1).shard());
        assert_eq!((entries.len(), lookup(&[1]).verify(entries).len()), (1, 1));
    }
}
