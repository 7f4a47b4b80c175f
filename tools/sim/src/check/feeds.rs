//! Whether a feed has delivered a table's lines: all of them, once each, under the names that they were sent with, and each
//! series' in the order in which they took effect. A consumer that never loses a cursor gets nothing twice.

use std::collections::{BTreeMap, BTreeSet};

use super::{Facts, Fate, Sent};
use crate::history::{Feed, Read, Table, Target};

/// `reads` are in the order in which they ended. It gives the first violation.
pub(super) fn check(table: Table, facts: &Facts<'_>, feed: &Feed, reads: &[&Read]) -> Result<(), String> {
    let Some(began) = feed.deliveries.first().map(|it| it.span.end) else { return Ok(()) };
    let by_id: BTreeMap<_, _> = facts.sent.iter().map(|sent| (sent.line.id, sent)).collect();
    let mut owed: BTreeSet<_> = facts
        .sent
        .iter()
        .filter(|it| it.span.start > began)
        .map(|it| (it.acknowledged(), it.line.id))
        .collect();
    let (mut series, mut latest) = (BTreeMap::<_, Vec<&Sent<'_>>>::new(), BTreeMap::new());
    for delivery in &feed.deliveries {
        let (start, end) = (delivery.span.start, delivery.span.end);
        for (_, place, fields) in delivery.rows.iter().filter(|row| row.0 == table.name) {
            let is_its = |sent: &&&Sent<'_>| {
                let has = |(name, id): &(String, u64)| {
                    *id == sent.line.id && sent.line.fields.iter().any(|it| it.name == *name)
                };
                sent.line.place == *place && fields.iter().all(has)
            };
            let sent = *fields
                .first()
                .and_then(|it| by_id.get(&it.1))
                .filter(is_its)
                .ok_or_else(|| format!("nobody wrote {fields:?} at {place:?}"))?;
            let earlier = series.entry(place.series).or_default();
            let is_erased = |name: &str| {
                let may_be_renamed_by = |tick| {
                    facts
                        .maybe_between(sent, tick)
                        .any(|it| matches!(it.what, Target::FieldName(old) if old == name))
                };
                facts.surely_between(sent, start).any(|it| match it.what {
                    Target::FieldName(_) => false,
                    // The drop then takes another column of that name, or none.
                    Target::Field(_) if may_be_renamed_by(it.span.end) => false,
                    _ => it.takes_column(name),
                })
            };
            let is_missing = |name: &str| {
                fields.iter().all(|it| it.0 != name)
                    && !facts
                        .maybe_between(sent, end)
                        .any(|it| matches!(it.what, Target::Field(dropped) if dropped == name))
            };
            // A line that got 504 may take effect after later ones of its series, but never after one of its own point.
            let must_precede = |other: &Sent<'_>| {
                let is_ordered = sent.fate == Fate::Saved || sent.span.start == other.span.start;
                sent.precedes(other) && (is_ordered || other.line.place == *place)
            };
            let fault = match sent.fate {
                Fate::Refused | Fate::Voided | Fate::NotSaved => "was not saved",
                _ if earlier.iter().any(|it| it.line.id == sent.line.id) => "came twice",
                _ if earlier.iter().any(|it| must_precede(it)) => "came after a later one",
                _ if fields.iter().any(|it| is_erased(&it.0)) => "had been erased",
                _ if sent.line.fields.iter().any(|it| is_missing(&it.name)) => "came in part",
                _ => "",
            };
            if !fault.is_empty() {
                return Err(format!("a line {fault}, in feed {start}: {}", sent.line));
            }
            earlier.push(sent);
            owed.remove(&(sent.acknowledged(), sent.line.id));
            latest.extend(fields.iter().map(|(name, id)| ((*place, name), *id)));
        }
        for (_, id) in owed.extract_if(..(start, 0), |_| delivery.has_caught_up) {
            let sent @ Sent { line, span, .. } = by_id[&id];
            let is_taken = |name| {
                facts
                    .maybe_between(sent, end)
                    .any(|it| !matches!(it.what, Target::FieldName(_)) && it.takes_value(line.place, name))
            };
            if !line.fields.iter().all(|it| is_taken(&it.name))
                && !facts.expiry.maybe_takes(line.place.time, span.start, end)
            {
                return Err(format!("a line was skipped, in feed {start}: {line}"));
            }
        }
    }
    // Nothing is written after a table's last query.
    let shown = reads.last().into_iter().flat_map(|read| &read.contents.rows);
    for (place, name, id) in
        shown.flat_map(|(place, fields)| fields.iter().map(move |(name, id)| (*place, name, *id)))
    {
        let is_owed = by_id
            .get(&id)
            .is_some_and(|it| it.span.start > began && it.line.fields.iter().any(|it| it.name == *name));
        match latest.get(&(place, name)) {
            Some(&last) if last == id => {}
            last if is_owed => {
                return Err(format!(
                    "a query shows {name}={id} at {place:?}, and the feed ends with {last:?}"
                ));
            }
            _ => {}
        }
    }
    Ok(())
}
