//! The steps of a takeover, a drain and a save, at which faults can be made to strike.

use std::time::Duration;

use holdfast_protocol::{Entry, Failure, Hold, ToCoordinator, ToWorker};

use crate::faults::{Fault, Victims};
use crate::model::network::Endpoint;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// A coordinator has read the log of a query that it means to take over.
    OrphanRead,
    Claimed,
    InventoryAsked,
    InventoryAnswered,
    StoreSearched,
    /// A new owner gives workers something to do.
    Resumed,
    DrainAnnounced,
    HandedBack,
    Goodbye,
    UploadStarted,
    Uploaded,
    SaveRecorded,
    InputsReleased,
    WinnersChosen,
    Prepared,
    /// A coordinator has found that the table lacks its write.
    TableRead,
    Noted,
    RequestSent,
    Committed,
}

impl Moment {
    pub const OF_TAKEOVER: &[Self] = &[
        Self::OrphanRead,
        Self::Claimed,
        Self::InventoryAsked,
        Self::InventoryAnswered,
        Self::StoreSearched,
        Self::Resumed,
    ];
    pub const OF_DRAIN: &[Self] =
        &[Self::DrainAnnounced, Self::HandedBack, Self::UploadStarted, Self::Uploaded, Self::Goodbye];
    pub const OF_SAVE: &[Self] =
        &[Self::WinnersChosen, Self::UploadStarted, Self::Uploaded, Self::SaveRecorded, Self::InputsReleased];

    pub const OF_COMMIT: &[Self] = &[Self::Prepared, Self::TableRead, Self::Noted, Self::RequestSent, Self::Committed];

    pub fn of_order(order: &ToWorker) -> Option<Self> {
        match order {
            ToWorker::AskInventory { queries, .. } if !queries.is_empty() => Some(Self::InventoryAsked),
            ToWorker::Hold { hold: Hold::Released, .. } => Some(Self::InputsReleased),
            _ => None,
        }
    }

    pub fn of_report(report: &ToCoordinator) -> Option<Self> {
        match report {
            ToCoordinator::Inventory { holdings, .. } if !holdings.is_empty() => Some(Self::InventoryAnswered),
            ToCoordinator::Draining { .. } => Some(Self::DrainAnnounced),
            ToCoordinator::Failed { failure: Failure::Returned, .. } => Some(Self::HandedBack),
            ToCoordinator::Goodbye => Some(Self::Goodbye),
            _ => None,
        }
    }

    pub fn of_entry(entry: &Entry) -> Option<Self> {
        match entry {
            Entry::Claimed { .. } => Some(Self::Claimed),
            Entry::Prepared(_) => Some(Self::Prepared),
            Entry::Noted(_) => Some(Self::Noted),
            Entry::Chosen(_) => Some(Self::WinnersChosen),
            Entry::Saved(_) | Entry::Released(_) => Some(Self::SaveRecorded),
            _ => None,
        }
    }
}

impl World {
    /// `actor` has just taken this step. The first faults that lie in wait for it strike before anything else happens.
    pub(crate) fn reach(&mut self, moment: impl Into<Option<Moment>>, actor: Endpoint) {
        let (moment, waiting) = (moment.into(), &mut self.mischief.lying_in_wait);
        let Some(at) = waiting.iter().position(|(awaited, _)| Some(*awaited) == moment) else { return };
        let (_, mut faults) = waiting.remove(at);
        for fault in &mut faults {
            if let Fault::Harm { victims: victims @ Victims::Actor, .. }
            | Fault::Cut { victims: victims @ Victims::Actor, .. } = fault
            {
                *victims = Victims::Node(actor);
            }
        }
        self.plan_fault(Duration::ZERO, Fault::Together(faults));
    }
}
