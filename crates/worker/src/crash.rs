//! Last words: when a task crashes the process, its owner is told which task it was.
//!
//! From outside, a crash looks like a machine that was reclaimed, and a reclaim is nobody's fault. But the signal of a
//! crash goes to the thread that caused it, and the other threads run on until its handler returns. So the handler notes
//! the scope that the thread was in, and waits a moment for the driver to report it. A reclaim sends no such signal, so
//! no storm can blame a query.

#![allow(unsafe_code, reason = "it handles signals")]

use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use nix::libc::c_int;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, raise, sigaction};

const SIGNALS: [Signal; 5] = [Signal::SIGSEGV, Signal::SIGBUS, Signal::SIGILL, Signal::SIGFPE, Signal::SIGABRT];
/// The crashed thread may hold a lock that the driver needs, so it waits for only so many pauses.
const PAUSES: u32 = 200;
const PAUSE: Duration = Duration::from_millis(10);

static SCOPE: AtomicUsize = AtomicUsize::new(0);
static SIGNAL: AtomicI32 = AtomicI32::new(0);
static REPORTED: AtomicBool = AtomicBool::new(false);

pub struct Crash {
    /// The address of the scope.
    pub scope: usize,
    pub signal: Signal,
}

pub fn watch() {
    let action = SigAction::new(SigHandler::Handler(handle), SaFlags::SA_ONSTACK, SigSet::empty());
    for signal in SIGNALS {
        // SAFETY: the handler uses only atomics, a thread-local, and calls that are safe in a handler.
        if let Err(error) = unsafe { sigaction(signal, &action) } {
            tracing::warn!(%signal, %error, "a crash will look like a reclaim");
        }
    }
}

pub fn under_way() -> Option<Crash> {
    Some(Crash { signal: SIGNAL.load(SeqCst).try_into().ok()?, scope: SCOPE.load(SeqCst) })
}

/// Lets the crash take its course. Nothing that the process holds can be trusted any more.
pub fn proceed() {
    REPORTED.store(true, SeqCst);
}

extern "C" fn handle(number: c_int) {
    let Ok(signal) = Signal::try_from(number) else { return };
    if let Some(scope) = holdfast_interrupt::current_address() {
        if SCOPE.compare_exchange(0, scope, SeqCst, SeqCst).is_ok() {
            SIGNAL.store(number, SeqCst);
        }
        (0..PAUSES).take_while(|_| !REPORTED.load(SeqCst)).for_each(|_| std::thread::sleep(PAUSE));
    }
    let default = SigAction::new(SigHandler::SigDfl, SaFlags::empty(), SigSet::empty());
    // SAFETY: the default action runs no code of ours.
    let _ = unsafe { sigaction(signal, &default) };
    let _ = raise(signal);
}

/// Every crash that SQL is known to cause gets mended, so a test of what one does needs this.
#[cfg(feature = "sabotage")]
pub fn overflow_stack(depth: u64) -> u64 {
    let frame = std::hint::black_box([depth; 512]);
    if depth == u64::MAX { 0 } else { overflow_stack(depth + 1) ^ std::hint::black_box(frame)[0] }
}
