//! What a change feed must deliver, in which order, and what it must not.
//!
//! A consumer is *owed* each line that was sent after its first answer, and acknowledged. The order in which lines took effect is
//! known in two ways: one was acknowledged before another was sent, or a query shows which of two has won.
//!
//! A line may be delivered twice, and only the first time counts. One that was sent twice may also take effect twice, and
//! has no one place in the order.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::Breaches;
use super::points::Points;
use crate::event::{Call, Consumer, Line, LineId, Promise, Row, Shortage, Time};
use crate::history::clock;
use crate::keys::{Table, series_of};

/// A cursor lasts this long at least.
const CURSOR_LASTS: Time = 300_000_000;

type Series = (Table, String);

#[derive(Default)]
pub(super) struct Feeds {
    consumers: BTreeMap<Consumer, Feed>,
    /// The lines after which a feed has delivered another for the same point: when, and which.
    superseded: HashMap<LineId, (Time, LineId)>,
    /// The end of the last shortage for which the past was shortened. No cursor from before that need work.
    shortened_at: Time,
    /// While every disk of the store is full, the cursors that have ended. Only a shortening of the past excuses them.
    ended_in_shortage: Option<Breaches>,
}

#[derive(Default)]
struct Feed {
    began: Time,
    /// The start of the last request with which it caught up.
    caught_up: Time,
    delivered: HashSet<LineId>,
    /// By the times of their acknowledgements.
    owed: BTreeMap<Series, BTreeSet<(Time, LineId)>>,
    /// The last line of each slot.
    latest: HashMap<u32, LineId>,
}

fn series(database: u8, slot: u32) -> Series {
    (Table::of(database, slot), series_of(slot))
}

impl Feeds {
    pub fn acknowledged(&mut self, now: Time, database: u8, line: &Line, call: &Call) {
        for (_, feed) in self.consumers.iter_mut().filter(|it| it.0.database == database) {
            if feed.began < call.start && !feed.delivered.contains(&line.id) {
                feed.owed.entry(series(database, line.slot)).or_default().insert((now, line.id));
            }
        }
    }

    pub fn begin(&mut self, now: Time, consumer: Consumer, call: &Call) {
        self.consumers.insert(consumer, Feed { began: now, caught_up: call.start, ..Feed::default() });
    }

    pub fn delivered(
        &mut self,
        now: Time,
        consumer: Consumer,
        row: &Row,
        points: &mut Points,
        out: &mut Breaches,
    ) {
        let feed = self.consumers.get_mut(&consumer).expect("it has begun");
        let (id, sent) = match points.delivered(now, Table::of(consumer.database, row.0), row) {
            Ok(line) => line,
            Err(what) => return out.push((Promise::P9, format!("{consumer} got {what}"))),
        };
        if !feed.delivered.insert(id) {
            return;
        }
        let owed = feed.owed.entry(series(consumer.database, row.0)).or_default();
        owed.extract_if(.., |it| it.1 == id).next();
        if let Some((at, earlier)) = owed.first().filter(|it| it.0 < sent) {
            let what = format!(
                "{consumer} got line {id} without line {earlier} of its series, acknowledged {}",
                clock(*at)
            );
            out.push((Promise::P9, what));
        }
        if let Some(before) = feed.latest.insert(row.0, id) {
            self.superseded.entry(before).or_insert((now, id));
        }
    }

    pub fn caught_up(&mut self, consumer: Consumer, call: &Call, out: &mut Breaches) {
        let feed = self.consumers.get_mut(&consumer).expect("it has begun");
        feed.caught_up = call.start;
        let skipped: Vec<_> =
            feed.owed.values_mut().flat_map(|it| it.extract_if(..(call.start, 0), |_| true)).collect();
        feed.owed.retain(|_, lines| !lines.is_empty());
        if let Some((at, id)) = skipped.iter().min() {
            let count = skipped.len();
            out.push((
                Promise::P9,
                format!("{consumer} has skipped {count} lines, first {id}, acknowledged {}", clock(*at)),
            ));
        }
    }

    /// `shown` are the lines that a query shows.
    pub fn compare(&self, call: &Call, shown: &[LineId], points: &Points, out: &mut Breaches) {
        let beaten = |&id: &LineId| {
            self.superseded
                .get(&id)
                .filter(|it| it.0 < call.start && !points.is_repeatable(id))
                .map(|it| (id, it.1))
        };
        if let Some((id, later)) = shown.iter().find_map(beaten) {
            out.push((
                Promise::P9,
                format!("a feed has line {later} after line {id}, yet a query shows line {id}"),
            ));
        }
    }

    pub fn failed(&mut self, now: Time, consumer: Consumer, code: u16, text: &str, out: &mut Breaches) {
        let caught_up = self.consumers[&consumer].caught_up;
        let is_old = now > caught_up + CURSOR_LASTS || caught_up < self.shortened_at;
        if !(code == 410 && is_old) {
            let breaches = self.ended_in_shortage.as_mut().filter(|_| code == 410).unwrap_or(out);
            breaches.push((Promise::P9, format!("{consumer} got {code}: {text}")));
        }
    }

    pub fn shortage(&mut self, now: Time, step: Shortage, out: &mut Breaches) {
        match step {
            Shortage::Begun => self.ended_in_shortage = Some(Breaches::new()),
            Shortage::SparedThePast => out.extend(self.ended_in_shortage.take().unwrap_or_default()),
            Shortage::ShortenedThePast => (self.shortened_at, self.ended_in_shortage) = (now, None),
        }
    }
}
