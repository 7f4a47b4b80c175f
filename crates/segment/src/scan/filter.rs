//! Applying the filters that look at fields.

use windlass_base::{ColumnKind, DecodeError};
use windlass_scan::{Datum, Predicate};

use super::view::{StoredChunk, View};
use crate::tags::tag;

/// Leaves in view the rows that pass every filter.
pub fn apply(view: &mut View<'_>) -> Result<(), DecodeError> {
    for filter in &view.query.filters {
        if view.times().is_empty() {
            break;
        }
        let passing = evaluate(view, filter)?;
        view.retain(&passing);
    }
    Ok(())
}

fn evaluate(view: &mut View<'_>, predicate: &Predicate) -> Result<Vec<bool>, DecodeError> {
    let rows = view.times().len();
    match predicate {
        Predicate::Test(column, test) => {
            let column = view.query.position(*column);
            view.load(column)?;
            let (cells, mut passing) = (view.cells(column), vec![test.accepts(Datum::Null); rows]);
            for (index, &row) in cells.rows.iter().enumerate() {
                passing[row as usize] = test.accepts(cells.datum(index));
            }
            Ok(passing)
        }
        Predicate::And(parts) | Predicate::Or(parts) => {
            let all = matches!(predicate, Predicate::And(_));
            let mut passing = vec![all; rows];
            for part in parts {
                for (so_far, passes) in passing.iter_mut().zip(evaluate(view, part)?) {
                    *so_far = if all { *so_far & passes } else { *so_far | passes };
                }
            }
            Ok(passing)
        }
    }
}

/// False if statistics show that no row of the chunk passes.
///
/// Sound only for a chunk that overlaps no other piece: else it may hide an older value that passes,
/// or hold other fields of a row that does.
pub fn may_pass(view: &mut View<'_>, chunk: StoredChunk, filters: &[Predicate]) -> Result<bool, DecodeError> {
    for filter in filters {
        if !may_pass_one(view, chunk, filter)? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn may_pass_one(view: &mut View<'_>, chunk: StoredChunk, predicate: &Predicate) -> Result<bool, DecodeError> {
    match predicate {
        Predicate::Test(column, test) if column.kind == ColumnKind::Tag => {
            Ok(test.accepts(tag(view.key, column.id)))
        }
        Predicate::Test(column, test) => {
            let statistics = view.statistics(chunk, view.query.position(*column))?;
            let bounds = statistics.bounds.filter(|_| column.kind != ColumnKind::String);
            let some_value =
                statistics.count > 0 && bounds.is_none_or(|(min, max)| test.may_accept_between(min, max));
            Ok(some_value || (statistics.count < view.chunk(chunk).rows.into() && test.accepts(Datum::Null)))
        }
        Predicate::And(parts) => may_pass(view, chunk, parts),
        Predicate::Or(parts) => {
            for part in parts {
                if may_pass_one(view, chunk, part)? {
                    return Ok(true);
                }
            }
            Ok(false)
        }
    }
}
