//! Catalog records, state and checkpoints.
