//! How `--memory` is divided, and what keeps the process within it.

mod allocator;
mod ceiling;
mod guard;
mod pool;
mod size;

pub use allocator::{choose_arena, use_huge_pages};
pub use ceiling::Ceiling;
pub use guard::Guard;
pub use pool::{TaskMemory, TaskPool};
pub use size::resident_bytes;

use crate::Settings;

const MIB: u64 = 1 << 20;
/// Code, threads and connections.
const FIXED_BYTES: u64 = 64 * MIB;
/// The buffers of an idle connection, which has carried the small replies of a wide shuffle.
const CONNECTION_BYTES: u64 = 128 << 10;
/// Well under the connections that a worker accepts by default.
const MOST_LASTING_PEERS: u64 = 4096;

/// The parts leave a tenth over for what nobody accounts for: batches on their way between operators, and the
/// allocator's slack.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// Hash tables, sorts and the like, of all tasks together.
    pub operator_bytes: u64,
    pub output_bytes: u64,
    /// Table data and footers.
    pub cache_bytes: u64,
    /// Partial results that later queries may reuse.
    pub partials_bytes: u64,
    /// Table data that has been asked for and not yet used, of all scans together.
    pub prefetch_bytes: u64,
    /// Table data that queries keep for their later tasks. It is lent from the other parts, which are seldom all full,
    /// and is the first to go when they are.
    pub stash_bytes: u64,
    /// What each task that writes an output may stage, whatever its operators hold.
    pub staging_bytes: u64,
    /// For each request of a reader.
    pub piece_bytes: u64,
    /// How many peers a worker stays connected to.
    pub lasting_peers: usize,
}

impl Budget {
    pub fn new(settings: &Settings) -> Self {
        let usable = settings.memory.saturating_sub(FIXED_BYTES);
        let per_slot = usable / u64::from(settings.cores.get());
        // Operators cannot do without their part, so a small worker favours them and a large one its cache.
        let needed = usable.min(u64::from(settings.cores.get()) * 512 * MIB);
        let output_bytes = settings.output_memory.unwrap_or(usable / 100 * 20);
        let for_later = needed / 100 * 15 + (usable - needed) / 100 * 35;
        let partials_bytes = settings.partials_memory.unwrap_or(for_later / 8);
        let cache_bytes = settings.cache_memory.unwrap_or(for_later.saturating_sub(partials_bytes));
        Self {
            operator_bytes: (usable / 100 * 80)
                .saturating_sub(output_bytes + cache_bytes + partials_bytes)
                .max(usable / 10),
            output_bytes,
            cache_bytes,
            partials_bytes,
            prefetch_bytes: usable / 16,
            stash_bytes: settings.stash_memory.unwrap_or((usable - needed) / 4),
            staging_bytes: (per_slot / 32).clamp(MIB, 64 * MIB),
            piece_bytes: (per_slot / 64).clamp(MIB, 16 * MIB),
            lasting_peers: (settings.memory / 32 / CONNECTION_BYTES).clamp(64, MOST_LASTING_PEERS) as usize,
        }
    }
}
