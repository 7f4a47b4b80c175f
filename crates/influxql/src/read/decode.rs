//! From frames of stored rows to what a collector takes.

use std::ops::Range;

use windlass_scan::{Column, Frame, Vector};
use windlass_sql::Result;

use super::{Collector, Filter, Keys, Table, Wanted, value};
use crate::formula::Formula;
use crate::plan::position;
use crate::syntax::{Cast, Reference};
use crate::value::{Text, Value};

/// How many values are taken between two looks at the query's memory, and about the most that each can add to it.
const WATCHED_VALUES: usize = 1 << 16;
const VALUE_BYTES: usize = 64;

/// A statement can make thousands of values of one, so a frame's size does not bound what its rows will take.
#[derive(Default)]
pub(crate) struct Watch(usize);

impl Watch {
    #[inline]
    pub fn before(&mut self, values: usize) -> Result<()> {
        self.0 += values;
        if self.0 >= WATCHED_VALUES {
            windlass_quota::claim(std::mem::take(&mut self.0) * VALUE_BYTES)?;
        }
        Ok(())
    }
}

/// Rows of one series that all pass.
pub(crate) struct Stretch<'a> {
    frame: &'a Frame,
    slots: &'a [Option<(usize, Cast)>],
    pub rows: Range<usize>,
}

impl Stretch<'_> {
    pub fn times(&self) -> &[i64] {
        &self.frame.time
    }

    /// Reads one of the wanted columns by row, if the table has it.
    pub fn column(&self, index: usize) -> Option<impl Fn(usize) -> Result<Value>> {
        self.slots[index].map(|(vector, cast)| move |row| cast_value(&self.frame.vectors[vector], row, cast))
    }
}

#[inline]
fn cast_value(vector: &Vector, row: usize, cast: Cast) -> Result<Value> {
    match cast {
        Cast::To(kind) if kind != vector.kind => value(vector, row).cast(kind),
        _ => Ok(value(vector, row)),
    }
}

pub(super) struct Decoder {
    pub columns: Vec<Column>,
    keys: Keys,
    /// All the table's tags, if rows are to be ordered.
    order: Keys,
    /// For each slot, its vector and its cast. The wanted columns come first, and then those of the conditions.
    slots: Vec<Option<(usize, Cast)>>,
    shown: usize,
    conditions: Vec<Formula>,
    row: Vec<Value>,
}

impl Decoder {
    pub fn new(table: &Table, filter: &Filter, wanted: &Wanted) -> Result<Self> {
        let mut columns = Vec::new();
        let mut keys = |tags: &[Text]| Keys {
            name: table.name.clone(),
            vectors: tags.iter().map(|tag| Some(position(&mut columns, table.tag(tag)?))).collect(),
        };
        let (keys, order) =
            (keys(wanted.tags), keys(&if wanted.is_ordered { table.sorted_tags() } else { Vec::new() }));
        let mut slot =
            |reference: &Reference| Some((position(&mut columns, table.column(reference)?), reference.cast));
        let mut slots: Vec<_> = wanted.columns.iter().map(&mut slot).collect();
        let conditions = filter.rest.iter().map(|term| {
            Formula::condition(term, &table.name, &mut |reference| {
                let kind = table.column(reference)?.kind;
                Some((position(&mut slots, slot(reference)), kind))
            })
        });
        let conditions = conditions.collect::<Result<_>>()?;
        let (shown, row) = (wanted.columns.len(), vec![Value::Null; slots.len()]);
        Ok(Self { columns, keys, order, slots, shown, conditions, row })
    }

    pub fn decode(&mut self, frame: &Frame, collector: &mut dyn Collector) -> Result<()> {
        let (mut start, mut watch) = (0, Watch::default());
        while start < frame.len() {
            let is_new = |&row: &usize| self.keys.change_at(frame, row) || self.order.change_at(frame, row);
            let rows = start..(start + 1..frame.len()).find(is_new).unwrap_or(frame.len());
            start = rows.end;
            let mut is_entered = self.conditions.is_empty();
            if is_entered {
                self.enter(frame, rows.start, collector);
                if collector.add_all(&Stretch { frame, slots: &self.slots, rows: rows.clone() })? {
                    continue;
                }
            }
            for row in rows {
                watch.before(self.row.len())?;
                if self.read(frame, row)? {
                    if !std::mem::replace(&mut is_entered, true) {
                        self.enter(frame, row, collector);
                    }
                    collector.add(frame.time[row], &self.row[..self.shown])?;
                }
            }
        }
        Ok(())
    }

    fn enter(&self, frame: &Frame, row: usize, collector: &mut dyn Collector) {
        let order = self.order.texts(frame, row).flat_map(|value| [value, "\0"]).collect::<String>();
        collector.enter(self.keys.key(frame, row), order.into());
    }

    /// Fills the slots, and says whether the row passes.
    #[inline]
    fn read(&mut self, frame: &Frame, row: usize) -> Result<bool> {
        for (held, slot) in self.row.iter_mut().zip(&self.slots) {
            let Some((vector, cast)) = *slot else { continue };
            let vector = &frame.vectors[vector];
            // A repeated text shares the memory of the last.
            if held
                .as_text()
                .is_none_or(|last| !vector.valid[row] || last != vector.texts.get(vector.words[row]))
            {
                *held = cast_value(vector, row, cast)?;
            }
        }
        self.conditions
            .iter()
            .try_fold(true, |passes, term| Ok(passes && term.holds(frame.time[row], &self.row)?))
    }
}
