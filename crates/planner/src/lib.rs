//! Logical plans to stages, and stages to runnable tasks.
