//! The promises as a pure function of the history.
//!
//! [`points`] judges what queries show, [`feeds`] what feeds deliver, [`answers`] the statuses and their timing, and [`catalog`] what
//! nodes say of the log. The tests doctor a sound history in one way for each rule.

mod answers;
mod catalog;
mod feeds;
mod points;
mod restores;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use self::answers::Answers;
use self::catalog::Catalog;
use self::feeds::Feeds;
use self::points::{Fate, Points};
use self::restores::Past;
use crate::event::{Call, Entry, Event, Line, Outcome, Promise, RequestId, Time};
use crate::history::clock;

const EXAMPLES_PER_PROMISE: usize = 5;

/// What the rules return: each broken promise, with the evidence.
type Breaches = Vec<(Promise, String)>;

#[derive(Clone, Debug)]
pub struct Violation {
    pub at: Time,
    pub promise: Promise,
    pub what: String,
    /// The latest fault or planned step before it.
    pub after: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} VIOLATION of {:?}: {} [after {}]", clock(self.at), self.promise, self.what, self.after)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// How much was checked, so that a run in which nothing happened cannot pass for a clean one.
    pub counts: BTreeMap<String, u64>,
    /// For each broken promise, how often and the first few cases.
    pub violations: BTreeMap<Promise, (u64, Vec<Violation>)>,
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, count)| writeln!(f, "{count:>10} {what}"))?;
        for (promise, (count, examples)) in &self.violations {
            writeln!(f, "{count:>10} violations of {promise:?}, such as:")?;
            examples.iter().try_for_each(|example| writeln!(f, "{example}"))?;
        }
        if self.violations.is_empty() {
            writeln!(f, "{:>10} violations", 0)?;
        }
        Ok(())
    }
}

struct Request {
    call: Call,
    database: u8,
    lines: Vec<Line>,
    all_or_nothing: bool,
}

pub struct Judge {
    open: HashMap<RequestId, Request>,
    points: Points,
    feeds: Feeds,
    past: Past,
    answers: Answers,
    catalog: Catalog,
    findings: Findings,
    latest_step: String,
}

impl Judge {
    /// With `timely` off, the rules that a starved machine would break are left out.
    pub fn new(timely: bool) -> Self {
        Self {
            open: HashMap::new(),
            points: Points::default(),
            feeds: Feeds::default(),
            past: Past::default(),
            answers: Answers::new(timely),
            catalog: Catalog::default(),
            findings: Findings::default(),
            latest_step: "the start".into(),
        }
    }

    pub fn findings(&self) -> &Findings {
        &self.findings
    }

    /// Takes the next entry and returns the violations that it reveals.
    pub fn observe(&mut self, entry: &Entry) -> Vec<Violation> {
        let mut violations = Vec::new();
        for (promise, what) in self.apply(entry.at, &entry.event) {
            let violation = Violation { at: entry.at, promise, what, after: self.latest_step.clone() };
            let (count, examples) = self.findings.violations.entry(promise).or_default();
            *count += 1;
            if examples.len() < EXAMPLES_PER_PROMISE {
                examples.push(violation.clone());
            }
            violations.push(violation);
        }
        violations
    }

