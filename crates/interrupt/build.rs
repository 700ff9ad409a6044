//! A refused allocation ends the process, unless `std::alloc::set_alloc_error_hook` makes it unwind. That function is
//! not stable yet, so .cargo/config.toml allows it to this crate alone. A build without it refuses no allocation.

fn main() {
    println!("cargo::rerun-if-env-changed=RUSTC_BOOTSTRAP");
    println!("cargo::rustc-check-cfg=cfg(can_refuse)");
    let allowed = std::env::var("RUSTC_BOOTSTRAP").unwrap_or_default();
    if allowed.split(',').any(|name| ["1", "holdfast_interrupt"].contains(&name)) {
        println!("cargo::rustc-cfg=can_refuse");
    } else {
        println!("cargo::warning=built without .cargo/config.toml: one huge allocation can end a node");
    }
}
