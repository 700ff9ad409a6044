//! How often each notable thing has happened: metrics for operators, and coverage for the simulator.

macro_rules! events {
    ($($variant:ident = $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Event { $($variant,)* }

        impl Event {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }
        }
    };
}

events! {
    AttemptLaunched = "attempt_launched",
    AttemptWon = "attempt_won",
    AttemptReturned = "attempt_returned",
    AttemptFailed = "attempt_failed",
    AttemptLost = "attempt_lost",
    StragglerFound = "straggler_found",
    TaskStolen = "task_stolen",
    SpeculationLaunched = "speculation_launched",
    RiderLaunched = "rider_launched",
    LongLaunched = "long_launched",
    EarlyLaunched = "early_launched",
    RebuildLaunched = "rebuild_launched",
    TaskCut = "task_cut",
    PieceRaced = "piece_raced",
    DigestConfirmed = "digest_confirmed",
    LateOutputRefused = "late_output_refused",
    OutputLost = "output_lost",
    OutputDoomed = "output_doomed",
    SlowHolderRelieved = "slow_holder_relieved",
    ListRelayed = "list_relayed",
    ListRelayFailed = "list_relay_failed",
    HolderDoubted = "holder_doubted",
    StoreCopyLost = "store_copy_lost",
    OutputRestored = "output_restored",
    RestoreFailed = "restore_failed",
    RestoreRefused = "restore_refused",
    StageReleased = "stage_released",
    SavesReleased = "saves_released",
    WinnersChosen = "winners_chosen",
    ChoiceInsured = "choice_insured",
    RollbackPutOff = "rollback_put_off",
    Rollback = "rollback",
    Restart = "restart",
    SealRequested = "seal_requested",
    PublishedEarly = "published_early",
    WritePrepared = "write_prepared",
    CommitRepeated = "commit_repeated",
    CommitTakenOver = "commit_taken_over",
    WorkerDraining = "worker_draining",
    WorkerLeft = "worker_left",
    WorkerLagged = "worker_lagged",
    WorkerSuspected = "worker_suspected",
    WorkerRevived = "worker_revived",
    WorkerDeclaredDead = "worker_declared_dead",
    WorkerExpelled = "worker_expelled",
    WorkerSetAside = "worker_set_aside",
    WorkerTakenBack = "worker_taken_back",
    WorkerCrashed = "worker_crashed",
    SharedFaultFound = "shared_fault_found",
    SessionBroken = "session_broken",
    SessionResumed = "session_resumed",
    OwnPauseNoticed = "own_pause_noticed",
    AppendUnknown = "append_unknown",
    AppendConflict = "append_conflict",
    ZoneLeft = "zone_left",
    ZonesSpanned = "zones_spanned",
    Takeover = "takeover",
    OutputAdopted = "output_adopted",
    SavedOutputAdopted = "saved_output_adopted",
    StoreSearched = "store_searched",
    OutputFoundInStore = "output_found_in_store",
    AttemptAdopted = "attempt_adopted",
    QueryLost = "query_lost",
    StaleEpochRefused = "stale_epoch_refused",
    OrphanFoundEnded = "orphan_found_ended",
    AbandonedAttemptStopped = "abandoned_attempt_stopped",
    OrphanDropped = "orphan_dropped",
    Evicted = "evicted",
    ParkedAttemptShed = "parked_attempt_shed",
    BlockedAttemptShed = "blocked_attempt_shed",
    OutputEvicted = "output_evicted",
    HandedOff = "handed_off",
    SavedByDrain = "saved_by_drain",
    SavedBehind = "saved_behind",
    SavedForPremium = "saved_for_premium",
    SavedOnRequest = "saved_on_request",
    SavedInBundle = "saved_in_bundle",
    SaveFailed = "save_failed",
    UnsavedCapReached = "unsaved_cap_reached",
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counters([u64; Event::ALL.len()]);

impl Default for Counters {
    fn default() -> Self {
        Self([0; Event::ALL.len()])
    }
}

impl Counters {
    pub(crate) fn count(&mut self, event: Event) {
        self.0[event as usize] += 1;
    }

    pub fn get(&self, event: Event) -> u64 {
        self.0[event as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = (Event, u64)> + '_ {
        Event::ALL.iter().map(|&event| (event, self.get(event)))
    }

    pub fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(mine, theirs)| *mine += theirs);
    }
}
