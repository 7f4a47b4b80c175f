//! The replicated blob store.
