//! Safety rules that a test build can switch off, to show that the checks can fail.

use std::str::FromStr;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// A deposed owner keeps writing to the log, and workers keep obeying it.
    Fencing,
    /// Every attempt of a result task that finishes is published.
    Winner,
    /// Volatile stages are rebuilt like any other.
    Volatile,
    /// Only its owner stops a query's attempts.
    Orphans,
    /// An owner never looks in the store.
    Search,
    /// A choice is not saved for the work that rests on it, and is given up as soon as one of its holders is suspect.
    Waiting,
    /// Saved outputs are deleted as soon as they have been read.
    Release,
    /// Every output of a bundle is said to be at the place of the first.
    Bundle,
    /// The first piece of a task is taken from another cut than the rest, and no digest is compared.
    Pieces,
    /// A task that starts before its input has finished reads only what is there.
    Overlap,
    /// An output that a merger could not get counts as read.
    MergeGap,
    /// If a merger could not get an output, its whole group is read from the holders, with what the merger did give.
    MergeTwice,
    /// A commit that got no answer counts as failed.
    Doubt,
    /// A write that is committing still fails for its time limit.
    Limit,
}

impl Sabotage {
    /// Always false without the `sabotage` feature.
    pub(crate) fn is_on(self, setting: Option<Self>) -> bool {
        cfg!(feature = "sabotage") && setting == Some(self)
    }
}

impl FromStr for Sabotage {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "fencing" => Ok(Self::Fencing),
            "winner" => Ok(Self::Winner),
            "volatile" => Ok(Self::Volatile),
            "orphans" => Ok(Self::Orphans),
            "search" => Ok(Self::Search),
            "waiting" => Ok(Self::Waiting),
            "release" => Ok(Self::Release),
            "bundle" => Ok(Self::Bundle),
            "overlap" => Ok(Self::Overlap),
            "pieces" => Ok(Self::Pieces),
            "merge-gap" => Ok(Self::MergeGap),
            "merge-twice" => Ok(Self::MergeTwice),
            "doubt" => Ok(Self::Doubt),
            "limit" => Ok(Self::Limit),
            _ => Err(
                "expected fencing, winner, volatile, orphans, search, waiting, release, bundle, overlap, pieces, merge-gap, \
                 merge-twice, doubt or limit",
            ),
        }
    }
}
