//! Following a value through several series, as when a tag of a device changes back and forth.

use windlass_scan::{Aggregate, Frame, Groups, Output, Stretch};

use super::arrays::stretches_at;

/// Changes `output` to ask for single points, and returns true, if the stretches of some group of its `merged` result
/// overlap in time. The first `extra_tags` tags do not tell groups apart.
pub(super) fn ask_by_point_if_interleaved(output: &mut Output, merged: &Frame, extra_tags: usize) -> bool {
    let Output::Aggregate { group_by, aggregates, .. } = output else { return false };
    let (mut next, mut has_changed) = (group_by.len(), false);
    for aggregate in aggregates {
        let vector = &merged.vectors[next];
        next += aggregate.vectors();
        if let Aggregate::Course { by_point: by_point @ false, .. } = aggregate {
            let mut groups = Groups::new(group_by.len() - extra_tags, &[]);
            let keys = Frame {
                time: merged.time.clone(),
                vectors: merged.vectors[extra_tags..group_by.len()].into(),
            };
            let slots = groups.slots_of(&keys);
            let mut stretches = vec![Vec::new(); groups.len()];
            slots
                .into_iter()
                .enumerate()
                .for_each(|(row, slot)| stretches[slot].extend(stretches_at(vector, row)));
            *by_point = stretches.iter_mut().any(|group| Stretch::join(group).is_err());
            has_changed |= *by_point;
        }
    }
    has_changed
}
