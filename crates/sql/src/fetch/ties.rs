//! Several columns of a group's first or last row.
//!
//! An owner picks each column by itself, and where two series tie in time it takes the greater value, which mixes
//! their rows. So owners are asked for each series, and one of the tied rows is chosen here, whole.

use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;
use windlass_scan::{Aggregate, Frame, Function, Groups, Output, PerRow};

use super::courses::{Followed, check_ends};
use crate::Result;

const ENDS: [Function; 2] = [Function::FirstRow, Function::LastRow];

fn takes(aggregate: &Aggregate, end: Function) -> bool {
    matches!(aggregate, Aggregate::Of(function, _) if *function == end)
}

pub(crate) fn mixes_rows(aggregates: &[Aggregate]) -> bool {
    ENDS.iter().any(|&end| aggregates.iter().filter(|it| takes(it, end)).count() > 1)
}

/// Groups by the table's other tags too, ahead of those that were wanted, if that is `asked` for or need be.
/// Returns how many it added.
pub(super) fn keep_series_apart(output: &mut Output, table: &TableSchema, asked: bool) -> usize {
    let Output::Aggregate { group_by, aggregates, .. } = output else { return 0 };
    if !asked && !mixes_rows(aggregates) {
        return 0;
    }
    let others = table.columns().filter(|it| it.kind == ColumnKind::Tag && !group_by.contains(&it.id));
    let (others, wanted): (Vec<_>, _) = (others.map(|tag| tag.id).collect(), group_by.len());
    group_by.splice(..0, others);
    group_by.len() - wanted
}

/// Undoes that, in the `output` and in its merged result. Of tied rows, that of the greatest series is taken.
pub(super) fn merge_series(
    mut series: Frame,
    output: &mut Output,
    extra_tags: usize,
    followed: &[Followed],
) -> Result<Frame> {
    let Output::Aggregate { group_by, aggregates, .. } = output else { return Ok(series) };
    group_by.drain(..extra_tags);
    let extra: Vec<_> = series.vectors.drain(..extra_tags).collect();
    let mut groups = Groups::new(group_by.len(), aggregates);
    let slots = groups.slots_of(&series);
    if groups.len() == series.len() {
        return Ok(series);
    }
    check_ends(followed, aggregates, &series, &slots)?;
    for end in ENDS {
        let mut next = group_by.len();
        let times = aggregates.iter().filter_map(|aggregate| {
            next += aggregate.vectors();
            takes(aggregate, end).then_some(next - 1)
        });
        let times: Vec<usize> = times.collect();
        let Some(time) = times.first().map(|&index| &series.vectors[index]) else { continue };
        let beats = |row: usize, other: usize| {
            let later = (time.words[row] as i64).cmp(&(time.words[other] as i64));
            let by_time = if end == Function::LastRow { later } else { later.reverse() };
            let by_series = extra.iter().map(|tag| tag.get(row).compare(tag.get(other), tag.kind));
            by_series.fold(by_time, std::cmp::Ordering::then).is_gt()
        };
        let mut chosen = vec![None; groups.len()];
        for (row, &slot) in slots.iter().enumerate() {
            if chosen[slot].is_none_or(|other| beats(row, other)) {
                chosen[slot] = Some(row);
            }
        }
        // A state without a time takes no part in a merge.
        let takes_part: PerRow<_> =
            slots.iter().enumerate().map(|(row, &slot)| chosen[slot] == Some(row)).collect();
        times.into_iter().for_each(|index| series.vectors[index].valid.clone_from(&takes_part));
    }
    groups.push(&series);
    Ok(groups.finish())
}
