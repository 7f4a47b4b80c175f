//! Applying the filters that look at fields.

use windlass_base::{ColumnKind, DecodeError};
use windlass_scan::{Column, Datum, Predicate, Test};

use super::view::{StoredChunk, View};
use crate::cpu::vectorised;
use crate::tags::tag;

/// Leaves in view the rows that pass every filter.
pub fn apply(view: &mut View<'_>) -> Result<(), DecodeError> {
    for (index, filter) in view.query.filters.iter().enumerate() {
        if view.times().is_empty() {
            break;
        }
        let mut passing = std::mem::take(&mut view.passing);
        evaluate(view, filter, &mut passing)?;
        if index + 1 == view.query.filters.len() && passing.contains(&false) {
            view.unload_filter_columns();
        }
        view.retain(&passing);
        view.passing = passing;
    }
    Ok(())
}

/// Leaves in `passing` whether each row does.
fn evaluate(view: &mut View<'_>, predicate: &Predicate, passing: &mut Vec<bool>) -> Result<(), DecodeError> {
    let rows = view.times().len();
    passing.clear();
    match predicate {
        Predicate::Test(column, test) => {
            let column = view.query.position(*column);
            view.load(column)?;
            let cells = view.cells(column);
            passing.resize(rows, test.accepts(Datum::Null));
            if cells.rows.len() == rows && !cells.is_text() {
                vectorised(
                    rows,
                    #[inline(always)]
                    || test.accepts_each(&cells.words, passing),
                );
                return Ok(());
            }
            for (index, &row) in cells.rows.iter().enumerate() {
                passing[row as usize] = test.accepts(cells.datum(index));
            }
        }
        Predicate::And(parts) | Predicate::Or(parts) => {
            let all = matches!(predicate, Predicate::And(_));
            let mut of_part = Vec::new();
            passing.resize(rows, all);
            for part in parts {
                evaluate(view, part, &mut of_part)?;
                for (so_far, &passes) in passing.iter_mut().zip(&of_part) {
                    *so_far = if all { *so_far & passes } else { *so_far | passes };
                }
            }
        }
    }
    Ok(())
}

/// Whether statistics show that every row of the chunk passes all `filters` (true), or that none does.
///
/// Sound only for a chunk that overlaps no other piece: else it may hide an older value that passes,
/// or hold other fields of a row that does.
#[inline]
pub fn by_statistics(
    view: &mut View<'_>,
    chunk: StoredChunk,
    filters: &[Predicate],
) -> Result<Option<bool>, DecodeError> {
    parts_by_statistics(view, chunk, filters, false)
}

/// One part with the `decisive` outcome settles it: false for AND, and true for OR.
fn parts_by_statistics(
    view: &mut View<'_>,
    chunk: StoredChunk,
    parts: &[Predicate],
    decisive: bool,
) -> Result<Option<bool>, DecodeError> {
    let mut outcome = Some(!decisive);
    for part in parts {
        let settled = match part {
            Predicate::Test(column, test) => test_by_statistics(view, chunk, *column, test)?,
            Predicate::And(parts) => parts_by_statistics(view, chunk, parts, false)?,
            Predicate::Or(parts) => parts_by_statistics(view, chunk, parts, true)?,
        };
        if settled == Some(decisive) {
            return Ok(settled);
        }
        outcome = outcome.and(settled);
    }
    Ok(outcome)
}

fn test_by_statistics(
    view: &mut View<'_>,
    chunk: StoredChunk,
    column: Column,
    test: &Test,
) -> Result<Option<bool>, DecodeError> {
    if column.kind == ColumnKind::Tag {
        return Ok(Some(test.accepts(tag(view.key, column.id))));
    }
    let Some(statistics) = view.statistics(chunk, view.query.position(column))? else { return Ok(None) };
    let of_nulls = test.accepts(Datum::Null);
    let bounds = statistics.bounds.filter(|_| column.kind != ColumnKind::String);
    let of_values = bounds.and_then(|(min, max)| test.accepts_between(min, max));
    Ok(match statistics.count {
        0 => Some(of_nulls),
        count => of_values.filter(|&passes| count == view.chunk(chunk).rows.into() || passes == of_nulls),
    })
}
