//! What the worker's state machine asks of the process around it.

use std::sync::Arc;

use holdfast_protocol::{
    AttemptId, Envelope, Examination, Forecast, Launch, NodeId, Output, QueryContext, QueryId, RelayedList, Save,
    ShuffleLocations, StageId, ToCoordinator,
};

#[derive(Clone, Debug)]
pub enum Action {
    /// Write to the link of the envelope's session. If that link is gone, drop the message.
    Send { coordinator: NodeId, envelope: Envelope<ToCoordinator> },
    /// Close the link of this session, and dial again.
    Disconnect { coordinator: NodeId, session: u64 },
    /// Run the attempt, and answer with `handle_finished` or `handle_failed`. Pages, and outputs that are to be saved
    /// before they are reported, must be durable by then.
    Start { query: QueryId, launch: Box<Launch> },
    /// Fetch the data of these tasks whenever the link is idle, until the query is forgotten.
    ReadAhead { query: QueryId, context: Arc<QueryContext>, scans: Vec<Forecast> },
    /// Fetch no more for the tasks with this affinity.
    Moved { query: QueryId, affinity: u64 },
    /// Move the tickets of the query's running attempts to the long lane.
    Demote { query: QueryId },
    /// Let the running attempt's pages come to this much, if that is more than before.
    Allow { query: QueryId, attempt: AttemptId, result_bytes: u64 },
    /// Stop the attempt if it runs, and drop its output if it has one. No answer is needed; an attempt that finishes
    /// all the same is dropped by another `Discard`.
    Discard { query: QueryId, attempt: AttemptId },
    /// Apply to the query's shuffle locations of this stage and history, and wake its readers. Keep the list for other workers.
    Locations { query: QueryId, locations: Arc<ShuffleLocations> },
    /// Get the list from its relay and go on as for `Locations`, or else answer with `handle_lacking_locations`.
    FetchLocations { query: QueryId, list: RelayedList },
    /// Upload the outputs with these reports as one object, and answer with `handle_saved` or `handle_save_failed`. Of a
    /// result task, which comes alone, upload only the report. The upload goes on until all of them are discarded.
    Save { query: QueryId, outputs: Vec<Output> },
    /// Put word in the store that the attempt has crashed, if need be before the process ends. No answer is needed.
    RecordCrash { query: QueryId, attempt: AttemptId },
    /// Download the saved outputs with one request and hold them, and answer for each with `handle_restored` or
    /// `handle_restore_failed`. A `Discard` or `Forget` calls that off.
    Restore { query: QueryId, outputs: Vec<Save>, partitions: u32 },
    /// The stage's outputs are unlikely to be read again, so they should be the first to leave memory.
    Cool { query: QueryId, stage: StageId },
    /// Stop and drop everything of the query, its shuffle locations too. The query may be launched here again later.
    Forget { query: QueryId },
    /// Run the probes, and answer with `handle_examined`.
    Examine { coordinator: NodeId, examination: Examination },
    /// The drain is over. Flush the links and exit.
    Exit,
}
