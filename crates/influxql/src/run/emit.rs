//! The last steps of every row: `SLIMIT`, what stands in for a missing value, and arithmetic.

use std::collections::BTreeSet;

use windlass_base::ColumnKind;
use windlass_sql::Result;

use crate::output::{Key, Series, Sink};
use crate::plan::Plan;
use crate::syntax::{Fill, Window};
use crate::value::{Value, text};

/// About how many values are handed on at a time.
const CHUNK_VALUES: usize = 16_384;

pub(super) struct Emitter<'a> {
    plan: &'a Plan,
    sink: &'a mut dyn Sink,
    /// The current series, and its rows that have not been handed on.
    series: Option<Series>,
    /// Its place among those of its measurement.
    number: usize,
    /// The series to show, if they come in reverse and not all are shown.
    chosen: BTreeSet<Key>,
    /// How many rows it has had.
    pub rows: usize,
    slots: Vec<Value>,
    /// For each slot, what a null becomes.
    stand_ins: Vec<Value>,
}

/// What `fill(number)` gives a column of this kind.
pub(super) fn stand_in(fill: &Fill, kind: Option<ColumnKind>) -> Value {
    match (fill, kind) {
        (Fill::Number(_), Some(ColumnKind::String | ColumnKind::Tag)) => Value::Text(text("")),
        (Fill::Number(_), Some(ColumnKind::Boolean)) => Value::Boolean(false),
        (Fill::Number(number), Some(kind)) => number.clone().cast(kind).unwrap_or(number.clone()),
        (Fill::Number(number), None) => number.clone(),
        _ => Value::Null,
    }
}

impl<'a> Emitter<'a> {
    pub fn new(plan: &'a Plan, sink: &'a mut dyn Sink) -> Self {
        // A function is not filled if it has the kind of its column, and that exists nowhere.
        let is_filled = |slot: usize| slot >= plan.calls.len() || plan.slots[slot].is_some();
        let each = |slot| if is_filled(slot) { stand_in(&plan.fill, plan.slots[slot]) } else { Value::Null };
        let stand_ins: Vec<_> = (0..plan.slots.len()).map(each).collect();
        Self {
            plan,
            sink,
            series: None,
            number: 0,
            chosen: BTreeSet::new(),
            rows: 0,
            slots: vec![Value::Null; stand_ins.len()],
            stand_ins,
        }
    }

    /// `SLIMIT` counts from the first series, whatever the order of time.
    fn needs_all_keys(&self) -> bool {
        self.plan.descending && self.plan.series != Window::default()
    }

    /// Takes all the series of the measurements that come next.
    pub fn expect<'k>(&mut self, keys: impl Iterator<Item = &'k Key>) {
        if self.needs_all_keys() {
            let keys = Vec::from_iter(BTreeSet::from_iter(keys));
            let numbered =
                keys.chunk_by(|one, next| one.name == next.name).flat_map(|keys| keys.iter().enumerate());
            let shown = numbered.filter(|(number, _)| self.plan.series.contains(*number));
            self.chosen = shown.map(|(_, &key)| key.clone()).collect();
        }
    }

    /// Begins a series, or goes on with the current one. Says whether it is shown.
    pub async fn enter(&mut self, key: Key) -> Result<bool> {
        let is_chosen = self.needs_all_keys().then(|| self.chosen.contains(&key));
        if self.series.as_ref().is_none_or(|series| series.key != key) {
            self.flush().await?;
            let follows = self.series.as_ref().is_some_and(|series| series.key.name == key.name);
            (self.number, self.rows) = (if follows { self.number + 1 } else { 0 }, 0);
            self.slots.fill(Value::Null);
            self.series = Some(Series { key, times: Vec::new(), values: Vec::new() });
        }
        Ok(is_chosen.unwrap_or_else(|| self.plan.series.contains(self.number)))
    }

    #[inline]
    pub fn set(&mut self, slot: usize, value: Value) {
        match value {
            Value::Null if self.plan.fill == Fill::Previous => {}
            Value::Null => self.slots[slot] = self.stand_ins[slot].clone(),
            value => self.slots[slot] = value,
        }
    }

    /// Adds a row of the slots as they have been set. Says whether it is time to flush.
    #[inline]
    pub fn push(&mut self, time: i64) -> Result<bool> {
        let series = self.series.as_mut().expect("a series has been entered");
        series.times.push(time);
        for formula in &self.plan.formulas {
            series.values.push(match formula.value(time, &self.slots)? {
                Value::Float(float) if !float.is_finite() => Value::Null,
                value => value,
            });
        }
        Ok(series.values.len() >= CHUNK_VALUES)
    }

    pub async fn flush(&mut self) -> Result<()> {
        if let Some(series) = self.series.as_mut().filter(|series| !series.times.is_empty()) {
            self.sink.take(series).await?;
            series.times.clear();
            series.values.clear();
        }
        tokio::task::coop::consume_budget().await;
        Ok(())
    }
}
