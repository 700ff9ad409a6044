//! Takes the core from a step that goes on long after its attempt was stopped.
//!
//! A loop of somebody else's that never allocates cannot be interrupted. Nor can its thread be killed, since it may hold
//! a lock. So a signal puts it to sleep again and again, and it creeps to its end on about a fiftieth of a core.

#![allow(unsafe_code, reason = "it handles a signal")]

use std::io;
use std::time::Duration;

use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};

/// In CPU time. Any step that can be interrupted has been by then.
const GRACE: Duration = Duration::from_millis(250);
/// What it may compute between two naps, at least.
const BETWEEN_NAPS: Duration = Duration::from_millis(5);
pub(super) const NAP: Duration = Duration::from_millis(500);
/// Nothing else here uses it, and by default it is ignored.
const SIGNAL: Signal = Signal::SIGURG;

pub(super) fn prepare() -> io::Result<()> {
    extern "C" fn nap(_: libc::c_int) {
        // One that is already freeing what it held often has a lock of the allocator's.
        if holdfast_interrupt::current_address().is_none() || std::thread::panicking() {
            return;
        }
        let errno = nix::errno::Errno::last_raw();
        std::thread::sleep(NAP);
        nix::errno::Errno::set_raw(errno);
    }
    // SAFETY: the handler only reads thread-locals and sleeps.
    unsafe { sigaction(SIGNAL, &SigAction::new(SigHandler::Handler(nap), SaFlags::SA_RESTART, SigSet::empty())) }?;
    Ok(())
}

/// Of one step whose attempt has been stopped.
pub(super) struct Starvation {
    /// A reading of its thread's CPU clock.
    next_nap: Duration,
}

impl Starvation {
    pub fn begin(cpu: Duration) -> Self {
        Self { next_nap: cpu + GRACE }
    }

    pub fn enforce(&mut self, thread: libc::id_t, cpu: Duration) {
        if cpu >= self.next_nap {
            self.next_nap = cpu + BETWEEN_NAPS;
            // SAFETY: the call takes integers and touches no memory.
            unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), thread, SIGNAL as libc::c_int) };
        }
    }
}
