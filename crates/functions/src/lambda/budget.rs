//! A bound on the work that lambdas do for one batch.
//!
//! A task is cancelled between batches, and planning not at all. Three nested `reduce`s over 10,000 elements each
//! allocate nothing much, but would hold their thread for days.

use std::cell::Cell;

use datafusion::common::Result;
use holdfast_protocol::ErrorCode;

use crate::error::error;

const MAX_ELEMENTS: usize = 1 << 30;
/// What an evaluation costs beside its elements, in elements.
const CALL_ELEMENTS: usize = 256;

thread_local! {
    /// How many kernels with lambdas are running inside each other, and what the outermost has spent.
    static DEPTH: Cell<usize> = const { Cell::new(0) };
    static SPENT: Cell<usize> = const { Cell::new(0) };
}

/// Held by a kernel while it applies a lambda. All that are held at once draw on one sum.
pub struct Budget(());

impl Budget {
    pub fn open() -> Self {
        if DEPTH.replace(DEPTH.get() + 1) == 0 {
            SPENT.set(0);
        }
        Self(())
    }

    pub fn spend(&self, elements: usize) -> Result<()> {
        SPENT.set(SPENT.get() + CALL_ELEMENTS + elements);
        if SPENT.get() > MAX_ELEMENTS {
            return Err(error(ErrorCode::QueryTooComplex, "lambdas take too many steps for one batch of rows"));
        }
        Ok(())
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        DEPTH.set(DEPTH.get() - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inner_lambdas_draw_on_the_outermost_ones_budget() {
        let outer = Budget::open();
        assert!(Budget::open().spend(MAX_ELEMENTS / 2).is_ok());
        assert!(Budget::open().spend(MAX_ELEMENTS / 2).is_err());
        drop(outer);
        assert!(Budget::open().spend(MAX_ELEMENTS / 2).is_ok());
    }
}
