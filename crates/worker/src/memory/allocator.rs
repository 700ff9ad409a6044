//! When the allocator gives freed memory back to the system. journal/memory.md has the measurements.

#![allow(unsafe_code, reason = "mimalloc's controls are C functions, which take no pointers and are thread-safe")]

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};

/// `mi_option_purge_delay`, which the bindings leave out.
const PURGE_DELAY: mi_option_t = 15;
const A_DAY_MS: i32 = 86_400_000;

/// Keeps freed memory until [`release`]. By default it goes back after a second, and the next task pays to fault it in.
pub fn keep_freed_memory() {
    // SAFETY: see above.
    unsafe { mi_option_set(PURGE_DELAY, A_DAY_MS.into()) }
}

pub fn release() {
    // SAFETY: see above.
    unsafe { mi_collect(true) }
}

/// Huge pages are several times cheaper to fault in, but one byte in use keeps 2 MiB resident.
pub fn use_huge_pages(on: bool) {
    if let Err(error) = nix::sys::prctl::set_thp_disable(!on) {
        tracing::debug!(%error, "cannot switch huge pages");
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_option_is_still_the_one_whose_default_is_a_second() {
        // SAFETY: see above.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY) }, 1000);
    }
}
