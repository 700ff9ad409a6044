//! SQL text to an optimized logical plan.
