//! The last words of a coordinator that aborts, or overflows a stack, while it works for a query.
//!
//! The signal of such a crash goes to the thread that caused it, and the other threads run on until its handler returns.
//! So the handler names the query that the thread was working for, and waits until that query's log says so. A reclaim
//! sends no such signal, so none is ever blamed on a query. Nor does a kill for memory.

#![allow(unsafe_code, reason = "it handles signals")]

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use holdfast_protocol::QueryId;
use holdfast_scheduler::owner::InHand;
use nix::libc::{self, c_int, c_void, siginfo_t};
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, raise, sigaction};
use tokio::runtime::Handle;

use super::Effects;

/// The crashed thread may hold a lock that they need.
pub(super) const LONGEST_LAST_WORDS: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(10);
const SIGNALS: [Signal; 5] = [Signal::SIGSEGV, Signal::SIGBUS, Signal::SIGILL, Signal::SIGFPE, Signal::SIGABRT];

static REPORTER: OnceLock<Thread> = OnceLock::new();
/// Only the first is reported.
static CRASH: OnceLock<(Signal, InHand)> = OnceLock::new();
static IS_REPORTED: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// It has no destructor, since the first use of one would allocate.
    static WORKING_FOR: Cell<ManuallyDrop<Option<InHand>>> = const { Cell::new(ManuallyDrop::new(None)) };
}

fn swap(suspect: Option<InHand>) -> Option<InHand> {
    ManuallyDrop::into_inner(WORKING_FOR.replace(ManuallyDrop::new(suspect)))
}

/// A crash of this thread during `work` is held against the query that is in hand at that moment.
pub(super) fn run_for<T>(suspect: &InHand, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<InHand>);

    impl Drop for Restore {
        fn drop(&mut self) {
            swap(self.0.take());
        }
    }

    let _outer = Restore(swap(Some(suspect.clone())));
    work()
}

/// The same for each poll of `work`.
pub(super) async fn poll_for<T>(query: QueryId, work: impl Future<Output = T>) -> T {
    let (suspect, mut work) = (InHand::from(query), pin!(work));
    std::future::poll_fn(|context| run_for(&suspect, || work.as_mut().poll(context))).await
}

pub fn watch_for_crashes(effects: Arc<Effects>) -> std::io::Result<()> {
    let runtime = Handle::current();
    // A handler cannot wake a task, and the crashed thread may be the one that was to poll for events.
    let reporter = thread::Builder::new().name("last-words".into()).spawn(move || {
        let (signal, suspect) = loop {
            match CRASH.get() {
                Some(crash) => break crash,
                None => thread::park(),
            }
        };
        runtime.spawn(async move {
            tracing::error!(%signal, "a thread has crashed");
            if let Some(query) = suspect.get() {
                effects.blame(&query).await;
            }
            IS_REPORTED.store(true, SeqCst);
        });
    })?;
    REPORTER.get_or_init(|| reporter.thread().clone());
    let action = SigAction::new(SigHandler::SigAction(handle), SaFlags::SA_ONSTACK, SigSet::empty());
    for signal in SIGNALS {
        // SAFETY: the handler allocates nothing, and uses only atomics, futexes and calls that are safe in a handler.
        unsafe { sigaction(signal, &action) }?;
    }
    Ok(())
}

extern "C" fn handle(number: c_int, info: *mut siginfo_t, _: *mut c_void) {
    let Ok(signal) = Signal::try_from(number) else { return };
    // SAFETY: the kernel passes valid information, which names the sender of a signal that is not its own.
    let is_own =
        unsafe { (*info).si_code > 0 || ((*info).si_code == libc::SI_TKILL && (*info).si_pid() == libc::getpid()) };
    if is_own && let Some(suspect) = swap(None) {
        std::mem::forget(CRASH.set((signal, suspect)));
        REPORTER.get().into_iter().for_each(Thread::unpark);
        let pauses = 0..LONGEST_LAST_WORDS.as_millis() / PAUSE.as_millis();
        pauses.take_while(|_| !IS_REPORTED.load(SeqCst)).for_each(|_| thread::sleep(PAUSE));
    }
    let default = SigAction::new(SigHandler::SigDfl, SaFlags::empty(), SigSet::empty());
    // SAFETY: the default action runs no code of ours.
    let _ = unsafe { sigaction(signal, &default) };
    let _ = raise(signal);
}

/// In the build for tests, a query named `overflow-WORK-owner` overflows the stack of that work.
#[cfg(feature = "sabotage")]
pub(super) fn provoke(work: &str) {
    fn overflow_stack(depth: u64) -> u64 {
        let frame = std::hint::black_box([depth; 512]);
        if depth == u64::MAX { 0 } else { overflow_stack(depth + 1) ^ std::hint::black_box(frame)[0] }
    }

    let suspect = swap(None);
    let query = suspect.as_ref().and_then(InHand::get);
    swap(suspect);
    if query.is_some_and(|query| query.as_str() == format!("overflow-{work}-owner")) {
        assert_eq!(overflow_stack(0), 0);
    }
}
