//! What jemalloc holds, and when it gives freed memory back to the system. journal/allocator.md has the measurements.

#![allow(unsafe_code, reason = "jemalloc is configured through a C symbol and a C function")]

use std::ffi::CStr;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

/// What is freed in one arena is of no use to another, so each keeps its own peak resident. But its large blocks are
/// behind one lock.
const CORES_PER_ARENA: usize = 8;

/// Read by jemalloc as the process starts. Huge pages are many times cheaper to fault in. There is one arena to begin
/// with; `oversize_threshold` would add one that gives everything back at once.
///
/// A thread keeps a few freed blocks of up to the size of a batch's widest column. So the next batch takes no lock for its
/// buffers, and gets ones that are still in the core's cache.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 =
    &b"thp:always,narenas:1,bin_shards:1-4096:4,oversize_threshold:0,tcache_max:131072,tcache_nslots_large:8\0"[0];

/// Keeps freed memory until [`release`]. By default it seeps back within seconds, and the next task faults it in again.
pub fn keep_freed_memory() -> bool {
    // The first setting is for arenas that do not exist yet.
    control(c"arenas.dirty_decay_ms", Some(-1_isize)) && control(c"arena.0.dirty_decay_ms", Some(-1_isize))
}

/// Spreads the threads that call it over as many arenas as a worker of so many cores needs.
pub fn choose_arena(cores: usize) -> bool {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    static ARENAS: Mutex<Vec<u32>> = Mutex::new(Vec::new());
    let Some(further) = (THREADS.fetch_add(1, Relaxed) % cores.div_ceil(CORES_PER_ARENA)).checked_sub(1) else {
        return true;
    };
    let mut arenas = ARENAS.lock();
    while arenas.len() <= further {
        let Some(arena) = keep_freed_memory().then(create_arena).flatten() else { return false };
        arenas.push(arena);
    }
    control(c"thread.arena", Some(arenas[further]))
}

fn create_arena() -> Option<u32> {
    read(c"arenas.create")
}

/// What is in use or has been freed and kept, whether or not it has been written to yet. 0 if jemalloc does not tell.
pub fn heap_bytes() -> u64 {
    // Its figures are those of the last `epoch`.
    control(c"epoch", Some(1_u64));
    let names = [c"stats.arenas.4096.pactive", c"stats.arenas.4096.pdirty", c"arenas.page"];
    let [active, dirty, page_bytes] = names.map(|name| read::<usize>(name).unwrap_or(0) as u64);
    (active + dirty) * page_bytes
}

pub fn release() -> bool {
    // 4096 stands for all arenas.
    control(c"arena.4096.purge", None::<()>)
}

/// One byte in use keeps a whole huge page resident.
pub fn use_huge_pages(on: bool) {
    if let Err(error) = nix::sys::prctl::set_thp_disable(!on) {
        tracing::debug!(%error, "cannot switch huge pages");
    }
}

fn read<T: Default>(name: &CStr) -> Option<T> {
    let (mut value, mut length, name) = (T::default(), size_of::<T>(), name.as_ptr());
    // SAFETY: `name` ends in NUL, and jemalloc writes no more than `length` bytes to `value`, which is a number.
    let failure = unsafe { tikv_jemalloc_sys::mallctl(name, (&raw mut value).cast(), &raw mut length, null_mut(), 0) };
    (failure == 0).then_some(value)
}

fn control<T>(name: &CStr, mut value: Option<T>) -> bool {
    let (value, length) = value.as_mut().map_or((null_mut(), 0), |value| (&raw mut *value, size_of::<T>()));
    // SAFETY: `name` ends in NUL, nothing is read back, and jemalloc checks `length` against the setting's type.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), value.cast(), length) == 0 }
}

#[cfg(test)]
mod tests {
    #[test]
    fn jemalloc_knows_the_controls() {
        assert!(super::keep_freed_memory() && super::release());
        assert!((0..4).all(|_| super::choose_arena(24)));
    }

    #[test]
    fn the_heap_counts_what_has_not_been_written_to() {
        const BYTES: usize = 1 << 30;
        // SAFETY: any size may be asked for.
        let block = unsafe { tikv_jemalloc_sys::malloc(BYTES) };
        assert!(super::heap_bytes() >= BYTES as u64);
        // SAFETY: it is jemalloc's, and is not used again.
        unsafe { tikv_jemalloc_sys::free(block) };
    }
}
