//! How large the process is, and how large it can get without asking for more.

use holdfast_net::machine::process_bytes;

use super::allocator;

/// 0 where the system does not tell.
pub fn resident_bytes() -> u64 {
    process_bytes(["VmRSS:"])[0]
}

/// The resident size once everything that has been allocated, or granted, is written to.
pub fn committed_bytes() -> u64 {
    // In this order, an allocation that is made meanwhile is counted at least once.
    let heap_bytes = holdfast_interrupt::reserved_bytes() as u64 + allocator::heap_bytes();
    let [resident, of_files] = process_bytes(["VmRSS:", "RssFile:"]);
    resident.max(heap_bytes + of_files)
}