    fn apply(&mut self, now: Time, event: &Event) -> Breaches {
        let mut breaches = Breaches::new();
        match event {
            Event::Sent { request, call, database, lines, all_or_nothing } => {
                lines.iter().for_each(|line| self.points.sent(*database, line, *request, call));
                self.open.insert(
                    *request,
                    Request {
                        call: *call,
                        database: *database,
                        lines: lines.clone(),
                        all_or_nothing: *all_or_nothing,
                    },
                );
            }
            Event::Answered { request: id, answer } => {
                let Some(request) = self.open.remove(id) else { return breaches };
                self.count(format!("writes answered {}", answers::label(answer)), 1);
                if !self.answers.was_silenced(&request.call) {
                    self.longest(
                        "ms, the slowest answer to a write".into(),
                        (now - request.call.start) / 1000,
                    );
                }
                let fate = self.answers.write(now, *id, &request, answer, &mut breaches);
                for line in &request.lines {
                    let fate = if line.bad { Fate::Refused(Promise::Status400) } else { fate };
                    self.points.answered(now, line.id, fate, &mut breaches);
                    if fate == Fate::Saved {
                        self.feeds.acknowledged(now, request.database, line, &request.call);
                    }
                }
            }
            Event::Read { call, table, slots, outcome } => {
                match outcome {
                    Outcome::Failed(answer) => {
                        self.count(format!("queries failed with {}", answers::label(answer)), 1)
                    }
                    Outcome::Rows(rows) => self.count("rows checked".into(), rows.len() as u64),
                    Outcome::Unknown(_) | Outcome::Garbled(_) => {}
                }
                self.count("queries".into(), 1);
                self.answers.read(call, outcome, &mut breaches);
                let shown = self.points.read(call, *table, slots.clone(), outcome, &mut breaches);
                self.feeds.compare(call, &shown, &self.points, &mut breaches);
                self.points.learn(now, call, shown);
            }
            // Nothing is learnt from a copy: it may hold an unacknowledged write that the original fenced off.
            Event::Restored { call, table, outcome } => {
                let shown = self.points.read(call, *table, table.slots(), outcome, &mut breaches);
                self.count("rows checked in restored backups".into(), shown.len() as u64);
                breaches.iter_mut().for_each(|(promise, _)| *promise = Promise::Backup);
            }
            Event::Rewound { at, chains } => {
                self.count("restores of the past checked".into(), 1);
                let is_dated = self.answers.was_calm_since(*at) || self.past.is_dated_truly(*at);
                let is_timed = self.answers.timely && is_dated && !self.past.all_clocks_wrong.contain(*at);
                restores::check([self.past.last_chance_to_cut(*at), *at], chains, is_timed, &mut breaches);
            }
            Event::RewindFailed { rewind, call, at, status, text } => {
                self.count(format!("{rewind:?} failed with {status:?}"), 1);
                if self.answers.must_succeed(call) {
                    self.past.failed(*rewind, *at, *status, text, &mut breaches);
                }
            }
            Event::Followed { consumer, call, is_first, rows, has_caught_up } => {
                self.count("rows checked in feeds".into(), rows.len() as u64);
                if *is_first {
                    self.feeds.begin(now, *consumer, call);
                }
                rows.iter().for_each(|row| {
                    self.feeds.delivered(now, *consumer, row, &mut self.points, &mut breaches)
                });
                if *has_caught_up {
                    self.feeds.caught_up(*consumer, call, &mut breaches);
                }
            }
            Event::FeedFailed { consumer, code, text } => {
                self.count(format!("feeds failed with {code}"), 1);
                if !self.answers.is_explained_by_damage(*code, text) {
                    self.feeds.failed(now, *consumer, *code, text, &mut breaches);
                }
            }
            Event::Viewed { node, view } => {
                self.past.viewed(now, view);
                let compared = self.catalog.viewed(*node, view, &mut breaches);
                self.count("catalog digests compared between nodes".into(), compared.into());
            }
            Event::Ghosts { database, ids } => {
                let left =
                    |id| (Promise::Status400, format!("bad line {id} left schema in database {database}"));
                breaches.extend(ids.iter().map(left));
            }
            Event::Erased { erasure, table, expected, actual } => {
                self.count(format!("tables compared after {erasure}"), 1);
                if expected != actual {
                    breaches.push((
                        Promise::Erasure,
                        format!("after {erasure}, {table} has {actual}, not {expected}"),
                    ));
                }
            }
            Event::Derived { database, sql, expected, actual } => {
                let what = if sql.contains(" FROM summary.") { "rollups" } else { "aggregates and filters" };
                self.count(format!("{what} compared with their rows"), 1);
                if expected != actual {
                    breaches.push((
                        Promise::Derived,
                        format!("in check_{database}, {sql} gives {actual}, not {expected}"),
                    ));
                }
            }
            Event::Fault { what, silenced } => {
                self.count("faults".into(), 1);
                self.answers.fault(silenced);
                self.past.faults.set(now, true);
                self.latest_step = what.clone();
            }
            Event::Spoiled(keys) => self.answers.spoiled.clone_from(keys),
            Event::Lowering(_) => {}
            Event::Shortage(step) => self.feeds.shortage(now, *step, &mut breaches),
            Event::WrongClocks(lasts) => self.past.wrong_clocks.set(now, *lasts),
            Event::AllClocksWrong(lasts) => self.past.all_clocks_wrong.set(now, *lasts),
            Event::StoreStopped(lasts) => self.past.stopped_store.set(now, *lasts),
            Event::FullDisks(lasts) => self.past.full_disks.set(now, *lasts),
            Event::Calm => {
                self.answers.calm(now);
                self.past.faults.set(now, false);
            }
            Event::Stalled { who, millis, .. } => {
                self.longest(
                    format!("ms, the longest stall of {}", who.trim_end_matches(char::is_numeric)),
                    *millis,
                );
            }
            Event::Counted { what, count } => self.count(what.clone(), *count),
            Event::Note(_) => {}
            Event::Broken { promise, what } => breaches.push((*promise, what.clone())),
        }
        breaches
    }

    fn longest(&mut self, what: String, millis: u64) {
        let longest = self.findings.counts.entry(what).or_default();
        *longest = millis.max(*longest);
    }

    fn count(&mut self, what: String, amount: u64) {
        *self.findings.counts.entry(what).or_default() += amount;
    }
}
