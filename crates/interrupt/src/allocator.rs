//! jemalloc, with each allocation charged to the scope that its thread is in.

#![allow(unsafe_code, reason = "it is an allocator")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use tikv_jemallocator::Jemalloc;

use crate::scope::{note_allocation, note_release};

const LARGE_BYTES: usize = 1 << 20;

static ALL_RESERVED: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// This thread's part of that.
    static RESERVED: Cell<usize> = const { Cell::new(0) };
}

/// It never unwinds itself, which no allocator may. It returns null, and `handle_alloc_error` unwinds.
pub struct Allocator;

/// The allocations of a MiB or more that have been granted, and that jemalloc may not know of yet.
pub fn reserved_bytes() -> usize {
    ALL_RESERVED.load(SeqCst)
}

/// For a budget that is about to grant an allocation: it counts in [`reserved_bytes`] until the system has mapped it,
/// which on a busy machine is much later.
pub fn reserve(asked_bytes: usize) {
    if asked_bytes >= LARGE_BYTES {
        ALL_RESERVED.fetch_add(asked_bytes, SeqCst);
        RESERVED.set(RESERVED.get() + asked_bytes);
    }
}

#[inline]
fn resized(old_bytes: usize, new_bytes: usize, resize: impl FnOnce() -> *mut u8) -> *mut u8 {
    let is_granted = note_allocation(new_bytes);
    let pointer = if is_granted { resize() } else { null_mut() };
    if new_bytes >= LARGE_BYTES {
        ALL_RESERVED.fetch_sub(RESERVED.take(), SeqCst);
    }
    if !pointer.is_null() {
        note_release(old_bytes);
    } else if is_granted {
        note_release(new_bytes);
    }
    pointer
}

// SAFETY: each method either passes its arguments on to jemalloc, or fails by returning null.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        resized(0, layout.size(), || unsafe { Jemalloc.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        resized(0, layout.size(), || unsafe { Jemalloc.alloc_zeroed(layout) })
    }

    /// For a moment both the old and the new may be there, so it asks for all of the new.
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        resized(layout.size(), new_size, || unsafe { Jemalloc.realloc(pointer, layout, new_size) })
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        note_release(layout.size());
        unsafe { Jemalloc.dealloc(pointer, layout) }
    }
}

pub(crate) fn unwind_on_refusal() {
    static SET: std::sync::Once = std::sync::Once::new();
    SET.call_once(|| {
        std::alloc::set_alloc_error_hook(|layout| {
            crate::scope::handle_refusal(layout.size());
            eprintln!("memory allocation of {} bytes failed", layout.size());
        });
    });
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;
    use crate::{Budget, Scope};

    /// It is never touched.
    const BYTES: usize = 1 << 30;

    #[test]
    fn what_is_reserved_counts_at_once_and_only_once() {
        for is_granted in [true, false] {
            let budget = Budget::new(move |demand| {
                reserve(demand.asked_bytes);
                is_granted && reserved_bytes() == BYTES
            });
            let held = Scope::new(budget).run(|| black_box(Vec::<u8>::with_capacity(BYTES)));
            assert_eq!((held.is_ok(), reserved_bytes()), (is_granted, 0));
        }
    }
}
