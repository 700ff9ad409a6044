//! What the kernel says of the memory of this process and its machine.

use std::fs::read_to_string;

/// Sizes from `/proc/self/status`, such as `VmRSS:`. 0 where the system does not tell.
pub fn process_bytes<const N: usize>(names: [&str; N]) -> [u64; N] {
    let status = read_to_string("/proc/self/status").unwrap_or_default();
    names.map(|name| bytes_in(&status, name).unwrap_or(0))
}

/// That of the machine, or the limit of the container if that is less.
pub fn memory_bytes() -> Option<u64> {
    let of_machine = read_to_string("/proc/meminfo").ok().and_then(|text| bytes_in(&text, "MemTotal:"));
    let of_container = read_to_string("/sys/fs/cgroup/memory.max").ok().and_then(|text| text.trim().parse().ok());
    of_machine.into_iter().chain(of_container).min()
}

fn bytes_in(text: &str, name: &str) -> Option<u64> {
    let kibibytes: u64 =
        text.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB")?.trim().parse().ok())?;
    Some(kibibytes << 10)
}
