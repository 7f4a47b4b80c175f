//! What a query must show and what it must not.
//!
//! Every line carries a unique value, so a row names the line that wrote it. For each line the judge keeps
//! two times, and each holds only for queries that start after it:
//!
//! - **certain**: it was acknowledged, or a query had shown it. From then on its slot may not be empty.
//! - **overwritten**: some other line was known to come after it. From then on it may not be shown.
//!
//! One attempt takes effect once, so a line has had all its effect as soon as it is certain. Line B is known to
//! come after such a line A once B is certain and was sent after that time, or once a query that started after that
//! time has shown B.
//!
//! Only a line that the client sent again after an unknown outcome may take effect twice. It is done with only when
//! acknowledged, and never if an attempt is unaccounted for.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use super::Breaches;
use crate::event::{Call, Line, LineId, Outcome, Promise, RequestId, Row, Time};
use crate::history::clock;
use crate::keys::Table;

/// What an answer says of a line.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fate {
    Saved,
    Unknown,
    /// Never to be seen, by this promise.
    Refused(Promise),
}

struct Written {
    table: Table,
    slot: u32,
    new_column: bool,
    /// The first request that carried it, and when.
    request: RequestId,
    sent: Time,
    in_flight: u32,
    /// Whether any attempt ended without telling.
    doubtful: bool,
    /// Whether it may take effect more than once.
    repeatable: bool,
    refused: Option<Promise>,
    acknowledged: Option<Time>,
    certain: Option<Time>,
    /// Since when, by which line, and the promise by which it may not come back.
    overwritten: Option<(Time, LineId, Promise)>,
}

impl Written {
    /// The promise by which the line has had all its effect before `time`.
    fn done_before(&self, time: Time) -> Option<Promise> {
        let before = |event: Option<Time>| event.is_some_and(|at| at < time);
        if before(self.acknowledged) && !self.doubtful {
            Some(Promise::P6)
        } else {
            (before(self.certain) && !self.repeatable).then_some(Promise::Once)
        }
    }

    /// The promise by which no attempt can have saved the line.
    fn impossible(&self) -> Option<Promise> {
        self.refused.filter(|_| self.in_flight == 0 && !self.doubtful && self.acknowledged.is_none())
    }

    fn describe(&self, id: LineId) -> String {
        let acknowledged = self.acknowledged.map_or("never".into(), clock);
        format!("line {id} (write {}, sent {}, acknowledged {acknowledged})", self.request, clock(self.sent))
    }
}

#[derive(Default)]
struct Slot {
    /// The line that first made the slot certain.
    witness: Option<LineId>,
    /// Certain lines that are not yet known to be overwritten.
    standing: Vec<LineId>,
    /// Certain lines with a new column, which no overwrite touches.
    columns: Vec<LineId>,
}

#[derive(Default)]
pub(super) struct Points {
    lines: HashMap<LineId, Written>,
    slots: BTreeMap<(Table, u32), Slot>,
}

impl Points {
    pub fn sent(&mut self, database: u8, line: &Line, request: RequestId, call: &Call) {
        let new = || Written {
            table: Table::of(database, line.slot),
            slot: line.slot,
            new_column: line.new_column,
            request,
            sent: call.start,
            in_flight: 0,
            doubtful: false,
            repeatable: false,
            refused: None,
            acknowledged: None,
            certain: None,
            overwritten: None,
        };
        let written = self.lines.entry(line.id).or_insert_with(new);
        written.in_flight += 1;
        if written.doubtful {
            (written.repeatable, written.overwritten) = (true, None);
        }
    }

    pub fn answered(&mut self, now: Time, id: LineId, fate: Fate, breaches: &mut Breaches) {
        let line = self.lines.get_mut(&id).expect("it was sent");
        line.in_flight -= 1;
        match fate {
            Fate::Unknown => line.doubtful = true,
            Fate::Refused(promise) => {
                line.refused = Some(promise);
                if let Some(promise) = line.impossible().filter(|_| line.certain.is_some()) {
                    breaches.push((
                        promise,
                        format!("{} was refused, but a query or a feed had shown it", line.describe(id)),
                    ));
                }
            }
            Fate::Saved => {
                line.acknowledged = Some(now);
                let sent = line.sent;
                self.establish(now, id, sent);
            }
        }
    }

    /// Notes that line `id` is certain, and that it comes after every line that was done with before `after`.
    fn establish(&mut self, now: Time, id: LineId, after: Time) {
        let line = self.lines.get_mut(&id).expect("it was sent");
        let slot = self.slots.entry((line.table, line.slot)).or_default();
        if line.certain.is_none() {
            line.certain = Some(now);
            slot.witness.get_or_insert(id);
            slot.standing.push(id);
            slot.columns.extend(line.new_column.then_some(id));
        }
        slot.standing.retain(|other| {
            let earlier = self.lines.get_mut(other).expect("it was sent");
            let promise = earlier.done_before(after).filter(|_| *other != id);
            earlier.overwritten = promise.map(|promise| (now, id, promise));
            promise.is_none() && !(earlier.doubtful && earlier.repeatable)
        });
    }

