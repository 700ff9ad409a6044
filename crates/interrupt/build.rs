//! A refused allocation ends the process, unless `std::alloc::set_alloc_error_hook` makes it unwind. That function is
//! not stable yet, so .cargo/config.toml allows it to this crate alone. Without that, this script says what to do.

fn main() {
    println!("cargo::rerun-if-env-changed=RUSTC_BOOTSTRAP");
    let allowed = std::env::var("RUSTC_BOOTSTRAP").unwrap_or_default();
    if !allowed.split(',').any(|name| ["1", "holdfast_interrupt"].contains(&name)) {
        println!(
            "cargo::error=set RUSTC_BOOTSTRAP=holdfast_interrupt in the environment, or build within the repository: \
            the guard that keeps one huge allocation from ending a node needs it"
        );
    }
}
