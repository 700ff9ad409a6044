//! How large the process is, and how large it can get without asking for more.

use super::allocator;

/// 0 where the system does not tell.
pub fn resident_bytes() -> u64 {
    status(["VmRSS:"])[0]
}

/// The resident size once everything that has been allocated, or granted, is written to.
pub fn committed_bytes() -> u64 {
    // In this order, an allocation that is made meanwhile is counted at least once.
    let heap_bytes = holdfast_interrupt::reserved_bytes() as u64 + allocator::heap_bytes();
    let [resident, of_files] = status(["VmRSS:", "RssFile:"]);
    resident.max(heap_bytes + of_files)
}

fn status<const N: usize>(names: [&str; N]) -> [u64; N] {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kibibytes =
        |name| status.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB")?.trim().parse().ok());
    names.map(|name| kibibytes(name).unwrap_or(0) << 10)
}
