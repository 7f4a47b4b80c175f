//! The receiving side of a write.
