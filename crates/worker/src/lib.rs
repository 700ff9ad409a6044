//! The node that runs tasks.
