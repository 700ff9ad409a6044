//! Seeded faults against the production scheduler.
