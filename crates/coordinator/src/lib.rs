//! The node that accepts, schedules and serves queries.
