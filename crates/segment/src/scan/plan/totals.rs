//! Answering for a whole segment from its totals, as is done for a chunk that overlaps no other.

use windlass_batch::Places;
use windlass_scan::{Aggregate, Datum, Frame, Groups, Output, TimeRange};

use super::bands::Found;
use crate::format::{TableEntry, Totals};
use crate::lookup::Deferred;
use crate::order::Order;
use crate::scan::aggregate::from_statistics;
use crate::scan::query::Query;
use crate::scan::rollup::Role;
use crate::scan::source::Source;

/// Takes the segments out of `found` whose totals are all that a round needs, and returns their result.
pub fn take(found: &mut Vec<Found>, query: &Query, time: TimeRange) -> Option<Frame> {
    let Output::Aggregate { group_by, bucket, aggregates } = &query.output else { return None };
    let takes_every_row = query.tags.accepts_all()
        && query.filters.is_empty()
        && query.windows.is_none()
        && query.erasures.deletes.is_empty()
        && query.erasures.dropped_columns.is_empty();
    (takes_every_row && group_by.is_empty() && matches!(query.role, Role::Answer)).then_some(())?;
    let ready: Vec<_> = found.iter().filter_map(Found::ready).map(time_of).collect();
    let mut groups = Groups::new(0, aggregates);
    let mut answer = |it: &Deferred| {
        let (entry, totals) = (&it.entry, it.entry.totals.as_ref()?);
        let within = bucket.map_or(TimeRange::ALL, |bucket| bucket.containing(entry.time.min));
        let others = found.iter().filter_map(Found::deferred).filter(|other| !std::ptr::eq(*other, it));
        let is_whole_and_alone = time.intersect(within).covers(entry.time)
            && has_all(&query.places, entry)
            && it
                .segment
                .visible
                .iter()
                .all(|visible| visible(query.table).is_some_and(|it| has_all(&it, entry)))
            && !ready.iter().any(|time| time.overlaps(entry.time))
            && !others.into_iter().any(|other| may_share_points(entry, &other.entry));
        let states = is_whole_and_alone.then(|| aggregates.iter().map(|it| state(it, totals, entry.time)))?;
        let states: Vec<_> = states.collect::<Option<_>>()?;
        let group = groups.tag_group([].into_iter());
        let slot = groups.slot(group, if bucket.is_some() { within.min } else { 0 });
        for (index, state) in states.into_iter().enumerate() {
            groups.update(slot, index, state.map_or(Datum::Null, Datum::Word), 0);
        }
        Some(())
    };
    let answered: Vec<_> = found.iter().map(|it| it.deferred().and_then(&mut answer).is_some()).collect();
    let mut each = answered.iter();
    found.retain(|_| each.next() == Some(&false));
    answered.contains(&true).then(|| groups.finish())
}

/// An aggregate's state, which may be NULL, if the totals give it.
fn state(aggregate: &Aggregate, totals: &Totals, time: TimeRange) -> Option<Option<u64>> {
    match *aggregate {
        Aggregate::Of(function, column) if column.formula().is_none() => {
            from_statistics(function, column, totals.of(column.id, column.kind))
        }
        Aggregate::CountRows => Some(Some(totals.rows)),
        Aggregate::MinTime => Some(Some(time.min as u64)),
        Aggregate::MaxTime => Some(Some(time.max as u64)),
        _ => None,
    }
}

fn time_of(source: &Source) -> TimeRange {
    match source {
        Source::Stored { index, .. } => index.time,
        Source::Memory { series, .. } => {
            series.iter().fold(TimeRange::EMPTY, |time, it| time.union(it.time()))
        }
    }
}

fn has_all(places: &Places, entry: &TableEntry) -> bool {
    let (Order::Place(by), Some(spread)) = (entry.order, &entry.spread) else { return false };
    let (first, last) = spread.run().into_inner();
    places.is_run(by) && [first, last].iter().all(|place| places.run(by).contains(place))
}

/// Both are in one order.
fn may_share_points(a: &TableEntry, b: &TableEntry) -> bool {
    let runs = a.spread.as_ref().zip(b.spread.as_ref()).map(|(a, b)| (a.run(), b.run()));
    a.time.overlaps(b.time) && runs.is_none_or(|(a, b)| a.start() <= b.end() && b.start() <= a.end())
}
