//! One checker for each promise. They judge by what the simulator knows to have happened, never by what the scheduler
//! says of itself.

pub(crate) mod answer;
pub(crate) mod blame;
pub(crate) mod deletion;
pub(crate) mod errors;
pub(crate) mod fence;
pub(crate) mod leaks;
pub(crate) mod pages;
pub(crate) mod progress;
pub(crate) mod rebuilds;
pub(crate) mod rework;
pub(crate) mod slots;
pub(crate) mod starvation;
pub(crate) mod writes;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    NeverLost,
    RightAnswer,
    ExactlyOnce,
    StablePages,
    JustifiedErrors,
    RightBlame,
    Fencing,
    NoLeaks,
    NoNeedlessRebuilds,
    BoundedRework,
    SafeDeletion,
    SlotsComeFree,
    NoStarvation,
    NoPanics,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise:?}: {detail}")]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

impl Promise {
    pub(crate) fn broken(self, detail: String) -> Violation {
        Violation { promise: self, detail }
    }

    fn requires(self, holds: bool, detail: impl FnOnce() -> String) -> Result<(), Violation> {
        if holds { Ok(()) } else { Err(self.broken(detail())) }
    }
}
