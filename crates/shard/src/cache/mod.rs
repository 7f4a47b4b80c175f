//! An owner's work on the [cache](windlass_files::cache).

pub(crate) mod scrub;
pub(crate) mod tend;
pub(crate) mod warm;

pub(crate) use windlass_files::cache::StoredSegment;
