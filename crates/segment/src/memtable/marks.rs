//! The hash table by which series and tag values are found.

pub(super) use windlass_batch::{Mark, Marks};
