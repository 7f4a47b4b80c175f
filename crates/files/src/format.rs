//! Which format segments are written in.

use windlass_catalog::Catalog;
use windlass_catalog::records::{KEYED_SEGMENT, SEGMENT_V2};
use windlass_segment::SegmentFormat;

/// The format in which segments are written. Only a repair meets a level that needs the first.
pub fn segment_format(catalog: &Catalog) -> SegmentFormat {
    const { assert!(SegmentFormat::THIRD.level().0 == KEYED_SEGMENT.level().0) };
    match catalog.level() {
        level if level >= KEYED_SEGMENT.level() => SegmentFormat::THIRD,
        level if level >= SEGMENT_V2.level() => SegmentFormat::SECOND,
        _ => SegmentFormat::FIRST,
    }
}
