//! What becomes of a worker when a task crashes, and how the task's owner learns which it was.
//!
//! From outside, a crash looks like a machine that was reclaimed, and a reclaim is nobody's fault. But the signal of a
//! crash goes to the thread that caused it, and the other threads run on until its handler returns. So the handler notes
//! the scope that the thread was in, and the driver reports it. A reclaim sends no such signal, so no storm can blame a
//! query.
//!
//! Safe code crashes in two ways: it overflows its stack, or it panics while unwinding. Neither damages memory, so such
//! a crash is *contained*: the handler never returns, and the worker carries on without that thread and what it holds.
//! After any other, nothing in the process can be trusted, and the report is its last words.

#![allow(unsafe_code, reason = "it handles signals")]

use std::cell::Cell;
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use nix::libc::{self, c_int, c_void, siginfo_t};
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, raise, sigaction};

const SIGNALS: [Signal; 5] = [Signal::SIGSEGV, Signal::SIGBUS, Signal::SIGILL, Signal::SIGFPE, Signal::SIGABRT];
/// The crashed thread may hold a lock that the driver needs, so it waits for only so many pauses.
const PAUSES: u32 = 200;
const PAUSE: Duration = Duration::from_millis(10);
/// For the same reason, a contained one ends the process if the driver stands still for this long.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(20);
/// An overflow faults within this distance of the stack's end, which covers the guard page on any machine.
const GUARD_BYTES: usize = 64 << 10;

/// One thread's turn to tell the driver.
static SCOPE: AtomicUsize = AtomicUsize::new(0);
static SIGNAL: AtomicI32 = AtomicI32::new(0);
static IS_CONTAINED: AtomicBool = AtomicBool::new(false);
static REPORTED: AtomicBool = AtomicBool::new(false);
/// How often the driver has looked for a crash.
static PULSE: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// The lowest address of the stack, on a thread that the worker can do without.
    static STACK_END: Cell<Option<usize>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
pub struct Crash {
    /// The address of the scope.
    pub scope: usize,
    pub signal: Signal,
    pub is_contained: bool,
}

impl Crash {
    pub fn describe(self) -> String {
        match (self.is_contained, self.signal) {
            (true, Signal::SIGABRT) => "it panicked while it was being stopped".to_owned(),
            (true, _) => "it overflowed its stack".to_owned(),
            (false, signal) => format!("it ended the process with {signal}"),
        }
    }
}

pub fn watch() {
    let action = SigAction::new(SigHandler::SigAction(handle), SaFlags::SA_ONSTACK, SigSet::empty());
    for signal in SIGNALS {
        // SAFETY: the handler uses only atomics, thread-locals, and calls that are safe in a handler.
        if let Err(error) = unsafe { sigaction(signal, &action) } {
            tracing::warn!(%signal, %error, "a crash will look like a reclaim");
        }
    }
}

/// Lets a crash of this thread be contained.
pub fn mark_thread_dispensable() {
    let (mut attributes, mut end, mut bytes) = (MaybeUninit::uninit(), std::ptr::null_mut(), 0);
    // SAFETY: the attributes are read and destroyed only if the first call has initialized them.
    unsafe {
        if libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()) == 0 {
            libc::pthread_attr_getstack(attributes.as_ptr(), &raw mut end, &raw mut bytes);
            libc::pthread_attr_destroy(attributes.as_mut_ptr());
            STACK_END.set(Some(end.addr()));
        }
    }
}

/// For the driver, on each round of its loop. It gets a contained crash once, and any other from then on.
pub fn next() -> Option<Crash> {
    PULSE.fetch_add(1, SeqCst);
    let signal = SIGNAL.load(SeqCst).try_into().ok()?;
    let crash = Crash { signal, scope: SCOPE.load(SeqCst), is_contained: IS_CONTAINED.load(SeqCst) };
    if crash.is_contained {
        SIGNAL.store(0, SeqCst);
        SCOPE.store(0, SeqCst);
    }
    Some(crash)
}

/// Lets a crash that is not contained take its course.
pub fn proceed() {
    REPORTED.store(true, SeqCst);
}

extern "C" fn handle(number: c_int, info: *mut siginfo_t, _: *mut c_void) {
    let Ok(signal) = Signal::try_from(number) else { return };
    if let Some(scope) = holdfast_interrupt::current_address() {
        let is_contained = STACK_END.get().is_some_and(|end| match signal {
            // SAFETY: the kernel passes valid information, which for this signal has an address.
            Signal::SIGSEGV => unsafe { (*info).si_addr() }.addr().abs_diff(end) <= GUARD_BYTES,
            Signal::SIGABRT => std::thread::panicking(),
            _ => false,
        });
        let crash = Crash { scope, signal, is_contained };
        if is_contained { outlast_driver(crash) } else { await_last_words(crash) }
    }
    let default = SigAction::new(SigHandler::SigDfl, SaFlags::empty(), SigSet::empty());
    // SAFETY: the default action runs no code of ours.
    let _ = unsafe { sigaction(signal, &default) };
    let _ = raise(signal);
}

/// Returns false while it is another thread's turn.
fn tell(crash: Crash) -> bool {
    let has_turn = SCOPE.compare_exchange(0, crash.scope, SeqCst, SeqCst).is_ok();
    if has_turn {
        IS_CONTAINED.store(crash.is_contained, SeqCst);
        SIGNAL.store(crash.signal as c_int, SeqCst);
    }
    has_turn
}

fn await_last_words(crash: Crash) {
    let mut is_told = false;
    for _ in (0..PAUSES).take_while(|_| !REPORTED.load(SeqCst)) {
        is_told = is_told || tell(crash);
        std::thread::sleep(PAUSE);
    }
}

/// Returns only if the driver stands still. That is counted in pauses, so that a freeze of the process uses up only one.
fn outlast_driver(crash: Crash) {
    let (mut is_told, mut still, mut pulse) = (false, Duration::ZERO, PULSE.load(SeqCst));
    while still < LONGEST_STANDSTILL {
        is_told = is_told || tell(crash);
        let pause = if is_told { Duration::from_secs(1) } else { PAUSE };
        std::thread::sleep(pause);
        let before = std::mem::replace(&mut pulse, PULSE.load(SeqCst));
        still = if pulse == before { still + pause } else { Duration::ZERO };
    }
}

/// Every crash that SQL is known to cause gets mended, so tests of what one does need these. The query's id chooses.
#[cfg(feature = "sabotage")]
pub fn provoke(query: &str, task: u32) {
    struct PanicsOnDrop;

    impl Drop for PanicsOnDrop {
        fn drop(&mut self) {
            panic!("asked to");
        }
    }

    fn overflow_stack(depth: u64) -> u64 {
        let frame = std::hint::black_box([depth; 512]);
        if depth == u64::MAX { 0 } else { overflow_stack(depth + 1) ^ std::hint::black_box(frame)[0] }
    }

    match query {
        "crash" if task == 1 => raise(Signal::SIGSEGV).expect("it is a signal"),
        "overflow" => assert_eq!(overflow_stack(0), 0),
        "panic-twice" => {
            let _second = PanicsOnDrop;
            panic!("asked to");
        }
        _ => {}
    }
}
