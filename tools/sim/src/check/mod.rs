//! The promises, as checks.
//!
//! | Promise | Where it is checked |
//! |---|---|
//! | P1, P4, P6, and what 204, 400, 503 and 504 mean | `reads`, on the history |
//! | A line is refused only for cause, and leaves no schema | `refusals`, on the history |
//! | Retention takes what has expired, for good, and nothing else | `reads`, by the bounds of `expiry` |
//! | P2, P3 | `catalogs`, on every snapshot that any node holds; the simulated store |
//! | P5 | `reads`, and the deadline in `client` |
//! | P7 | the upgrade scenario, in which no request may fail |
//! | P8 | `reads`, on each restored table alone |
//! | P9 | `feeds`, on the history |

mod catalogs;
mod expiry;
mod feeds;
mod reads;
mod refusals;

use std::collections::BTreeMap;

pub(crate) use catalogs::Catalogs;
use windlass_ingest::Outcome;

use self::expiry::Expiry;
use crate::history::{History, Line, NEVER, RENAMED, Removal, Span, Table, Tick};

/// Everything in `history` that breaks a promise.
pub fn check(history: &History) -> Vec<String> {
    let mut tables: BTreeMap<Table, Facts<'_>> = BTreeMap::new();
    for write in &history.writes {
        for (index, line) in write.lines.iter().enumerate() {
            let fate = match &write.outcome {
                Some(Outcome::Refused { lines, .. }) if lines.iter().any(|it| it.number == index + 1) => {
                    Fate::Refused
                }
                Some(Outcome::Refused { .. }) if !write.accept_partial => Fate::Voided,
                Some(Outcome::Saved | Outcome::Refused { .. }) => Fate::Saved,
                Some(Outcome::Invalid(_)) => Fate::Refused,
                Some(Outcome::Unavailable(_)) => Fate::NotSaved,
                Some(Outcome::Unknown(_)) | None => Fate::Unknown,
            };
            let is_ranked = fate == Fate::Saved || matches!(write.outcome, Some(Outcome::Unknown(_)));
            let ranked = if is_ranked { write.span.end } else { NEVER };
            tables.entry(line.table).or_default().sent.push(Sent { line, span: write.span, fate, ranked });
        }
    }
    for read in &history.reads {
        tables.entry(read.table).or_default();
    }
    let mut violations = Vec::new();
    for (table, mut facts) in tables {
        facts.removals = history.removals.iter().filter(|removal| removal.concerns(table)).collect();
        facts.expiry = Expiry::of(history, table);
        let mut reads: Vec<_> = history.reads.iter().filter(|read| read.table == table).collect();
        reads.sort_by_key(|read| read.span.end);
        let found = reads::check(&facts, &reads).into_iter().chain(refusals::check(&facts, &reads));
        // A cut has writes that no query could see yet.
        let restored = history.restored.iter().filter(|read| read.table == table);
        let found = found
            .chain(restored.flat_map(|read| reads::check(&facts, &[read])).map(|it| format!("P8: {it}")));
        let fed = history.feeds.iter().filter(|feed| feed.database == table.database);
        let fed = fed.filter_map(|feed| feeds::check(table, &facts, feed, &reads).err());
        let found = found.chain(fed.map(|what| format!("P9: {what}")));
        violations.extend(found.map(|violation| format!("{violation} (table {table})")));
    }
    violations
}

/// What a client was told about a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Saved,
    /// Listed in a 400.
    Refused,
    /// Not listed, in a 400 without `accept_partial`.
    Voided,
    /// 503.
    NotSaved,
    /// 504, or no answer.
    Unknown,
}

#[derive(Clone, Copy)]
struct Sent<'a> {
    line: &'a Line,
    span: Span,
    fate: Fate,
    /// Whatever is sent after this comes after it: its 204, or its 504.
    ranked: Tick,
}

/// What happened to one table name.
#[derive(Default)]
struct Facts<'a> {
    sent: Vec<Sent<'a>>,
    removals: Vec<&'a Removal>,
    expiry: Expiry,
}

impl Sent<'_> {
    fn acknowledged(&self) -> Tick {
        if self.fate == Fate::Saved { self.span.end } else { NEVER }
    }

    /// Whether `later` must win over this where they overlap.
    fn precedes(&self, later: &Self) -> bool {
        let same_request = self.span.start == later.span.start;
        self.ranked < later.span.start || (same_request && self.line.id < later.line.id)
    }
}

impl Facts<'_> {
    /// Whether `name` comes from a rename that was acknowledged before `time`.
    fn was_renamed_before(&self, name: &str, time: Tick) -> bool {
        let began = name.split_once(RENAMED).and_then(|(_, began)| began.parse::<Tick>().ok());
        self.removals.iter().any(|it| Some(it.span.start) == began && it.span.end < time)
    }

    /// The removals that could have come between `sent` and `time`.
    fn maybe_between(&self, sent: &Sent<'_>, time: Tick) -> impl Iterator<Item = &Removal> {
        let start = sent.span.start;
        self.removals.iter().copied().filter(move |it| it.span.start < time && it.span.end > start)
    }

    /// The removals that began after `sent` was answered, and were acknowledged by `time`.
    fn surely_between(&self, sent: &Sent<'_>, time: Tick) -> impl Iterator<Item = &Removal> {
        let ranked = sent.ranked;
        self.removals.iter().copied().filter(move |it| ranked < it.span.start && it.span.end < time)
    }
}

#[cfg(test)]
mod tests;