    /// Notes what follows from the lines that a query has shown.
    pub fn learn(&mut self, now: Time, call: &Call, shown: Vec<LineId>) {
        for id in shown {
            self.establish(now, id, call.start.max(self.lines[&id].sent));
        }
    }

    /// Notes that a feed has delivered a row, which makes it certain. Returns its line, and when that was first sent.
    pub fn delivered(&mut self, now: Time, table: Table, row: &Row) -> Result<(LineId, Time), String> {
        let Row(slot, a, b, columns) = row;
        let is_its = |&(id, line): &(LineId, &Written)| {
            (line.table, line.slot, a) == (table, *slot, b)
                && columns == line.new_column.then_some(id).as_slice()
        };
        let found = a.and_then(|id| Some((id, self.lines.get(&id)?))).filter(is_its);
        let (id, line @ &Written { sent, .. }) =
            found.ok_or_else(|| format!("a row that nobody wrote: {row:?}"))?;
        if line.impossible().is_some() {
            return Err(format!("{}, which was refused", line.describe(id)));
        }
        self.establish(now, id, sent);
        Ok((id, sent))
    }

    pub fn is_repeatable(&self, id: LineId) -> bool {
        self.lines[&id].repeatable
    }

    /// Checks a query's answer, and returns the lines that it rightly shows.
    pub fn read(
        &self,
        call: &Call,
        table: Table,
        slots: Range<u32>,
        outcome: &Outcome,
        out: &mut Breaches,
    ) -> Vec<LineId> {
        let mut breach = |(promise, what): (Promise, String)| {
            let (node, database, start) = (call.node + 1, table.database, clock(call.start));
            out.push((
                promise,
                format!("a query of check_{database}.{} on node{node} at {start} {what}", table.name()),
            ));
        };
        let rows = match outcome {
            Outcome::Rows(rows) => rows.as_slice(),
            Outcome::Unknown(_) => &[],
            Outcome::Garbled(what) => {
                breach((Promise::P1, format!("has a row that nobody wrote: {what}")));
                return Vec::new();
            }
            Outcome::Failed(_) => return Vec::new(),
        };
        let shown: HashMap<u32, &Row> = rows.iter().map(|row| (row.0, row)).collect();
        if shown.len() < rows.len() || rows.iter().any(|row| !slots.contains(&row.0)) {
            breach((Promise::P1, format!("has a point twice, or one outside the slots {slots:?}")));
            return Vec::new();
        }
        let absent = self
            .slots
            .range((table, slots.start)..(table, slots.end))
            .filter(|(key, _)| !shown.contains_key(&key.1));
        let missing: Vec<LineId> = absent
            .filter_map(|(_, slot)| slot.witness)
            .filter(|id| self.certain_at(*id, call.start))
            .collect();
        if let Some(&first) = missing.first() {
            let line = &self.lines[&first];
            let what =
                format!("lacks {} points, first slot {}, {}", missing.len(), line.slot, line.describe(first));
            breach(match outcome {
                Outcome::Unknown(text) => (Promise::P4, format!("{what}; it answered {text}")),
                _ if line.acknowledged.is_some_and(|at| at < call.start) => (Promise::P1, what),
                _ => (Promise::Durable, format!("{what}, which an earlier query had shown")),
            });
        }
        let (mut sound, mut first_breach) = (Vec::new(), None);
        for row in rows {
            match self.check_row(call.start, table, row) {
                Ok(id) => sound.push(id),
                Err(breach) => first_breach = first_breach.or(Some(breach)),
            }
        }
        first_breach.into_iter().for_each(breach);
        sound
    }

    fn certain_at(&self, id: LineId, time: Time) -> bool {
        self.lines[&id].certain.is_some_and(|since| since < time)
    }

    /// Returns the line that the row shows, if a query that began at `start` may show it.
    fn check_row(&self, start: Time, table: Table, row: &Row) -> Result<LineId, (Promise, String)> {
        let Row(slot, a, b, columns) = row;
        let Some(id) = a.filter(|_| a == b) else {
            return Err((Promise::WholeLines, format!("has parts of two lines: {row:?}")));
        };
        for id in columns.iter().chain([&id]) {
            let Some(line) = self.lines.get(id).filter(|line| (line.table, line.slot) == (table, *slot))
            else {
                return Err((Promise::P1, format!("has {id} in slot {slot}, where nobody wrote it")));
            };
            if let Some(promise) = line.impossible() {
                return Err((promise, format!("shows {}, which was refused", line.describe(*id))));
            }
        }
        let line = &self.lines[&id];
        if let Some((since, by, promise)) = line.overwritten.filter(|(since, ..)| *since < start) {
            let (old, new) = (line.describe(id), self.lines[&by].describe(by));
            return Err((
                promise,
                format!("shows {old} in slot {slot}, overwritten since {} by {new}", clock(since)),
            ));
        }
        let earlier = self.slots.get(&(table, *slot)).into_iter().flat_map(|slot| &slot.columns).copied();
        let mut due = earlier.filter(|id| self.certain_at(*id, start)).chain(line.new_column.then_some(id));
        match due.find(|id| !columns.contains(id)) {
            Some(id) => {
                Err((Promise::P4, format!("lacks the new column of {}", self.lines[&id].describe(id))))
            }
            None => Ok(id),
        }
    }
}
