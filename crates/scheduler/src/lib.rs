//! Every decision of coordinators and workers, as state machines without I/O.
