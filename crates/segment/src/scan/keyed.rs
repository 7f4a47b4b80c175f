//! Aggregating by the values of fields or formulas, so that each row may be of another group.

use std::ops::Range;

use windlass_base::{ColumnKind, DecodeError};
use windlass_scan::{Aggregate, Datum, Function, Groups, Slot, as_float};

use super::view::View;
use crate::cells::Cells;

pub struct Keyed<'a> {
    aggregates: &'a [Aggregate],
    /// Of each row in view.
    slots: Vec<Slot>,
    /// By slot.
    rows: Vec<u64>,
    /// For each aggregate.
    tallies: Vec<Tally>,
}

/// Counts and sums are kept apart from [`Groups`] until the end, in a form that takes one addition for a row or none.
#[derive(Clone, Default)]
struct Tally {
    /// By slot, the rows without a value.
    missing: Vec<u64>,
    sums: Vec<u64>,
}

impl<'a> Keyed<'a> {
    pub fn new(aggregates: &'a [Aggregate]) -> Self {
        Self {
            aggregates,
            slots: Vec::new(),
            rows: Vec::new(),
            tallies: vec![Tally::default(); aggregates.len()],
        }
    }

    fn find_slots(
        &mut self,
        groups: &mut Groups,
        spans: &[(Slot, Range<usize>)],
        view: &mut View<'_>,
    ) -> Result<(), DecodeError> {
        self.slots.clear();
        spans.iter().for_each(|(slot, rows)| self.slots.resize(rows.end, *slot));
        let inputs = self.aggregates.iter().zip(&view.query.inputs);
        let keys =
            inputs.filter_map(|(aggregate, input)| input.filter(|_| matches!(aggregate, Aggregate::Key(_))));
        for (key, column) in keys.enumerate() {
            view.load(column)?;
            divide(groups, key, &mut self.slots, view.cells(column));
        }
        Ok(())
    }

    /// `spans` are the rows in view by bucket.
    pub fn take(
        &mut self,
        groups: &mut Groups,
        spans: &[(Slot, Range<usize>)],
        view: &mut View<'_>,
    ) -> Result<(), DecodeError> {
        self.find_slots(groups, spans, view)?;
        let slots = &self.slots[..];
        self.rows.resize(groups.len(), 0);
        let rows = &mut self.rows[..];
        slots.iter().for_each(|slot| rows[slot.0 as usize] += 1);
        for (index, (&aggregate, tally)) in self.aggregates.iter().zip(&mut self.tallies).enumerate() {
            if let Aggregate::CountRows | Aggregate::Key(_) = aggregate {
                continue;
            }
            aggregate.inputs().try_for_each(|input| view.load(view.query.position(input)))?;
            let mut inputs = aggregate.inputs().map(|input| (input, view.cells(view.query.position(input))));
            let inputs = [inputs.next(), inputs.next()];
            let (Some(is_of_floats), Some((_, cells))) = (Tally::is_of_floats(aggregate), inputs[0]) else {
                for ((row, &slot), &time) in (0..).zip(slots).zip(view.times()) {
                    let cells = |column| inputs.iter().flatten().find(|input| input.0 == column);
                    groups.add_row(slot, index, time, |column| {
                        cells(column).map_or(Datum::Null, |it| it.1.at_row(row))
                    });
                }
                continue;
            };
            tally.missing.resize(groups.len(), 0);
            // Adding to -0.0 changes no float.
            tally.sums.resize(groups.len(), if is_of_floats { (-0f64).to_bits() } else { 0 });
            tally.count_missing(slots, cells);
            let plus = |kind, sum, word| (f64::from_bits(sum) + as_float(kind, word)).to_bits();
            match cells.kind {
                _ if matches!(aggregate, Aggregate::Of(Function::Count, _)) => {}
                ColumnKind::Float => tally.add(slots, cells, |sum, word| plus(ColumnKind::Float, sum, word)),
                kind if is_of_floats => tally.add(slots, cells, |sum, word| plus(kind, sum, word)),
                _ => tally.add(slots, cells, u64::wrapping_add),
            }
        }
        Ok(())
    }

    pub fn finish(self, groups: &mut Groups) {
        for (index, (&aggregate, tally)) in self.aggregates.iter().zip(&self.tallies).enumerate() {
            let state = |(slot, &rows): (usize, &u64)| {
                let count = || Some(rows - tally.missing.get(slot)?).filter(|&count| count > 0);
                let word = match aggregate {
                    Aggregate::CountRows => rows,
                    Aggregate::Of(Function::Count, _) => count()?,
                    _ => count().map(|_| tally.sums[slot])?,
                };
                Some((Slot(slot as u32), word))
            };
            groups.add(index, self.rows.iter().enumerate().filter_map(state));
        }
    }
}

fn divide(groups: &mut Groups, key: usize, slots: &mut [Slot], cells: &Cells) {
    if cells.rows.len() == slots.len() && !cells.is_text() {
        return groups.divide(key, slots, cells.words.iter().copied().map(Some));
    }
    let (mut words, mut of_texts) = (vec![None; slots.len()], vec![None; cells.texts.len()]);
    for (at, (&row, &word)) in cells.rows.iter().zip(&cells.words).enumerate() {
        words[row as usize] = match cells.is_text() {
            true => *of_texts[word as usize].get_or_insert_with(|| groups.word_of(key, cells.datum(at))),
            false => Some(word),
        };
    }
    groups.divide(key, slots, words.into_iter());
}

impl Tally {
    /// Whether a sum is of floats, and `None` for an aggregate that is not tallied.
    fn is_of_floats(aggregate: Aggregate) -> Option<bool> {
        match aggregate {
            Aggregate::Of(Function::Count | Function::Sum | Function::FloatSum, _) => {
                Some(aggregate.kind() == ColumnKind::Float)
            }
            _ => None,
        }
    }

    fn count_missing(&mut self, slots: &[Slot], cells: &Cells) {
        if cells.rows.len() < slots.len() {
            slots.iter().for_each(|slot| self.missing[slot.0 as usize] += 1);
            cells.rows.iter().for_each(|&row| self.missing[slots[row as usize].0 as usize] -= 1);
        }
    }

    #[inline(always)]
    fn add(&mut self, slots: &[Slot], cells: &Cells, plus: impl Fn(u64, u64) -> u64) {
        let sums = &mut self.sums[..];
        let add = |(slot, &word): (&Slot, &u64)| sums[slot.0 as usize] = plus(sums[slot.0 as usize], word);
        match cells.rows.len() == slots.len() {
            true => slots.iter().zip(&cells.words).for_each(add),
            false => cells.rows.iter().map(|&row| &slots[row as usize]).zip(&cells.words).for_each(add),
        }
    }
}
