//! The words that nodes share: ids, stages, messages and ledger entries.
