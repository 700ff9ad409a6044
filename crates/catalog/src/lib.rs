//! Tables, snapshots, splits and scans.
