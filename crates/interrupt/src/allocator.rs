//! jemalloc, with each allocation charged to the scope that its thread is in.

#![allow(unsafe_code, reason = "it is an allocator")]

use std::alloc::{GlobalAlloc, Layout};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tikv_jemallocator::Jemalloc;

use crate::scope::{note_allocation, note_release};

const LARGE_BYTES: usize = 1 << 20;

static HELD_IN_LARGE: AtomicUsize = AtomicUsize::new(0);

/// It never unwinds itself, which no allocator may. It returns null, and `handle_alloc_error` unwinds.
pub struct Allocator;

/// All of the process's allocations of a MiB or more. Unlike its resident size, this counts what is about to be written.
pub fn large_bytes() -> usize {
    HELD_IN_LARGE.load(Relaxed)
}

#[inline]
fn resized(old_bytes: usize, new_bytes: usize, resize: impl FnOnce() -> *mut u8) -> *mut u8 {
    if !note_allocation(new_bytes) {
        return null_mut();
    }
    let pointer = resize();
    if pointer.is_null() {
        note_release(new_bytes);
    } else {
        if new_bytes >= LARGE_BYTES {
            HELD_IN_LARGE.fetch_add(new_bytes, Relaxed);
        }
        released(old_bytes);
    }
    pointer
}

#[inline]
fn released(bytes: usize) {
    note_release(bytes);
    if bytes >= LARGE_BYTES {
        HELD_IN_LARGE.fetch_sub(bytes, Relaxed);
    }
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
        released(layout.size());
        unsafe { Jemalloc.dealloc(pointer, layout) }
    }
}

pub(crate) fn unwind_on_refusal() {
    #[cfg(can_refuse)]
    {
        static SET: std::sync::Once = std::sync::Once::new();
        SET.call_once(|| {
            std::alloc::set_alloc_error_hook(|layout| {
                crate::scope::handle_refusal(layout.size());
                eprintln!("memory allocation of {} bytes failed", layout.size());
            });
        });
    }
}
