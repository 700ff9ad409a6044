//! When jemalloc gives freed memory back to the system. journal/allocator.md has the measurements.

#![allow(unsafe_code, reason = "jemalloc is configured through a C symbol and a C function")]

use std::ffi::{CStr, CString};
use std::ptr::null_mut;

const ARENAS: usize = 4;

/// Read by jemalloc as the process starts. Huge pages are many times cheaper to fault in. Few arenas, because what is
/// freed in one is of no use to another; `oversize_threshold` would add one that gives everything back at once.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &b"thp:always,narenas:4,oversize_threshold:0\0"[0];

/// Keeps freed memory until [`release`]. By default it seeps back within seconds, and the next task faults it in again.
pub fn keep_freed_memory() -> bool {
    let never = |name: &CStr| control(name, Some(-1));
    // The first setting is for arenas that do not exist yet, and the others fail for those.
    let done = never(c"arenas.dirty_decay_ms");
    for arena in 0..ARENAS {
        never(&CString::new(format!("arena.{arena}.dirty_decay_ms")).expect("no NUL"));
    }
    done
}

pub fn release() -> bool {
    // 4096 stands for all arenas.
    control(c"arena.4096.purge", None)
}

/// One byte in use keeps a whole huge page resident.
pub fn use_huge_pages(on: bool) {
    if let Err(error) = nix::sys::prctl::set_thp_disable(!on) {
        tracing::debug!(%error, "cannot switch huge pages");
    }
}

fn control(name: &CStr, mut value: Option<isize>) -> bool {
    let (value, length) = value.as_mut().map_or((null_mut(), 0), |value| (&raw mut *value, size_of::<isize>()));
    // SAFETY: `name` ends in NUL, nothing is read back, and jemalloc checks `length` against the setting's type.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), value.cast(), length) == 0 }
}

#[cfg(test)]
mod tests {
    #[test]
    fn jemalloc_knows_the_controls() {
        assert!(super::keep_freed_memory() && super::release());
    }
}
