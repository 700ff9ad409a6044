//! Parts of the keys of reused work that a test build can leave out, to show that the checks can fail.

use std::sync::LazyLock;

/// Whether `HOLDFAST_SABOTAGE_KEY` names this part. Always false without the `sabotage` feature.
pub fn is_left_out(part: &str) -> bool {
    static LEFT_OUT: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("HOLDFAST_SABOTAGE_KEY").ok());
    cfg!(feature = "sabotage") && LEFT_OUT.as_deref() == Some(part)
}
